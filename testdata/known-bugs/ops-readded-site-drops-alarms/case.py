"""Removes a site with an unacknowledged alarm, and adds it again with the same rule. With CONTROL=1, it stays."""
import sys
import time

from deployment import HOT_RULE, IS_CONTROL, Deployment, finish, get_time_ms, log, wait_until

deployment = Deployment(sys.argv[1], devices=["t1"])
site = {**deployment.describe_site("north", ["u1", "u2"], 15001), "alarms": [HOT_RULE]}
site_nodes = ["north/gateway-1", "north/u1", "north/u2"]


def set_reading(device: str, value: float) -> None:
    deployment.get_writer(device).get_row = lambda _: {"x": value, "y": 1, "n": 1}


def write_excursion(device: str) -> None:
    for value in (70, 20):
        set_reading(device, value)
        time.sleep(2)


def apply_and_reload() -> None:
    deployment.apply_plan("--yes")
    deployment.reload_nodes(*deployment.list_twins())
    time.sleep(3)


deployment.plan["sites"].append(site)
deployment.apply_plan()
set_reading("north/u1", 20)
set_reading("north/u2", 20)
deployment.start_all()
start_ms = get_time_ms()
write_excursion("north/u1")
wait_until(lambda: deployment.list_raise_times("north/u1/x"))
if not IS_CONTROL:
    deployment.plan["sites"].remove(site)
    apply_and_reload()
write_excursion("north/u2")
if not IS_CONTROL:
    deployment.plan["sites"].append(site)
    apply_and_reload()
deployment.stop_nodes(*site_nodes)
deployment.start_nodes(*site_nodes)
deployment.wait_until_fresh()
wait_until(lambda: any(value > 60 for _, value, _ in deployment.read_history("north/u2/x", start_ms, get_time_ms())[0]))
wait_until(lambda: deployment.list_raise_times("north/u2/x"), 15, is_required=False)
log(deployment.run_client("alarm", "journal", "north/*/*"))
alarm_table = deployment.run_client("alarm", "list")
listed = [stream for stream in ("north/u1/x", "north/u2/x") if stream in alarm_table]
finish(int(len(listed) != 2), f"expected unacknowledged alarms of north/u1/x and north/u2/x; listed: {listed}")
