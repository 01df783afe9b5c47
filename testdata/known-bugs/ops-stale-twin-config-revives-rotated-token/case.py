"""The third release replaces a leaked token. BINARY then applies the unchanged plan beside an older copy of one twin's
directory. With CONTROL=1, there is no such copy."""
import os
import shutil
import sys
from pathlib import Path

from deployment import IS_CONTROL, Deployment, finish, log, wait_until

deployment = Deployment(os.environ["TWINSYNC_27BCAAE"], devices=["t1"])
deployment.start_all()
leaked_token = deployment.token


def is_accepted(token: str) -> bool:
    deployment.token = token
    return "values" in deployment.call_api("GetValues", streams=["plant/t1/x"])


if not IS_CONTROL:
    shutil.copytree(f"{deployment.directory}/twin-3", f"{deployment.directory}/twin-3.old", ignore=shutil.ignore_patterns("data"))
deployment.apply_plan("--revoke", "control.token")
new_token = Path(deployment.directory, "control.token").read_text().strip()
deployment.reload_nodes(*deployment.list_twins())
wait_until(lambda: is_accepted(new_token) and not is_accepted(leaked_token))

deployment.binary = os.path.abspath(sys.argv[1])
log(deployment.apply_plan().stdout)
deployment.stop_nodes(*deployment.processes)
deployment.start_nodes(*deployment.list_twins(), *deployment.list_gateways())
deployment.wait_until_ready()
result = (is_accepted(leaked_token), is_accepted(new_token))
finish(int(result != (False, True)), f"after the upgrade, the leaked token is accepted: {result[0]}; its replacement: {result[1]}")
