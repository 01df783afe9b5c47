# Degrading by priority when shore is short of CPU

All data is simulated. [The fleet's runs](../measurements/where-time-goes-overload.md) have the results, and
[Link control](../../docs/format/link-control.md#shores-load) has the rules.

## The problem

The link degraded by priority, and shore did not. With 90 sites on twins of one core, where 60 fit, `high` was fresh for 43% of the time, and
with 120 for 8%. No lane gave way. The logs showed what sustained it:

| Step | Evidence, with 90 sites |
| --- | --- |
| Entries wait, and after 1 s no replica is ready. | 90 sites lagged at once. |
| Gateways take the link for down, and devices stop and resume every lane. | 2,826 changes of a link's state; 28% of the readings were backfilled. |
| Replies take over 250 ms, so twins suspect each other. | 165 elections, and 2,624 with 120 sites |
| Devices move to the standby, and register again. | Up to 1,736 moves in a later run |

## What a lane costs

With the level fixed, one twin of 90 sites took 92% of a core at nominal steps, 63% with `normal` and `low` decimated at 7 s, and 58% with both shed.
So CPU time follows frames and samples, widening saves none, and shedding saves little more than decimation. What remains is `high`, readers,
Raft, the link and work per device and second. That floor was my main wrong guess: I had expected a fifth, which is `high`'s share of the readings.

## The signal

| Option | Verdict |
| --- | --- |
| The process's CPU time | Not built. It shows nothing when a hypervisor or a neighbour takes the cores. |
| Each gateway steers by the existing delay from receipt to application | Not built. It needs no new field, but includes disks and distance, has no baseline under a standing queue, and lets one site backfill while another sheds. |
| The delay of entries alone | Not built. All sources scan in the same second, so a healthy twin has a queue in each. |
| The occupancy of `Apply`'s slots, in wall time, for the cheap stages; that and a delay for lanes | Chosen. It rises whatever takes the CPU. It missed a single site, [which cannot fill the slots](../bugs/cluster/overload-level-oscillates.md). |

## The steps, one after another

One run each, of 60 s, on a machine with a load of 40 to 115 from other work. One build gave 82% in one run and 98% in the next, so only the
counts of events in this table are reliable. I did not measure each change alone.

| Change | Load | `high` fresh | What it showed |
| --- | --- | --- | --- |
| A level that rises and falls quickly | 90 sites | 77% | It swung between decimation and shedding every 8 s. Each swing cost two frames and two announcements per lane. 103 elections. |
| A slow fall, and longer frames before shedding | 90 sites | 69% | One stall of 2 s still took all links down: 489 elections, and 1,736 moves. |
| Late replicas keep the link up, and overloaded twins wait 0.5 s longer for each other | 60 sites, three twins on one core | 75% | No election, and no link went down. The floor alone filled the core. |
| A faster rise, and shedding only after a wait | 110 sites, three twins on two cores | 81% | Nearly all stale time was in the first 18 s, when every lane sends its keyframe before any level arrives. |
| The twin holds back the lower classes itself | The same | 79% | No gain at that start. I kept it, because it needs no round trip, and also works with gateways of 0.5.0. Its gain alone is unproven. |
| Entries every 50 ms, and reused buffers of the undo log | The fleet on three cores | From 63% to 99.2% | A job takes at most 16 entries, so a site with 100 a second fell behind whenever a turn took over 160 ms to come round. The undo log took 6% while a peer lagged. Other speed-ups and fewer withheld cores are in this difference too. |

## Choices

- **No widening.** It would cost precision and gain nothing.
- **`high` is decimated last,** after the others are shed, although the link does that earlier. On shore it saves CPU only for sites at 10 Hz, and it makes
  conditions without a guard undetermined. It is never shed: beyond 5 s of lag the link goes down, as before.
- **Two replicas decide.** One twin can be slow for ever, and then must neither degrade lanes nor [stop backfill](../bugs/cluster/overload-one-twin-degrades-its-site.md).
- **No floor for backfill while two twins are overloaded.** Degrading a live lane to make room creates as many pending rows as it sends. A shore
  that stays overloaded fills the spools, like a link below its sustained rate.
- **Backfill's own limiter stays.** It protects the site's `high` lag at 35 ms. It took the delays that other sites cause for its own, which held the
  600-turbine site at a tenth of its link, so its limit now follows the usual delay. That gain is shown only by a test.
- **Live readers are not limited.** Their cost is 1.2 of a twin's 3.9 cores, and clients repeat a slow read on the next twin. Refusing them would make
  fresh values unavailable.

## Costs

- Backfill takes 6 s to reach its full speed.
- A silent twin is replaced 0.5 s later while its peers are overloaded.
- After an overload that delayed entries by over 0.5 s and recurred, lanes can stay decimated for about two minutes.
- Each status of a gateway has one more byte.
