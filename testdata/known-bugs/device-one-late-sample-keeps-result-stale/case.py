import json, time
from cluster import *
from peers import *
from sources import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type,interval,expression\npower,0,0,high,float,,\nsetpoint,0,0,normal,float,1s,\n"
                      "deviation,0,0,high,float,,power - setpoint\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="park/t1/#")
    cluster.start_device()
    wait_for_connection(cluster)
    publisher = MQTTClient("publisher")
    publish = lambda name, time_ms, value: publisher.publish("park/t1/" + name, json.dumps({"time": time_ms, name: value}))

    def publish_scan(index, time_ms):
        """setpoint is repeated every 7 s. Its second sample, and no other, arrives 0.7 s late."""
        is_delayed = index in (70, 77) and not IS_CONTROL
        if index % 70 == 0 and not is_delayed:
            publish("setpoint", time_ms, 900.5)
        publish("power", time_ms, 1000.5 + index)
        if index == 77 and is_delayed:
            publish("setpoint", time_ms - 700, 900.5)

    generator = ScanGenerator(publish_scan, lambda index: index)
    sleep_until(generator.start_ms + 21000)
    reads = [time.sleep(0.25) or cluster.get_values() for _ in range(56)]
    count_stale = lambda name: sum(values["plant/t1/" + name]["stale"] for values in reads)
    assert count_stale("power") + count_stale("setpoint") == 0, "an input was stale"
    max_age_s = max(float(values["plant/t1/deviation"]["age"][:-1]) for values in reads)
    exit_with_result(count_stale("deviation") == 0, "expected deviation to be fresh, as both inputs are; got stale in "
                     f"{count_stale('deviation')} of {len(reads)} reads, with an age of up to {max_age_s} s")


run_case(main)
