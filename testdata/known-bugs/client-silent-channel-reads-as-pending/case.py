"""On a healthy link, a rollout changes the bound of a high channel with an interval of 10 m. A normal channel is not sampled."""
from fleet import *

CHANNELS = "channel,unit,bound,max_bound,priority,interval\nmode,,%s,2,high,10m\ny,kW,0.05,0.8,normal,\n"
fleet = Fleet(sys.argv[1], channels=CHANNELS % 0.5)
writer = fleet.get_writer("plant/t1")
writer.get_row = lambda _: {"mode": 1, "y": 5}
fleet.start_all()
writer.get_row = lambda _: {"mode": 1}
time.sleep(2)
writer.get_row = lambda _: None
time.sleep(2)
if not IS_CONTROL:
    fleet.write_channels(CHANNELS % 0.25)
    fleet.roll_out()
from_ms = get_time_ms()
time.sleep(30)
assert fleet.call_api("GetFleetHealth", site="plant")["devices"][0]["rowsPending"] == "0"
reasons = [gap[2] for gap in fleet.read_history("plant/t1/y", from_ms, from_ms + 10000)[1]]
finish(int(reasons != ["no_data"]), f"expected one no_data gap on a connected device with 0 pending rows, got {reasons}")
