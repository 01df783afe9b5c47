"""A device starts on a read-only spool, and restarts once that is writable. With CONTROL=1 it is always writable."""
import subprocess
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, get_time_ms, parse_time, wait_until

CHANNELS = "channel,unit,bound,max_bound,priority,type\nx,degC,0.05,0.8,normal,float\n"
DEVICE = "plant/t1"
deployment = Deployment(sys.argv[1], devices=["t1"], channels=CHANNELS)
path = deployment.mount_data(DEVICE, "-t", "tmpfs", "none")
deployment.get_writer(DEVICE).get_row = lambda time_ms: {"x": time_ms // 100 % 50}
deployment.start_all()
deployment.stop_nodes(DEVICE)
if not IS_CONTROL:
    subprocess.run(["mount", "-o", "remount,ro,bind", path], check=True)
deployment.start_nodes(DEVICE)
time.sleep(6)
deployment.stop_nodes(DEVICE)
subprocess.run(["mount", "-o", "remount,rw,bind", path], check=True)
restart_ms = get_time_ms()
deployment.start_nodes(DEVICE)
wait_until(lambda: parse_time(deployment.get_value(DEVICE + "/x")["asOf"]) > restart_ms, 70, "a live value")
delay_ms = get_time_ms() - restart_ms
is_refused = "another running device" in deployment.read_log(DEVICE)
finish(int(is_refused), f"first live value {delay_ms} ms after the restart; refused as a duplicate: {is_refused}")
