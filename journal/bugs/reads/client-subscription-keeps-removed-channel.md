# A subscription kept a removed channel as fresh

**Found by.** An independent test of the clients.

**Symptom.** After the only selected channel of a device was renamed, the Go subscription held its old value as fresh.

**Cause.** The feed described a new channel list only if it still had a selected channel.

**Fix.** The message names such a device in `removed_devices`. It also names, in `expired_streams`, each stream whose
value the new list invalidates, which unpacked subscribers could not tell.

**Tests.** `TestDeviceWithoutASelectedChannelLeavesTheSubscription`.
