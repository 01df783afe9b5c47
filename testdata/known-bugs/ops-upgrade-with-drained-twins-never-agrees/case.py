"""Upgrades the third release with a plan that moves the site to new twins, and pauses the first leader for 1 s before
those have a copy. With CONTROL=1, the leader is not paused."""
import os
import re
import signal
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, log, wait_until

deployment = Deployment(os.environ["TWINSYNC_27BCAAE"])
old_twins, new_twins = deployment.list_twins(), ["twin-4", "twin-5", "twin-6"]


def describe_replicas(twins: list[str]) -> str:
    outputs = [deployment.run_client("status", twins=(int(twin[5:]),)) for twin in twins]
    return "\n".join(line for output in outputs for line in output.splitlines() if line.startswith("  replica"))


deployment.start_all()
time.sleep(30)
deployment.binary = os.path.abspath(sys.argv[1])
deployment.plan["twins"] = [{**deployment.describe_twin(number), "drain": number <= 3} for number in range(1, 7)]
deployment.apply_plan()
deployment.stop_nodes(*deployment.list_gateways())
deployment.stop_nodes(*old_twins)
deployment.stop_nodes(*deployment.list_devices(), signal_number=signal.SIGKILL)
deployment.start_nodes(*old_twins)
leader = wait_until(lambda: re.search(r"(twin-\d) +leader.*, ready", describe_replicas(old_twins)))[1]
if not IS_CONTROL:
    deployment.processes[leader].send_signal(signal.SIGSTOP)
    time.sleep(1)
    deployment.processes[leader].send_signal(signal.SIGCONT)
deployment.start_nodes(*new_twins, *deployment.list_gateways(), *deployment.list_devices())
is_moved = wait_until(lambda: all(map(deployment.is_ready, new_twins)), 70, is_required=False)
log("\n" + describe_replicas(old_twins + new_twins))
for twin_name in (leader, "twin-4"):
    log(twin_name, deployment.call_api("GetValues", int(twin_name[5:]), streams=["plant/t1/x"]))
finish(int(not is_moved), f"ready twins: {list(filter(deployment.is_ready, deployment.list_twins()))}; expected {new_twins}")
