# A returning copy of a disk missed alarms, and kept others active

**Found by.** The seeded simulation: seed 14400030 of `TestDenseRandomFaultsWithLimits`. All data is simulated.

**Symptom.** A device's disk was rolled back in an outage, and later returned to a copy from that outage. One excursion raised nothing, and two alarms
stayed active. A generator of just such runs then failed 37 of 400 seeds.

| Cause | Fix |
| --- | --- |
| The returned rows were evaluated by themselves, so an on delay that began before them started again. | The closed gap keeps the running delay. |
| Without a timeline, the time of the other copy's last clear was forgotten. An earlier excursion of the offline start then became the alarm's state. | The point keeps that time. The fast path now times the off delay of an inactive alarm. |
| A snapshot lacked the times of clears, so a restored replica could decide that case in another way than its peers. | They are stored. The activation of `alarm-episodes` resets them on every replica. |
| Only the last excursion across a restart was remembered, and only for the rows of one start. A returned clear split no other, and one that backfill had split already was raised again. | Each restart during an excursion is a closed gap, which knows the decision after it. |
| A clear of an offline start split no excursion of the other copy. | It splits the one whose closed gap has its time. |
| An offline start's first excursion continued the other copy's repeated state, or compaction merged the next start's first one into it. | Both stay separate. |
| The first late raise after the other copy's active state had no mark. | It is a possible repeat. |

**Tests.** `TestFurtherRowsOfANewerDiskCopyCompleteAnOnDelay`, `TestExcursionOfACopyThatRanOfflineEndsAtALaterClearOfTheOther`,
`TestClearOfACopyThatRanOfflineSplitsAnExcursionOfTheOther`, `TestReturningDiskCopiesThatOnceFailed` and `TestReturningDiskCopyUnderRandomFaults`.

**Cost.** The state of `alarm-episodes` has a time more for each point and each clear decision, and a closed gap for each restart during an excursion or a delay,
of the 16 that a point keeps. Before that capability is active, the bugs remain.
