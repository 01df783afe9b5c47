# What the spool knows about rows that it lacks

## Problem

The spool described a missing row in several ways: lost time ranges with two positions each, 8 ranges of refused rows, the
times of 8 restarts, the nonces of earlier starts, and what shore had received before a power loss. Each list had its own
limit, beyond which it forgot entries, and several bugs were a forgotten entry.

## Decision

[Runs and extents](../../docs/format/spool.md#runs-and-extents) replace them. A loss is an extent with indexes. A full
list joins its closest entries, so it loses precision and never a row. The metadata is protobuf; rows keep their encoding.

An extent is written when its rows are, and again in the next file's header. Deriving it from the rows at the time of
the loss cannot work, because damage has then destroyed the timestamps. Intact neighbours only narrow it.

`Spool` is now a log (`rowLog`), the pending and lost rows (`deliveryLedger`) and a `RepeatFilter`. Earlier formats are
translated at `Open`, in one file, and tested on spools that the earlier releases wrote.

## Making an earlier run's sample live

If a slow channel changed during an outage and the device restarted, its value was stale until the next sample.

| Option | Verdict |
| --- | --- |
| Shore makes a backfilled sample live if it is fresh with 65 s added to its age | Built and undone. The age was too low after a source timestamp over 65 s ahead, and an older reading replaced the newest after a step back of the source's clock. Backfill states neither age nor order. |
| **The device reads its latest samples at a start, and sends them live** | Chosen. A row records the lead of its timestamp over cluster time, which gives its age, and the spool knows the order. |

The value still stays stale where the age or the order is unknown: after a change of era or epoch, for a row written before
cluster time was known, after a change of the lane's channels, in a damaged file, or beyond the last 32 MiB of the log.
