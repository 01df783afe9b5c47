# Reports about clients and queries that led to no change of code

| Report | Finding |
| --- | --- |
| Removing a device invalidates every cursor of its site. | Each subscriber gets a snapshot with `missed`, as documented, so nothing is lost silently. Released clients learn of the removal only from that snapshot. |
| PromQL misplaces an `@` inside a subquery that starts at the query's time. | The fault is in Prometheus 3.16: its engine skips `setOffsetForAtModifier` for such a subquery. twinsync supplies only the samples at the right time, so the step has no value, not a wrong one. This comes from reading the engine. |
| Some PromQL functions see only the last reading of a timestamp. | The engine takes one sample per time. The reply has a warning that names the streams, so the omission is stated. |
| PromQL holds up a channel that is a counter in only one of its lists. | The newest list decides for the series, and a value is held up only within its bounds, and its `twinsync_bound` widens by as much. This comes from reading the code. |
| The documented Python subscriber ends when its twin restarts. | It exits with the error. The table after it describes resumption. |
| Decoded history is outside `api_memory_mib`. | It is bounded by the 16 scans of a node. No exit from it has been seen, and it was not measured again. |
| Timed-out reads sustained an overload at 30 sites. | Not run again. |
| A mismatched page token gives HTTP 500. | Not reproduced: tokens of `GetHistory` and `GetWindows`, each sent to both and to `ListAnnouncements` with other patterns and ranges, gave a page or `invalid_argument`. |
| Python's `read_history` waits up to 10 s for a silent twin. | That is its limit for a query, whose duration says nothing about the node. It then continues on another. |
| A query of over 5 s keeps a cut-off twin's partial reply. | [Fixed](../bugs/reads/client-slow-read-across-sites-stays-on-cut-off-twin.md) for Go. Python raises `PartialError` at once, and sends later calls to a twin that has more. |
