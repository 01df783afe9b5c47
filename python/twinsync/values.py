"""Values, and their ages on a monotonic clock."""

import enum
import math
import sys
import time
from dataclasses import dataclass, field
from datetime import datetime
from typing import NoReturn

from .errors import Message

# Two monotonic clocks disagree by less than this share.
DRIFT = 0.001


def read_clock() -> float:
    """Returns monotonic seconds. On Linux they include suspensions."""
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.monotonic()


def parse_duration(text: str) -> float:
    return float(text.removesuffix("s"))


def parse_enum(name: str, prefix: str) -> str:
    return name.removeprefix(prefix).lower()


@dataclass(frozen=True, slots=True)
class Value:
    """A stream's sample. Unless number is None, the reading at as_of lies within bound of it."""

    stream: str
    # An int is exact. It is None unless quality is "good".
    number: float | int | None
    bound: float
    unit: str
    # "good", "sensor_fault", "no_data" or "disputed"
    quality: str
    # None until the stream has a sample.
    as_of: datetime | None
    # The source measured number earlier, and still reported it at as_of.
    is_held: bool
    # Readings before this one can be missing live.
    is_decimated: bool
    # Every field of the API's Value, as the node sent it.
    message: Message = field(repr=False)
    # The node computed the age in message no earlier than this time of read_clock.
    measured_at: float = field(repr=False)

    def get_age(self) -> float:
        """Returns an upper bound of the seconds since the reading, at the moment of the call."""
        if "age" not in self.message:
            return math.inf
        return parse_duration(self.message["age"]) + (read_clock() - self.measured_at) * (1 + DRIFT)

    def is_stale(self) -> bool:
        """Returns whether the value is too old to act on, at the moment of the call."""
        return self.message["stale"] or self.get_age() >= parse_duration(self.message.get("staleAfter", "0s"))


def parse_value(message: Message, measured_at: float) -> Value:
    number: float | int | None = None
    if message["quality"] == "QUALITY_GOOD":
        number = int(message["intValue"]) if "intValue" in message else float(message["value"])
    return Value(
        message["stream"], number, float(message["bound"]), message["unit"], parse_enum(message["quality"], "QUALITY_"),
        datetime.fromisoformat(message["asOf"]) if "asOf" in message else None, message["held"], message["decimated"],
        message, measured_at,
    )


class Truth(enum.Enum):
    """The result of a comparison with a bounded value."""

    TRUE = "TRUTH_TRUE"
    FALSE = "TRUTH_FALSE"
    UNDETERMINED = "TRUTH_UNDETERMINED"

    def __bool__(self) -> NoReturn:
        raise TypeError("a Truth has three values; compare it, as in `result.truth is Truth.TRUE`")


@dataclass(frozen=True, slots=True)
class ConditionResult:
    """A condition's result for one stream."""

    stream: str
    truth: Truth
    # Why truth is UNDETERMINED, such as "stale" or "straddle". Otherwise None.
    cause: str | None
    # None if no sample has caused the result.
    value: Value | None


def parse_result(message: Message, measured_at: float) -> ConditionResult:
    cause = None if message["cause"] == "CAUSE_UNSPECIFIED" else parse_enum(message["cause"], "CAUSE_")
    value = parse_value(message["value"], measured_at) if "value" in message else None
    return ConditionResult(message["stream"], Truth(message["truth"]), cause, value)
