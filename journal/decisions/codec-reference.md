# Letting the other lanes depend on `high`

## The problem

`high` already carries the wind, the rotor, the pitch and the tower's motion at nominal bounds, and most other channels follow from
those. As an input to a trained model it takes the widened lanes from 97 to 58 kbps at the storm's peak, which is 17% of the whole
payload, and the nominal ones from 823 to 723 ([codec-trained-model.md](codec-trained-model.md) has the setting). On the spar trace the
gains are 16% and 9%.

Lanes were independent for three reasons: a lost `high` frame must not stall the others, `high` can be shed or restart, and history reads
one lane alone.

## Ordering

| Option | Verdict |
| --- | --- |
| A frame waits on shore for the `high` frames that it names | Not built. The replicated state needs a queue of undecodable frames, with its own limits, snapshots and acknowledgements. |
| **Refer only to scans that shore has acknowledged** | Chosen. Those precede the frame in the log, so nothing ever waits. |

The newest 1.2 to 2 s of a frame then have no reference. A frame has two parts with an expert each, so it gains in proportion to what is
covered, whenever it is requested. With 60 scans per frame:

| | wide, kbps | nominal |
| --- | --- | --- |
| No reference | 97 | 823 |
| The last 11 to 18 scans uncovered | 71 | 766 |
| All covered | 58 | 725 |

So the device leaves the uncovered rows to the next frame, as long as half of the rows remain. That takes up to 2 s from a lag limit of 10.
A lane that sends each row at once is never covered, and so never depends on `high`.

## History

| Option | Verdict |
| --- | --- |
| Read `high`'s spans too | Not built. Retention, repair and every read would have to follow links between spans. |
| Encode the rows again on shore | Not built. It would change the values or cost far more bits. |
| **Store the frame with the scans that it used** | Chosen. Reads, checkpoints and retention need no change. |

The copy has quarter steps, which adds 6% to the variance of the inputs' quantization noise, and takes about a byte
per `high` reading for each lane that refers to it. That is several times a widened frame. A site that is always short of capacity
stores about twice as much for those periods. A body never ends with a zero byte, so an attachment needs no flag in the span.

## Failures

The `high` decoder keeps its last 384 scans in its own state, so snapshots and repairs cover them. The device refers to the newest 192. If
the segment has been replaced or has moved on, the frame is refused, the lane starts a new segment, and no divergence is counted. A shed or
decimated `high` has no scans that match one to one, so the other lanes use their experts without a reference.

A replica whose own copy of those scans was corrupt would refuse a frame that the others accept. So when a frame fails, the twin rebuilds the
`high` decoder from the store too before it tries again.
