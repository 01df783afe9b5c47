"""A device is killed while its registration is in flight, and then starts 20 times in an outage. CONTROL=1 starts it twice."""
import signal
import sys
import time

from deployment import HOT_RULE, IS_CONTROL, Deployment, finish, get_time_ms

DEVICE = "plant/t1"


def signal_twins(signal_number: int) -> None:
    for twin in deployment.list_twins():
        deployment.processes[twin].send_signal(signal_number)


start_ms = get_time_ms()
deployment = Deployment(sys.argv[1], devices=["t1"])
deployment.plan["sites"][0]["alarms"] = [HOT_RULE]
deployment.apply_plan("--yes")
writer = deployment.get_writer(DEVICE)
writer.get_row = lambda _time_ms: {"x": 90, "y": 1, "n": 1}
deployment.start_all()
time.sleep(2)
deployment.stop_nodes(DEVICE)
# The pause stands for the round trip of the link: shore accepts a start that never gets the answer.
signal_twins(signal.SIGSTOP)
deployment.start_nodes(DEVICE)
time.sleep(0.4)
deployment.processes[DEVICE].send_signal(signal.SIGSTOP)
writer.pipe = None
signal_twins(signal.SIGCONT)
deployment.stop_nodes(DEVICE, signal_number=signal.SIGKILL)
time.sleep(2)
deployment.stop_nodes("plant/gateway-1")
for _ in range(2 if IS_CONTROL else 20):
    deployment.start_nodes(DEVICE)
    time.sleep(0.3)
    deployment.stop_nodes(DEVICE, signal_number=signal.SIGKILL)
deployment.start_nodes("plant/gateway-1", DEVICE)
time.sleep(20)
end_ms = get_time_ms() - 3000
samples, gaps = deployment.read_history(DEVICE + "/x", start_ms, end_ms)
missing_count = len({time_ms for time_ms in writer.rows.copy() if time_ms < end_ms} - {sample[0] for sample in samples})
lost_gaps = [(from_ms - start_ms, to_ms - start_ms) for from_ms, to_ms, reason in gaps if reason == "lost"]
raise_count = len(deployment.list_raise_times(DEVICE + "/x"))
finish(int(bool(lost_gaps) or raise_count != 1), f"{missing_count} rows are missing; lost gaps: {lost_gaps}; raises of one excursion: {raise_count}")
