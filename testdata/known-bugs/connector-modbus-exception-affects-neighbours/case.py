import os
from cluster import *
from peers import *

# 1 is Illegal Function, 2 Illegal Data Address, 5 Acknowledge and 6 Server Device Busy.
EXCEPTION_CODE = "2" if IS_CONTROL else os.environ.get("EXCEPTION_CODE", "1")


def main():
    cluster = Cluster("channel,bound,max_bound,priority,address,data_type\n"
                      + "".join(f"register_{index},0,0,normal,holding:{index},uint16\n" for index in range(20))).start()
    script = os.path.join(os.path.dirname(__file__), "server.py")
    cluster.start_process("server", [PEERS_PYTHON, script, str(MODBUS_PORT), EXCEPTION_CODE])
    assert wait_until(lambda: is_listening(MODBUS_PORT), 30), "the Modbus server did not start"
    set_source(cluster, url=f"modbus://127.0.0.1:{MODBUS_PORT}")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    count_good_values = lambda: sum("intValue" in value and not value["stale"] for value in cluster.get_values().values())
    wait_until(lambda: count_good_values() == 19, 30)
    count = count_good_values()
    exit_with_result(count == 19, f"one address gives exception {EXCEPTION_CODE}; {count} of the other 19 channels have a fresh value")


run_case(main)
