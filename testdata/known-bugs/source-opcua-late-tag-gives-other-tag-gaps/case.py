import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until, start_thread

LATENCY_MS = 0 if IS_CONTROL else 2000


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nvibration,0.1,0.4,low\noil,0.1,0.4,high\n").start()
    server = OPCUAServer(cluster, {"vibration": 0, "oil": 60})
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    time.sleep(3)
    start_ms = get_time_ms()

    def write_scans() -> None:
        """oil changes every 700 ms, without latency. Only vibration is late."""
        for index in range(1000):
            time_ms = start_ms + index * 100
            sleep_until(time_ms)
            server.write_values({"vibration": index + 1}, time_ms - LATENCY_MS)
            if index % 7 == 0:
                server.write_values({"oil": 61 + index}, time_ms)

    start_thread(write_scans)
    time.sleep(40)
    samples, gaps = cluster.get_history("plant/t1/oil", start_ms + 12_000, start_ms + 35_000)
    assert samples, "oil has no samples"
    exit_with_result(len(gaps) < 10, f"23 s of oil's history have {len(samples)} samples and {len(gaps)} gaps")


run_case(main)
