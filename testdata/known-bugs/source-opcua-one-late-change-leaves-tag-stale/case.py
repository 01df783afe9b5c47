import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until, start_thread


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nspeed,0.1,0.4,high\nbrake,0.1,0.4,high\n").start()
    server = OPCUAServer(cluster, {"speed": 0, "brake": 0})
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    start_ms = get_time_ms()

    def write_scans() -> None:
        """Writes the only change of brake in scan 100, 2 s after its timestamp."""
        for index in range(2000):
            time_ms = start_ms + index * 100
            sleep_until(time_ms)
            server.write_values({"speed": index + 1}, time_ms)
            if index == 100:
                server.write_values({"brake": 1}, time_ms - (0 if IS_CONTROL else 2000))

    start_thread(write_scans)
    sleep_until(start_ms + 100_000)
    assert wait_until(lambda: not cluster.get_values()["plant/t1/speed"]["stale"], 5), "speed is stale"
    stale_count, read_count = 0, 50
    for _ in range(read_count):
        time.sleep(0.2)
        stale_count += cluster.get_values()["plant/t1/brake"]["stale"]
    _, gaps = cluster.get_history("plant/t1/brake", start_ms + 20_000, start_ms + 100_000)
    exit_with_result(stale_count < read_count // 5, f"90 s after its change, brake was stale in {stale_count} of "
                     f"{read_count} reads; 80 s of its history have {len(gaps)} gaps")


run_case(main)
