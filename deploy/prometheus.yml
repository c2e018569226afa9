# A Prometheus configuration for one operator. Replace the targets with your own.
global:
  scrape_interval: 5s
  evaluation_interval: 5s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: shardnote-node
    static_configs:
      - targets: ["east-1.example:7101"]
  - job_name: shardnote-gateway
    scheme: https
    # tls_config: { ca_file: ca.pem }  # for a private certificate authority
    static_configs:
      - targets: ["gateway-1.example:7443", "gateway-2.example:7443"]
