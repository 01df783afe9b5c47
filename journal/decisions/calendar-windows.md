# Calendar windows and their pages

An analyst could not close a month: windows started at multiples of their length since 1970, so days were those of UTC, and 31
days of 13 turbines exceeded the limit of one reply.

## Boundaries

A read now takes a list of boundaries, so rollups know nothing of zones. Lengths up to an hour count elapsed time. On the wall
clock, the repeated hour of autumn would have made one window of 70 minutes, and lost six others. Longer ones follow the wall
clock, so that a shift starts at 06:00 all year.

A boundary in Nepal (+05:45) divides a rollup. Decoding the whole range for that would take a month of frames, so only the divided
rollup is decoded. The seeded simulation checks such a grid against the samples.

The default origin stays 1970, and not `--from`, because released programs depend on aligned windows.

## Pages

The first plan was one stream at a time, as for samples. A lane is decoded as a whole, so that would decode it once per channel.
A page therefore has whole devices, or consecutive windows of all selected channels of one. Its size is limited by the windows,
the rollups and the time to decode, whichever is reached first.

One simulated device with 1,004 channels and 26 days of backfilled samples, 3.8 million windows, at a load of 110 on 32 cores:

| Export | Time | The client's CPU |
| --- | --- | --- |
| Parquet, while the rollups are rebuilt | 125 s | 4.3 s |
| Parquet again | 55 s | 4.4 s |
| CSV | 43 s | 14.4 s |

The client takes 1.1 µs a window with packed columns. The twin takes about 10 µs, on one core for one device, and is the limit.
