import os, time
from cluster import *
from peers import *

CONSTANT_COUNT = 79


def main():
    names = ["contact"] + [f"constant_{index}" for index in range(CONSTANT_COUNT)]
    cluster = Cluster("channel,bound,max_bound,priority\n" + "".join(f"{name},0.1,0.4,high\n" for name in names)).start()
    server = OPCUAServer(cluster, dict.fromkeys(names, 0.0), "asyncua")
    set_source(cluster, url=server.url, security="none")
    cluster.start_device()
    assert wait_until(lambda: "connected to the source" in cluster.read_log("t1"), 30), "the device did not connect"
    time.sleep(8)
    burst_ms = get_time_ms()
    for index in range(2 if IS_CONTROL else 16):  # A contact bounces, with one change per millisecond.
        server.write_values({"contact": float(1 - index % 2)}, burst_ms - 16 + index)
    time.sleep(35)
    count_samples = lambda from_ms: len(cluster.get_history("plant/t1/constant_0", from_ms, from_ms + 5000)[0])
    before, after = count_samples(burst_ms - 6000), count_samples(burst_ms + 25_000)
    assert before >= 20 and after >= 20, f"too few held samples: {before} and {after}"
    print(cluster.run_command("status"))
    spool = cluster.get_path("d/plant/t1/data")
    spool_size = sum(os.path.getsize(os.path.join(path, name)) for path, _, files in os.walk(spool) for name in files if name.endswith(".spool"))
    exit_with_result(after <= 100, f"a constant tag has {before / 5:.0f} samples a second before the burst, and {after / 5:.0f} "
                                   f"from 25 to 30 s after it; the spool has {spool_size >> 10} KiB")


run_case(main)
