"""Adds a planned rule after a backup, and restores that backup. With CONTROL=1, the backup follows the rule."""
from deployment import *

deployment = Deployment(sys.argv[1], devices=["t1"])
deployment.apply_plan()
writer, twins, backup_path = deployment.get_writer("plant/t1"), deployment.list_twins(), deployment.root + "/a.backup"


def set_reading(value):
    writer.get_row = lambda time_ms: {**get_default_row(time_ms), "x": value}
    time.sleep(1.5)


set_reading(20.0)
deployment.start_all()
deployment.run_command("backup", "--config", deployment.get_config("twin-1"), backup_path)
deployment.plan["sites"][0]["alarms"] = [HOT_RULE]
deployment.apply_plan()
deployment.reload_nodes(*twins)
wait_until(lambda: deployment.call_api("ListAlarmRules").get("rules"), description="the rule")
if IS_CONTROL:
    deployment.run_command("backup", "--config", deployment.get_config("twin-1"), backup_path)
for value in (20.0, 70.0, 20.0):
    set_reading(value)
wait_until(lambda: deployment.list_raise_times("plant/t1/x"), 20, "the first raise")
deployment.stop_nodes(*twins, signal_number=signal.SIGKILL)
deployment.erase_data(*twins)
for value in (70.0, 20.0):
    set_reading(value)
deployment.run_command("restore", "--config", deployment.get_config("twin-1"), backup_path)
deployment.start_nodes(*twins)
deployment.wait_until_ready()
deployment.wait_until_fresh()
times = {time_ms for time_ms, row in list(writer.rows.items()) if row["x"] > 50}
wait_until(lambda: times <= {sample[0] for sample in deployment.read_history("plant/t1/x", min(times), max(times) + 1)[0]},
           30, "both excursions in history")
wait_until(lambda: len(deployment.list_raise_times("plant/t1/x")) == 2, 12, is_required=False)
raise_count = len(deployment.list_raise_times("plant/t1/x"))
finish(int(raise_count != 2), f"history has both excursions; the journal has {raise_count} of 2 raises")
