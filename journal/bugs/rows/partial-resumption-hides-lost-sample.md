# A slow channel's dropped reading read as `no_data`

**Found by.** An independent audit of recorded replies under faults, on real processes with simulated readings.

**Symptom.** A full spool dropped a row with a sample of a 3 s channel. The lane's other channels read `lost`, and this
one `no_data`.

**Cause.** A channel without a sample in the frame that resumes a lane counts as having had none. But a short request
split the resumed samples among frames, and a rejected segment then lost all but the first. The cause was inferred from
the recorded history.

**Fix.** A lane resumes in one frame where it fits. Otherwise each frame but the last states that it lacks samples, and
shore leaves the other channels' gaps open.

**Tests.** `TestLaneResumesInOneFrameThatCoversTheLastRow`, `TestFrameStatesThatFurtherResumedSamplesFollow`,
`TestChannelThatAPartialResumptionOmitsCanLackSamples`.
