# The unit of a threshold

## Problem

`power > 3000` compared bare numbers. A turbine that reports MW was false at 4 MW, in a condition and in an alarm rule. The
worst case is not a mixed site but a change: a job or a rule that is right when it starts, and one device that changes its unit later.

## Options

These were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Convert between units | Units are free text, and a wrong conversion is a wrong answer. |
| Use the unit of most streams | It flips in the middle of a rollout, and says nothing for a single stream. |
| Refuse mixed units, and nothing else | One changed device would end the protection of all others, with no way to keep it. |
| An optional unit after the threshold (chosen) | Streams in another unit are undetermined, and the others go on. |

Without a unit, a request that meets two is refused and a watch ends, with both in the message. A rule has no caller to
tell, so it keeps the unit of the first stream that it meets. A stream without a unit agrees with any condition that states none.

Guards and leases are not checked. They claim nothing about a value, so a guard in the wrong unit only costs bits, and
`guard add 'SITE/*/tower_*'` over several units is ordinary use.
