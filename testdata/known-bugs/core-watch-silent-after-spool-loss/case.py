"""An excursion occurs in an outage of about 4 s, and the devices restart with empty spools. CONTROL=1 keeps the spools.

The source of t1 delivers its next row 7 s after the outage. That of t2 delivers the fast channel y meanwhile."""
import json
import signal
import subprocess
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, get_time_ms, wait_until

CHANNELS = "channel,unit,bound,max_bound,priority,type,interval\nx,degC,0.05,0.8,normal,float,30s\ny,kW,0.05,0.8,high,float,\n"
DEVICES = ["plant/t1", "plant/t2"]


def set_rows(*rows: dict[str, float]) -> None:
    for device, row in zip(DEVICES, rows):
        deployment.get_writer(device).get_row = lambda _time_ms, row=row: row


start_ms = get_time_ms()
deployment = Deployment(sys.argv[1], channels=CHANNELS)
set_rows({"x": 20, "y": 1}, {"x": 20, "y": 1})
deployment.start_all()
deployment.run_client("guard", "add", "plant/*/x", "--threshold", "50")
wait_until(lambda: deployment.run_client("guard", "list").count("applied") == 2, 20, "applied guards")
output_path = deployment.root + "/watch.log"
deployment.processes["watch"] = subprocess.Popen(
    [deployment.binary, "condition", "plant/*/x > 50 degC", "--watch", "--api", "http://127.0.0.1:15110",
     "--token-file", deployment.directory + "/read.token"], stdout=open(output_path, "w"), stderr=subprocess.STDOUT)
wait_until(lambda: open(output_path).read().count("/x") == 2, 20, "the snapshot of the watch")
deployment.stop_nodes("plant/gateway-1")
time.sleep(1.5)
set_rows({"x": 90, "y": 1}, {"x": 90, "y": 1})
time.sleep(1)
set_rows({"x": 20, "y": 1}, {"x": 20, "y": 1})
time.sleep(0.3)
set_rows({}, {"y": 1})
deployment.stop_nodes(*DEVICES, signal_number=signal.SIGKILL)
if not IS_CONTROL:
    deployment.erase_data(*DEVICES)
deployment.start_nodes(*DEVICES)
deployment.start_nodes("plant/gateway-1")
time.sleep(7)
set_rows({"x": 20, "y": 1}, {"x": 20, "y": 1})
time.sleep(6)
for name in DEVICES:
    samples, gaps = deployment.read_history(name + "/x", start_ms, get_time_ms())
    if samples[-1][0] < get_time_ms() - 6000:
        finish(2, f"{name} has not resumed")
    print(name, "gaps:", [gap[2] for gap in gaps])
lines = open(output_path).read().splitlines()
print(*lines, sep="\n")
if deployment.processes["watch"].poll() is not None:
    finish(2, "the watch has exited")
event_counts = {name: sum(name + "/x" in line for line in lines) - 1 for name in DEVICES}
finish(int(0 in event_counts.values()), f"watch events after the snapshot: {json.dumps(event_counts)}")
