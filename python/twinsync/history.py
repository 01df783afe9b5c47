"""Pages of history as pandas DataFrames."""

import itertools
import math
from collections.abc import Iterable
from typing import Any

import pandas

from .errors import Message
from .values import parse_duration, parse_enum

MAX_EXACT_INTEGER = 2**53
SAMPLE_TYPES = {
    "stream": "category", "time": "datetime64[ms, UTC]", "value": "float64", "int_value": "object", "bound": "float64",
    "unit": "category", "quality": "category", "held": "bool", "time_estimated": "bool", "time_resolution": "float64",
    "gap_end": "datetime64[ms, UTC]", "gap_uncertain": "bool",
}
WINDOW_TYPES = {
    "site": "category", "device": "category", "channel": "category", "unit": "category", "start": "int64", "end": "int64",
    "mean": "float64", "mean_bound": "float64", "minimum": "float64", "maximum": "float64", "extreme_bound": "float64",
    "standard_deviation": "float64", "standard_deviation_bound": "float64", "increase": "float64",
    "increase_bound": "float64", "completeness": "float64", "good_count": "int64", "bad_count": "int64",
    "mean_status": "category",
}
PACKED_FIELDS = {
    "mean": "means", "mean_bound": "meanBounds", "minimum": "minimums", "maximum": "maximums",
    "extreme_bound": "extremeBounds", "standard_deviation": "standardDeviations",
    "standard_deviation_bound": "standardDeviationBounds", "increase": "increases", "increase_bound": "increaseBounds",
    "completeness": "completeness", "good_count": "goodCounts", "bad_count": "badCounts",
}


def list_sample_rows(series: Message) -> list[tuple[Any, ...]]:
    stream, unit, rows = series["stream"], series["unit"], []
    resolution_s = parse_duration(series.get("timeResolution", "0s"))
    for sample in series["samples"]:
        value, integer, bound = math.nan, None, math.nan
        if sample["quality"] == "QUALITY_GOOD":
            value, bound = sample.get("value", math.nan), sample["bound"]
            if "intValue" in sample:
                integer = int(sample["intValue"])
                value = float(integer) if abs(integer) <= MAX_EXACT_INTEGER else math.nan
        rows.append((
            stream, sample["time"], value, integer, bound, unit, parse_enum(sample["quality"], "QUALITY_"),
            "held" in sample, "timeEstimated" in sample, resolution_s, None, False,
        ))
    for gap in series["gaps"]:
        quality = "gap_" + parse_enum(gap["reason"], "GAP_REASON_")
        rows.append((
            stream, gap["from"], math.nan, None, math.nan, unit, quality, False, False, 0.0, gap["to"], "uncertain" in gap,
        ))
    return rows


def build_sample_frame(all_series: Iterable[Message]) -> pandas.DataFrame:
    rows = [row for series in all_series for row in list_sample_rows(series)]
    # Without dtype, pandas would round integers that stand beside None.
    frame = pandas.DataFrame(rows, columns=list(SAMPLE_TYPES), dtype=object)
    for name in ("time", "gap_end"):
        frame[name] = pandas.to_datetime(frame[name], format="ISO8601", utc=True)
    return frame.astype(SAMPLE_TYPES).sort_values(["stream", "time"], kind="stable", ignore_index=True)


def build_window_frame(all_series: Iterable[Message], timezone: str) -> pandas.DataFrame:
    columns: dict[str, list[Any]] = {name: [] for name in WINDOW_TYPES}
    for series in all_series:
        packed = series["packed"]
        edges = list(itertools.accumulate(map(int, packed["lengthsMs"]), initial=int(packed["fromMs"])))
        count = len(edges) - 1
        for name, text in zip(("site", "device", "channel", "unit"), [*series["stream"].split("/"), series["unit"]]):
            columns[name] += [text] * count
        columns["start"] += edges[:-1]
        columns["end"] += edges[1:]
        columns["mean_status"] += [parse_enum(status, "MEAN_STATUS_") for status in packed["meanStatuses"]]
        for name, field in PACKED_FIELDS.items():
            columns[name] += packed[field] or [-1.0] * count
    frame = pandas.DataFrame(columns).astype(WINDOW_TYPES)
    frame.loc[~frame["mean_status"].isin(["linear", "circular"]), ["mean", "mean_bound"]] = math.nan
    frame.loc[frame["mean_status"] == "no_value", ["minimum", "maximum", "extreme_bound"]] = math.nan
    for name in ("standard_deviation", "increase"):
        frame.loc[frame[f"{name}_bound"] < 0, [name, f"{name}_bound"]] = math.nan
    for name in ("start", "end"):
        frame[name] = pandas.to_datetime(frame[name], unit="ms", utc=True).dt.tz_convert(timezone)
    return frame
