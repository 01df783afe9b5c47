# Link rates when readings arrive on change

## The problem

Every published link rate came from whole rows, and real turbines deliver changes, tag by tag. Nothing measured that path.
All figures here are for 600 simulated turbines with the leader killed at the storm's peak, in kbps, from
`simulate --kills 1 --skip-history`. *Per scan* is `storm`, and *per tag* is `storm-offsets`.

## Before

A throwaway harness fed change notifications through the OPC UA logic of 00972d6, with its default publishing interval of
100 ms and no missed scan. Seed 2011, in steps of 15 to 40%; five runs at 230 to 400 kbps ran out of memory or did not finish.

| | Rows, trained; cold | Per scan, trained; cold | Per tag, exact, trained; cold |
| --- | --- | --- | --- |
| Minimum | 194; 325 | 700; 700 | 1,500; 850 |
| Survival | 89; 104 | 700; 700 | 1,500; 850 |
| Highest rate that failed survival | | 600; 600 | 1,200; 700 |

There was no survival range: from 300 to 700 kbps `normal` and `low` went stale although `high` was still nominal. One trained
site per scan survived 230 and met the minimum at 500, with failures above both. Per tag, a model made `high` late at every
rate up to 1,200. The causes were not isolated, because the assembler replaced that logic. Payload per scan was 1.96 bits
at nominal bounds and 1.02 at `max_bound`, against 1.15 and 0.24 with rows; per tag it was 2.63 and 1.68.

## The benchmark's source

| Question | Choice |
| --- | --- |
| Which server? | One that reports only changed values. One that stamps unchanged values anew needs no evidence, and would hide the wait for it. It grants 50 ms, as node-opcua does, and each turbine's server has its own phase. |
| Where does the assembler run? | In the workload, as a function of the seed. The checker regenerates readings instead of storing them, and so can regenerate scans. A restart therefore continues the same scans, which a real subscription would not. |
| How are true readings checked? | In two steps. Each assembled sample must equal, bit for bit, a value that its channel had within the resolution, and each change must have its own sample. The checker then compares served values with those samples as it does with rows, and measures age and lag from the true reading. Teaching the checker time windows would have loosened it for rows too. |

The first run of `storm-random-times` found that the assembler's period collapsed to about 2 ms, which gave 46 samples per reading.

## After

Payload is that of rows to three digits, per scan and per tag with 50 ms: 1.147 and 0.240 bits. Per tag with exact times it is
1.262 and 0.352. These are the lowest rates from which all higher ones that were tried passed, on seeds 2011 to 2013, at
405ff6f, in steps of 3 to 5%.

| | Rows | Per scan | Per tag, 50 ms | Ratio, seed by seed |
| --- | --- | --- | --- | --- |
| Minimum, trained | 188 to 194 | 202 | 202 | 1.04 to 1.07 |
| Minimum, cold | 325 | 332 to 343 | 332 to 343 | 1.02 to 1.06 |
| Survival, trained | 86 to 92 | 111 to 116 | 111 on one seed, above 121 on two | 1.21 to above 1.41 |
| Survival, cold | 101 to 104 | 120 to 125 | 120 to 125 | 1.19 to 1.24 |

On real processes, seed 2011 met the minimum at 206 trained and 350 cold in both forms. It survived 130 cold in both, and 116
trained per scan, but not per tag. Per tag with exact times, in virtual time, it met the minimum at 260 trained and 400 cold,
survived 180 trained, and did not survive 190 cold, by `high`'s 99.89%.

After the allocator was rewritten, at 8874b16, seed 2011 alone gave these, in steps of 4 to 6%. On real processes a trained
site per tag survived 122 and met the minimum at 206.

| | Rows | Per scan | Per tag, 50 ms |
| --- | --- | --- | --- |
| Minimum, trained | above 186 | 210; 202 did not finish | 202 |
| Minimum, cold | above 316 | 351 | 351 |
| Survival, trained | 88 | 116 | 116 |
| Survival, cold | 104 | 122 | 122 |

## Why survival misses 1.1

At that rate `high` is decimated, so it costs the inverse of its frame interval. That interval is the lag limit less one
repair, and less the age that a row already has. Each change alone, per scan, on seed 11, before that rewrite:

| Change | Trained | Cold | Verdict |
| --- | --- | --- | --- |
| Rows | 87 | 104 | |
| On change, as built | 110 | 124 | Rows are 225 ms old, and the interval is 512 ms instead of 812. |
| A server that stamps unchanged values anew | 100 | 113 | No wait. The device asks for this. |
| All servers publish at the same instants | 105 | 119 | No real site does. |
| Both | 92 | at most 104 | So these two causes are the whole gap. |
| A margin of 100 ms for held values, instead of 200 | 105 | 119 | Rejected: a real server's stall of 78 ms has put values outside their bound with that margin. |
| A publishing interval of 20 ms | 105 | 119 | The device asks for this, and a server may refuse. |
| Frames of 5 or 6 rows by lane, instead of 5 for all | above 105 | 119 | Dropped: `high` falls below 99.9%, and rows then fail at 87. |
| `high` requested round-robin in handle order | 100, but fails at 105 | 119 | Dropped: `high` falls below 99.9%, and rows then fail at 91. |

The wait is the price of P1: a held value is known only once the server has had time to report a change. The second cause
is one of the benchmark with rows. Its turbines all write at the same instant, so lanes are due in the order of their handles,
which a block codes as runs. With any other phases a handle costs about 6 bits, by calculation. A real site with rows would pay that too.

## Wrong guesses

- **That equal payload would give equal link rates.** It does for the minimum, where `normal` and `low` take most of the link.
- **That the wait was the only cause.** Without it, half of the gap remained.

## Not tried

Handles assigned in the order of the lanes' phases would remove the second cause without adding lag, but phases drift. With a
resolution, a held value needs evidence only up to its time less the resolution. That would shorten the measured lag, but not
the age that clients see.
