# More than five concurrent exports almost stopped

**Found by.** An independent test of the clients. No release had the bug.

**Symptom.** On a loaded machine, eight exports of one token wrote 15 of 906 MiB in 70 s.

**Cause.** A scan yielded its slot after 2 s if another waited. That time included the decode that each pause repeats,
so a slow scan sent one message per decode.

**Fix.** The time slice is removed. A scan yields after each device, or when its client is stalled.

**Tests.** `TestHistoryStreamKeepsItsScanSlotAfterASlowDecode`.

**Cost and limits.** Two tokens together can hold all six scans of a site. Further exports then wait for the end of a device.
