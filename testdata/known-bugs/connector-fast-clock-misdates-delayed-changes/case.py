import subprocess, time
from cluster import *
from peers import *

CLOCK_ERROR_MS, TOLERANCE_MS = 2500, 1000


def main():
    cluster = Cluster("channel,bound,max_bound,priority,type\nclock,0,0,high,float\n").start()
    server = OPCUAServer(cluster, {"clock": get_time_ms()})
    set_source(cluster, url=server.url, security="none")

    def write_changes():  # The tag holds the true time, and is stamped by a clock that is ahead.
        while True:
            time.sleep(0.1)
            server.write_values({"clock": get_time_ms()}, get_time_ms() + CLOCK_ERROR_MS)

    start_thread(write_changes)
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    time.sleep(3)
    start_ms = get_time_ms()
    time.sleep(8)
    if not IS_CONTROL:
        rule = f"table inet cut {{ chain input {{ type filter hook input priority 0; tcp dport {OPCUA_PORT} drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
        time.sleep(2.5)
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
    time.sleep(12)
    samples = [sample for sample in cluster.get_history("plant/t1/clock", start_ms, get_time_ms())[0] if "value" in sample]
    assert len(samples) > 100, "too few samples"
    errors_ms = [abs(sample["time_ms"] - sample["value"]) for sample in samples if not sample.get("timeEstimated")]
    wrong_count = sum(error_ms > TOLERANCE_MS for error_ms in errors_ms)
    exit_with_result(not wrong_count, f"{wrong_count} of {len(samples)} good samples are over {TOLERANCE_MS} ms from the time at which "
                                      f"the server had their value; the worst by {max(errors_ms, default=0):.0f} ms")


run_case(main)
