# A retained input was forgotten after an edit, or with a resolution

**Found by:** a second independent, model-made test of this area's fixes, on simulated data
(`second-device-list-edit-forgets-slow-input`).

**Symptom:** After a restart, a rule on a retained state had `no_data` once the list was edited, or with
`time_resolution` (`second-device-resolution-forgets-slow-input`).

**Cause:** The repeats were kept only for the present list's inputs, and a source with a resolution dropped them before
the sender.

**Fix:** They are kept for every channel, and across edits. With a resolution, the source writes a repeat of the newest
sample at its stored time.

**Test:** `TestRepeatedSampleOfASlowInputCountsAfterARestart`,
`TestRepeatOfTheNewestSampleReachesTheSinkAtItsStoredTime`.

**Cost:** None.
