# History layout: frames, checkpoints and what a snapshot holds

All figures are from simulated `storm` data on a shared 32-core AMD EPYC machine, with the first
range-coded codec (commit b04355a; about 200 bytes of decoder state per stream).

## Problem

History must hold 480,000 readings a second, be written again harmlessly after a restart (entries
since the last snapshot are applied twice), and give one stream's last hour in under 100 ms. Frames
cost 1.5 bits per reading, but decode only in order and only a whole lane at a time.

Decoded columns were not built. A reconstructed value is a prediction plus a quantized residual, not
a point on a grid, so a column is close to 64 bits per reading or needs a second codec on the apply path.

## Span length

A span is the frames between two decoder checkpoints. Three alternating runs each of
`GOMAXPROCS=8 go test -bench 'RecordDevice|Repair|ReadHour' -benchtime 20x ./internal/shore/twin`;
the frames alone are 1.55 bits per reading.

| Rows per span | Stored bits per reading | Hour of a `normal` stream | One repair |
| --- | --- | --- | --- |
| 6,000 (chosen) | 2.04 | 72-77 ms | 7.6-8.1 ms |
| 3,000 | 2.25 | 56-59 ms | 4.6-5.0 ms |
| 1,500 | 2.66 | 58-60 ms | 2.1-2.2 ms |

I expected the hour to keep getting faster with shorter spans. It does not: every row of the lane is
decoded either way, and only the partial span at the start is saved. The hour meets its target
because spans decode in parallel (4 goroutines here), so it misses on a 2-core machine. Disk use is
permanent and grows with the codec's state, so the longest span won.

## Buffered frames go into the snapshot

The first plan was to flush buffered frames to Pebble at each snapshot. Snapshot times are local, so
chunk boundaries would differ between replicas, and between a run and its repetition after a crash.
Stale overlapping chunks would remain, and every reader would need to skip them.

Instead a chunk is written when it reaches 4 kB, and the buffers (at most 7 MB for 1,800 lanes) are
part of the snapshot. The Store is then a function of the log. The metamorphic test compares it byte
for byte across parallelism, restarts and local repairs.

The price is that after a restart the Store is ahead of the state. Readers ignore spans and rollups
that the state has not reached. Without that, maintenance could store a rollup that lacks samples
under a fingerprint that later matches.

## A Pebble snapshot is not a stable view

Reads first used `DB.NewSnapshot` (b0428c9). Replicas install a transferred Store with
`IngestAndExcise`, and Pebble's documentation says that an excise removes data from open snapshots.
A read could then have reported saved readings as a gap. The first test of this passed, because the
excise was still queued behind a memtable; with a flush it failed.

`NewEventuallyFileOnlySnapshot` passed the test. But Pebble 2.1.7 panics if an excise finds such a
snapshot that has not yet become file-only (`ingest.go`), and I found nothing that keeps one from
being created during the excise. Reads now clone one open iterator (cd3c31d), which pins memtables
while the read lasts.

## Parking instead of expiry

No message tells the twin that a segment has ended, and each decoder holds kilobytes per stream. A
short expiry would reject slow backfill, which then restarts and pays for learning again. Since a
decoder can be rebuilt from the Store, which the repair needs anyway, an idle segment gives up its
decoder after 20 s but can continue for 10 minutes.

## Retention and clock steps

`cluster time - retention` deletes everything when two replicas' clocks step ten years ahead. The
horizon is therefore the cluster time of one retention period of uptime ago, where one entry adds at
most a minute of uptime. `TestRetentionNeverDeletesInsideItsWindow` includes the step.
