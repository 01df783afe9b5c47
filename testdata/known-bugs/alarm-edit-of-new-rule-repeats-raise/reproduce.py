"""An acknowledged alarm clears and recurs early in an outage. Its threshold is then raised while the value is fresh."""
import time

from deployment import (CHANNEL_LIST, IS_CONTROL, create_deployment, cut_link, describe_site, list_events, report_result,
                        restore_link, run_client, start_deployment, start_device, wait_for_guards, wait_until)

create_deployment([describe_site("s", ["t1"], [{"name": "unedited", "condition": "y > 90 degC"}])],
                  channel_list=CHANNEL_LIST.replace("high", "normal"))
start_deployment()
readings = start_device("s/t1", x=120, y=120)
run_client("alarm", "rule", "set", "hot", "s/*/x > 90 degC")
wait_for_guards()
wait_until("the first raise", lambda: list_events("s/t1/x", "raised"))
run_client("alarm", "acknowledge", "s/*/*")
cut_link()
for value in (50, 120, 50):
    readings.update(x=value, y=value)
    time.sleep(1)
if IS_CONTROL:
    time.sleep(10)
run_client("alarm", "rule", "set", "hot", "s/*/x > 150 degC")
time.sleep(10)
restore_link()
wait_until("backfill raises the unedited rule", lambda: len(list_events("s/t1/y", "raised")) == 2)
time.sleep(3)
raise_count = len(list_events("s/t1/x", "raised"))
report_result(raise_count == 2, f"2 excursions of s/t1/x ended before the edit, and {raise_count} were raised")
