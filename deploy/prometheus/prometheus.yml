# Scrapes the cluster of docs/operations.md. Put alerts.yml and the cluster's ca.pem beside this file.
global: { scrape_interval: 5s, evaluation_interval: 5s }
rule_files: [alerts.yml]
scrape_configs:
  - job_name: leasehold
    scheme: https
    # All nodes share one certificate, so any of its names verifies each of them.
    tls_config: { ca_file: ca.pem, server_name: worker-1.example.com }
    static_configs:
      - targets: ["worker-1.example.com:7400", "worker-2.example.com:7400"]
      - targets: ["10.0.1.1:7501", "10.0.2.1:7501", "10.0.3.1:7501"]
