# The Sparkplug B baseline on the wire

## Problem

`eval` counts Sparkplug payload bytes. That omits MQTT, TCP and IP, and says nothing about lag. The
link emulator relays UDP, so it cannot drop TCP segments, and this kernel has no netem.

## Apparatus

`internal/lab/mqttbaseline` makes two network namespaces with one TUN device each, and carries their
IP packets through the `linkemu.Bottleneck` that our own runs use. So the queue, the losses and the
byte counts are the same code for both. The alternative, VDE's wirefilter, would have been a second
emulator to calibrate, and I did not try it. Edge nodes on one side publish through the kernel's TCP
to Mosquitto 2.0.20 on the other. A subscriber there decodes every payload and checks `seq`.

    go test -tags interop -v ./internal/lab/mqttbaseline -devices 600 -duration 120s -allow-backlog \
        -workload storm -compress -seed 1

The readings are our simulated workloads, and the deadband is the nominal bound. In Sparkplug's
favor: QoS 0, no TLS, no pings, short topics, aliases, 32-bit floats, no data types in `DDATA`, births
not counted, and separate connections for `high` channels. A device publishes `high` channels every
500 ms and the others every 4 s, as `eval` frames them. Compression is DEFLATE for each payload.

## Bytes

At 100 Mbps without loss (`-link-kbps 100000 -loss-percent 0 -other-connections 600`), so without
retransmissions. Seed 1, 57.6 million readings, of which 17.8% (`normal`) and 35.7% (`storm`) are
reported. Uplink figures count from the IP header.

| Workload | Payload, bits per reading | Uplink, bits per reading | Mean kbps | Peak 10 s | Peak 1 s | Downlink kbps |
| --- | --- | --- | --- | --- | --- | --- |
| `normal`, plain | 23.01 | 25.59 | 12,094 | 12,354 | 13,238 | 875 |
| `normal`, compressed | 10.17 | 12.29 | 5,820 | 5,939 | 6,661 | 661 |
| `storm`, plain | 45.87 | 49.15 | 23,402 | 45,822 | 50,471 | 1,144 |
| `storm`, compressed | 19.10 | 21.51 | 10,246 | 18,915 | 20,695 | 783 |

With 40 `high` and 20 other connections the uplink figures were 26.89, 12.40, 51.67 and 21.16. Larger
edge nodes need two-byte aliases, which compression hides. Even `normal`, compressed, exceeds the link.

## Tuning at 4 Mbps, 300 ms and 1% loss

`normal`, compressed, seed 2, one run each. Lag is sampled for each device every 97 ms.

| Congestion control | Connections, `high` + other | Uplink offered, kbps | `high` p50 / p99, ms | `high` under 2 s | Others' p99, s |
| --- | --- | --- | --- | --- | --- |
| CUBIC | 40 + 60 | 4,535 | 1,932 / 13,039 | 52.3% | 65 |
| CUBIC | 40 + 20 | 4,173 | 1,348 / 2,955 | 82.8% | 62 |
| CUBIC | 100 + 20 | 4,170 | 1,260 / 2,733 | 88.7% | 67 |
| CUBIC, intervals of 1 s and 8 s | 100 + 20 | 4,099 | 1,448 / 2,935 | 92.2% | 52 |
| CUBIC | 600 + 20 | 4,176 | 1,197 / 2,881 | 96.2% | 67 |
| CUBIC | 200 + 14 | 4,122 | 1,202 / 2,593 | 94.4% | 59 |
| CUBIC | 100 + 10 | 4,072 | 1,191 / 2,543 | 93.0% | 68 |
| **CUBIC** | **100 + 4** | 3,878 | 756 / 1,880 | 99.3% | 63 |
| BBR | 10 + 4 | 4,565 | 2,371 / 9,495 | 29.7% | 87 |
| BBR | 40 + 20 | 4,614 | 1,899 / 5,791 | 54.2% | 72 |
| BBR | 100 + 4 | 4,369 | 1,211 / 3,863 | 79.9% | 68 |

I expected more connections, and BBR, to help. Both fill the link's queue, and `high` waits in it. The
best setting uses loss as a rate limit: four CUBIC connections cannot quite fill the rest of the link.
A twelfth run, 600 + 600, failed while connecting, probably at the broker's limit on open files.

## Lag with that setting

Seeds 1, 3 and 4; each cell has the range of the three runs. The uplink was offered 3.6 to 4.4 Mbps.

| Workload | `high` p50, s | `high` p99, s | `high` max, s | `high` under 2 s | Others' max, s | Others under 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| `normal`, plain | 0.65-0.77 | 1.5-2.1 | 3.1-5.3 | 98.7-100.0% | 105-106 | 10% |
| `normal`, compressed | 0.67-0.69 | 1.5-1.6 | 3.8-5.3 | 99.8-99.9% | 71-77 | 14-18% |
| `storm`, plain | 4.3-5.0 | 40-41 | 48-52 | 41-42% | 115-116 | 10% |
| `storm`, compressed | 0.9-1.1 | 10.6-12.8 | 15-24 | 78-82% | 89-93 | 14-17% |

The other channels' lag grows for as long as the run lasts. On faster links, `storm`, compressed, seed 1,
with 200 `high` and 100 or 200 other connections, not tuned further:

| Link, Mbps | 8 | 12 | 16 | 20 |
| --- | --- | --- | --- | --- |
| `high` under 2 s | 79.4% | 90.2% | 91.2% | 100.0% |
| Others under 10 s | 47.7% | 60.9% | 93.2% | 100.0% |

With these settings its nominal link rate is between 16 and 20 Mbps, without any failover.

## Limits of the comparison

- A host cannot tell an unchanged device from a late one, and this lag counts both. On the lossless
  100 Mbps link, `high` lag was 0.6 s at p50, 0.9 to 1.1 s at p99 and 2.8 s at most. That is the floor.
- An edge node that falls behind queues everything, so that the record stays within the deadband. One
  that dropped old samples, or widened its deadband, would have less lag and a weaker guarantee.
- The connection counts were tuned on `normal`. The `high` interval was never below 500 ms; a shorter
  one would lower the floor and add headers to a link that is already full.
- The runs shared a busy machine, and were not interleaved with runs of twinsync.
