# What no device could decide while held values had no flag

Superseded by [held values are flagged](../../decisions/held-and-disputed.md).

## A held value and a first late change (J11, W2)

No device can keep both P1 and P2 for a server that stamps only changes. Take two runs of one tag that is 0 from the start.
In the first it stays 0. In the second it becomes 1 at 7 s, which the server learns at 10 s; until then it answers each
Read with 0. Up to 10 s, the device receives the same bytes in both runs, so it sends the same samples. P2 needs a sample
from 8 s or later in the first run, and P1 forbids that sample in the second. The argument holds for any finite wait, since
OPC UA bounds no delay behind a server. A mark would have to be on every held value, and would then say nothing but that
all conditions on constants are undetermined.

`timestamps: source` chooses P1, and the default P2 with a later correction. A server that restamps gives both.
`TestFirstLateChangeContradictsNoLiveSample` stays an expected failure.

`TestScansThroughAsyncua` meets this case if it shares one core with five busy loops. A turbine's updates then waited up to
14 s in asyncua's input while it answered Reads. The samples of history that the test listed as wrong were withdrawals,
which it reads as 0.

The proof needs a server that confirms a value which it later contradicts. One that states the time of its last poll
does not, and is [held only up to that](source-opcua-cached-read-confirms-value.md).

## A change that a sampling server never reports (J12)

Take two runs of a resting tag that becomes 2 at time t. In the second it was 1 from t − d, but the source delivers both
changes at once, and the server samples only the last. The device receives the same bytes in both, for all time, so it cannot
even correct history. P1 forbids each held sample of the last d in the second run. For d above 2 s, P2 needs one in the
first, so no device is right for every d.

`TestRestingTagIsNotHeldOverAFirstUnreportedChange` has d = 100 ms, and that case alone is a trade, not an impossibility.
Never holding the 250 ms before a change would pass it. That breaks the promise of a sample in each scan on every sampling
server, and takes 1.7 times the payload at `max_bound`, so the device does it only for a minute after any jitter.
[The other cases](source-opcua-value-held-over-missed-scan.md) are fixed.

## A late change and the held samples of earlier runs or sessions

A correction does not reach held samples from before a reload or restart of the device. History matches a correction
only within one run, and the spool does not say which samples were held
(`TestLateChangeWithdrawsTheHeldSamplesOfAnEarlierRun`). Nor does it reach an earlier session if the server first repeats
the old value (`TestLateChangeAfterAReconnectionWithdrawsThePreviousSessionsSamples`), or cross a bad status that was late
itself (`TestLateChangeWithdrawsTheSamplesBeforeALateBadStatus`).

24f360b and f32043a tried all three, and were undone. The device read its spool backward, and withdrew the equal numbers
after the change's timestamp. With node-opcua that removed 57 of 57 wrong samples after SIGHUP, SIGTERM and SIGKILL.
An independent test then showed that ordinary faults erased right history:

| Trigger | Right samples that became `no_data` |
| --- | --- |
| After a power cut, a tag is reset by a clock that is 20 s behind | 173 of 244 |
| A value changes without a new timestamp while the device is stopped | All held ones |
| After a reconnection, an unchanged tag is first bad with an old timestamp | 150 of 150 |

A second version required the server to report the held number again before the change, and passed these three. It was
not kept: by its design, a retained value that then changes under a slow clock would still erase history. A timestamp cannot
tell that from a backlog, so a fix must keep the samples and mark them as disputed, which needs a new stored state.

## A tag that has moved since the first connection

Take a server that is fed by writes and restamps its other tags, and a tag with a new value in each scan up to time t. In one
run it is a position that rests from t on. In the other it is a noisy sensor whose driver stops at t. The server gets the
same writes, so its notifications and its answers to Reads are the same for all time. SRC-8 needs fresh samples in the
first run, and P1 forbids them in the second. The device chooses P1, so the tag is stale during its first rest
(`source-opcua-tag-moving-at-connection-stays-stale`). The rest is then saved as `rest_ms`, so that later sessions hold
it (`TestTagThatRestedInAnEarlierSessionIsHeld`).
