"""90 devices write 4 `high` and 4 `normal` channels every 300 ms, and the link fades from 40 to 18 kbps.

The control (CONTROL=1) fades to 28 kbps.
"""
from limit_cluster import *

FADE_KBPS = 28 if IS_CONTROL else 18


def run():
    names = [f"t{index}" for index in range(90)]
    channels = format_channels(4, "high", prefix="h") + format_channels(4, "normal", prefix="n", has_header=False)
    link = {"name": "radio", "rate_kbps": 40, "loss_percent": 0}
    cluster = LinkCluster(channels, [link], devices=names).start()
    load = Load(cluster)
    load.open_devices(names, 120)
    load.call("StartWriting", names, Signal="walk", Amplitude=2, IntervalMs=300)
    time.sleep(12)
    cluster.set_conditions("radio", "--rate-kbps", str(FADE_KBPS))
    time.sleep(30)
    high, normal = collections.Counter(), collections.Counter()
    for _ in range(60):
        high.update(cluster.count_states("plant/*/h0"))
        normal.update(cluster.count_states("plant/*/n0"))
        time.sleep(0.23)
    describe = lambda counts: ", ".join(f"{100 * counts[key] // counts['all']}% {key}" for key in ("stale", "widened", "decimated", "shed"))
    exit_with_result(high["stale"] - high["shed"] < 0.05 * high["all"],
                     f"on {FADE_KBPS} kbps, high is {describe(high)}; normal is {describe(normal)}")


run_case(run)
