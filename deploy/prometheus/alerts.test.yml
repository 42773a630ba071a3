# Run with `promtool test rules`. Each series is healthy for 10 minutes and then shows the symptom.
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - interval: 30s
    input_series:
      - series: up{job="leasehold", instance="a"}
        values: 1x20 0x60
    alert_rule_test:
      - { alertname: LeaseholdNodeDown, eval_time: 10m }
      - alertname: LeaseholdNodeDown
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: leasehold, instance: a }
            exp_annotations: { summary: "a does not answer." }
  - interval: 30s
    input_series:
      - series: leasehold_replication_leader{group="shard-0", instance="a"}
        values: 1x20 0x60
      - series: leasehold_replication_leader{group="shard-0", instance="b"}
        values: 0x81
    alert_rule_test:
      - { alertname: LeaseholdGroupWithoutLeader, eval_time: 10m }
      - alertname: LeaseholdGroupWithoutLeader
        eval_time: 25m
        exp_alerts:
          - exp_labels: { group: shard-0 }
            exp_annotations: { summary: "shard-0 has no leader and commits nothing." }
  - interval: 30s
    input_series:
      - series: leasehold_replication_current{group="shard-0", instance="a"}
        values: 1x20 0x60
      - series: leasehold_replication_current{group="shard-0", instance="b"}
        values: 1x81
      - series: leasehold_replication_current{group="shard-0", instance="c"}
        values: 1x81
      - series: leasehold_replication_target_replicas{group="shard-0", instance="c"}
        values: 3x81
    alert_rule_test:
      - { alertname: LeaseholdGroupUnderReplicated, eval_time: 10m }
      - alertname: LeaseholdGroupUnderReplicated
        eval_time: 25m
        exp_alerts:
          - exp_labels: { group: shard-0 }
            exp_annotations: { summary: "shard-0 has only 2 up-to-date replicas." }
  - interval: 30s
    input_series:
      - series: leasehold_replication_lag_entries{group="shard-0", instance="a"}
        values: 10x20 6000x60
    alert_rule_test:
      - { alertname: LeaseholdReplicationLag, eval_time: 10m }
      - alertname: LeaseholdReplicationLag
        eval_time: 25m
        exp_alerts:
          - exp_labels: { group: shard-0, instance: a }
            exp_annotations: { summary: "a is 6000 entries behind in shard-0." }
  - interval: 30s
    input_series:
      - series: leasehold_gateway_call_latency_seconds_bucket{le="0.1"}
        values: 0+100x20 2000x60
      - series: leasehold_gateway_call_latency_seconds_bucket{le="0.2"}
        values: 0+100x81
      - series: leasehold_gateway_call_latency_seconds_bucket{le="+Inf"}
        values: 0+100x81
    alert_rule_test:
      - { alertname: LeaseholdSlowCalls, eval_time: 10m }
      - alertname: LeaseholdSlowCalls
        eval_time: 25m
        exp_alerts:
          - exp_labels: {}
            exp_annotations: { summary: "The p99 call latency is 199ms." }
  - interval: 30s
    input_series:
      - series: leasehold_tick_lateness_seconds_bucket{le="0.5"}
        values: 0+100x20 2000x60
      - series: leasehold_tick_lateness_seconds_bucket{le="1.0"}
        values: 0+100x81
      - series: leasehold_tick_lateness_seconds_bucket{le="+Inf"}
        values: 0+100x81
    alert_rule_test:
      - { alertname: LeaseholdLateTicks, eval_time: 10m }
      - alertname: LeaseholdLateTicks
        eval_time: 25m
        exp_alerts:
          - exp_labels: {}
            exp_annotations: { summary: "The p99 tick lateness is 995ms. See 'leasehold top'." }
  - interval: 30s
    input_series:
      - series: leasehold_registrations_expired_total
        values: 0x5 1x14 2+1x60
    alert_rule_test:
      - { alertname: LeaseholdLeasesKeepExpiring, eval_time: 10m }
      - alertname: LeaseholdLeasesKeepExpiring
        eval_time: 25m
        exp_alerts:
          - exp_labels: {}
            exp_annotations: { summary: "Live workers keep losing their leases. Look for pauses or packet loss." }
  - interval: 30s
    input_series:
      - series: leasehold_shard_queued_inputs{instance="a"}
        values: 100x20 60000x60
    alert_rule_test:
      - { alertname: LeaseholdInputBacklog, eval_time: 10m }
      - alertname: LeaseholdInputBacklog
        eval_time: 25m
        exp_alerts:
          - exp_labels: { instance: a }
            exp_annotations: { summary: "60000 calls and messages wait on a." }
  - interval: 30s
    input_series:
      - series: leasehold_script_kept_changes_total{function=""}
        values: 0x90
      - series: leasehold_script_kept_changes_total{function="player.upgrade"}
        values: _x20 1x70
    alert_rule_test:
      - { alertname: LeaseholdKeptChanges, eval_time: 9m }
      - alertname: LeaseholdKeptChanges
        eval_time: 11m
        exp_alerts:
          - exp_labels: { function: player.upgrade }
            exp_annotations:
              summary: "player.upgrade failed after a wait and a change, which stays. See 'leasehold logs'."
      - { alertname: LeaseholdKeptChanges, eval_time: 30m }
  - interval: 30s
    input_series:
      - series: leasehold_lock_age_seconds{instance="a"}
        values: 1x10 31+30x10
    alert_rule_test:
      - { alertname: LeaseholdOldLock, eval_time: 4m }
      - alertname: LeaseholdOldLock
        eval_time: 7m
        exp_alerts:
          - exp_labels: { instance: a }
            exp_annotations:
              { summary: "An object on a waits for an exchange's decision. Check that every shard is up." }
  - interval: 30s
    input_series:
      - series: leasehold_script_errors_total{release="7"}
        values: 0+1x20 80+60x60
    alert_rule_test:
      - { alertname: LeaseholdScriptErrors, eval_time: 10m }
      - alertname: LeaseholdScriptErrors
        eval_time: 25m
        exp_alerts:
          - exp_labels: { release: "7" }
            exp_annotations: { summary: "Handlers of release 7 are failing. See 'leasehold logs --errors'." }
  - interval: 30s
    input_series:
      - series: leasehold_store_disk_free_bytes{instance="a"}
        values: 500x20 100x60
      - series: leasehold_store_disk_size_bytes{instance="a"}
        values: 1000x81
    alert_rule_test:
      - { alertname: LeaseholdDiskAlmostFull, eval_time: 10m }
      - alertname: LeaseholdDiskAlmostFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: { instance: a }
            exp_annotations: { summary: "Only 10% of the disk of a is free." }
  - interval: 30s
    input_series:
      - series: leasehold_replication_failures_total{group="shard-0", instance="a"}
        values: 0x20 15+15x60
    alert_rule_test:
      - { alertname: LeaseholdReplicaFailing, eval_time: 10m }
      - alertname: LeaseholdReplicaFailing
        eval_time: 25m
        exp_alerts:
          - exp_labels: { group: shard-0, instance: a }
            exp_annotations: { summary: "shard-0 had an I/O error or damaged data on a. See its log." }
  - interval: 30s
    input_series:
      - series: leasehold_shard_dead_letter_bytes{shard="0"}
        values: 1000x20 2147484000x60
    alert_rule_test:
      - { alertname: LeaseholdDeadLettersAlmostFull, eval_time: 10m }
      - { alertname: LeaseholdDeadLettersFull, eval_time: 10m }
      - alertname: LeaseholdDeadLettersAlmostFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: { shard: "0" }
            exp_annotations:
              { summary: "Shard 0 will stop the sources of dead letters at 2 GiB. See 'leasehold dead-letters list'." }
      - alertname: LeaseholdDeadLettersFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: { shard: "0" }
            exp_annotations: { summary: "Shard 0 stops the sources of dead letters. Retry or discard the letters." }
  - interval: 30s
    input_series:
      - series: leasehold_dead_letters_total{instance="worker-1"}
        values: 0x20 1x60
    alert_rule_test:
      - { alertname: LeaseholdNewDeadLetters, eval_time: 10m }
      - alertname: LeaseholdNewDeadLetters
        eval_time: 11m
        exp_alerts:
          - exp_annotations: { summary: "A send, timer or hook has failed. See 'leasehold dead-letters list'." }
      - { alertname: LeaseholdNewDeadLetters, eval_time: 30m }
  - interval: 30s
    input_series:
      - series: leasehold_replication_current{job="leasehold-eu", group="shard-0"}
        values: 5x20 4x60
      - series: leasehold_replication_target_replicas{job="leasehold-eu", group="shard-0"}
        values: 5x81
      - series: leasehold_replication_current{job="leasehold-us", group="shard-0"}
        values: 3x81
      - series: leasehold_replication_target_replicas{job="leasehold-us", group="shard-0"}
        values: 3x81
    alert_rule_test:
      - { alertname: LeaseholdGroupUnderReplicated, eval_time: 10m }
      - alertname: LeaseholdGroupUnderReplicated
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: leasehold-eu, group: shard-0 }
            exp_annotations: { summary: "shard-0 has only 4 up-to-date replicas." }
  - interval: 30s
    input_series:
      - series: leasehold_shard_backlog_bytes{shard="0"}
        values: 1000x20 2147484000x60
    alert_rule_test:
      - { alertname: LeaseholdMessageBacklogAlmostFull, eval_time: 10m }
      - alertname: LeaseholdMessageBacklogAlmostFull
        eval_time: 25m
        exp_alerts:
          - exp_labels: { shard: "0" }
            exp_annotations:
              { summary: "Shard 0 will refuse commands at 4 GiB of waiting messages. See 'leasehold top'." }
  - interval: 30s
    input_series:
      - series: leasehold_shard_unowned_objects{shard="0"}
        values: 0x9 15000 3x10 500x60
    alert_rule_test:
      - { alertname: LeaseholdUnownedObjects, eval_time: 10m }
      - alertname: LeaseholdUnownedObjects
        eval_time: 25m
        exp_alerts:
          - exp_labels: { shard: "0" }
            exp_annotations: { summary: "500 objects of shard 0 wait for a worker." }
  - interval: 30s
    input_series:
      - series: leasehold_feed_lag_bytes_max{topic="kills"}
        values: 0x20 2147483648x60
    alert_rule_test:
      - { alertname: LeaseholdFeedLag, eval_time: 10m }
      - alertname: LeaseholdFeedLag
        eval_time: 25m
        exp_alerts:
          - exp_labels: { topic: kills }
            exp_annotations: { summary: "A group of topic kills is 2GiB behind. Its publishers stop at 16 GiB." }
  - interval: 30s
    input_series:
      - series: leasehold_archive_age_seconds
        values: 70x20 100+30x60
    alert_rule_test:
      - { alertname: LeaseholdArchiveStale, eval_time: 12m }
      - alertname: LeaseholdArchiveStale
        eval_time: 14m
        exp_alerts:
          - exp_annotations:
              { summary: "The archive's last cut is 5m 10s old. See the output of 'leasehold backup --follow'." }
