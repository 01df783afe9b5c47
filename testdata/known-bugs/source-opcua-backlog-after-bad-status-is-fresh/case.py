import os
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source, sleep_until


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority,type\nx,0,0,high,float\n").start()
    server = OPCUAServer(cluster, {"x": 0.0})
    set_source(cluster, url=server.url, security="none")
    starts_bad = os.environ.get("VARIANT") == "start" and not IS_CONTROL

    def write_readings(time_ms: int, duration_ms: int) -> int:
        """Writes readings whose value is their timestamp, at up to twice their rate. Returns the last timestamp."""
        end_ms = get_time_ms() + duration_ms
        while get_time_ms() < end_ms:
            sleep_until(max(time_ms, get_time_ms() + 50))
            server.write_values({"x": time_ms}, time_ms)
            time_ms += 100
        return time_ms - 100

    last_ms = get_time_ms() - 1000  # The server notices the disconnection after a second.
    if starts_bad:
        server.write_values({"x": 0}, get_time_ms(), status="BadNoCommunication")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 60), "no connection"
    time.sleep(3)
    if not starts_bad:
        last_ms = write_readings(get_time_ms(), 8000)
        time.sleep(0.5)
        server.write_values({"x": last_ms}, get_time_ms(), status="BadNoCommunication")
    time.sleep(12)
    from_ms = get_time_ms()
    to_ms = write_readings(last_ms + 100 * IS_CONTROL, 18000)
    time.sleep(8)
    samples = [sample for sample in cluster.get_history("plant/t1/x", from_ms - 1000, to_ms)[0] if "value" in sample]
    assert len(samples) > 50, "history is incomplete"
    errors_ms = [error_ms for sample in samples if abs(error_ms := sample["time_ms"] - sample["value"]) > 3000]
    exit_with_result(not errors_ms, f"{len(errors_ms)} of {len(samples)} saved samples are misdated, by {errors_ms[:3]} ms")


run_case(main)
