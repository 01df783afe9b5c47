# Following the manual as a new user

The guides had 28,058 words. Most of the growth was one sentence per fixed bug, placed among the commands. They now start from the tasks of three
readers. Rules and limits that still hold moved to the reference, which grew by about 7,000 words, and the changelog lost 5,000.

A model then ran the manual's commands, with a package from `deploy/package`, in a private network and mount namespace without systemd. All data was simulated.

| Followed | Result |
| --- | --- |
| `probe` of OPC UA and MQTT, `init`, `install`, reads over HTTP and HTTPS | Worked. `init` listed the admin token among the things to copy to a machine and start. |
| A canary, a rollout, `undo`, `rotate` | Found the bug below. |
| Backup, restore of all twins, `recover` | Worked, with no gap. The guide did not say that a backup lacks the audit log. |
| Closing the month, on four minutes of the demo | The DuckDB queries ran on Parquet. The pandas code ran on CSV, because pyarrow was not available. |
| The Python client, alarms, guards, leases, PromQL, `eval` | Worked. `alarm_code` had a mean, and two examples needed a label or a channel that the demo lacks. |

The playbook, the systemd units, Sparkplug and signing in were not followed.

## A canary that reaches every changed device

`rollout` skipped publishing if the revision in force had the same content. After a canary that had covered every device with a change, it did, but that
revision was still marked as one for some devices. `rotate` then asked for a rollout forever, and a later `undo` went back one plan too far. The tests'
canaries had always left out a changed device. A site of one turbine, which a new user tries first, cannot do that.

## Two cores

Both README commands ran under `taskset` on two cores of a 32-core machine with a load of 30 to 450, so the cores were shared and slow.

- `go test ./...` on 071b0b5d, with an empty build cache, took 24 minutes and 33 minutes of CPU. `internal/lab/deterministic` exceeded Go's timeout of 10
  minutes. Alone it took 990 s of CPU, a quarter of it in the alarms' regression seeds, which now run with the fault tests.
- At a load above 300, the demo of both this release and 23608a3 stalled at times, which told nothing. The table has runs of 45 s at a load of 30 to 70; the first
  three of f0ba1956 alternated with those of 23608a3. The twins take a fifth more CPU than in 23608a3, which leaves two cores no margin. The cause was not profiled.

| Build | Cores | Devices | Status lines without a stale stream | Twins' CPU, s |
| --- | --- | --- | --- | --- |
| 23608a3 | 2 | 600 | 41 of 44, 42 of 44 | 34 |
| f0ba1956 | 2 | 600 | 34 of 41, 16 of 34, 29 of 35, 42 of 44 | 41 to 42 |
| f0ba1956 | 3 | 600 | 43 of 44 | 53 |
| f0ba1956 | 2 | 300 | 43 of 44 | 30 |
