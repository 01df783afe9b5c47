"""Feeds each input to a device of its own, and compares history with the expected samples. A refusal is right too."""
from cluster import *
from peers import get_number

CHANNELS = "channel,bound,max_bound,priority\nwind,0,0,high\npower,0,0,high\n"
NOW_MS = get_time_ms()
OLD_MS = NOW_MS - 3_600_000
NOW, OLD = format_time(NOW_MS), format_time(OLD_MS)

# Each case is an input, a channel, and its expected (time_ms, number) samples. The number of a fault is None.
CASES = [
    (f"{name},wind,{name},power\n{NOW},7,{OLD},1500", "power", [(OLD_MS, 1500)])
    for name in (["Timestamp"] if IS_CONTROL else ["SourceTimestamp", "sample_time", "ts"])
]


def main():
    names = [f"t{index + 1}" for index in range(len(CASES))]
    cluster, failures = Cluster(CHANNELS, names).start(), []
    for name, (text, channel, expected) in zip(names, CASES):
        device = cluster.start_device(name)
        device.communicate(text + "\n", timeout=60)
        if device.returncode != 0:
            assert not IS_CONTROL, cluster.read_log(name)
            continue
        samples, _ = cluster.get_history(f"plant/{name}/{channel}", OLD_MS - 60_000, get_time_ms() + 1000)
        actual = [(sample["time_ms"], get_number(sample)) for sample in samples]
        print(text, f"{channel}: expected {expected}, got {actual}", cluster.get_values(f"plant/{name}/{channel}"), sep="\n")
        if actual != expected:
            failures.append(f"{channel} is {[(format_time(time_ms), number) for time_ms, number in actual]}")
    exit_with_result(not failures, f"{len(failures)} of {len(CASES)} inputs are stored wrongly with exit status 0. " + "; ".join(failures))


run_case(main)
