# An example Prometheus configuration. Put it beside alerts.yml and the deployment's read.token and ca.pem.
global: {scrape_interval: 15s, evaluation_interval: 15s}
rule_files: [alerts.yml]
scrape_configs:
  - job_name: twinsync
    scheme: https
    authorization: {credentials_file: read.token}
    tls_config: {ca_file: ca.pem}
    static_configs: [{targets: ["shore1:7401", "shore2:7401", "shore3:7401"]}]
