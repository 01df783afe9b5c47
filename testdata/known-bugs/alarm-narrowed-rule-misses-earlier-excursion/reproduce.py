"""t2 has an excursion during an outage. Afterwards, still in the outage, an edit restricts the rule to t1."""
import time

from deployment import (IS_CONTROL, create_deployment, cut_link, describe_site, list_events, report_result, restore_link,
                        run_client, start_deployment, start_device, wait_for_guards, wait_until)

create_deployment([describe_site("s", ["t1", "t2"], [{"name": "unedited", "condition": "y > 90 degC"}])])
start_deployment()
start_device("s/t1", x=50, y=50)
readings = start_device("s/t2", x=50, y=50)
run_client("alarm", "rule", "set", "hot", "s/*/x > 90 degC")
wait_for_guards()
cut_link()
for value in (50, 120, 50):
    readings.update(x=value, y=value)
    time.sleep(3)
run_client("alarm", "rule", "set", "hot", "s/*/x > 150 degC" if IS_CONTROL else "s/t1/x > 90 degC")
restore_link()
wait_until("backfill raises the unedited rule", lambda: list_events("s/t2/y", "raised"))
time.sleep(3)
raise_count = len(list_events("s/t2/x", "raised"))
report_result(raise_count == 1, f"the excursion of s/t2/x before the edit was raised {raise_count} times")
