"""In an outage, a device that samples at 1 Hz is killed, and starts with an edited bound. CONTROL=1 stops it cleanly."""
import signal
import sys
import time

from deployment import CHANNELS, IS_CONTROL, Deployment, finish, format_time, get_default_row, get_time_ms

DEVICE, GATEWAY = "plant/t1", "plant/gateway-1"

deployment = Deployment(sys.argv[1], devices=["t1"])
writer = deployment.get_writer(DEVICE)
writer.get_row = lambda time_ms: {} if time_ms % 1000 else get_default_row(time_ms)
deployment.start_all()
time.sleep(3)
from_ms = get_time_ms()
deployment.stop_nodes(GATEWAY)
time.sleep(10)
deployment.stop_nodes(DEVICE, signal_number=signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
deployment.change_channels(CHANNELS.replace("degC,0.05", "degC,0.1"))
deployment.start_nodes(DEVICE)
time.sleep(10)
deployment.start_nodes(GATEWAY)
to_ms = get_time_ms()
time.sleep(15)
samples, gaps = deployment.read_history(DEVICE + "/y", from_ms, to_ms)
if {sample[0] for sample in samples} != {time_ms for time_ms in writer.rows.copy() if from_ms <= time_ms < to_ms}:
    finish(2, "history differs from the written rows")
reply = deployment.call_api("GetWindows", streams=[DEVICE + "/y"], length="5s",
                            **{"from": format_time(from_ms), "to": format_time(to_ms)})
completeness = [window.get("completeness", 0) for series in reply.get("series", []) for window in series["windows"]]
print([(start - from_ms, end - from_ms, reason) for start, end, reason in gaps])
finish(int(len(gaps) > 1), f"all {len(samples)} samples are saved, with {len(gaps)} gaps; expected at most the one of the "
       f"restart; completeness of the windows: {completeness or reply}")
