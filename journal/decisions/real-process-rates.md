# Why real processes missed the link rates of virtual time

All data is simulated: 600 trained turbines in `storm` with the leader killed. Figures are single runs. [Performance](../../docs/performance.md#link-rates) has the final ones.

## The problem

`simulate` met survival on 64 kbps, and `bench` missed it on 80. The harnesses differed. `bench` puts the model into the devices' caches, and
writes rows 0.5 s after the last registration, when 62 kB were still queued on 64 kbps. In `simulate` the devices downloaded the model first, and the
uplink drained meanwhile. `simulate` now starts as `bench` does, and then failed in the same way. `bench` is unchanged.

## The start

The criterion allows `normal` and `low` a mean of 1,200 ms of staleness. Seed 4011, in virtual time:

| Change | Gain on 64 kbps |
| --- | --- |
| The channel list precedes the queued registrations | It had waited behind 45 kB of them. 272 were repeated, the list was sent twice, and all 1,800 lanes named the model in a second frame. In a run of 14 s, `high` was stale for 1,848 ms, and now for 11. The others: 4,962 ms. |
| `normal` and `low` of a new device send no empty keyframe on a full link; a confirmed registration waits 1 s for its answer (measured together) | 844 ms. All empty keyframes had preceded all first rows, so every lane became live last. |

Not built:

- Sending the empty keyframes before the remaining registrations, or waiting for an idle link. Either would only postpone the start of the measurement.
- Postponing the two checkpoints of each new device, 15 kB. [An earlier attempt](decimated-forecasts.md#the-start) left a hole without a gap.
- A shorter name for the model in a keyframe, which would save up to 10 kB and change the format.

The start still takes most of the allowance, so two cases that an idle start meets are missed:

| Virtual time | Stale ms of `high`; of the others | Survival |
| --- | --- | --- |
| 64 kbps, seeds 4011 and 4014 | 0; 844 and 14; 1,061 | Met |
| 64 kbps with 600 ms each way, seed 4012 | 0; 1,425 | Missed |
| 72 kbps on change, seed 4013 | 108; 2,556 | Missed |

**A mistake.** I shortened my first runs with `--duration`, which also moves the storm's front into the start. They suggested that 88 kbps was the limit.

## Devices that write late

Real device hosts write 0.2 to 1 s late at times, which virtual time does not model. The allocator took that for a delay of the sources. Beyond about 0.2 s a
repair no longer fits `high`'s lag limit, so it reserved parity for 10 s: 30% of `high`'s rate, at the storm's peak.

| Change | Evidence from real processes, seed 6011 |
| --- | --- |
| A source's delay counts once it has lasted 1.5 to 3 s | On 195 kbps, `normal` and `low` were complete for 85 and 76% before, and for 92 and 87% after. The devices were 0.6 and 0.2 s late, so the runs do not isolate the gain. In the second the demand itself exceeded the link at the peak. |
| Parity sheds no lane while most repairs are in time | On 64 kbps, parity had starved the other lanes for 9 s at the peak. Its gain alone was not measured. |

## The first storm

On change, `front` missed the minimum on 205 kbps, which 23608a3 meets in virtual time with the same seed, 5007. There were two causes.

**The new model's hash.** Devices that share a cache adopt a model at once, and 8 bytes of hash nearly doubled each `high` frame for 0.6 s. The allocator
applied that size error to `high`'s rate too, a rule that had been added for 64 kbps. It decimated the other lanes for 13 s and widened `high`, although
widening them had been enough. The rule now decides only the decimation of `high`, and in the same run the model arrives with no decimation.

**Held flags.** That run still decimates at the storm's peak. [The flags](held-and-disputed.md#what-the-flag-costs) add 7% there, or 15 kbps for 600
turbines. They stay, because without them a held value passes for a measured one.

    twinsync eval --workload storm --devices 40 --seed 6011 --training-seed 6111 --training-effort 0.3 --no-baselines \
      --high-interval 600ms --widen-at 40s --delivery DELIVERY

| Peak kbps with `high` nominal and the others at `max_bound` | As rows | On change |
| --- | --- | --- |
| 23608a3 | 13.9 | 13.9 |
| Now | 13.8 | 14.9 |
