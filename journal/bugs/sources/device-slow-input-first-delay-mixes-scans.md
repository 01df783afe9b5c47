# The first delay of an input gave good results from its previous value

**Found by:** an independent, model-made test, on simulated data.

**Symptom:** `voltage * current` was good and wrong when `current` was first held up. So was `a - b` with irregular inputs.

**Cause:** An input that was not guessed to be due counted with its newest sample.

**Fix:** A result is good only from settled inputs. Otherwise it is held, and a late change disputes it.

**Test:** `TestFirstLongDelayOfAnIrregularInputGivesNoWrongResult`, `TestLateChangeDisputesHeldResults`, and the oracle of
`TestNoResultContradictsTheOracleUnderDelaysAndRestarts`.

**Cost:** See [the decision](../../decisions/computed-channels.md#settled-or-held).
