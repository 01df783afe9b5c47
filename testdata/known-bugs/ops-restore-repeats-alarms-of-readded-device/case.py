"""Removes a device, restores the site from a later backup, and adds the device again. CONTROL=1 omits the restore."""
import sys
import time

from deployment import HOT_RULE, IS_CONTROL, Deployment, finish, log, wait_until

deployment = Deployment(sys.argv[1])
site = deployment.plan["sites"][0]


def set_reading(value: float) -> None:
    deployment.get_writer("plant/t2").get_row = lambda _: {"x": value, "y": 1, "n": 1}


def set_devices(*names: str) -> None:
    site["devices"][0]["names"] = names
    deployment.apply_plan("--yes")
    deployment.reload_nodes(*deployment.list_twins(), *deployment.list_gateways())
    time.sleep(3)


def count_raises() -> int:
    return len(deployment.list_raise_times("plant/t2/x"))


site["alarms"] = [HOT_RULE]
deployment.apply_plan()
set_reading(20)
deployment.start_all()
for reading in (20, 70, 20, 70, 20):
    set_reading(reading)
    time.sleep(2)
wait_until(lambda: count_raises() == 2)
deployment.run_client("alarm", "ack", "plant/t2/x")
time.sleep(70)
set_devices("t1")
if not IS_CONTROL:
    backup_arguments = ("--config", deployment.get_config("twin-1"), deployment.root + "/shore.backup")
    deployment.run_command("backup", *backup_arguments)
    deployment.stop_nodes(*deployment.list_twins())
    deployment.erase_data(*deployment.list_twins())
    deployment.run_command("restore", *backup_arguments)
    deployment.start_nodes(*deployment.list_twins())
    deployment.wait_until_ready()
set_devices("t1", "t2")
deployment.stop_nodes("plant/t2")
deployment.start_nodes("plant/t2")
deployment.wait_until_fresh()
wait_until(lambda: count_raises() > 2, 15, is_required=False)
time.sleep(2)
log(deployment.run_client("alarm", "journal", "plant/t2/*"))
raise_count = count_raises()
finish(int(raise_count != 2), f"2 acknowledged excursions have {raise_count} raises")
