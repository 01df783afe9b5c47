# Every feature, on a small and a large input

All data is simulated, with new seeds. The machine was a shared 32-core VM at a load of 60 to 320, so wall times are high and CPU times
are the better guide. No figure here is from an idle machine.

| Input | What |
| --- | --- |
| Small | One stream, or `demo --devices 60`, trained: 4,800 streams at 10 Hz |
| Large | `demo --workload tags-1000 --devices 150`: 150,000 streams at 1 Hz and slower, with 4 to 12 minutes of history |

A cell is the median of three runs in seconds: wall time, and in brackets the CPU time of the twins above idle plus that of the client.
The twins' share is good to about 0.05 s. A client is a new process each time, which costs 0.05 s for the CLI, 0.015 s for Go, 0.15 s for
Python and 0.9 s with pandas. HTTP is JSON from a running script, whose own CPU time is not counted. An arrow shows a fix below.

Answers were checked by their counts, which had to agree among the four interfaces and with the workload. The sums of history's
timestamps agreed between Go and Python, and the aggregates within their bounds. Values were compared only where stated.

## Reads

| Feature and input | CLI | HTTP | Go | Python | Limit |
| --- | --- | --- | --- | --- | --- |
| Values: 1 | 0.05 | 0.005 | 0.015 | 0.17 | |
| 4,800 | 0.11 (0.14) | 0.014 | 0.03 | 0.23 (0.25) | |
| 150,000 | 0.96 (0.9) | 0.36 (0.3) | 0.21 (0.25) | 2.0 (2.5) | 10,000 patterns |
| Aggregate of 60; of 150 | 0.05; 0.06 | 0.002; 0.004 | 0.02; 0.01 | 0.15; 0.17 | |
| Status, small; large | 0.06; 0.10 | 0.002; 0.003 | 0.01; 0.01 | 0.15; 0.16 | |
| Subscription, client's CPU in 5 s, once: 80 streams | 0.11 | | 0.05 | 0.29 | |
| 4,800 streams | 1.4 | | 0.07 | 3.0, and 3.2 in the twin → see below | |
| 150,000 streams | 4.9, a whole core | | 0.15 | Refused | 10,000 per site in JSON |
| History: 600 samples | 0.05 | 0.011 | 0.03 | 0.94 | |
| 80 channels, 480,000 samples | 1.1 (1.0) | 2.2 (1.0) | 0.23 (0.25) | 4.8 (5.3) → see below | 200,000 a page |
| 1,000 channels, 92,464 samples | 0.24 (0.2) | 4.5 (4.6) → 1.05 (0.44) | 0.11 (0.12) | 1.3 (1.7), after the fix | |
| Export of the 480,000: Parquet; JSON Lines; wide CSV | 0.58 (0.64); 1.7 (1.6); 1.2 (1.3) | | | | Wide: 5 million |
| Export of the 92,464, likewise | 0.27; 0.41; 0.35 | | | | |
| Windows of a minute: 10 of one stream | 0.05 | 0.004 | 0.02 | 0.92 | |
| 600, of 60 turbines at 10 Hz | 0.10 | 0.05 | 0.06 | 1.0 | 250,000 a page |
| 600, of 150 turbines at 1 Hz, which are decoded | 0.19 (0.35) | 0.14 (0.3) | 0.18 (0.4) | 0.97 (1.7) | |
| Alarm list: 60 | 0.09 | 0.004 | 0.03 | 0.17 | |
| 41,400 | 0.57 (0.6) | 0.86 (0.5) | 0.35 (0.3) | 1.3 (1.6) | 100,000 a reply |

| PromQL over HTTP | Small | Large | Limit |
| --- | --- | --- | --- |
| Sum of one channel, now | 0.03 | 0.02 | |
| Count of all streams, now | 0.17 | 2.1 (2.3) | 5 million points |
| Means of a minute of one channel | 0.02 | 0.14 (0.35) | |
| Sum of one channel every 15 s, for 5 minutes | 0.40 (0.85) | 0.16 (0.4) | 100 to 600 million decoded readings |
| Values of the label `channel` | 0.03 | 0.30 | |

## Commands of the CLI

