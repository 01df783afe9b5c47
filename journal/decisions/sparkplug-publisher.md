# The Sparkplug B publisher

## Problem

A twin value ages by itself: every reader computes its staleness. A Sparkplug host does the opposite.
It treats the last value as current until a message says otherwise. So every way in which a value
can turn stale must become a message, including the ways in which the publisher receives nothing.

## Decisions

**Staleness is polled, not derived from events.** Age, shedding and the loss of all replicas change
no sample. Every 100 ms the publisher asks the client library for each of the 48,000 values, and
publishes the changes of quality. Per-metric deadlines would be cheaper, but would be a second
implementation of staleness. Polling and `--newest-only` output together cost 0.24 cores, so I kept it.
A value is marked 200 ms early, so that the message arrives before the age limit.

**No second deadband.** It would add to the bound. Only a sample with the same number, bound and
quality is suppressed. Floats are `Double` for the same reason: rounding to 32 bits can leave the bound.

**`Quality` and `Bound` are sent when they are not the default, and once more on their return.**
A host might either keep or reset a missing property. This rule is right under
both, and the test host checks both readings on every metric. By the encoding, always sending both
would more than double a metric's size.

**No queue.** Births and staleness come from the current state. A write that takes 1 s, or a ping
that takes 2 s, closes the connection, and the will marks everything stale. A queue would keep old
values good at the host while their stale marks wait behind them.

**A changed channel list gives `DDEATH` and then a whole `NBIRTH`**, at most every 5 s. The
specification adds metrics through a new `NBIRTH`, and the death marks removed metrics as stale.

**Every changed sample by default.** Both modes were built and both stay, since a host's capacity
decides. I rejected a free publishing interval: with 10 s, a host would hold a 10 s old value as good.

## Measurements

`go test -tags interop ./internal/consumer/sparkplug -run '^$' -bench Site -benchtime 1x`, with
`-duration 20s` or `-workload storm -duration 110s`: a demo of 600 simulated turbines at 4 Mbps, the
publisher as a process, Mosquitto 2.0.20 with TLS, and one subscriber. The modes alternate. Lag is the
subscriber's clock minus the newest timestamp of each device's `high` metrics, every 97 ms, so it
includes the link. The machine (32 AMD EPYC cores) was shared, with a CPU pressure of 20 to 60%.

| Workload | Mode | Metrics/s | MB/s | Publisher cores | Lag p50 / p99 / max, ms |
| --- | --- | --- | --- | --- | --- |
| `normal` | every sample | 346,720 | 8.3 | 0.41 | 420 / 508 / 604 |
| `normal` | every sample | 347,937 | 8.3 | 0.45 | 413 / 538 / 589 |
| `normal` | every sample | 346,953 | 8.3 | 0.44 | 413 / 499 / 539 |
| `normal` | `--newest-only` | 101,967 | 2.5 | 0.24 | 478 / 598 / 695 |
| `normal` | `--newest-only` | 95,712 | 2.3 | 0.24 | 454 / 557 / 593 |
| `normal` | `--newest-only` | 97,509 | 2.4 | 0.25 | 495 / 581 / 623 |
| `storm` | every sample | 412,818 | 9.8 | 0.46 | 423 / 565 / 683 |
| `storm` | `--newest-only` | 125,564 | 3.0 | 0.25 | 499 / 649 / 837 |

In all runs every number in `DDATA` was within its `Bound` of the regenerated reading, `seq` had no
gap, and no metric turned stale. `--newest-only` sends 3.5 times fewer metrics for about 60 ms more lag.

Faults, by hand, with 10 devices:

| Fault | Until the host is told |
| --- | --- |
| Publisher killed | `NDEATH` after 9 ms |
| All replicas paused | `DDEATH` after 2.06 s; `DBIRTH` 0.16 s after they resume |
| Publisher paused, three times | `NDEATH` after 8.7, 6.4 and 8.8 s |

## Wrong guesses

