"""One publisher's decimal comma must not change how the later JSON messages of another publisher are read."""
import json, time
from cluster import *
from peers import *


def main():
    cluster = Cluster("channel,unit,bound,max_bound,priority\npressure,bar,0.001,0.001,high\noil,C,0.1,0.1,low\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="t1/#")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    publisher, start_ms = MQTTClient("publisher"), get_time_ms()
    publisher.publish("t1/gearbox", json.dumps({"time": start_ms, "oil": "57.5" if IS_CONTROL else "57,5"}))
    for _ in range(50):
        time.sleep(0.1)
        publisher.publish("t1/hydraulics", json.dumps({"time": get_time_ms(), "pressure": "1.250"}))
    get_samples = lambda: cluster.get_history("plant/t1/pressure", start_ms, get_time_ms())[0]
    wait_until(lambda: len(get_samples()) == 50, 15)
    correct_count = sum(abs(sample.get("value", 0) - 1.25) <= sample["bound"] for sample in get_samples())
    value = cluster.get_values()["plant/t1/pressure"]
    print(cluster.read_log("t1"))
    exit_with_result(correct_count == 50, f'{correct_count} of 50 readings "1.250" are stored as 1.25; '
                     f"the live value is {value.get('value')} ± {value['bound']}, {value['quality']}, stale={value['stale']}")


run_case(main)
