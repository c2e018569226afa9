# A Prometheus configuration for one operator. `shardnote fleet` writes it with the files in targets/.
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
    file_sd_configs: [{ files: [targets/node.json] }]
  # The gateways of all operators, because the alerts count distinct `operator` labels.
  - job_name: shardnote-gateway
    # tls_config: { ca_file: ca.pem }  # for a private certificate authority
    file_sd_configs: [{ files: [targets/gateway.json] }]
  - job_name: shardnote-audit
    file_sd_configs: [{ files: [targets/audit.json] }]
  - job_name: shardnote-backup
    file_sd_configs: [{ files: [targets/backup.json] }]
