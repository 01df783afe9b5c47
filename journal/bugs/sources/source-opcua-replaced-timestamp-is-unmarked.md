# A replaced OPC UA timestamp was not marked

**Found by:** a review of the journal and the documents.

**Symptom:** A change with a timestamp in the future was saved at the time of its exposure, and only the log of the
device said so.

**Cause:** A source had no way to mark a row.

**Fix:** `SetTimesEstimated` puts rows in the spool's ranges of disputed times, so no format changes. It applies to
every replaced timestamp, also with `timestamps: server`.

**Test:** `TestReplacedOPCUATimestampIsMarkedAsEstimated`.

**Cost:** the mark belongs to rows and lasts 5 s, so the device's other channels have it too.
