"""An input with the rows of two turbines and no filter must be refused, wherever the record names its turbine."""
import json
from cluster import *
from peers import get_number


def main():
    cluster = Cluster("channel,bound,max_bound,priority,address\nwind,0,0,high,fields.wind\n").start()
    start_ms, lines = get_time_ms() - 10_000, []
    for index in range(20):
        turbine, wind = (("t1", 7), ("t2", 25))[index % 2]
        tags = {"turbine": turbine} if IS_CONTROL else {"tags": {"turbine": turbine}}
        lines.append(json.dumps({"fields": {"wind": wind}, "name": "scada", **tags, "timestamp": start_ms + 100 * index}))
    device = cluster.start_device()
    device.communicate("\n".join(lines) + "\n", timeout=60)
    if device.returncode != 0:
        assert "set filter" in cluster.read_log("t1"), cluster.read_log("t1")
        exit_with_result(True, "the device asks for a filter")
    numbers = [get_number(sample) for sample in cluster.get_history("plant/t1/wind", start_ms, get_time_ms())[0]]
    live = get_number(cluster.get_values()["plant/t1/wind"])
    exit_with_result(25 not in numbers, f"exit status 0; t1's history has {numbers.count(25)} readings of t2, and its live value is {live} instead of 7")


run_case(main)
