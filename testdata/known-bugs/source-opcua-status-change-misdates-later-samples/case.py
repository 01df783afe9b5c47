import os
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until, start_thread

LATENCY_MS = int(os.environ.get("LATENCY_MS", "400"))


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority,type\nclock,0,0,high,float\n").start()
    server = OPCUAServer(cluster, {"clock": 0})
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    time.sleep(LATENCY_MS / 1000)
    start_ms = get_time_ms()

    def write_scans() -> None:
        """Each value equals its source timestamp, and reaches the server LATENCY_MS later."""
        for index in range(1000):
            now_ms = start_ms + index * 100
            sleep_until(now_ms)
            if index == 50 and not IS_CONTROL:  # The server stamps a failed poll with its own time.
                server.write_values({"clock": 0}, now_ms, status="BadCommunicationError")
            else:
                server.write_values({"clock": now_ms - LATENCY_MS}, now_ms - LATENCY_MS)

    start_thread(write_scans)
    time.sleep(35)
    samples, _ = cluster.get_history("plant/t1/clock", start_ms + 15_000, start_ms + 30_000)
    assert len(samples) > 100, "too few samples"
    errors_ms = [abs(sample["time_ms"] - sample["value"]) for sample in samples if not sample.get("timeEstimated")]
    wrong_count = sum(error_ms > 100 for error_ms in errors_ms)
    exit_with_result(wrong_count == 0, f"10 to 25 s after scan 50, {wrong_count} of {len(samples)} samples are "
                     f"misdated, by up to {max(errors_ms, default=0)} ms; "
                     f"stale={cluster.get_values()['plant/t1/clock']['stale']}")


run_case(main)
