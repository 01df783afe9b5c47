"""A reload with unchanged files must not tie an indexed address to another tag."""
import signal, time
from cluster import *
from peers import *


def main():
    cluster = Cluster("channel,bound,max_bound,priority,address\nspeed,0,0,high,values.0.v\n").start()
    tags = [{"id": "Rotor.speed", "v": 12}, {"id": "Generator.speed", "v": 1500}]
    device = cluster.start_device()
    RowWriter(device, lambda index: {"values": tags if index < 5 else tags[::-1]})
    get_value = lambda: cluster.get_values().get("plant/t1/speed", {"stale": True})
    time.sleep(3)
    assert wait_until(lambda: not get_value()["stale"] and get_number(get_value()) == 12, 30), "speed does not follow Rotor.speed"
    if not IS_CONTROL:
        device.send_signal(signal.SIGHUP)
    time.sleep(5)
    value = get_value()
    print(cluster.read_log("t1"))
    exit_with_result(get_number(value) == 12, f"Rotor.speed is 12, and speed is {get_number(value)}, stale={value['stale']}")


run_case(main)
