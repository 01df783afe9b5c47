# The demo's CPU on two cores

All data is simulated. 600 turbines, on two cores of a 2.1 GHz Xeon whose other cores ran other jobs:

    taskset -c 20,21 twinsync demo --workload storm --seed 5 --duration 120s

`perf` sampled every process for 20 s of the storm, in thousandths of a core. The machine's speed varied by a quarter between runs, so only the two
columns of a pair compare: they ran at the same time. *New* is 1ca2b145.

| | a4617861 | New | 23608a3 | New |
| --- | --- | --- | --- | --- |
| Twins: decoding | 489 | 396 | 312 | 252 |
| The digest | 91 | 22 | 0 | 18 |
| The rest of `Apply` | 246 | 183 | 137 | 138 |
| Log, transport, API, scheduler | 229 | 241 | 166 | 199 |
| Devices: the search for predictors | 161 | 153 | 140 | 148 |
| Other encoding | 199 | 163 | 135 | 109 |
| Session | 145 | 117 | 111 | 100 |
| Spool | 62 | 60 | 48 | 50 |
| LAN with TLS: writes; reads | 49; 41 | 50; 40 | 44; 38 | 44; 40 |
| Generator | 26 | 22 | 19 | 17 |
| Scheduler and the rest | 37 | 33 | 28 | 32 |
| Gateways: LAN writes; reads | 47; 50 | 45; 50 | 43; 54 | 46; 48 |
| Core; the rest | 45; 48 | 46; 50 | 35; 44 | 34; 43 |
| Link emulator and supervisor | 21 | 20 | 17 | 13 |
| **All** | **1,983** | **1,692** | **1,373** | **1,332** |
| Worst `high` lag on the status line, ms | 1,190, and twice no answer | 842 | 542 | 1,126 |

No line showed a stale stream after the first 5 s. In a third pair, an earlier state of the new build took 1,533 against 1,522 of 23608a3, with worst lags of 563 and 656 ms.
In a fourth, d63a2c44 took 1,899 against 1,782, and at times no replica answered it.

## Findings

- a4617861 needed more than 23608a3 almost only in the twins: for the digest, and the rest of `Apply`. The devices added 0.04 cores in fair weather. The cheaper decoder
  and digest are nearly all of the gain.
- Each device had its own copy of the channel list, and a write read it three times. With one copy per process, those reads fell from 0.041 to 0.015 cores,
  and all of `WriteRows` from 0.134 to 0.114, in runs at the same time.
- Entries between ticks ([high-lag.md](../decisions/high-lag.md)) raised the twins' context switches from 9,200 to 12,400 a second, so nodes with fewer than four cores make none.
- On a slow link with delivery on change, 41% of the devices' time was the [cost trial](../decisions/cost-trial-cpu.md), inside the write. That made them write late.

## What is left

The demo has 15 to 33% of two such cores to spare at the peak. The EPYC machine of the release figures takes about 1.8 times the CPU time for the same work when all its
cores are busy, and two of those would not carry 600 turbines with any release.

The LAN takes 0.18 cores at both ends together, most of it in the kernel's TCP, and the spool's writes are mostly ext4. Both are one system call per message or row.
The read that returns `EAGAIN` cannot be skipped, because Go's poller forgets a readiness before each read. The search for predictors is the largest term in the devices, and
triples in a storm.
