# Timestamps per channel

## The problem

Version 1 coded rows. A source that stamps each tag separately turns one scan of 80 channels into about 35 sparse rows.
Every row paid for its time and its pattern of absent channels, and the filters' lags counted rows, so a channel's seven
"previous changes" were all zero. The same readings cost 2.4 to 5 times as much.

## Options

| Option | Verdict |
| --- | --- |
| Round timestamps to the scan | Refused: times are exact. |
| Code each channel as its own series | Not built. It loses the inputs from other channels, which are 38% of the spar trace's bits. |
| Let the device hold back an incomplete scan | Not built. It adds a scan of lag, and the device cannot know that a scan is incomplete. |
| **Group rows into scans inside the codec** | Chosen. Callers still pass and get rows. |

A scan ends when a channel repeats. That alone keeps a wrong phase for ever if a segment starts in mid-scan, and a slow
channel with the earliest offset would join the previous scan. So a scan is cut at its largest pause, if that is more than
half of its span. My first version measured that span from the frame's start, which with random times would have cut a
continued scan after one or two rows; it uses the scan's first sample.

A frame can end inside a scan. The encoder then sends the largest offset that the frame includes, which predicts who is
present, and the next frame continues the scan without advancing the predictors. A continued scan stays with the predictor
that started it, so a change of predictor never meets half a scan.

Rows that arrive out of order or with equal times are sorted and joined by `MergeRows`, unless that would reorder one
channel's samples or the frame has row tags. It is not inside `Encode`, because row tags name rows by position.

## Predicting times

- With independent jitter per scan, the difference between two times has more entropy than the jitter: 2.66 against 2 bits
  for 0 to 3 ms. A least squares line through the last 64 scans removes most of that. It is worse than "previous plus
  interval" for a regular clock with rare steps, so the lane uses whichever has had the shorter errors.
- A channel's offset is the last one that occurred twice, or its mean if four of the last eight missed. The mean alone would
  take 100 scans to follow a step.
- The encoder is free to choose a scan's reference time. It takes the samples' median, or the prediction if their scatter
  does not contradict it, so that random times do not pay for a reference time too.

## Results

Simulated storm, seed 302, 60 turbines, `high` in frames of 0.8 s and the others of 6 s. The peak is the busiest 10 s, scaled
to 600 turbines, with checksums.

| Timestamps | Nominal, bits per reading | Peak with the others at `max_bound`, kbps | The same trained: bits; kbps |
| --- | --- | --- | --- |
| One per scan | 1.178 | 390 | 0.927; 212 |
| Fixed offsets of 10 to 50 ms, 0 to 3 ms of jitter per scan | 1.287 (1.09 times) | 446 (1.14) | 1.043 (1.13); 272 (1.28) |
| Uniform in the scan: 6.64 bits of entropy | 8.180 | 3,837 | 7.998; 3,689 |

The trained peak misses 1.2 because the jitter's 2 bits are paid once per lane: 36 of those 60 kbps. A lane that refers to
`high` could take the time from there, but stored frames would then need the times too. Random times cost 0.36 bits above
their entropy plus the aligned cost.

A referenced frame later did take its scans' intervals from `high`, if they match those more often than each other, and the attachment
holds them. With seed 303 the trained peak then was 233 against 197 kbps aligned (1.18), where it had been 277 against 213 (1.30).

A node-opcua server with 30 such tags, read by the production source, cost 15,880 bits against 15,272 for the same samples with
one time per scan with a jitter that the tags shared. That test bypassed the device's frames; [scan-assembler.md](scan-assembler.md) has the real cost.

## Slow channels and decimation

After a scan without a sample, a channel's last seven changes move up by one row. Its base inputs are then its own samples,
while the code that version 1 shares stays bit for bit the same.

Decimated frames get a second adaptive predictor, whose scale starts from the channel's recent spread. Starting its weight on
the deviation at -0.3 instead of 0, so that it predicts towards the recent mean, gained 1 to 2%; -0.5 lost that again. At the
storm's peak, without checksums, `high` at `max_bound` with one row per 0.8 s needs 38 kbps, and the others with one per 6 s
need 27. A trained expert needs 32 and 26, and later in the storm 21 and 12 against 25 and 17.

## Exact floats and framing

Version 1 sent a float32 as the difference of two float64 bit patterns. Version 2 has a float32 format, codes the sign apart,
predicts the bit length from the channel's mean, and predicts the change from the previous one where that has been closer. On the
spar trace rounded to float32, with all bounds 0, the cost fell from 57.6 to 21.2 bits; `delta_zstd` needs 30.0.

A test with noise rounded to two decimals cost 12.1 bits instead of 9. The cause was -0, which no decimal format held, and which
sent the channel to the float64 format for 16 samples. Exports contain "-0.00" often. A decimal 0 has a sign flag for that.

The checksum follows the range code instead of ending it, and trailing zeros are dropped. That changes no recording by more than
0.002 bits except the pump's (6.47 to 6.24), but lets a transport combine checksums. They are 3.04 of the pump's 6.24 bits, and
15 kbps at the storm's peak. The price is that a wrong body nearly always decodes without an error.
