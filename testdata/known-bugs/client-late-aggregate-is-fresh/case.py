"""An aggregate whose reply was delayed beyond the lag limit must be stale, as values and conditions are."""
import json, subprocess
from cluster import *
from peers import *

DELAY_S = 0 if IS_CONTROL else 5


def main():
    cluster = Cluster("channel,unit,bound,max_bound,priority\npower,kW,1,2,high\n").start()
    RowWriter(cluster.start_device(), lambda index: {"power": 1000 + 10 * index})
    assert wait_until(lambda: not cluster.get_values("plant/t1/power")["plant/t1/power"]["stale"], 30), "no fresh value"
    for port in API_PORTS:
        start_delay_proxy(port + 100, port, 0)[1] = DELAY_S
    apis = ",".join(f"http://127.0.0.1:{port + 100}" for port in API_PORTS)

    def run_reader(command):
        return json.loads(subprocess.run(
            [cluster.binary, command, "plant/*/power", "--json", "--api", apis, "--token-file", cluster.get_path("d/read.token")],
            capture_output=True, text=True, check=True).stdout)

    value = run_reader("get")
    assert value["stale"] != IS_CONTROL, f"unexpected value {value}"
    aggregate = run_reader("aggregate")
    true_age_s = (get_time_ms() - parse_time(aggregate["oldestAsOf"])) / 1000
    is_correct = float(aggregate["maxAge"][:-1]) > true_age_s - 1 and (aggregate["stale"] or true_age_s < 3)
    exit_with_result(is_correct, f"the aggregate is {true_age_s:.1f} s old, with maxAge {aggregate['maxAge']}, freshFor {aggregate['freshFor']}, "
                     f"stale={aggregate['stale']}; get has the age {value['age']}, stale={value['stale']}")


run_case(main)
