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
