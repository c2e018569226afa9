# Prometheus alert rules for a network with a 1 s epoch. docs/operations.md has the responses.
groups:
  - name: shardnote
    rules:
      - alert: SupplyNotConserved
        expr: shardnote_gateway_supply_conserved == 0
        labels: { severity: page }
        annotations: { summary: "The root's totals differ from the genesis supply" }
      - alert: ChainStalled
        expr: min by (chain) (shardnote_gateway_block_age_seconds) > 10
        for: 15s
        labels: { severity: page }
        annotations: { summary: "No gateway has a recent block of {{ $labels.chain }}" }
      - alert: CommitteeAtQuorum
        expr: max by (chain) (shardnote_gateway_voting_nodes) <= 7
        for: 1m
        labels: { severity: page }
        annotations: { summary: "One more failure stops {{ $labels.chain }}" }
      - alert: CommitteeDegraded
        expr: max by (chain) (shardnote_gateway_voting_nodes) < 10
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.chain }} has {{ $value }} voting nodes" }
      - alert: SettlementSlow
        expr: min(shardnote_gateway_settlement_latency_seconds{percentile="99"}) > 3
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Cross-shard settlement takes more than 3 epochs" }
      - alert: ReceiptsRefunded
        expr: increase(shardnote_gateway_refunded_batches_total[5m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The root has excluded a shard from an accept mask" }
      - alert: NodeSendsInvalidData
        # The series appears with its first increment, which increase() does not count.
        expr: >-
          increase(shardnote_gateway_invalid_responses_total[10m]) > 0
          or (shardnote_gateway_invalid_responses_total > 0 unless shardnote_gateway_invalid_responses_total offset 10m)
        labels: { severity: ticket }
        annotations: { summary: "A node of {{ $labels.chain }} sent data that failed verification" }
      - alert: GatewayArchiveCorrupt
        expr: increase(shardnote_gateway_read_failures_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "The archive of {{ $labels.instance }} has unreadable blocks" }
      - alert: ProcessDown
        expr: up{job=~"shardnote-.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
