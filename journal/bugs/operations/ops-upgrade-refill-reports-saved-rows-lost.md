# A refill after an upgrade from the first release reported saved rows as lost

**Found by.** Independent test of the operator's tools.

**Symptom.** After that upgrade, a change of priority and the loss of all twins, the channel had a `lost` gap between
all of its readings from before the upgrade.

**Cause.** The first release stores no time of the spool's first row, so that of the first row after the upgrade stood
for it. It followed the evicted rows, and the report swapped its two times. That gave the range of the kept rows, which
no frame of the channel's new lane ended.

**Fix.** Such a first time counts as unknown. The gap before a report without one is `uncertain`.

**Tests.** `TestLossOfEvictedRowsEndsAtTheLastOfThemIfTheFirstTimeIsLater` and
`TestTimeBeforeALossWithoutAFirstTimeIsUncertain`.

**Cost and limits.** The evicted rows read `no_data` and `uncertain`, because nothing has their first time.
