# Run with: promtool test rules deploy/prometheus/alerts_test.yml
# Each check lists all alerts that fire at its time. "1x30" is 1 for 30 minutes.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:

  - name: all nodes stop
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x4 0x60'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x4 stale'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TwinsyncNodeDown", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncAllNodesDown", severity="critical"}', value: 1}
          - {labels: '{alertname="TwinsyncSiteUnavailable", severity="critical"}', value: 1}

  - name: a standby link dies, and another spends its budget
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x60'
      - series: 'twinsync_link_down_gateways{site="s", instance="a", link="lte"}'
        values: '0x4 2x9 0x50'
      - series: 'twinsync_link_state{site="s", instance="a", link="lte", state="recovering"}'
        values: '0x60'
      - series: 'twinsync_link_budget_exhausted_in_seconds{site="s", instance="a", link="satellite"}'
        values: 'Inf Inf Inf Inf Inf 900-60x15 0x40'
      - series: 'twinsync_link_min_delay_refuted{site="s", instance="a", link="satellite"}'
        values: '0x20 1x40'
    promql_expr_test:
      - expr: count by (alertname, link) (ALERTS{alertstate="firing", link!=""})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, link) (ALERTS{alertstate="firing", link!=""})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TwinsyncLinkUnavailable", link="lte"}', value: 1}
          - {labels: '{alertname="TwinsyncLinkBudgetRunsOut", link="satellite"}', value: 1}
      - expr: count by (alertname, link) (ALERTS{alertstate="firing", link!=""})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TwinsyncLinkBudgetExhausted", link="satellite"}', value: 1}
          - {labels: '{alertname="TwinsyncLinkMinDelayRefuted", link="satellite"}', value: 1}

  - name: the nodes of one site stop while others run
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x4 stale'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TwinsyncSiteUnavailable", severity="critical"}', value: 1}

  - name: a replica without a quorum hides no degradation
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x60'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '0x60'
      - series: 'twinsync_shed_lanes{site="s", instance="a", priority="high"}'
        values: '5x60'
      - series: 'twinsync_shed_lanes{site="s", instance="b", priority="high"}'
        values: '0x60'
      - series: 'twinsync_widened_lanes{site="s", instance="a", priority="high"}'
        values: '5x60'
      - series: 'twinsync_decimated_lanes{site="s", instance="a", priority="high"}'
        values: '5x60'
      - series: 'twinsync_widened_lanes{site="s", instance="b", priority="high"}'
        values: '0x60'
      - series: 'twinsync_last_loss_age_seconds{site="s", instance="b"}'
        values: '5x60'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TwinsyncRedundancyLost", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncLanesShed", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncHighLanesDecimated", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncHighLanesWidened", severity="warning"}', value: 1}

  - name: the link is cut
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_gateway_report_age_seconds{site="s", instance="a", gateway="g"}'
        values: '1x4 60+60x20'
      - series: 'twinsync_streams{site="s", instance="a", priority="high"}'
        values: '100x30'
      - series: 'twinsync_stale_streams{site="s", instance="a", priority="high"}'
        values: '1x4 100x20'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TwinsyncLinkDown", severity="critical"}', value: 1}
          - {labels: '{alertname="TwinsyncHighStreamsStale", severity="critical"}', value: 1}

  - name: a device that is out of service is switched off
    interval: 1m
    input_series:
      - {series: 'up{job="twinsync", instance="a"}', values: '1x30'}
      - {series: 'twinsync_replica_ready{site="s", instance="a"}', values: '1x30'}
      - {series: 'twinsync_replica_ready{site="s", instance="b"}', values: '1x30'}
      - {series: 'twinsync_replica_ready{site="s", instance="c"}', values: '1x30'}
      - {series: 'twinsync_gateway_reporting{site="s", instance="a", gateway="g"}', values: '1x30'}
      - {series: 'twinsync_device_connected{site="s", instance="a", device="d"}', values: '0x30'}
      - {series: 'twinsync_device_source_error{site="s", instance="a", device="d"}', values: '1x30'}
      - {series: 'twinsync_device_out_of_service{site="s", instance="a", device="d"}', values: '1x19 0x10'}
      - {series: 'twinsync_streams{site="s", instance="a", priority="high"}', values: '100x30'}
      - {series: 'twinsync_stale_streams{site="s", instance="a", priority="high"}', values: '10x30'}
      - {series: 'twinsync_out_of_service_stale_streams{site="s", instance="a", priority="high"}', values: '10x19 0x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TwinsyncDeviceDisconnected"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceSourceError"}', value: 1}
          - {labels: '{alertname="TwinsyncHighStreamsStale"}', value: 1}

  - name: devices with old losses and refusals reconnect
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_gateway_spool_lost_rows{site="s", instance="a", gateway="g"}'
        values: '500x89 0x20 500x60'
      - series: 'twinsync_gateway_timestamps_refused_rows{site="s", instance="a", gateway="g"}'
        values: '9x89 0x20 9x60'
      - series: 'twinsync_last_loss_age_seconds{site="s", instance="a"}'
        values: '7200+60x200'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 115m
        exp_samples: []

  - name: a smaller loss follows a restart of the device
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_gateway_spool_lost_rows{site="s", instance="a", gateway="g"}'
        values: '500x29 0 20x60'
      - series: 'twinsync_last_loss_age_seconds{site="s", instance="a"}'
        values: '7200+60x30 0+60x60'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples:
          - {labels: '{alertname="TwinsyncReadingsLost", severity="critical"}', value: 1}
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: []

  - name: a new series has pending rows
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_gateway_backfill_pending_rows{site="s", instance="a", gateway="g"}'
        values: '_x10 900x100'
      - series: 'twinsync_gateway_report_age_seconds{site="s", instance="a", gateway="g"}'
        values: '_x10 1x100'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="TwinsyncBackfillNotDraining", severity="warning"}', value: 1}

  - name: the link leaves no room for backfill, and then a little
    interval: 1m
    input_series:
      - series: 'twinsync_site_report_age_seconds{site="s", instance="a"}'
        values: '1x60'
      - series: 'twinsync_site_rows_lost_in_seconds{site="s", instance="a"}'
        values: '7200x10 1e9x50'
      - series: 'twinsync_site_history_complete_in_seconds{site="s", instance="a"}'
        values: 'Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf Inf 5400x10 600x40'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", site="s"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="TwinsyncReadingsWillBeLost"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", site="s"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="TwinsyncHistoryCatchingUpSlowly"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing", site="s"})
        eval_time: 30m
        exp_samples: []

  - name: a failed gateway keeps its pending rows
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_gateway_backfill_pending_rows{site="s", instance="a", gateway="g"}'
        values: '900x100'
      - series: 'twinsync_gateway_report_age_seconds{site="s", instance="a", gateway="g"}'
        values: '0+60x100'
      - series: 'twinsync_gateway_backfill_pending_rows{site="s", instance="a", gateway="h"}'
        values: '0x100'
      - series: 'twinsync_gateway_report_age_seconds{site="s", instance="a", gateway="h"}'
        values: '1x100'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples: []

  - name: a replica replays old events, and then new ones happen
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_divergences_total{site="s", instance="a"}'
        values: '5x89 3 5x29 6x30'
      - series: 'twinsync_refused_claimants_total{site="s", instance="a"}'
        values: '5x89 3 5x29 6x30'
      - series: 'twinsync_future_readings_total{site="s", instance="a"}'
        values: '5x89 3 5x29 6x30'
      - series: 'twinsync_expired_readings_total{site="s", instance="a"}'
        values: '5x89 0x30 6x30'
      - series: 'twinsync_local_repairs_total{site="s", instance="a"}'
        values: '0x200'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 95m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 110m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 125m
        exp_samples:
          - {labels: '{alertname="TwinsyncDivergence", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncReadingsBeyondRetention", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncDuplicateDeviceName", severity="warning"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceClockWrong", severity="warning"}', value: 1}

  - name: the API refuses a burst, and later a lasting flood
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_api_memory_refusals_total{instance="a"}'
        values: '0x4 900x24 1000+100x30'
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="TwinsyncAPIMemoryExhausted", severity="warning"}', value: 1}

  - name: each device problem names its device
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x1500'
      - series: 'twinsync_gateway_reporting{site="s", instance="a", gateway="g1"}'
        values: '1x60'
      - series: 'twinsync_device_connected{site="s", instance="a", device="d0"}'
        values: '1x60'
      - series: 'twinsync_device_connected{site="s", instance="a", device="d1"}'
        values: '1x19 0x40'
      - series: 'twinsync_device_source_error{site="s", instance="a", device="d2"}'
        values: '0x19 1x40'
      - series: 'twinsync_device_channels_without_data{site="s", instance="a", device="d2"}'
        values: '0x19 80x40'
      - series: 'twinsync_device_channels_without_data{site="s", instance="a", device="d3"}'
        values: '0x19 2x40'
      - series: 'twinsync_device_clock_skew_seconds{site="s", instance="a", device="d4"}'
        values: '1x19 -30x40'
      - series: 'twinsync_device_spool_fill_ratio{site="s", instance="a", device="d5"}'
        values: '0.4x19 0.5x40'
      - series: 'twinsync_device_lost_rows{site="s", instance="a", device="d6"}'
        values: '7x19 9x40'
      - series: 'twinsync_device_lost_rows{site="s", instance="a", device="d0"}'
        values: '7x60'
    promql_expr_test:
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="TwinsyncDeviceDisconnected", device="d1"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceSourceError", device="d2"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceChannelsWithoutData", device="d3"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceClockSkew", device="d4"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceSpoolFilling", device="d5"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceRowsLost", device="d6"}', value: 1}

  - name: the standby gateway stops, and then the link, which raises no alert per node
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x1500'
      - series: 'twinsync_gateway_reporting{site="s", instance="a", gateway="g1"}'
        values: '1x19 0x40'
      - series: 'twinsync_gateway_reporting{site="s", instance="a", gateway="g2"}'
        values: '1x4 0x55'
      - series: 'twinsync_device_connected{site="s", instance="a", device="d1"}'
        values: '1x19 0x40'
    promql_expr_test:
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TwinsyncGatewayDown", gateway="g2"}', value: 1}
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: []

  - name: an upgrade misses a device, and the API certificate nears its expiry
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x1500'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x1500'
      - series: 'twinsync_device_info{site="s", instance="a", device="d1", version="v1"}'
        values: '1x1500'
      - series: 'twinsync_device_info{site="s", instance="a", device="d2", version="v2"}'
        values: '1x1500'
      - series: 'twinsync_api_certificate_expiry_timestamp_seconds{instance="a"}'
        values: '1213200x1500'
    promql_expr_test:
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: []
      - expr: count by (alertname, device, gateway) (ALERTS{alertstate="firing"})
        eval_time: 1450m
        exp_samples:
          - {labels: '{alertname="TwinsyncDeviceVersionsDiffer"}', value: 1}
          - {labels: '{alertname="TwinsyncAPICertificateExpiring"}', value: 1}

  - name: one device has a backlog, one is silent, one gets other channels and one is noisy; then all have a backlog
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="b"}'
        values: '1x200'
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '1x200'
      - series: 'twinsync_device_pending_rows{site="s", instance="a", device="d1"}'
        values: '500x200'
      - series: 'twinsync_device_pending_rows{site="s", instance="a", device="d2"}'
        values: '0x99 500x100'
      - series: 'twinsync_device_pending_rows{site="s", instance="a", device="d3"}'
        values: '0x99 500x100'
      - series: 'twinsync_device_connected{site="s", instance="a", device="d1"}'
        values: '1x200'
      - series: 'twinsync_device_connected{site="s", instance="a", device="d2"}'
        values: '1x200'
      - series: 'twinsync_device_last_heard_age_seconds{site="s", instance="a", device="d1"}'
        values: '1x200'
      - series: 'twinsync_device_last_heard_age_seconds{site="s", instance="a", device="d2"}'
        values: '0+60x99 1x100'
      - series: 'twinsync_device_info{site="s", instance="a", device="d3", channel_list="old"}'
        values: '1x40 stale'
      - series: 'twinsync_device_info{site="s", instance="a", device="d3", channel_list="new"}'
        values: '_x41 1x160'
      - series: 'twinsync_device_payload_bytes_per_second{site="s", instance="a", device="d1"}'
        values: '100x200'
      - series: 'twinsync_device_payload_bytes_per_second{site="s", instance="a", device="d2"}'
        values: '100x200'
      - series: 'twinsync_device_payload_bytes_per_second{site="s", instance="a", device="d4"}'
        values: '600x99 400x100'
    promql_expr_test:
      - expr: count by (alertname, device) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname, device) (ALERTS{alertstate="firing"})
        eval_time: 70m
        exp_samples:
          - {labels: '{alertname="TwinsyncDeviceRowsPending", device="d1"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceNotHeard", device="d2"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceChannelListChanged", device="d3"}', value: 1}
          - {labels: '{alertname="TwinsyncDeviceRateHigh", device="d4"}', value: 1}
      - expr: count by (alertname, device) (ALERTS{alertstate="firing"})
        eval_time: 180m
        exp_samples: []

  - name: a rollout misses a device and a twin, and reaches another device late
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x20'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x20'
      - series: 'twinsync_node_differs_from_plan{site="s", instance="a", node="missed"}'
        values: '1x20'
      - series: 'twinsync_node_differs_from_plan{site="s", instance="a", node="late"}'
        values: '1x3 0x17'
      - series: 'twinsync_node_duplicate_key{site="s", instance="a", node="copied"}'
        values: '0x4 1x16'
      - series: 'twinsync_twin_differs_from_plan{instance="a"}'
        values: '1x20'
    promql_expr_test:
      - expr: count by (alertname, node) (ALERTS{alertstate="firing", alertname=~".*(DiffersFromPlan|Copied)"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="TwinsyncNodeDiffersFromPlan", node="missed"}', value: 1}
          - {labels: '{alertname="TwinsyncCredentialCopied", node="copied"}', value: 1}
          - {labels: '{alertname="TwinsyncTwinDiffersFromPlan"}', value: 1}

  - name: a twin stays silent
    interval: 1m
    input_series:
      - series: 'twinsync_twins_lost{instance="a"}'
        values: '0x4 1x4'
    promql_expr_test:
      - expr: count(ALERTS{alertname="TwinsyncTwinLost"})
        eval_time: 3m
        exp_samples: []
      - expr: count(ALERTS{alertname="TwinsyncTwinLost"})
        eval_time: 6m
        exp_samples:
          - {labels: '{}', value: 1}

  - name: a gateway that has never reported is refused for its version, and then upgraded
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x20'
      - series: 'twinsync_incompatible_gateways{site="s", instance="a"}'
        values: '1x5 0x15'
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TwinsyncGatewayIncompatible", site="s"}', value: 1}
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []

  - name: one twin cannot post to Alertmanager for five minutes
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x20'
      - series: 'twinsync_alertmanager_failing{site="s", alertmanager="http://m:9093", instance="a"}'
        values: '1x5 0x15'
      - series: 'twinsync_alertmanager_failing{site="s", alertmanager="http://m:9093", instance="b"}'
        values: '0x20'
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="TwinsyncAlertmanagerFailing", site="s"}', value: 1}
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: []

  - name: one disk is nearly full, one fills within three days, and one is stable
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x90'
      - series: 'twinsync_disk_free_bytes{instance="a"}'
        values: '500000000x90'
      - series: 'twinsync_disk_free_bytes{instance="b"}'
        values: '30000000000-10000000x90'
      - series: 'twinsync_disk_free_bytes{instance="c"}'
        values: '30000000000x90'
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples:
          - {labels: '{alertname="TwinsyncDiskFilling", instance="a"}', value: 1}
          - {labels: '{alertname="TwinsyncDiskFilling", instance="b"}', value: 1}

  - name: the backup gets old, one twin has missed the last one, and one knows of none
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x60'
      - series: 'twinsync_backup_age_seconds{instance="a"}'
        values: '127800+60x60'
      - series: 'twinsync_backup_age_seconds{instance="b"}'
        values: '214200+60x60'
      - series: 'twinsync_backup_age_seconds{instance="c"}'
        values: 'NaN+0x60'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples:
          - {labels: '{alertname="TwinsyncBackupOld"}', value: 1}

  - name: restored twins get their first backup after 38 hours
    interval: 2m
    input_series:
      - series: 'twinsync_backup_age_seconds{instance="a"}'
        values: 'NaN+0x1140 0+120x60'
      - series: 'twinsync_backup_age_seconds{instance="b"}'
        values: 'NaN+0x1200'
    alert_rule_test:
      - eval_time: 35h
        alertname: TwinsyncBackupMissing
      - eval_time: 37h
        alertname: TwinsyncBackupMissing
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: No twin has known of a complete backup for 36 hours. Check the backup timer and its log.
      - eval_time: 39h
        alertname: TwinsyncBackupMissing

  - name: sealing fails once on one twin, and in every round on another
    interval: 1h
    input_series:
      - series: 'twinsync_history_sealing_errors_total{instance="a"}'
        values: '0 1x11'
      - series: 'twinsync_history_sealing_errors_total{instance="b"}'
        values: '0 1 1 2 2 3 3 4 4 5 5 6 6'
    alert_rule_test:
      - eval_time: 10h
        alertname: TwinsyncSealingFails
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: b keeps failing to seal history. Read its log.}

  - name: two sealed files are lost on all twins
    interval: 1m
    input_series:
      - series: 'twinsync_history_lost_files{instance="a"}'
        values: '0 2 2'
      - series: 'twinsync_history_lost_files{instance="b"}'
        values: '0 0 2'
    alert_rule_test:
      - eval_time: 0m
        alertname: TwinsyncHistoryLost
      - eval_time: 2m
        alertname: TwinsyncHistoryLost
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: No twin has 2 files of sealed history. Copy them from a backup directory.}

  - name: a twin is missing, a path is broken, and a replica was outvoted
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x20'
      - series: 'twinsync_replica_ready{site="s", instance="a"}'
        values: '1x20'
      - series: 'twinsync_missing_twin{site="s", instance="a", twin="c"}'
        values: '1x20'
      - series: 'twinsync_broken_path{site="s", instance="a", source="g", twin="b"}'
        values: '1x20'
      - series: 'twinsync_replica_outvoted_total{site="s", instance="a"}'
        values: '0x5 1x15'
      # A twin that is cut off misses its peers, and is not believed.
      - series: 'twinsync_replica_ready{site="s", instance="c"}'
        values: '0x20'
      - series: 'twinsync_missing_twin{site="s", instance="c", twin="a"}'
        values: '1x20'
    promql_expr_test:
      - expr: count by (alertname, source, twin) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TwinsyncRedundancyLost"}', value: 1}
          - {labels: '{alertname="TwinsyncTwinMissing", twin="c"}', value: 1}
          - {labels: '{alertname="TwinsyncPathBroken", source="g", twin="b"}', value: 1}
          - {labels: '{alertname="TwinsyncReplicaOutvoted"}', value: 1}

  - name: one clock is wrong, then cluster time is an hour ahead, then behind
    interval: 1m
    input_series:
      - series: 'up{job="twinsync", instance="a"}'
        values: '1x30'
      - series: 'twinsync_replica_clock_offset_seconds{site="s", instance="a"}'
        values: '-3600x30'
      - series: 'twinsync_replica_clock_offset_seconds{site="s", instance="b"}'
        values: '0x9 -3600x9 90x9'
      - series: 'twinsync_replica_clock_offset_seconds{site="s", instance="c"}'
        values: '0x9 -3600x9 90x9'
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="TwinsyncClusterTimeAhead"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="TwinsyncClusterTimeBehind"}', value: 1}
