# A rollout succeeded although nobody was paged

**Found by:** an independent, model-made test that followed the manual.

**Symptom.** After `alertmanagers` was added to the plan, `rollout` exited 0 and `status` was clean, but no twin posted an alarm.

**Cause.** A URL can hold a password, so the setting is only in each twin's own file. Nothing told a running twin that its file was outdated.

**Fix.** The twins' manifest has a hash of each planned URL without its password, and a twin whose file lacks one differs from the plan. A new
key in the settings was rejected, because 0.5.0 refuses unknown ones, and ignores unknown fields of a manifest.

**Test.** `TestTwinReportsAPlannedAlertmanagerUntilItsFileHasIt`.
