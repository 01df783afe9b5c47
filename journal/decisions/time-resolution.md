# Where a time resolution lives

## The problem

A source that stamps each tag separately pays for every stamp's jitter, and widening does not shrink that cost. With
independent times in `storm-random-times`, a reading costs 8.3 bits at nominal bounds and 7.4 at `max_bound`. With a
resolution of 50 ms it costs 1.29 and 0.32 (`eval --delivery on-change`, 4 simulated turbines, seed 11). Moving a
timestamp without saying so breaks P1, so every reader must see the resolution, and age must include it.

## Options

These were decided by argument.

| Question | Option | Verdict |
| --- | --- | --- |
| Where is it stated? | In each frame's parameters | It needs a codec version, and every stored sample and rollup would have to carry it. |
| | In the channel list | Chosen. History already finds each sample's channel list, so invariant 11 holds with one more comparison. A list without a resolution keeps its encoding and hash. A model is trained anew when the resolution changes. |
| What does it promise? | The reading is at or after as-of | Age would be right by itself. But the row's time could not continue the previous period whenever one tag is early, and a regular time is what costs no bits. |
| | The reading is within it on either side | Chosen. |
| Who adds it to age? | Each reader of an origin: values, packed rows, conditions, alarms, the clients | Five places, and a released client would underestimate. |
| | The device, in the frame's `ClockErrorMs` | Chosen. That field already means "sampled no earlier than", so one line covers every reader. |
| What does a change do to history and windows? | One series with the coarsest resolution | It would take precision from samples that have it. |
| | A new series | Chosen, as for a unit. Alarms keep their state, because the numbers are still comparable. |

A value outlives a change of its channel list. Under a finer resolution it would claim a precision that it does not have,
so it loses its number until the next sample, as it does under another unit.

The resolution is not subtracted from the time that the gateway plans with. On a full link a `high` value is therefore
flagged stale that much earlier, although it arrives in time.

## The advice in fleet health

`probe` and fleet health say what a resolution would save. Counting the range coder's bits for timestamps would have been
cheaper, but it misses what split scans cost in presence flags and frames, and cannot name a resolution. So the device
encodes 30 s of its scans as they are, and again through the assembler with up to four resolutions.

The first version advised 10 ms, for a saving of 56%, to a source with one timestamp per scan. It had encoded samples that
were written one by one without merging their rows first, which the device does.