| Command | Small | Large |
| --- | --- | --- |
| `streams` | 0.05 | 0.38 (0.4) |
| `alarm rule set`, once | | 1.1 for 41,400 streams |
| `alarm acknowledge`, once; no alarm stayed unacknowledged | 0.12 for 60 | 0.58 (0.9) for 41,400 |
| `alarm summary`; `alarm journal` | 0.07; 0.07 | 0.49; 1.7 (1.2) for 82,801 events |
| `audit` | 0.08 for 12 events | Not measured |
| `apply` of one changed bound, once | 0.20 (0.11) for 5 devices | **134 (128)** for 300 sites of 50 devices with 1,000 tags; 118 with `--dry-run`, and 176 at first |
| `rollout` of that, to running nodes | 1.0 to 2.9 | Not measured |
| `probe` of a CSV file, once | 0.21 (0.09) for 8,000 cells | 16 (12) for 10 million |
| `backup` to a directory | 1.2 (0.6) for 46 MB | 44 and 50 (18 in the command) for 2.3 GB; its files are limited to 48 MiB/s |
| `backup verify` | | 2.7 (2.5) for 2.3 GB |

`apply` was the worst gap: 8.5 ms per device. A profile of its first 14 s blamed the nodes' revisions and `state.yaml`, which was wrong. In a
whole profile of 2,000 OPC UA devices with 1,000 tags, 72% was the validation of each device's channel list, and much of that built a
`strings.Replacer` for each cell. With those built once, three alternating runs took 14.5 to 16.7 s against 26.5 to 30.3. The rest is still
one validation per device, because its name can be part of an address. It is not parallel, since the rows record which columns were used.

## Dashboard

Chromium without a GPU, at 1366x768, once each. The time is from navigation to the first content. The median frame took 17 ms except where stated.

| View | Small | Large |
| --- | --- | --- |
| Fleet; Health; Trend | 1.0; 1.6; 1.7 | 0.7; 0.5; 0.8 |
| Farm, with its chart or its table | 0.5 to 1.4 | 0.7, with frames of 190 to 240 ms → 17 ms |
| Alarms; Journal; Rules | 1.7; 1.7; 1.5 | 1.3; 1.6; 1.1, with 41,400 alarms |
| Costs | Over 20 | 3.2, after the fix |

## Fixes, each alone

| Gap | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| The Farm view showed up to all fresh turbines as stale | It rendered all 1,000 channels in each frame, and replies expired while they waited | 120 rows around the viewport | 74 to 150 of 150 stale | 0 |
| Costs | The page's hedge after 3 s started the measurement on every twin | A hedge after 20 s | 3 measurements, by the code | 1 |
| | 16 turbines, each decoded and encoded twice | 8 turbines | 8.5 and 9.1 s of CPU | 4.1 and 4.6 |
| `GetHistory` of uneven channels | After a batch of streams that did not fit, the pager estimated from one stream again | It halves the batch | 4.3 to 4.6 s of the twin's CPU | 0.43 to 0.64, with the same series |
| Python's `read_history` | An object and a timestamp to parse per sample | The columns of `StreamHistory` | 2.6 to 3.1 s of the client's CPU for 480,000 | 0.51 to 0.56, with an equal frame |
| Subscriptions in JSON | protojson | The encoder of `GetValues` | 12.5 to 14.7 µs a sample, in a benchmark of the encoder | 0.9 |
| An export | A copy of each sample stalled on its last writes | In place | 5% of the read's profile | 2 to 3%; the total is within the noise |
| Twenty Fleet views | Each site's overview took the lock of all logs, and both requests matched every channel | Neither does | 1.13, 0.95 and 0.99 cores above idle, at 100 sites | 0.87, 0.95 and 0.99: **no measurable gain** |

Against 16 turbines, another 16 changed the ten largest shares of Costs by up to 5.6%, and 8 by 1.9 and 3.7%. All had the same ten channels.

At 300 sites the Fleet views' cost is spread: garbage collection 24%, the overviews 22%, JSON 21%, and 18% for the entries that idle
sites must apply while they are read. Only one answer shared among operators would remove most of it. That delays each reply until
the next round, which needs another hedging delay and a key for the token's sites. It was not built.

