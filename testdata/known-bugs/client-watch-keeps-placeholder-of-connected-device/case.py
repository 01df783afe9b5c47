import json
import time

from cluster import API_PORTS, IS_CONTROL, Cluster, exit_with_result, run_case, wait_until
from peers import RowWriter

CONDITION = "plant/*/bearing_* > 80"


def parse_results(text: str) -> dict[str, str]:
    """Returns the last truth of each stream in JSON Lines."""
    results = [json.loads(line) for line in text.splitlines() if line.startswith("{")]
    return {result["stream"]: result["truth"] for result in results if "stream" in result}


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\nbearing_1,0.1,0.4,high\n", devices=("t1", "t2")).start()

    def start_writer(device: str) -> None:
        RowWriter(cluster.start_device(device), lambda _: {"bearing_1": 60})
        assert wait_until(lambda: not cluster.get_values().get(f"plant/{device}/bearing_1", {"stale": True})["stale"],
                          30), f"{device} has no fresh value"

    start_writer("t1")
    if IS_CONTROL:
        start_writer("t2")
    cluster.start_process("watch", [cluster.binary, "condition", CONDITION, "--watch", "--json", "--api",
                                    f"http://127.0.0.1:{API_PORTS[0]}", "--token-file", cluster.get_path("d/read.token")])
    assert wait_until(lambda: "plant/t1/" in cluster.read_log("watch"), 10), "no snapshot"
    if not IS_CONTROL:
        start_writer("t2")
    time.sleep(15)
    log = cluster.read_log("watch")
    removed_streams = parse_results("\n".join(line for line in log.splitlines() if "CAUSE_REMOVED" in line))
    watched = {stream: truth for stream, truth in parse_results(log).items() if stream not in removed_streams}
    evaluated = parse_results(cluster.run_command("condition", CONDITION, "--json"))
    assert list(evaluated.values()) == ["TRUTH_FALSE"] * 2, f"unexpected results: {evaluated}"
    exit_with_result(watched == evaluated, f"the watch holds {watched}; EvaluateCondition gives {evaluated}")


run_case(main)
