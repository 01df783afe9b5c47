# The dashboard's clock, connection, axes and demo controls were wrong in five cases

**Found by.** An independent test of the dashboard, in Chromium on a simulated farm.

**Symptom.** Without a quorum the clock stepped backward. A stopped gateway left the demo's Health tab. A trend of 12
streams made the site look unavailable. Time labels were 0.5 s wrong, and a spike of 3.4e38 gave a blank plot. After a
restart of the demo its controls failed, and with a time resolution it showed "all 0 samples".

**Cause.** The clock restarted from the last log entry at each reply. The demo planned no gateways. History took all six
connections of HTTP/1.1. Labels had no fractions, and uPlot's tick steps end at 1e32. Settings were read once, and true
readings were matched by exact time.

**Fix.** The clock counts from when an entry was first seen. The demo plans its gateways. At most three reads of history
run at a time. Labels have milliseconds where needed, and steps reach 1e307. A sign-in reads the settings again, and
readings match within the resolution.

**Tests.** `TestDashboardClockRunsOnWithoutLogEntries`, `TestDashboardStaysLiveWhileHistoryIsSlow`,
`TestDashboardLabelsShortRangesAndHugeValues`, `TestDashboardFollowsARestartedDemo`.

**Cost and limits.** The false outage was reproduced with slow replies, not with a busy machine.
