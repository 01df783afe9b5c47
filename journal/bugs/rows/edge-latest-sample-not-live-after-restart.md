# A superseded value stayed fresh after a restart in an outage

**Found by.** An independent test of devices.

**Symptom.** A channel with an interval of an hour changed from 0 to 1 during an outage, and the device was reloaded.
History had both samples, but the live value stayed 0 and fresh.

**Cause.** A start knows only its own latest samples, and backfill makes no value live.

**Fix.** When shore saves a later sample that contradicts a fresh value, that value's age becomes unknown, so it is
stale until the next live sample. This applies to channels whose stale limit exceeds twice their lane's lag limit.
Faster ones are sampled again, or stale, within that time.

**Options.** Making the newer sample live would be better, and is still open. The spool does not store its age, which a
caller's timestamp does not bound. A live frame also has the scope of its own run, so history would hold the sample
twice.

**Tests.** `TestValueIsStaleOnceBackfillContradictsIt`.

**Cost and limits.** The newer sample is in history only. Subscribers compute ages themselves, so a message names
the stream in `expired_streams`.
