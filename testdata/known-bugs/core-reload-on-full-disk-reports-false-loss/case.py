"""A device on a full disk is reloaded with the link up, and its input ends. CONTROL=1 omits the reload."""
import glob
import os
import subprocess
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, get_default_row, get_time_ms

DEVICE = "plant/t1"
deployment = Deployment(sys.argv[1], devices=["t1"])
path = deployment.mount_data(DEVICE, "-t", "tmpfs", "-o", "size=1m", "none")
start_ms = get_time_ms()
deployment.start_all()
writer = deployment.get_writer(DEVICE)
time.sleep(4)
# The links keep a deletion from freeing space, like a snapshot or another program that takes it.
for name in glob.glob(path + "/*.spool"):
    os.link(name, name + ".link")
with open(path + "/filler", "wb") as filler:
    subprocess.run(["cat", "/dev/zero"], stdout=filler, stderr=subprocess.DEVNULL)
writer.get_row = lambda _time_ms: {}
time.sleep(5)
if not IS_CONTROL:
    deployment.reload_nodes(DEVICE)
time.sleep(3)
writer.get_row = get_default_row
time.sleep(5)
os.remove(path + "/filler")
time.sleep(5)
with writer.lock:
    writer.pipe = None
process = deployment.processes[DEVICE]
process.stdin.close()
status = process.wait(40)
samples, gaps = deployment.read_history(DEVICE + "/y", start_ms, get_time_ms())
unsaved_count = len(set(writer.rows) - {time_ms for time_ms, _, bound in samples if bound <= 0.05})
if unsaved_count:
    finish(2, f"{unsaved_count} rows are not saved at their nominal bound")
lost_gaps = [(from_ms - start_ms, to_ms - start_ms) for from_ms, to_ms, reason in gaps if reason == "lost"]
print(deployment.read_log(DEVICE).splitlines()[-1])
finish(int(status != 0 or bool(lost_gaps)), f"every row is saved at its nominal bound; exit status {status}, lost gaps {lost_gaps}")
