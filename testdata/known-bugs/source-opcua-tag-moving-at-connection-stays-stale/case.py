import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until, start_thread


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\n"
                      "mode,0.1,0.4,high\nbrake,0.1,0.4,high\nyaw,0.1,0.4,high\n").start()
    restamped = {"mode": 12.0, "brake": 0.0}
    server = OPCUAServer(cluster, dict(restamped, yaw=100.0))
    start_ms, is_moving = get_time_ms(), not IS_CONTROL

    def write_scans() -> None:
        """Writes yaw only when it changes."""
        for index in range(1500):
            sleep_until(start_ms + index * 100)
            server.write_values(restamped | ({"yaw": 101.0 + index} if is_moving else {}), start_ms + index * 100)

    start_thread(write_scans)
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    time.sleep(4)
    is_moving = True
    time.sleep(4)
    is_moving = False
    time.sleep(20)
    assert wait_until(lambda: not cluster.get_values()["plant/t1/mode"]["stale"], 5), "mode is stale"
    is_fresh = bool(wait_until(lambda: not cluster.get_values()["plant/t1/yaw"]["stale"], 5))
    exit_with_result(is_fresh, f"yaw: fresh={is_fresh}, age={cluster.get_values()['plant/t1/yaw']['age']}")


run_case(main)
