# Backlogs that made other lanes stale

All data is simulated.

## A collapse is worse than a link that was always thin

600 cold turbines in a storm, from 4 Mbps to 64 kbps with 600 ms each way, 100 ms of jitter and loss in bursts of 2; seed 1.

The gateway learns of a collapse after 1.4 s. By then it had sent 170 kB of single-row frames, mostly checksums. An encoded frame never
changes, so they needed 21 s of the new link, and `high` lagged by 14 s. Two faults made that last:

- Shed lanes were restored only while no deadline was tight. The old frames of `normal` and `low` kept one tight, so half of `high`
  stayed shed while the link carried frames of lanes that were shed themselves. Shedding is now undone by the rates alone.
- Reports waited behind `high`. The link counted as stalled, and the standby still assumed 4 Mbps, so its trials took seconds of
  the link. A report now precedes `high` after 1.5 s.

| | Encoded backlog | Worst lag of `high` before the storm's front |
| --- | --- | --- |
| Before | 168 kB | 14 s |
| With those two fixes | About the same | 14 s. Shed lanes of `high` return: 107 were left at the end, instead of 308. |
| With shared checksums on a free link too (d419680b) | 66 kB | 2.6 s |

Over 70 s, `high` is now 80% fresh after the collapse, and 92% on a link that was always thin. The rest falls into the front, which
does not fit 64 kbps either way. After a collapse the estimate is 10% lower there, and more lanes are shed.

Abandoning the segments was not built. By calculation, the keyframes of all lanes take about as many bytes as the backlog did.

## Unequal lag limits

With limits of 10 and 60 s, `normal` lagged by up to 14.8 s. The open point blamed late decimation. A trace showed that it happened 20
to 30 s *after* the surge: `low` had been restored with a backlog that barely fitted, and became late. Its deadlines then all preceded
those of `normal`, as they do in any overloaded earliest-deadline scheduler.

| Change | Worst lag of `normal`, surges of 20 to 40 s |
| --- | --- |
| Restoring without the tolerance, or testing earlier times too | Still over 10 s; dropped |
| `low`'s longest interval, 61.8 s, is limited to its lag limit, and its deadline counts as at least a quarter of `normal`'s interval away | 10.3 s |
| The same with a half | 8.4 s |

`low` itself is still up to 10 s late after such a surge, flagged stale.

## A large decimated lane

A frame of 30 kB on 64 kbps counted as due at once, so `high` was decimated with each, which freed nothing. Queued frames of other lanes
no longer degrade `high` while the rates fit the link. The trace also showed small lanes at 14 s: they were requested in the same tick
as the large one, and queued behind it. It is now requested a tick later, and they lag by at most 9.7 s.

## Jitter and downloads

A delayed acknowledgement meant a queue from 50 ms on, whatever the jitter. The threshold now includes twice the measured deviation, which
a growing queue does not raise.

An object's rate also grows by a half instead of doubling. On downlinks of 200 to 700 kbps, the overshoot had delayed a directive by over 1.5 s at 3 of
8 rates, and now at none. It still overflows the queue at times. 400 kB take 5.5 s instead of 4.3 on 4 Mbps.
Copies of directives during the overshoot made it worse. The smaller step for directives too was too slow for the largest one.
