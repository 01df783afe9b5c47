"""`twinsync announcements` must not state one device's new bound for another device."""
from cluster import *


def check_announcements():
    channels = "channel,bound,max_bound,priority\nx,%s,10,high\n"
    bounds = {"t1": "0.1", "t2": "0.1" if IS_CONTROL else "5"}
    cluster = Cluster(channels % "0.1", devices=tuple(bounds)).start()
    cluster.write_file("d/plant/t2/channels.csv", channels % bounds["t2"])
    devices = [cluster.start_device(name) for name in bounds]
    for index in range(110):
        for device in devices:
            device.stdin.write(json.dumps({"x": index}) + "\n")
        if index == 40:
            output = cluster.run_command("lease", "request", "plant/*/x", "--bound", "0.01", "--duration", "3s", token="control")
            assert "active" in output, output
        time.sleep(0.1)
    table = cluster.run_command("announcements")
    print(table, cluster.run_command("announcements", "--json"))
    lines = [line for line in table.splitlines() if "lease_end" in line]
    assert lines, "no lease_end announcement"
    errors = [f"{name} has the bound {bound}, but the table says `{' '.join(line.split()[2:])}`"
              for line in lines for name, bound in bounds.items()
              if name in line and "x 0.01 ->" in line and f"-> {bound}" not in line]
    exit_with_result(not errors, "; ".join(errors) or "each device is listed with its own bound")


run_case(check_announcements)
