import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUAServer, set_source

DELAY_MS = 12000
MARKED_VALUE = 7


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority,type\nx,0,0,high,float\n").start()
    server = OPCUAServer(cluster, {"x": 0.0})
    set_source(cluster, url=server.url, security="none")

    def write_readings(count: int) -> None:
        for _ in range(count):
            server.write_values({"x": get_time_ms()}, get_time_ms() - DELAY_MS)
            time.sleep(0.1)

    write_readings(5)
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 60), "no connection"
    write_readings(100)
    time_ms = get_time_ms() - DELAY_MS
    server.write_values({"x": MARKED_VALUE}, time_ms, status="Uncertain")
    time.sleep(0.4)
    server.write_values({"x": MARKED_VALUE}, time_ms + 10 * IS_CONTROL)
    time.sleep(0.1)
    write_readings(160)
    time.sleep(5)
    samples = cluster.get_history("plant/t1/x", time_ms - 1000, get_time_ms())[0]
    errors_ms = [sample["time_ms"] - time_ms for sample in samples if sample.get("value") == MARKED_VALUE]
    assert errors_ms, "the reading was not saved"
    exit_with_result(max(errors_ms) < 3000, f"the reading is saved up to {max(errors_ms)} ms after its timestamp")


run_case(main)
