# Changes to fault tests and the checker

A fault test that fails is evidence, so a change to one needs a review: was the old test wrong, and is the new one as strict?
Each review here was made by a model that did not write the change. All data is simulated.

## Changes in the second release

The experiments ran on 00972d6, unless another commit is named. To *plant* a bug is to replace one line of the product.

| Commit | Change | Was the old test wrong? | Experiment | As strict? |
| --- | --- | --- | --- | --- |
| 8765077 | Lowers the time for which `TestDecimationKeepsEveryPromise` must decimate from 10% to 2%, which its message does not say. Adds a run without faults. | Its fade was too shallow, and its limit was right. | See the next row. | No. 71dcdf9 restored it. |
| 71dcdf9 | Restores 10%, with a deeper fade. | | The new fade passes every rate of the old one. Unannounced decimation fails it with 31,386 violations. | Yes |
| 1334716 | Waits for twins to start before SIGHUP. | No. SIGHUP ended a starting twin, and the wait hid that. | | No. 4995984 fixes the twin and removes the waits. |
| 1334716 | Runs `link-faults` without the protection job, and with 8 guards for 7. | Yes: 7 guards, the job's one and its rule's two exceed the limit of 8. | Nothing then checked conditions or alarms under those faults. | No. eb145e8 adds a run with 5 guards and the job. |
| cfbe118 | Builds the memory test's twin without cgo. | Yes. It counted untouched thread stacks, which the released binary lacks. | With an API budget of 16 GiB the twin exits in the first flood, and the test fails. | Yes |
| cfbe118 | Gives the dashboard's test 300 devices for 200, and runs two groups of CI in turn. | It did not always reach decimation. | Read only: the assertions are the same. | Yes |
| d4ad69c | Waits after the first batch too in the refill test. | Yes. Rows could overflow the spool before the restore, which the test forbids. | A lost range that starts too late fails it. | Yes |
| 56dfc10 | Adds a second storm front to `TestDevicesGiveUpAModelThatARestoreHasRemoved`. | It depended on the codec's choice: 2 of 12 lanes found the model cheaper, and it needs 3. | On that commit and on its parent, the test catches both a device that keeps its model in a new epoch and one that takes none. | Yes |
| 33d3138 | Adds `TestStepBackRaisesEachExcursionOnce`, which skips the draws that failed, and changes `testdata/ahead`. | The skipped draws were a bug of the product. | The test compared only the number of raises. | No. 4706611 evaluates by position, skips no draw and checks each event. |
| eff9df4 | Demands an alarm's final state only where the site can know it. | Yes, for a reading that is held across a pause. | The same counts as before in the table below. But it allowed an active alarm after any loss, even if earlier readings had cleared it, and its own test expected that. | Nearly. That case is now a violation. |
| 2a6aed9 | Joins two excursions after a decimated raise. | Yes. Seed 971487 has no clear reading at the site. | It removes that one false report, and misses nothing else in the table below. | Yes |
| a96f2ae, c3409aa | Exempt a refused reading that is out of sequence from needing a gap. | Yes. No frame can state a reading that is written later. | Hiding pending rows fails 7 of 50 seeds, with 171 readings, before and after each. | Yes |

None of the three versions of the last check found a device that leaves the skip of a future reading unstated, in those 50 seeds.

### The alarm checker

Six seeds with disk faults give about 1,500 journals with a raise. Each row changes every journal in one way, and counts those that the
checker then reports.

| Change of the journal | Before eff9df4 | eff9df4 | 2a6aed9 | Rewritten |
| --- | --- | --- | --- | --- |
| Journals that are checked | 1,526 | 1,526 | 1,526 | 1,592 |
| None | 1 | 1 | 0 | 0 |
| The first raise is deleted | 1,142 | 1,142 | 1,141 | 1,519 |
| The last raise is deleted | 1,308 | 1,308 | 1,308 | 1,562 |
| The first raise is repeated | 1,211 | 1,211 | 1,210 | 1,592 |
| The final state is inverted | 1,498 | 1,498 | 1,498 | 1,592 |

The two reviewed commits had lost almost nothing. The weakness was older: a disk fault exempted every earlier reading, even a saved one.
Devices with repeated or estimated times were not checked at all. [The rewritten checker](decisions/alarm-checker.md) has neither exemption. Its
column is from the evaluation by position. It still cannot demand a raise whose readings a fault has destroyed.

## Changes in the third release

