# An OPC UA subscription outlives the connection and the process

## Problem

After any broken connection, reload or missing sequence number, the device created a new session. The server still had
the queued samples, and the old session counted toward its limit. A request was divided only after
`BadTooManyOperations`, so the Read of 500 constants ended every session on a server with a limit of 32 KiB. Items
beyond a server's limit stayed `no_data`.

## Options

| Option | Result |
| --- | --- |
| gopcua's automatic reconnection | Not built. It restores only the library's own subscriptions, which hide the keep-alives that confirm held values. |
| gopcua's client, with `DetachSession` and `ActivateSession` | Not built. Its `Session` is opaque, so it cannot outlive the process. The client hides the connection's size limits and `MaxRequestMessageSize`. |
| An own session on gopcua's secure channel | Chosen. `CreateSession` and `ActivateSession` take about 70 lines; all cryptography stays in the library. |

A reload could hand the session over in memory. A file, `opcua/session.json`, also serves a restart and a crash, so it is
the only mechanism. A stop leaves the session open. Closing it and transferring the subscription later would free the
session at once, but a server need not support the transfer, and node-opcua refuses it to an anonymous user without
security.

What each part gains by itself:

| Part | Without it |
| --- | --- |
| Reactivation | Every queued sample is lost, and a server with one session refuses the device until the old one expires. |
| Republish | The message in flight is lost. |
| Transfer | The queues are lost when the session has ended before its subscription. |
| A Read of the items that stay silent | A new process never learns a constant, and a change in a lost message is never replaced. |
| A queue of one minute instead of 100 samples | A tag at 10 Hz overflows after 10 s. |

## Hazards

- A restarted server reuses subscription IDs, and asyncua's tokens are a counter. A blind transfer could take the
  subscription of another turbine with the same user, and store its values. The client therefore compares
  `ServerStatus.StartTime`, and its handles are random, so a foreign notification matches no item.
- A queue of one value sets no overflow bit, and asyncua's queues never do. A queue that is full after a reconnection
  counts as an overflow. That can count a loss where the queue was exactly sufficient.
- The Read of a silent item can overtake a queued notification. Its result is used only after a further complete round of
  Publish requests has had nothing for the item.
- gopcua applies the server's receive buffer size to its own receiving, and the send buffer size to its sending. The
  client wraps the socket anew with the right sizes.
- One oversized variable would halve the size of every later Read down to one node. An operation that fails alone gets a
  bad status, and leaves the limit as it was.

## Arrays and structures

An `IndexRange` would cost a monitored item per element, which a small PLC lacks, and cannot select a field. The client
monitors the whole variable once and selects members itself. The path has its own column, because a string node ID can
contain any character; Siemens's contain brackets. A change of one element restamps all. For the others that would look
like a cyclic source, and they would go stale when the array rests, so it is no notification for them.

## Measurements

Against node-opcua 2.182.2 on loopback, with `maxSessions` 1 and a simulated counter at 10 Hz, one run each:

| Fault | Missing values | Counted losses |
| --- | --- | --- |
| Connection refused for 50 s | 0 of 653 | 0 |
| Connection silent for 15 s | 0 of 232 | 0 |
| Five times SIGKILL, and 2 s until the start | 0 of 382 | 0 |
| Connection refused for 75 s | 156, as a gap | 2 |

2,000 tags at `interval: 100ms`, on a server with 1,000 items, 250 per subscription, 100 nodes per Read and messages of
16 KiB, were all fresh in ten of ten checks. The device took 15% of a core and 88 MB, and the server 44%.

## Acknowledgement after the sync

At first a message was acknowledged with the next Publish request, so a crash lost the scans in assembly. The device now
notes the sequence numbers twice a second, waits until the assembler has written the changes before that moment, syncs, and
then acknowledges. A new process therefore gets up to a second of samples again.

| Way to skip them | Result |
| --- | --- |
| A file with each item's last written timestamp | Not built. It is exact under any clock, but a crash between the row and the file repeats rows, and a sync of both doubles the cost. |
| Each channel's newest time in the spool | Not built. It would drop an unwritten late change. |
| The spool's stored rows, by value and time | Looked up by the new process's clock, it missed repeats while that clock was wrong. With a clock one hour behind, it also took a new change for an equal sample of an hour earlier, and dropped it. |
| **The same, at the server's timestamp plus the offset that the earlier process used** | Chosen. The offset is written before its first row, and only when it moves by a quarter of a scan, so a right clock costs one write. |

`TestKilledDeviceLosesAndRepeatsNoChange` kills the device nine times, three of them without a gateway. It found three more
faults:

- node-opcua sends a value again after a reconnection. That copy restarted the item, so the republished original became an
  initial value, and 1 or 2 of 755 changes had no sample.
- The repeat filter ignored provisional rows. Runs without cluster time then overlapped, and their estimated times moved by
  up to 303 ms: 151 to 201 of about 1,100 changes were not at their time.
- A timestamp from before the process's start was rounded up.

A republished change also precedes the spool's newest held number, so it must be recognized before it can dispute that.

A change that repeats its timestamp used to get the time of its response. After a recovery that made a backlog fresh, so it
now gets the earliest possible time if the response is overdue.
