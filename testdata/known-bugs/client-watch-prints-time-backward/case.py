import json
import signal
import time

from cluster import API_PORTS, IS_CONTROL, Cluster, exit_with_result, parse_time, run_case, wait_until
from peers import start_thread

CHANNEL_COUNT, WATCHER_COUNT, PAUSE_COUNT, PAUSE_S = 20, 8, 10, 2.5


def count_backward_lines(log: str) -> int:
    latest_times_ms: dict[str, int] = {}
    backward_count = 0
    for line in log.splitlines()[:-1]:
        value = json.loads(line)
        if "asOf" in value:
            time_ms = parse_time(value["asOf"])
            backward_count += time_ms < latest_times_ms.get(value["stream"], 0)
            latest_times_ms[value["stream"]] = time_ms
    assert len(latest_times_ms) == CHANNEL_COUNT, "a watch lacks streams"
    return backward_count


def main() -> None:
    channels = [f"c{index}" for index in range(CHANNEL_COUNT)]
    cluster = Cluster("channel,bound,max_bound,priority\n" + "".join(f"{name},0.1,0.4,normal\n" for name in channels),
                      emulates_link=True).start()
    device = cluster.start_device()

    def write_rows() -> None:
        while True:
            time.sleep(0.03)
            device.stdin.write(json.dumps(dict.fromkeys(channels, 1)) + "\n")

    start_thread(write_rows)
    assert wait_until(cluster.get_values, 30), "the device did not register"
    watchers = [cluster.start_process(f"watch-{index}", [
        cluster.binary, "watch", "plant/t1/*", "--json", "--api", f"http://127.0.0.1:{API_PORTS[0]}",
        "--token-file", cluster.get_path("d/read.token")]) for index in range(WATCHER_COUNT)]
    time.sleep(2)
    for _ in range(PAUSE_COUNT):
        for signal_number, duration_s in ((signal.SIGSTOP, PAUSE_S), (signal.SIGCONT, 1)):
            for watcher in [] if IS_CONTROL else watchers:
                watcher.send_signal(signal_number)
            time.sleep(duration_s)
    counts = [count_backward_lines(cluster.read_log(f"watch-{index}")) for index in range(WATCHER_COUNT)]
    exit_with_result(not any(counts), f"lines whose as-of time precedes their stream's previous line, by watcher: {counts}")


run_case(main)
