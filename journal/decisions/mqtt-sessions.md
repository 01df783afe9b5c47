# MQTT: a persistent session for timestamps, and a clean one for the rest

**Problem.** The device used one clean session with a random ID. A restart of 3 s lost the messages of that time. A backlog
of 180,000 messages left under a quarter in history: a ping's response waited behind the unread messages, the device took
the broker for dead, and the reconnection discarded the rest. But a persistent session queues messages without a
timestamp too, and their time of arrival would make an old value look fresh.

## Options

None of the rejected ones was built.

| Option | Result |
| --- | --- |
| Persistent only if a time is declared | A flat object with a timestamp needs no settings, so the default would still lose messages. |
| One persistent connection, which infers when the queue is empty | A ping does not wait behind the broker's window of unacknowledged messages. The window is not stated, and a broker may pace its queue. No bound on a message's age follows. |
| Open the second connection at the first message that needs it | That message is lost, or the handover repeats some. |
| **Two connections** | Each sample has exactly one path. Both decode every message, and a broker that binds the ID to the user allows only one. Declaring the time removes it, and `probe` declares it. |

Liveness now counts a delivered message as progress, and the read deadline runs only while the client reads. The backlog
case has a timestamp but no declared time, so it exercises both connections.

## Acknowledgement

One background commit at a time syncs the spool, appends the invalid messages and acknowledges, at most every 10 ms.
A message waits until its scan is written. With a window of 20 and 80 topics, the scan cannot complete, so the device
writes it early once the unacknowledged count has reached its maximum and no message has come for 5 ms.

`TestMQTTScanThatExceedsTheBrokersWindowIsComplete`, MQTT 3.1.1, Mosquitto 2.0.20, loopback, a sink without a disk, and a
busy machine:

| Version | Messages a second |
| --- | --- |
| First: the count fell only when the commit had ended, so its maximum exceeded the window (with `-race`, no `set_tcp_nodelay`) | 270 |
| The count falls before the acknowledgement, no `set_tcp_nodelay` | 443 |
| The same with `set_tcp_nodelay true` | 1,786 to 1,809 |

If the disk fails, withholding acknowledgements would stop live values, so rows that shore has saved count as durable. If
rows are lost, the device reconnects without acknowledging. One run of 3,000 messages with a full disk kept all, live. With
a link outage and a kill as well, history had all 3,000, one of them twice, and `lost` gaps between repeated samples.

The device therefore stops reading while shore is out of reach and a probe file of 1 MiB cannot be written. With 3,000
simulated messages at 100 a second, an 8 MiB tmpfs and a kill, one run each, no message was missing:

| Order of the faults | Before | After |
| --- | --- | --- |
| Link, then disk | 533 false `lost` gaps | 4, from the 100 ms for which a probe applies |
| Disk, then link | 65 messages twice, 1 gap | None twice, 161 gaps from the time until the outage is noticed |

The remaining gaps were of rows in transit, which the disk had refused and whose live frames the device gave up after 10 s.
The spool now keeps up to 4 MiB of refused rows in memory. That had been rejected because their digests would outlive a kill,
and make the filter drop the broker's repeats. They need none: the filter also compares stored rows, and those in memory
end with the process. `TestMQTTMessagesInTransitSurviveAFullDiskAndAnOutage` has no gap and no repeat now.

With a kill as well, no exact answer exists. The disk knows that rows were refused, but not which of them shore has saved
or the broker still has. The device takes the repeats, at most one window of the broker, and states the loss as uncertain.

## Invalid messages

They must be acknowledged, or they would fill the window. Their files are named after a hash of the settings, so only a
change of those causes another attempt, one file at a time between live messages: reading all first would overflow the
broker's queue. The clean connection keeps its own copy, because only it knows whether the time of arrival is valid.

A channel's topic and identities are on disk. In memory only, a restart would give the channel to whichever turbine came
first, and the first would be one of the refused messages that are read again.
