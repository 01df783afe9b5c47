"""Comments out the only site name in a token's scope. With CONTROL=1, the whole line is commented out."""
import sys
import time
from pathlib import Path

from deployment import IS_CONTROL, Deployment, finish, json, log

deployment = Deployment(sys.argv[1], devices=["t1"])
deployment.plan["sites"].append(deployment.describe_site("north", ["u1"], 15001))


def apply_scope(item_line: str) -> None:
    other_tokens = "".join(f"- {json.dumps(token)}\n" for token in deployment.plan["tokens"])
    Path(deployment.directory, "plan.yaml").write_text(
        f"twins: {json.dumps(deployment.plan['twins'])}\nsites: {json.dumps(deployment.plan['sites'])}\n"
        f"tokens:\n{other_tokens}- name: vendor\n  role: control\n  sites:\n  {item_line}\n")
    log(deployment.run_command("apply", "--dir", deployment.directory, is_required=False).stdout)


def can_read_plant() -> bool:
    return "values" in deployment.call_api("GetValues", streams=["plant/t1/x"])


apply_scope("- north")
deployment.start_all()
deployment.token = Path(deployment.directory, "vendor.token").read_text().strip()
if can_read_plant():
    finish(2, "the scope [north] reaches plant")
apply_scope("# - north" if IS_CONTROL else "- # north")
deployment.reload_nodes(*deployment.list_twins())
time.sleep(2)
is_readable = can_read_plant()
finish(int(is_readable), f"the token whose only site was north reads plant: {is_readable}")
