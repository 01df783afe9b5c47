# A crash lost the results that waited for an input

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** History had the inputs, and no result for them.

**Cause:** The waiting scans were only in memory, and the source's repeats are skipped.

**Fix:** A start queues the spool's input samples that follow each channel's newest result.

**Test:** `TestResultThatWaitsForALateInputSurvivesACrash`, and the restarts of the oracle.

**Cost:** A device with computed channels reads up to 4 MiB more at its start. Rows from before its first contact with a
gateway, or under another channel list, are not restored.
