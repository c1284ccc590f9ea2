# For `promtool test rules`. Each alert stays quiet through what is harmless, and then fires.
rule_files: [alerts.yml]

tests:
  - interval: 1m
    input_series:
      - { series: 'stripewell_lost_slots{instance="a"}', values: 0x4 96x5 }
      - { series: 'stripewell_lost_slots{instance="cut-off"}', values: 0x10 }
    alert_rule_test:
      - { alertname: StripewellKeysRefused, eval_time: 4m }
      - alertname: StripewellKeysRefused
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "Keys of 96 slots are refused. `stripewell status` names the nodes to restart or bring back."

  - interval: 1m
    input_series:
      - { series: 'stripewell_health{health="unknown",instance="a"}', values: 0x4 1x5 }
      - { series: 'stripewell_health{health="unknown",instance="cut-off"}', values: 1x10 }
    alert_rule_test:
      - { alertname: StripewellHealthUnknown, eval_time: 4m }
      - alertname: StripewellHealthUnknown
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "No controller hears enough nodes to tell whether the data is safe. The nodes are down, or the controllers are cut off."

  - interval: 1m
    input_series:
      - { series: 'stripewell_slack{instance="a"}', values: 2 0 1 1 0x5 }
    alert_rule_test:
      - { alertname: StripewellNoSlack, eval_time: 3m }
      - alertname: StripewellNoSlack
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "One more failure could lose data. Restart nothing until this clears."

  - interval: 1m
    input_series:
      - { series: 'stripewell_health{health="degraded"}', values: 0 1 0 0 1x5 }
    alert_rule_test:
      - { alertname: StripewellDegraded, eval_time: 1m }
      - alertname: StripewellDegraded
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "Some lanes cannot be repaired, and their stripes may refuse writes. Add a node."

  - interval: 1m
    input_series:
      - { series: 'stripewell_health{health="repairing"}', values: 1x20 }
    alert_rule_test:
      - { alertname: StripewellRepairIsSlow, eval_time: 10m }
      - alertname: StripewellRepairIsSlow
        eval_time: 16m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: "A rebuild has run for 15 minutes. Consider `stripewell set repair-rate`."

  - interval: 1m
    input_series:
      - { series: 'stripewell_node_damaged_data_pages_total{instance="n"}', values: 0x10 }
      - { series: 'stripewell_node_damaged_parity_pages_total{instance="n"}', values: 0x4 1x5 }
    alert_rule_test:
      - { alertname: StripewellDamagedPages, eval_time: 4m }
      - alertname: StripewellDamagedPages
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: "n held a damaged page. Suspect its memory, and drain it."

  - interval: 1m
    input_series:
      - { series: 'stripewell_memory_ratio', values: 1.6x40 1.8x40 }
    alert_rule_test:
      - { alertname: StripewellMemoryRatioHigh, eval_time: 40m }
      - alertname: StripewellMemoryRatioHigh
        eval_time: 75m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: "Memory is over 1.7x the raw data. `stripewell status` shows where it goes."

  - interval: 1m
    input_series:
      - { series: 'stripewell_node_room_bytes{instance="n"}', values: 30x20 10x20 }
      - { series: 'stripewell_node_resident_bytes{instance="n"}', values: 70x20 90x20 }
      - { series: 'stripewell_node_evicted_keys_total{instance="n"}', values: 0x40 }
      - { series: 'stripewell_node_room_bytes{instance="cache"}', values: 10x40 }
      - { series: 'stripewell_node_resident_bytes{instance="cache"}', values: 90x40 }
      - { series: 'stripewell_node_evicted_keys_total{instance="cache"}', values: 0+100x40 }
    alert_rule_test:
      - { alertname: StripewellNodeNearlyFull, eval_time: 20m }
      - alertname: StripewellNodeNearlyFull
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: "n has under a fifth of its memory free. Add nodes before writes get OOM."

  - interval: 1m
    input_series:
      - { series: 'stripewell_compression_projected_fill', values: 0x5 1.2x1 0x12 1.2x20 }
    alert_rule_test:
      - { alertname: StripewellCompressionWorsened, eval_time: 13m }
      - alertname: StripewellCompressionWorsened
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "Recent writes compress so much worse that rewriting the data would fill the cluster. Add nodes, or find the client that changed."

  - interval: 1m
    input_series:
      - { series: 'stripewell_node_refusals_total', values: 0 9000x10 9000+600x10 }
    alert_rule_test:
      - { alertname: StripewellRequestsRefused, eval_time: 10m }
      - alertname: StripewellRequestsRefused
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "Clients' requests have been refused for 5 minutes."

  - interval: 1m
    input_series:
      - { series: 'up{job="stripewell-controller", instance="a"}', values: 0x10 }
      - { series: 'up{job="stripewell-controller", instance="b"}', values: 1x10 }
      - { series: 'stripewell_store_up{instance="b"}', values: 1x4 0x5 }
    alert_rule_test:
      - { alertname: StripewellNoController, eval_time: 4m }
      - alertname: StripewellNoController
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "No controller can read and write the map. Clients are served, but a failure would not be repaired."

  - interval: 1m
    input_series:
      - { series: 'stripewell_quorum{instance="a"}', values: 0x8 }
      - { series: 'stripewell_quorum{instance="b"}', values: 1x3 0x4 }
    alert_rule_test:
      - { alertname: StripewellNoQuorum, eval_time: 3m }
      - alertname: StripewellNoQuorum
        eval_time: 6m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "No controller hears enough voters to change the map, so nothing is repaired. `stripewell status` names the missing ones."

  - interval: 1m
    input_series:
      - { series: 'stripewell_replacements_suspended{instance="a"}', values: 0 1 0 0 1x5 }
    alert_rule_test:
      - { alertname: StripewellControllerCutOff, eval_time: 3m }
      - alertname: StripewellControllerCutOff
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: a }
            exp_annotations:
              summary: "a has suspended replacements. Check its network."

  - interval: 1m
    input_series:
      - { series: 'up{job="stripewell-node", instance="n"}', values: 1 0 1 0x10 }
    alert_rule_test:
      - { alertname: StripewellProcessDown, eval_time: 6m }
      - alertname: StripewellProcessDown
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: ticket, job: stripewell-node, instance: "n" }
            exp_annotations:
              summary: "n has been down for 5 minutes."

  - interval: 1m
    input_series:
      - { series: 'stripewell_node_controllers_heard{instance="n"}', values: 1 0 1x8 0x15 }
      - { series: 'stripewell_node_ready{instance="n"}', values: 1x25 }
    alert_rule_test:
      - { alertname: StripewellNodeHearsNoController, eval_time: 10m }
      - alertname: StripewellNodeHearsNoController
        eval_time: 22m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: "n hears from no controller, and may be replaced or miss a change of the map."

  - interval: 1m
    input_series:
      - { series: 'stripewell_catching_up_lanes{instance="a"}', values: 0 90 0 0 40x10 }
    alert_rule_test:
      - { alertname: StripewellCatchUpIsSlow, eval_time: 7m }
      - alertname: StripewellCatchUpIsSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: "Nodes have been catching up for 5 minutes. `stripewell status` names them."

  - interval: 1m
    input_series:
      - { series: 'stripewell_node_unkept_lanes{instance="n"}', values: 0x4 3x5 }
    alert_rule_test:
      - { alertname: StripewellUnkeptLanes, eval_time: 4m }
      - alertname: StripewellUnkeptLanes
        eval_time: 7m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: "n has lanes that would not survive a restart. Make room in its tmpfs. If this stays, drain and restart it."

  - interval: 1m
    input_series:
      - { series: 'stripewell_node_uptime_seconds{instance="n"}', values: 900 30+60x5 20 80 10 70 }
    alert_rule_test:
      - { alertname: StripewellNodeKeepsRestarting, eval_time: 8m }
      - alertname: StripewellNodeKeepsRestarting
        eval_time: 10m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: "n has restarted three times in 30 minutes. Read its log."

  - interval: 1m
    input_series:
      - { series: 'stripewell_backup_lag_seconds{instance="a"}', values: 1 1 61 121 1 1 0+60x9 stale }
      - { series: 'stripewell_slack{instance="a"}', values: 2x25 }
      - { series: 'stripewell_node_backup_failing{instance="n"}', values: 0 1 0 0 0 0 1x9 }
    alert_rule_test:
      - { alertname: StripewellBackupBehind, eval_time: 7m }
      - alertname: StripewellBackupBehind
        eval_time: 14m
        exp_alerts:
          - exp_labels: { severity: page }
            exp_annotations:
              summary: "A power cut would now lose 8m 0s of writes. `stripewell status` says why."
      - { alertname: StripewellBackupFailing, eval_time: 4m }
      - alertname: StripewellBackupFailing
        eval_time: 9m
        exp_alerts:
          - exp_labels: { severity: ticket, instance: "n" }
            exp_annotations:
              summary: "The backup's store fails for n. `stripewell status` gives the error."
      - { alertname: StripewellBackupSwitchedOff, eval_time: 15m }
      - alertname: StripewellBackupSwitchedOff
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: ticket }
            exp_annotations:
              summary: "The cluster had a backup within the last day, and now has none."

  - interval: 1m
    input_series:
      - { series: 'stripewell_slow_host{instance="a", host="db7"}', values: 1 stale _x3 1x10 }
    alert_rule_test:
      - { alertname: StripewellSlowHost, eval_time: 7m }
      - alertname: StripewellSlowHost
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: ticket, host: db7 }
            exp_annotations:
              summary: "Host db7 answers its peers slowly, and is on probation. `stripewell status` says why."

  - interval: 1m
    input_series:
      - { series: 'stripewell_broken_links{instance="a", host="db7"}', values: 1 stale _x3 2x10 }
    alert_rule_test:
      - { alertname: StripewellBrokenLinks, eval_time: 6m }
      - alertname: StripewellBrokenLinks
        eval_time: 8m
        exp_alerts:
          - exp_labels: { severity: ticket, host: db7 }
            exp_annotations:
              summary: "Host db7 reaches some hosts only through others. `stripewell status` names them."
