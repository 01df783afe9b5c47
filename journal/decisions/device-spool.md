# What the spool records as saved

## Problem

A reading can miss shore, or reach it at a wider bound, in six ways: an outage, shedding, widening,
a rejected segment, a refused timestamp and a restart. Six recovery paths would mean six ways to
forget a reading. The record of what is saved must also survive power loss without a second sync.

## Decision

The spool keeps one set of *pending* row indexes per lane. A write adds to it. Only two things remove
from it: a saved frame at nominal bounds, and a reported loss. The sender keeps a second set, *in
flight*. Backfill is the difference. A failure path only has to remove rows from *in flight*, and one
that forgets to delays backfill visibly instead of losing data.

The pending sets are a record in the log itself, written before each sync. The record describes only
rows before it, so any prefix of the log is consistent.

## Options considered, not built

| Option | Why not |
| --- | --- |
| Shore tells the device which ranges it has | Costs downlink for 600 devices at each restart, and adds replicated state. The device already sees every acknowledgement. |
| A separate progress file, replaced atomically | Two more syncs a second. After a power loss it can describe rows that the log lost, whose indexes the next run reuses: backfill would be skipped. |
| Saved ranges instead of pending ranges | Limiting the size of a saved set means dropping ranges and tracking a floor. A pending set is limited by filling its narrowest gap, which can only repeat rows. |
| Retention by timestamps or file times | A clock step of ten years would delete the spool. Retention counts running time. |
| Truncating at the first bad record | One flipped bit would cost up to 1 MiB, 150 s of readings. With a marker and an index in each record it costs one row (`TestDamageCostsOnlyTheRecordsThatItTouches`). |

## Wrong guesses that tests found

- A resuming lane skipped the latest samples that were no longer pending. But backfill can save a
  sample of a shed lane, and backfill makes nothing live: a channel with a 5 s interval stayed 13 s
  old. Liveness now has its own watermark (`sentEnd`).
- A backfill segment was closed after 20 s without a frame. The gateway grants 8 kB to one device at a
  time, so with 600 devices a turn can come less often than that, and every grant would have paid for
  learning the predictors again. A segment now closes only when nothing is pending. This one was found
  by reading the gateway's code, and has a test.
- A creation time of 0 stood for "header damaged", so the first file never expired.
- The public count of pending backfill left out the rows in flight, so a caller that waited for 0
  stopped a round trip early.

## Result

In the deterministic simulation (30 simulated devices, `normal`, 200 kbps, which is 4 Mbps per 600), a
one-hour outage was fully backfilled within 10 minutes of the link's return, with live traffic
running, and every reading was in history at its nominal bound.

Saved files were later kept for a restored twin (`epochs.md`), and disk faults got an end mark
(`spool-durability.md`).
