# The baseline

The first version that runs the main job end to end. Later versions are measured against the tag
`baseline`, commit cf9f703.

## Figures

600 devices for 120 s on 4000 kbps, 300 ms and 1% loss, with 20 subscribers to all 48,000 streams, 2000
point reads a second and a plain HTTP client. Each run wrote 57.6 million readings, checked 1.155 billion
live values and compared all of history. Every violation count was 0, and no stream was widened.

    twinsync bench --workload normal
    twinsync bench --workload storm
    twinsync bench --workload storm-failover
    twinsync bench --trace nrel5mw-spar-turbulent --devices 600 --duration 120s

| | `normal` | `storm` | `storm-failover` | spar trace |
| --- | --- | --- | --- | --- |
| Measured at | 3784a0b | 3784a0b | an earlier commit | 3784a0b |
| Payload, bits per reading | 1.22 | 1.90 | 1.89 | 2.70 |
| Wire, bits per reading | 2.55 | 3.41 | 3.46 | 4.36 |
| Uplink mean / peak, kbps | 1175 / 2723 | 1601 / 3557 | 1610 / 3570 | 2057 / 4061 |
| Downlink mean, kbps | 48 | 32 | 46 | 32 |
| `high` lag p50 / p99 / p99.9 / max, ms | 409 / 767 / 1082 / 1376 | 409 / 585 / 781 / 972 | 403 / 505 / 1238 / 1629 | 405 / 947 / 1132 / 1698 |
| `failover_keyframes` | 0 | 0 | 0 | 0 |
| Replica peak memory, MB | 465 | 468 | 478 | 466 |

The uplink includes the redundancy that spare capacity buys, so it is not what the site needs.

`taskset -c 30,31 twinsync demo --workload storm --duration 120s` kept real time and used 1.75 of the 2
cores. Those cores were not reserved: 13 of its 107 status lines showed stale streams or no answer, and the
worst `high` lag that it showed was 2.3 s. A 30 s storm on the same cores, when the machine was quieter,
showed none, and at most 0.9 s.

## Conditions

One run each, on a 32-vCPU AMD EPYC virtual machine that other builds and simulations kept 30 to 50% CPU
pressure on, so the lag figures are upper limits. With two clusters at once, `storm` reached 2.2 s and
`storm-failover` 1.9 s. With three, all clients fell up to 16 s behind for lack of CPU and disk. Even then
no value was wrong, none was stale without its flag, and no reading was lost.
