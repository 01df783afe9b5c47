# OPC UA values wait for a Read of their unit and definition

## The problem

A server should set `SemanticsChanged` or `StructureChanged`, but asyncua sets neither by itself. A check that was skipped, or had not yet run,
counted as a confirmation.

## Options

| Option | Result |
| --- | --- |
| Check for at most 200 ms, and pause after a slow check | The former design. With a Read of 150 or 700 ms, values in W were good in kW. |
| Make an unconfirmed value a fault | Not built. A slow server would lose most of its right readings for good. |
| Dispute it afterwards | Not built. Only held samples can be disputed, and the wrong value would be live first. |
| Wait for the Read between two Publish requests | Not built. A queue of one value overwrites changes meanwhile, and a server that answers each request with one waiting message falls behind without limit. |
| Queue whole rounds behind one Read at a time | Built first (195d569e). One `low` tag's Read of 1.2 s [made `high` stale](../bugs/sources/fixes-one-slow-unit-makes-high-stale.md) in 52 to 81% of the replies. |
| **Queue whole rounds for 250 ms, and then only the slow nodes** | Chosen. `high` was stale in 0 of 100 replies there. With a Read of 400 ms, history had all 2,297 changes of a run with six faults. |
| **From a round trip of 350 ms on ([first 100 ms](../bugs/sources/clients-unit-checks-leave-gaps-before-changes.md)), send the Read just after each Publish request** | Chosen too. At 0.7 s, `high` was stale in 0 to 3 of 100 replies in five runs, against 36 without it, and 0 or 1 before any value waited. It counts only if it left within the fastest Read's duration before the values arrived. A server that delays every Read's response after reading can therefore hide a change for that long. |

A check that ends within half a publishing interval is awaited, so that a fast server's values wait for one round trip and not for the next round.

A slow check is halved only once a later Read has been answered. A server that answers in order is slow as a whole, and further requests would
multiply its delay.

## What went wrong first

- The saved hash of an item's last value included rounds that were still waiting. One run lacked one change, probably because the next process
  took it for a repeat. The hash now advances on delivery.
- A first value counts as the end of a bad status, which read the unit again and so undid the comparison with the previous process.

## What no client can see

A server that writes values before it states their unit, and a change that is undone between two Reads, send the same messages as a server that
changes nothing.
