# After a restart, the writer was not told of backward timestamps

**Found by:** an independent test of the device.

**Symptom:** A source's clock was an hour behind after the device's restart. All 50 writes returned nil, and none became live.

**Cause:** The device compared a timestamp only with those of its present run.

**Fix:** At the first timestamp that is no later than what earlier runs sent live, it reads each channel's newest time from
the end of the spool. Such a write returns `ErrTimestampBackward`, and `status` counts it. Shore still decides what is live.

**Other options:** The spool's one newest time would warn of every channel that is merely delayed.

**Test:** `TestWriterIsToldOfTimestampsBeforeThoseOfThePreviousRun`.

**Still open:** a channel without a sample in the spool's last 4 MiB gets no warning. Only shore could give that one.
