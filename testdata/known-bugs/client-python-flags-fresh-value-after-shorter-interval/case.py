"""A rollout shortens a slow channel's interval from 10 m to 5 m, a few seconds after its last sample."""
from fleet import *

twinsync = import_python_client()
CHANNELS = "channel,unit,bound,max_bound,priority,interval\nx,degC,0.05,0.8,high,\noil,degC,0.1,1,low,%s\n"
STREAM = "plant/t1/oil"
fleet = Fleet(sys.argv[1], channels=CHANNELS % "10m")
writer = fleet.get_writer("plant/t1")
writer.get_row = lambda _: {"x": 20, "oil": 55}
fleet.start_all()
client = twinsync.Client(fleet.list_urls(), fleet.token)
subscription = client.subscribe(STREAM)
threading.Thread(target=lambda: all(True for _ in subscription), daemon=True).start()
wait_until(lambda: STREAM in subscription.values, description="the snapshot")
writer.get_row = lambda _: {"x": 20}
time.sleep(3)
fleet.write_channels(CHANNELS % ("20m" if IS_CONTROL else "5m"))
fleet.roll_out()
time.sleep(10)
value, read = subscription.values[STREAM], client.get_values(STREAM)[STREAM]
assert not read.is_stale() and read.message["staleAfter"] != "605s", read.message
finish(int(value.is_stale()), f"get_values is fresh at the age {read.get_age():.0f} s of {read.message['staleAfter']}; the "
                              f"subscription has is_stale() {value.is_stale()} and get_age() {value.get_age():.0f}")
