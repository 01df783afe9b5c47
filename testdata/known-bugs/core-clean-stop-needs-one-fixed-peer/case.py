"""twin-2 stops cleanly, twin-1 dies, and twin-2 starts again. With CONTROL=1, twin-1 dies before the stop."""
import signal
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, wait_until

deployment = Deployment(sys.argv[1], devices=["t1"])
deployment.start_all()
time.sleep(2)
if IS_CONTROL:
    deployment.stop_nodes("twin-1", signal_number=signal.SIGKILL)
deployment.stop_nodes("twin-2")
time.sleep(2)
if not IS_CONTROL:
    deployment.stop_nodes("twin-1", signal_number=signal.SIGKILL)
time.sleep(3)
deployment.start_nodes("twin-2")
is_serving = wait_until(lambda: deployment.get_value("plant/t1/x", 2).get("stale") is False, 40, is_required=False)
print(deployment.run_client("status", twins=(2,)))
finish(int(not is_serving), f"twin-2 stopped cleanly and one peer kept running; fresh values within 40 s: {bool(is_serving)}")
