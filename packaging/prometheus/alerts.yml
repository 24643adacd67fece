# Example alert rules for routers that are scraped under the job name "netdb".
groups:
  - name: netdb
    rules:
      - alert: NetdbRouterDown
        expr: up{job="netdb"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: The router does not answer scrapes.
      - alert: NetdbRouterUnhealthy
        expr: netdb_healthy == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The router is unhealthy; netdb status names the cause.
      - alert: NetdbServiceLapsing
        expr: increase(netdb_lapse_warnings_total[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: A service's record came close to expiry because republishing failed.
      - alert: NetdbWritesFailing
        expr: increase(netdb_floodfill_failed_writes_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: Records cannot be written; the disk is full, failing or too slow.
      - alert: NetdbLookupsFailing
        expr: >
          sum without (status) (rate(netdb_lookups_total{status=~"busy|unavailable"}[5m]))
          / sum without (status) (rate(netdb_lookups_total[5m])) > 0.01
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: More than 1% of lookups end busy or unavailable.
      - alert: NetdbLookupsSlow
        expr: histogram_quantile(0.99, rate(netdb_lookup_duration_seconds_bucket[10m])) > 2.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The 99th percentile of lookup latency is over 2.5 s.
      - alert: NetdbFloodfillOverloaded
        expr: rate(netdb_floodfill_busy_replies_total[5m]) > 0.05 * rate(netdb_floodfill_answers_total[5m])
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The floodfill often replies BUSY; raise bandwidth_kbytes_per_second or max_record_count.
      - alert: NetdbClockOffset
        expr: abs(netdb_clock_offset_seconds) > 10
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The clock differs from the network's by more than 10 s.
