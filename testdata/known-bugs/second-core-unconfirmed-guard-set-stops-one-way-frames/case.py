"""GRY-3: a guard reaches the device as the link fails, four more are added, and only the uplink returns.

With CONTROL=1 a frame names that guard before the link fails.
"""
import threading
from cluster import *

CHANNEL_COUNT = 8


def write_rows(device):
    while device.poll() is None:
        device.stdin.write(json.dumps({f"c{index}": time.time() % 100 for index in range(CHANNEL_COUNT)}) + "\n")
        time.sleep(0.1)


def add_guard(cluster, channel, threshold):
    cluster.call_api("AddGuard", {"streams": [f"plant/t1/{channel}"], "threshold": threshold}, token="control")


def add_guards(cluster):
    for index in range(4):
        add_guard(cluster, f"c{index}", 80)


def get_age_s(cluster):
    return get_time_ms() / 1000 - parse_time(cluster.get_values()["plant/t1/c7"]["asOf"]) / 1000


def run():
    threading.excepthook = lambda _: None
    channels = "channel,bound,max_bound,priority\n" + "".join(f"c{index},0.01,0.1,high\n" for index in range(CHANNEL_COUNT))
    cluster = Cluster(channels, emulates_link=True).start()
    threading.Thread(target=write_rows, args=[cluster.start_device()], daemon=True).start()
    assert wait_until(lambda: [value["stale"] for value in cluster.get_values().values()] == [False] * CHANNEL_COUNT, 30), "no fresh values"
    add_guard(cluster, "*", 50)
    time.sleep(5)
    if IS_CONTROL:
        add_guard(cluster, "*", 60)
        time.sleep(3)
    cluster.set_link("--uplink-down")
    if not IS_CONTROL:
        add_guard(cluster, "*", 60)
    time.sleep(1.5)
    cluster.set_link("--downlink-down")
    time.sleep(2)
    add_guards(cluster)
    cluster.set_link("--uplink-down=false")
    time.sleep(20)
    age_s = get_age_s(cluster)
    exit_with_result(age_s < 3, f"20 s after the uplink has returned, the newest high value is {age_s:.1f} s old")


run_case(run)
