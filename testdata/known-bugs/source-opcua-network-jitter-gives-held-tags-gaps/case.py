import random
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, get_time_ms, run_case, wait_until
from peers import OPCUA_PORT, OPCUAServer, set_source, sleep_until, start_delay_proxy

PROXY_PORT, MAX_DELAY_S, DURATION_MS = 15250, 0.25, 50_000


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority,type\nmoving,0,0,high,float\nconstant,0,0,high,float\n").start()
    server = OPCUAServer(cluster, {"moving": 0.0, "constant": 1.0})
    delays_s, generator = start_delay_proxy(PROXY_PORT, OPCUA_PORT, 0.02), random.Random(1)
    delays_s[1] = MAX_DELAY_S / 2
    set_source(cluster, url=f"opc.tcp://127.0.0.1:{PROXY_PORT}", security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 60), "no connection"
    time.sleep(2)
    from_ms = get_time_ms()
    for time_ms in range(from_ms, from_ms + DURATION_MS + 3000, 100):
        sleep_until(time_ms)
        if not IS_CONTROL:
            delays_s[1] = generator.random() * MAX_DELAY_S
        server.write_values({"moving": time_ms}, time_ms)
    samples, gaps = cluster.get_history("plant/t1/constant", from_ms, from_ms + DURATION_MS)
    assert samples, "no samples"
    gap_ms = sum(end_ms - start_ms for start_ms, end_ms, _ in gaps)
    exit_with_result(gap_ms < DURATION_MS / 10, f"the constant tag has {len(gaps)} gaps, {gap_ms} of {DURATION_MS} ms")


run_case(main)
