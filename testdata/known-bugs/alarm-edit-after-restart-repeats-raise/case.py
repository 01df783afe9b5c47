"""One excursion spans a restart in an outage, and then the threshold is raised. It must be raised once."""
import json
import signal
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, format_time, get_time_ms, run_case

STREAM = "plant/t1/x"


def write_readings(cluster: Cluster, value: float, duration_s: int) -> None:
    for _ in range(5 * duration_s):
        cluster.processes["t1"].stdin.write(json.dumps({"time": format_time(get_time_ms()), "x": value, "y": 0}) + "\n")
        time.sleep(0.2)


def set_rule(cluster: Cluster, condition: str) -> None:
    output = cluster.run_command("alarm", "rule", "set", "hot", condition, token="control")
    assert "Saved" in output, output


def run() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nx,0.1,1,normal\ny,0.1,1,normal\n").start()
    cluster.start_device()
    write_readings(cluster, 20, 3)
    set_rule(cluster, STREAM + " > 50")
    write_readings(cluster, 80, 3)
    cluster.stop_process("gateway-1")
    write_readings(cluster, 80, 1)
    if not IS_CONTROL:
        cluster.stop_process("t1", signal.SIGTERM)
        cluster.start_device()
    write_readings(cluster, 80, 2)
    set_rule(cluster, STREAM + " > 95")
    cluster.start_node("gateway-1")
    write_readings(cluster, 80, 4)
    cluster.processes["t1"].stdin.close()
    assert cluster.processes["t1"].wait(30) == 0, "the device did not save its rows"
    journal = cluster.run_command("alarm", "journal", STREAM)
    print(journal)
    raise_count = sum(" raised" in line and STREAM in line and "possible repeat" not in line for line in journal.splitlines())
    exit_with_result(raise_count == 1, f"one excursion has {raise_count} unmarked raises")


run_case(run)
