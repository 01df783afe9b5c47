# `announcements` showed one device's bounds for another

**Found by.** An independent test of the core.

**Symptom.** A row listed two devices with the bounds of the first.

**Cause.** A decision holds only its first announcement, and the table printed that one's changes.

**Fix.** A decision states `changes_differ`, and the table then refers to `--lanes`.

**Tests.** `TestDecisionsShowOnlyBoundsThatAllDevicesShare`.
