"""Loses all three twins and starts them empty. With CONTROL=1, an early backup is restored first."""
from deployment import *

deployment = Deployment(sys.argv[1], devices=["t1"])
deployment.plan["sites"][0]["alarms"] = [HOT_RULE]
deployment.apply_plan()
writer, twins, backup_path = deployment.get_writer("plant/t1"), deployment.list_twins(), deployment.root + "/a.backup"


def set_reading(value):
    writer.get_row = lambda time_ms: {**get_default_row(time_ms), "x": value}
    time.sleep(1)


set_reading(20.0)
deployment.start_all()
deployment.run_command("backup", "--config", deployment.get_config("twin-1"), backup_path)
for _ in range(10):  # Operators' commands lengthen the journal.
    for action in ("suppress", "unsuppress"):
        output = deployment.run_client("alarm", action, "plant/t1/x", "--comment", "service")
last_sequence = int(deployment.list_alarm_events("plant/*/*")[-1]["sequence"])
assert last_sequence >= 20, output
deployment.stop_nodes(*twins, signal_number=signal.SIGKILL)
deployment.erase_data(*twins)
if IS_CONTROL:
    deployment.run_command("restore", "--config", deployment.get_config("twin-1"), backup_path)
deployment.start_nodes(*twins)
deployment.wait_until_ready()
deployment.wait_until_fresh()
set_reading(70.0)
wait_until(lambda: deployment.list_raise_times("plant/t1/x"), 20, "the raise")
raised = [event for event in deployment.list_alarm_events("plant/t1/x") if event["kind"].endswith("_RAISED")][-1]
reply = deployment.call_api("ListAlarmEvents", streams=["plant/*/*"], afterSequence=last_sequence)
log(f"ListAlarmEvents after {last_sequence}:", str(reply)[:200])
log(f"ack --through {last_sequence}:", deployment.run_client("alarm", "ack", "plant/t1/x", "--through", str(last_sequence)))
finish(int(int(raised["sequence"]) <= last_sequence),
       f"the journal ended at {last_sequence}; the new raise has sequence {raised['sequence']}")
