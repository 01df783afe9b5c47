"""Pages of windows as a pandas DataFrame."""

import itertools
import math
from collections.abc import Iterable
from typing import Any

import pandas

from .errors import Message
from .values import parse_enum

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
