# Two copies of a disk missed alarms, and repeated others unmarked

**Found by.** The simulation: alarm seeds 200050 and 509063, and a design review.

**Symptom.** A disk was rolled back, and the newer copy returned. Its further rows raised no alarm if the older copy had
every row that shore had. Its starts that had never reached shore raised excursions twice, or joined two.

**Cause.** The older copy's start looked like one after a kill, so alarms closed the gap before it. An unknown start was
evaluated after the other copy's, as if that were its true order.

**Fix.** Rows of a closed gap are evaluated in the sender's lineage, before the decision that gives the present state.
An alarm remembers its last excursion across a restart, which such rows can split. Where timestamps contradict the order
of two lineages, each start raises its own excursions. All these raises are marked as possible repeats.

**Tests.** `TestFurtherRowsOfANewerDiskCopyRaiseTheirAlarms`, `TestFurtherRowsOfANewerDiskCopySplitAnExcursion`, and
both seeds.

**Cost and limits.** Alarm state has version 4. Ordering the starts by time would be exact with right clocks, but would
miss alarms with wrong ones. Keeping every crash's gap open would lose the correction of a raise's time.

**Later.** Seed 509063 had passed by its timing, and failed in 21 of 36 others. The order of the copies counted as unknown only if the
other copy had a *saved* reading of the stream with a later time, and on a slow link it had only sent widened live frames. The time at
which that copy was last heard now counts too, which left 1 failure. In that one, the part before an unknown order was raised
without the mark. All 36 now pass.

**Why the mark stays.** Copy A runs offline and reads above the threshold. Copy B reaches shore, and reads above and then clear. If A
ran first, that is one excursion. If it ran second with a clock that was behind, it is two. A's disk depends only on its clock and its
readings, so both orders leave the same bytes everywhere. No raise misses an alarm in one order, and a plain raise repeats one in the
other (`TestNoUnmarkedJournalFitsBothOrdersOfTwoDiskCopies`). Of the 66 repeats of seed 200050, 49 are in or next after such a start.
The other 17 are in rows that return to a closed gap. Their order is known, and they are the price of bounded state: an exact answer
needs a summary on both sides of every restart for as long as a copy can return.

**The state.** With other timing, seed 200050 ended inactive: the offline start's clear sorted after the other copy's raise of 8 s later,
and the next start's readings never lasted for the on delay. Such a start now ends no excursion of the other copy
(`TestClearOfACopyThatRanOfflineEndsNoLaterExcursion`). If it did run last, the alarm stays active until the next clear reading, which
is the safer error, and the next excursion gets a marked raise. The first version kept the state even if the start's timestamps went on past
the other copy's end, and so ignored a right clear in seed 520313.
