# Path MTU, and NAT rebinding

## The problem

A path that dropped packets above 1,420 bytes kept `high` stale for good, with no log line. Small packets passed, so every
replica looked healthy.

## Decisions

- **One size for the link, not one per replica.** A block must fit any path, because copies and repairs change paths. A path
  with a smaller MTU is found when it becomes the primary.
- **Slices.** A block cannot be formed again: its truncated indexes are safe only because each chunk is in exactly one block.
  One that no longer fits is sent in slices, which the replica joins before the log. Keeping all blocks at 576 bytes would need
  no slices, and cost 6% of the link.
- **No discovery on the downlink.** Everything there fits 576 bytes, and it is almost idle.
- **A black hole is four episodes** of large packets lost and a smaller one received, with no large one received between.
  Counting lost packets would take every outage and every long burst for one.

## What failed

When all packets are large, nothing arrives, so there is no small packet to prove the path alive. The primary fell silent,
traffic moved to the next replica, and the same happened there. `high` waited 4.1 to 4.4 s. Empty packets every 100 ms on all
paths, for a round trip after any silence, made that 2.6 s. With mixed sizes it is 1.7 s.

On real processes with 600 simulated turbines, a step to 1,420 bytes left the lag of `high` at 496 ms and was logged as 1,413.
A step to 576 took it to 2.0 s.

## Connection IDs

An ID of 4 random bytes costs 0.27% of a full packet. A counter would fit in 2, but must then never wrap onto a live session.
Only the replica asks for an ID. It validates a new address before it answers there (RFC 9853), so data is received throughout
and acknowledgements pause for one round trip.

## A smaller MTU looked like a collapse

With 150 simulated turbines, a step to 576 bytes blinded `high` for 15 s. The black hole was detected in time, but the capacity
estimator had seen the same losses. It lowered its rate from 3,960 to 14 kbps, which left 40 kB of encoded frames for a link
that it probed back up by doubling. With 30 turbines the packets are small anyway, so no test had shown it.

A black hole now discards what the estimator has concluded from loss alone; a queue that grew still counts. The worst blind time
is 0.9 s with 150 turbines (4 seeds) and with 600 (2 seeds).
