# Field sources: what silence means, and whose clock counts

## The problem

A twin's as-of time advances only with a sample. OPC UA and many MQTT publishers report only changes, so a healthy
constant value would go stale. Repeating the last value on a timer is the usual fix, and it is exactly the silent
wrong value that the product promises never to show: it keeps a dead source fresh.

## Options

| Option | Constant value | Dead source | Verdict |
| --- | --- | --- | --- |
| Write changes only | stale | stale | Safe. Used for MQTT, where the broker cannot vouch for the publisher. |
| Repeat while the connection is open | fresh | fresh until a timeout, 5 s against a lag limit of 2 s | Wrong. |
| Poll with Read | fresh | stale | Misses changes between polls, and sends every value every time. |
| Repeat on each numbered publish response | fresh | stale at once | Chosen for OPC UA. |

The options were decided by argument; only the first and last were built.

A response at server time P shows that the server's last sample, at most one sampling interval old, had not changed.
Confirming at P itself would be wrong whenever the next change carries an earlier source timestamp. We confirm at P
minus the sampling and the publishing interval, which costs a constant channel 200 ms of age by default. A change that
is later still is placed 1 ms after the confirmation, because dropping it would leave the old value live.

gopcua's `Subscription` delivers nothing for a keep-alive (`notifySubscription` iterates over the notification data,
which is empty), so the adapter sends CreateSubscription and Publish itself. That also makes a gap in the sequence
numbers visible. A gap ends the session, which is simpler than Republish and fetches every value again.

## What the real peers showed

- The first version took the time of a keep-alive from `NotificationMessage.PublishTime`, and passed its unit tests.
  node-opcua leaves that field empty in keep-alives (`send_keep_alive_response`), so every session ended after its
  first response. The response header's timestamp is now the fallback, and is always the one used to measure the
  clock, since a message can wait in the server.
- pymodbus refuses a whole request if one address is missing. Requests are halved until the missing point is alone.

## Clocks

A PLC clock that is 30 s behind would make every value stale, and one that is ahead would make old values look fresh or
be refused as future. The adapter measures arrival time minus the response's timestamp and keeps the minimum,
since delay only adds to it. Between 0 and 100 ms it assumes transit and leaves source timestamps untouched.

The first version kept the minimum of the last 5 s, so that it could follow a server clock that steps back. That was a
wrong-value bug: a device that is paused for longer reads one old response, takes its age for a clock step, and stamps
old values as new. The time at which the request was sent tells the two apart, because a response cannot be older than
its request. The minimum is now kept, with 200 ppm allowed for drift, until that lower limit contradicts it. Tests
cover errors of 30 s and ten years, steps in both directions, and a response that is delayed by a minute.

The first plan was to ask the device for its current time and write absolute timestamps. That clock steps when the
device first learns cluster time, and the adapter's rule that a channel's times increase would then have frozen it
after a backward step. Rows are timed on the monotonic clock instead, and `WriteRowSampled` converts them under the
device's lock.

## The device's CPU and memory

With 80 channels at 10 Hz as JSON Lines, `twinsync device` used 2.7% of a core against a target of 2%, half of it in the
kernel. Six devices then ran side by side for 30 s on a busy 32-core machine, three with each setting:

| `GOMAXPROCS` | CPU | Anonymous memory |
| --- | --- | --- |
| 32 | 2.73%, 2.73%, 2.80% | 9.0-9.2 MB |
| 1 | 1.13%, 1.07%, 1.13% | 7.7-8.0 MB |

The command now sets 1. Its resident size was 39-43 MB before this change, of which 29-33 MB are clean pages of the
44 MB binary that holds every command. Only a separate, smaller binary would bring that figure under 30 MB.

## Spreadsheet input

A tool that rewrites a sample file in many ways ran 63 variants of a channel list and 44 of a device file. None was
misread or crashed. One ordinary form was refused, a device file with an extra remarks column; it is now ignored with
a warning. `1.234` is the hard case. The reader learns the file's decimal mark from its cells and refuses a
contradiction, naming both cells, instead of guessing per cell. A guess would be wrong by a factor of 1000 without
any sign of it.

[input-reader.md](input-reader.md) and [source-faults.md](../bugs/sources/source-faults.md) record what replaced this reader, and the
faults that further peers showed. [scan-assembler.md](scan-assembler.md) replaced the confirmations and the clock offset.
