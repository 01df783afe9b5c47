# A paused device accepted future timestamps

**Found by.** A reading of the code.

**Symptom.** After a pause of a minute, and until the next timely heartbeat, a timestamp a minute ahead was accepted.
Right ones were then backward.

**Cause.** The wait of a heartbeat counted twice: in the compensated bounds of cluster time, and in `maxDelay`.

**Fix.** `maxDelay` leaves out the part that the bounds include.

**Tests.** `TestHeartbeatThatWaitedDuringAPauseAdmitsNoFutureTimestamp`.
