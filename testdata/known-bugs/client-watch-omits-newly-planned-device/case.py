import re
import signal
import subprocess
import time

from cluster import API_PORTS, IS_CONTROL, Cluster, exit_with_result, run_case, wait_until
from peers import RowWriter

CONDITION = "plant/*/speed > 80"


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nspeed,0.1,0.4,high\n").start()
    RowWriter(cluster.start_device(), lambda _: {"speed": 60})
    assert wait_until(cluster.get_values, 30), "t1 did not register"

    def start_watch() -> None:
        cluster.start_process("watch", [
            cluster.binary, "condition", CONDITION, "--watch", "--api", f"http://127.0.0.1:{API_PORTS[0]}",
            "--token-file", cluster.get_path("d/read.token")])
        assert wait_until(lambda: "plant/t1/" in cluster.read_log("watch"), 10), "the watch has no snapshot"

    if not IS_CONTROL:
        start_watch()
    with open(cluster.get_path("d/plan.yaml")) as file:
        plan = re.sub(r"(?m)^( *- )t1$", r"\1t1\n\1t2", file.read()).replace("[t1]", "[t1, t2]")
    cluster.write_file("d/plan.yaml", plan)
    subprocess.run([cluster.binary, "apply", "--dir", cluster.get_path("d"), "--yes"], check=True, capture_output=True)
    for name in ("twin-1", "twin-2", "twin-3", "gateway-1"):
        cluster.processes[name].send_signal(signal.SIGHUP)
    assert wait_until(lambda: "t2" in cluster.run_command("status", "--devices"), 10), f"t2 is not planned in {plan}"
    if IS_CONTROL:
        start_watch()
    time.sleep(15)
    is_watched = "plant/t2/" in cluster.read_log("watch")
    is_evaluated = "plant/t2/" in cluster.run_command("condition", CONDITION)
    exit_with_result(is_watched, f"t2 has a result in the watch: {is_watched}; in EvaluateCondition: {is_evaluated}")


run_case(main)
