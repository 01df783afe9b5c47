"""Deletes t2 from the plan after a backup, and restores that backup. With CONTROL=1, t2 stays with an empty spool."""
from deployment import *

deployment = Deployment(sys.argv[1])
deployment.apply_plan()
twins, backup_path = deployment.list_twins(), deployment.root + "/a.backup"
deployment.start_all()
time.sleep(2)
deployment.run_command("backup", "--config", deployment.get_config("twin-1"), backup_path)
from_ms = get_time_ms() + 1000
to_ms = from_ms + 3000
time.sleep(6)
saved, gaps = deployment.read_history("plant/t2/x", from_ms, to_ms)
assert len(saved) >= 29 and not gaps
deployment.stop_nodes("plant/t2")
deployment.erase_data("plant/t2")
if IS_CONTROL:
    deployment.start_nodes("plant/t2")
else:
    deployment.plan["sites"][0]["devices"][0]["names"] = ["t1"]
    deployment.apply_plan("--yes")
    deployment.reload_nodes(*twins, *deployment.list_gateways())
time.sleep(1)
deployment.stop_nodes(*twins, signal_number=signal.SIGKILL)
deployment.erase_data(*twins)
deployment.run_command("restore", "--config", deployment.get_config("twin-1"), backup_path)
deployment.start_nodes(*twins)
deployment.wait_until_ready()
deployment.wait_until_fresh()
time.sleep(10)
samples, gaps = deployment.read_history("plant/t2/x", from_ms, to_ms)
reasons = {gap[2] for gap in gaps}
finish(int(len(samples) < len(saved) and reasons != {"lost"}), f"{len(samples)} of {len(saved)} saved readings; gaps: {reasons}")
