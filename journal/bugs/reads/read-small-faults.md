# Six small faults of reads

**Found by.** A review of the code, as an unconfirmed lead.

**Symptom.** `--to +1h` meant an hour ago, and `--from 1M` a minute. Monthly windows of 80 channels were refused.
Windows at the years 1 and 9999 gave status 500. PromQL ignored `Twinsync-Site`. The Go client did not age an overview.
A forwarded scan ended after 18 s, and a local one had no deadline.

**Cause.** Each path lacked the check or the step that its siblings had.

**Fix.** The two spellings and those years are refused with their cause. Windows are read in batches of channels. The
header is passed on, and the overview is aged. Local and forwarded scans both have 58 s.

**Tests.** `TestParseTimeRefusesAmbiguousDurations`, `TestMonthlyWindowsOfAWholeDevice`,
`TestWindowsBeyondTheRangeOfTimestampsAreRefused`, `TestSiteHeaderRestrictsAQuery`,
`TestOverviewAgesOnItsWayToTheClient`, `TestScansHaveTheDeadlineOfARequest`.
