# Restarts after a restore were taken for a rollback

**Found by.** An independent audit of recorded replies under faults, on real processes with simulated readings.

**Symptom.** A clean restart from before the backup read `lost`, although the device's disk had no fault.

**Cause.** After a restore, a device lists the newest start that shore knows. Each further start that shore had not
accepted then displaced the second element of that list, and soon that start. Shore gave the rows a new lineage.

**Fix.** The first half of the list is never displaced, and a restore fills only that half.

**Tests.** `TestCrashLoopAfterARestoreKeepsListingTheNewestStartOfShore`.
