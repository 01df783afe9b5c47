# The upgrade test failed when it ran long

`TestUpgradeFromRelease/27bcaae` sometimes found 16 of 23 raises. No alarm was missed. Three faults of the test met.

| Fault | Evidence | Fix |
| --- | --- | --- |
| The test waits until a lane uses the model, but the third release's adaptive predictor beats the model on its trace. | In 50 s of polling without faults, 27bcaae never used the model, and 00972d6 did from its arrival on. In the test the wait ended by chance, at 43, 57 and 61 s. | The trace has eight more channels, one of them the sum of the others. The wait ended at 15 to 19 s in 57 of 57 runs. |
| The rule is raised four times in 10 s, so it chatters after about 30 s. Its later raises are only in summaries, up to a minute later. | With `--transitions`, all raises were there in 3 of 3 long runs. | The test counts the summaries' raises too, and allows for their interval. |
| The trace ended after 120 s, and the devices with it. | The same three runs then failed on an undetermined alarm. | It lasts 20 minutes. |

A first attempt had fixed only the second fault, and seemed to hang, because each check waited a minute for a summary.

Wider rows had a side effect. The 400 damaged bytes then left one intact row instead of three, and 1 of 19 upgrades from
00972d6 read the first 99 ms of a lost gap as `pending` until the device had reconnected. From reading the code: that
release's losses have times but no positions, so without a later backfill frame nothing says that the time before the
loss had no row. That answer is on the safe side, and it ended with the reconnection. The test again damages as many rows
as before.
