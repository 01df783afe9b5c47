import json, time
from cluster import *
from peers import *
from sources import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type,interval,expression\npower,0,0,high,float,,\nsetpoint,0,0,normal,float,1s,\n"
                      f"difference,0,0,{'high' if IS_CONTROL else 'normal'},float,,power - setpoint\n"
                      "deviation,0,0,high,float,,abs(difference)\n").start()
    start_broker(cluster)
    set_source(cluster, url=f"mqtt://127.0.0.1:{MQTT_PORT}", topic="park/t1/data")
    cluster.start_device()
    wait_for_connection(cluster)
    publisher, period = MQTTClient("publisher"), 70
    generator = ScanGenerator(lambda index, time_ms: publisher.publish("park/t1/data", json.dumps(
        {"time": time_ms, "power": 1000.5 + index, **({"setpoint": 900.5} if index % period == 0 else {})})), lambda index: index)
    sleep_until(generator.start_ms + 4000)
    reads = [time.sleep(0.25) or cluster.get_values() for _ in range(60)]
    count_stale = lambda name: sum(values["plant/t1/" + name]["stale"] for values in reads)
    assert count_stale("power") + count_stale("setpoint") == 0, "an input was stale"
    max_age_s = max(float(values["plant/t1/deviation"]["age"][:-1]) for values in reads)
    exit_with_result(count_stale("deviation") == 0, "expected deviation to be fresh, as both inputs are; got stale in "
                     f"{count_stale('deviation')} of {len(reads)} reads, with an age of up to {max_age_s} s")


run_case(main)
