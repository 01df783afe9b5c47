# What became of the third release's exceptions to its promises

| Exception | State |
| --- | --- |
| W1: the bound covers the reported reading | A limit: a device knows nothing else. |
| W2: a held OPC UA value can be wrong | Narrowed. The rest is a known issue, with [the argument that no fix exists](../bugs/sources/held-values-without-a-flag.md). |
| W3: the checksum | It has 32 bits. No finite one excludes every error. |
| W4: moved, replaced and estimated times | Each is stated with the sample. A known issue remains where gateway and twins are equally behind. |
| W5: ages | Fixed for a suspended client. Limits otherwise: nothing measures the twins' downtime, and a source's lead hides an equal delay. |
| W6: lag over 2 s, flagged | A limit, since a fade shows only after a round trip. [Some cases](../open/link.md) are known issues. |
| W7: only `high` has 2 s | A limit. A learned interval no longer raises it. |
| W8: unsaved rows | Old dates are readable now. A lost or finite disk is a limit. |
| W9: one lost disk, and both peers after a restart | Fixed for most clean stops. A [limit](../open/cluster.md) after a crash. |
| W10: as-of order after a restore and a lost device disk | A limit where no disk remembers. Not examined for `recover`. |
| W11: effective times of announcements | Fixed for slow channels. A restore reuses no number. |
| W12, W13: decimation and shedding | Limits of a finite link, and announced. |
| W14: widening above 90% of the link | A limit: that is the hysteresis. |
| W15: mislabelled gaps | Mostly fixed, or marked `uncertain`. The remaining cases are known issues. |
| W16: missed and repeated alarms | The misses are fixed. Repeats of [unknown order](../open/rows.md) are marked. Two cases with edits are known issues. |
| W17: notifications | Fixed for an outage of Alertmanager. Chatter and restores are limits. |
| W18: Sparkplug backfill | Fixed for restarts. The rest are [limits](../open/sparkplug.md) of a protocol without acknowledgements. |
| W19: what a restore cannot refill | A limit of finite spools, and of commands that only the twins held. |
| W20: the regime sample outlives retention | A documented limit: a model needs old weather. |
| W21: security | Devices refuse revoked gateways, and unfinished handshakes exclude no node. The rest are documented limits. |
| W22: the cost of subscriptions | Tokens share their CPU. Decoded history is bounded by the number of scans. |
