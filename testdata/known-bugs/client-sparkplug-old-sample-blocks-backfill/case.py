"""One metric with an old as-of time must not keep the other metrics of its device from being backfilled."""
import json, os, time
from cluster import *
from peers import *

AGE_MS = 60_000 if IS_CONTROL else int(os.environ.get("AGE_DAYS", 365)) * 86_400_000


def main():
    cluster = Cluster("channel,bound,max_bound,priority\ncount,0,0,high\nservice_count,0,0,low\n").start()
    device = cluster.start_device()
    device.stdin.write(json.dumps({"time": get_time_ms() - AGE_MS, "service_count": 1}) + "\n")
    other_fields = {}
    RowWriter(device, lambda index: {"count": index, **other_fields})
    assert wait_until(lambda: "asOf" in cluster.get_values("plant/t1/*")["plant/t1/service_count"], 30), "the old sample is not live"
    start_broker(cluster)
    host = SparkplugHost(keep_alive_s=60).connect()
    start_publisher(cluster)
    assert wait_until(lambda: len(host.metrics["t1", "count"]) > 20, 40), "no live data"
    host.client.abort()
    from_ms = get_time_ms()
    time.sleep(5)
    other_fields["service_count"] = 2
    time.sleep(5)
    to_ms = get_time_ms()
    host.connect()
    get_samples = lambda: cluster.get_history("plant/t1/count", from_ms, to_ms)[0]
    assert wait_until(lambda: len(get_samples()) >= 100, 30), "history is incomplete"
    samples = get_samples()
    wait_until(lambda: not host.list_missing_times("t1", "count", samples), 60)
    missing = host.list_missing_times("t1", "count", samples)
    print(cluster.read_log("publisher"))
    exit_with_result(not missing, f"{(get_time_ms() - to_ms) / 1000:.0f} s after its return, the host lacks {len(missing)} of {len(samples)} samples of count")


run_case(main)
