"""A reload must compare the new channel list with the input's row of units, as a start does."""
import signal, time
from cluster import *
from peers import *

CHANNELS = "channel,unit,bound,max_bound,priority\npower,{},0.001,0.001,high\n"


def main():
    cluster = Cluster(CHANNELS.format("MW" if IS_CONTROL else "kW")).start()
    device = cluster.start_device()

    def write_rows():
        device.stdin.write("time,power\nUTC,kW\n")
        while True:
            device.stdin.write(f"{format_time(get_time_ms())},1500\n")
            time.sleep(0.1)

    def get_fresh_value(unit):
        value = cluster.get_values().get("plant/t1/power")
        return value if value and value["unit"] == unit and not value["stale"] and "value" in value else None

    is_refused = lambda: "the input has the unit" in cluster.read_log("t1")
    start_thread(write_rows)
    if not IS_CONTROL:
        assert wait_until(lambda: get_fresh_value("kW"), 30), "no value in kW"
        cluster.write_file("d/plant/t1/channels.csv", CHANNELS.format("MW"))
        device.send_signal(signal.SIGHUP)
    assert wait_until(lambda: is_refused() or get_fresh_value("MW"), 30), "neither a refusal nor a value in MW"
    value = get_fresh_value("MW")
    exit_with_result(not value, f"1500 kW is served as {value['value']:.3f} MW, good and fresh" if value else "the unit is refused")


run_case(main)
