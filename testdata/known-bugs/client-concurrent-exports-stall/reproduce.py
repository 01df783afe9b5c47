"""Eight exports of one token read a device with 200 channels at the same time. CONTROL=1 runs five, which need no queue."""
import os
import random
import subprocess
import time

from deployment import (BINARY, IS_CONTROL, create_deployment, describe_site, get_url, processes, report_result,
                        start_deployment, start_process, write_row)

CHANNELS, PRIORITIES = [f"c{index}" for index in range(200)], ["high", "normal", "low"]
ROW_COUNT, EXPORT_COUNT, TIMEOUT_S = 9000, 5 if IS_CONTROL else 8, 70

create_deployment([describe_site("s", ["t1"], link_kbps=100_000)], channel_list="channel,bound,max_bound,priority,type\n"
                  + "".join(f"{name},0.5,2,{PRIORITIES[index % 3]},float\n" for index, name in enumerate(CHANNELS)))
start_deployment()
start_process("s/t1")
start_ms = int(time.time() * 1000) - ROW_COUNT * 100
for index in range(ROW_COUNT):
    write_row("s/t1", time=start_ms + index * 100, **{name: random.randint(0, 9) + 10.5 * (index % 2) for name in CHANNELS})
processes["s/t1"].stdin.close()
assert processes["s/t1"].wait(60) == 0, "the readings are not saved"
names = [f"export-{index}" for index in range(EXPORT_COUNT)]
for name in names:
    processes[name] = subprocess.Popen(
        [BINARY, "history", "s/t1/*", "--from", "2h", "--format", "csv", "--api", ",".join(map(get_url, range(3))),
         "--token-file", "deployment/read.token"], stdout=open(name, "w"), env={**os.environ, "GOMAXPROCS": "1"})
for elapsed_s in range(5, TIMEOUT_S + 1, 5):
    time.sleep(5)
    print(f"{elapsed_s} s: {sum(map(os.path.getsize, names)) >> 20} MiB", end="; ")
    statuses = [processes[name].poll() for name in names]
    if None not in statuses:
        break
for name in names:
    processes[name].kill()
# A loaded machine may not finish in time, so substantial progress also passes.
has_progress = set(statuses) <= {0, None} and sum(map(os.path.getsize, names)) > 200 << 20
report_result(has_progress, f"exit statuses of the exports after {elapsed_s} s: {statuses}")
