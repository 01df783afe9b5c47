# Typos, reloads and alerts

## One typo did lasting damage

`retention: 1m`, meant as a month, deleted history, and `30d` was refused. A changed letter in a site's name revoked every
credential.

- **A minimum retention** would catch `1m` but not `3d` for `30d`. `apply` instead compares the plan with the files that it
  wrote last, and asks before any reduction, removal or revocation. Reading those files needs no new state, and works for a
  deployment that an older release wrote. `--revoke NAME` is its own confirmation.
- **Days.** Prometheus's parser rejects `1.5h`, which existing files may hold. Ours rewrites days as hours for
  `time.ParseDuration`. There is no unit for months or years, which have no fixed length.
- **YAML.** A duration type with its own decoder would have changed every user of those fields, and left the other errors
  with Go's type names. One pass compares the document with the target type instead, names the line and the field, and
  rewrites durations. It also refuses a fraction in an integer setting.

## Reloads

A list of the settings that need a restart goes out of date with the next new setting. Each node lists the reloadable ones
instead, and any other difference from the settings that it started with is logged.

## Alerts

`promtool test rules` fails ten checks of the old rules.

| Fault | First idea | Why it fails | Chosen |
| --- | --- | --- | --- |
| Lost readings came from a sum over connected devices. | Alert on a new maximum. | It misses a small loss after a large one has left the sum. | The twin exports the age of the last loss report. |
| | A replicated counter | It falls when a replica replays its log, and after a restore, just when losses are likely. | |
| With all twins down, no site had a series. | `absent()` | It cannot name the site, and misses one site of a fleet. | Also alert on a site that had a series in the last day. |
| `min_over_time` fired on a new series. | | | `for: 1h`, without gateways that have stopped reporting |
