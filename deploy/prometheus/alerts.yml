# Example alert rules. docs/api.md lists the metrics and shows the scrape configuration.
# Every replica reports its site, so most rules take the healthiest replica's view.
groups:
  - name: twinsync
    rules:
      - alert: TwinsyncNodeDown
        expr: up{job="twinsync"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Shore node {{ $labels.instance }} does not answer."}
      - alert: TwinsyncSiteUnavailable
        expr: max by (site) (twinsync_replica_ready) == 0
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No replica of {{ $labels.site }} serves reads. 'twinsync status' gives the reason."}
      - alert: TwinsyncRedundancyLost
        expr: sum by (site) (twinsync_replica_ready) < 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value }} replicas of {{ $labels.site }} are ready."}
      - alert: TwinsyncHighStreamsStale
        expr: min by (site) (twinsync_stale_streams{priority="high"} / twinsync_streams{priority="high"}) > 0.01
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of the high streams of {{ $labels.site }} are stale."}
      - alert: TwinsyncLinkDown
        expr: min by (site) (twinsync_gateway_report_age_seconds) > 10
        labels: {severity: critical}
        annotations: {summary: "No gateway of {{ $labels.site }} has reported for {{ $value | humanizeDuration }}."}
      - alert: TwinsyncLanesShed
        expr: min by (site, priority) (twinsync_shed_lanes) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The link of {{ $labels.site }} cannot carry {{ $value }} {{ $labels.priority }} lanes."}
      - alert: TwinsyncHighLanesWidened
        expr: min by (site) (twinsync_widened_lanes{priority="high"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} high lanes of {{ $labels.site }} are above their nominal bounds."}
      - alert: TwinsyncBackfillNotDraining
        expr: max by (site, gateway) (min_over_time(twinsync_gateway_backfill_pending_rows[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "Devices of {{ $labels.site }} have had unsaved readings for an hour."}
      - alert: TwinsyncReadingsLost
        expr: max by (site, gateway) (delta(twinsync_gateway_spool_lost_rows[15m])) > 0
        labels: {severity: critical}
        annotations: {summary: "A full spool at {{ $labels.site }} dropped readings before they were saved."}
      - alert: TwinsyncDivergence
        expr: max by (site) (increase(twinsync_divergences_total[1h]) + increase(twinsync_local_repairs_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "A predictor of {{ $labels.site }} diverged and was repaired. Suspect faulty memory."}
      - alert: TwinsyncDuplicateDeviceName
        expr: max by (site) (increase(twinsync_refused_claimants_total[15m])) > 0 or max by (site) (delta(twinsync_gateway_claimants_refused[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Two devices of {{ $labels.site }} claim one name."}
      - alert: TwinsyncDeviceClockWrong
        expr: max by (site) (increase(twinsync_future_readings_total[15m])) > 0 or max by (site) (delta(twinsync_gateway_timestamps_refused_rows[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "A device of {{ $labels.site }} writes timestamps that go backward or lie in the future."}
