# Alert rules for Prometheus. docs/runbook.md says what to do about each.
#
# They expect controllers under the job `stripewell-controller` and nodes under `stripewell-node`.
# With more than one cluster, give each target a `cluster` label. Every controller reports the whole
# cluster. One that is cut off says `unknown`, and must neither raise an alert nor hide one.
groups:
  - name: stripewell-data
    rules:
      - alert: StripewellKeysRefused
        expr: max by (cluster) (stripewell_lost_slots) > 0 or max by (cluster) (stripewell_damaged_slots) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Keys of {{ $value }} slots are refused. `stripewell status` names the nodes to restart or bring back."

      - alert: StripewellHealthUnknown
        expr: min by (cluster) (stripewell_health{health="unknown"}) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No controller hears enough nodes to tell whether the data is safe. The nodes are down, or the controllers are cut off."

      - alert: StripewellNoSlack
        expr: max by (cluster) (stripewell_slack) == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "One more failure could lose data. Restart nothing until this clears."

      - alert: StripewellDegraded
        expr: >
          max by (cluster) (stripewell_health{health="degraded"}) == 1
          unless max by (cluster) (stripewell_health{health="protected"}) == 1
          unless max by (cluster) (stripewell_health{health="repairing"}) == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Some lanes cannot be repaired, and their stripes may refuse writes. Add a node."

      - alert: StripewellRepairIsSlow
        expr: max by (cluster) (stripewell_health{health="repairing"}) == 1
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "A rebuild has run for 15 minutes. Consider `stripewell set repair-rate`."

      - alert: StripewellCatchUpIsSlow
        expr: min by (cluster) (stripewell_catching_up_lanes) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Nodes have been catching up for 5 minutes. `stripewell status` names them."

      # A host that is slow for a moment is routed around, and taken back, without anyone's help.
      - alert: StripewellSlowHost
        expr: max by (cluster, host) (count_over_time(stripewell_slow_host[30m:1m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "Host {{ $labels.host }} answers its peers slowly, and is on probation. `stripewell status` says why."

      - alert: StripewellBrokenLinks
        expr: max by (cluster, host) (stripewell_broken_links) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Host {{ $labels.host }} reaches some hosts only through others. `stripewell status` names them."

      - alert: StripewellUnkeptLanes
        expr: stripewell_node_unkept_lanes > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has lanes that would not survive a restart. Make room in its tmpfs. If this stays, drain and restart it."

      # A node that is restarted at once, with its lanes, is too quick for any other rule.
      - alert: StripewellNodeKeepsRestarting
        expr: resets(stripewell_node_uptime_seconds[30m]) > 2
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has restarted three times in 30 minutes. Read its log."

      # A backup waits for a rebuild, since a lane's new owner must first have all its pages.
      - alert: StripewellBackupBehind
        expr: min by (cluster) (stripewell_backup_lag_seconds) > 60
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "A power cut would now lose {{ $value | humanizeDuration }} of writes. `stripewell status` says why."

      - alert: StripewellBackupFailing
        expr: stripewell_node_backup_failing == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The backup's store fails for {{ $labels.instance }}. `stripewell status` gives the error."

      - alert: StripewellBackupSwitchedOff
        expr: >
          count by (cluster) (last_over_time(stripewell_backup_lag_seconds[1d]))
          and count by (cluster) (stripewell_slack)
          unless count by (cluster) (stripewell_backup_lag_seconds)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The cluster had a backup within the last day, and now has none."

      - alert: StripewellDamagedPages
        expr: >
          increase(stripewell_node_damaged_data_pages_total[1h]) > 0
          or increase(stripewell_node_damaged_parity_pages_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} held a damaged page. Suspect its memory, and drain it."

  - name: stripewell-capacity
    rules:
      - alert: StripewellMemoryRatioHigh
        expr: min by (cluster) (stripewell_memory_ratio) > 1.7
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Memory is over 1.7x the raw data. `stripewell status` shows where it goes."

      # Writes get OOM while room is left for rebuilds: 13% in a pod of 24 hosts, and 29% in one of 8.
      # Raise the threshold to suit a small pod. A cache that evicts is meant to be full.
      - alert: StripewellNodeNearlyFull
        expr: >
          stripewell_node_room_bytes / (stripewell_node_room_bytes + stripewell_node_resident_bytes) < 0.2
          unless increase(stripewell_node_evicted_keys_total[6h]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has under a fifth of its memory free. Add nodes before writes get OOM."

      # The threshold is for a pod of 8 hosts, as above. One of 24 has room up to 0.85.
      - alert: StripewellCompressionWorsened
        expr: min by (cluster) (avg_over_time(stripewell_compression_projected_fill[5m])) > 0.7
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Recent writes compress so much worse that rewriting the data would fill the cluster. Add nodes, or find the client that changed."

      - alert: StripewellRequestsRefused
        expr: sum by (cluster) (rate(stripewell_node_refusals_total[2m])) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Clients' requests have been refused for 5 minutes."

  - name: stripewell-control
    rules:
      - alert: StripewellNoController
        expr: >
          max by (cluster) (up{job="stripewell-controller"}) == 0
          or max by (cluster) (stripewell_store_up) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No controller can read and write the map. Clients are served, but a failure would not be repaired."

      - alert: StripewellNoQuorum
        expr: max by (cluster) (stripewell_quorum) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No controller hears enough voters to change the map, so nothing is repaired. `stripewell status` names the missing ones."

      - alert: StripewellControllerCutOff
        expr: stripewell_replacements_suspended == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has suspended replacements. Check its network."

      - alert: StripewellProcessDown
        expr: up{job=~"stripewell-(node|controller)"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has been down for 5 minutes."

      - alert: StripewellNodeHearsNoController
        expr: avg_over_time(stripewell_node_controllers_heard[5m]) < 0.5 and stripewell_node_ready == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} hears from no controller, and may be replaced or miss a change of the map."
