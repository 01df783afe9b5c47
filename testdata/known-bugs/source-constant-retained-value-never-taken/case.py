"""A retained message without a timestamp counts as new if it follows another on its topic within 2 s."""
import time
from cluster import *
from peers import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,topic\nbrake,0,0,high,t1/brake\ncount,0,0,high,t1/count\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="t1/#")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    publisher, start_ms = MQTTClient("publisher"), get_time_ms()
    for index in range(40):
        publisher.publish("t1/brake", "0" if IS_CONTROL and index == 0 else "1", True)
        publisher.publish("t1/count", str(index), True)
        time.sleep(0.25)
    count_samples = lambda channel: len(cluster.get_history("plant/t1/" + channel, start_ms, get_time_ms())[0])
    assert wait_until(lambda: count_samples("count") >= 35, 20), "count has too few samples"
    sample_count = count_samples("brake")
    exit_with_result(sample_count >= 35, f"{sample_count} of 40 messages of brake, 250 ms apart, are stored, and {count_samples('count')} of count")


run_case(main)