| Commit | Change | Review |
| --- | --- | --- |
| 4995984 | The tests' nodes inherit an ignored SIGHUP, and two waits go. | The systemd units give them the same. It covers only the moment before a process's first instruction. A reload that was dropped would still fail the test, which waits for the rule. |
| 3948cdb | Summaries of chatter are expanded before the checker gets them. The journal's sequence may jump at a restore. | Every transition is still checked. A jump must name the previous sequence, so a missing event still shows. |
| e919db4 | The tests of pending rows state positions. Two expect a lost gap to reach the next sample, and the limit of the state's size rises from 1,500 to 2,000 bytes. | The gaps now match the documented rule, and the state holds 32 ranges for 16. The size is still constant. |
| 4706611 | Replaces the model of the alarm tests, and expects refused readings to be evaluated. | It draws more faults, skips none, and compares each event with a reference that steps by milliseconds. |
| ac25707 | The simulation's drain also waits for reports of losses and for checkpoints. | The old condition could end before a rolled-back device had said that its rows were gone. The timeout is the same, so a report that never comes fails the run. |
| 2e4931f | The simulation can run the trainer. | It adds an option that is off by default, an assertion and a test. |
| 8753322 | A simulated device learns that its host has restarted after a rollback or a wipe. More seeds and cases. | A real disk is replaced only while its host is down. No check changed. |
| 1a50ed7 | The truth follows writes of several rows. | For single rows it is the same, except that a rebuilt row's time now comes from the scenario and not from the writer. |
| db33544 | Adds spool damage, channel list changes and wrong source clocks. | Each exemption needs one of those faults in the scenario, so earlier scenarios are checked as before. |
| 0f1b19a | Rewrites the alarm checker, and compares estimated rows one by one. The alarm seeds draw more faults. | Nearly as strict: a removal of the alarm could replace a missing clear. 7e44ac9 restores that; see [below](#the-rewritten-alarm-checker). The six earlier fixed seeds keep their scenarios. |
| ddfceb3 | A provisional row takes only the samples that describe it. | Every sample is still compared with the truth afterwards. With estimates left unmarked, 4 of 4 seeds fail. |
| 53e1156 | A row's range in the spool includes the progress record after it. | Damage to that record alone lets the row be lost, as it did before. Read only. |
| a5bdf84 | Removes seed 100151 from the fixed seeds, and does not add 200050. | **Not as strict.** Both failed on 44085b9, with 4 and 41 repeated raises. 350c205 fixes 100151 and lists it again. Seed 200050 still fails, and CI does not run it. |
| 1459f1d | The upgrade test covers both releases, and ignores where a gap of da0133f starts. After a refill it accepts another copy of a value, with no wider bound. | The old test had neither gaps nor a refill. Its comparisons, including the one after the restore, are still exact. A gap that grew over a sample would remove that sample. After the refill only one stream is compared with its readings. Read only. |
| e919db4, 5f8a4ed, 40a28b4 | Four planted bugs move to the new code, and six are added. | The four still fail seeds: 6 of 6 without backfill in alarms, 6 of 6 with repeated raises, 5 of 13 with hidden pending rows, and 1 of 7 with rows that stay missing. |
| f621940 | The test of a first storm has 8 devices at 20 kbit/s, for 12 at 21. | Its link is easier, because the allocator now gives up its sources on the old one. It still fails if the gateway ignores the sources, and still requires a full link. No test requires a model on the old link. |
| 4b25549 | Expects a loss after a power loss and a recent backup. | Stricter. The old expectation hid 272 missing readings. |
| ea4d886, 9722408 | Removes the limit of 1.2 times the cost of rows for OPC UA tags with their own timestamps. Held samples follow the scan. | Its successors check every sample against the server's log, but limited that cost only with a time resolution. 090996e restores the limit, on a simulated server, where the cost is 1.10. |
| a928c75, d165970 | The tests of scans draw longer delays. The real servers' tests run 150 scans for 200. | That still includes one of the two late scans. Any wrong sample still fails them. |
| 93f9f3b, 25be232 | PromQL tests expect exact values for window means, and a value 11 s ahead of the clock. Two forms with `@` are not drawn. | The expectations follow the new contract. The reference engine is [said to be wrong](decisions/prometheus-api.md) for those forms, which the review did not reproduce. |
| e0df2ee | Dashboard patterns follow the new texts. | They are looser in two places: "in force" may be on any row, and backfill may be waiting. New tests compare the figures with their data. |
| 850ba64, 30eec81, 1f94708 | The allocator's unit scenarios are rewritten for its new rules. | They record behaviour, so they cannot show that it is as good. No limit of the simulation changed with them. |
| ff6950e | The test of alert rules skips the notifier's metrics. A field changes its type. | The rules have one such metric, and the notifier's test checks it. |
| 9a786c9, 04fc08d, c00c91a | Unit tests get a simpler start or more cases. | The assertions are the same. |
| 7ca55d8, b5e4dc9, 6f15d63, 8b906ca, 350c205 | Add fixed seeds. | Stricter. |
| fcef918, 062de08, 808d883 | Add cases, and an option that starts a test's twins later. | The earlier cases keep their assertions. |
| d5665cc | The table of devices must show 0 corrected samples. | Stricter: the other columns are matched as before. |
| 0a23722, 5311674, 7fca0fd, 74d7c1b | Wrap lines and rename. | No check changed. |

### The rewritten alarm checker

The review drew 40,777 sequences of 14 readings with a transition, under on and off delays of 0 to 300 ms. A third have overdue readings,
and a third destroyed ones. A reference made each journal, and both checkers then got it with one error.

| Error in the journal | Reported before 0f1b19a | Reported after | Only before |
| --- | --- | --- | --- |
| None | 0 | 0 | 0 |
| An alarm is deleted | 34,219 | 40,777 | 0 |
| A raise is repeated | 40,777 | 40,777 | 0 |
| A raise is added at a random reading | 37,903 | 40,620 | 0 |
| The final state is inverted | 34,950 | 39,673 | 0 |
| An event is 100 ms early | 36,542 | 37,550 | 7 |
| An event is 200 ms late | 10,137 | 15,945 | 0 |
| A removal ends the journal, in place of a final clear if there is one | 12,239 | 27,001 | 12,239 |

The last row was a real loss. In the two of the 7 that were read, a raise had moved to a destroyed reading above the threshold, and the old
checker reported another excursion. Both checkers accept an event at any time at which its condition holds, so they miss most late ones.

The rewrite lets a delay restart at an estimated time, and at a row that was destroyed before it was saved. Neither loses strictness: the old
checker skipped every device with an estimated time, and every excursion that touched such a row. The same holds for its other corrections of
[false reports](decisions/alarm-checker.md#wrong-guesses), which concern repeated times or damaged spools.

## The start of a reported loss

A model that did not write them reviewed these by reading. None is in a fault test or the checker.

| Commit | Change | Verdict |
| --- | --- | --- |
| 76068a7, e67b84b, f442110 | A loss starts 1 ms after the last intact row, not at it. Two exact expectations and one input move by that millisecond. | As strict. The old value put an intact row in a lost range. |
| 39b0f8d, 6584f9d | Seeds are added to the fixed list. 500105 and 504057 catch the planted bug "ignore a checkpoint", which the search's 200 seeds no longer did. | Stricter; not reviewed by another. |

## Changes after the third release

These reviews read each change; none planted a bug. `TestUpgradeFromRelease` failed now and then for the reasons in the row
of ae0a3f7.

| Commit | Test | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 87c51c1 | checker, `listWrittenReadings` | It took the third reading of 1, 0, 1 for a copy, as the device did. | Read the diff against `markRefused`. It drops fewer readings: stricter. |
| cfef08b | TestP3MergeKeepsOneSamplePerReading | Index 2 stood for 65538 wrapped to 16 bits. | Read the diff. Same order and result, and two more cases: stricter. |
| 8f255be | TestOtherVersionIsNamed; the simulated subscriber | Version 4 is now valid. The subscriber copied the API's former `FollowsInterruption`. | Read the diff. The first is as strict. The second calls the API's function, so more frames carry the flag; I did not check what the checker excuses for them. |
| 0218c82 | TestChatterIsHeldAndSummarizedUntilItSettles; TestRemovalSurvivesASnapshotAndHistoryStillExpires | They expected a fixed period instead of the documented last minute, and the registration of a removed device. | Read the diff. Settling is still pinned to one write; the second keeps its assertions and adds the refusal: as strict. |
| f1e9033 | TestRowsThatWereEvictedBeforeARefillAreNotDamagedAfterARestart; one planted bug | Not wrong: identifiers changed. | Read the diff. Same assertion and mutation: as strict. |
| c469a78 | `sessiontest.Shore`; the simulated gateway | Not wrong: they lacked `Keepalive` and `GetWallMs`. | Read the diff. No assertion changed: as strict. |
| ae0a3f7 | `upgrade_test.go`, `waitForExit`, `apitest`, `.ci/run` | It compared an order of a device's streams that `history.proto` does not promise, read during a refill, sampled the model once, and took a zombie with running threads for ended. | Read the diff and 27bcaae's `history.proto`; not rerun. Accepted. The sort is stable, so each stream's order and every record are still compared. It waits only for `gap_pending` after a refill. One assertion is gone: that no lane of da0133f uses a model, which concerned only that old binary. CI changes only its summary. |
| 68eec12 | `upgrade_test.go` | It expected the twins to refuse every released gateway, but 27bcaae has the current link version. | Compared `link.Version` in the three released sources (1, 2, 3) and in main (3); not rerun. As strict for both older releases. It does not assert that 27bcaae's gateway is accepted. |
| 1e30799 | `deterministic/alarms_test.go` | Not wrong: the options moved into `newAlarmOptions`. | Compared line by line; not rerun. Same seeds, workload and faults, and no seed leaves a test that must pass. As strict. The new `TestKnownFailingSeeds` only reports, on either outcome. |
| 6955eff | `TestDashboardAcknowledgesTheAlarmThatWasAimedAt` | The notice's text changed, and the clocks could be frozen before the page had settled. | Read the diff and `freezeSettledPage`; not rerun. The same clicks and assertions remain. As strict. |
| a6622b4 | the same test | Not wrong: a line was too long. | Read the diff. Only "the pointer" leaves the pattern; the alarm, the stream, "nothing was sent" and the count remain. Accepted. |
| f811cbe | `prometheus/reference_test.go` | Its set-up registered a device after its removal, which a site now refuses. | Read the diff and `journal/bugs/operations/ops-readded-device-misses-alarms.md`; not rerun. The device has the same samples and is removed before any query. Queries and comparison are unchanged. As strict. |
| 5d7500b | three fault tests in `device_faults_test.go` and `epoch_test.go` | They required exit status 0 after rows were lost, although that status promises that all is saved. | Read the diff; not rerun. They require exactly status 1 and the cause in the log, keep the history and gap assertions, and still require 0 from the next run. Stricter. |
| 6b70b3b | `.ci/run`, `.ci/check-types`, `.ci/run-known-bugs` | Not wrong: steps were added. | Read the diff; not rerun. No step is removed, and mypy omits only the new `testdata/known-bugs`. As strict. `run-known-bugs` only reports: a set-up error or timeout does not fail CI. |
| 5446904 | `opcua_test.go`, `scan_interop_test.go` | The scripted server let a keep-alive alone confirm a held value, and the interop test checked only corrected history. | Read the diff; not rerun. The script adds the confirming Read, and no expected sample changes. The interop test also checks live samples, and a calm late source. Stricter. |
| 7ea97af | `TestOPCUASecurityModesAndUsers` | It sent a password under security `none`, with a server certificate that had no effect. | Read the diff; not rerun. All three modes must still deliver the value; only `none` sets `InsecurePassword`. As strict. |
| 50a1c2e | `mqtt/client_test.go` | Not wrong: the helper needed a delayed handshake. | Read the diff; not rerun. The helper's timeout rises from 1 s to 1 min, since the new handshake takes 1.8 s of virtual time, and the pipe is drained. The expected delays are unchanged, and a new test covers the timeout. As strict. |
| 2c32f14 | `TestSourceThatStaysLateHasAClockOfItsOwn` | It required a reading taken at 4000 ms to be dated 6000 ms, which is the bug. | Read the diff; not rerun. Same input and an exact comparison, now with the source's time, plus an interop case. As strict. |
| bc90928, a15a750 | Cluster and API tests | Not wrong: signatures and version numbers changed. | Read the diff. As strict. |

Not reviewed: 66af542's hooks in the cluster simulation, and 58e03d2, which leaves a reproduction's JavaScript out of the
strict type check. The reproduction of the dead Alertmanager connection needed an idle connection for its set-up; it passes
with an unused port added to its filter, a change that is not reviewed either.

## Changes from 98fb00c to 1b624c4

A model that wrote none of these changes reviewed them. New tests, new cases and `testdata/known-bugs` are not listed.

### Weaker

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 40a0ac4 | `TestP5CollapseOfTheRateWidensAtOnce` skips on a lag of exactly 2.1 s and a capacity of exactly 262 kbps. | No. The 32-bit checksum made it fail. | Ran it: both cases skip. Any other miss still fails. Not accepted as a correction of the test: it is an [open regression](bugs/cluster/diverged-frame-passes-checksum.md) of P2. |
| 8b257e8 | For node-opcua, the scan tests remove from the reference log each update that has no sample. | Partly: a sampling server can overwrite an update. | Weaker than needed, since the product's output now trims its own reference. A mutant that discards 1 in 20 notifications of one tag had 18 wrong samples by the old check and passed the new one. A second run timed out while it waited for that tag's last value. The asyncua test passed with the mutant twice. Without the mutant, the old check found no wrong sample in one run. |
| 8b257e8 | Their cost limit applies only if every measured scan is complete. | It depended on the machine's load. | Logged both conditions in one run: they agreed in 10 of 10 cases. Slightly weaker; accepted, since the same limit is asserted in virtual time. |
| 8b257e8 | `TestOPCUAValueIsStoredWhenTheServerExposedItWhateverTheSourceClockShows` sets `timestamps: server`. | For a clock that is behind, since the default changed. Not for one that is ahead. | Ran the clock that is 30 s ahead with the default setting: it passes. That case lost its coverage of the default without need. 1b624c4 restores it. |
| 6e62b73 | Alarm seed 320285 returns from the seeds that must pass to `TestKnownFailingSeeds`. | No. It was believed to report a repeat. | Ran it: it passes at 6e62b73, and 3 of 3 times at 49a4145. Weaker without need. 1b624c4 restores it. |
| 6bc5ec5 | `TestRestartIsReportedUnlessTheSpoolWasClosed` asserts `CleanFromCount` instead of `Restart` messages. | No: the protocol changed. | As strict for a new spool. An upgraded spool still sends `Restart`, and package `session` passes with a panic planted there. |
| 6bc5ec5 | `TestRollbackOfSavedRowsLosesNone`, an expected failure, is deleted. | It required an answer that [the evidence cannot give](open/rows.md). | Read only. Its replacement asserts the exact gap as `lost` and `uncertain`. The promise is weaker; accepted on that argument. |
| 0fc3e0e | The alarm state test exempts `formerRule.rule` and `Device.needsDirective`. | No: the fields are new. | A mutant that restores a former rule without its delays and deadband passes package `alarm`, but fails `TestChangeOfThresholdRestartsTheOnDelay`. Accepted. |
| 6466b45, 452a682, db3a764 | Two clicks on announcements and the click on "Export CSV" go through the DOM. The announcement is chosen by its text. | Updates could move the element, and the export could wait without a timeout. | Read only. The assertions remain, but an element that covers these controls would pass. Accepted. The cause of the export's one hang is not known. |

### As strict or stricter

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 9a80db8, e40a9b3 | Five golden files, a CRC and the checksum tests follow the 32-bit checksum. | No: the format changed. | Compared the golden files by script: apart from checksums, only the first frame and the state hash differ. `short_checksum.golden` equals the old `segment.golden`, and its test passes. As strict. |
| 9a80db8 | The codec's cost limits count 16 checksum bits. An unshared frame's limits rise from 33–36 to 49–53 bits. | The same. | Read only. As strict for a frame's body. The upper limit rises by 17 bits, one more than the checksum. |
| 40a0ac4 | `deadlines.txt` decimates 7 lanes instead of 6. | It recorded the discounted underestimate of frame sizes. | Read only. Still exact. |
| 7a9a114, ff4e3ac | The upgrade test has a longer, wider trace and damages three times the bytes. It counts summarized raises, and waits 2 minutes for them instead of 1. | [Yes, in three ways](bugs/operations/upgrade-test-duration.md). | Read only. The raised rows are still compared exactly, and the added minute is the summary interval. As strict. The width was not neutral: with one intact row, a lost gap briefly read `pending`, which is not tested. |
| 2899af4 | A notifier test waits a literal 20 minutes. A directive is expected at the acknowledgement. | The second expected the delay that was the bug. | Read only. As strict, and stricter. |
| 0fc3e0e | The scenarios `late` and `replaced` gain a `corrected` event, which the reference model checks. `TestOlderStateUndoesNothing` expects a higher generation instead of 3. | They kept a wrong time. Generations are now timestamps. | Read only. Stricter, and as strict. |
| 9755fd1 | `TestEachTopicHasItsOwnDecimalMark` first sends `0.5`. Lines of `tables.txt` change their order. | It expected a guess for an ambiguous `1.250`. | Read only. As strict for the separation of topics. The old input is now skipped with a message. |
| 534cfc7 | `TestMovedSampleIsFoundWithinItsTolerance` tests the tolerance at the last sample. | It took a possible return from another value for a repeat. | Read only. Both sides of the upper limit are tested, but no longer the lower limit. Accepted. |
| 6bc5ec5 | `TestWindowsAgreeWithGapsInAnyRange` ends coverage one interval after the last sample. | Its model had the bug. | Read only. Still exact. |
| 6bc5ec5, c8aaa9a | Two expected failures become assertions, one with 100 crashes instead of 12. Fourteen seeds must now pass. | No: bugs were fixed. | Read only. Every seed is still in a list. Stricter. |
| 6e62b73 | The simulation excuses rows that a limited spool reports as lost. | No: the option is new. | Read only. Runs without the option are unchanged. |
| 555b5d7 | `TestRemovalSurvivesASnapshotAndHistoryStillExpires` first applies an alarm command. | Its log now counted as an earlier release's. | Read only. Same assertions, and a new test covers the other log. As strict. |
| 613185f, 4fc3ce0 | `TestAlertRulesUseExportedMetrics` exempts `twinsync_disk_free_bytes`. | No: another package exports the new metric. | Read only. `TestNodeExportsItsFreeSpace` checks it instead. As strict. |
| b2f78fa, ee6393a | `TestChannelCostsEncodeOnlyOnAdmittedCores` accepts the admission timeout, has no client timeout and samples stacks less often. | It depended on CPU speed. | A mutant that releases the core before encoding fails it with 4 encoders. Accepted. |
| a6174d6, 2305e9a | `TestDivergedLeaderHandsOverWhileTheSiteMovesAway` has 8 seeds and shorter waits. | Its replicas did not reliably diverge. | Ran the original seed and timing at a6174d6: they pass, so no failure is hidden. The final test fails without the fix of 42a4ef3. Accepted. |
| a02918c | `TestOmittedStartsDoNotHideARollback` gives each start a segment. | It required a rollback for starts without rows, which a crash loop also produces. | The old input now fails, so the requirement is narrower. No row has those positions, and a new test asserts that case. Accepted. |
| d81e88e | `TestRangeOfAYearDoesNotBlockBackfill` runs at most 200 rounds itself. | It depended on CPU speed. | Read only. Same expected samples. As strict. |
| ac7dcec, 73ff8c7, 7d55719 | `bench` checks gaps and retries fewer errors. CI adds packages under `-race`, a lag check and a check for the releases' commits; the linter accepts an empty glob. | No. | Read only. No step is removed. Stricter. |
| c32b450, 8df9d72, ed13d2b, cb52c1d, 0f4d62f, 0bc2404, 70e4ab1, 251f9a9, fc7104f, 6bc5ec5, 3f3c947, ecf9160, 0decdeb, 0d235ff | Fixtures, planted bugs and version numbers follow the product. `waitForExit` also waits during cleanup. | No. | Read only. As strict. |
| 0fc3e0e, d546e27, 129c6fa | Dashboard and watch tests were deleted by accident, and restored. | No. | `git diff ccf6bb3 129c6fa` is empty for those tests. |
| 3c78289, f69ac59 | One input each of `ambiguities.txt` and `siblings.txt` changes, with the same results for the remaining rows. | Each expected a guess that saved bad readings as good in other inputs. | Ran the old inputs: both are now refused, with the setting that resolves them. Accepted. |
| 1b624c4 | `TestUnreadLargeRepliesYieldTheirMemory` has units of 104 characters instead of 128. | Its channel list exceeded the new size limit. | Read only. The replies are slightly smaller, and no assertion changes. Accepted. |

After this review, 793242c removed the trimming of the log in the node-opcua tests, which restores their former check. Both
then passed 20 of 20 runs. A server that is starved of CPU can still overwrite a scan, and fail them.

## Changes after 4b5a0d7

A model that wrote none of these changes reviewed them. A verdict rests on the diff unless it names a run.

| Commit | Change | Verdict |
| --- | --- | --- |
| 8a47a4a, 32c7337 | The alarm checker allows a marked repeat on a device whose rows a fault can have destroyed. `TestKnownFailingSeeds` and its CI step are deleted. | **Weaker**, as is the promise. Run without the exemption, seeds 200050 and 509063 still repeat alarms. Accepted since 32c7337 keeps the bug as the expected failure `TestTwoCopiesOfADiskRepeatNoAlarm`. |
| 8b4785c | An uncertain `lost` gap passes at any restart of a device whose disk was replaced. | **Weaker.** Run without it, decimation seed 7000495 fails on a false `lost` gap of 299 ms. Accepted: at 4b5a0d7, docs/storage.md already called such a reason only the likelier one. No test as strict replaces it. |
| 5d3ac1b, ab20530, 7cb2a53 | A silent Modbus address may pause its neighbours for under 1,900 ms instead of 1,600. | **Weaker**, and the test was not wrong: this is a fix's cost (1,740 to 1,830 ms in 60 runs). Accepted since 1,600 ms stays as an expected failure. |
| 13bd884, ab20530 | `"1,375"` after `1.500` was to be read as 1375. Ambiguous headers are refused by row. | The first was weaker and rejected, because it misread decimal commas silently. ab20530 restores the refusal. The second is as strict: a row whose layouts differ gives no sample. |
| 36cefc8, ab20530 | The expected failure `TestLatestSampleOfAnEarlierRunBecomesLive` was deleted. | Weaker and rejected: it still failed when run. ab20530 restores it. |
| 1d5200c, 2a05912 | Exemptions for disk faults and slow clocks are narrower. `bench` checks the gaps of restarted devices. | Stricter. The new exemptions (retention, clocks ahead, repeated timestamps with a lost disk, `IgnoresP4`) are for new combinations of faults. |
| 97c5505, 890ce1b, 7589801 | Two checks of 2a05912 are off by default: losses out of sequence, and the lookup of every skip. The lookup also omits devices with estimated times. | Weaker than 2a05912, as strict as 4b5a0d7. Each check found a bug that is still open, and runs in its expected failure. Ran both. |
| 495d9ba | The overspeed example's test commits idle entries, and its channel's interval is an hour. | As strict: same faults and events. The test cluster lacked a leader's idle entries. One run with the old interval passed too. |
| 7b6dd6e, f7999c8, 15ac671, c9d980a | New expected values: `pending` before the first checkpoint, the listed boots, an inherited shed lane, a narrowed rule's guard. | As strict: still exact, and each old value was the bug. |
| ebe508f | The collapse test loses two skips. The capacity outputs follow a doubled margin. | Stricter, with the same limits. The outputs are as strict: same inputs, still exact. |
| 7b6dd6e, 36cefc8, 08c6938, 4454074, 23c15e5, 952a391, 0d5bfcf | Three expected failures become assertions. Tests gain a seed, a release, an age limit, a compared field, and a gap within the stale limit. | Stricter. |
| 86ba268, 58c7af6 | Six reproductions of known bugs are deleted. | The reason holds: each gave the right result when run on a later build. |
| 7424f90 | Two tests of 36cefc8 are deleted with its reverted fix. | As strict as 4b5a0d7: the restored expected failure shows the bug. |
| 3168a7a | Seven more reproductions are deleted. | The reason holds: each gave the right result at that commit. |
| 5647da9 | A case of a4e81d0 is deleted with the part of the fix that it tested. | Weaker than a4e81d0, as strict as 4b5a0d7. The original reproduction still passes. **Not accepted:** the case was not wrong, and [its open bug](open/link.md) has no expected failure. |
| 4f56265 | The simulated-time tests of the notifier run on one thread. | Same assertions, with fewer interleavings. Accepted on the stated crash of the Go runtime, which this review did not reproduce. |
| f9d0c20, a1a8987, ec78a75, 546d185, 42fa85d, 940ed87, 74f21c1, df74fb1, a4e81d0, 8556ea9 | Fixtures, outputs, types and formatting follow the product. | As strict. |

Two reproductions were replaced, each with one changed line and the same fault, limits and assertion:

- `alarm-dead-https-connection-stops-notifications` adds the unused port 1 to the firewall's set, which `nft` refuses if
  it is empty. Every open connection is still dropped.
- `shore-catch-up-needs-second-copy` removes files as well as directories when it empties a disk.

Both are as strict. In one run each, they show their bug with 27bcaae, pass with 4b5a0d7, and pass with `CONTROL=1` on both.

## Changes after eb118ea

A model that wrote none of these changes reviewed them. A verdict rests on the diff unless it names a run.

| Commit | Change | Verdict |
| --- | --- | --- |
| d7db7ae | `TestPlannedDeviceThatNeverRegistersGetsADeviceAlarm` requires the alarm only once a device shows an earlier run. On a new site, its old input, it requires none. | **Weaker** than the old expectation, and stricter for the fault that was found. The reason holds for a new site. Accepted since `TestRestoredSiteAsksForItsPlannedDevices` keeps the [open case](open/alarms.md) of a restore as an expected failure. |
| 891626b, 016fd1e | A new checker covers rule edits. Its runs have no wrong clocks, restores, other guards or repeated timestamps. | Stricter: journals without edits are checked as before. On five seeds it caught 4 of 4 planted bugs: an edit 1 s early, 1 s late, not postponed, and an ignored exclusion. It takes an edit's time from the site's journal. |
| 891626b | That checker demands no alarm within twice the bound of an edited threshold, or twice `max_bound` if the row can be lost. | The reasons hold, but the exemption is wider than they need: it lasts after the guard applies, and covered 11% of the excursions of three seeds. Seeds 291 and 299 fail without `max_bound`, and pass with the stored sample's bound. Accepted, since edits had no such check. |
| c850271 | In that checker, a delay can start at any value that is fresh at an edit. | **Weaker** than 891626b, which the message does not say. Accepted: run without it, seed 2231, which e799be6 adds, fails on a raise that docs/alarms.md allows. |
| e799be6 | In that checker, a former rule's clear separates no excursions while an edit's raise can last. | **Weaker. Not accepted.** Run without it, 17 of 84 seeds that passed with 6410747 have an excursion without its own raise, against ALM-3. The planted bug that postpones no edit now passes the six fixed seeds. The fix trades a repeated raise for merged excursions. That cost has no expected failure, and its journal entry denies it. |
| cb67a0f | A test states the spool's end 40 and 80 s after an edit instead of 30 s. Another waits 35 s instead of 40 for the first statement. | Weaker than c85fb3e in time, and stricter for the earlier rows. Accepted: the shorter wait hid a delayed channel's excursion, and docs/alarms.md states the longer one. The second is as strict. |
| 9ecd7a6 | A case of 422d361 names its column `Logger (V)` instead of `Logger`. | Weaker than 422d361: the old input is now refused. Accepted: reading it merged two machines, and the cost is recorded. |
| c0e5779 | The installer must refuse a directory with neither credential nor identity. | Stricter. |
| 016fd1e, 999acc6 | Edit seeds 517 and 2132 are expected failures. | Stricter: CI drew neither before. Each skips on its symptom, so it would hide a further violation. |
| d9043d0 | The simulated subscriber takes its leases from a snapshot. | As strict, and the old test was wrong: it kept leases whose end the snapshot had replaced. Run without the change, seeds 8000002 and 8000004 fail. With it, a planted omission of each lease's end is caught. |
| 36fbc62 | The checks of losses out of sequence and of every skip always run. | Stricter. Their two expected failures are assertions, on the same seeds. |
| dc2e854, 6dc798f, 9f9f585, 2e23bb7, 088a70a | Five expected failures become assertions. | Stricter, with the same faults and limits. |
| afcc703 | The expected failure of a new leader's posts becomes five cases. The former leader lacks a quorum, where Alertmanager was down. | Stricter. The fault differs, but leaves the new leader the same old, unposted raises, and each list of alerts is exact. |
| 1033515 | The gateway's test devices report 2^30 pending samples instead of 1. | As strict: their backfill never ends, and the gateway now reads that count. The tests with `Backfill` in their names also passed with 1. |
| 24f360b, f32043a, cb5c9bd | Tests of late OPC UA changes are deleted with the reverted fixes, or become expected failures. | Weaker than f32043a, as strict as eb118ea: the old expected failure is restored unchanged, and two are added. |
| f9ba7fe | 9d76597's test that a change of type holds no row becomes an expected failure. A new one adds a backlog. | Weaker than 9d76597, stricter than eb118ea. Accepted: that part of the fix hid excursions and is reverted. No test in the repository shows the hidden excursions. |
| a8c634e, e5e95ec, 9f9f585, 7f536ef, c686b00, f8258bf | Tests gain a release, a seed, compared fields, a server's limit and an assertion. The case that 5647da9 deleted is back. | Stricter. This settles the objection to 5647da9. |
| 2beddd0, b9b292c, a42cd69, 60babc9, 6343bf9, fd32b5a, cedc2f6, c85fb3e, a7743fc | Set-up moves into functions. Fixtures, a planted bug and formatting follow the product. | As strict. |

`audit-new-rule-raises-twice-after-restart` was replaced, because with eb118ea its backfill ends before the rule exists, which
fails its set-up. The replacement moves 19 noise channels to `low`, and the cool reading to just before the hot one. It is as
strict: the fault and the assertion are the same. In one run each, both versions show the bug with 27bcaae. The
replacement passes there with `CONTROL=1`, and passes with eb118ea and 6410747.

495d9ba made PRO-1 **weaker** for programs that call `WatchCondition` directly. They had to discount late messages, and now
must also add the lag of commits. With 6410747, the unchanged `client-watch-stays-false-while-commits-lag` still holds `false`
during 34 of 200 polls with a stale value, up to an age of 2.86 s. With the rule and a limit of 1 s, it does during none. The Go
client, the CLI and the examples apply the rule, so the fix holds for them. **Not accepted** as a fix of the API, which could
report the site as unavailable instead.

After that review, dfd256a undid e799be6 together with its exemption, and the 84 seeds pass without either. 33a19f5 lists the
unchanged reproduction of the watch as a known bug, deletes five that give the right result, and moves the fade's draw into a
function for a new expected failure.

`bench` now treats a [broken history stream](bugs/operations/bench-fails-at-restart-during-history-read.md) like a refused connection.
A second review called that **weaker**, with a reason that holds, and did not accept that it also covered malformed messages.
Those fail again. It also asked for evidence of a restart, which `bench` lacks for a deployment that it did not start, so a
handler that aborts once still passes. It found the undoing of the exemption stricter, and the fade's draw as strict.

`TestDashboardShowsEveryWideningInForceForItsFilter` failed once at a load average of 100: its click opened no row. The test
clicked by coordinates while the panels around the log could still be growing; that cause is inferred. It now clicks the element
itself, with the same assertions. This change was not reviewed.

## Changes in the fifth release

This review is independent and model-made. It read the changed and deleted lines of tests, fixtures and CI scripts
since 23608a3, and of the deleted spool tests mostly the names. Where a row names no experiment, it had none.

### The simulation, the checker and CI

| Commit | Change | Review |
| --- | --- | --- |
| cd69035 | The simulated writer accepts a refused timestamp of `Write` after a rollback has undone clocks that were ahead, while an accepted row is not earlier. | The old test was wrong: it contradicted P4. With the refusal planted away, seed 9700009 has 316 as-of regressions. The exemption is narrow: a refusal that lasts 5 s too long still fails 2 seeds of `TestRandomFaults`. Accepted. Nothing demands that such a device recovers, since its lead is ten years. |
| 25e51f5 | `TestOutvotedReplicaNeverServesItsOwnState` asserts that nothing is released, instead of timing how soon the replica notices. | Stricter, and the old measure could never reach 0. A read gate and an acknowledgement that are each one entry early both fail it. The old measure keeps its own test. |
| 25e51f5 | A test of cluster time changes the expected offset when it steps the clocks, not a second earlier. | As strict: the old one expected the offset before its cause. Read only. |
| 25e51f5 | Alarm seed 509063 becomes an expected failure. | **Weaker.** The bug is old, and the seed had passed by luck: of 36 timings of its scenario, 8 fail with 23608a3, 9 with 73dbf4d, and 21 from 25e51f5 on. Accepted only as the record of an open bug. With runs (bf648e6) all 36 pass, and 12 of them are assertions. |
| 25e51f5 | A replica that is outvoted without an injected fault fails the run. | Stricter. |
| fe2b1f6 | The alarm checker follows corrected raises, and lets an edit's raise move to the excursion that continues it. Five planted bugs are added, and the edit seeds may find them. | Stricter; see the table below. Without a planted bug those seeds pass, so they cannot satisfy that test by themselves. |
| ccb98e8 | The checker compares a held sample as a good one. | **Not accepted**: P1 now depends on that flag, and no fault test saw it. Since f19769a it is checked in every read, subscription and history, also under random faults. A codec that drops the flags of widened frames then fails with 378 violations. |
| 73bf469 | `eval` accepts a measured sample that is flagged held in a widened frame. | Weaker than ccb98e8, in the safe direction. Accepted: a missing flag still fails. |
| bcabe52 | Only widenings and narrowings set a lane's level in the check of P5. | The old check was wrong: a backdated announcement of another kind hid a widening, and docs/format/storage.md gives it no such effect. It is otherwise stricter, and a planted unannounced widening still fails it. |
| 8af46ae, ccce5e9 | The simulation gains impaired gateways, and loses them with the reverted rule. | As strict: no earlier test or draw differs. |
| 67bce5e, 338ca15 | Seeds 9700853, 9700038 and 517 become assertions. | Stricter. |
| 7c26dc8, 73dbf4d | Fixtures and planted bugs follow the split of `Site` and the new `SiteConfig`. | As strict. |
| 1a98a42 | An expected failure fails once its bug is gone, and so does `.ci/run-known-bugs`. | Stricter. |
| 0142482 | CI runs groups side by side, with longer timeouts of `go test` for the browser and interop groups. | As strict: no command, seed count or limit of a test has gone. Two planted failing groups each fail the run. |
| ad6b1f9, 73dbf4d | The upgrade test takes 23608a3 instead of two builds before it. Fixtures of the alarm formats 3 and 4 are deleted. | Accepted: the releases wrote the formats 1, 2 and 5, and the others are now refused by name. |

The edit seeds of `-seeds 200` give 13,107 journals with a raise. Each row changes every journal in one way, and counts those
that the checker then reports.

| Change of the journal | Before fe2b1f6 | fe2b1f6 |
| --- | --- | --- |
| None | 24 | 0 |
| The first raise is deleted | 11,790 | 12,018 |
| The last raise is deleted | 11,582 | 11,684 |
| The first raise is repeated | 11,862 | 11,843 |
| The final state is inverted | 12,260 | 12,259 |

In no row does the old checker alone report more journals than the 24 that it reports unchanged. All of those have a correction.

### Runs and extents

| Commit | Change | Review |
| --- | --- | --- |
| 3b056ba, 67851ba | A destroyed reading out of sequence needs a lost gap at its own time. After seed 12 failed, a gap at its position is enough again if it is uncertain, or the timestamp was not refused. | Stricter than 23608a3, which accepted a gap anywhere between the two, and weaker than 3b056ba. Accepted. |
| 3b056ba | An uncertain lost gap may lie anywhere among a device's refused timestamps, if a row is lost and they form more than 8 runs. | **Weaker.** Accepted: the design merges a flood of outliers, and says so by the flag. The exemption applied in none of about 350 runs. |
| b189993, 1cc31e7 | `IgnoresP4` is deleted. After a restore and a replaced disk, a last row from within 2 s of the restore need not be live. | Stricter, and weaker only where P4 forbids what the test demanded. |
| 7e8e537 | Six planted bugs point at the new code. | As strict: each is found. Two were first "found" by seeds 12 and 13, which then failed without them, and were run again without those. That test means nothing while a seed fails; CI runs the seeds first. |
| 5ba9a44, 3b056ba | The twin's gap tests state runs and extents. Lost gaps are 99 ms shorter at an end, and those of a replaced spool are always uncertain. Sixteen tests now cover only released logs. | Shorter gaps are stricter. The flag is **weaker**: in 300 seeds, 38% of the lost gaps of devices with a replaced disk were certain, and none is now. Accepted, because the manual always said so. For the live path, the reference model and the simulation replace those sixteen. |
| 5ba9a44 | The checker is otherwise unchanged, and so ignores `uncertain`. The reference model exempts such gaps. | **Not enough** for a design that can answer `uncertain`. Since 593d9d5, a device that started once and refused no timestamp may have no such gap. A twin that always sets the flag fails that. |
| 6d3ea3c | The reference model also exempts ranges that are a gap only between distant samples. | Weaker than its first version. Accepted: the simulation still refuses a gap between regular samples. Read only. |
| 5ba9a44 | `TestChangeOfUnitRemovesTheAlarm` adds a checkpoint and an acknowledgement. | The old test was wrong: its device stated no rows. With one that does, it fails on 23608a3 too, whose manual keeps the alarm. |
| fe3757d | Spool tests of boots, start times and received ends give way to tests of runs and statements. A loss includes its neighbours' times. Shore, not the device, reports a replaced spool. | Accepted: that API is gone. The checker still refuses a gap that holds a sample, and demands one for a replaced disk. Read only. |
| 2e77077 | Tests of the read-ahead buffer and of a close without a sync are deleted. A reload into another data directory must be refused. | Accepted: a reload no longer restarts the device. The test of a blocked sync stays, and the limit of 15 s is the same. |
| 92f0a56, 0be9b58 | Fault tests of sources change a setting, so that a reload still reconnects. | Stricter: they now have both kinds of reload. |
| 5d8f572, c9894e7 | Seed 4420374 becomes an expected failure, and then gives way to one that does not depend on timing. | Accepted: its 16 timings pass, and 998658e makes the new test an assertion. |
| d8754f6, 2d0de95, 79697f0 | Expected failures become assertions or strict, and unused harnesses are deleted. | Stricter. |
| 5d6da8c | Reconfiguration seeds 393 and 496 are expected failures. | Stricter: each skips only if all of its examples are uncertain lost gaps. The checker got no exemption for them. |
| 449dd5d | P4 is waived again for a restore with a lost disk and slow clocks, but only if cluster time has gone back. | **Weaker** than b189993, and stricter than 23608a3, which waived it in every such run: it applies in 5 of 25. Accepted, as the manual states that limit. The known issue has no expected failure, and none of the 25 shows it. |
| fd0111b | The writer accepts a refused timestamp up to 2 s after a restore, or until the subscriber has seen it, if the disk was replaced. | **Weaker.** Accepted: P4 requires that refusal, and the reading must still reach history. Read only. |
| eddedb9 | Seeds 42000018 and 42000027 are expected failures. | Stricter: CI drew neither. The second skips on one symptom, so it would hide a further violation. |
| 60d8f46, 6904987, 7b2bb0f, a4d2f8c | Further seeds and timings become assertions. Devices can change their list without a restart, in new tests only. | Stricter. |
| 46286fc, 62815bc, cfdf963 | Formatting, a moved package and a further generated one. | As strict. |
| bbe13f5 | The API's test devices state runs. | Stricter: they had used the path for released logs. |

### Pending gaps after an upgrade (not accepted)

Under load, `TestUpgradeFromRelease` failed in 10 of 20 runs for da0133f and 00972d6. Those stored no positions, so rows that an
upgraded spool sends again read as `pending` among their saved copies until they arrive. That is an open bug, since stored history must read
the same. From 56f44ce on, the test waits for such gaps to end, for those two releases only, and then compares as before; 10 of 10 runs
passed. **That is weaker**, so a run that sees them ends as an expected failure (3199e52). It is a race, and cannot fail once the bug is gone.
The independent, model-made review rejects the change: the old test was right, and the wait discards whole reads, with any wrong
samples in them. Fix the product, and restore the old comparison.

The same test found that a refill split a stored `lost` gap, and made a part of it uncertain. 73a51b7 fixes that in the product.
By reading, the review found that it also makes a disjoint uncertain loss certain: with a certain one at 701 to 1999 ms, an uncertain one at 2500 to
3000, the next sample at 3100 and a threshold of 2000.

308f14c8 and b5209e39 have since fixed both, and restored the test.

### Other tests

| Commit | Change | Review |
| --- | --- | --- |
| ccb98e8 | `TestScansAreRightAndCostAsMuchAsRows` failed, and now encodes without the held flags. | **Weaker. Not accepted** as it was: the flags are required, but nothing limited their cost. Sources that restamp have the limit of 1.1 with flags again. The others cost 1.62 times as much as rows at nominal bounds and 1.16 at `max_bound`, and have the limits 1.7 and 1.25. |
| ccb98e8 | Tests of withdrawals and corrections expect disputes. Five expected failures become assertions, two of them of the flag instead of the number. | Accepted: the feature was replaced, and each still forbids a contradicted good sample. Those two numbers can still differ from the controller's. |
| ccb98e8 | Tests of learned intervals and rests are deleted. So are two that forbade held samples after jitter and for 5 s after a stall, and half of a third. | **Weaker**: such samples now exist, and are flagged. Accepted, because the inference was removed by design. A stopped controller has a stricter test. |
| ccb98e8, 537c385, 7bbec75 | Three scripts leave `testdata/known-bugs`. | Accepted: unchanged, all three give the right result with 2e86bc3, the JSON one by a refusal. Each has a test in Go. |
| 537c385 | JSON scenarios run with the proposed mapping, and 12 are deleted. Three tests of indexed addresses and inherited machines go. Tables in tests end with a line ending. | Accepted for the guesses that were removed: no fault became a good value. One changed result recorded a regression, described below. Two inputs that used to get a question now get a proposal that must be checked, such as `boot` for the time. |
| 537c385 | The retained message of `TestMQTTWithMosquitto` has its own channel. The test of a last line runs at three sizes. | As strict, and stricter. |
| 6b8ceb7 | A lost OPC UA message no longer has to end the session. Three tests move. | The old test demanded the loss of the queues. A client that does not mark the loss fails the new one. Accepted. |
| 7bbec75 | A watch must become unavailable while commits lag, instead of reporting a delay. | Stricter, and it settles the objection to 495d9ba. A tolerance of 3 s instead of 0.3 s fails it. |
| 73dbf4d | Tests of plans, removals and lag limits use `SiteConfig`. | As strict. The deleted tests of outdated files, ignored rules and released logs each have a successor with the same cases. |
| 338ca15 | A late raise is expected at 1200 instead of 1100. | Accepted: the reading at 1100 precedes the edit that selects its stream. |
| 338ca15, fe2b1f6, 94b89f0, eb2d8fb | Expected failures become assertions, with the same inputs. | Stricter. |
| 2e86bc3 | A comparison of history's forms first advances the clock. | As strict: the samples and the outage are the same, and the old range could gain a gap between two reads. Read only. |
| 7e43d4d | Browser tests expect rows that keep their position, instead of refused clicks. Another token cannot repeat a command. | Accepted: they now demand that the aimed alarm is acknowledged, also by touch. The test of a double click no longer waits for a notice, but without the guard it fails in 5 of 5 runs. The ignored pixels have an alpha of at most 4. |
| 2732b6c | The flood test runs alone in CI, after it failed once at a load average of 150. | As strict: it was alone at 23608a3 too, and its limits are the same. |
| 244ec27, 5ad178f | A browser test reads a position and what covers it in one evaluation. A table has one more column. | As strict. |
| 66dee18 | An MQTT test waits for its broker's last write before it ends. | As strict: the assertions precede the wait. |

### Reproductions

Three reproductions fed nested JSON without a mapping, which is now refused with a proposal. Their inputs and assertions are
unchanged, and they apply what `probe` proposes. All pass with 2e86bc3, also with `CONTROL=1`.

The first replacement of `user-status-code-zero-after-192` declared `good_quality: [0, 192]`, and was **not accepted**. With the
proposed mapping the fixed bug was back: good readings were saved as `sensor_fault`. 317c750 fixes the proposal.

```diff
--- a/bugs/user-status-code-zero-after-192/run.sh
+++ b/bugs/user-status-code-zero-after-192/run.sh
@@ -20,2 +20,5 @@
 END
+config=$tmp/d/plant/t1/config.yaml
+proposal=$("$bin" probe --config "$config" "$tmp/input.json" 2>/dev/null | grep -E '^  [a-z_]+: ') || fail 'probe proposes no mapping'
+printf 'source:\n%s\n' "$proposal" >>"$config"
 feed "$tmp/input.json"
--- a/cases/json-failed-reading-leaves-no-fault/run.sh
+++ b/cases/json-failed-reading-leaves-no-fault/run.sh
@@ -20,2 +20,4 @@
 END
+mapping=$("$bin" probe --config "$device_config" input.json 2>/dev/null | grep '^  mapping: ') || fail 'probe proposes no mapping'
+set_source "$mapping"
 feed input.json
--- a/cases/json-top-level-tag-id-is-ignored/run.sh
+++ b/cases/json-top-level-tag-id-is-ignored/run.sh
@@ -22,2 +22,4 @@
 printf "$format\n" wind 7 power 900 >input.json
+mapping=$("$bin" probe --config "$device_config" input.json 2>/dev/null | grep '^  mapping: ') || fail 'probe proposes no mapping'
+set_source "id_field: propertyAlias, $mapping"
 feed input.json
```

`connector-retained-message-stored-again` needed a reload to reconnect, which an unchanged source no longer does. The replacement
first changes the topic filter to one that matches the same topic. It is as strict: it passes with 23608a3 and with this release,
and shows the old bug, a sixth sample 3 ms from the fifth, when the search for an earlier sample is planted away.

```diff
--- a/bugs/connector-retained-message-stored-again/case.py
+++ b/bugs/connector-retained-message-stored-again/case.py
@@ -1,2 +1,2 @@
-import json, signal, time
+import json, os, signal, time
 from cluster import *
@@ -19,2 +19,6 @@
     time.sleep(3)
+    # A reload keeps an unchanged source connected. This filter matches the same topic.
+    config_path = "d/plant/t1/config.yaml"
+    with open(os.path.join(cluster.directory, config_path)) as config:
+        cluster.write_file(config_path, config.read().replace('"topic": "meter"', '"topic": "meter/#"'))
     device.send_signal(signal.SIGHUP)
```

## Changes after f2ab972c

This review is independent and model-made. It read the changed and deleted lines of the tests, checkers, reproductions and CI scripts. Of the
bench it read the readers and the comparison of history. Bugs were planted in 06338583. *Before* means the same build with the new exemption
switched off. Where a row names no experiment, it had none.

### Weaker, and accepted

| Commit | Change | Why the old test was wrong | Experiment |
| --- | --- | --- | --- |
| ff56a1f6 | An uncertain `lost` gap may start between the rows of a replaced disk, or hold a row whose channel list shore lacks. The truth takes such rows' estimated times from the spool. Seeds 393, 496 and 42000018 must now pass. | It required what [no byte on shore tells](open/rows.md). In seed 496 its truth was 6.8 s off. | A false gap of that kind was tried between each two samples of one channel on each replaced disk. In those three seeds the checker accepts 502 of 3,329, before 436. In 50 seeds of restores and the scripted setbacks it accepts 2,246 of 13,165, before 2,238. Certain gaps are checked as before. |
| 23db9d94, 76390a1a | After a rollback, a device's last row need not be live if `Write` stamped it with a lagging time after a restart, or if a one-way frame had a later timestamp. | P4 forbids that row: the device cannot tell its restart from a rollback of its disk, nor whether the frame was served. | "A restarted device is never live after a rollback" fails 13 seeds of `TestRandomFaults -seeds 60`. Before, the same 13 and 9700853, for which the exemption is. A floor that is 60 s too high fails the same 7 cases as before. Seed 9700853 still catches a mapping that is kept across eras. The exemption applies in 5 of the 67 seeds, and is wider than its reason: it does not require that time was set back. |
| 483e5758 | P2 skips a device while all its rows are below the as-of floor of a replaced disk. | Seed 77000015 required rows to be live that P4 forbids. | Both bugs above fail the same cases of 50 restore seeds as before. That seed now passes without the exemption too, so no test needs it. |
| a1400647 | A provisional run may have one more estimate, if that is the start's own disputed time. | History marks those times too, and they used up the one estimate of a rolled-back disk. | Unmarked estimates fail the same 11 seeds as before, of 37. None of those seeds used the allowance. |
| 15001feb | Beside a large decimated lane, `low` must lag by at most 10 s for 99% and 11 s for all on 8 lossy seeds, and by 10 s without loss. It was 10 s for all on one lossy seed. | The promise is 99%, and the allocator lets a repair be late by design. By its author's count, the limit, which 9890f316 had added, failed 3 of 16 seeds before the change of acknowledgements and 5 after it. | The test's subject, that `high` is never decimated, is now asserted on 9 runs instead of one. |
| e8e2bb9b | A gap beyond retention may explain rows that decimation skipped. | The check had no case for expired history, which the final check has. | Read only: it needs a retention, and a gap whose end is that old by the true time. |

Neither version of the checker noticed an as-of floor that is 10 s too high, in those 50 restore seeds.

### A behaviour was given up

| Commit | Change | Verdict |
| --- | --- | --- |
| 13313463 | The control of `core-clean-stop-needs-one-fixed-peer` kills the peer before the clean stop, instead of killing the other peer after it. | **The old control was right.** It passes with f2ab972c, and fails with fbb89564: a twin that has stopped cleanly can no longer replace either peer. The new control passes with both. That is the price of [surviving a crash during maintenance](decisions/crash-during-maintenance.md), and `TestAvailabilityInEachOrderOfFaults` pins it. Accepted as a trade, with a known issue that covers both peers. |
| 5340c966 | The harness of the gray reproductions holds a Go client to its own reads, and no longer to those of all readers. Further clients with `Options.Linearizable`, and plain HTTP, keep the old check. | Accepted: P4 is per client, and the changelog has the upgrade step. A separately written version of that check, which also holds a client to its subscription, found no violation. The diff is below. |

```diff
--- a/bugs/gray-lib/scenario/load.go
+++ b/bugs/gray-lib/scenario/load.go
@@ func (r *reader) pollValues
-		for stream, asOfMs := range newestReadMs {
+		completedMs := newestReadMs
+		if r.ownReadMs != nil {
+			completedMs = r.ownReadMs
+		}
+		for stream, asOfMs := range completedMs {
@@
 				newestReadMs[o.stream] = max(newestReadMs[o.stream], o.asOfMs)
+				completedMs[o.stream] = max(completedMs[o.stream], o.asOfMs)
@@ func startReaders
-		c := createClient(twin, *twinCount)
-		go createReader(fmt.Sprint("go", twin)).pollValues(...)
+		for _, name := range []string{"go", "golinearizable"} {
+			options, r := clientOptions, createReader(fmt.Sprint(name, twin))
+			if options.Linearizable = name != "go"; !options.Linearizable {
+				r.ownReadMs = map[string]int64{}
+			}
+			c := createClientWithOptions(options, twin, *twinCount)
+			go r.pollValues(...)
+		}
```

### As strict or stricter

| Commit | Change | Why, and the experiment |
| --- | --- | --- |
| 308f14c8 | The upgrade test no longer waits for `pending` gaps. | Stricter. The file equals the one before 56f44ce. |
| 089cf1b5 | P4 is no longer waived when a restore sets cluster time back. | Stricter. A device that ignores the setback fails all 8 scripted cases. |
| c28e31e5, 06287747 | The checker compares the value of every raise. Seed 42000027 must pass. | Stricter. Giving a raise the earlier decimated sample's value fails the twin's scripted test, but neither that seed nor 25 others, so only the scripted test guards the fix. |
| 4a099c11 | Seed 200050 may repeat an alarm with a mark, and must repeat none without the rollback of its disk. | The expected failure asked for the impossible: a scripted test shows two orders of the disk's copies that leave the same bytes, and need one and two raises. By its author's count, 17 of the seed's 66 marked repeats are due to bounded state instead. Raising a live alarm again fails the new test. |
| 6ee05e0a | The test of expired channel lists reaches the real limit. | The expected failure counted lists by a replica's own retention, which cannot decide a refusal. Lists that never expire, and lists that expire early, each fail the new test. |
| 71147194 | Rows that a full disk refuses must be read from memory, and only those beyond it are lost. | The old test required the loss of 250 rows. Keeping no row fails one new test, and forgetting which rows were refused fails both. |
| b0d54f94 | The cluster checker lets a node's time lag by an emulated path's delay, and checks the upper bound that ages use. | That delay is 0 in every earlier test, so those only gain a check. |
| 5340c966, dfcf9d2d | The simulated reader also reads without a barrier, in every seed. | Stricter, and it draws nothing. |
| 4e7c481f, e3dd5067, 9890f316, d419680b | Expected failures of gateways, jitter, a large lane, unequal lag limits and a collapse become assertions. | Stricter: the same limits and seeds, and more seeds or surge lengths. The allocator's golden files follow its new tier. |
| 5c3cfacf, 8778563a | Seed 100219 became an expected failure, and is an assertion again. | The product was fixed. |
| 904dd266, 5c3cfacf, 5e8d38eb | The reload test takes other examples of settings that need a restart, and requires a twin's new credential at once. | The former ones now apply live. |
| a3b34ba0 | The simulation also checks windows of an hour with an origin. | Stricter. |
| 294100e4 | The checks of skips and windows, and the draw of a backup's source, pass over a replica that lacks sealed files. | No earlier test seals, and a run must end with none lacking. |
| e69c76fb | A new test of restarts sends SIGTERM before it closes a device's input. | The other order exits with status 1 by design. The check of history is the same. |
| 963c77b7 | The comparison of a restored decoder skips the last frame's omissions, as it does its rows. | Every frame sets them anew. Without the skip only the new test of event rows differs, and in that field. |
| d63b8d93 | The test of the order of shedding announcements has its short case at a round trip plus 400 ms, instead of 200 ms. | `high` now skips nothing in 200 ms, so it has nothing to announce. A new test keeps that duration, and requires no skip, no announcement and complete history. It fails with the former product code. |
| 7c0d5e4e | The bench runs fleets, and its point readers use the Go client there and across zones. | Read only, and only its readers and its comparison of history: a single site on a LAN keeps the same checks and timeouts. |

## A seed for the planted bug "ignore a checkpoint"

The simulation's timing changed, so 500105 and 504057 no longer catch that bug, and `TestSimulationFindsPlantedBugs` failed. Seed 602494
is added to the fixed list: it passes, and fails with the bug planted. No seed was removed. The search for it found ten seeds that fail
without the bug, which are now expected failures. This is stricter, and was not reviewed by another.

## A second review of f2ab972c to dfd16591

This review is independent and model-made. It read every changed line of the commits that the reviews above do not name. The experiments ran on
dfd16591.

| Commit | Change | Verdict |
| --- | --- | --- |
| dfd16591 | Adds seed 602494, and ten expected failures. | Stricter. With "ignore a checkpoint" planted, 602494 is the only fixed alarm seed that fails. The expected failures accept any error, so they would hide a further violation. |
| 7a7f4991 | The simulated reader reads without a barrier a third as often, which the message does not say. | **Weaker**, and the old test was not wrong; accepted. The old interval still passes all 27 seeds of `TestRandomFaults -seeds 20`, so no failure is hidden. A replica that ignores the client's position fails the same 26 seeds with either. |
| aaad42cc | The rollouts of `TestRolloutOfEveryBoundBlindsNobody` are at 2 and 15 s of 30, instead of 5 and 25 s of 40. | As strict: the assertions are the same, and the old timing passes too. |
| 00087763 | The simulated reader ages values by the upper bound of cluster time. | As strict: the API does the same. Those 27 seeds pass with the old time too. |
| a1201b05 | A slow site may take 16 and 11 kbps, instead of 17 and 12. | Stricter. |
| 77d91206, 1087282d, e2afd098, 57a4c5e4, 7d8e5da5 | Add two seeds, a restore from a directory, a model check and a kind of fault. | Stricter. The new fault has its own test, so earlier seeds keep their draws. |
| 24ad9fa8, b57333fc, 0b4e5984, 2ad75e5b, 924b3c70, 2191421e | The simulation gains impaired paths, the blind time and rollouts. | As strict: each is off in earlier scenarios, and draws nothing there. The drain also waits for rollouts. Read only. |
| 051d77b9, 8ac06056, 90478766, 0c4a7f80, 16f5e8d5 | Follow a signature and a setting's short form, drop a log line, and reformat. | No check changed. |

## Changes after dfd16591

This review is independent and model-made. Each bug was planted in the reviewed commit, or soon after it, and *before* is its parent.

### Weaker

| Commit | Change | Was the old test wrong? | Experiment and verdict |
| --- | --- | --- | --- |
| 6488fc96 | The truth takes the estimated times that each copy of a replaced disk has stated. Seeds 78000311 and 602761 must pass. | Yes: it ignored an estimate that only a rolled-back copy had made. | A spool that states estimated extents 1.5 s early fails 3 of 37 seeds, and 4 before. Seed 21 no longer notices, because the truth copies the statement that is under test. **Not accepted.** f8ede3ff reads the rows instead, and seed 21 fails again. |
| 2bc2627f | The rows of a start that only a rolled-back disk knew need no gap, if the returning copy was closed. | Yes: that disk equals one that was off. The manual now says so. | Accepted: only the new tests of clean stops can use it. Hidden pending rows fail all 8 of their seeds, as before. It is wider than its reason: with a restore anywhere in the scenario it covers every start. |
| 326c3d47 | A reading holds for 1 ms before a bad one. A delay may restart between two readings of a slow channel if a row between them can be destroyed. A destroyed reading after the present needs no gap. | Yes, for inputs that it had never seen. | Accepted: 16 seeds of the earlier alarm and edit tests use none of the three. A delay that restarts after 500 ms fails only 1 of the 11 dense seeds, so slow channels' delays have little coverage. |
| b814ff56 | After a rollback has undone clocks that were ahead, a row within 2 s of an earlier start's need not be live. | Yes: P4 forbids it, since a crash leaves the last live time known only that well. | Accepted. It also covers a start that ended cleanly. Neither version notices a margin of 9 s, in 10 and 11 seeds. |
| a25183a2, 5ec36ef2 | An uncertain `lost` gap may lie in a run of refused timestamps, up to one that a replaced disk lost. Damage to a record other than a row allows one more estimate per start. The drain waits for a displaced registration. | Yes: a device states only the first time of such a run, and damage can destroy a clock's measurement. | Accepted. Unmarked estimates, and extents that are 1.5 s early, each fail the same 9 of 34 alarm seeds as before. |
| 065c9a5e | P2 skips a device whose present start has written no row, and began 2 s or more after its last one. | Yes: that device is not sampling, and its values are flagged stale. | Accepted. In 27 seeds of `TestRandomFaults` and in `TestP2HoldsAgainAfterRandomFaults` it applies only within the 10 s that a restart already excuses. |

### As strict or stricter

| Commit | Change | Why, and the experiment |
| --- | --- | --- |
| b8bbaf4f | Six expected failures must pass. The expected failure of 601069 tries 40 timings. | Stricter, and not by luck: of 24 timings of those six scenarios, 13 fail before and none after. The fourth timing of 601069 still had its symptom. |
| 8aa44975 | Simulated clients get no unverified entry from a replica with an injected fault. Seeds 601030, 601069 and 602633 must pass. | The old clients were wrong: they bypassed the API's gate. With a gate that releases unverified entries, 601030, 602633 and the test of a wrong state fail. A skipped sequence check fails the same 4 of 19 seeds as before. Twelve timings of 601069 pass. |
| 7d6c4749 | The alarm reference counts up to 1.25 intervals between a refused and an accepted reading as time. | The old rule missed an alarm. As strict, but neither version tests the rule: package `alarm` passes if every forward step counts as time. |
| 44b6d3a0, 9936be94, 316ac2e7, 74ef4980 | Add a run of the playbook, a seed, a test of that limit of 1.25 intervals, and a restore. | Stricter. |
| 052cb264, 67a1fe4e | Ten planted bugs must fail one scripted test, instead of any of 200 seeds. Gaps after clean stops must be certain. | Stricter: no seed is removed, and all ten fail their tests. |
| 52de33fb, 9dc8c113, 20ff95fb | Sealed and unsealed windows are compared to 10^-5, and the counts of files leave out rollups. Expired windows have their own check. Two harnesses move. | The order of additions differs, and samples are still compared exactly. The other check needs a new option. Read only, but sealed windows matched a separate oracle on real processes. |
| ed663216 | A simulated replica offers its peers' manifests if none has a file. | It follows the product, and no check changed. Read only. |
| c1e4f932, ba0a836f, 270aa37c, a342392c | The simulation gains the catalog, releases and operators. A change of release counts as a fault. | Each needs a new option, and has its own random stream. Read only. |
| 368dfc4f, 9fb939b2 | `TestFleetChangesOnline` uses manual placement. The controller's own test draws no moves. | As strict: that is the behaviour that it tested. Read only. |
| 8d137865 | Browser tests read the replicas and announcements in a second window. | As strict: the same faults, and the same or longer patterns. Read only. |
| e1f171d8 | `TestSiteLearnsItsFirstStormOnAFullLink` has 18 kbps instead of 20. | Its link was no longer full, which it asserts. A narrower one is harder, and the assertions are the same. By its author's run it still fails if the sources are ignored. |
| e1f171d8, 9950f0a9, 5e12a44e, 816a0ecb, 7e3468c9 | The allocator's recorded outputs, a standby's rounds and a checksum of frames follow the product. | They record behaviour. No limit of a fault test changed with them. Read only. |
| 1a6b409b, a6286b73, 8ce15c1d, 2bb15464 | CI gains packages, and the simulation slow lanes. A parameter loses its name. | Stricter, or no check changed. Read only. |
| 97921140 | The operator checker reports a violation, where it used to deadlock. | No rule changed. Its test of eight violations passes. |
| 265824b2, e658d10f | The test of alert rules exempts `twinsync_twins_lost`, which the controller's test now reads. A benchmark changes. | As strict. Read only. |
| e5d88af9 | With a short retention, P5 is also checked against announcements that have since expired. | The old check was wrong: it read the log only at the end. Unannounced widenings fail the new test, with 27,106 violations. |
| 449d5b2a | The planted bug "skip the shared checksum" must fail a new test of 48 runs. | Stricter: the former test stays, although a change of timing had kept it from finding the bug. Read only. |
| fbb65be3, 5a92bd25 | Three new bugs become expected failures, over 12 timings of their seeds. A stub follows an interface. | Stricter. Each accepts any error, so it would hide a further violation. Read only. |
| 6429c58c, e34da7e8 | Seed 81011040 must pass in 12 timings, and 81011092 stays an expected failure. A surge also limits the lag of `low`. | Stricter. Read only. |
| 90437f39 | The planted-bug search passes `-tags faults` to its inner `go test`. | The old test was wrong: without the tag, `TestSharedChecksumsForPlantedBugs` of 449d5b2a was not built ("no tests to run"), so "skip the shared checksum" could never be found. As strict: `go list -deps -test` shows that the tag adds only `planted_test.go`, and `go test -list` that the other bugs select the same tests. The scripted test passes all 48 seeds without the bug, and fails 9 with it. The other planted bugs were not run. |

### Reproductions

The replaced harness of the gray reproductions (5340c966, above) lost a Go client's own reads at each `measure`, and then held it to all readers' again.
It thus reported P4 in 2 of 3 runs with a congested leader. The reset now keeps `ownReadMs`, as that replacement had intended.

`read-aggregate-omits-planned-device` cut off a device by editing the gateway's port in its `config.yaml`, which no longer has one. It thus passed
without its trigger, or failed its set-up. The replacement shows the bug with 00972d6, and passes with f7440d33. No other reproduction of
the fixed group edits a key that has moved. This change was made by the review itself.

```diff
--- a/bugs/read-aggregate-omits-planned-device/check.py
+++ b/bugs/read-aggregate-omits-planned-device/check.py
@@ -18 +18 @@
-            file.write(config.replace("15200", "15299"))
+            file.write(config.replace("15200", "15299") if "15200" in config else config + "gateways: [127.0.0.1:15299]\n")
```

`shore-missing-write-ahead-log-undetected` waits for a new snapshot after it has read history. An idle site writes none for minutes, so the set-up fails if the
one that covers the rows comes earlier. That happened in 2 of 2 runs with e658d10f and 21f32b04, and with dfd16591 after an added pause of 27 s. The
replacement lists the snapshots before that read, which narrows the race. It shows the bug with 00972d6 and da0133f, and passes with 21f32b04, also with
that pause. The review made this change too.

```diff
--- a/bugs/shore-missing-write-ahead-log-undetected/case.py
+++ b/bugs/shore-missing-write-ahead-log-undetected/case.py
@@ -68,5 +68,5 @@
     readings = write_history(cluster)
-    require(not describe_loss(cluster, 1, readings), "history is incomplete before the fault")
     list_snapshots = lambda: set(os.listdir(cluster.get_path("twin-1", "data", "snapshots")))
     snapshots = list_snapshots()
+    require(not describe_loss(cluster, 1, readings), "history is incomplete before the fault")
     require(wait_until(lambda: list_snapshots() and not list_snapshots() & snapshots, 60), "no snapshot was written")
```

## Changes after 071b0b5d

These reviews are independent and model-made. A verdict rests on the diff unless it names a run.

### Weaker, and accepted

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| ba9c786b | `TestWipedReplicaReceivesHistory` commits its 25 large commands one at a time. The helper waits for every command. The burst moves to virtual time, with 1 s for 10. | Yes: the helper returned [expired proposals](bugs/cluster/race-detector-stalls-a-burst.md) as committed. | The history that the wiped replica must receive, and its check, are the same, and the helper is stricter. No test now sends that burst over real sockets. CI runs the same steps, and a failure of the first still fails their group. |
| 5ec50920 | If a destroyed refused reading follows a future one, its gap may lie between the accepted neighbours. | Yes: the range was inverted, so no gap could meet it. | It applies only to an inverted range. Its test shows that a certain or a `no_data` gap there still fails. |
| 5307041f | A damaged row may restart a delay if it lies between two readings by position, and not only by time. | Yes: the rule of 326c3d47 missed a row with a wrong timestamp. | It needs a row that the device reports as damaged. Its test shows that one outside the two readings excuses nothing. |

### As strict or stricter

| Commit | Change | Review |
| --- | --- | --- |
| d204b2e4 | Three expected failures become six seeds that must pass, at one timing instead of 12. A spool test is merged into a new one. | Stricter, and not by luck: on e074f504 the six pass at all 12 timings, 72 of 72 runs. The merged test keeps both comparisons of lists. |
| 655062b5 | A busy site with an excluded twin takes 7 snapshots instead of 4. | As strict: the product's threshold was halved, and the count is still exact. |
| 6e4a5bd9 | A simulated measurement starts with the model in the devices' caches. | Stricter: it removes an idle time that `bench` lacks. Runs with random faults are unchanged. |
| 28ee2547 | The device tests' gateway states spare capacity. | As strict: no assertion changes. |
| dd8451e0, e14dd4f6 | Set-up moves into functions, for an expected failure and a test of one rollout under all faults. | As strict: same steps and times. The latter test skips below 100 turbines, so CI does not run it. |
| cb4fafcd | Two lists of alarm seeds move behind the tag `faults`, which their step in CI gains. | As strict in CI: the moved lines are equal, and both names match that step's pattern. Plain `go test` no longer runs them. |
| eda5a1a7 | A helper of the source tests reads `not_found` as no speeds. | As strict: each caller compares the speeds, or waits for them with a timeout. |
| 81972ee1 | Adds two seeds. | Stricter. |
| 02b5c15f, de2cd5da, 97472e31, a0295bbf | Add expected failures, and a step of CI for those with the tag `faults`. | Stricter: CI drew none of them before. |
| 17876bf9, 66e33db7 | `bench` names the cause of a truncated reply. The demo's `alarm_code` gains states. | No check changes: such a reply is still a failure. |
| 90a75b44, 9490f558 | Fleet reports gain a fresh share without outages. Above 640 devices, the simulated spools keep fewer saved rows. | No criterion changes, and the former share stays. A restore in a large fleet has less to refill from. |

### The black-box audit

| Commit | Change | Was the old checker wrong? | Review |
| --- | --- | --- | --- |
| d3a83038, c3fe5a7e | It accepts one forward jump of announcement and alarm numbers per restore, and applies the nominal bound before a widening that precedes a stream's first value. | Yes: both are documented behaviour. | As strict. A model that wrote neither version planted 17 violations in a record. The 10 on these corrections were reported, and all 74 former kinds of check remain. Three passed through two further excuses of d3a83038, for raises without a value and for uncertain gaps. c3fe5a7e narrows those, and reports all 17. The longer wait for a `device` alarm after a restore, in b5a4879b, was accepted from the diff. |

### Reproductions

The three replacements of the previous section now have their second review.

| Replacement | Experiment | Verdict |
| --- | --- | --- |
| The gray harness | One Go client's as-of times were set back by 1 s, with right values, only after `measure` had begun. It is reported against that client's own reads. | As strict. |
| `read-aggregate-omits-planned-device` | It shows the bug with 00972d6, and passes with 071b0b5d. Its control passes with both. | As strict. |
| `shore-missing-write-ahead-log-undetected` | It shows the bug with 00972d6, whose control passes, and passes with 071b0b5d. | As strict. The race remains: the control with 071b0b5d failed its set-up, which cannot pass for a right result. |

`readyz-hides-unreachable-twins` failed its set-up, because it looked for the dead address in the gateway's `config.yaml`, which no longer has it. The
replacement looks in the gateway's log. It shows the bug with 23608a3, and passes with 071b0b5d.

```diff
--- a/bugs/readyz-hides-unreachable-twins/run.sh
+++ b/bugs/readyz-hides-unreachable-twins/run.sh
@@ -32 +32 @@
-"$binary" apply >>processes.log 2>&1 && grep -q 9422 deployment/farm/gateway-1/config.yaml || fail_setup apply
+"$binary" apply >>processes.log 2>&1 || fail_setup apply
@@ -38 +38,2 @@
 sleep 45
+grep -q "127.0.0.1:9422" processes.log || fail_setup "the gateway has not dialled the dead address"
```

A second model accepted that from the diff.

`ops-downgrade-copy-is-taken-after-apply` now finds the changelog's steps under `## Upgrading`, one level higher. Its check is the same. A second model accepted that from the diff.

## Changes after a4617861

An independent, model-made review covered each change. "By reading" means that the verdict rests on the diff alone. The reviewer wrote
the corrections in the first table (1129ce3c, 4a848ddf, 5618d3f3 and b7655aab), and they have had no second review.

### Weaker, and corrected

| Commit | Change | Was the old test wrong? | Experiment | Correction |
| --- | --- | --- | --- | --- |
| af4ccb31 | `FollowsRemoval` lets a reading be raised again after its alarm was removed. Seed 97000002 of the operators' test must pass. | No. The repeat was a [bug of the twin](bugs/alarms/returning-channel-repeats-raise.md). | With that fix undone, the seed passes with the exemption, and fails without it. | The exemption is gone. The seed is `TestReadingIsNotRaisedAgainAfterItsAlarmWasRemoved`, and the alarm tests pass with `-seeds 500`. |
| ae54c7db, f7d03a56 | The checker accepts a clear while the rule excludes the stream, and fails an alarm that stays active. An excluded reading justifies an inactive end. | Yes: it expected an alarm that no rule evaluates to stay active. | A twin that never clears it fails. One that dates the clear 50 ms late passed 200 seeds. | The clear must have the edit's time, or follow a raise that can have been recorded during the exclusion. The late clear now fails. |
| 94b41956 | `.ci/run-known-bugs` runs a reproduction up to three times, for 600 s each instead of 570 s in all. | Only for a race. | With a stub, a set-up error, a timeout, a pass and a failed control each passed CI if the next run was as expected. The former script fails all four. | Only a pass is repeated, and only if the reproduction's directory has a file `race`. The others fail again. |
| d352422d | Two tests of directory backups no longer expect a restore to refuse a damaged or missing sealed file. | Yes: one file cost the whole backup. | A restore that stops at a damaged file fails. One that stops at a missing file, or omits a file without naming it, passed the package's tests of backups and restores. | `TestRestoreLeavesOutAMissingFileAndNamesIt` fails both. |
| 5c02ae08 | The test of ID tokens installs its provider's endpoints, and gains cases. | No, but its mock had no endpoint for user info. | Discovery no longer ran: one that expects another issuer's tokens passed. | The mock serves its metadata, and that fault fails. |
| ff86e61a | `TestUpgradeFromRelease` runs every new twin with `GOMAXPROCS=1`. | It could not show the deadlock. | By reading, no twin then applied a release's log in parallel. | Only the first twin has one core. The four releases pass, and the upgrade from 23608a3 fails with the deadlock planted. |
| af4ccb31 | A reading on a replaced disk needs an uncertain gap instead of any gap, unless the return of a closed copy has made it untraceable. | Too lenient. | By reading: stricter, except that an untraceable timestamp also excused a later row with the same time. | That excuse needs a replaced disk too. The tests of disks, clean stops and dense faults pass with `-seeds 500`. |
| 99c5cc81 | `TestBudgetHoldsWhileNoGatewayHearsShore`, which is newer than the release, no longer waits for the link's return. | Yes: the ration now goes to handshakes, which the simulated link lacks. | A ration that stops for good passed every test of the gateway and the link. | The test waits for a permit to dial and then for the link, within the same 20 minutes. That fault fails. |

#### The tests of computed channels

3404f2ea changed ten tests. An independent, model-made review ran the former ones on its code, where all ten fail, and planted nine bugs,
which the new ones all catch. It accepted `held` for `good`, since [no guess makes an unsettled input good](decisions/computed-channels.md#settled-or-held).
It did not accept the longer waits: those expectations were not wrong. The corrections have had no second review.

| Test | Change in 3404f2ea | State |
| --- | --- | --- |
| `TestInputThatReportsByExceptionDelaysNoResult` | No wait became 250 ms. | Restored, and the code meets it. |
| `TestResultWaitsForSeparateWritesOfItsTimestamp` | 250 ms became 2 s. | Restored, and the code meets it. |
| `TestDecidedResultCountsForItsReaderWhileAnInputIsSilent` | A further write hid a lag of 400 ms. | Still weaker. It now asserts that lag as a limit. |
| `TestChangesOfSlowInputsAreSeparateScans`, `TestInputThatArrivesAfterANewerOneUpdatesTheResult`, `TestPauseWithinAScanMixesNoTwoScans` | A flush, or a minute, replaces a wait of at most 250 ms. | Still weaker. |

The first two of the last four expect a `good` result at once beside an input that is not due, and such a result is either `held` or later.
A trial that awaited only a due, new or disordered input failed eight tests with the former timing restored. Among them,
`TestSlowerInputCountsInEveryScan` and `TestLateInputIsAwaitedByItsInterval` got `held` for `good`, and
`TestResultsEqualTheReferenceInAnyOrderOfArrival` got wrong held results that a dispute then withdrew. The remaining regular waits
[end before the result can become stale](bugs/sources/sources-high-result-stale-beside-slow-input.md), except those for an input in lockstep or a late one,
which the README lists.

### Weaker, and not corrected

The release had none of these tests.

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 6a6b5f14 | Two tests no longer expect two crashed twins to serve before the third one's replacement runs. A restart beside a wiped twin now follows that twin's admission as a learner. | Yes: that excuse [lost saved readings](decisions/restart-witnesses.md). | Accepted, as availability given up. The first case is the expected failure `backup-replacing-lost-twin-leaves-site-down`. The former set-up of the second still fails: if a twin crashes while another is wiped, the site waits for an unrelated twin that is down. No test shows that. |
| 3ac806d1 | `TestTwoTwinsConfirmARevisionThatReplacesTheThird` completes a rollout before it kills the twins. | Not shown. It hung once, probably because a catalog without a revision confirms none without a quorum. | Not accepted: the set-up avoids a suspected bug of the product. The former set-up passed 68 of 68 runs, so the cause is unconfirmed. |
| 23adf6b2 | Removes the expected failure `limit-backfill-of-other-sites-blinds-site`. | It passed twice, although the bug is open. | Not replaced, by reading. The README lists that bug among those without a test. |
| 8330485b, 9730d2fe | `TestSequencesOfZerosAndErrorValuesAddNoIncrease` draws the error value 999,999,999 instead of 2,147,483,647. | No. It had found a bug. | Accepted, since `TestRiseBetweenTwoSimilarErrorValuesIsNoIncrease` keeps that bug as an expected failure. With the former value 5 of 60 seeds fail, and none once 4,294,967,295 is not drawn beside it. |

### As strict or stricter

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 214c4ae7 | The truth of `bench` keeps each reading from a subscriber's held value on, for 10 s after its replacement. With a fault of a device, it keeps those of an outage too. One test of the release is replaced, and an expected failure must pass. | Yes: it freed readings that were still served, and reported them under P1. | As strict. By reading, it only keeps more true readings, and the comparison is the same. Its tests plant a wrong number, the next scan's number, a time without a scan and a value that was replaced 10 s before, and each is reported. |
| af4ccb31, d653fe16 | A marked repeat is excused only if its excursion touches destroyed rows or `DiskChangeIndexes`. After seed 520313, those include each start after the return of a copy. | Too lenient: any destroyed row excused every marked raise. | Stricter than the release, by reading: both new conditions need a destroyed row. The widening follows the [documented case](../docs/format/alarm-evaluation.md) of starts whose order is unknown, and covers all later starts of that device. A marked raise before a later fault now fails its unit test. |
| af4ccb31 | The rows that a closed copy undoes are untraceable only if shore's present state knows no start among them. | Too lenient: any rollback in the scenario excused them. | Stricter, by reading: equal without a rollback, and a subset with one. |
| af4ccb31, dfc43b95 | A row may be refused or not live after a restore only below the as-of floor, or while its time is ahead. | Too lenient. | Stricter, by reading: three excuses each gain a condition, and the fourth is the same. The existing runs keep their durations. |
| af4ccb31 | The audit lets a widening hold for the values of the message that also has a later channel list. | Yes: those rows can precede the list. | As strict. Its test plants a wider bound, and the same bound in a later message, and both are reported. |
| 72518266 | The audit takes a `link` alarm from the journal too, before it demands a `device` alarm (ALM-10). | Yes: its polls missed a short one, after which the documented hold-off applies. | As strict: the same 35 s, counted from a recorded raise. With a twin that raises no `device` alarm, a run of 120 s reports 150 violations. |
| af4ccb31, bd926bc3 | The audit excuses no gap for a rollback or power loss, and an empty `lost` gap only if it is uncertain. It reports skipped link data. | Too lenient. | Stricter, by reading. |
| af4ccb31 | Two open seeds must fail with only their own violation. | Too lenient. | Stricter, by reading. |
| af4ccb31 | `TestWipedReplicaReceivesHistory` sends its 25 large commands as a burst again. | No. | Stricter, by reading: it undoes ba9c786b, and the helper still waits for every command. |
| 39e4d877 | The ledger's model expects an uncertain gap for lost decimated rows, and its frames count samples. | Yes: such rows need not have had a sample of the channel. | As strict. It fails a certain gap there, uncertain gaps for all losses, and a channel that is wrongly taken for complete. It also passes without the counts. |
| 9d22be80, 1aa4e1b5 | The alarm fixtures activate `alarm-episodes`, and capabilities stay active. Two scenarios gain `undetermined` and `determined` events, and one test expects the clear of an exclusion. | Yes for the expectations, which recorded the bugs. | As strict. The scenarios' raises, clears and corrections keep their times. The former fixtures reach no statement of the twin, alarm and ledger packages that the new ones miss. A hash from the release now checks the behaviour before the activation, and the model tests do not. |
| 0d7a52e6 | Simulations with `Retention` also seal. | It relied on expiry before sealing, which was a bug. | Needed: in five seeds, history expires for 15 devices with it, and for none without it. |
| 994270f1, 21c80c8b | Four tests of sealing, and the dashboard's long history, seal rollups before their readings expire. | Yes, for the same reason. | As strict, by reading: the same assertions, and the four keep their total time. |
| ee4e3508 | The increases of adjacent windows have exact expected bounds instead of 0. | Yes: 18 + 7 + 1 and 61 cannot both be exact. | As strict, by reading: the same values, and each bound within 1e-9. |
| 8007f898 | `TestDeploymentThatHasLostItsDataCannotReplaceItsBackup` takes `--before` from the restore's refusal. | No. | Stricter. It fails a restore that asks for no epoch, and one that ignores `--before`. |
| 55071037 | `TestRowOfReplacedDeviceIsDropped` fills the field that now indexes devices. | No. | As strict: it fails without the comparison of the row's device. |
| 191acfa7, 5fcc2ee8 | The planted bugs "raise no late alarm" and "drop the alarm of a removed channel" follow the source. | They no longer matched it. | As strict: both compile, and 33 and 34 seeds fail. |
| dc5b7a2e | `TestP3ReplicaWithACorruptTableExitsAndRejoins` writes ten times the rows, and damages the middle of a table instead of its start. | Yes: expiry now reads the first block, so the twin could exit, rightly, before the test saw it ready. | As strict for damage that a read finds: the assertions are the same, and it fails a twin that leaves no marker of the damage. It does not test damage that a log entry finds. |
| eb8dc534 | The dashboard's bar must name a silenced critical alarm. | Yes: it expected "No critical alarm is active" while one was. | As strict, by reading: an exact text, and the same badges. |
| 40147680 | `TestWildcardFollowsTheNodeWithTheLatestRevision` replaces the test of the majority rule, and isolates no node. | Yes: outdated twins could outvote the present plan. | As strict. Its first case has the former expectation, and fails a client that never drops a site. |
| 136e4ec8 | The search for a site must continue while a twin answers. | Yes: a cut-off twin's answers paused it. | As strict, by reading: the limit of 40 dials stays, and the minimum rises to 12. |
| 67f4da5c | The planted bug "give an edit's raise to two excursions" follows the source. | It no longer matched it. | As strict: 3 seeds fail. |
| cd670ed8, 3a99a234 | A planted bug can have two edits, or a test in another package. Malformed link data ends a simulation. | No. | Stricter, by reading. |
| 3c4aba89 | The test of named guards shares its body, and advances one tick before its last frame. | No. | As strict: its assertions are the same, and the release's version still passes. |
| 94b41956 | CI gains a short audit and the release's modules, and runs the known bugs in a later group. | No. | Stricter, by reading: no step is removed. |
| 4c64ae7f, 82cb39c2, b7e3c40d, ae37625d, fad2ad15, 684edccb, 857fc28b, d352422d, 1b286a7b | Tests follow new signatures, the release's number and a longer message. Helpers and tests move, lines are wrapped, and the OPC UA servers gain commands. | No. | As strict, by reading. |
| 958b6f45, 622eac65, 5582ecc5, da93ebaa, ff70ad8b, a0cdf7a0, afb71b86, 7806e806, d458979d, b4b60599, 21790652, da219e36, 95aedb39, d10c1c70, ac582b33, be881a70, 9192798b, 191085d2, bc31eb5c | Tests that are newer than the release follow later fixes. Two older ones move lines into helpers. | | By reading, they remove no check that the release had. |

### Reproductions

Each changed script shows its bug with a4617861, and passes with 52bb6bdb.

| Reproduction | Change | Was the old one wrong? | Review |
| --- | --- | --- | --- |
| `consumer-sparkplug-restart-drops-removed-device` | It also counts the samples of `Former/n/int`. | Yes: its report expects them "as those of a removed channel", which go to that metric. | As strict for the removed device: each of its 150 timestamps must arrive. |
| `operator-moved-device-copies-readings` | After a refusal that names the directory's owner, it empties the directory and writes again. | Yes: it took the right refusal for a failed set-up. | As strict: the same check, which would also find readings that were sent before the refusal. |
| `operator-removed-site-is-never-scrubbed` | It damages a file that a backup lists, and not the first that it sees. | Yes: that one can have been replaced. | As strict: the same damage, timeout and check. |

## A new timing for an expected failure

`TestDamagedAcceptedRowsAmongRefusedOnesLeaveNoOtherLostGap` stopped failing when the link's timing changed, although its bug is open. It keeps the faults of seed
98000000, and now draws its timing from 98000003. Eleven of 60 timings fail, all as the old one did at 21c5c010: 80 uncertain `lost` gaps of `wtg0001`. The check is unchanged.

## Changes after d63a2c44

An independent, model-made review covered each commit up to f3f3c9d8 that rewrites lines of a test or of the harness. "By reading" means that the
verdict rests on the diff alone. The reviewer wrote the one correction, which has had no second review.

### Weaker

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| c60bb929 | `TestLevelSettlesAtTheFirstStageThatEndsTheOverload` allows 60 s instead of 30 s for the level's return to 0. | No. | Corrected: the limit is 30 s again. The slowest case takes 18 s. |
| e3a55f90 | `TestRiseBetweenTwoSimilarErrorValuesIsNoIncrease` must pass. | No. | Stricter by itself, but its failure had justified the error value 999,999,999 in `TestSequencesOfZerosAndErrorValuesAddNoIncrease`. With the former 2,147,483,647, seeds 2, 7 and 19 of 60 still fail, and no expected failure showed that at 2d0be7b2. Not accepted. On real processes, 2^31, 2^32 - 1, 0 and the total give an increase of 4,294,967,895 ± 0. |
| 7254e989 | With `frame-digests`, a difference in an idle device must show within 10 s, or 100 entries, instead of 2. | No. It is a [cost of the design](decisions/frame-digests.md). | Accepted. Without the capability the limit stays, the other kinds must still show in one entry, and three kinds are new. A digest without the audit fails, and so does a period of 100 s. |
| 3baf47ee | The passing test of a table's `id` column is the expected failure `TestMachinesWithAnIDColumnShareNoChannel` again. | No, but its fix refused each export with a row number. | Accepted, by reading: the input is the same, and the README lists the bug. The test of mappings gains cases. |
| c203a87a | Two tests of computed channels have their timing of d63a2c44 again, and a third limits its lag to 400 ms. | Yes: 3404f2ea had weakened them. | Stricter, by reading. The [four tests](#the-tests-of-computed-channels) that are weaker than before 3404f2ea remain so. |

### As strict or stricter

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 65baa65c, 96705b98 | Each simulated device has its own writer if the host has several threads, and next rows are generated after all due writes. | Yes: one device's encoder, or the generator, delayed the others, which separate machines do not. | As strict, by reading: the rows, their timestamps, the checks and the one write in doubt per device are the same. Devices write earlier, so a lag or a link rate from before these commits is not comparable with a later one. |
| 2d0be7b2 | An expected failure draws its timing from seed 98000003. | It no longer showed its bug. | As strict: the former timing passes, and the new one fails with only the same kind of violation. |
| f3f3c9d8 | `TestDashboardShowsDecimation` has 400 devices instead of 300. The test of alarms across releases waits for a fresh value before its first rule. | By its message, neither reached its precondition. The failures were not repeated. | As strict, by reading: the assertions are the same. The second no longer sets a rule during a device's first backfill, which it did only by a race. |
| 2fcfd9fb | The fixture commits the retention that a replica proposes, and the expected failure must pass. | Yes: it bypassed the proposer. | Another independent review found the change justified, and the wiring untested. `TestProposalAfterARestoreHasTheRetentionOfTheBackup` now covers that, and fails a proposer that ignores the backup. |
| 659e5e57 | One overloaded replica must leave 1 to 3% of backfill instead of none. | Yes: one replica could stop backfill for good. | As strict, by reading: two such replicas have the former limit, and one must also leave leases and frame intervals alone. |
| d49378f0 | One loaded replica must change no step in 2 minutes, instead of decimating nothing after 10 s. | Too lenient. | Stricter, by reading. |
| 8ff63f20 | The expected failure of an old disk after a recovery must pass, and its set-up chooses the second voter. | No. | Stricter, by reading: the same faults, and it also checks the reason and the convergence. |
| 259f636a, 005d04eb | A second test of such sequences has the former 2,147,483,647, with seeds 7 and 19 as expected failures. | See the previous row. | As strict as before e3a55f90, by reading: each of the two may fail in one named window only, and all other seeds must pass. |
| c0506320 | Seed 24 of `TestHeldFlagsUnderRandomFaults` is an expected failure. | No: the product [fails it](open/cluster.md#wrong-wall-clocks-set-a-floor-after-a-restore). | Another independent review, by reading: the faults were the same, and any other error failed. Since 4b12d2fa the seed must pass. |
| 52f002d1 | Seed 12 of `TestOperatorsUnderRandomFaults` moves to the expected failures. | No: the product [fails it](open/rows.md#open). | Another independent review, by reading: it had the same options, and could fail with that kind of violation only. Since 4b12d2fa it must pass. |
| c28f4397, 2307d8da, e3a55f90, 50daa850, 1876d382, aaa6ba08 | Expected failures must pass, and some move. | No. | Stricter, by reading: they keep their inputs, and the limit of 70 s for `low` becomes 60 s. |
| 69b78325, 70932501, 3404f2ea, 21516e0c, a30e6738, d6216333 | Nine fixed reproductions, and their libraries, leave CI. | No. | Each passes with e6fb91e1. CI has only their Go tests now. |
| 1ca2b145 | Two tests leave with the design that they tested. | No. | By reading, d63a2c44 had neither. |
| 8f843749 | `eval` codes held flags compactly. | No. | As strict, by reading: it follows the product, and still decodes and checks each frame. |
| bba261c2, e0e93947 | The test of disputes in Sparkplug gains late changes. | No. | Stricter, by reading. |
| 3d4a2273, 87d7cdc2, f837af43, 6975642d, 3e9efe9d, 28ff7b54, c4e649ce, 0c135a5e, 5bd5dcbf | Fixtures gain options that are off by default, follow new signatures, or move lines into helpers. | No. | As strict, by reading. |
| cd198293, 3197b7ff, a0fd995e, 5b0f7a95, 5c8b725f | Lines are wrapped. | No. | As strict, by reading. |

## Changes after 52f002d1

An independent, model-made review covered each commit up to 5e33d5cf that rewrites lines of a test, the checker, the harness or CI. "By reading" means that the
verdict rests on the diff alone. The reviewer wrote the corrections, which have had no second review. Each only adds a check.

### Weaker

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| d53a19ec, db432292 | The checker accepts an uncertain `lost` gap that ends at a sample whose own row the spool has lost, under decimation. | Yes: no node has the channels of the skipped rows, and the product has said so since 39e4d877. | The first version took every device for decimated, because each view announces the lanes' state. Corrected by the second, which requires it of the channel's lane at the sample's time. Of 75 seeds of `TestCapacitiesUnderRandomFaults` from 14200000, a product that calls every loss uncertain fails 9 with the former checker, 1 with the first version and the same 9 with the second. The real product passes all 75. |
| e99e2233 | Compact flags of widened frames may take as many bytes as plain ones, instead of 0.3 times. The fixed encoding has another checksum, and the test of the holding timeout leaves with it. | No. The saving came from flagging measured samples, and is a [cost of the fix](decisions/compact-marks.md). | Accepted: the product takes 0.96 times, so it cannot pass the former limit. The limit at nominal bounds stays. The former expected failure now checks every frame, and fails without the fix. |
| a5ead42b | `TestDashboardMovesBetweenReplicasAndTurnsStaleWithoutThem` accepts a header with any missing twin, or none. | Yes: the header now names it. | Corrected: it must name the stopped twin, and none while all run. That passed four times of four. |
| a5ead42b | Other browser tests follow new texts. One waits for the title instead of reading it once, one accepts a missing twin after a leader kill, and one accepts two journal entries for two requests. | The texts are new. The Firefox test had expected an empty page after a handover. | Accepted, by reading. A late title would pass, but one function sets it and renders the page. The journal's total must still be 1,200, and `TestDashboardShowsWhatWasAskedForInFull` still checks the message for a site without access. |
| d0a90c57 | `policies_test.go` replaces `scopes_test.go`, with the design. | No. | Three planted bugs fail it: a late start that ends later sessions, and a lifetime or a group that returns. A fourth passed, which a deleted test was for: a restriction counts from its `apply` instead of its rollout. Corrected: `TestSessionWithoutARevisionStaysEndedAfterALateRollout` fails that. |
| 7fedfa7f | The ledger's model runs with `rough-losses` only. | No: a site without that capability still runs the former code. | Corrected: it runs both ways, and both pass. |
| 5747be5d | Two unit tests expect an uncertain loss of refused rows between regular samples, instead of a certain one. | They required certainty of a channel that the lost rows need not have had. | Accepted, by reading: the gaps' times and reason are the same. It is a [cost of the fix](bugs/rows/slow-channel-has-certain-lost-gap.md). |
| bec4258a, 2204f12a, 4e1edbe0, 3f6dd1ae, a45d2af2 | Seven fixed reproductions, and their libraries, leave CI. | No. | Each passes with 24d79811. CI has only their Go and Python tests now. |
| 090235e2 | The tests of imports move, and give the device a directive without guards. `TestLargeLaneThatFitsIsNotShedAfterAPause` is deleted. | Only in that it required a rejection, which the fix ends. | Corrected: the deleted test is back without that line, and passes. The imports keep their sizes and limits. One with a guard is a new expected failure, which the README lists. |
| 90fbc22c | The counter in the test of a wrapping `id` has a period of 4 instead of 3. | No. | Corrected: the test has both, and passes. |
| c6608443 | The tests of rejected frames leave with that design, also the one restored above. The test of an import is an expected failure. | No, but the fix hid crossings, and is undone. | Accepted, by reading: the expected failure has the same import of `low`, keeps the limit of `high`, and is in the README. It replaces the reproduction `limit-low-import-makes-normal-stale`. 52f002d1 had none of the deleted tests. |
| ab15c6e4 | A new gateway whose stored total is exhausted may dial, and spend 15,000 bytes instead of none. The check of a permit on the next day is dropped. | Yes: a gateway with a slow wall clock then never learned of the new day. | The allowance is the documented cost of a start, and changes neither other case. The product spends 5,610 bytes. Corrected: the permit on the next day is checked again, and passes. |
| 813cb8f9 | `TestReadLeavesANodeThatLacksASite` repeats its call until it is complete, instead of requiring that of the first. | No. It is a [cost of the fix](bugs/reads/fixes4-python-search-makes-healthy-sites-stale.md). | Accepted: the first call raises `PartialError`, which is no wrong answer. A client that never searches still fails the test. The relay's new delay is 0 by default. |

### As strict or stricter

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 44c93d66 | A `lost` gap between samples at most 1.5 intervals apart must be uncertain if the truth has no missing reading there. | Yes: it required a certain gap where nothing was lost. | As strict: the gap still needs a lost row, and must be certain where a reading is missing. `TestDamagedRowLeavesNoCertainGapInASlowChannel` fails both the former product and one that calls every loss uncertain. |
| 645687bf | The checker accepts an uncertain `no_data` gap that starts before a device's first row, and ends within one gap threshold of it. It no longer excuses the rows that a closed copy has undone, nor does the audit those of a wiped device after an empty start. | Yes: it required a certain gap where no node can know whether another disk had rows, and accepted certain gaps over destroyed rows. | Stricter in sum. The new case matters only without refused timestamps, where the first row is the earliest. A planted label that lasts beyond the first row fails `TestCleanRestartLeavesACertainGap`, and a spool that trusts every closed copy fails seed 81003003. |
| 83beec67 | The simulation counts only the heartbeats that a device has handled, and not those that it discards with a failed connection. | Yes: in seed 97000079 it required knowledge of a step that had never reached the device. | As strict: the device has the same 2 s from the first handled heartbeat. With the former line, that seed still fails. In the author's experiment, a device that keeps a lagging bound after it has handled the step fails seed 25, of 120. |
| 76306481 | Two tests of a restore without the catalog list rules with the authority's token. | Yes: they used a token of an outdated directory, which a later revision can have revoked. | As strict: the assertions on rules are the same, and the test with a current directory also uses its former token. The new test of the refusal fails without the fix. |
| 44364bd5 | The expected failure of an expired sample between close late ones must pass, on a fixture that seals. | No, but its fixture had no rollups, which the fix reads. | Stricter: it has the same rows, two delays and a check of the window. It and two new tests fail without the fix. A lost file of rollups must give gaps too. |
| a081842d | The expected failure of a late import's numbering expects both possible numberings instead of the true one. The unit test of the former guess is rewritten. | Yes: the files of 0.5.0 do not state which it was. | As strict, by reading: the list must be exact, and a live row must still have only its own numbering. The answer is no longer wrong, but it is not the single name that the old test asked for. |
| 82b2829f | The expected failure of a paused twin must pass, with 25 s of entries at three loads. The model's delay starts with the entries' arrival. | It had a backlog without entries, from which no speed follows. | Stricter: it limits the highest level instead of the last, and fails at each load without the fix. All tests pass with the former delay and with the former 4 s of work too. A controller that always takes a backlog for catching up fails three others. |
| 30c8793b, 7fedfa7f, 46ed03ee | Unit tests expect an interrupted parent after a reboot, an uncertain gap before the first registration, an earlier start of a crash's gap, and an exact loss among up to 8 ranges of accepted rows. | They stated the former answers. | As strict, by reading: each is an exact comparison, and the former cases of a closed parent and of an uncertain loss remain. A spool that ignores the boot ID fails the first. |
| 4b12d2fa, d58d3776, 81d0a6d1 | Expected failures must pass, and some move. | No. | Stricter: they keep their seeds and inputs. Those of the last two commits fail without their fixes. |
| 195d569e | The test of an unannounced structure is separate, and that of a unit has three delays. | Too lenient: the first allowed wrong values until the next check. | Stricter: both, and three new tests, fail without the fix. |
| 28b8283a, 82306dbe, a7d93336 | Fixtures gain options that are off by default, or lines move into helpers. | No. | As strict, by reading. |
| 7f1b7a63 | The test of a unit that times out has eight other tags, and the default timeout instead of 2 s. | Too lenient: the others could wait for it. | Stricter, by reading: they must arrive before the timeout, and have no fault. |
| e679d26b, 0f2348d5, ce27c939 | Tests follow new signatures, and a list gains seeds. | No. | As strict, by reading. |
| ae3b77cf | Three of the corrections above. | | Stricter. |
| 8e9baceb | `TestBlockedSiteDelaysNoOtherSite` blocks `Apply` only once each node has applied an entry of that site. | Yes: a leader that blocked earlier could not copy the new site to a follower, so the set-up timed out under load. | As strict: `Apply` must still block on all three nodes, and the check is the same. A planted pool of workers that the sites share fails it. It passed 200 times on a loaded machine. |
| 896b6279 | The expected failure of a session whose signer is down uses a peer, instead of a signer without its file. The mock provider gains faults that are off by default. | Yes: a signer without its file is another case, which is now fixed. | As strict, by reading: it has the same symptom, and the former case is `TestSessionWhoseFileIsLostEndsOnceItsUserCanSignInAgain`. |
| af8f454d, 7d82f800, d27f238f | Lines are wrapped. | No. | As strict, by reading. |

### Tests of fixes

The tests of over 30 fixes ran with their commit's product files at its parent. Each fix had a test that failed, except the first below. Tests that need a fix's new
names do not compile that way, and were not checked.

| Commit | Finding | Correction |
| --- | --- | --- |
| d5cd2dac | `TestFirstSampleOfAReplacedSpoolFollowsAnInterruption` passed without the fix. It lacked the capability, and its restart was a further replaced spool. | It now fails without the fix, and passes with it. |
| bbf50424 | It changes when a request of `high` is delayed, and added no test. | `TestParityOfANarrowLinkLeavesNormalFresh` now fails without it. |
| c84de0d8 | It holds no former value of an OPC UA tag that waits for a check, and has no test. | 44037aa6 adds a test of each of its three parts. |

## The link's changes after b21284bf

A model that wrote none of these changes reviewed the difference of every test in `internal/gateway` and `internal/link` up to e3df25f7. No limit, seed or workload has changed.

| Commit | Change | Was the old test wrong? | Review |
| --- | --- | --- | --- |
| 48f31fb1 | The expected failure of a standby's redials must pass. | No. | Stricter: it has the same set-up, and needs exactly one permit. It fails with three if redials take no turn. |
| 04a39e23 | `TestTakeoverAfterAnOutagePaysForTheOtherHandshakes`, new in 48f31fb1, is replaced by a test of the reserve after an outage. | No, but the mechanism that it tested is removed. | The new one limits the bytes of a window, and fails with the reserve disabled. Unlike the old one, it has no second gateway and no takeover, and calls `ReserveForRedials` itself. So it does not cover the call in `gateway/replica.go`. |
| 632c2a83, e3df25f7 | The test of an import moves to another file, has to pass, and is an expected failure again. It and the test of a large frame share a helper. | No. | As strict as before: the link, the sizes, the duration and both assertions are the same. |
| cf8e7055, 27ffb0d8, e87dade8 | Tests of the budget and three fixtures follow new signatures, or share a helper. | No. | As strict, by reading. The change of the day moves from `AssumeUsage` into the test's argument, and the new test of a wrong wall clock covers it at a start. |

## The other changes after b21284bf

A model that wrote none of these changes read every removed line of a test or checker outside `internal/gateway` and `internal/link`, up to 6e3198f2.

| Commit | Change | Was the old test wrong? | As strict? |
| --- | --- | --- | --- |
| 99b3fc6e | A lag is excused for 5 s from the start of a gateway's impairment. | Yes. It knew only the scenario's events, and the manual allows 3 s beyond the lag limit. | Yes, outside those 5 s. With devices that never leave a late gateway planted, seed 15003002 still fails P2. |
| 99b3fc6e | A sample that describes readings of one time in several lanes counts for the lowest priority, not the last written. | Yes, by reading. | Equal in all other cases. In that one, either rule can pick the wrong lane, so an unannounced widening of the higher lane alone would pass. |
| 7b675d8f | The alarm checker takes no lists between two readings whose lists are in reverse order. | Yes, it panicked. | Yes: the range is the same in every other case. |
| 1c138140 | The audit counts a device's silence from the poll that lists it again. | Yes. A site that has lost the device cannot know its earlier silence. | Yes, by reading: a device that stays listed, or stays unlisted, is judged as before. |
| acb3f76d | Seed 14400030 has to pass, and a clear's time must survive a snapshot from the version that stores it. | No. | Stricter |
| d771d6dd, 675098e0, cbb81cf9, 775b1f27 | Seeds 14400162 and 14400301 and an expected failure of two edits have to pass. More seeds and off delays are added. | No. | Stricter. The set-ups that became functions draw the same values. |
| 44037aa6 | A relay delays each direction by 200 ms instead of 100. | No. The round trip from which the tested check runs rose from 100 to 350 ms. | Yes: the test would otherwise miss that check. |
| a646b266 | A result is expected to be `held` instead of `good`, with the same time and value. | No. The product's documented rule has changed. | As exact as before |
| 22c83147 | Equal consecutive losses count once, since a slow channel has its own extent. | No. | The indexes and times are still exact. It missed a loss that is listed twice, until fd7ed5a9 made the count exact again. |
| b289a985 | A test of a rule without a unit, new since b21284bf, becomes an expected failure. | Yes. It asserted the bug. | Stricter |
| 1ee23ee1, 3588df83, 17038feb, 97e1d6b7, 69bfee55, fa4aebc1, 2a00d07a | Set-ups move into functions, calls follow new signatures, lines are wrapped, or a comment is removed. | No. | Yes, by reading |

The new tests of 31 commits ran with their product files at the parent. Those of 22 failed, and so did the tests of db26d099 and c96b43c9 without their fixes. Those of 84e24ef3 and b289a985 are expected failures. The other six need a fix's new names and were not checked.
Tests that need another program or several processes did not run.

## The changes after 6e3198f2

A model that wrote none of these changes read every removed line of a test or checker from 6e3198f2 to 846771ec, and those of 95ea75cd.

| Commit | Change | Was the old test wrong? | As strict? |
| --- | --- | --- | --- |
| 495bf8cb | `TestChangesThatAreAKnownSpacingApartAreSeparateScans` expects the result at 900 ms to be `held` instead of `good`, with the same time and value. | No. That result was right, and `good` under the former rule. The documented rule has changed, and this held result is part of its cost. | As exact as before. It fails with the check of the shortest spacing removed from `isInScan`, and with the new held case of `findMaxQuality` returning `good`. It no longer shows that a separate scan so close to the next one is `good`. |
| fd7ed5a9 | A truncated row's losses are compared without merging equal ones. | Yes. It missed a loss that is listed twice. | Stricter, by reading |
| 95ea75cd | A line is wrapped, and a message is shortened. | No. | Yes, by reading |
