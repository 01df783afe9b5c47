# Handshakes after a restart of all twins took a satellite link above its rate

**Found by:** the measurements for [a standby's start](standby-exceeds-link-rate.md). It has no reproduction of its own.

**Symptom:** With 30 simulated devices on real processes, a link of 64 kbps with 600 ms each way carried up to 70.1 kbps for 10 s.

**Cause:** A packet capture showed that the standby's timing, which had been blamed, was the least part.

- Above a round trip of 800 ms, a handshake's last flight is repeated after the dial has returned. Those 0.7 to 1.4 kB were charged to neither the pacer nor the budget.
- One-way frames ignored the pacer's debt, and probes were not added to a debt above 3 kB. Reports of the gateway's time were not paced.
- The other gateway can connect seconds later, or first, and then gets the devices.

**Fix:** All of those bytes are charged. After an outage that has ended its sessions, a gateway leaves 600 bytes a second free for 20 s. Outside an outage, a standby's redials take turns like its first handshakes.

| Change, in order | Peaks of 10 s, kbps | Restarts |
| --- | --- | --- |
| None | 65.7 to 69.1 | 5 |
| Every byte is charged | 63.3 to 68.7 | 10 |
| Also a debt for the other gateway at a takeover; removed | 63.1 to 68.1 | 10 |
| The free rate instead | 61.2 to 64.5 | 10 |

**Tests:** `TestRepetitionsOfTheLastFlightAreCounted`, `TestHandshakesDelayOneWayFrames`, `TestRedialsAfterAnOutageLeaveRoomForTheOtherGateway` and `TestRedialsOfAStandbyExceedTheRateByAtMostOneHandshake`.

**Cost:** For those 20 s a link has 4.8 kbps less, or a tenth if that is less. On 64 kbps, a standby that has one session regains another only every 17 s.
