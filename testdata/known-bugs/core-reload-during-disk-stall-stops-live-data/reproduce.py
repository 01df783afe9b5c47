"""A reload must not stop live data, or misdate readings, while the device's fsync is slow."""
from cluster import *


def check_reload():
    cluster = Cluster("channel,bound,max_bound,priority\nx,0.1,1,high\n").start()
    device = cluster.start_device()
    device.stdin.write('{"x": -10}\n')
    assert wait_until(lambda: "value" in cluster.get_values().get("plant/t1/x", {}), 20), "no first value"
    cluster.start_process("strace", ["strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e",
                                     "inject=fsync,fdatasync:delay_enter=4000000", "-p", str(device.pid)])
    assert wait_until(lambda: "attached" in cluster.read_log("strace"), 10), "strace did not attach"
    start_ms, write_times_ms, stale_count = get_time_ms(), [], 0
    for index in range(220):
        time.sleep(max(0, (start_ms + index * 100) / 1000 - time.time()))
        if index == 20 and not IS_CONTROL:
            device.send_signal(signal.SIGHUP)
        write_times_ms.append(get_time_ms())
        device.stdin.write(json.dumps({"x": index}) + "\n")
        stale_count += index > 20 and cluster.get_values()["plant/t1/x"]["stale"]
    time.sleep(2)
    samples, _ = cluster.get_history("plant/t1/x", start_ms - 1000, get_time_ms())
    errors_ms = [sample["time_ms"] - write_times_ms[round(sample["value"])] for sample in samples
                 if sample["value"] > -1 and not sample.get("timeEstimated")]
    misdated_count = sum(error_ms > 2000 for error_ms in errors_ms)
    exit_with_result(stale_count < 10 and misdated_count == 0,
                     f"{stale_count} of 199 reads were stale; {misdated_count} of {len(errors_ms)} samples without timeEstimated "
                     f"are dated over 2 s late, at most {max(errors_ms)} ms")


run_case(check_reload)
