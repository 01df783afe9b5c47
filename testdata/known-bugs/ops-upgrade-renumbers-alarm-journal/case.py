"""Upgrades the third release right after an acknowledgement, and compares the alarm journal before and after.
With CONTROL=1, the other device has too few raises to chatter."""
import os
import signal
import sys
import time
import zlib

from deployment import HOT_RULE, IS_CONTROL, Deployment, finish, get_time_ms, log, wait_until

SNAPSHOT_INTERVAL_MS = 25000
deployment = Deployment(os.environ["TWINSYNC_27BCAAE"])


def set_reading(device: str, value: float) -> None:
    deployment.get_writer(device).get_row = lambda _: {"x": value, "y": 1, "n": 1}
    time.sleep(0.3)


def list_events() -> list[tuple[str, str, str]]:
    return [(event["sequence"], event["kind"].removeprefix("ALARM_EVENT_KIND_"), event.get("alarm", {}).get("stream", ""))
            for event in deployment.list_alarm_events("plant/*/*")]


deployment.plan["sites"][0]["alarms"] = [HOT_RULE]
deployment.apply_plan()
set_reading("plant/t1", 20)
set_reading("plant/t2", 20)
deployment.start_all()
for reading in [70, 20] * (5 if IS_CONTROL else 14):
    set_reading("plant/t1", reading)
time.sleep(60)
# The replicas take snapshots in turn. Starting right after one keeps the next 8 s in the end of every log.
wait_until(lambda: 300 < (get_time_ms() + zlib.crc32(b"plant")) % (SNAPSHOT_INTERVAL_MS / 3) < 1300)
set_reading("plant/t1", 70)
set_reading("plant/t1", 20)
set_reading("plant/t2", 70)
raise_sequence = wait_until(lambda: [event for event in list_events() if event[1:] == ("RAISED", "plant/t2/x")])[0][0]
log(deployment.run_client("alarm", "ack", "plant/t2/x", "--through", raise_sequence))

deployment.binary = os.path.abspath(sys.argv[1])
deployment.apply_plan()
deployment.stop_nodes(*deployment.list_gateways())
events_before = list_events()
deployment.stop_nodes(*deployment.list_twins())
deployment.stop_nodes(*deployment.list_devices(), signal_number=signal.SIGKILL)
deployment.start_nodes(*deployment.list_twins())
deployment.wait_until_ready()
events_after = list_events()
log("before:", events_before[-5:])
log("after:", events_after[len(events_before) - 5:])
log(deployment.run_client("alarm", "list"))
changes = [(before, after) for before, after in zip(events_before, events_after) if before != after]
finish(int(events_after[:len(events_before)] != events_before), f"changed events: {changes}")
