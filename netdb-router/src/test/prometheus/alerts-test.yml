rule_files:
  - ../../../../packaging/prometheus/alerts.yml

tests:
  - name: only the router with over 1% failed lookups alerts, and missing keys are no failures
    interval: 1m
    input_series:
      - { series: 'netdb_lookups_total{instance="a", status="found"}', values: 0+950x20 }
      - { series: 'netdb_lookups_total{instance="a", status="unavailable"}', values: 0+50x20 }
      - { series: 'netdb_lookups_total{instance="b", status="not_found"}', values: 0+999x20 }
      - { series: 'netdb_lookups_total{instance="b", status="busy"}', values: 0+1x20 }
    alert_rule_test:
      - eval_time: 20m
        alertname: NetdbLookupsFailing
        exp_alerts:
          - exp_labels: { instance: a, severity: warning }
            exp_annotations: { summary: More than 1% of lookups end busy or unavailable. }
