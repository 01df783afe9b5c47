# As-of times across a restore that sets cluster time back

All data is simulated.

## Problem

A restored twin does not know the as-of times that were served after its backup, so each device keeps its newest live timestamp in
its spool. If that disk is lost too, the twin states the time of the restore as a floor. With twins' clocks behind, that floor was
too low: an as-of time moved back by 8 s. The simulation waived P4 there, on the argument that no disk and no clock knew the time.
But gateways and other devices do. None of 200 seeds needed the waiver, so the tests are fixed scenarios.

## Options

| Option | Verdict |
| --- | --- |
| Start cluster time at the gateways' time | Not built. One site could move the time of all, and a restore could no longer undo a start with clocks ahead. |
| Each gateway remembers each device's newest live timestamp | Not built. It is exact, but a device that starts takes whichever gateway connects first, and a standby has forwarded nothing. |
| Devices state the time in their registrations | Not built. A device with an empty disk is accepted a round trip before the others, which must first change their epoch. |
| **The heartbeat states the time that was set back** | Built. A live segment needs the present era, so the device has that heartbeat first. A standby measures cluster time too. |

The floor applies to disks that the twin knows to be replaced. It also applies to every restarted device that leaves its timestamps
to `Write`, because a copy of a disk that is newer than the backup looks like a restart. It does not apply to other devices with their own
timestamps: after a restore that undoes ten years, one restart would freeze them.

`TestP4HoldsWhenARestoreSetsTimeBackAndADiskIsLost` leaves one witness at a time: a gateway, a running device, another spool, two
wall clocks, and the operator's `--not-before`.

## Limits

- Without any of these, the run is indistinguishable from one in which the twins' clocks are right
  (`TestP4HoldsWhenARestoreSetsTimeBackWithoutAWitness`). A witness that connects only after the first live value comes too late.
  Holding every replaced disk until an operator confirms the time would blind a site after each restore with a site-wide power loss.
- A start with clocks ahead that no gateway has witnessed is the opposite case, and is unchanged. Its values are stale, never wrong.
  Undoing it means moving cluster time back within an epoch, which the journals, leases and retention are ordered by.
