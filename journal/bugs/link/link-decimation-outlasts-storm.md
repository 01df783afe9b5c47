# A lane stayed decimated after a storm

**Found by:** an independent test of the link.

**Symptom:** After 20 s of noise, a lane with periodic signals stayed decimated at 3 of 26 kbps, and no device
backfilled.

**Cause:** Only frames calibrated the cost of a step, so the storm's gain stayed in force for the steps that the lane no
longer used. The estimate exceeded the link, and the gateway never tried them. A shed lane's decimated size had the same
fault.

**Fix:** When no frame has measured the next step of restoration for 30 s, the device encodes its rows at that step with
a second encoder and discards the frames. This trial can only lower the estimate, and continues while it does. The gain
of decimated frames decays without frames, as the fixed size does.

**Test:** `TestCostOfTheNextStepFollowsTheEndOfAStorm` and `TestShedLaneStopsReportingADecimatedSizeThatHasEnded`.

**Options and cost:** A degraded lane encodes up to twice. A trial needs at least 256 samples per channel, so a slow
lane recovers later. With simulated sines that need 4 bytes a second, the estimate was 72 without a trial, 14 after one
of fixed length, and 4 with one that continues. Not built: decaying the gains, which would restore and degrade lanes
repeatedly in a steady overload, and sending trial frames, which can occupy the link beyond the lag limit while the
storm lasts.
