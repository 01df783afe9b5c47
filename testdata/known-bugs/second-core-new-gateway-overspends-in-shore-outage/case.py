"""A site's only link has a daily budget of 100 kB. The site loses its quorum, and the gateway restarts 5 s later.

With CONTROL=1 the gateway keeps running.
"""
from fleet import *

BUDGET_BYTES = 100_000


def get_link_bytes():
    reply = json.loads(subprocess.run("nft -j list counter inet usage traffic".split(), capture_output=True, check=True).stdout)
    return reply["nftables"][-1]["counter"]["bytes"]


def check(fleet):
    require(-time.time() % 86400 > 180, "the daily budget would be renewed during the run")
    subprocess.run(["nft", "add table inet usage; add counter inet usage traffic; add chain inet usage input {type filter hook input priority 0;};"
                    "add rule inet usage input udp dport 7402 counter name traffic; add rule inet usage input udp sport 7402 counter name traffic"], check=True)
    site = fleet.plan["sites"][0]
    del site["link_kbps"]
    site["links"] = [{"name": "satellite", "rate_kbps": 64, "daily_budget_mb": BUDGET_BYTES / 1e6}]
    fleet.apply("--yes")
    fleet.start_all()
    require(wait_until(lambda: not fleet.get_value(1, "s1")["stale"], 20), "no fresh value")
    time.sleep(3)
    fleet.stop_node("twin-2")
    fleet.stop_node("twin-3")
    time.sleep(5)
    fleet.log(get_link_bytes(), "bytes before the outage")
    if not IS_CONTROL:
        fleet.stop_node("s1/gateway-1")
        fleet.start_node("gateway", "s1/gateway-1")
    for _ in range(7):
        time.sleep(20)
        fleet.log(get_link_bytes(), "bytes")
    used_bytes, limit_bytes = get_link_bytes(), BUDGET_BYTES + 15_000
    return int(used_bytes > limit_bytes), f"expected at most {limit_bytes} bytes on the link, with 15 kB for the restart; got {used_bytes}"


run_case(lambda binary: Fleet(binary, 3), check)
