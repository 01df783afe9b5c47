# Lowering the survival link rate

600 simulated turbines with a trained model, `storm-failover`, in virtual time. The criterion allows a mean of 120 ms of staleness for
`high`, and 1,200 ms for the others. Most figures are single runs.

## What limits it

Two moments do, and not the storm's plateau. At the start, the first frames of `normal` and `low` take about 65 kB, and at the front
their first decimated frames compete with a `high` that is widened but not yet decimated.

## Each change's gain

| 84 kbps, seed 11; stale ms | `high` | `normal` | `low` |
| --- | --- | --- | --- |
| Before | 68 | 3,317 | 3,239 |
| Event rows apart, time in declared intervals, and the first row's estimate (measured together) | 41 | 1,817 | 1,984 |
| `high` is decimated without a tolerance, and gives up its margin for the reported age while the others have a backlog (together; first 80 s) | 48 | 1,193 | 1,391 |

- **Event rows apart** (codec version 5). A status change in a decimated frame was a scan, which mispredicted every channel's quality,
  twice, and the next time. In a unit test an event now takes 8.3 bits instead of 22.6. Only leading rows with nothing but exact channels
  qualify, so the decoded rows keep their order and no predictor sees them. A lane that is decimated from its start had never seen its full
  rate, and coded times in milliseconds.
- **The first row's estimate** left out its time and its step, a fifth of the frame. From about 112 kbps on, `high` was therefore
  not decimated at the start, and lagged longer than on a slower link: 2.1 s at 115 kbps, against 1.8 at 104. It is now 1.6 to 1.7 s. The
  start-up regression that had been bisected to 6bc5ec53 fits this threshold. At 100 kbps I could not reproduce it with my model.
- **The tolerance** spares `high`'s nominal bounds in a surge that turns out to fit. Once `high` is widened, there is nothing left to spare.
- **Parity.** With 600 ms each way no repair is in time, and a thin link has no room for copies. The exclusive or of 200 ms of blocks
  costs about 30% of `high`. It is used only below 3% loss: with 5% in bursts of 4, it raised `high`'s 98th percentile to 2.4 s.

## Result

The changes were chosen on seed 11. The model is from 48 turbines of another seed. None of this was confirmed on real processes.

| Link; stale ms | `high` | `normal` | `low` | Survives |
| --- | --- | --- | --- | --- |
| 88 kbps, seeds 12, 13 and 14 | 6, 20, 9 | 472, 710, 487 | 488, 773, 475 | Yes |
| 100 kbps, 600 ms each way, seed 11, before the last change | 189 | 761 | 934 | No |
| 108 kbps, 600 ms each way, seed 12 | 148 | 309 | 326 | No |

At 600 ms, `high` exceeded 2 s only in the first seconds, in which its first frames take 2.4 s. On 206 kbps, seed 12 still met the minimum
criterion in its first 85 s.

## What failed, and what was not built

| Idea | Result |
| --- | --- |
| Decimated lanes always use the model | The others gained 240 to 510 ms. But the model's hash then falls into the first frame, and `high` was stale for 233 ms instead of 41. Dropped. |
| Site-wide rounds with implicit devices and times | Not built. The earlier accounting gives at most 6 kbps, and nothing for the start. |
| Parity and longer frames at 300 ms | Not built. By calculation it saves 10 to 13% of `high`, and its values would be flagged stale for part of each frame. |

64 kbps needs first frames of half the size. At about 10 bits a channel they have no prior, and the model has only a center for each.
