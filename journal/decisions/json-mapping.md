# JSON has a declared mapping

**Problem.** Lists of names chose each JSON value's time, quality and machine. Every structure that they lacked gave a
wrong good value: `{"status": {"code": "Bad"}}`, two turbines told apart by `node`, or a failure in another shape.

**Decision.** `source.mapping` lists paths by role, and ingestion executes it. The names are now in one proposer, which
`probe` and the error message use. A wrong proposal is visible and can be edited.

## Choices

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which values does a field describe? | Those of its object, or the next one that has values. `{"meta": {"v": 2, "timestamp": ...}}` then dates only `v`. | All in its record, unless a `*` names one. A mistake then gives too many faults, and no wrong good value. |
| Several qualities | The nearest, which hid a bad header | Any bad one |
| Numbers without a role | All ignored. `"quality": 0` would have become good at the upgrade. | Refused if the proposer gives them a role. A name can thus refuse a document, but not interpret it. |
| An unknown text in a proposal | `ignore`, which merges machines | `identity`, which refuses a second value |
| `values.0.v` among tags | Tying the index to a tag, which needed a file | The tag is the address. |

Letting `quality.*` override an exact `quality` was tried. It made `"quality": ["Good", "Bad"]` good, because the indexes
named no value, and was taken back.

## Size and speed

The estimate was that the package would lose about 1,100 lines. It grew from 4,411 to about 4,700. The guesses had to stay
for tables, about 460 lines of them returned as the proposer, and roles, failures and recovery from invalid lines took the
rest. What shrank is the part that decides a JSON value.

`BenchmarkWideJSON`, alternately on a busy machine: 142 to 168 µs before, and 155 to 189 µs now. `BenchmarkWideTable`: 32 to
36 µs, and 31 to 40 µs. Checking origins for each value first made the table up to twice as slow.

## The last line

A table's last line without an ending was refused at multiples of 4,096 bytes or after a pause, and taken otherwise.
Nothing distinguishes `150` from the start of `1500`, in a pipe or in a file that a killed writer left. Accepting it for
regular files would save such values as good. Its last cell is therefore always skipped with an error, and the other cells
are taken. The cost is that a complete file without a final line ending needs one. Traces, which store nothing, still take it.
