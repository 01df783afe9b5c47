"""A circular mean must contain the mean of the true directions, or be absent."""
import random, time
from cluster import *
from peers import *

SPREAD = 160 if IS_CONTROL else 178


def main():
    cluster = Cluster("channel,unit,bound,max_bound,priority\nvane_a,deg,2,2,high\nvane_b,deg,2,2,high\n").start()
    generator = random.Random(1)

    def get_row(index):
        # The true mean is always 100, and the directions fit in a half circle.
        half_spread = generator.uniform(SPREAD - 10, SPREAD + 1.5) / 2
        return {"vane_a": 100 - half_spread, "vane_b": 100 + half_spread}

    RowWriter(cluster.start_device(), get_row)
    get_aggregate = lambda: cluster.call_api("GetAggregate", {"streams": ["plant/t1/vane_*"]})
    assert wait_until(lambda: not get_aggregate()["stale"], 30), "no fresh values"
    wrong_means = []
    for _ in range(300):
        mean = get_aggregate().get("mean")
        if mean and abs((mean["value"] - 100 + 180) % 360 - 180) > mean["bound"] + 1e-9:
            wrong_means.append(mean)
        time.sleep(0.1)
    exit_with_result(not wrong_means, f"{len(wrong_means)} of 300 means exclude the true 100 degrees: {wrong_means[:1]}")


run_case(main)
