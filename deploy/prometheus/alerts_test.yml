# promtool test rules deploy/prometheus/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a healthy cluster raises no alert
    interval: 1m
    input_series:
      - {series: 'up{job="jubilee"}', values: 1x20}
      - {series: jubilee_cluster_shards, values: 15x20}
      - {series: 'jubilee_node_serving_shards{instance="a"}', values: 10x20}
      - {series: 'jubilee_node_serving_shards{instance="b"}', values: 5x20}
      - {series: jubilee_storage_degraded_shards, values: 0 5 0x18}
      - {series: jubilee_cluster_zone_dependent_shards, values: 10x5 0x14}
      - {series: jubilee_process_ready, values: 1x20}
      - {series: jubilee_storage_failed, values: 0x20}
      - {series: jubilee_storage_disk_failures_total, values: 3x20}
      - {series: jubilee_storage_filesystem_available_bytes, values: 50x20}
      - {series: jubilee_storage_filesystem_size_bytes, values: 100x20}
      - {series: jubilee_agent_oldest_undecided_seconds, values: 1x20}
      - {series: jubilee_agent_blocked_keys, values: 0x20}
      - {series: 'jubilee_coordinator_calls_total{code="ok"}', values: 0+60000x20}
      - {series: 'jubilee_coordinator_calls_total{code="unavailable"}', values: 0+1x20}
      - {series: 'jubilee_coordinator_refusals_total{reason="unauthenticated"}', values: 0+600x20}
      - {series: jubilee_node_clock_offset_seconds, values: 0.1x20}
      - {series: jubilee_node_trusted_authorities, values: 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}
  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="jubilee"}', values: 0x1500}
      - {series: jubilee_cluster_shards, values: 15x1500}
      - {series: jubilee_node_serving_shards, values: 10x1500}
      - {series: jubilee_storage_degraded_shards, values: 5x1500}
      - {series: jubilee_cluster_zone_dependent_shards, values: 10x1500}
      - {series: jubilee_process_ready, values: 0x1500}
      - {series: jubilee_storage_failed, values: 0x1500}
      - {series: jubilee_storage_disk_failures_total, values: 0+1x1500}
      - {series: jubilee_storage_filesystem_available_bytes, values: 10x1500}
      - {series: jubilee_storage_filesystem_size_bytes, values: 100x1500}
      - {series: jubilee_agent_oldest_undecided_seconds, values: 60x1500}
      - {series: jubilee_agent_blocked_keys, values: 1x1500}
      - {series: 'jubilee_coordinator_calls_total{code="ok"}', values: 0+600x1500}
      - {series: 'jubilee_coordinator_calls_total{code="unavailable"}', values: 0+60x1500}
      - {series: 'jubilee_coordinator_calls_total{code="resource_exhausted"}', values: 0x1500}
      - {series: 'jubilee_coordinator_refusals_total{reason="max_calls"}', values: 0+600x1500}
      - {series: jubilee_node_clock_offset_seconds, values: -5x1500}
      - {series: jubilee_node_trusted_authorities, values: 2x1500}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 25h, exp_samples: [{value: 13}]}
  - name: a cluster without nodes raises an alert
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="JubileeAllNodesDown", alertstate="firing"})', eval_time: 5m, exp_samples: [{value: 1}]}
  - name: another cluster does not mask the loss of all nodes
    interval: 1m
    input_series:
      - {series: 'jubilee_cluster_shards{cluster_id="a"}', values: 15x10}
      - {series: 'jubilee_cluster_shards{cluster_id="b"}', values: 15x300}
      - {series: 'up{job="jubilee", instance="a1"}', values: 1x10 0x200}
    promql_expr_test:
      - {expr: &lost_clusters 'count by (cluster_id) (ALERTS{alertname="JubileeAllNodesDown", alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: '{cluster_id="a"}', value: 1}]}
      - {expr: *lost_clusters, eval_time: 3h, exp_samples: [{labels: '{cluster_id="a"}', value: 1}]}
      - {expr: *lost_clusters, eval_time: 4h, exp_samples: []}
  - name: a lost node raises an alert before its replicas have moved
    interval: 1m
    input_series:
      - {series: jubilee_storage_degraded_shards, values: 0 5x4 0x10}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="JubileeShardsDegraded", alertstate="firing"})', eval_time: 5m, exp_samples: [{value: 1}]}
  - name: a late or stopped continuous backup raises an alert
    interval: 1m
    input_series:
      - {series: 'jubilee_backup_restore_point_age_seconds{cluster_id="healthy"}', values: 25x100}
      - {series: 'jubilee_backup_restore_point_age_seconds{cluster_id="late"}', values: 25+60x100}
      - {series: 'jubilee_backup_restore_point_age_seconds{cluster_id="stopped"}', values: 25x5}
    promql_expr_test:
      - expr: 'count by (cluster_id) (ALERTS{alertname="JubileeRestorePointOld", alertstate="firing"})'
        eval_time: 90m
        exp_samples: [{labels: '{cluster_id="late"}', value: 1}, {labels: '{cluster_id="stopped"}', value: 1}]
