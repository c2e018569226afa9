# Prometheus alert rules for a network with a 1 s epoch. docs/monitoring.md has the responses, and
# `promtool test rules alerts.test.yml` tests them.
groups:
  - name: shardnote-pages
    rules:
      # Every other rule of this group needs a gateway's metrics. This one fires without any.
      - alert: NoGatewayServing
        expr: absent(shardnote_gateway_serving == 1)
        for: 30s
        labels: { severity: page }
        annotations: { summary: "No gateway serves payments" }
      - alert: TooFewOperators
        expr: >-
          (count(max by (operator) (shardnote_gateway_serving
          unless ignoring (code, level) shardnote_gateway_problem{code=~"no_tables|no_operator_key"}) == 1)
          or 0 * count(shardnote_gateway_serving == 1)) < 4
        for: 1m
        labels: { severity: page }
        annotations: { summary: "Light wallets need 4 operators, and {{ $value }} are serving" }
      - alert: SupplyNotConserved
        expr: min(shardnote_gateway_supply_conserved) == 0
        labels: { severity: page }
        annotations: { summary: "The private pool is negative, or the totals differ from the genesis supply" }
      - alert: AuditViolation
        expr: shardnote_audit_violations > 0
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has found an invalid certified block" }
      # One current audit of each chain is enough. An audit that is down has no lag, so `up` covers it.
      - alert: AuditBehind
        expr: min by (chain) (shardnote_audit_lag_seconds) > 60 or max(up{job="shardnote-audit"}) == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "No audit verifies the new blocks of {{ or $labels.chain \"any chain\" }}" }
      - alert: BackupStale
        expr: min(shardnote_backup_age_seconds) > 10 or max(up{job="shardnote-backup"}) == 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "No backup has been within 10 s of the ledger for 5 minutes" }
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
      - alert: HistoryAtRisk
        expr: max by (chain) (shardnote_gateway_ready_nodes) < 7
        for: 5m
        labels: { severity: page }
        annotations: { summary: "Only {{ $value }} voting nodes hold the whole history of {{ $labels.chain }}" }
      # A gateway that is cut off, or whose disk has failed, knows nothing current of the network.
      - record: shardnote:gateway_disconnected
        expr: >-
          group by (instance) (shardnote_gateway_network_problem{code="nodes_unreachable"}
          or shardnote_gateway_problem{code=~"disk_full|restarting"})
      # Each gateway judges by its own clock and clients, so all connected ones must agree.
      - alert: NetworkProblem
        expr: >-
          count by (code) (shardnote_gateway_network_problem{code=~"future_timestamp|settlement_paused|refusing_payments|too_few_operators"}
          unless on (instance) shardnote:gateway_disconnected)
          >= scalar(count(shardnote_gateway_serving unless on (instance) shardnote:gateway_disconnected))
          or count by (code) (shardnote_gateway_network_problem{code="nodes_unreachable"})
          unless on () (shardnote_gateway_serving unless on (instance) shardnote:gateway_disconnected)
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The gateways report {{ $labels.code }}" }
      - alert: SettlementSlow
        expr: min(shardnote_gateway_settlement_latency_seconds{percentile="99"} unless on (instance) shardnote:gateway_disconnected) > 3
        for: 2m
        labels: { severity: page }
        annotations: { summary: "Cross-shard settlement takes more than 3 epochs" }
      # Load changes the backlog too, but a healthy root decides each batch within about 1 s.
      - alert: DecisionBacklogGrowing
        expr: >-
          min(shardnote_gateway_batches_in_flight{awaiting="decision"}
          - ignoring (awaiting) 10 * rate(shardnote_gateway_decided_batches_total[1m])
          unless on (instance) shardnote:gateway_disconnected) > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "More batches wait for the root than it decides in 10 s" }
      - alert: TreeAlmostFull
        expr: max(shardnote_gateway_tree_fill_ratio) >= 0.8
        labels: { severity: page }
        annotations: { summary: "The receipt tree is over 80% full" }

  - name: shardnote-tickets
    rules:
      - alert: CommitteeDegraded
        expr: max by (chain) (shardnote_gateway_voting_nodes) < 10
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.chain }} has {{ $value }} voting nodes" }
      - alert: NoSpareOperator
        expr: >-
          count(max by (operator) (shardnote_gateway_serving
          unless ignoring (code, level) shardnote_gateway_problem{code=~"no_tables|no_operator_key"}) == 1) == 4
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "One more operator's failure stops light wallets" }
      - alert: ServerProblem
        expr: shardnote_node_problem or shardnote_gateway_problem
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.code }}" }
      - alert: BackupSnapshotFailed
        expr: shardnote_backup_snapshot_failed == 1
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} cannot update its snapshots" }
      - alert: TreeFilling
        expr: max(shardnote_gateway_tree_fill_ratio) >= 0.5
        labels: { severity: ticket }
        annotations: { summary: "The receipt tree is over half full" }
      # A gateway that rebuilds its archive counts old refunds again, so only a new maximum counts.
      - alert: ReceiptsRefunded
        expr: >-
          max(shardnote_gateway_refunded_batches_total)
          > max(max_over_time(shardnote_gateway_refunded_batches_total[1d] offset 5m))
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
        annotations: { summary: "{{ $labels.instance }} has found damaged blocks" }
      - alert: TablesBehind
        expr: >-
          shardnote_gateway_table_leaves < shardnote_gateway_decided_batches_total offset 1m
          or increase(shardnote_gateway_table_write_failures_total[10m]) > 0
        for: 1m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not keep its tables for light wallets current" }
      - alert: LimitReached
        expr: rate(shardnote_node_limit_refusals_total[1m]) > 0 or rate(shardnote_gateway_limit_refusals_total[1m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} keeps refusing {{ $labels.owner }} at {{ $labels.limit }}" }
      - alert: ProxyHidesClients
        expr: rate(shardnote_gateway_unattributed_requests_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "The proxy of {{ $labels.instance }} sends no usable X-Forwarded-For header" }
      - alert: ProcessDown
        expr: up{job=~"shardnote-.*"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} does not answer" }
