# Example alert rules. prometheus.yml has the scrape configuration, and alerts_test.yml tests them.
#
# Every replica reports its site. One that is not ready reports an old state, so the rules leave it out.
# A replicated counter falls when its replica restarts and replays the log, which increase() would
# take for a reset. The rules therefore compare the highest value with the highest earlier one.
groups:
  - name: twinsync
    rules:
      - alert: TwinsyncNodeDown
        expr: up{job="twinsync"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Shore node {{ $labels.instance }} does not answer."}
      - alert: TwinsyncAllNodesDown
        expr: absent(up{job="twinsync"} == 1)
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No shore node answers."}
      - alert: TwinsyncDiskFilling
        expr: >
          twinsync_disk_free_bytes < 2^30
          or (predict_linear(twinsync_disk_free_bytes[6h], 3 * 86400) < 0 and twinsync_disk_free_bytes offset 1h)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is about to fill. Enlarge it, or shorten 'retention'."
      # Rollups are sealed every two hours, and those that are not by the end of 'retention' are lost.
      - alert: TwinsyncSealingFails
        expr: increase(twinsync_history_sealing_errors_total[3h]) > 0
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps failing to seal history. Read its log."}
      - alert: TwinsyncHistoryLost
        expr: max(twinsync_history_lost_files) > 0
        labels: {severity: warning}
        annotations: {summary: "No twin has {{ $value }} files of sealed history. Copy them from a backup directory."}
      - alert: TwinsyncBackupOld
        expr: min(twinsync_backup_age_seconds) > 36 * 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The last complete backup is over 36 hours old. Read the log of 'twinsync backup'."}
      # The age is NaN on new and restored twins until their first backup.
      - alert: TwinsyncBackupMissing
        expr: absent(twinsync_backup_age_seconds >= 0)
        for: 36h
        labels: {severity: warning}
        annotations: {summary: "No twin has known of a complete backup for 36 hours. Check the backup timer and its log."}
      # The second term covers a site whose nodes are all down, so that it has no series.
      - alert: TwinsyncSiteUnavailable
        expr: >
          max by (site) (twinsync_replica_ready) == 0
          or (max by (site) (max_over_time(twinsync_replica_ready[1d])) * 0 unless on (site) twinsync_replica_ready)
        for: 10s
        labels: {severity: critical}
        annotations: {summary: "No replica of {{ $labels.site }} serves reads. 'twinsync status' gives the reason."}
      - alert: TwinsyncRedundancyLost
        expr: sum by (site) (twinsync_replica_ready) < 3
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Only {{ $value }} replicas of {{ $labels.site }} are ready."}
      - alert: TwinsyncTwinMissing
        expr: max by (site, twin) (twinsync_missing_twin and on (instance, site) twinsync_replica_ready == 1)
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.site }} lacks its replica on {{ $labels.twin }}. Stop no other twin."}
      - alert: TwinsyncPathBroken
        expr: max by (site, source, twin) (twinsync_broken_path and on (instance, site) twinsync_replica_ready == 1)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} of {{ $labels.site }} does not reach {{ $labels.twin }}."}
      - alert: TwinsyncReplicaOutvoted
        expr: increase(twinsync_replica_outvoted_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Both peers contradicted the state of {{ $labels.site }} on {{ $labels.instance }}. Test its memory."
      - alert: TwinsyncClusterTimeAhead
        expr: -quantile(0.5, max by (instance) (twinsync_replica_clock_offset_seconds)) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Cluster time is {{ $value | humanizeDuration }} ahead of the twins' clocks. If those are right, the twins
            once started with clocks ahead, and right timestamps read as stale. See 'Cluster time' in the manual.
      - alert: TwinsyncClusterTimeBehind
        expr: quantile(0.5, max by (instance) (twinsync_replica_clock_offset_seconds)) > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            Cluster time is {{ $value | humanizeDuration }} behind the twins' clocks. See 'Cluster time' in the manual.
      - alert: TwinsyncHighStreamsStale
        expr: >
          min by (site) ((twinsync_stale_streams - twinsync_out_of_service_stale_streams or twinsync_stale_streams)
            / twinsync_streams{priority="high"}) > 0.01
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of the high streams of {{ $labels.site }} are stale."}
      - alert: TwinsyncLinkDown
        expr: >
          min by (site) (twinsync_gateway_report_age_seconds and on (instance, site) twinsync_replica_ready == 1) > 10
        labels: {severity: critical}
        annotations: {summary: "No gateway of {{ $labels.site }} has reported for {{ $value | humanizeDuration }}."}
      # While no gateway reports, TwinsyncLinkDown is the one alert for the site.
      - alert: TwinsyncLinkUnavailable
        expr: >
          max by (site, link) (
            (twinsync_link_down_gateways + ignoring (state) twinsync_link_state{state="recovering"})
            and on (instance, site) twinsync_replica_ready == 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.site }} does not work, so the site depends on its others."
      - alert: TwinsyncLinkBudgetRunsOut
        expr: >
          min by (site, link) (
            twinsync_link_budget_exhausted_in_seconds and on (instance, site) twinsync_replica_ready == 1) > 0 < Inf
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            Link {{ $labels.link }} of {{ $labels.site }} will use up its budget in about {{ $value | humanizeDuration }}.
      - alert: TwinsyncLinkBudgetExhausted
        expr: >
          min by (site, link) (
            twinsync_link_budget_exhausted_in_seconds and on (instance, site) twinsync_replica_ready == 1) == 0
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.site }} has used up its budget, and carries nothing."
      - alert: TwinsyncLinkMinDelayRefuted
        expr: max by (site, link) (twinsync_link_min_delay_refuted and on (instance, site) twinsync_replica_ready == 1) == 1
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} of {{ $labels.site }} is faster than its min_delay, which is ignored."
      - alert: TwinsyncGatewayIncompatible
        expr: max by (site) (twinsync_incompatible_gateways) > 0
        labels: {severity: critical}
        annotations:
          summary: "A gateway of {{ $labels.site }} is refused for its version. 'twinsync status' names it."
      - alert: TwinsyncLanesShed
        expr: min by (site, priority) (twinsync_shed_lanes and on (instance, site) twinsync_replica_ready == 1) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The link of {{ $labels.site }} cannot carry {{ $value }} {{ $labels.priority }} lanes."
      - alert: TwinsyncHighLanesWidened
        expr: >
          min by (site) (twinsync_widened_lanes{priority="high"} and on (instance, site) twinsync_replica_ready == 1)
          > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} high lanes of {{ $labels.site }} are above their nominal bounds."}
      # Watched conditions without a guard are undetermined on these lanes.
      - alert: TwinsyncHighLanesDecimated
        expr: >
          min by (site) (twinsync_decimated_lanes{priority="high"} and on (instance, site) twinsync_replica_ready == 1)
          > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} high lanes of {{ $labels.site }} are decimated."}
      # A gateway that has stopped reporting keeps its last figures.
      - alert: TwinsyncBackfillNotDraining
        expr: max by (site) (twinsync_gateway_backfill_pending_rows and twinsync_gateway_report_age_seconds < 60) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "Devices of {{ $labels.site }} have had unsaved readings for an hour."}
      - alert: TwinsyncHistoryCatchingUpSlowly
        expr: >
          min by (site) (twinsync_site_history_complete_in_seconds and twinsync_site_report_age_seconds < 60)
          > 3600 < Inf
        for: 5m
        labels: {severity: info}
        annotations:
          summary: "History of {{ $labels.site }} will be complete in about {{ $value | humanizeDuration }}."
      - alert: TwinsyncReadingsWillBeLost
        expr: >
          min by (site) (twinsync_site_rows_lost_in_seconds and twinsync_site_report_age_seconds < 60) < 24 * 3600
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: >-
            A spool of {{ $labels.site }} will lose readings in about {{ $value | humanizeDuration }}, unless the link
            leaves room for backfill.
      - alert: TwinsyncReadingsLost
        expr: min by (site) (twinsync_last_loss_age_seconds and twinsync_replica_ready == 1) < 15 * 60
        labels: {severity: critical}
        annotations: {summary: "A device of {{ $labels.site }} lost readings. History shows them as lost gaps."}
      - alert: TwinsyncReadingsBeyondRetention
        expr: max by (site) (increase(twinsync_expired_readings_total[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Readings of {{ $labels.site }} arrive beyond retention; see 'twinsync status'."}
      - alert: TwinsyncDivergence
        expr: >
          max by (site) (twinsync_divergences_total)
            > max by (site) (max_over_time(twinsync_divergences_total[15m] offset 1h))
          or max by (site) (increase(twinsync_local_repairs_total[1h])) > 0
        labels: {severity: warning}
        annotations: {summary: "A predictor of {{ $labels.site }} diverged and was repaired. Suspect faulty memory."}
      - alert: TwinsyncDuplicateDeviceName
        expr: >
          max by (site) (twinsync_refused_claimants_total)
            > max by (site) (max_over_time(twinsync_refused_claimants_total[15m] offset 15m))
          or max by (site) (delta(twinsync_gateway_claimants_refused[15m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Two devices of {{ $labels.site }} use one name."}
      # The gateways' figures are sums over the connected devices, which a reconnection moves without raising them.
      - alert: TwinsyncDeviceClockWrong
        expr: >
          max by (site) (twinsync_future_readings_total)
            > max by (site) (max_over_time(twinsync_future_readings_total[15m] offset 15m))
          or max by (site) (twinsync_gateway_timestamps_refused_rows)
            > max by (site) (max_over_time(twinsync_gateway_timestamps_refused_rows[1h] offset 15m))
        labels: {severity: warning}
        annotations:
          summary: "A device of {{ $labels.site }} writes timestamps that go backward or lie in the future."
      - alert: TwinsyncAPIMemoryExhausted
        expr: increase(twinsync_api_memory_refusals_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps refusing API requests for lack of memory."}
      # Without a reporting gateway, TwinsyncLinkDown is the one alert for the site.
      - alert: TwinsyncDeviceDisconnected
        expr: >
          max by (site, device) (twinsync_device_connected and on (instance, site) twinsync_replica_ready == 1) == 0
          and on (site) max by (site) (twinsync_gateway_reporting and on (instance, site) twinsync_replica_ready == 1) == 1
          unless on (site, device)
            (twinsync_device_out_of_service and on (instance, site) twinsync_replica_ready == 1) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}/{{ $labels.device }} is in the plan, but is not connected."
      - alert: TwinsyncDeviceSourceError
        expr: >
          min by (site, device) (twinsync_device_source_error
            and on (instance, site) twinsync_replica_ready == 1) == 1
          unless on (site, device)
            (twinsync_device_out_of_service and on (instance, site) twinsync_replica_ready == 1) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}/{{ $labels.device }} cannot read its source; see 'twinsync status'."
      - alert: TwinsyncDeviceChannelsWithoutData
        expr: >
          min by (site, device) (twinsync_device_channels_without_data
            and on (instance, site) twinsync_replica_ready == 1) > 0
          unless on (site, device) twinsync_device_source_error == 1
          unless on (site, device) twinsync_device_out_of_service
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} channels of {{ $labels.site }}/{{ $labels.device }} have no data."
      - alert: TwinsyncDeviceClockSkew
        expr: >
          min by (site, device) (abs(twinsync_device_clock_skew_seconds)
            and on (instance, site) twinsync_replica_ready == 1) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.site }}/{{ $labels.device }} is {{ $value }} s off."
      - alert: TwinsyncDeviceSpoolFilling
        expr: >
          min by (site, device) (twinsync_device_spool_fill_ratio
            and on (instance, site) twinsync_replica_ready == 1) >= 0.5
        labels: {severity: critical}
        annotations:
          summary: "The spool of {{ $labels.site }}/{{ $labels.device }} is {{ $value | humanizePercentage }} full."
      # Overload leaves rows pending on every device, which TwinsyncBackfillNotDraining reports once.
      - alert: TwinsyncDeviceRowsPending
        expr: >
          min by (site, device) (twinsync_device_pending_rows and on (instance, site) twinsync_replica_ready == 1) > 100
          and on (site) quantile by (site) (0.5, twinsync_device_pending_rows) <= 100
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} rows of {{ $labels.site }}/{{ $labels.device }} wait for backfill, unlike the site's."
      # TwinsyncDeviceDisconnected, TwinsyncDeviceSourceError and the site's alerts explain any other silence.
      - alert: TwinsyncDeviceNotHeard
        expr: >
          min by (site, device) (twinsync_device_last_heard_age_seconds
            and on (instance, site) twinsync_replica_ready == 1) > 15 * 60
          and on (site, device) twinsync_device_connected == 1
          unless on (site, device) twinsync_device_source_error == 1
          unless on (site) twinsync_shed_lanes > 0
          unless on (site, device) twinsync_device_out_of_service
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.site }}/{{ $labels.device }} is connected, but has sent nothing for {{ $value | humanizeDuration }}.
      - alert: TwinsyncDeviceRowsLost
        expr: >
          max by (site, device) (twinsync_device_lost_rows)
            > max by (site, device) (max_over_time(twinsync_device_lost_rows[1h] offset 15m))
        labels: {severity: warning}
        annotations:
          summary: "The spool of {{ $labels.site }}/{{ $labels.device }} has lost rows."
      - alert: TwinsyncDeviceVersionsDiffer
        expr: >
          count by (site) (count by (site, version) (twinsync_device_info{version!=""}
            and on (instance, site) twinsync_replica_ready == 1)) > 1
        for: 1d
        labels: {severity: info}
        annotations:
          summary: "The devices of {{ $labels.site }} run {{ $value }} versions."
      # A rollout takes well under a minute.
      - alert: TwinsyncNodeDiffersFromPlan
        expr: >
          min by (site, node) (twinsync_node_differs_from_plan and on (instance, site) twinsync_replica_ready == 1) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.site }}/{{ $labels.node }} differs from the plan; see `twinsync rollout status`."
      - alert: TwinsyncCredentialCopied
        expr: max by (site, node) (twinsync_node_duplicate_key) == 1
        labels: {severity: critical}
        annotations:
          summary: "Two machines hold a credential of {{ $labels.site }}/{{ $labels.node }}; use `apply --revoke`."
      # Its sites can be whole again on other twins, and then no other alert names it.
      - alert: TwinsyncTwinLost
        expr: max(twinsync_twins_lost) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} twins have been silent for `replace_after`; `twinsync status` says what has moved."
      - alert: TwinsyncTwinDiffersFromPlan
        expr: twinsync_twin_differs_from_plan == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The twin {{ $labels.instance }} differs from the plan; see `twinsync rollout status`."
      - alert: TwinsyncDeviceChannelListChanged
        expr: >
          count by (site, device) (count by (site, device, channel_list) (
            last_over_time(twinsync_device_info{channel_list!=""}[1h]))) > 1
        labels: {severity: info}
        annotations:
          summary: "The channel list of {{ $labels.site }}/{{ $labels.device }} has changed."
      # Within a priority the heaviest lanes are degraded first, so this device loses precision before the others.
      - alert: TwinsyncDeviceRateHigh
        expr: >
          max by (site, device) (twinsync_device_payload_bytes_per_second)
            > on (site) group_left 5 * (quantile by (site) (0.5, twinsync_device_payload_bytes_per_second) > 0)
        for: 1h
        labels: {severity: info}
        annotations:
          summary: "{{ $labels.site }}/{{ $labels.device }} sends over five times as much as the site's median device."
      - alert: TwinsyncGatewayDown
        expr: >
          max by (site, gateway) (twinsync_gateway_reporting and on (instance, site) twinsync_replica_ready == 1) == 0
          and on (site) max by (site) (twinsync_gateway_reporting and on (instance, site) twinsync_replica_ready == 1) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Gateway {{ $labels.site }}/{{ $labels.gateway }} does not report, so the site has no standby."
      - alert: TwinsyncAPICertificateExpiring
        expr: >
          twinsync_api_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The API certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
      - alert: TwinsyncTokenExpiring
        expr: min by (token) (twinsync_api_token_expiry_timestamp_seconds) - time() < 14 * 86400 > 0
        labels: {severity: warning}
        annotations:
          summary: "Token {{ $labels.token }} expires in {{ $value | humanizeDuration }}."
      # Route this one to a receiver that does not depend on the Alertmanager that it names.
      - alert: TwinsyncAlertmanagerFailing
        expr: max by (site, alertmanager) (twinsync_alertmanager_failing) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Requests to {{ $labels.alertmanager }} for {{ $labels.site }} fail. The twins' logs give the cause."
