import json, time
from cluster import *
from peers import *
from sources import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type,interval,expression\npower,0,0,high,float,,\nsetpoint,0,0,normal,float,1s,\n"
                      "deviation,0,0,high,float,,power - setpoint\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="park/t1/data")
    cluster.start_device()
    wait_for_connection(cluster)
    publisher = MQTTClient("publisher")

    def publish_scan(index, time_ms):
        """setpoint changes each second for 12 s. Then it is omitted while unchanged, and repeated every 7 s."""
        has_setpoint = index % 10 == 0 and index <= 120 and not IS_CONTROL or index % 70 == 50 or index == 0
        publisher.publish("park/t1/data", json.dumps(
            {"time": time_ms, "power": 1000.5 + index, **({"setpoint": 900.5 + min(index, 120)} if has_setpoint else {})}))

    generator = ScanGenerator(publish_scan, lambda index: index)
    sleep_until(generator.start_ms + 12000)
    reads = [time.sleep(0.25) or cluster.get_values() for _ in range(60)]
    count_stale = lambda name: sum(values["plant/t1/" + name]["stale"] for values in reads)
    assert count_stale("power") + count_stale("setpoint") == 0, "an input was stale"
    samples, _ = cluster.get_history("plant/t1/deviation", generator.start_ms + 12000, generator.start_ms + 20000)
    bad_count = sum(not is_good(sample) for sample in samples)
    exit_with_result(count_stale("deviation") + bad_count == 0, "expected deviation to be fresh and good, as both inputs are; got stale in "
                     f"{count_stale('deviation')} of {len(reads)} reads, and {bad_count} of {len(samples)} results without a number")


run_case(main)
