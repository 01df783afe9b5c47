# A guard was `applied` while the live value straddled it

**Found by:** an independent test of alarms.

**Symptom:** `guard list` promised a decisive value, and the value was not.

**Cause:** The lane's newest frame had the guard, but no sample of the channel.

**Fix:** The guard is pending while the live value straddles it.

**Test:** `TestGuardIsPendingWhileAnEarlierValueStraddlesIt`.

**Cost:** Such a guard stays pending until the channel's next sample.
