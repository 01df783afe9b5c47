# One channel's wrong clock restarted the delays of its lane

**Found by:** an independent audit under load.

**Symptom:** During overload one channel's timestamps were refused. A rule with a 2 s on delay on a healthy channel of
the same lane stayed `normal` through 40 s of overspeed.

**Cause:** A live frame said that it lacked samples, or left a gap of rows, but not of which channels. Every point of
the lane therefore restarted its delay, and overload held back the backfill that would have raised the alarm. A future
timestamp did the same through `Skip`.

**Fix:** A live frame names the channels with omitted samples (`schema.Omissions`), and only their delays restart. A
skip without a gap of rows, as at the first sample of a slow channel after a restart, restarts none. History still
reports those rows as `pending` for the whole lane until backfill has brought them.

**Options:** Ignoring gaps without a skip needs no new format, but would raise false alarms from stored logs, and a skip
would still affect the whole frame. A frame per channel would split the position of a row. Neither was built.

My first version no longer stated a skip after a future timestamp, and failed seed 100151, in which refused samples follow
a destroyed row. Ending the frame there, as the skip had, did not help. The skip stays, and restarts only the named channels.

**Test:** `TestOmittedSamplesRestartOnlyTheDelaysOfTheirChannel` and `TestFramesNameOnlyTheChannelWithARefusedSample`.

**Cost:** Live segments have codec version 4, so an earlier twin refuses the device. Regular frames have the same size
as before.
