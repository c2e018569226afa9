# A Prometheus configuration for one operator. Replace the targets with your own.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
# Without an Alertmanager no alert reaches anyone. Route severity="page" to the person on call.
alerting:
  alertmanagers:
    - static_configs:
        - targets: ["alertmanager.example:9093"]
scrape_configs:
  - job_name: shardnote-node
    static_configs:
      - targets: ["east-1.example:7101"]
  - job_name: shardnote-audit
    static_configs:
      - targets: ["audit-1.example:7190"]
  - job_name: shardnote-backup
    static_configs:
      - targets: ["backup-1.example:7191"]
  - job_name: shardnote-gateway
    scheme: https
    # tls_config: { ca_file: ca.pem }  # for a private certificate authority
    static_configs:
      # List the gateways of all operators: the alerts count distinct `operator` labels.
      - { targets: ["gateway-1.example:7443"], labels: { operator: east } }
      - { targets: ["gateway-2.example:7443"], labels: { operator: west } }
      - { targets: ["gateway-3.example:7443"], labels: { operator: north } }
      - { targets: ["gateway-4.example:7443"], labels: { operator: south } }
      - { targets: ["gateway-5.example:7443"], labels: { operator: central } }
