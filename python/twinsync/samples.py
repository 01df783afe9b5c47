"""The messages of StreamHistory as a pandas DataFrame."""

import base64
import math
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from typing import Any

import numpy
import pandas
from numpy.typing import NDArray

from .errors import Message, UnavailableError
from .transport import NETWORK_ERRORS, Node, Pool
from .values import parse_duration, parse_enum

MAX_EXACT_INTEGER = 2**53
# By the numbers of the enum Quality.
QUALITIES = numpy.array(["unspecified", "good", "sensor_fault", "no_data", "disputed"], dtype=object)
GOOD, DISPUTED = 1, 4
NUMBER_TYPES = {"KIND_FLOAT": "float64", "KIND_INT": "int64", "KIND_UINT": "uint64"}
# The NumPy type of each column, and its value in the rows that do not set it.
COLUMNS: dict[str, tuple[str, Any]] = {
    "stream": ("object", None), "time": ("datetime64[ms]", "NaT"), "value": ("float64", math.nan),
    "int_value": ("object", None), "bound": ("float64", math.nan), "unit": ("object", None), "quality": ("object", None),
    "held": ("bool", False), "time_estimated": ("bool", False), "time_resolution": ("float64", 0.0),
    "gap_end": ("datetime64[ms]", "NaT"), "gap_uncertain": ("bool", False),
}


@dataclass(frozen=True, slots=True)
class Rows:
    count: int
    # An array or a list with count elements, or one value for all rows.
    columns: dict[str, Any]


def parse_time_ms(text: str) -> int:
    return (datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1)


def parse_samples(stream: str, chunk: Message) -> Rows:
    qualities = numpy.frombuffer(base64.b64decode(chunk["qualities"]), dtype="uint8")
    qualities = numpy.where(chunk.get("disputed") or False, DISPUTED, qualities)
    numbers: NDArray[Any] = numpy.array(chunk["values"], dtype="uint64").view(NUMBER_TYPES[chunk["kind"]])
    has_value = is_good = qualities == GOOD
    columns = {
        "stream": stream, "time": numpy.array(chunk["timeDeltas"], dtype="int64").cumsum(), "unit": chunk["unit"],
        "bound": numpy.where(is_good, numpy.array(chunk["bounds"], dtype="float64"), math.nan),
        "quality": QUALITIES[qualities], "held": chunk.get("held") or False,
        "time_estimated": chunk.get("timesEstimated") or False,
        "time_resolution": parse_duration(chunk.get("timeResolution", "0s")),
    }
    if chunk["kind"] != "KIND_FLOAT":
        columns["int_value"] = integers = numbers.astype(object)
        has_value = is_good & (abs(integers) <= MAX_EXACT_INTEGER)
        integers[~is_good] = None
    return Rows(len(numbers), columns | {"value": numpy.where(has_value, numbers, math.nan)})


def parse_gaps(stream: str, chunk: Message) -> Rows:
    gaps = chunk["gaps"]
    return Rows(len(gaps), {
        "stream": stream, "time": [parse_time_ms(gap["from"]) for gap in gaps], "unit": chunk["unit"],
        "quality": ["gap_" + parse_enum(gap["reason"], "GAP_REASON_") for gap in gaps],
        "gap_end": [parse_time_ms(gap["to"]) for gap in gaps], "gap_uncertain": ["uncertain" in gap for gap in gaps],
    })


class SampleReader:
    """Collects the history of one request, site after site."""

    def __init__(self, pool: Pool, request: Message, timeout_s: float) -> None:
        self._pool, self._request, self._timeout_s = pool, request, timeout_s
        self._parts: list[Rows] = []

    def read_site(self, site: str) -> None:
        """After a failure, the next node repeats the current device. If all fail in a row, nothing of site is kept."""
        parts_by_device: dict[str, list[Rows]] = {}
        nodes = self._pool.list_nodes()
        failures: list[str] = []
        while len(failures) < len(nodes):
            device_count = len(parts_by_device)
            try:
                self._receive(nodes[0], site, parts_by_device)
            except (UnavailableError, *NETWORK_ERRORS) as error:
                if len(parts_by_device) > device_count:
                    failures.clear()
                failures.append(f"{nodes[0].url}: {error}")
                nodes.append(nodes.pop(0))
            else:
                self._parts += [rows for parts in parts_by_device.values() for rows in parts]
                return
        raise UnavailableError("; ".join(failures))

    def _receive(self, node: Node, site: str, parts_by_device: dict[str, list[Rows]]) -> None:
        first_device, is_complete = max(parts_by_device, default=""), True
        parts_by_device.get(first_device, []).clear()
        request = self._request | {"firstDevice": first_device}
        for message in node.read_finite_stream("StreamHistory", request, site, self._timeout_s):
            is_complete = message["progress"] == 1 or not message["device"]
            for chunk in message["chunks"]:
                stream = f"{site}/{message['device']}/{chunk['channel']}"
                parts = parts_by_device.setdefault(message["device"], [])
                if chunk["values"]:
                    parts.append(parse_samples(stream, chunk))
                if chunk["gaps"]:
                    parts.append(parse_gaps(stream, chunk))
        if not is_complete:
            raise UnavailableError("the stream has ended before its last device")

    def build_frame(self) -> pandas.DataFrame:
        """Returns the rows in order of stream and time."""
        frame, row_count = pandas.DataFrame(), sum(rows.count for rows in self._parts)
        for name, (column_type, default) in COLUMNS.items():
            column, offset = numpy.empty(row_count, dtype=column_type), 0
            for rows in self._parts:
                column[offset : offset + rows.count] = rows.columns.get(name, default)
                offset += rows.count
            # Without dtype, pandas would round integers that stand beside None.
            frame[name] = pandas.Series(column, dtype=column_type)
        for name in ("time", "gap_end"):
            frame[name] = frame[name].dt.tz_localize(UTC)
        frame = frame.astype(dict.fromkeys(("stream", "unit", "quality"), "category"))
        return frame.sort_values(["stream", "time"], kind="stable", ignore_index=True)
