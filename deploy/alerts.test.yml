# Each test lists every alert that fires after 15 minutes.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy network under load
    interval: 15s
    input_series:
      - &a { series: 'shardnote_gateway_serving{instance="a",operator="a"}', values: 1x60 }
      - &b { series: 'shardnote_gateway_serving{instance="b",operator="b"}', values: 1x60 }
      - &c { series: 'shardnote_gateway_serving{instance="c",operator="c"}', values: 1x60 }
      - &d { series: 'shardnote_gateway_serving{instance="d",operator="d"}', values: 1x60 }
      - &e { series: 'shardnote_gateway_serving{instance="e",operator="e"}', values: 1x60 }
      - { series: 'shardnote_gateway_supply_conserved', values: '1x60' }
      - { series: 'shardnote_gateway_block_age_seconds{chain="root"}', values: '1x60' }
      - { series: 'shardnote_gateway_voting_nodes{chain="root"}', values: '10x60' }
      - { series: 'shardnote_gateway_ready_nodes{chain="root"}', values: '10x60' }
      - { series: 'shardnote_gateway_tree_fill_ratio', values: '0.01x60' }
      - { series: 'shardnote_gateway_batches_in_flight{awaiting="decision"}', values: '100+10x60' }
      - { series: 'shardnote_gateway_decided_batches_total', values: '0+9000x60' }
    promql_expr_test:
      - expr: &firing 'group by (alertname, severity) (ALERTS{alertstate="firing"})'
        eval_time: 15m
        exp_samples: []
  - name: an audit that has found a violation, and one that is current
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_audit_violations{instance="a"}', values: '0x59 1' }
      - { series: 'shardnote_audit_lag_seconds{instance="a",chain="root"}', values: '0+15x60' }
      - { series: 'shardnote_audit_lag_seconds{instance="b",chain="root"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="AuditViolation"}', value: 1 }
  - name: the only audit falls behind
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_audit_violations', values: '0x60' }
      - { series: 'shardnote_audit_lag_seconds{chain="root"}', values: '0+15x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="AuditBehind"}', value: 1 }
  - name: a backup that has stopped advancing
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_backup_age_seconds', values: '0+15x60' }
      - { series: 'shardnote_backup_snapshot_failed', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="BackupStale"}', value: 1 }
          - { labels: '{severity="ticket",alertname="BackupSnapshotFailed"}', value: 1 }
  - name: a backup that stays 20 s behind
    interval: 15s
    input_series: [*a, *b, *c, *d, *e, { series: 'shardnote_backup_age_seconds', values: '20x60' }]
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="BackupStale"}', value: 1 }
  - name: a backup that is sometimes late
    interval: 15s
    input_series: [*a, *b, *c, *d, *e, { series: 'shardnote_backup_age_seconds', values: '4x44 30x4 9x10' }]
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
  - name: the only audit is down
    interval: 15s
    input_series: [*a, *b, *c, *d, *e, { series: 'up{job="shardnote-audit"}', values: '1x3 0x57' }]
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="AuditBehind"}', value: 1 }
          - { labels: '{severity="ticket",alertname="ProcessDown"}', value: 1 }
  - name: a total outage
    interval: 15s
    input_series:
      - { series: 'up{job="shardnote-gateway"}', values: '1x3 0x57' }
      - { series: 'shardnote_gateway_serving{operator="a"}', values: '1x3 stale' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="NoGatewayServing"}', value: 1 }
          - { labels: '{severity="ticket",alertname="ProcessDown"}', value: 1 }
  - name: one operator down
    interval: 15s
    input_series:
      - { series: 'shardnote_gateway_serving{instance="a",operator="a"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="b",operator="b"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="c",operator="c"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="d",operator="d"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="e",operator="e"}', values: '0x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="ticket",alertname="NoSpareOperator"}', value: 1 }
  - name: four gateways of three operators
    interval: 15s
    input_series:
      - { series: 'shardnote_gateway_serving{instance="a",operator="a"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="b",operator="b"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="c",operator="c"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="d",operator="d"}', values: '0x60' }
      - { series: 'shardnote_gateway_serving{instance="e",operator="e"}', values: '0x60' }
      - { series: 'shardnote_gateway_serving{instance="a2",operator="a"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="TooFewOperators"}', value: 1 }
  - name: two of five operators have no tables
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_problem{instance="d",operator="d",code="no_tables",level="warning"}', values: '1x60' }
      - { series: 'shardnote_gateway_problem{instance="e",operator="e",code="no_operator_key",level="warning"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="TooFewOperators"}', value: 1 }
          - { labels: '{severity="ticket",alertname="ServerProblem"}', value: 1 }
  - name: a negative private pool
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_supply_conserved', values: '0x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="SupplyNotConserved"}', value: 1 }
  - name: a stalled chain
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_block_age_seconds{chain="root"}', values: '0+15x60' }
      - { series: 'shardnote_gateway_voting_nodes{chain="root"}', values: '6x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="ChainStalled"}', value: 1 }
          - { labels: '{severity="page",alertname="CommitteeAtQuorum"}', value: 1 }
          - { labels: '{severity="ticket",alertname="CommitteeDegraded"}', value: 1 }
  - name: four nodes without their history
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_ready_nodes{chain="root"}', values: '6x60' }
      - { series: 'shardnote_node_problem{code="history_incomplete"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="HistoryAtRisk"}', value: 1 }
          - { labels: '{severity="ticket",alertname="ServerProblem"}', value: 1 }
  - name: one gateway with a wrong clock
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_network_problem{instance="a",code="future_timestamp"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
  - name: a block from the future
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_network_problem{instance="a",code="future_timestamp"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="b",code="future_timestamp"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="c",code="future_timestamp"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="d",code="future_timestamp"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="e",code="future_timestamp"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="NetworkProblem"}', value: 1 }
  - name: paused settlement beside a gateway that is cut off
    interval: 15s
    input_series:
      - *a
      - *b
      - { series: 'shardnote_gateway_network_problem{instance="a",code="settlement_paused"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="b",code="settlement_paused"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="c",operator="c"}', values: '0x60' }
      - { series: 'shardnote_gateway_batches_in_flight{instance="a",awaiting="decision"}', values: '0+10x60' }
      - { series: 'shardnote_gateway_decided_batches_total{instance="a"}', values: '0x60' }
      - { series: 'shardnote_gateway_batches_in_flight{instance="b",awaiting="decision"}', values: '0+10x60' }
      - { series: 'shardnote_gateway_decided_batches_total{instance="b"}', values: '0x60' }
      - { series: 'shardnote_gateway_batches_in_flight{instance="c",awaiting="decision"}', values: '0x60' }
      - { series: 'shardnote_gateway_decided_batches_total{instance="c"}', values: '0x60' }
      - { series: 'shardnote_gateway_network_problem{instance="c",code="nodes_unreachable"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="NetworkProblem"}', value: 1 }
          - { labels: '{severity="page",alertname="DecisionBacklogGrowing"}', value: 1 }
          - { labels: '{severity="page",alertname="TooFewOperators"}', value: 1 }
  - name: paused settlement beside a gateway with a full disk
    interval: 15s
    input_series:
      - *a
      - *b
      - { series: 'shardnote_gateway_network_problem{instance="a",code="settlement_paused"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="b",code="settlement_paused"}', values: '1x60' }
      - { series: 'shardnote_gateway_serving{instance="c",operator="c"}', values: '0x60' }
      - { series: 'shardnote_gateway_problem{instance="c",code="disk_full"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="NetworkProblem"}', value: 1 }
          - { labels: '{severity="ticket",alertname="ServerProblem"}', value: 1 }
          - { labels: '{severity="page",alertname="TooFewOperators"}', value: 1 }
  - name: three partly disconnected gateways beside two healthy ones
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_network_problem{instance="c",code="nodes_unreachable"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="c",code="settlement_paused"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="d",code="nodes_unreachable"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="d",code="settlement_paused"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="e",code="nodes_unreachable"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="e",code="settlement_paused"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
  - name: no gateway reaches a node
    interval: 15s
    input_series:
      - *a
      - *b
      - { series: 'shardnote_gateway_network_problem{instance="a",code="nodes_unreachable"}', values: '1x60' }
      - { series: 'shardnote_gateway_network_problem{instance="b",code="nodes_unreachable"}', values: '1x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="NetworkProblem"}', value: 1 }
          - { labels: '{severity="page",alertname="TooFewOperators"}', value: 1 }
  - name: a root that falls behind
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_batches_in_flight{awaiting="decision"}', values: '0+10x60' }
      - { series: 'shardnote_gateway_decided_batches_total', values: '0+150x60' }
      - { series: 'shardnote_gateway_settlement_latency_seconds{percentile="99"}', values: '9x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="DecisionBacklogGrowing"}', value: 1 }
          - { labels: '{severity="page",alertname="SettlementSlow"}', value: 1 }
  - name: tables that stop growing
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_decided_batches_total', values: '0+10x60' }
      - { series: 'shardnote_gateway_table_leaves', values: '0+10x40 400x20' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="ticket",alertname="TablesBehind"}', value: 1 }
  - name: a half full tree
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_tree_fill_ratio', values: '0.5x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="ticket",alertname="TreeFilling"}', value: 1 }
  - name: an almost full tree
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_tree_fill_ratio', values: '0.8x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="page",alertname="TreeAlmostFull"}', value: 1 }
          - { labels: '{severity="ticket",alertname="TreeFilling"}', value: 1 }
  - name: a new refund
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_refunded_batches_total', values: '7x50 8x10' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="ticket",alertname="ReceiptsRefunded"}', value: 1 }
  - name: a rebuilt archive that counts old refunds again
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_refunded_batches_total', values: '7x45 0+1x7 7x10' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: []
  - name: rising error counters
    interval: 15s
    input_series:
      - *a
      - *b
      - *c
      - *d
      - *e
      - { series: 'shardnote_gateway_invalid_responses_total{chain="root"}', values: '_x50 1x10' }
      - { series: 'shardnote_gateway_read_failures_total', values: '0x50 1x10' }
      - { series: 'shardnote_node_limit_refusals_total{limit="max_connections"}', values: '0+9x60' }
      - { series: 'shardnote_gateway_unattributed_requests_total', values: '0+9x60' }
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - { labels: '{severity="ticket",alertname="NodeSendsInvalidData"}', value: 1 }
          - { labels: '{severity="ticket",alertname="GatewayArchiveCorrupt"}', value: 1 }
          - { labels: '{severity="ticket",alertname="LimitReached"}', value: 1 }
          - { labels: '{severity="ticket",alertname="ProxyHidesClients"}', value: 1 }
