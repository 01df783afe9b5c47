# A standby's start took a slow link above its rate

**Found by:** an independent, model-made audit of recorded replies, which saw 79 and 84 kbps on a link of 69. It has no reproduction of its own.

**Symptom:** 30 simulated devices filled a link of 64 kbps, on a path of 1,000. These are the peaks of 10 s on real processes, one run each:

| Event | Before, kbps | After |
| --- | --- | --- |
| None; a twin dies; it returns; a rollout | 63.7 to 64.1 | 64.1 to 65.1 |
| The standby restarts | 68.1 | 64.7 |
| The active gateway restarts | 69.3 | 64.6 |
| The standby restarts on a backup link of 600 ms | 70.6 | 67.0 |
| A cut to that link, 25 s after the start | 64.2 | 65.7 |
| All twins restart, on that link | 71.7 | 70.4 |

The first row's later figures include the standby's deferred handshakes. Downloads added nothing measurable.

**Cause:** The gateway with the devices leaves 1% of the link or 232 bytes a second, and charges its own handshakes twice. A standby that starts sent three handshakes and
its MTU probes at once, unknown to it. The pacer also forgot any debt above 3 kB, which is less than one round of handshakes.

**Fix:** A gateway without devices sends each first handshake and each MTU probe only once half of that reserve has paid for the last. A gateway with devices keeps a debt of
up to 12 kB for handshakes. One handshake of 2 kB cannot be spread, since it would time out.

**Tests:** `TestStartOfAStandbyExceedsTheRateByAtMostOneHandshake` and `TestHandshakesOfBothGatewaysDelayOtherPackets`.

**Cost:** Below 185 kbps, a new standby gets one more session every 17 s, or every 8 s while none answers. It dials the rest at once when it gets devices. From 1,000 kbps on, no first handshake waits for over 2 s.

**What was left:** [A restart of all twins](handshakes-exceed-link-rate.md), and a standby's trials, which devices with late frames request.
