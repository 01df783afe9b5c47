# Training without an operator

## Problem

The model matters most in a storm, which is a small share of history. Shore must find those rows among 30 days of frames
without decoding them, stay within one core, and not train again for nothing: each model costs 0.87 MB of downlink.

## Where

The leader trains, because Raft already makes it unique. A follower would need a lease, and has the same decoding load.
The trainer's state is a log command, so any replica shows it and a successor sees it. A successor that finds `running`
waits one survey interval: if a training ever exhausted a node's memory, it would otherwise end all three in turn.

## Which rows

The span index has each span's times, rows and number of 4 kB chunks, which gives its cost without decoding.

- *Bytes per row* was the first choice. A decimated row is expensive in any weather, and a source with a timestamp per
  channel has many cheap rows per scan. *Bytes per second* has neither fault.
- *Whole spans as runs* would give 20 runs of 6,000 scans. To cover many devices, runs are windows
  of 1,000 scans on a fixed grid, which also keeps them from overlapping. The index counts rows and not scans, so one span
  is decoded to measure the scan rate.
- A run ends at its first widened or pending sample. A storm that overloaded the link is therefore used only after
  backfill. Its backfill spans hold nothing but storm, so they rank first.

The survey covers 64 devices, which bounds it at about 800,000 index entries.

## When

| Rule | Reason |
| --- | --- |
| One hour before the first model | Ten turbines then have more scans than the trainer uses. The hour is also limited by the site's traffic time, so old timestamps cannot shorten it. |
| The peak cost has risen by 10% | New weather. Spans that the model coded are cheaper, so this errs toward keeping the model. |
| History has grown fourfold | At most 5 trainings in 30 days. |
| Under a quarter of the lanes use a model that is a day old | The machines have changed. |

These rules alone left two weaknesses: a site's first storm met a model of fair weather, and so did the first storm after
retention had deleted the last. [model-weather.md](model-weather.md) removes both.

## Result

24 simulated turbines, 15 minutes of recurring storms (seed 41), the default effort. Measured with `eval` on 30 turbines of
seed 42, scaled to 600, as the payload of the busiest second with `high` nominal and the rest at `max_bound`:

| Model | kbps |
| --- | --- |
| None | 511 |
| Trained by the site from its stored history | 309 |
| `--training-seed 41` | 307 |

The training took 91 s of CPU time, and the heap peaked at 592 MB, garbage included. The limit of 10 million samples sets
that peak. The trainer could use 32 million, which was not tried, since it would take about three times the memory.
