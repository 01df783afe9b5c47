# Library and protocol assumptions

The code was written against each library's API, and its tests pass. Neither shows that the library
promises what the code relies on. I listed each such assumption and read the library's source at the
version in `go.mod`. For OPC UA I read excerpts of Parts 1 and 4 of the specification where a row names them. I did not
open the Modbus specification: those rows rest on the library's source and on the tests against pymodbus.

## What was wrong

**A backup could lack its history and still verify.** An export read the store through a Pebble snapshot.
`NewSnapshot` documents one exception to its point-in-time view: an excise. A follower that falls behind
installs its leader's snapshot with `IngestAndExcise`, and a backup that was being read from it then found
the rest of the store empty. It ended normally, with valid checksums. History reads had met the same
exception ([history-layout.md](history-layout.md)), but the fix had not reached the other user of
`NewSnapshot`. `TestExportIsCompleteAfterAnInstall` exported 0 of 2 pairs before the change. The export now
holds one iterator. That pins the tables of that moment on disk until the export ends. Failing the export
at an install would pin nothing, but would fail a backup just when the cluster is in trouble.

**DTLS keys were never updated.** Sessions have no lifetime, and pion treats the usage limits as advisory.
RFC 8446, section 5.5, allows 2^24.5 records of 16 KiB per AES-GCM key, which a full 4 Mbps link sends in
nine days. Each end now updates its sending key every 2^23 records. I expected writes to stall until the
update was acknowledged. They do not: over the emulated 300 ms link, ten datagrams around an update took
301 to 303 ms each.

**A rename was taken to be durable.** `atomicfile` synced the file but not its directory, so a power loss
could undo a backup or a revocation that had been reported as written. No test covers this sync.

**A string node ID may contain a semicolon.** `nsu=URI;s=A;B` was refused, because it was validated
without its namespace, and gopcua splits at the first semicolon.

## etcd Raft 3.7.0

| Assumption | Source | Verdict |
| --- | --- | --- |
| Votes and acknowledgements wait for the fsync if the responses of `MsgStorageAppend` do. | `Config.AsyncStorageWrites` | Holds. Appends stay in order behind a snapshot install, as it requires. |
| A pre-vote response may skip that wait. | `Step`: a pre-vote changes neither term nor vote | Safe, but it departs from the documented contract. Check it at an upgrade. |
| A new commit index alone needs no fsync. | `MustSync` | Holds. |
| ReadIndex waits until the leader has committed in its term. | `stepLeader` | Not for a single voter, which answers at once from a commit index that a restart can lower. `Barrier` refuses a site with one voter, so no read is affected. |
| A follower ignores a ReadIndex response of an earlier term. | `Step` | Holds. The one-round-trip read depends on it. |
| A follower that is never ticked refuses pre-votes until `ForgetLeader`. | `inLease` in `Step` | Holds: its `electionElapsed` stays 0. |
| A heartbeat commits without checking the log. | `handleHeartbeat` | Holds, so `checkHeartbeat` is needed after a rollback. |
| A replica does not campaign with an unapplied membership change. | `hup` | Holds; `findSuccessor` allows for it. |
| `Entries` returns at least one entry, in a slice that Raft may append to. | `Storage` | Holds: the slice is new. |

## Pebble 2.1.7

| Assumption | Source | Verdict |
| --- | --- | --- |
| A synced batch also makes earlier unsynced ones durable. | One write-ahead log; a rotation in `db.go` syncs the old file | Holds. An empty batch skips the sync (`commitPipeline.Commit`), but `Seal` always writes the clock record. |
| A failed commit is not reported as durable. | `applyInternal` calls `Fatalf` and would continue | Holds only because `OnFatal` never returns. |
| Ingested tables and the ingest are durable when it returns. | `fileBufferedWritable.Finish`, `directWrite` | Holds; a test cuts the power after it. |
| A snapshot is a stable view. | `NewSnapshot`, `Excise` | **Wrong**; fixed. |
| An open iterator keeps its view across an excise. | `Excise` | Holds. |

## pion DTLS 4.0.5

| Assumption | Source | Verdict |
| --- | --- | --- |
| With `InsecureSkipVerify`, both ends still call `VerifyPeerCertificate`, and the peer's signature is verified. | `verifyPeerIdentity`, `protected_flight.go` | Holds. |
| 8192 bytes hold any record that `Read` returns. | `defaultReceiveBufferSize` | Holds. |
| An error from `Read` means that the session has ended. | `classifyTransportError`, `classifyReadAlert` | Not quite: warning alerts and socket errors are returned too. Closing the session then costs a handshake and no data. A test shows that damaged records and a plaintext alert do not end it. |
| A session survives an outage of any length. | `reconstructSequenceNumber` | Only while fewer than 32,768 records in a row are lost. After that the direction is silent, and the gateway dials again after 3 s of silence. |
| Keys need no care. | `TrafficGeneration.Seal` | **Wrong**; fixed. |

## OPC UA and gopcua 0.9.6

| Assumption | Source | Verdict |
| --- | --- | --- |
| A keep-alive carries the next sequence number, and a gap shows a lost message. | Part 1, 6.11; Part 4, 5.14.1.1 | Holds. |
| A keep-alive means that no notification is waiting. | Part 4, 5.14.1.1 | Holds. It says nothing about the server's own source; [sources.md](../../docs/sources.md) states that limit. |
| The default monitored item has no filter, so no deadband is requested. | `NewMonitoredItemCreateRequestWithDefaults` | Holds. |
| A bad service result is an error of `Send`. | `uasc/secure_channel.go` | Holds. |
| An omitted status is Good, an omitted value is nil, and a null time is the zero `time.Time`. | `DataValue.decode`, `Buffer.ReadTime` | Holds. |
| The top two bits of a status are its severity. | `ua/status_gen.go` | Holds. |
| The server keeps the requested publishing interval and keep-alive count. | `CreateSubscriptionResponse` | The margins use the revised values, but the request timeout does not. A server that raises them beyond `source.timeout` causes reconnections and stale values, never wrong ones. |

## simonvetter/modbus 1.6.4

| Assumption | Source | Verdict |
| --- | --- | --- |
| A request may read 125 registers or 2000 bits. | `readRegisters`, `readBools` | Holds. The limit of 123 is for writes. |
| A late response cannot be taken for the next one. | `tcpTransport.readResponse` | No: the IDs start anew on each connection, so the device [has its own client](../bugs/sources/source-modbus-late-response-answers-other-request.md). |
| A response has the requested length and unit ID. | `readRegisters`, `executeRequest` | Holds. |
| Addresses go on the wire unchanged, from 0. | `readRegisters` | Holds. |
| `source.timeout` limits a connection attempt. | `Open` | No: that is always 5 s. The manual claims it for requests only. |