The runs found a fault as well. A peer could report a forwarded `site_timeout` before the local timer fired, which failed the request of all
sites with `deadline_exceeded`. Writing the fields of a sample after its copy in `collectRows` gained nothing, and was dropped.

## History beside VictoriaMetrics

Debian's build, in the same run as the small demo, with that demo's samples rounded to twice their bounds, merged, and without its response
cache. Three alternating runs at a load of 106 to 139, before the fixes above. The 600 means differed by at most 2.6 kW, at a bound of 10.

| | twinsync | VictoriaMetrics | Target |
| --- | --- | --- | --- |
| Export of one turbine, 960,000 samples: million per second and core of the server | 2.2, 2.5, 2.6 | 6.5, 6.6, 6.6 | 5: missed |
| Ten means of a minute of 60 turbines, ms of CPU | 16.8, 16.6, 14.8 | 7.3, 9.2, 7.7 | As fast: missed |

The decoder takes 64% of an export, so it alone allows about 4 million. It runs the device's predictor for every sample, which is what
makes history a third smaller than VictoriaMetrics'.

The means have no single cost. In the twin a query takes about 7 ms in its handlers, of which a quarter are Pebble's seeks and a tenth its iterators:
each device looks up spans, holes, disputes and files. The rest is the worker process, the calls to it and garbage collection.

## Recovery, disk writes and lag

`bench --deployment --workload normal --devices 150 --duration 20m`, with `partition_length: 2m`. A run with 600 turbines did not get the
cores that it needs. Thirty days of 600 turbines were imitated with random bytes: 1.2 GB in the store, which is their average of unsealed history,
and 400 listed files, three of the real 313 MB and the others of 256 KiB. Live values wait for no file, but the live state was a quarter of its size.

| Until live values, at a load of 130 to 180 | Seconds | CPU | Until `/readyz` |
| --- | --- | --- | --- |
| Replacement of one twin, twice | 40 and 18 | 17 and 11 in the new twin | 66 and 41 |
| `restore --defer-history`, and the start of three twins | 38, of which 6 are the command | 6 in the command | 71 |
| `restore`, likewise, with 1 GB of files | 52, of which 20 are the command | 13 in the command | 72 |

So the target of 30 s was met once in four. The time is the transfer of the store, in chunks of 1 MiB with one in flight. By calculation, zones
that are 40 ms apart add 48 s. A window of chunks, or a snapshot without the unsealed frames, would remove that. Without `--defer-history` a
restore first copies all files, which are 124 GB after 30 days.

All 144 million readings of history were right after the two replacements and two restores, and no live value left its bound. `bench` was not told
of the restores, and counted 4,371 as-of regressions. The five that it prints are streams without a value, as a new epoch has them at first.

| Reported age of a `high` channel of 15 turbines, which includes 0.3 s more than its lag | Polls | Median | p99 | Maximum |
| --- | --- | --- | --- | --- |
| No maintenance | 1,991 | 0.73 | 0.88 | 1.45 |
| While a twin seals | 420 | 0.74 | 0.83 | 1.59 |
| During a backup | 540 | 0.74 | 0.88 | 0.99 |
| During `backup verify` on the same disk, which runs the scrub's check | 117 | 0.74 | 0.81 | 0.86 |
| While a twin is replaced | 414 | 0.74 | 0.84 | 0.91 |

Three quarters of the polls during sealing came after the restores, at a lower load. The 98 before them had a p99 of 1.44 s, which is one slow poll.

A twin wrote 0.84 to 0.89 MB/s with 150 turbines, and 4.5 MB/s with 600 in the starved run, against a target of 1. Of those, 3.0 are a snapshot of
75 MB every 25 s. Zstandard saves only 16% of it. Reaching the target takes a snapshot every five minutes or less often, and a restart
would apply those minutes again, so the interval stays.

A backup's checkpoint grew by 0.71 GB an hour, scaled to 600 turbines from 34 minutes of 60. It holds half an hour to three hours, so a daily
backup copies 1.1 to 1.5 times the new 4.13 GB, by calculation, depending on the time since the last sealing. A whole day was not run.
