# The cost of 600 devices on one machine

## Problem

The demo runs 600 devices on two cores with everything else. The first runtime took 0.89 core for them,
of which the codec was 13%. `perf` showed 17% in `fsync`, 15% in the Go runtime's monitor thread
(`sysmon`), 11% in socket writes, 7% in spool writes and 6% in socket reads. When the disk stalled, 600
threads blocked in `fsync`.

The floor is four system calls per device and tick (spool write, socket write, heartbeat read, and the
read that returns `EAGAIN`), 24,000 a second, plus the syncs.

Built in from the start, and not measured separately: a frame leaves from the caller's goroutine through
a socket that never blocks; the last row before a slot sends the frame, so no timer fires; all due lanes
share one write. A row makes three allocations, its three payloads (`BenchmarkWriteAt`).

## Changes

`twinsync demo`, 600 simulated devices in six processes, `GOMAXPROCS=2`, three alternating rounds. Other
work kept the machine's load above 100, so CPU times are inflated and noisy. Context switches are the
steadier figure. Each row includes those above it.

| Change | Device cores | Context switches a second |
| --- | --- | --- |
| Independent syncs at random phases | 1.01, 0.88, 1.15 | 15,800, 16,000, 17,700 |
| A process's syncs in series (ab88e10) | 1.03, 0.91, 0.94 | 12,200, 12,100, 14,600 |
| Raw system calls on the socket (7c9cb0c) | 0.81, 0.86, 0.89 | 10,700, 10,000, 10,100 |
| The simulated devices' longer sync interval | 0.67, 0.72, 0.75 | 5,200, 5,500, 4,800 |

A regular system call wakes `sysmon`, which then polls every 20 µs for a while. Calls that cannot block
do not need it. Syncing in series shows no CPU gain above the noise; it stays because it bounds the
threads.

Also tried, one run each on a quieter machine: no sync at all 0.51 core, syncs in series 0.62, one
`syncfs` per process 0.62. `syncfs` gained nothing over the series and would write out every other
program's dirty pages, so it was dropped.

In the final profile the codec is 17%, the simulated turbines 5%, socket calls 19% and spool writes 9%.
That leaves about 0.5 core outside the codec on the loaded machine, against a goal of 0.4.

One device alone, 80 random-walk channels at 10 Hz for 40 s through the demo's gateway, with default
syncs: 1.1% of a core and a peak of 9.7 MB.

## Leaving a silent gateway

A fixed 300 ms timeout cannot tell a dead gateway from a starved machine, and each needless switch adds a
handshake and resent frames. Before switching, the device checks its socket for unread bytes. The timeout
grows to twice the longest recent silence, and also when the device's own timer fires late.

This reduces needless switches and does not end them. In a 70 s storm on two cores that other work also
used, two stalls of 330-470 ms moved 34 of 600 devices to the standby, and none
moved back. Devices do not return to the preferred gateway by themselves, since a switch
delays a device's frames by up to a round trip.

## The same socket in the gateway

The gateway had a writer goroutine per connection, so each of 6,000 heartbeats a second cost a wake-up. It now
shares the device's non-blocking socket, and the simulated devices and the link emulator run on one thread each.
On an idle machine, a 40 s storm demo on two cores used 1.43, 1.35 and 1.43 cores before and 1.30, 1.38 and 1.39
after, in alternating runs. That is about 3%, and within the spread. On a loaded machine neither change could be
told from noise by itself. I had expected 0.15 core from the socket alone. It stays because it is less code.
