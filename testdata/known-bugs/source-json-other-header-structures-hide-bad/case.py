"""Each record marks its reading as bad in a structure. With CONTROL=1, each has "quality": "Bad" in its header."""
import json

from cluster import IS_CONTROL, Cluster, exit_with_result, format_time, get_time_ms, run_case

RECORDS: dict[str, dict[str, object]] = {
    "overall": {"meta": {"quality": {"overall": "Bad"}}, "wind": 999.5},
    "metrics": {"meta": {"quality": {"wind": "Bad"}}, "metrics": [{"name": "wind", "value": 999.5}]},
    "nested": {"meta": {"wind": {"quality": "Bad"}}, "wind": 999.5},
    "status": {"status": {"code": "Bad"}, "wind": 999.5},
}


def main() -> None:
    cluster, good = Cluster("channel,bound,max_bound,priority,type\nwind,0,0,high,float\n", devices=tuple(RECORDS)).start(), []
    for name, fields in RECORDS.items():
        record = {"time": format_time(get_time_ms()), **fields, **({"meta": {"quality": "Bad"}} if IS_CONTROL else {})}
        cluster.start_device(name).communicate(json.dumps(record) + "\n", timeout=30)
        if cluster.get_values().get(f"plant/{name}/wind", {}).get("quality") == "QUALITY_GOOD":
            good.append(name)
    exit_with_result(not good, f"bad readings that are good values: {good}")


run_case(main)
