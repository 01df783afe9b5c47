# Compares each turbine with the others on its feeder. docs/grafana.md says how to evaluate it against a twin.
groups:
  - name: twinsync-neighbours
    interval: 1m
    rules:
      - alert: TurbineHotterThanNeighbours
        expr: |
          (
            avg_over_time(twinsync_value{channel="gearbox_oil_temp", feeder!=""}[10m])
              - on (site, feeder) group_left ()
            quantile by (site, feeder) (0.5, avg_over_time(twinsync_value{channel="gearbox_oil_temp"}[10m]))
          ) > 8
        labels:
          severity: warning
        annotations:
          summary: '{{ $labels.device }} is {{ $value | printf "%.1f" }} K above the median of feeder {{ $labels.feeder }}'
