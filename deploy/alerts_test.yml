# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a healthy cluster with a short failover raises nothing
    input_series:
      - {series: 'up{job="rove",instance="a"}', values: 1x30}
      - {series: 'rove_ready{job="rove",instance="a"}', values: 1x30}
      - {series: 'rove_has_leader{job="rove",instance="a"}', values: 1x30}
      - {series: 'rove_has_leader{job="rove",instance="b"}', values: 0x30}
      - {series: 'rove_shards_under_replicated{job="rove",instance="a"}', values: 0x26 600x3}
      - {series: 'rove_voters_behind{job="rove",instance="a"}', values: 0x26 1x3}
      - {series: 'rove_events_dropped_total{job="rove",instance="a"}', values: 7x30}
      - {series: 'rove_syncs_total{job="rove",instance="a"}', values: 0+6000x30}
      - {series: 'rove_verdicts_total{job="rove",entity="parcel",outcome="satisfied"}', values: 0+1000x30}
      - {series: 'rove_verdicts_total{job="rove",entity="parcel",outcome="inconclusive",reason="overdue"}', values: 0+100x30}
      - {series: 'rove_verdicts_total{job="rove",entity="parcel",outcome="inconclusive",reason="unsure"}', values: 0+5x30}
      - {series: 'rove_sync_seconds_total{job="rove",instance="a"}', values: 0+6x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 30m, exp_samples: []}

  - name: each fault raises its alert
    interval: 1m
    input_series:
      - {series: 'up{job="rove",instance="b"}', values: 0x1500}
      - {series: 'rove_ready{job="rove",instance="a"}', values: 0x1500}
      - {series: 'rove_has_leader{job="rove",instance="a"}', values: 0x1500}
      - {series: 'rove_cluster_nodes_missed{job="rove",instance="a"}', values: 1x1500}
      - {series: 'rove_node_slow{job="rove",instance="a",node="a",cause="disk"}', values: 1x1500}
      - {series: 'rove_shards_full{job="rove",instance="a"}', values: 3x1500}
      - {series: 'rove_store_fill_ratio{job="rove",instance="a"}', values: 0.7x1500}
      - {series: 'rove_shards_lost{job="rove",instance="a"}', values: 3x1500}
      - {series: 'rove_rules_unconfirmed{job="rove",instance="a"}', values: 1x1500}
      - {series: 'rove_shards_unavailable{job="rove",instance="a"}', values: 3x1500}
      - {series: 'rove_shards_under_replicated{job="rove",instance="a"}', values: 3x1500}
      - {series: 'rove_voters_behind{job="rove",instance="a"}', values: 1x1500}
      - {series: 'rove_events_dropped_total{job="rove",instance="a"}', values: 0+1x1500}
      - {series: 'rove_troubled{job="rove",instance="a"}', values: 1x1500}
      - {series: 'rove_http_crowded_total{job="rove",instance="a"}', values: 0+1x1500}
      - {series: 'rove_secrets_refused{job="rove",instance="a"}', values: 1x1500}
      - {series: 'rove_certificate_end_timestamp_seconds{job="rove",instance="a"}', values: 200000x1500}
      - {series: 'rove_conflicts_total{job="rove",instance="a"}', values: 0+1x1500}
      - {series: 'rove_http_refusals_total{job="rove",instance="a",code="busy"}', values: 0+1x1500}
      - {series: 'rove_syncs_total{job="rove",instance="a"}', values: 0+600x1500}
      - {series: 'rove_sync_seconds_total{job="rove",instance="a"}', values: 0+59x1500}
      - {series: 'rove_verdicts_total{job="rove",entity="parcel",outcome="satisfied"}', values: 0+100x1500}
      - {series: 'rove_verdicts_total{job="rove",entity="parcel",outcome="inconclusive",reason="unsure"}', values: 0+2x1500}
      - {series: 'rove_rule_trigger_seen{job="rove",instance="a",entity="parcel",rule="typo"}', values: 0x1500}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 25h
        exp_samples: [{labels: "{}", value: 22}]

  - name: counts that have risen before the first scrape after a long outage raise their alerts
    interval: 1m
    input_series:
      - {series: 'rove_events_dropped_total{job="rove",instance="a"}', values: 0x10 stale _x14 4545x30}
      - {series: 'rove_conflicts_total{job="rove",instance="a"}', values: 0x10 stale _x14 3x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: "{}", value: 2}]}
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 45m, exp_samples: []}

  - name: old counts raise nothing after a missed scrape, a long gap or a restart
    interval: 1m
    input_series:
      - {series: 'rove_events_dropped_total{job="rove",instance="a"}', values: 7x30 stale 7x10 stale _x14 7x20 0x20}
      - {series: 'rove_conflicts_total{job="rove",instance="a"}', values: 3x30 stale 3x10 stale _x14 3x20 0x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[80m])', eval_time: 95m, exp_samples: []}
