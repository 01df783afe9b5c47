# A channel without an interval had a certain `lost` gap for a damaged row that lacked it

**Found by:** a model-made review of the design, as the rest of [this bug](slow-channel-has-certain-lost-gap.md). All data is simulated.

**Symptom:** With two topics in turn, damage to a row of one gave the other's channels a certain gap, although they lacked nothing.

**Cause:** An extent lists the channels of all its rows together. Only an interval let shore tell that no sample was due.

**Fix:** An extent also records the channels without an interval that one of its rows lacks. If only some of its rows are missing, the device states the loss of those channels as uncertain, in a second
extent. The protocol is unchanged, and 0.5.0 skips the new field of the spool.

| Option | Why not |
| --- | --- |
| Shore compares the channels' last times | Two topics in turn can be in two lanes, and a single dropout leaves no trace. |
| Every loss without an interval is uncertain | Most channels declare none, and are in every row. |
| A count of samples per channel | It is exact, but each progress record would grow with the channels. |

**Tests:** `TestDamagedRowIsNoCertainLossOfASparseChannelWithoutAnInterval` and `TestLossOfManySparseChannelsIsCompleteAndNeverFalselyCertain`. In six simulated runs of 200 tags without their
intervals, with 1 to 16 damages per device, a stricter checker found 106 to 482 false certain gaps each without the fix, and none with it.

**Cost:** A real loss of such a channel is uncertain too, and spans the time between its samples. Beyond 8 ranges of such channels, their neighbours in the list are uncertain as well. Files that 0.5.0 has written
keep the certain gap.
