"""One of three twins is cut off from the other two, which have a quorum for both sites. Clients reach all three."""
import os
import subprocess
import time

import deployment
from deployment import (IS_CONTROL, APIError, call_api, create_deployment, describe_site, report_result, run_client,
                        start_deployment, start_device, start_process, wait_until)

ISOLATED_GROUP_ID, OTHER_GROUP_ID = 61001, 61002
PARTITION_RULES = f"""table inet partition {{ chain output {{ type filter hook output priority 0;
    meta skgid {ISOLATED_GROUP_ID} tcp dport 17411-17429 reject with tcp reset;
    meta skgid {OTHER_GROUP_ID} tcp dport 17401-17409 reject with tcp reset;
}}; }}
"""


def start_process_in_group(node: str) -> None:
    """Gives the node's sockets a group ID that PARTITION_RULES can match."""
    group_id = os.getgid()
    os.setgid(ISOLATED_GROUP_ID if node == "twin-1" else OTHER_GROUP_ID)
    start_process(node)
    os.setgid(group_id)


deployment.start_process = start_process_in_group
create_deployment([describe_site("a", ["t1"]), describe_site("b", ["t1"], index=1)])
start_deployment()
for site in "ab":
    start_device(f"{site}/t1", x=50, y=50)
if not IS_CONTROL:
    subprocess.run(["nft", "-f", "-"], input=PARTITION_RULES, text=True, check=True)
time.sleep(5)
for site in "ab":
    wait_until(f"twin-2 serves site {site}", lambda: call_api("GetValues", {"streams": [f"{site}/t1/x"]}, twin_index=1))
run_client("get", "*/t1/x")
try:
    page = call_api("GetHistory", {"streams": ["*/t1/x"], "from": deployment.format_time(time.time() - 60)})
    print(f"GetHistory on twin-1: HTTP 200 with {len(page['series'])} series")
except APIError as error:
    print("GetHistory on twin-1:", error.code)
result = run_client("announcements", "--lanes", is_required=False)
report_result(result.returncode == 0, f"`announcements --lanes` with all three twins exits {result.returncode}: {result.stdout[-400:]}")
