# An example Prometheus configuration for a cluster from 'sparecast init'.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: sparecast
    scheme: https
    tls_config: {ca_file: ca.crt}
    # Servers ignore it unless they have secrets.origin_secret_file.
    authorization: {credentials_file: origin.secret}
    static_configs:
      # Every server by its own address, not through a load balancer.
      - targets: ["10.0.0.1:8100", "10.0.0.2:8100", "10.0.0.3:8100"]
