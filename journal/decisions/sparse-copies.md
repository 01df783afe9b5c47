# Copies on a sparse link

All data is simulated. Figures are from the deterministic simulation, for 24 turbines with 40 tags on 256 kbps.

| Link | Delay; jitter, ms | Loss; packets per burst |
| --- | --- | --- |
| LTE | 40; 20 | 0.5%; 1 |
| Bad LTE | 60; 60 | 2%; 3 |
| Microwave | 300; 0 | 1%; 1 |
| VSAT | 300; 40 | 0.5%; 2 |
| Bad VSAT | 300; 40 | 2%; 3 |

## The problem

Tags of 1 Hz passed their limit of 2 s without any fault.

| Term, on VSAT | ms |
| --- | --- |
| The scan's period | 1,000 |
| The wait for a frame request | 0: while the link has room, `high` sends each row at once |
| On change, the evidence that a value held | 225 |
| The wait for a packet to fill | 100 to 160 |
| The link, the commit and the subscription | About 400 |
| What is left | About 450, or 250 on change |
| A repair, or noticing that the replica is gone | 750 to 1,100 |

No repair can be on time, however fast the acknowledgement, since the round trip alone exceeds the margin. So only copies count. There was one, in the next packet to the same replica.
The rule that chose it assumed independent losses. But half of VSAT's losses take the next packet too, and a replica's failure takes both.

## Bursts

`high` stale, in % of the time, on VSAT as rows and on change. Four seeds of 600 s.

| Design | Rows | On change |
| --- | --- | --- |
| One copy | 0.062 | 0.100 |
| Up to three in consecutive packets, by the measured chance of a second loss (b43c6c3e, removed in fd106110) | 0.031 | 0.051 |
| Up to five | 0.031 | 0.062 |
| **Three, after one, two and four packets** | 0.012 | 0.019 |

I expected the count to matter. What matters is how many packets lie between the first transmission and the last that is on time. The measured chance was also too noisy: a sparse link has
one burst in two minutes. Now one burst switches the copies on, until ten minutes or ten single losses have passed.

Sites of 300 turbines are not sparse, but have as few packets within a burst. Two spread copies took them from 0.038 to 0.018% as rows, and from 0.143 to 0.032% on change,
for 8 to 13% more bytes up (two seeds of 300 s).

## A second replica

A copy to another replica needs that replica's acknowledgement, and [had been given up](link-overhead.md#choices) for it. Now the ordinary packet goes there, about one in three.
A test allows a slow site 16 kbps on a free link:

| Design | kbps in that test |
| --- | --- |
| Before | 15.6 |
| Every third packet to one other follower | 16.8 |
| A packet as soon as that replica may have one | 17.8 |
| The two other replicas in turn, which ends their probes | 16.7 |
| **And a copy waits a quarter longer, for the next new data** | 15.3 |

The mean of 16 seeds is 15.0, and was 15.2. Two mistakes showed on the way:

- The loss was estimated from the primary path alone, so from half of the packets. One seed read 2.9% for 1%, and took 17.0 kbps. The diverted packets now count.
- A replica's failure ends the sparse mode. A block that only the dead leader had then got its copy by the ordinary rule, which chose the dead leader again. Such blocks are now repeated.

## Results

Other seeds than those above. `high` stale in % of the time, before and after. Four seeds of 900 s without faults, and three of 300 s in which the zones take turns to fail every 15 s.

| Link and fault | Rows | On change | kbps both ways, as rows |
| --- | --- | --- | --- |
| LTE | 0; 0 | 0; 0 | 11.7; 11.8 |
| Bad LTE | 0.012; 0.011 | 0.152; 0.114 | 12.2; 12.7 |
| Microwave | 0.001; 0.001 | 0.001; **0.003** | 14.0; 14.5 |
| VSAT | 0.059; 0.013 | 0.139; 0.035 | 13.9; 18.0 |
| Bad VSAT | 0.187; 0.087 | 0.355; 0.242 | 15.3; 18.9 |
| Microwave, killed | 0.91; 0.026 | 1.62; 0.119 | |
| Microwave, paused | 0.90; 0.024 | 1.72; 0.106 | |
| Microwave, isolated | 0.64; 0.021 | 1.13; 0.103 | |
| VSAT, killed | 1.35; 0.011 | 2.33; 0.107 | |
| VSAT, paused | 1.24; 0.026 | 2.16; 0.069 | |
| VSAT, isolated | 0.90; 0.014 | 1.42; 0.055 | |

A link with a budget gets neither kind of copy, and took the same bytes: 19.8 kbps for 20.1, and 21.7 for 21.7. On free links of 24 and 64 kbps, `high` was stale for no longer than before.
Rows of 10 Hz have neither, except in a site's first seconds.

The costs are a quarter to a third more bytes on a free link with bursts, and a repair after 1.1 s if all copies are lost. Where the clock's uncertainty already flags fresh values, the longer
wait flags more: 8.9% instead of 8.4% on change, and 36% instead of 33% behind 600 ms.

## What is left

- A gateway's first burst finds one copy, so a short run shows about 0.5 s of blind time on many VSAT sites. Assuming bursts from the start would exceed the 16 kbps.
- A burst of five packets outlasts the margin, and one of three on change. So bad links miss 99.9% on change. The emulator counts bursts in packets, so more packets would help there, but not on a link whose bursts last for a time.
- Behind 600 ms, tags on change are stale for 6% of the time, as before. Scan, evidence, link and the least wait add up to 2 s.
