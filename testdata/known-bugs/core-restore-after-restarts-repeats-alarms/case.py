"""A device restarts 12 times in an outage, and once more after a backup that is taken during its backfill. That backup is
restored. Each restart lies within an excursion of a channel of its own. CONTROL=1 restarts it 4 times in the outage."""
import random
import sys
import time

from deployment import IS_CONTROL, Deployment, finish, get_time_ms, log, wait_until

DEVICE, GATEWAY = "plant/t1", "plant/gateway-1"
RESTART_COUNT = 4 if IS_CONTROL else 12
ALARMED = [f"a{index}" for index in range(RESTART_COUNT)]
NOISY = [f"noise{index}" for index in range(100)]
CHANNELS = "channel,unit,bound,max_bound,priority,type\n" + "".join(
    f"{name},degC,0.05,0.8,normal,float\n" for name in ALARMED + NOISY)
RULES = [{"name": "instant", "condition": "a* > 50 degC"}]
hot_channels: set[str] = set()


def get_row(_time_ms: int) -> dict[str, float]:
    return {**{name: 90 if name in hot_channels else 20 for name in ALARMED},
            **{name: round(random.uniform(0, 200), 2) for name in NOISY}}


def read_history(end_ms: int) -> tuple[int, list[tuple[int, int]]]:
    """Returns the number of missing rows, and the lost gaps."""
    samples, gaps = deployment.read_history(DEVICE + "/a0", start_ms, end_ms)
    missing = {time_ms for time_ms in writer.rows.copy() if time_ms < end_ms} - {sample[0] for sample in samples}
    return len(missing), [(from_ms - start_ms, to_ms - start_ms) for from_ms, to_ms, reason in gaps if reason == "lost"]


def restart_device() -> None:
    deployment.stop_nodes(DEVICE)
    deployment.start_nodes(DEVICE)


start_ms = get_time_ms()
deployment = Deployment(sys.argv[1], devices=["t1"], channels=CHANNELS)
deployment.plan["sites"][0].update(alarms=RULES, link_kbps=40)
deployment.apply_plan("--yes")
twins, backup_path = deployment.list_twins(), deployment.root + "/shore.backup"
writer = deployment.get_writer(DEVICE)
writer.get_row = get_row
deployment.start_all()
time.sleep(5)
deployment.stop_nodes(GATEWAY)
for channel in ALARMED:
    time.sleep(0.4)
    hot_channels.add(channel)
    time.sleep(1)
    restart_device()
    time.sleep(1)
    hot_channels.clear()
time.sleep(1)
deployment.start_nodes(GATEWAY)
deployment.wait_until_fresh()
deployment.run_command("backup", "--config", deployment.get_config("twin-1"), backup_path)
log("rows that the backup lacks:", read_history(get_time_ms() - 5000)[0])
restart_device()
time.sleep(4)
end_ms = get_time_ms()
deployment.stop_nodes(*twins)
deployment.erase_data(*twins)
deployment.run_command("restore", "--config", deployment.get_config("twin-1"), backup_path)
deployment.start_nodes(*twins)
deployment.wait_until_fresh()
wait_until(lambda: read_history(end_ms)[0] == 0, 80, "the refill")
time.sleep(8)
lost_gaps = read_history(end_ms)[1]
raise_counts = {(rule["name"], channel): len(deployment.list_raise_times(f"{DEVICE}/{channel}", rule["name"]))
                for rule in RULES for channel in ALARMED}
wrong_counts = {key: count for key, count in raise_counts.items() if count != 1}
finish(int(bool(lost_gaps or wrong_counts)), f"every row is saved; lost gaps: {lost_gaps}; raise counts other than 1: {wrong_counts}")
