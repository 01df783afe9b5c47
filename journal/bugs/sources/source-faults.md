# Protocol faults of the sources and of the Sparkplug publisher

Independent peers showed the faults below. The five OPC UA tests against node-opcua were also run on the first release,
where all of them fail.

## MQTT: when did a message arrive, and how old was it?

Each message without a timestamp waited for a millisecond of its own, so 1,200 messages a second built a backlog, and a
7 s old value had an age of 0.15 s. Only samples of one channel need distinct milliseconds. With that, and with the time
taken when the packet is read, `twinsync probe` on 120 topics at 10 Hz for 20 s measured 10.0 samples a second on every
channel, and last stamps 0 to 1 ms after sending.

That leaves the wait before the socket. A response to a ping is ordered with the messages, so whatever follows it was
sent after the ping. Paho's clients deliver messages through a queue of their own, which loses that order, and the
3.1.1 client has no hook for pings. The session loop is therefore ours, on Paho's packet codecs, and serves both
versions and the Sparkplug publisher. A delayed message is skipped: stamping it with the last ping's time was considered,
but that dates a value to a time at which another one held. The subscription has QoS 0 unless every message has a
timestamp, because the broker's window for QoS 1 is a queue that no ping passes through.

A bridge forwards a retained message of any age as a live one. Retain As Published keeps its flag, but then every
message of a publisher that always retains has the flag too.

| Rule for a flagged message | Bridged old value | Publisher that always retains |
| --- | --- | --- |
| Take it (the first release) | fresh: wrong | works |
| Skip it | skipped | never works |
| Take it if it differs from one less than 2 s earlier | skipped | works from its second message, if it is fast |

The last is the default, and `retained: live` restores the first.

## OPC UA: three clocks

A source's clock need not be the server's. With a source 30 s behind, each change was placed 1 ms after the last
confirmation, which in the test was 181 ms before the server had the value. A change in this response happened after the
previous response's confirmed time, so a timestamp outside that range is from another clock. The server timestamp was the
obvious substitute, but node-opcua copies the source timestamp into it. The fallback is a per-item offset that puts the
newest change at the publish time.

A late value and a slow clock look the same. The default dates a value by when the server exposed it, which is also what
a confirmation means. `timestamps: source` is the other reading.

`ServerState` is read after each response and before its confirmations are written. Monitoring it would save ten reads a
second, but a suspended server need not sample it.

A constant's age reaches one sampling and two publishing intervals, so even a configured `interval` of 1 s made it stale.
The channel's interval follows the revised values. gopcua has no public way to send one request with a longer timeout,
so a server that revises the publishing interval far upward costs one reconnection.

## Modbus: splitting must be undone, and must not starve

Halving a refused request was permanent, and covered only exceptions 01 to 03. It covers every exception that can depend
on an address, and healthy requests are merged when a failed one succeeds and every 10 s. Exception 01 concerns the
function code and splits nothing.

A gateway answers 0B only after its own timeout. Retrying such an address in every poll would hold all channels at that
timeout's rate, so failing requests get a fifth of the time. In virtual time, with 80 registers, 10 ms a request and 1 s
for 0B, the other channels keep more than 450 of 600 samples a minute. The cost is that the failing address's nearest
neighbour waited 35 s for its first sample while the request was halved. Without the limit that would be about 7 s, but by the same arithmetic 40
dead addresses would silence every channel for 80 s.

## Sparkplug

Eclipse Tahu's `TahuPayloadHandler` clears its aliases only at NBIRTH, and requests a rebirth for a DBIRTH that defines
one again. Dropping aliases would put a name in every metric, and an NBIRTH for each returning turbine is the symptom
itself. A returning device gets new aliases. The test host keeps aliases as that source does; Tahu itself was not run.

A DBIRTH cannot be split, because a second one replaces the first. A device whose DBIRTH exceeds the broker's packet size
is left out with an error, and the rest of the site continues.

## The last row of an input

`WaitUntilSaved` waited for the spool, and backfill could save a row before its lane's live frame was due. With one row
per run, `normal` and `low` had no live value after three of four runs of the test. It also waits until each channel's
latest sample is in a saved live frame.

## A second reading against the protocols

A Modbus address that never answers ended every session at the same request, so the requests behind it were never sent.
The session must still end, because the library reads a frame in two steps and a timeout can fall between them. The
requests therefore outlive the session, and one that times out is halved as after an exception. Retries are delayed only
while other requests succeed: otherwise a server that was down for a minute would stay unread for four timeouts more.
Each retry of a dead address then held the other channels for one `timeout`, a fifth of all time. A second connection
for retries was rejected without a trial: many PLCs take one or two, and some drop the older one. A retry instead gets
one interval or four times the slowest response, every 10 s. An address that is only slow would never pass that, so it
gets the whole timeout once it is isolated, and again after 1, 2, 4 minutes and so on up to an hour. Those attempts, and
the first timeout, still hold the others.

OPC UA's `Good_NoData` has a good severity and no value, and is `no_data`. These were read and left: a Good value with a
limit bit or `Good_LocalOverride` is what the source reports, and stays good. `SemanticsChanged` is ignored, so a server
that changes a node's unit while it runs is not noticed. Reading the MQTT client (retain flags, packet size, keep-alive)
and the Sparkplug publisher (`seq`, `bdSeq`, STATE, rebirth, qualities) found no wrong or falsely fresh value.
