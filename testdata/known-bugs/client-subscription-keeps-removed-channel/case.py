"""A channel that has left its device's list must leave a Go subscription, or at least turn stale there."""
import signal, sys, time
from deployment import *

HEADER = "channel,unit,bound,max_bound,priority,interval\n"
ROW = "{},C,0.1,0.2,high,10m\n"


def main():
    site = Deployment(sys.argv[1], HEADER + ROW.format("oil") + ROW.format("air"))
    site.start_nodes()
    device = site.start_device()
    device.stdin.write('{"oil": 60, "air": 10}\n')
    wait_until(lambda: not site.get_value("plant/t1/oil")["stale"], "oil is fresh")
    # In the control, the subscription still selects another channel of the device.
    subscriber = Subscriber(site, "plant/*/*" if IS_CONTROL else "plant/*/oil")
    wait_until(lambda: "plant/t1/oil" in subscriber.get_last_values("held"), "the subscription starts")
    site.write_channels(HEADER + ROW.format("gear_oil") + ROW.format("air"))
    device.send_signal(signal.SIGHUP)
    wait_until(lambda: site.get_value("plant/t1/gear_oil"), "the new list is registered")
    device.stdin.write('{"gear_oil": 95, "air": 10}\n')
    time.sleep(15)
    line_count = len(open(subscriber.path).readlines())
    time.sleep(2)
    records = [json.loads(line) for line in open(subscriber.path).readlines()[line_count:] if line.endswith("\n")]
    fresh = [record["held"] for record in records if "held" in record and record["held"]["stream"] == "plant/t1/oil" and not record["held"]["stale"]]
    reply = site.run_command("get", "plant/t1/oil").stderr.strip()
    if "not_found" not in reply:
        finish(2, "the twin still has the channel: " + reply)
    if not fresh:
        finish(0, "the subscription holds no fresh value of the removed channel")
    finish(1, f"17 s after the twin answers not_found, the subscription holds plant/t1/oil as {fresh[-1]['value']:.1f}, good and fresh until the age {fresh[-1]['staleAfter']}")


run_main(main)
