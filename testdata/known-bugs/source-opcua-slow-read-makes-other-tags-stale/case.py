import os
import time

from cluster import IS_CONTROL, Cluster, exit_with_result, run_case, wait_until
from peers import NODE_ENVIRONMENT, OPCUA_PORT, is_listening, set_source


def main() -> None:
    cluster = Cluster("channel,bound,max_bound,priority\n"
                      "speed,0.1,0.4,high\nbrake,0.1,0.4,high\nmast,0.1,0.4,low\n").start()
    cluster.start_process("server", ["node", os.path.join(os.path.dirname(__file__), "server.js"), str(OPCUA_PORT),
                                     cluster.get_path("certificates"), "control" if IS_CONTROL else "trigger"],
                          env=NODE_ENVIRONMENT)
    assert wait_until(lambda: is_listening(OPCUA_PORT), 90), cluster.read_log("server")
    set_source(cluster, url=f"opc.tcp://127.0.0.1:{OPCUA_PORT}", security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    time.sleep(15)
    assert wait_until(lambda: not cluster.get_values()["plant/t1/speed"]["stale"], 5), "speed is stale"
    stale_count, read_count = 0, 50
    for _ in range(read_count):
        time.sleep(0.2)
        stale_count += cluster.get_values()["plant/t1/brake"]["stale"]
    exit_with_result(stale_count < read_count // 5, f"brake was stale in {stale_count} of {read_count} reads; "
                     f"age={cluster.get_values()['plant/t1/brake'].get('age')}")


run_case(main)
