import json, signal, time
from cluster import *
from peers import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type\nspeed,0,0,high,int\npower,0,0,high,int\n").start()
    settings = f"persistence true\npersistence_location {cluster.directory}/\n"
    start_broker(cluster, settings)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="turbine/#")
    cluster.start_device()
    count_connections = lambda: cluster.read_log("t1").count("connected to the source")
    assert wait_until(count_connections, 30), "the device did not connect"
    time.sleep(3)
    publisher, start_ms = MQTTClient("publisher"), get_time_ms() - 1000
    # Each topic has the last second's scans. In the control, the topics share no timestamp.
    for channel, offset_ms in (("speed", 0), ("power", int(IS_CONTROL))):
        records = [{"time": format_time(start_ms + index * 100 + offset_ms), channel: index} for index in range(10)]
        publisher.publish("turbine/" + channel, json.dumps(records), is_retained=True)
        time.sleep(0.3)
    get_samples = lambda: cluster.get_history("plant/t1/*", start_ms, start_ms + 1000)[0]
    assert wait_until(lambda: len(get_samples()) == 20, 30), "history is incomplete"
    cluster.stop_process("broker", signal.SIGTERM)
    start_broker(cluster, settings)
    assert wait_until(lambda: count_connections() == 2, 30), "the device did not reconnect"
    time.sleep(15)
    count = len(get_samples())
    exit_with_result(count == 20, f"20 readings were published; after the broker's restart history has {count} samples")


run_case(main)
