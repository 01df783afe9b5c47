# Three answers that are refused instead of wrong

## A watched condition while commits lag

Events are a function of the log, so that all replicas agree, and only an entry can turn a result stale.

| Option | Finding |
| --- | --- |
| Expire results on the node's clock | Watchers on different replicas would get different events. |
| Send the message with `progress.unavailable` | Callers of one site have never had to read that field. |
| Send the late events, and then end the stream | Each reconnection would show the results as current for a moment. |
| End the stream with `unavailable` (chosen) | Every caller handles that already, and the cursor loses nothing. |

A limit on the entry's age alone would let a result outlast its value by that limit. So a result that is 0.3 s past its deadline ends
the watch too. With syncs of 1.1 s on both followers, 182 of 200 evaluations were stale, and the watch stayed false during none.

## Expressions in a condition

Names and units can be any text, so `rate(x)` parses as a channel and `+ 8` as a unit. A list of forbidden operators had missed both.
A stricter parser would refuse real names, and stored rules would no longer load. Instead, text that no selected stream has must be a
plain name or unit, and must not contain a present channel as an operand. A rule for a later device with an unusual name needs
the plan or a wildcard.

## Directions in PromQL

| Option | Finding |
| --- | --- |
| A circular mean in the twin's steps | It covers `avg_over_time` only, and not `avg`, `sum`, deviations, quantiles or subqueries. |
| Refuse all of those for a circular channel | Every angle in degrees is circular by default, so the mean of a pitch would be refused. |
| Refuse if the values span more than half a period (chosen) | That is the rule of windows. A second query, built from the first, finds the span. |

The first version listed the operations that keep a period, and an independent test got 180° through `sum by`, `abs` and a constant in
parentheses. It now lists those that end one.

Only queries with such a statistic of a circular channel pay for the second query. No field of the channel list declares a code, so
nothing can refuse a code's mean; that of a flag is its availability.
