import json
import sys
import threading
import time
from typing import Any

from deployment import IS_CONTROL, Deployment, finish, run_main, wait_until

SYNC_DELAY = "1ms" if IS_CONTROL else "1100ms"


def main() -> None:
    deployment = Deployment(sys.argv[1], "channel,bound,max_bound,priority\nx,0.1,0.1,high\n", init_flags=("--emulate-link", "127.0.0.1"))
    deployment.start_process("link", [deployment.binary, "link", "--config", deployment.get_path("d/link/config.yaml")])
    deployment.start_nodes()
    deployment.start_process("logger", ["bash", "-c", "echo x; while echo 1; do sleep 0.1; done"], stdout=deployment.start_device().stdin)
    wait_until(lambda: "fresh" in deployment.run_command("get").stdout, "x is fresh")
    time.sleep(5)
    leader = next(number for number in (1, 2, 3) if "leader" in deployment.run_command("status", "--api", deployment.urls[number - 1]).stdout)
    request = {"condition": "plant/t1/x > 5"}
    # The time and the held truth of each message.
    messages: list[tuple[float, str]] = []

    def read_watch(stream: Any) -> None:
        truth = ""
        for message in map(json.loads, stream):
            if "error" in message:
                return
            truth = message["events"][-1]["truth"] if message["events"] else truth
            messages.append((time.monotonic(), truth))

    stream = deployment.send_request("/twinsync.v1.TwinService/WatchCondition", json.dumps(request).encode(), leader - 1)
    threading.Thread(target=read_watch, args=(stream,), daemon=True).start()
    for number in {1, 2, 3} - {leader}:
        deployment.start_process("strace", ["strace", "-fq", "-e", "trace=fsync,fdatasync", "-e",
                                            "inject=fsync,fdatasync:delay_enter=" + SYNC_DELAY, "-p", str(deployment.twins[number].pid)])
    stale_reads = []
    for _ in range(200):
        time.sleep(0.1)
        if (value := deployment.call_method("EvaluateCondition", request, leader - 1)["results"][0]["value"])["stale"]:
            stale_reads.append((time.monotonic(), float(value["age"][:-1])))
    ages_s = [age_s for read_at, age_s in stale_reads
              if {truth for received_at, truth in messages if abs(received_at - read_at) < 0.3} == {"TRUTH_FALSE"}]
    finish(int(len(ages_s) > 10), f"{len(stale_reads)} of 200 evaluations were stale; during {len(ages_s)}, with ages up to "
           f"{max(ages_s, default=0)} s, the watch sent messages and stayed false")


run_main(main)
