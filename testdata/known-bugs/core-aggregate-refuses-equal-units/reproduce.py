"""An aggregate must accept two spellings of one unit, as conditions and alarm rules do."""
from cluster import *


def check_aggregate():
    channels = "channel,unit,bound,max_bound,priority\nx,%s,0.1,1,high\n"
    cluster = Cluster(channels % "degC", devices=("t1", "t2")).start()
    cluster.write_file("d/plant/t2/channels.csv", channels % ("degC" if IS_CONTROL else "°C"))
    for name in ("t1", "t2"):
        cluster.start_device(name).stdin.write('{"x": 20}\n')
    assert wait_until(lambda: sum("value" in value for value in cluster.get_values().values()) == 2, 20), "no values"
    cluster.call_api("EvaluateCondition", {"condition": "plant/*/x > 10"})
    try:
        reply = cluster.call_api("GetAggregate", {"streams": ["plant/*/x"]})
    except OSError as error:
        assert "one unit" in str(error), error
        exit_with_result(False, f"the condition accepts both streams, but {error}")
    exit_with_result(reply["memberCount"] == 2, f"the aggregate has {reply['memberCount']} members")


run_case(check_aggregate)
