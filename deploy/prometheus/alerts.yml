# These rules expect every node to be scraped under a job whose name begins with "leasehold", one per cluster. See docs/operations.md.
groups:
  - name: leasehold
    rules:
      - alert: LeaseholdNodeDown
        expr: up{job=~"leasehold.*"} == 0
        for: 1m
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: LeaseholdGroupWithoutLeader
        expr: max by (job, group) (leasehold_replication_leader) == 0
        for: 15s
        annotations:
          summary: "{{ $labels.group }} has no leader and commits nothing."
      - alert: LeaseholdGroupUnderReplicated
        expr: >-
          sum by (job, group) (leasehold_replication_current)
          < clamp_min(max by (job, group) (leasehold_replication_target_replicas), 3)
        for: 5m
        annotations:
          summary: "{{ $labels.group }} has only {{ $value }} up-to-date replicas."
      - alert: LeaseholdReplicationLag
        expr: leasehold_replication_lag_entries > 5000
        for: 2m
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} entries behind in {{ $labels.group }}."
      - alert: LeaseholdDiskAlmostFull
        expr: leasehold_store_disk_free_bytes / leasehold_store_disk_size_bytes < 0.2
        for: 1m
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of the disk of {{ $labels.instance }} is free."
      - alert: LeaseholdReplicaFailing
        expr: increase(leasehold_replication_failures_total[5m]) > 0
        annotations:
          summary: "{{ $labels.group }} had an I/O error or damaged data on {{ $labels.instance }}. See its log."
      - alert: LeaseholdSlowCalls
        expr: histogram_quantile(0.99, sum by (job, le) (rate(leasehold_gateway_call_latency_seconds_bucket[2m]))) > 0.1
        for: 5m
        annotations:
          summary: "The p99 call latency is {{ $value | humanizeDuration }}."
      - alert: LeaseholdLateTicks
        expr: histogram_quantile(0.99, sum by (job, le) (rate(leasehold_tick_lateness_seconds_bucket[2m]))) > 0.5
        for: 5m
        annotations:
          summary: "The p99 tick lateness is {{ $value | humanizeDuration }}. See 'leasehold top'."
      - alert: LeaseholdLeasesKeepExpiring
        expr: sum by (job) (rate(leasehold_registrations_expired_total[2m])) > 0
        for: 10m
        annotations:
          summary: "Live workers keep losing their leases. Look for pauses or packet loss."
      - alert: LeaseholdInputBacklog
        expr: leasehold_shard_queued_inputs > 50000
        for: 2m
        annotations:
          summary: "{{ $value }} calls and messages wait on {{ $labels.instance }}."
      - alert: LeaseholdMessageBacklogAlmostFull
        expr: leasehold_shard_backlog_bytes > 2048 * 1024 * 1024
        annotations:
          summary: "Shard {{ $labels.shard }} will refuse commands at 4 GiB of waiting messages. See 'leasehold top'."
      - alert: LeaseholdUnownedObjects
        expr: leasehold_shard_unowned_objects > 100
        for: 2m
        annotations:
          summary: "{{ $value }} objects of shard {{ $labels.shard }} wait for a worker."
      # It ends after a week, so that an archive can be given up.
      - alert: LeaseholdArchiveStale
        expr: max by (job) (leasehold_archive_age_seconds) > 300 < 7 * 86400
        annotations:
          summary: "The archive's last cut is {{ $value | humanizeDuration }} old. See the output of 'leasehold backup --follow'."
      - alert: LeaseholdFeedLag
        expr: max by (job, topic) (leasehold_feed_lag_bytes_max) > 0
        for: 5m
        annotations:
          summary: "A group of topic {{ $labels.topic }} is {{ $value | humanize1024 }}B behind. Its publishers stop at 16 GiB."
      - alert: LeaseholdNewDeadLetters
        expr: sum by (job) (increase(leasehold_dead_letters_total[15m])) > 0
        annotations:
          summary: "A send, timer or hook has failed. See 'leasehold dead-letters list'."
      - alert: LeaseholdDeadLettersAlmostFull
        expr: leasehold_shard_dead_letter_bytes > 512 * 1024 * 1024
        annotations:
          summary: "Shard {{ $labels.shard }} will stop the sources of dead letters at 2 GiB. See 'leasehold dead-letters list'."
      - alert: LeaseholdDeadLettersFull
        expr: leasehold_shard_dead_letter_bytes > 2048 * 1024 * 1024
        annotations:
          summary: "Shard {{ $labels.shard }} stops the sources of dead letters. Retry or discard the letters."
      - alert: LeaseholdPermanentCallIds
        expr: leasehold_shard_permanent_call_bytes > leasehold_shard_permanent_call_limit_bytes / 2
        annotations:
          summary: "Shard {{ $labels.shard }} will refuse new call IDs other than UUIDv7s. Use those, or add disk space."
      - alert: LeaseholdKeptChanges
        expr: >-
          count by (function) (increase(leasehold_script_kept_changes_total[15m]) > 0
          or (leasehold_script_kept_changes_total > 0 unless leasehold_script_kept_changes_total offset 15m))
        annotations:
          summary: "{{ $labels.function }} failed after a wait and a change, which stays. See 'leasehold logs'."
      - alert: LeaseholdOldLock
        expr: leasehold_lock_age_seconds > 30
        annotations:
          summary: "An object on {{ $labels.instance }} waits for an exchange's decision. Check that every shard is up."
      - alert: LeaseholdScriptErrors
        expr: sum by (job, release) (rate(leasehold_script_errors_total[2m])) > 1
        for: 2m
        annotations:
          summary: "Handlers of release {{ $labels.release }} are failing. See 'leasehold logs --errors'."
