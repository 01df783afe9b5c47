import signal
import threading
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import RowWriter, SparkplugHost, start_broker, start_publisher

CHANNELS = "channel,bound,max_bound,priority,type\ncount,0,0,high,int\npower,0,0,high,int\n"


def main() -> None:
    cluster = Cluster(CHANNELS, emulates_link=True).start()
    device, power_ended = cluster.start_device(), threading.Event()
    RowWriter(device, lambda index: {"count": index} if power_ended.is_set() else {"count": index, "power": index})
    start_broker(cluster)
    host = SparkplugHost(keep_alive_s=4).connect()
    start_publisher(cluster, "--state-dir", cluster.get_path("state"), "--host-keep-alive", "4s")
    assert wait_until(lambda: len(host.metrics["t1", "power"]) > 20, 60), "no live data"

    def count_missing(channel: str) -> int:
        samples = cluster.get_history("plant/t1/" + channel, from_ms, to_ms)[0]
        assert len(samples) > 100, "history is incomplete"
        return len(host.list_missing_times("t1", channel, samples))

    from_ms = get_time_ms()
    cluster.stop_process("link")
    time.sleep(15)
    power_ended.set()
    time.sleep(3)
    if not IS_CONTROL:
        device.send_signal(signal.SIGHUP)
    time.sleep(3)
    to_ms = get_time_ms()
    cluster.start_node("link")
    time.sleep(20)
    assert wait_until(lambda: not count_missing("count"), 40), "count was not backfilled"
    wait_until(lambda: not count_missing("power"), 70)
    missing_count = count_missing("power")
    exit_with_result(not missing_count, f"the host lacks {missing_count} saved samples of power, and none of count")


run_case(main)
