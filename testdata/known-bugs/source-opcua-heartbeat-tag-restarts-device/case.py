import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, SparkplugHost, set_source, sleep_until, start_broker, start_publisher, start_thread


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nspeed,0.1,0.4,high\nyaw,0.1,0.4,normal\n").start()
    server = OPCUAServer(cluster, {"speed": 0, "yaw": 0})
    start_ms = get_time_ms()

    def write_scans() -> None:
        """Stamps yaw at each change, and once a second while it rests. It moves in 2 s of every 12 s."""
        yaw = 0
        for index in range(2000):
            time_ms = start_ms + index * 100
            sleep_until(time_ms)
            is_moving = index % 120 >= 100 and not IS_CONTROL
            yaw += is_moving
            server.write_values({"speed": index} | ({"yaw": yaw} if is_moving or index % 10 == 0 else {}), time_ms)

    start_thread(write_scans)
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    start_broker(cluster)
    host = SparkplugHost().connect()
    start_publisher(cluster)
    sleep_until(start_ms + 26_000)
    assert any(event[1] == "DBIRTH" for event in host.events), "the host has no DBIRTH"
    from_ms = get_time_ms()
    cluster.start_process("watch", [cluster.binary, "condition", "plant/t1/speed > 1", "--watch", "--api",
                                    "http://127.0.0.1:15201", "--token-file", cluster.get_path("d/read.token")])
    time.sleep(48)
    message_types = [event[1] for event in host.events if event[0] > from_ms]
    arrivals_ms = [metric.arrival_ms for metric in host.metrics["t1", "speed"]
                   if metric.arrival_ms > from_ms and not metric.is_historical]
    silence_ms = max(later - earlier for earlier, later in zip(arrivals_ms, arrivals_ms[1:]))
    exit_with_result(message_types.count("DDEATH") < 3,
                     f"in 48 s: {message_types.count('DDEATH')} DDEATH, {message_types.count('NBIRTH')} NBIRTH, up to "
                     f"{silence_ms} ms without a live metric of speed, and "
                     f"{cluster.read_log('watch').count('undetermined')} undetermined events in a watch of speed")


run_case(main)
