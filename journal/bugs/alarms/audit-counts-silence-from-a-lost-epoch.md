# The audit reported silent devices without an alarm

**Found by.** `audit -seed 72 -devices 16 -profiles wipes,rollbacks,damage,power -duration 90s`, in three of six runs. All data is simulated.

**Symptom.** After all twins had started empty, in a fade, devices had been "silent" for 49 s and had no `device` alarm.

**Cause.** The checker. A log of each of its requests showed the empty start at 50 s, and the devices' first registration at 82.4 s, within the minute that they have. It
reported them from 86.5 s on, because it counted from their last value before the wipe. Those that stayed silent had their alarm at 90.5 s: 2 s until they were stale, and 6 s of delay.

**Fix.** The check of a device begins again when the site lists it again, as at the start of a run.

**Cost.** None in the product.
