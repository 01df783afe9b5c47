import signal
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until, start_thread


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nspeed,0.1,0.4,high\nyaw,0.1,0.4,high\n").start()
    server = OPCUAServer(cluster, {"speed": 0, "yaw": 100})
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    start_ms = get_time_ms()

    def write_scans() -> None:
        """Stamps only changes. yaw changes for 3 s, and is Uncertain for one of them."""
        for index in range(1500):
            time_ms = start_ms + index * 100
            sleep_until(time_ms)
            server.write_values({"speed": index}, time_ms)
            if 50 <= index < 80:
                status = "UncertainSensorNotAccurate" if 60 <= index < 70 and not IS_CONTROL else "Good"
                server.write_values({"yaw": 100 + index}, time_ms, status=status)

    def wait_until_fresh(channel: str) -> bool:
        return bool(wait_until(lambda: not cluster.get_values()[f"plant/t1/{channel}"]["stale"], 5))

    start_thread(write_scans)
    time.sleep(20)
    assert wait_until_fresh("speed"), "speed is stale"
    is_fresh_before_restart = wait_until_fresh("yaw")
    cluster.stop_process("t1", signal.SIGTERM)
    cluster.start_device()
    time.sleep(10)
    assert wait_until_fresh("speed"), "speed is stale after the restart"
    is_fresh_after_restart = wait_until_fresh("yaw")
    exit_with_result(is_fresh_before_restart and is_fresh_after_restart,
                     f"yaw: fresh={is_fresh_before_restart} before the device's restart and {is_fresh_after_restart} "
                     f"after it; age={cluster.get_values()['plant/t1/yaw']['age']}")


run_case(main)
