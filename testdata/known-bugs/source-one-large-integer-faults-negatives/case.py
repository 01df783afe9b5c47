"""One reading above 2^63 must not turn the later negative readings of a channel without a type into faults."""
import signal, time
from cluster import *
from peers import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority\nyaw_turns,0,0,high\n").start()
    outlier = 2**63 - 1 if IS_CONTROL else 2**64 - 1
    writer = RowWriter(cluster.start_device(), lambda index: {"yaw_turns": outlier if index == 20 else -2})
    time.sleep(6)
    writer.stop()
    cluster.stop_process("t1", signal.SIGTERM)
    start_ms = get_time_ms()
    RowWriter(cluster.start_device(), lambda index: {"yaw_turns": -2})
    get_samples = lambda: cluster.get_history("plant/t1/yaw_turns", start_ms, get_time_ms() + 1)[0]
    assert wait_until(lambda: len(get_samples()) >= 30, 30), "no samples after the restart"
    samples = get_samples()
    fault_count = sum(get_number(sample) != -2 for sample in samples)
    print(cluster.read_log("t1"))
    exit_with_result(fault_count == 0, f"after a restart, {fault_count} of {len(samples)} readings of -2 are stored as sensor_fault")


run_case(main)
