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
| Hold back only the nodes concerned | Not built. Their changes would be late within their scans, and most analogue tags have a unit anyway. |
| **Queue whole rounds, and read beside the Publish requests** | Chosen. With a Read of 400 ms, history had all of about 2,280 changes in 9 runs with six faults each. |

A check that ends within half a publishing interval is awaited, so that a fast server's values wait for one round trip and not for the next round.

## What went wrong first

- The saved hash of an item's last value included rounds that were still waiting. One run lacked one change, probably because the next process
  took it for a repeat. The hash now advances on delivery.
- A first value counts as the end of a bad status, which read the unit again and so undid the comparison with the previous process.

## What no client can see

A server that writes values before it states their unit, and a change that is undone between two Reads, send the same messages as a server that
changes nothing.
