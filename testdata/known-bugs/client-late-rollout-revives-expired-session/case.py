"""A shortened oidc.session_lifetime ends a session between the `apply` and the `rollout` that lengthen it again.
With CONTROL=1, it ends before that `apply`."""
from accounts import *

fleet = Fleet(sys.argv[1])
start_provider(fleet, [{"name": "shift", "role": "control"}])
fleet.apply_plan("--yes")
fleet.start_shore()
token = sign_in(fleet, "alice", "shift")["token"]
fleet.plan["oidc"]["session_lifetime"] = "20s"
fleet.roll_out()
fleet.plan["oidc"]["session_lifetime"] = "14h"
if not IS_CONTROL:
    fleet.apply_plan("--yes")
assert get_status_codes(fleet, token) == [200] * 3, "the session has ended before the apply"
wait_until(lambda: get_status_codes(fleet, token) == [401] * 3, 40, "the end of the session")
time.sleep(2)
fleet.roll_out()
time.sleep(3)
status_codes = get_status_codes(fleet, token)
finish(int(status_codes != [401] * 3), f"expected the status 401 from each twin for a session that has ended, got {status_codes}")
