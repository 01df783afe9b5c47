# Why simulated devices wrote a second late

All data is simulated.

## The problem

On real processes, delivery on change needed 270 kbps, and in virtual time 226 to 236. Devices wrote up to 1.1 s late. The gateway's log showed all of
them falling silent together, at about 36 s and again at 49 s. After the second pause their rows came at once, and it decimated for the rest of the storm.

## Wrong guesses

- **The device host.** It waited for all due writes before it made the next ones, so one encoder delayed 100 devices. Each device now has its own writer.
  That was a real fault of the harness, but not the cause. On 32 cores, with four sites of 600 turbines at once, the mean delay of the sources peaked at 260 ms
  instead of 870, and single devices were still 1.0 to 1.5 s late. None of six runs on 200 and 205 kbps met the minimum.
- **The look-ahead of live frames at the storm's front.** It takes a steady 1 to 2.3 cores per site.

## The cause

A lane that has been widened for 30 s [tries its next step](../bugs/link/link-decimation-outlasts-storm.md) with a second encoder. That encoded 128 scans in one
frame, with 32 paths, inside a write. A site's lanes widen together, so all trials ended together, every 12.8 s. The second one fell on the storm's peak.
Virtual time charges no CPU time.

| CPU seconds of trials, for 600 turbines; 120 were run, on seed 11 | In the worst second | In the run | Frames over 20 ms |
| --- | --- | --- | --- |
| 128 scans, 32 paths | 12.3 | 55 | 860 |
| 16 scans, 4 paths | 0.7 | 19 | None in the storm |

Both runs had the same lags and the same shares of complete time. A real turbine has its own CPU, but a slower one, and its `high` lane waited for the same frame.

On real processes, with three sites at once, devices were then at most 135 ms late, and [205 kbps met the minimum](../measurements/where-bytes-go-on-change.md#real-processes).

Not built: a random start for each lane, which spreads the load but leaves each device's own pause.
