import time
from cluster import *
from peers import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type\ncount,0,0,high,int\n", devices=("t1", "t2")).start()
    writers = {name: RowWriter(cluster.start_device(name), lambda index: {"count": index}) for name in ("t1", "t2")}
    start_broker(cluster)
    host = SparkplugHost(keep_alive_s=60).connect()
    start_publisher(cluster)
    assert wait_until(lambda: all(len(host.metrics[name, "count"]) > 20 for name in writers), 40), "no live data"
    host.client.abort()
    from_ms = get_time_ms() + 500
    time.sleep(15.5)
    to_ms = get_time_ms()
    if not IS_CONTROL:
        writers["t1"].stop()  # The turbine's controller fails. Its device stays connected.
    time.sleep(5)
    host.connect()
    get_samples = lambda name: cluster.get_history(f"plant/{name}/count", from_ms, to_ms)[0]
    assert len(get_samples("t1")) >= 149, "history is incomplete"
    list_missing = lambda name: host.list_missing_times(name, "count", get_samples(name))
    assert wait_until(lambda: not list_missing("t2"), 40), "the other device was not backfilled"
    wait_until(lambda: not list_missing("t1"), 45)
    missing = list_missing("t1")
    exit_with_result(not missing, f"the host lacks {len(missing)} of {len(get_samples('t1'))} saved samples of t1, and none of t2")


run_case(main)