- I expected the will of a paused publisher after 3 s, 1.5 keep-alive periods. Mosquitto took up to 9 s.
  No edge node can prevent that, so I added the `Heartbeat` metric, on which a host can raise an alarm.
- The specification says that `DDATA` should not repeat the data type. `sparkplug-payload` 1.0.3 selects
  the value by that field, and returns null without it. We send it: 2 bytes per metric.
- That package returned our `Int64` -5 as 18446744073709551611. It does the same with its own encoding
  of -5, whose value bytes equal ours, so the test script converts the sign.
- The first version indexed a row's device by its number only. One update can hold a device's new
  channel list and the last rows of its old one, which would have been published under other
  channels' aliases. I found it by reading the client; `TestRowOfReplacedDeviceIsDropped` covers it.

## Normative statements checked

I read stored copies from `eclipse-sparkplug/sparkplug`: parts of the payload and operational behavior
chapters, and the TCK's `Requirements.java`. The last two are drafts from before the 3.0.0 release.
They order `STATE` messages by `bdSeq`; the release orders them by `timestamp`, which I implemented from
memory. Statements marked * were read only as quotations in other projects. Neither the TCK nor
Ignition was run. IDs are given without `tck-id-`.

| Statements | How they are met |
| --- | --- |
| `payloads-sequence-num-always-included`, `-incrementing`, `payloads-nbirth-seq`, `payloads-dbirth-seq-inc` | The test host checks every message. |
| `payloads-nbirth-timestamp`, `payloads-dbirth-timestamp`, `payloads-name-birth-data-requirement` | Payloads and metrics always have timestamps. |
| `payloads-nbirth-bdseq`, `-bdseq-repeat`, `message-flow-edge-node-birth-publish-nbirth-payload-bdSeq`, `topics-nbirth-bdseq-increment`* | `Int64`, from 0, one more for each `CONNECT`; tested with Mosquitto. |
| `payloads-nbirth-rebirth-req`, `operational-behavior-data-commands-ncmd-rebirth-name`, `-value`, `-rebirth-action-1` to `-3` | Boolean false without an alias; a request gives all births with the same `bdSeq`. |
| `payloads-nbirth-qos`, `-retain`, `payloads-dbirth-qos`, `-retain` | QoS 0, not retained; checked by the subscriber. |
| `message-flow-edge-node-birth-publish-will-message-qos`, `-will-retained` | The will has QoS 1 and is not retained. |
| `operational-behavior-edge-node-intentional-disconnect-ndeath`, `-packet`, `payloads-ndeath-will-message-publisher-disconnect-mqtt50`* | `NDEATH`, then `DISCONNECT` with reason 0x04; the test sees both deaths. |
| `message-flow-edge-node-birth-publish-phid-wait`, `-wait-id`, `-wait-online`, `-phid-offline` | Tested with Mosquitto, including an outdated offline message. |
| `message-flow-device-birth-publish-nbirth-wait`, `payloads-dbirth-order` | The births of live devices follow `NBIRTH` before any data. A device that becomes live later is born then. |
| `operational-behavior-device-ddeath` | Sent when every metric is stale. |
| `payloads-alias-uniqueness`, `-alias-birth-requirement`, `-alias-data-cmd-requirement` | Checked by the test host. `bdSeq` and `Node Control/Rebirth` have no alias. |
| `payloads-metric-datatype-req`, `-not-req` | The first is met. The second, a SHOULD NOT, is not; see above. |
| `payloads-propertyset-keys-array-size`, `-quality-value-type`, `-quality-value-value`, `payloads-metric-propertyvalue-type-req` | `Int32` 0, 192 or 500; confirmed by `sparkplug-payload`. |
| `topic-structure-namespace-valid-group-id`* and its equivalents for nodes and devices | A group with `+`, `#` or `/` is refused; other names are escaped. |
| `message-flow-device-dcmd-subscribe` | Does not apply: no device has outputs. |
