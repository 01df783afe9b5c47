"""A device restarts while x stays at 90, and a watch of x > 50 runs. CONTROL=1 only pauses the source."""
import subprocess
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, wait_until

CHANNELS = "channel,unit,bound,max_bound,priority,type\nx,degC,0.05,0.8,low,float\n"
deployment = Deployment(sys.argv[1], devices=["t1"], channels=CHANNELS)
writer = deployment.get_writer("plant/t1")
writer.get_row = lambda _time_ms: {"x": 90}
deployment.start_all()
output_path = deployment.root + "/watch.log"
deployment.processes["watch"] = subprocess.Popen(
    [deployment.binary, "condition", "plant/t1/x > 50 degC", "--watch", "--api", "http://127.0.0.1:15110",
     "--token-file", deployment.directory + "/read.token"], stdout=open(output_path, "w"), stderr=subprocess.STDOUT)


def count_true_events() -> int:
    with open(output_path) as file:
        return file.read().count(" true ")


wait_until(count_true_events, 20, "the snapshot of the watch")
event_counts = []
for _ in range(3):
    previous_count = count_true_events()
    writer.get_row = lambda _time_ms: {}
    if not IS_CONTROL:
        deployment.stop_nodes("plant/t1")
        deployment.start_nodes("plant/t1")
    time.sleep(1.2)  # The device connects before its source delivers.
    writer.get_row = lambda _time_ms: {"x": 90}
    time.sleep(6)
    event_counts.append(count_true_events() - previous_count)
print(*open(output_path).read().splitlines()[:9], sep="\n")
finish(int(max(event_counts) > 1), f"true events per restart: expected at most 1, got {event_counts}")
