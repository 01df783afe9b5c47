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
Devices with repeated or estimated times were not checked at all. [The rewritten checker](alarm-checker.md) has neither exemption. Its
column is from the evaluation by position. It still cannot demand a raise whose readings a fault has destroyed.

## Changes in the third release

| Commit | Change | Review |
| --- | --- | --- |
| 4995984 | The tests' nodes inherit an ignored SIGHUP, and two waits go. | The systemd units give them the same. It covers only the moment before a process's first instruction. A reload that was dropped would still fail the test, which waits for the rule. |
| 3948cdb | Summaries of chatter are expanded before the checker gets them. The journal's sequence may jump at a restore. | Every transition is still checked. A jump must name the previous sequence, so a missing event still shows. |
| e919db4 | The tests of pending rows state positions. Two expect a lost gap to reach the next sample, and the limit of the state's size rises from 1,500 to 2,000 bytes. | The gaps now match the documented rule, and the state holds 32 ranges for 16. The size is still constant. |
| 4706611 | Replaces the model of the alarm tests, and expects refused readings to be evaluated. | It draws more faults, skips none, and compares each event with a reference that steps by milliseconds. |
| ac25707 | The simulation's drain also waits for reports of losses and for checkpoints. | The old condition could end before a rolled-back device had said that its rows were gone. The timeout is the same, so a report that never comes fails the run. |
| ea4d886, 93f9f3b, e0df2ee | Unit tests of sources, the Prometheus API and the dashboard follow new behaviour. | None is a fault test. They were not reviewed. |
| 2e4931f | The simulation can run the trainer. | It adds an option that is off by default, an assertion and a test. |
| 8753322 | A simulated device learns that its host has restarted after a rollback or a wipe. More seeds and cases. | A real disk is replaced only while its host is down. No check changed. |
| 1a50ed7 | The truth follows writes of several rows. | For single rows it is the same, except that a rebuilt row's time now comes from the scenario and not from the writer. |
