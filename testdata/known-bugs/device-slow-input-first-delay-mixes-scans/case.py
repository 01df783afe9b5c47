import json
from cluster import *
from peers import *
from sources import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type,interval,expression\nvoltage,0,0,high,float,2s,\ncurrent,0,0,high,float,2s,\n"
                      "power,0,0,high,float,,voltage * current\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="park/t1/#")
    cluster.start_device()
    wait_for_connection(cluster)
    publisher, delayed = MQTTClient("publisher"), []
    publish = lambda name, time_ms, value: publisher.publish("park/t1/" + name, json.dumps({"time": time_ms, name: value}))

    def publish_scan(index, time_ms):
        """The product is 1000 in each scan. current is held up from scan 4 to scan 6."""
        voltage = 100 * 2 ** (index % 4)
        publish("voltage", time_ms, voltage)
        delayed.append((time_ms, 1000 / voltage))
        while delayed and (IS_CONTROL or index not in (4, 5, 6)):
            publish("current", *delayed.pop(0))

    generator = ScanGenerator(publish_scan, lambda index: index, 2000)
    sleep_until(generator.start_ms + 22000)
    samples, _ = cluster.get_history("plant/t1/power", generator.start_ms + 2000, generator.start_ms + 18000)
    values = [get_number(sample) for sample in samples]
    assert len(values) >= 8, "history lacks results"
    exit_with_result(set(values) <= {1000, None}, f"expected 1000 or no number in each result; got {values}")


run_case(main)
