# Scrapes the cluster of `jubilee up --metrics-base-port 9500`.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: jubilee
    static_configs:
      - targets: ["127.0.0.1:9498", "127.0.0.1:9499", "127.0.0.1:9501", "127.0.0.1:9502", "127.0.0.1:9503"]
