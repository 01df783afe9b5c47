# Computed channels run on the device

An operator's trial could write none of four ordinary alarm rules, such as "stopped while windy", because a rule compares one
stream with one number.

## Where to evaluate

| Place | Result |
| --- | --- |
| On shore, at read time, with interval arithmetic | Not built. A widened input makes the result undetermined just when a storm makes it matter, and history, guards, backfill and alarms would each need a second kind of stream. |
| In the source's assembler | Not built. The Go package would lack it, and the assembler does not know which samples the device refuses. |
| **In the device's sender, before the row is spooled** | Chosen. The sender already has each channel's newest live sample, and corrects its time with the clock. Everything behind it sees an ordinary channel. |

## The library

`expr` parses the text. `cel-go` was not tried, because it has no `and` and `or`, which is what engineers type. `expr`'s own
machine is not used: it skips the second operand of `and`, so a mean in it would miss samples and `bad and false` could not
be false, and its integers wrap at 63 bits, below a status word's. The syntax tree becomes closures instead.
`BenchmarkEvaluate` takes 0.4 to 0.7 µs per evaluation without an allocation, on a busy machine.

Three things that the parser accepts are refused, because they would silently mean something else: `not a == b`, which is
`(not a) == b`; `a ^ b`, which is a power; and a mean of a direction. It also repeats the middle of `a < b < c`, so 80 nested
comparisons in 500 bytes would take 2^80 steps. The limit is therefore on operations, not only on the text.

## One result per scan

Evaluating each row was the first idea. With a timestamp per tag, it shows the new power beside the old wind for a few
milliseconds of every scan, which raises alarms without a delay. The sender now looks ahead in the scan, and evaluates in the
row of the last input. The first version assumed that an input in a later write cannot be awaited, and corrected the result 1 ms
later. An independent test then fed an ordinary table with a row per tag, and got a false alarm at each step. Results now wait
for the inputs that lack their timestamp, but only once the writer has split a timestamp, and for its first. Waiting always would
give each result with a slower input a row of its own and a scan of delay.

A second test paused a broker, and an OPC UA server, in the middle of a scan. The wait expired, or the server resumed with half
a scan, and `a - b` was good and wrong once. A longer wait only moves the limit, and delays every result with a slower input.
Taking any input of the previous scan for missing gives `no_data` after each sample of a slower one. So an input is missing only
if it was in both previous scans and the writer has paused. That alone still failed 5 runs of 5: a source that merges messages had never
split a timestamp before the pause, so nothing waited. Such an input is therefore awaited too.

## Means

A running sum with subtraction keeps the rounding error of one outlier for ever. The window is a queue of two stacks, which
only adds. `TestRateAndMeanEqualTheirDefinitions` has readings of 1e30 among those below 1.

## Pairing by timestamps

With one batch per MQTT topic, each sample was paired with the other input's newest, and 95% of the results were wrong. Each
output now has a queue per input, and forms its scans from their timestamps. That replaces the separate rules for split and
interrupted scans, whose tests pass unchanged. What remains to decide is whether an input with an empty queue may still deliver.

| Option | Result |
| --- | --- |
| Wait in the source's assembler | Not built. It delays the inputs themselves and their acknowledgements, and covers neither tables nor the Go package. |
| Wait until every input has a later sample | Not built. A state that is reported once in ten minutes would delay each result, and its alarm, that long. |
| Keep the greatest lateness as a watermark | Not built. One old retained message would delay all results for good. |
| **Wait if the input's period says that a sample is due, or if it has recently been out of order** | Chosen. An input that does not come is `no_data`, so the wait only decides between a right result and none. |

An input that is far faster than its `interval` may report by exception, and would block results whenever it comes to rest.
It is therefore awaited only while it arrives out of order or in batches. The first delay of such an input, or of an irregular one, cannot be
told from rest: its results use the previous value, and only the newest is corrected.

## Settled or held

Three rounds of independent, model-made tests each broke the guess of "due", in both directions: wrong good results, and `high`
results that were stale beside fresh inputs.

**No guess can work.** Take `power - setpoint`, with a `high` result and a `normal` setpoint whose last sample is at 12 s. In one run
the setpoint rests until 19 s, and in another its change at 13 s arrives at 19 s. Up to 19 s the device has received the same. The first run
requires a number for 14 s by 16 s, and in the second that number is wrong. So a result is either late, or without a number, or open to a later
correction. Held values already have a flag and a correction for that.

**The rule.** Each input's samples arrive in order. Once it has one at or after a result's time, it is *settled*: its value at that time
is known. A result is good only from settled inputs, and otherwise held, and a late change disputes the held results from its time on. So the waits
no longer decide whether a good result is right, but only how often a held one is disputed. The learned period, the score of regularity, and the
detection of batches, disorder and split scans are gone.

| Option for an unsettled input | Result |
| --- | --- |
| `no_data` at the result's lag limit, and the result in history later | Not built. Each result beside a resting input would have no live number. |
| Held at once | Not built. With one batch per topic, 95% of the live results would be wrong until disputed, and would raise alarms. |
| One fixed wait, then held | Not built. It fails two existing tests, in which an input in lockstep comes 4 and 5 s late and its results must exist. An input that is always 1.2 s late would have each result disputed. |
| **Half the time until the result is stale; until the input is stale if it is in lockstep or has just been late** | Chosen. Both exceptions are observations of the last few scans, and expire. |

The randomized oracle has three inputs with random rates, rests, batches and delays of up to 12 s, four chained outputs, and crashes and clean
restarts. In 12,000 seeds, none of 3.2 million good and 1.2 million undisputed held results differed from it. On the way it found seven
mistakes, all in chains or restarts, such as a reader that took its source's held result after the dispute.

**Cost.** A result with a slower input is held, where it was good. It is later: by 250 ms within that input's `interval`, and otherwise until its next sample, at most 1 s
for `high` and 2 s for the others. The reproductions' `high` results had an age of up to 1.2 s. Such a result has a row of its own. The code
did not shrink, because disputes and the recovery after a crash take what the guesses freed.

Half the remaining time [left the link too little](../bugs/sources/sources-high-result-stale-beside-slow-input.md) at 1 Hz, so those waits
now also end 1 s before the previous result is stale.

**Limit.** Samples with different timestamps that count as one scan are taken as settled up to the scan's end, if they are
[written together, within 25 ms, or in lockstep](../bugs/sources/clients-computed-result-ignores-sample-of-its-own-time.md).
