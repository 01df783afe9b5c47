# A dead letter's valid readings were stored a second time

**Found by:** an independent, model-made test of the connectors, on simulated data (`clients-dead-letter-stores-valid-readings-again`). 0.5.0 has it too.

**Symptom:** An edit corrected one channel of a partly invalid MQTT message, and changed the scale of another. That one then had two good values for each past timestamp.

**Cause:** The valid records were written, and the whole message set aside. Its second reading wrote all records, and only an equal value counts as a repeat.

**Fix:** A dead letter lists the channels and timestamps that were written, and they are left out.

**Test:** `TestDeadLetterWritesOnlyTheSamplesThatWereInvalid`.

**Cost:** About 14 bytes per valid sample of such a message. The dead letters of 0.5.0 have no list.
