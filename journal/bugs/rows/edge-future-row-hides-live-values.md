# One future timestamp at the start kept all other channels from becoming live

**Found by:** an independent test of the device.

**Symptom:** A short input had one row an hour ahead. The device exited with status 0, and its other channels had no value.

**Cause:** A future sample that was taken before cluster time was known ends the timestamp scope. All latest samples were
then discarded, since a live copy in the new scope would be a second reading.

**Fix:** After the first mapping, a lane sends those samples in a segment of their own scope, and resumes once that is saved.

**Failed attempt:** The first version did not count the samples as sent, and repeated them forever. Two of 200 seeds of
`TestRandomFaults` showed it.

**Test:** `TestFutureSampleAtTheStartLeavesOtherChannelsTheirLiveValues`.

**Cost:** such a start is live one round trip later. A later step of cluster time still discards the latest samples, and
their channels are stale until their next one.
