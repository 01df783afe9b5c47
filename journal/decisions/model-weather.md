# A model that follows the weather

## Problem

A site's own model has seen only fair weather, and a storm then costs as much as with no model: 64.1 kbps for 100 turbines
at the peak, against 32.8 with a model of a storm. The trainer looked at history every ten minutes, skipped widened rows,
and waited an hour between models. On a full link every stormy turbine is widened, so it had nothing to learn from. After 30
days retention deleted the storm again.

All turbines here are simulated. Rates are for 600 turbines on `front`, whose storm takes 300 s to cross the site, with a
model of `normal` and the leader killed at the peak. Tuning used seed 301 and training seed 7, in `simulate`, on virtual
machines of 8 cores that ran up to three simulations each.

## What to measure

- *Bytes per second of a lane.* Not built. A frame has a checksum and a termination, so the same rows cost several times more
  on a free link, where each frame has one scan. It also needs a remembered baseline, which an imported model lacks.
- *Whether the device has left the model.* Not built. A model of moderate wind stays in use in a storm, and is still far from
  a storm's.
- *The decoder's mean residuals against the model's own* (chosen). Each expert already stores its mean residuals, and each
  decoder its recent ones. The ratio needs no new state, survives a failover, and works for any model.

| Model and weather | Ratio of the tenth most expensive turbine |
| --- | --- |
| Fair model, fair weather | 0.9 to 1.2 (the median is 0.2) |
| Storm model, storm | 0.9 to 1.1 |
| Fair model, storm | 2.0 |

I expected the storm to be at 5. The worn turbines, one in 34, have an expert of their own, and cost half as much as a
stormy one. The threshold of 1.5 lies between the rows. A storm that is cheaper than 1.5 times the worst known weather starts
nothing, and is learned from history an hour later.

**A false alarm.** The first build measured lanes that had sent a keyframe but no row. Their initial residuals gave every
turbine a ratio above the threshold, and the site replaced its model before the front came. A lane now counts from 64 scans on.

## A threshold misses moderate fronts

On a second generator, the threshold of 1.5 was reached three minutes after the front's arrival. That generator is not in the
project, so two other fronts stood in for it: `gradual-front`, and fronts that blend NREL's simulation of 8 m/s into that of 18 m/s.
In the second the ratio never passes 1.3, since the cost grows with the logarithm of the amplitude. Fair weather has up to 1.25
on single devices, and the worn turbines stay near 1.15, so a lower threshold would fire for ever.

Each device now has a cumulative sum test against its own usual ratio. It takes the same seconds for a large rise, and longer
for a small one. Times are from the front's arrival at the first turbine, in `simulate`, one run each, on a busy machine.

| Front | Noticed after: threshold | Cumulative sum | At the gateway after |
| --- | --- | --- | --- |
| 70% of the height, rising in 20 s; 100 turbines | 55 s | 55 s | |
| `gradual-front`; 100 turbines | 194 s | 146 s | 295 s, before models were halved |
| NREL, rising in 30 s; 48 turbines | Never | 63 s | 158 s |
| NREL, rising in 60 s; 60 turbines | Never | 106 s | 217 s, before models were halved |

The first, second and last rows were used for tuning. A site of 100 turbines needs six times as long as one of 600 to have ten in the
front. Nothing was noticed in fair weather (200 turbines for 4 minutes; NREL, 100 turbines) or in a storm that the model knew. Those runs are
too short to give a rate of false alarms, each of which costs a training and a download, at a doubling interval.

