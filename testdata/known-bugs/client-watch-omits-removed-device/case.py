"""A watch of a condition must report a device that has left the plan as undetermined."""
import signal, sys, time
from deployment import *

HEADER = "channel,unit,bound,max_bound,priority\n"


def main():
    site = Deployment(sys.argv[1], HEADER + "speed,rpm,0.1,0.2,normal\n", ["t1", "t2"])
    site.start_nodes()
    devices = [site.start_device(name) for name in ("t1", "t2")]

    def write_rows(duration_s, speed=12):
        for _ in range(int(duration_s * 10)):
            for device in devices:
                device.stdin.write(json.dumps({"speed": speed}) + "\n")
            time.sleep(0.1)
        return True

    def get_last_result(stream):
        records = [json.loads(line) for line in open(site.get_path("watch.out")) if line.endswith("\n")]
        return next((record for record in reversed(records) if record.get("stream") == stream), {})

    wait_until(lambda: write_rows(0.1) and not site.get_value("plant/t2/speed")["stale"], "speed is fresh")
    site.start_process("watch", [site.binary, "condition", "--watch", "--json", "plant/*/speed > 13"], stdout=open(site.get_path("watch.out"), "w"))
    wait_until(lambda: write_rows(0.1) and get_last_result("plant/t2/speed").get("truth") == "TRUTH_FALSE", "the watch starts")
    if IS_CONTROL:
        site.write_channels(HEADER + "other,rpm,0.1,0.2,normal\n", "t2")
        devices[1].send_signal(signal.SIGHUP)
    else:
        plan = open(site.get_path("d/plan.yaml")).read()
        with open(site.get_path("d/plan.yaml"), "w") as file:
            file.write("".join(line for line in plan.splitlines(True) if line.strip() != "- t2").replace(", t2", ""))
        site.run_command("apply", "--dir", site.get_path("d"), "--yes").check_returncode()
        for process in [*site.twins.values(), site.gateway]:
            process.send_signal(signal.SIGHUP)
    wait_until(lambda: write_rows(0.1) and "not_found" in site.run_command("get", "plant/t2/speed").stderr, "the stream is removed")
    write_rows(15, speed=20)
    print(open(site.get_path("watch.out")).read())
    if get_last_result("plant/t1/speed").get("truth") != "TRUTH_TRUE":
        finish(2, "the watch has stopped")
    result = get_last_result("plant/t2/speed")
    finish(int(result["truth"] != "TRUTH_UNDETERMINED"), f"15 s after its removal, the last result of plant/t2/speed is {result['truth']}, {result['cause']}")


run_main(main)
