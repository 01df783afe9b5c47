"""twin-3 is lost, and the others restart. The operator replaces it in the topology, as `status` says, by a twin whose
machine does not exist yet. With CONTROL=1, that twin starts."""
from storage_fleet import *

ROW_COUNT = 100


def check(fleet):
    fleet.start_shore()
    fleet.write_rows("s1", ROW_COUNT)
    for number in 3, 1, 2:
        fleet.stop_node(f"twin-{number}")
    fleet.start_twins(1, 2)
    require(wait_until(lambda: "replace it in the topology" in fleet.run_client([1], "status").stdout, 20),
            "status does not give the remedy")
    fleet.remove_twin(3)
    fleet.add_twin(4)
    fleet.apply("--yes")
    # Without the catalog, `rollout` says "install a twin's directory instead".
    for number in 1, 2:
        fleet.install_node(f"twin-{number}")
        fleet.processes[f"twin-{number}"].send_signal(signal.SIGHUP)
    if IS_CONTROL:
        fleet.start_twins(4)
    count = fleet.count_rows(1, "s1", timeout_s=40)
    fleet.log(fleet.run_client([1], "status").stdout)
    return int(count != ROW_COUNT), f"expected {ROW_COUNT} rows from the two intact twins; got {count}"


run_case(lambda binary: StorageFleet(binary, 3), check)
