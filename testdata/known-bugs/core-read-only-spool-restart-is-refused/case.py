"""A device whose spool has become read-only starts, and is reloaded. CONTROL=1 omits the reload."""
import subprocess
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, get_time_ms

CHANNELS = "channel,unit,bound,max_bound,priority,type\nx,degC,0.05,0.8,normal,float\n"
DEVICE = "plant/t1"
deployment = Deployment(sys.argv[1], devices=["t1"], channels=CHANNELS)
path = deployment.mount_data(DEVICE, "-t", "tmpfs", "none")
writer = deployment.get_writer(DEVICE)
writer.get_row = lambda time_ms: {"x": time_ms // 100 % 50}
deployment.start_all()
deployment.stop_nodes(DEVICE)
subprocess.run(["mount", "-o", "remount,ro,bind", path], check=True)
deployment.start_nodes(DEVICE)
time.sleep(5)
from_ms = get_time_ms()
if not IS_CONTROL:
    deployment.reload_nodes(DEVICE)
time.sleep(25)
samples, gaps = deployment.read_history(DEVICE + "/x", from_ms, from_ms + 18000)
expected = {time_ms for time_ms in writer.rows.copy() if from_ms <= time_ms < from_ms + 18000}
missing_count = len(expected - {sample[0] for sample in samples})
if deployment.processes[DEVICE].poll() is not None:
    finish(1, "the device has exited on its read-only spool")
is_refused = "another running device" in deployment.read_log(DEVICE)
finish(int(is_refused or missing_count > 20), f"{missing_count} of {len(expected)} rows are missing with the link up; refused as a "
       f"duplicate: {is_refused}; gaps: {[(start - from_ms, end - from_ms, reason) for start, end, reason in gaps]}")
