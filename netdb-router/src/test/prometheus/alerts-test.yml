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

  - name: only the router in a troubled network alerts
    interval: 1m
    input_series:
      - { series: 'netdb_known_floodfills{instance="a"}', values: 200x10 100x70 }
      - { series: 'netdb_known_floodfills{instance="b"}', values: 100x80 }
      - { series: 'netdb_floodfills_by_reply_state{instance="a", state="silent"}', values: 2x80 }
      - { series: 'netdb_floodfills_by_reply_state{instance="a", state="answering"}', values: 3x80 }
      - { series: 'netdb_floodfills_by_reply_state{instance="a", state="unknown"}', values: 95x80 }
      - { series: 'netdb_floodfills_by_reply_state{instance="b", state="silent"}', values: 5x80 }
      - { series: 'netdb_floodfills_by_reply_state{instance="b", state="answering"}', values: 95x80 }
      - { series: 'netdb_floodfill_table_additions_total{instance="a"}', values: 0+1x80 }
      - { series: 'netdb_floodfill_table_removals_total{instance="a"}', values: 0+2x80 }
      - { series: 'netdb_floodfill_table_additions_total{instance="b"}', values: 0+0.5x80 }
      - { series: 'netdb_floodfill_table_removals_total{instance="b"}', values: 0+0.5x80 }
      - { series: 'netdb_later_release_floodfills{instance="a"}', values: 0x10 60x70 }
      - { series: 'netdb_later_release_floodfills{instance="b"}', values: 40x80 }
      - { series: 'netdb_largest_key_space_cluster{instance="a"}', values: 5x80 }
      - { series: 'netdb_largest_key_space_cluster{instance="b"}', values: 3x80 }
      - { series: 'netdb_largest_address_prefix{instance="a"}', values: 16x80 }
      - { series: 'netdb_largest_address_prefix{instance="b"}', values: 15x80 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname!="NetdbReleaseOutdated"})
        eval_time: 40m
        exp_samples: [{ labels: '{instance="a"}', value: 5 }]
      - expr: count by (instance) (ALERTS{alertstate="firing", alertname="NetdbReleaseOutdated"})
        eval_time: 80m
        exp_samples: [{ labels: '{instance="a"}', value: 1 }]
