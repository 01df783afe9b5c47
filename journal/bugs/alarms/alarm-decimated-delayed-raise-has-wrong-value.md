# A raise between decimated samples had the value of the earlier one

**Found by:** an independent test of alarms, and again by rule-edit seed 42000027.

**Symptom:** The alarm showed 65.0 ± 0.1 for a time at which the reading was 80. In the seed, an edit's raise was corrected
to the right time with 250.3 ± 0.16, while the reading was 350.9. That was first taken for a wrong time after the rollback
of a disk, which plays no part.

**Cause:** If the on delay ends between two decimated samples, the guards prove the raise, but not its value.

**Failed fix:** Backfill corrected a value that its own reading contradicted. Until then the value stayed wrong, and for good
if the rows were lost. The checker compared only the values of corrections, so it saw this only when one carried it.

**Fix:** Such a raise has no value until backfill supplies one. The checker compares the value of every raise.

**Tests:** `TestBackfillCorrectsTheValueOfARaiseBetweenDecimatedSamples`,
`TestEditsRaiseTakesNoValueFromADecimatedSampleBeforeTheDelaysEnd`.

**Cost:** One more event for such a raise, and its first notification has no value. Stating the earlier sample with its own
time was not built: every present client would show it as the value at the raise.
