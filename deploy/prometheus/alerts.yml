# Prometheus alert rules. They expect every Jubilee process in a scrape job named "jubilee".
groups:
  - name: jubilee
    rules:
      - alert: JubileeProcessDown
        expr: up{job="jubilee"} == 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#a-lost-node
      - alert: JubileeAllNodesDown
        # A cluster is expected for an hour after its last sample, and then as long as a target is down.
        expr: |
          max by (cluster_id) (max_over_time(jubilee_cluster_shards[1h]) or ALERTS{alertname="JubileeAllNodesDown", cluster_id!=""} and on () up{job="jubilee"} == 0)
            unless on (cluster_id) jubilee_cluster_shards
          or on () absent(jubilee_cluster_shards)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No storage node or agent node answers scrapes."
          runbook: docs/runbook.md#a-lost-majority
      - alert: JubileeShardsUnavailable
        expr: max by (cluster_id) (jubilee_cluster_shards) - sum by (cluster_id) (jubilee_node_serving_shards) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} shards have no serving node."
          runbook: docs/runbook.md#a-lost-majority
      - alert: JubileeShardsDegraded
        expr: sum by (cluster_id) (jubilee_storage_degraded_shards) > 0
        for: 3m # Below the time after which a dead node's replicas are moved.
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have a replica that is unreachable or far behind."
          runbook: docs/runbook.md#a-lost-node
      - alert: JubileeShardsDependOnZone
        expr: max by (cluster_id) (jubilee_cluster_zone_dependent_shards) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} shards have too many replicas in one zone to survive its loss."
          runbook: docs/membership.md#zones
      - alert: JubileeProcessNotReady
        expr: jubilee_process_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is not ready; /readyz?verbose names the check."
          runbook: docs/runbook.md#a-lost-node
      - alert: JubileeStorageFailed
        expr: jubilee_storage_failed == 1 or increase(jubilee_storage_disk_failures_total[5m]) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk or the outside store of {{ $labels.instance }} fails."
          runbook: docs/runbook.md#a-full-disk
      - alert: JubileeDiskAlmostFull
        expr: jubilee_storage_filesystem_available_bytes / jubilee_storage_filesystem_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data directory of {{ $labels.instance }} has {{ $value | humanizePercentage }} free space."
          runbook: docs/runbook.md#a-full-disk
      - alert: JubileeTransactionUndecided
        expr: max by (cluster_id) (jubilee_agent_oldest_undecided_seconds) > 30
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A transaction has been undecided for {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#a-blocked-key
      - alert: JubileeKeysBlocked
        expr: sum by (cluster_id) (jubilee_agent_blocked_keys) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} keys wait for an unavailable shard."
          runbook: docs/runbook.md#a-blocked-key
      - alert: JubileeCallsFailing
        expr: sum by (cluster_id) (rate(jubilee_coordinator_calls_total{code="unavailable"}[2m])) / sum by (cluster_id) (rate(jubilee_coordinator_calls_total[2m])) > 0.01
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the API calls end as unavailable."
          runbook: docs/runbook.md#a-lost-majority
      - alert: JubileeOverloaded
        expr: sum by (cluster_id) (rate(jubilee_coordinator_calls_total{code="resource_exhausted"}[2m]) or rate(jubilee_coordinator_refusals_total{reason!="unauthenticated"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Coordinators refuse {{ $value | humanize }} calls/s for lack of capacity."
      - alert: JubileeRestorePointOld
        # A backup that stops answering scrapes is expected for a day.
        expr: |
          min by (cluster_id) (jubilee_backup_restore_point_age_seconds) > 60
          or max by (cluster_id) (max_over_time(jubilee_backup_restore_point_age_seconds[1d]))
            unless on (cluster_id) jubilee_backup_restore_point_age_seconds
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The latest restore point is more than a minute old, or the backup's process is down."
          runbook: docs/runbook.md#an-old-restore-point
      - alert: JubileeClockOffset
        expr: abs(jubilee_node_clock_offset_seconds) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from the cluster time by {{ $value | humanizeDuration }}."
      - alert: JubileeRotationUnfinished
        expr: max by (cluster_id) (jubilee_node_trusted_authorities) > 1
        for: 24h
        labels: {severity: warning}
        annotations:
          summary: "The old CA is still trusted: run jubilee rotate certificates finish."
