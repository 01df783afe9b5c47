import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until, start_thread


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nyaw,0.1,0.4,high\nbrake,0.1,0.4,high\n").start()
    server = OPCUAServer(cluster, {"yaw": 0, "brake": 1})
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    start_ms = get_time_ms()

    def write_scans() -> None:
        """Stamps only changes. yaw changes in 2 s of every 8 s, or always in the control."""
        for index in range(1000):
            sleep_until(start_ms + index * 100)
            if IS_CONTROL or index % 80 < 20:
                server.write_values({"yaw": index + 1}, start_ms + index * 100)

    start_thread(write_scans)
    time.sleep(8)
    stale_count, read_count = 0, 120
    for _ in range(read_count):
        time.sleep(0.2)
        stale_count += cluster.get_values()["plant/t1/brake"]["stale"]
    exit_with_result(stale_count < read_count // 10, f"brake was stale in {stale_count} of {read_count} reads")


run_case(main)
