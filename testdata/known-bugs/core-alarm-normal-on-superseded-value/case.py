"""A slow channel reports a sensor fault during an outage, and its device restarts. CONTROL=1 omits the restart."""
import sys
import time

from deployment import HOT_RULE, IS_CONTROL, Deployment, finish, get_time_ms, wait_until

CHANNELS = "channel,unit,bound,max_bound,priority,type,interval\nx,degC,0.05,0.8,normal,float,10m\ny,kW,0.05,0.8,high,float,\n"
queued_readings: list[float | str] = []


def get_row(_time_ms: int) -> dict[str, float | str]:
    return {"y": 1, "x": queued_readings.pop(0)} if queued_readings else {"y": 1}


start_ms = get_time_ms()
deployment = Deployment(sys.argv[1], devices=["t1"], channels=CHANNELS)
deployment.plan["sites"][0]["alarms"] = [HOT_RULE]
deployment.apply_plan("--yes")
deployment.get_writer("plant/t1").get_row = get_row
deployment.start_shore()
deployment.start_nodes("plant/t1")
queued_readings.append(20)
deployment.wait_until_fresh()
time.sleep(2)
deployment.stop_nodes("plant/gateway-1")
time.sleep(1.5)
queued_readings.append("NaN")
time.sleep(0.5)
if not IS_CONTROL:
    deployment.stop_nodes("plant/t1")
    deployment.start_nodes("plant/t1")
deployment.start_nodes("plant/gateway-1")
wait_until(lambda: len(deployment.read_history("plant/t1/x", start_ms, get_time_ms())[0]) == 2, 30, "the fault in history")
time.sleep(45)  # This exceeds the 6 s before a report, plus the 30 s of hold-off after a link alarm.
value = deployment.get_value("plant/t1/x")
alarm = next(alarm for alarm in deployment.call_api("ListAlarms", all=True)["alarms"] if alarm["rule"] == "hot")
if value["quality"] == "QUALITY_GOOD" and not value["stale"]:
    finish(1, f"the value is good and fresh although history has a later sensor fault; the alarm is {alarm['state']}")
finish(int(alarm["state"] != "ALARM_STATE_UNDETERMINED"),
       f"45 s after the sensor fault was saved: quality={value['quality']} stale={value['stale']}, the alarm is {alarm['state']}")
