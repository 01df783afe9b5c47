import json
from cluster import *
from peers import *
from sources import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type,expression\nspeed,0,0,high,float,\ntemperature,0,0,low,float,\n"
                      "trip,0,0,high,int,speed > 1800 or temperature > 90\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="park/t1/#")
    cluster.start_device()
    wait_for_connection(cluster)
    publisher = MQTTClient("publisher")
    publish = lambda name, time_ms, value: publisher.publish("park/t1/" + name, json.dumps({"time": time_ms, name: value}))

    def publish_scan(index, time_ms):
        """temperature has 1 Hz, is 0.7 s late once at 2 s, and stops at 15 s. speed exceeds 1800 from 17 s."""
        is_delayed = index in (20, 27) and not IS_CONTROL
        if index % 10 == 0 and index <= 150 and not is_delayed:
            publish("temperature", time_ms, 60.5)
        publish("speed", time_ms, 1900.5 if index >= 170 else 1500.5)
        if index == 27 and is_delayed:
            publish("temperature", time_ms - 700, 60.5)

    generator = ScanGenerator(publish_scan, lambda index: index)
    sleep_until(generator.start_ms + 17000)
    assert wait_until(lambda: get_number(cluster.get_values()["plant/t1/trip"]) == 1, 20), "trip never became 1"
    delay_ms = get_time_ms() - generator.start_ms - 17000
    exit_with_result(delay_ms < 2000, f"expected trip = 1 within 2 s of the overspeed; got it after {delay_ms} ms")


run_case(main)
