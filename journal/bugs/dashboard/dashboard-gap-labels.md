# Charts and exports mislabelled gaps

**Found by.** An independent test of the dashboard, in Chromium on a simulated farm.

**Symptom.** A sensor fault of 7 minutes showed as 100 s. Gaps beyond the eight longest said `no data`. An export had
`no data` for samples in transit, `not received yet` in the past, `incomplete` beside a completeness of 1, and rows from
before its range.

**Cause.** The page read one page of history for each of eight gaps, and did not use the present time or the range in an
export.

**Fix.** It reads history's reason for every run of windows without a number. Gaps are clipped to the range, and only
the last seconds can be in transit.

**Tests.** `TestDashboardExportsASensorFaultAtEveryRange`, `TestDashboardExportsHistorysReasonForEveryGap`,
`TestDashboardExportsSamplesInTransitAsNotReceived`.

**Cost and limits.** One request per gap. Beyond 20,000 bad samples in a range, the label is `bad samples`, without
their quality.
