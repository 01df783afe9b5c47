# Dropped runs and estimated times give wrong gaps

**Found by.** `-run TestDense`, in 6 of 450 runs on simulated data, and the last two after their fixes.

**Symptom, cause and fix.** In the first three the device had a fact that it did not state, and shore guessed.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 81011092 | Uncertain `lost` gaps between saved rows | After a rollback the spool dropped the runs that shore had not seen. Shore took a run of the other copy for their ancestor, and gave it their lists and times. | The spool keeps and lists up to 16 dropped runs, from the last accepted one on. |
| 81011001, 81011021, 81011113, 81011136 | A certain `lost` gap ten years in the past, or an uncertain one after the last row | A dropped run had no file to estimate a shift from, and got that of the next kept run, whose clock was ten years off. | Its extents give it an estimate of its own. An extent states that its times are estimated, and its `lost` gap is uncertain. |
| 81011251 | Rows that a rollback destroyed read as certain `no_data` | The estimate put the surviving rows of their run just before the next start, so no time was left for the run's unknown end. | The gaps from the last run with known times to the end of an interrupted run with estimated times are uncertain. |
| 95001219 | The same, although shore had the rows' measured times | The rollback also took the measurement. The surviving rows arrived with later, estimated times, and limited the destroyed ones to nothing. | Estimated samples limit no measured extent. |
| 95002400 | Uncertain `lost` gaps between the samples of another copy | The estimate of dropped rows lay among those. A bridge had hidden that until the dropped runs were listed. | Such rows make a gap only where samples are unusually far apart. |

**Wrong guesses.** The second was put down to the lost mark of an estimate, and to the checker. The mark alone would have made the
gap uncertain and left it ten years old. The checker was right.

**Options that were not built.** Marking the gap before every interrupted run as uncertain needs no new fact, but flags clean
restarts. Stating dropped provisional rows by position alone would join weeks of exact gaps and downtimes into one.

**Tests.** `TestDroppedRunsAreListedUntilShoreAcceptsALaterOne`, `TestDroppedProvisionalRowsGetAnEstimateOfTheirOwn`,
`TestEstimatedTimesOfAnInterruptedRunMakeItsGapsUncertain`.

**Cost and limits.** No byte in a plain stream. A dropped run stays in each progress record until the next acceptance. Shore still
needs bridges: for the runs beyond 16, and for those that a restore has made it forget after the spool has.
