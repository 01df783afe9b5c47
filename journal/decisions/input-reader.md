# One reader, and what to do with text that has two readings

## The problem

Standard input, MQTT payloads and traces had three parsers that shared only the CSV splitter. Small inputs modelled on
real exports showed each of them storing wrong values as good:

| Input | Stored |
| --- | --- |
| A time column called `Date/Time`, or a JSON field `ts` | The time of arrival, so an old export was fresh |
| `1,250` between tabs | 1.25 |
| A second header with swapped columns | Power as wind |
| A gateway's array of tags, reported by exception | Power, and a 0 of bad quality, as speed |
| A channel list with `Scale factor` | 250 for 25 |
| 02:00 twice on the last Sunday of October | Both at 01:00Z |

The common cause was that each parser decided a cell when it saw it, and took the likeliest reading.

## The structure

Package `record` has three steps. A table's header or a JSON document binds fields to channels, each with a chain of
scopes. `findTime` searches those scopes from the innermost, which covers a row's time, a tag's own time and a time
column for each tag with one rule. The values are parsed last. Lines are pushed in and records come out, so the same code
serves a pipe, a payload and a file, and the caller owns the clock.

## Two readings

| Option | `950`, `1,250` | `1.250`, later `7,5` | `12/01`, later `13/01` | Verdict |
| --- | --- | --- | --- | --- |
| Guess, and stop at a contradiction (the first release) | 1.25, silently | stops after a wrong value | refused | Wrong |
| Refuse every ambiguous cell | refused | refused | refused | Safe, but refuses most European and American exports |
| Read the whole file first | refused | right | right | Impossible for a pipe |
| Hold records until a later one decides | refused | right | right | Chosen |

Only the first and the last were built. A held record blocks those behind it, so order is kept. A live pipe must not be
held for days, so the wait ends after 5 s of idle input. Counting idle time, and not elapsed time, keeps the result for a
file independent of the machine's load.

The price is that a tab-separated logger which always writes three decimals, and no value below 1, needs
`decimal_mark`. A default of "point" for tabs would have read it, and would have misread a German export of
`1.250`, `1.300` by a factor of 1000.

Evidence comes only from columns that are channels. A firmware version `1.2` in another column must not decide how
`1,250` is read.

## Wrong guesses

- The first selection among time columns ranked them by name and fell back to the best one. For `Date,Time` with a time
  of `0920` or an empty cell, that was the date alone: midnight, silently. A second column with a time's name is joined
  to the date and fails to parse if need be. The first pattern for `09.30` then read the day fraction `0.39` as 00:39,
  so the hour needs two digits.
- Times for each tag were first recognized by position, as several time columns with values between them. That splits
  `Date,wind,Time,power`. They are recognized by a repeated name.
- A spreadsheet's `46394.00694444` was first always refused, because 46,394 s is a plausible time of day. Eight decimals
  that land on a whole second of the day happen by chance in under 0.1% of rows. With a million rows that would be
  certain, so only the first long fraction counts.
- OPC UA's JSON writes a status as an object and omits a bad value. The first binder stored such a 0 as good; reading
  the scenario's output before accepting it showed that.
- Taking any lone date in a JSON document as its time was rejected before it was built: `boot_time` is a date too. Such
  a field is an error that asks for a setting.

An address such as `values.0.v` could have been tied to the ID that the first message has at that index. After a restart
the first message can be a partial one, so the tie also needs an ID that ends with the channel's name.

## An exact channel without a type

`bound` 0 meant an integer, so a Double or a register with scale 0.1 was mostly `sensor_fault`. Making such channels
floats would have moved every status code from `intValue` to `value` for existing clients. Requiring `type` would have
refused existing lists, and `apply` cannot see a server's types. The channel starts as an integer and becomes a float
when its scale, data type or first fraction shows it. That restarts the device once, and a small file keeps the result.

## Checks and cost

A tool that rewrites files as people and spreadsheets save them made 265 variants of a channel list, a wide table, a
long table, JSON Lines and a trace's file. None crashed or gave a wrong number. Full-width digits, `(0.5)` and `0.5-` were
faults, and JSON with a comment or a code fence was refused; all are read since. Of the rest, each refusal names its
cause, and each difference follows from a change that the tool makes on purpose.

`go test -bench . ./internal/schema/record` measures a row of 80 channels. On a busy machine it took about 36 µs as CSV
and 140 µs as JSON, which at 10 Hz is 0.14% of a core. `eval` of a trace with 1.4 million readings took 1.70 s against
1.53 s, in one run each. A trace's file is held in memory while it is converted, at 24 bytes a sample, so that it can
be ordered by tag or newest first.

## A second reading: what the reader ignored

72 small inputs, written by a model from its knowledge of logger, historian and gateway formats, are in
`record/testdata/exports.txt`. None is a real export. Plain layouts, separators and numbers were read correctly. Nearly
all wrong values had one cause: a field that changes the meaning of a value was named as ignored, and the value stored.

| Kind | Example | Was stored as |
| --- | --- | --- |
| A flag | `"Good": false`, `Questionable`, `is_null`, `wind_status` of `Bad` | Good |
| A quality that is an object or a JSON sibling | `"q": {"validity": "invalid"}`, `wind_quality` | Good |
| A unit | MW in a row of units or a tag, for a channel in kW | 1000 times too small |
| A zone | A `tz` field, `UTC offset: +01:00`, a Windows zone in a title | The machine's zone |
| A machine in JSON | Lines of `T1` and `T2` | One turbine's |
| A time in another object of an array's element | `[{"header": {"ts": ...}, "data": ...}]` | The time of arrival |
| A rounded time | `1.79932E+12` | 53 minutes early |

Flags, units, zones and machines are qualifiers, which are found through the scopes that find a time. The separate
machine column of tables went. A JSON document had one shared scope for times in other objects; each array element has
one too. Qualifiers skip shared scopes, or `gps.valid` would fault the wind.

Units are compared only within a short list of families. Refusing every difference would refuse `m/sec` for `m/s`, and
converting would hide a wrong channel list.

The first binder of JSON siblings took `event_time` as the time of a member `event` that was no channel, which left the
record with its time of arrival. The sibling must be a channel, and the field stays a candidate for the others.

Left as it is: `"1.500"` between commas is 1.5 until a later `"7,5"` stops the input. Holding every quoted number with
three decimals would refuse the exports that quote all cells. R's row names without a header cell, .NET ticks, a day of
the year, SenML's base time and Fortran's `D` exponent are refused or faults.