On `front` with 600 turbines and 205 kbps, the model was at the gateway after 132 s before models were halved (rows, seed 301), and
after 116 s with both changes (on change, unseen seed 5007): 12 s to notice, 60 to collect, 16 to train and save, 29 to download.
That run missed the minimum on 205 kbps: `high` was fresh for 99.99%, but `normal` complete for 94% and `low` for 87%. The cause was
[traced later](real-process-rates.md#the-first-storm). Separate devices then take it over the LAN, at 26 Mbps in all, which by calculation adds up to 54 s for the last of 600.

In `gradual-front` the first turbines cost five times their usual before they reach the ratio 1, and are not noticed. A test on
the rise alone would also fire in every storm that the model knows.

## How much to collect

Times are from the front's arrival. The site has no regime sample, so half as many calm turbines are sources too.

| Stormy sources, collection, effort | Trained after | At the gateway after | Model | 195 kbps |
| --- | --- | --- | --- | --- |
| No training | | | | Not tried: 260 and 280 fail |
| 10, 60 s, 1 | 81 s | 131 s | 0.51 MB | Met |
| **10, 60 s, 0.25** | 74 s | 123 s | 0.51 MB | Met |
| 10, 40 s, 1 | 60 s | 96 s | 0.35 MB | Fails: `low` is complete for 94% |
| 20, 30 s, 1 | 65 s | 128 s | 0.64 MB | Met |
| 20, 40 s, 0.25 | 63 s | 126 s | 0.65 MB | Met; 185 fails |

A model from another storm fails 185 too, so learning on the way costs 10 kbps at most. Time is not the limit: the earliest model
was the one that failed, presumably for lack of rows. More sources give a larger model, whose download takes back what the
shorter collection has gained. Ten were kept, since they take less of a full link.

The download is the second largest part, 50 s on half of the downlink. Adding the new experts to the old model would forget
nothing, but would double that, so it was not built.

## Sources cost link capacity

On `storm`, whose front takes 6 s, the first build held its sources from the fourth second, into the peak of demand. It failed
335 kbps (`low` complete for 89%), which the same site met without training. The model comes too late for such a storm
anyway. The leader therefore waits 20 s if the weather has reached a quarter of the site at once. The allocator also gives up
the sources before anything else suffers.

## The regime sample

Keeping spans beyond retention would keep their models and rollups too, and make retention a matter of the trainer's choice.
So the trainer makes its own copy, and sends it through the log like a model. Values are rounded to a quarter of the bound and
compressed: 64 runs take 2.1 MB. Coding them with the codec would be smaller, but would add its quantization noise again with
each training.

The next storm, with a model of fair weather and the sample alone (`eval`, 100 turbines, peak with `high` nominal):

| The sample is from | kbps |
| --- | --- |
| No sample | 64.1 |
| The collection at a front, 15 turbines | 34.0 |
| The following training from history | 33.3 |
| A model trained on a storm directly | 32.8 |

These two samples were passed to `eval`'s trainer by a temporary patch; no run lasted through retention.

**The trainer itself forgot.** With the storm in the sample, a test's later model still lacked it in one run of six. Windows move
to the regime whose dynamics predict them best, and weather that differs only in amplitude was spread over all regimes. A window
now pays for moving to a regime of very different activity. A regime with under an eighth of an even share was also dropped,
which is what a rare storm has; 48 windows now suffice. The trained peak stays at 32.8 kbps.

## New bounds

A model's numbers are in units of the bounds. In a test with four of nine bounds changed by factors of 0.5 to 3, the widened
lane costs 9.43 bits per scan without a model, 9.47 with the old model under the new name, and 4.98 with the weights rescaled.
Training again from the sample would also work, but not for an imported model, and takes longer.

## One core for ten sites

A node has one worker. Jobs are ordered by class and then by devices, and a model for new weather cancels a longer job. A second
worker would take a second core in the storm that already loads the node. Lowering the thread's priority was rejected without a
trial: Go's collector stops all goroutines, and would wait for the starved one.

A site's lists share the effort by their devices, with a floor of 0.25, which takes about 6 s. A hundred lists then take about ten
minutes instead of three hours. That is an estimate from the times of single trainings.

## What a model saves

Coding stored rows again would flatter the model, because a suppressed sample is stored as the model's own prediction. The device
already codes its frames with both predictors, so it reports those two sums. They reach shore in spare bits of the gateway's
status.

## Results on seeds that were not used for tuning

Seeds 2011 to 2013 with training seeds 2111 to 2113, at commit 8874b16. Each run on real processes had a machine of 8 cores, and
checked about 360 million values with no violation. The entries count the runs that met the minimum criterion.

| `front`, first storm | `simulate` | `bench` |
| --- | --- | --- |
| Rows, 210 kbps | | 3 of 3 |
| Rows, 200 kbps | 3 of 3 | 0 of 1: `low` is complete for 97% |
| On change, 210 kbps | 3 of 3 | 3 of 3 |

Before the allocator's feasibility test, `bench` met 210 on 2 of 2 with rows, and on 1 of 2 on change; in the other, `high` was
fresh for 99.84%. These, on seed 2011, are from that build too:

- With a full regime sample, as a site that has trained itself has, the model has 0.76 MB and is at the gateway after 153 s.
  210 kbps is met.
- The next `storm`, with a model of fair weather and the sample, meets 194 kbps. A model of a storm meets 194 and fails 188.

`storm` as a first storm meets 342 kbps and fails 335, where it also fails with training off.

Training did not show in `high`'s lag. In `long-storm` on 4 Mbps, the 99th percentile was 466 to 606 ms on three machines that
trained, and 454 to 629 ms on three that had a storm's model. A node with ten sites was not measured.

## Not done

A site-wide refit every second was not built, so a front of 6 s is still coded without a storm model.

A source gives only its longest unbroken stretch at nominal bounds. If the link is too slow for the sources even with all others
at `max_bound`, the allocator gives them up, and the site learns the storm only after backfill.
