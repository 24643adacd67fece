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
      - alert: NetdbTableShrinking
        expr: netdb_known_floodfills < 0.8 * max_over_time(netdb_known_floodfills[1h])
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: The network has lost a fifth of its floodfills within an hour.
      - alert: NetdbFloodfillsSilent
        expr: >
          sum without (state) (netdb_floodfills_by_reply_state{state="silent"})
          / sum without (state) (netdb_floodfills_by_reply_state{state!="unknown"}) > 0.15
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: Over 15% of the floodfills that this router asks do not reply; netdb floodfills lists them.
      - alert: NetdbHighChurn
        expr: >
          increase(netdb_floodfill_table_additions_total[30m]) + increase(netdb_floodfill_table_removals_total[30m])
          > clamp_min(0.5 * netdb_known_floodfills, 4)
        labels: { severity: warning }
        annotations:
          summary: The changes of the table within 30 minutes exceed half of its size.
      - alert: NetdbReleaseOutdated
        expr: netdb_later_release_floodfills > 0.5 * netdb_known_floodfills
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: Over half of the floodfills run a later release; upgrade this router.
      - alert: NetdbKeySpaceCluster
        expr: netdb_largest_key_space_cluster >= 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Floodfills or candidates surround one position, as Sybils do; see docs/monitoring.md.
      - alert: NetdbAddressPrefixCluster
        expr: netdb_largest_address_prefix >= clamp_min(0.04 * netdb_known_floodfills, 16)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: One address prefix has 4% of the floodfills, and at least 16; see docs/monitoring.md.
