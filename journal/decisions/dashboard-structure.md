# The dashboard's structure, and rows that never move

## Problem

Each panel was one class that polled, derived state and edited the DOM by cell index, with its own keyed reconciliation.
The message types were copied by hand. State lived in DOM elements, so a typed comment outlived a sign-out. An
independent test found eleven wrong or misleading displays. In the worst, 3 of 12 taps acknowledged another alarm.

## The rendering library

No option was benchmarked. Sizes are those of the npm packages' minified files.

| Option | Size | Why not |
| --- | --- | --- |
| lit-html 3.3.3 | 7.3 kB and a file per directive | It needs a Trusted Types policy, which the page forbids, and tsc does not see into its templates. |
| Preact 11.3.1 with htm and hooks | 16.9 kB | tsc does not see into htm's templates. The hooks module imports a bare name, which needs an inline import map. |
| Preact's `h` and classes (chosen) | 12.2 kB, one unchanged file | It is wordier than markup. |

The page still renders five times a second from the clock, because values must turn stale when no reply arrives.

## Message types

`protoc-gen-es` can emit JSON types, but makes every field optional, whereas the server emits default values. It would
also make `go generate` need Node.js. `typegen` walks the compiled descriptors in 100 lines. Its output is not committed,
so it cannot be out of date.

## Rows that never move

| Option | Result |
| --- | --- |
| Hold the order under the pointer, and refuse clicks for 0.7 s after a move (the previous design) | A finger has no position before it lands. A tap 0.9 s after reading hit another row. |
| A longer refusal | Any limit loses to a slower operator, and in a flood every tap is refused. |
| Sort again after an idle time | The same race, only rarer. Reading is idle. |
| Freeze the whole list | An unattended screen fills with ended alarms. |
| Pin the rows up to the end of the viewport (chosen) | No timing assumption. Later rows are in live order. |

An ended row has no commands, so after 10 s another alarm can take its index without moving a neighbour. The price is that
a new urgent alarm can wait below the viewport. The bar of critical alarms and the lit "Sort again" cover that.

Pinning needed three more changes. Rows have one height, and nothing above a list changes its height, because a banner
or a wrapped message moves rows as well as sorting does. A pinned row that leaves the 500 most urgent is looked up by
`ListAlarmsRequest.keys`, because its absence had been shown as its end. With one height, only the rows near the viewport
need to exist.

### Taps in a storm

`twinsync demo` with 100 simulated turbines, two rules without deadbands, and headless Chromium with touch at 1024x768.
Each run read 12 rows, tapped each 0.9 s later, and compared the journal's acknowledgements with them.

| Design | That alarm acknowledged | Another alarm | None |
| --- | --- | --- | --- |
| Pinned rows, and a refusal for 1.5 s after every new raise (one run) | 8 | 0 | 4 |
| A refusal only if the alarm had needed no acknowledgement (three runs) | 11, 12, 12 | 0 | 1, 0, 0 |

Repeated raises had been assumed rare, because chatter is summarized. That starts only after 11 raises. The remaining
tap lost to a raise after the page's last poll, which the twin rightly left unacknowledged, with a notice.

## A bound of 100 shown as 110

The shown interval must contain the reading, so rounding the value widens its ±. Showing every digit is unreadable, and
dropping the rounding error breaks the guarantee. The channel table has a column for each.

## A wrong guess

In a container of another width, the test for steps across gaps counted 2 blue pixels. Slivers of the band's fill were
suspected, and removing the fill changed nothing. They were almost transparent pixels of the hatching, whose colour
`getImageData` distorts.
