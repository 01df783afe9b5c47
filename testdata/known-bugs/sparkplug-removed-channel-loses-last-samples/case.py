import signal
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import RowWriter, SparkplugHost, start_broker, start_publisher

CHANNELS = "channel,unit,bound,max_bound,priority,type\ncount,,0,0,high,int\n{},kW,0,0,low,int\n"


def main() -> None:
    cluster = Cluster(CHANNELS.format("first"), emulates_link=True).start()
    device = cluster.start_device()
    RowWriter(device, lambda index: dict.fromkeys(("count", "first", "second", "third"), index))
    start_broker(cluster)
    host = SparkplugHost(keep_alive_s=4).connect()
    start_publisher(cluster, "--state-dir", cluster.get_path("state"), "--host-keep-alive", "4s")
    assert wait_until(lambda: len(host.metrics["t1", "first"]) > 20, 60), "no live data"

    def count_missing(channel: str) -> int:
        names = channel, f"Former/{channel}/int kW"
        times_ms = {metric.time_ms for name in names for metric in list(host.metrics["t1", name])}
        samples = cluster.get_history("plant/t1/" + channel, from_ms, to_ms)[0]
        return sum(sample["time_ms"] not in times_ms for sample in samples)

    from_ms = get_time_ms()
    cluster.set_link("--delay-ms", "300")
    time.sleep(4.2)
    if IS_CONTROL:
        cluster.write_file("d/plant/t1/channels.csv", CHANNELS.format("first").replace("kW", "W"))
    else:
        cluster.write_file("d/plant/t1/channels.csv", CHANNELS.split("{")[0])
    device.send_signal(signal.SIGHUP)
    to_ms = get_time_ms()
    time.sleep(15)
    assert wait_until(lambda: not count_missing("count"), 40), "count was not backfilled"
    wait_until(lambda: not count_missing("first"), 45)
    missing_count = count_missing("first")
    exit_with_result(not missing_count, f"the host lacks {missing_count} saved samples of first, and none of count")


run_case(main)
