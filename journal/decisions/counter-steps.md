# Irregular steps of counters

A summary keeps a counter's first and last value, and the sum of the values before its decreases. That cannot tell a reset
from a dip, a rollover or a wrong reading, and people bill from the result.

| Option | Why not |
| --- | --- |
| Classify each step in the live summary | It changes `Apply`, the digest and the encoding, so it waits for a capability. It also fixes the rule for 25 years. |
| Decode the samples of each window with a decrease | It fails once they have expired. |
| Cover every explanation with the bound | A dip of 0.5 kWh would give a bound of 250,000. |
| Compare a step with the counter's rate | The rate depends on the range of the read, and an idle counter has none. |
| **End a rollup at each fall and each doubling** | Chosen. |

A live summary that can hide such a step is rebuilt from its frames, outside `Apply`, as after a backfill. Files could already hold
several summaries per window. Every irregular step then lies between two summaries, where a read sees both samples, and
[the rule](../../docs/format/history.md#increases) can change without touching stored data. No format changes, and 0.5.0 reads the files.

The limits of a half, 1% and an hour are judgements, and were not fitted to real meters. A reset's bound has the value after it, so
a replaced meter that starts below half of the old total is within its bound.

A step across an edge keeps the value that 0.5.0 gave, and goes into the bound. Interpolating it would make windows add up exactly, with
an invented number.

## What remains

- A meter that reports 0, and then its total again, looks like a counter that has risen. A read in which a counter leaves 0 is repeated with a
  search for its former total, which grows to all statistics. A total that no rollup has is an increase with a small bound.
- A rise by less than a doubling is an increase if it is at most 1% of the value, or at most 100 times the rise before or an earlier step from a rest, and no fall by over 1% takes it back within 32 days of the read's end.
  Up to there, the samples are those of a meter that counts unevenly, so any rule gives both one answer. A bound for each last rise before a rest would make every turbine's stop inexact.
  A smaller fall is a dip, and widens only its own window's bound. `TestLastingErrorValueOfAPlausibleSizeIsNoIncrease` is the expected failure.
- Counters that reset often have wider bounds than before the levels were followed, because their first rises after a reset can be error values. In two days of simulated exact meters, the
  hourly bounds added up to 331 of 11,355 for wind power with hourly resets (1 before), and to 19,421 of 22,863 for quarter-hour steps with hourly resets (12,549 before). Every bound held.
- An unsigned rollover loses what was counted between the last sample and the maximum, as any reset does.
