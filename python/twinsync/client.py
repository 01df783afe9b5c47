"""The methods of the API."""

import dataclasses
import json
import os
import uuid
from collections.abc import Iterator, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Self, TypeVar

from .errors import ApiError, Message, PartialError, UnavailableError
from .follower import Follower
from .streams import ConditionUpdate, ConditionWatch, Subscription
from .transport import SILENCE_TIMEOUT_S, Node, Pool, Trust
from .values import ConditionResult, Truth, Value, parse_result, parse_value, read_clock

if TYPE_CHECKING:
    import pandas

Result = TypeVar("Result")

# A read of history takes its time, so another node is asked only after this.
QUERY_HEDGE_DELAY_S = 10.0
QUERY_METHODS = ("GetHistory", "GetWindows", "GetSteps", "GetChannelCosts", "ListStreams", "ListAnnouncements")
READ_PREFIXES = ("Get", "List", "Evaluate", "Summarize", "SignOut")
PAGE_SIZE = 50_000


def format_time(time: datetime) -> str:
    if time.tzinfo is None:
        raise ValueError(f"time {time} has no time zone; give it one, as in datetime(2027, 1, 1, tzinfo=UTC)")
    return time.astimezone(UTC).isoformat()


def check_complete(result: Result, site_errors: list[Message]) -> Result:
    if site_errors:
        raise PartialError(result, site_errors)
    return result


def find_demo() -> tuple[list[str], str]:
    pointer = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "twinsync" / "demo"
    try:
        run = json.loads((Path(pointer.read_text()) / "run.json").read_text())
    except OSError as error:
        raise ValueError("found no running demo; start 'twinsync demo', or set TWINSYNC_API and TWINSYNC_TOKEN_FILE") from error
    return run["api"], run["token"]


class Client:
    """Calls any of urls, the base URLs of the twins. It is safe for concurrent use."""

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | Path | None = None, timeout_s: float = 30) -> None:
        if not urls or isinstance(urls, str):
            raise ValueError(f"urls is {urls!r}; expected a list with the URL of every twin")
        if not (token := token.strip()):
            raise ValueError("no token is configured; set TWINSYNC_TOKEN_FILE or TWINSYNC_TOKEN")
        trust = Trust(ca_file)
        self._pool = Pool([Node(url, token, trust) for url in urls], timeout_s)

    @classmethod
    def discover(cls) -> Self:
        """Reads TWINSYNC_API, TWINSYNC_TOKEN_FILE or TWINSYNC_TOKEN, and TWINSYNC_CA, or else finds the running demo."""
        urls, token = os.environ.get("TWINSYNC_API", "").replace(",", " ").split(), os.environ.get("TWINSYNC_TOKEN", "")
        if token_file := os.environ.get("TWINSYNC_TOKEN_FILE"):
            token = Path(token_file).read_text()
        if not urls:
            urls, demo_token = find_demo()
            token = token or demo_token
        return cls(urls, token, os.environ.get("TWINSYNC_CA") or None)

    def close(self) -> None:
        """Closes the idle connections."""
        for node in self._pool.nodes:
            node.close()

    def call(self, method: str, request: Message) -> Message:
        """Calls any unary method of TwinService with its JSON. A command takes effect once, on however many nodes."""
        if not method.startswith(READ_PREFIXES) and not request.get("request_id"):
            request = request | {"requestId": request.get("requestId") or uuid.uuid4().hex}
        return self._pool.call(method, request, QUERY_HEDGE_DELAY_S if method in QUERY_METHODS else SILENCE_TIMEOUT_S)

    def get_values(self, *patterns: str) -> dict[str, Value]:
        """Returns the newest value of each stream that matches a pattern, such as "fenmark/*/rotor_speed"."""
        sent_at, reply = read_clock(), self.call("GetValues", {"streams": patterns})
        values = {message["stream"]: parse_value(message, sent_at) for message in reply["values"]}
        return check_complete(values, reply["unavailableSites"])

    def subscribe(self, *patterns: str) -> Subscription:
        """Returns a subscription to at most 10,000 streams per site, which starts when it is iterated."""
        return Subscription(Follower(self._pool, "Subscribe", {"streams": patterns}), patterns)

    def evaluate_condition(self, condition: str, require_measured: bool = False) -> list[ConditionResult]:
        """Evaluates a condition, such as "fenmark/*/rotor_speed > 13.2", for each stream."""
        sent_at = read_clock()
        reply = self.call("EvaluateCondition", {"condition": condition, "requireMeasured": require_measured})
        results = [parse_result(message, sent_at) for message in reply["results"]]
        for index, result in enumerate(results):
            # A value can turn stale on its way here.
            if result.value and result.value.is_stale() and result.cause != "removed":
                results[index] = dataclasses.replace(result, truth=Truth.UNDETERMINED, cause="stale")
        return check_complete(results, reply["unavailableSites"])

    def watch_condition(self, condition: str, require_measured: bool = False) -> Iterator[ConditionUpdate]:
        """Evaluates a condition for every live sample. No event is lost or repeated, unless has_missed says so."""
        request = {"condition": condition, "requireMeasured": require_measured}
        return iter(ConditionWatch(Follower(self._pool, "WatchCondition", request), condition))

    def add_guard(self, threshold: float, *patterns: str) -> int:
        """Keeps threshold out of the bound of every later value of one site's streams, and returns their number."""
        return int(self.call("AddGuard", {"streams": patterns, "threshold": threshold})["streamCount"])

    def remove_guard(self, threshold: float, *patterns: str) -> int:
        """Undoes add_guard."""
        return int(self.call("RemoveGuard", {"streams": patterns, "threshold": threshold})["streamCount"])

    def _read_window_pages(
        self, request: Message, start: datetime, end: datetime | None, site_errors: list[Message]
    ) -> Iterator[Message]:
        """Yields each series, and adds the unavailable sites to site_errors."""
        request = request | {"from": format_time(start), "to": end and format_time(end), "pageSize": PAGE_SIZE}
        while True:
            try:
                page = self.call("GetWindows", request)
            except ApiError as error:
                # This follows the last page of the other sites.
                if error.code == "aborted" and site_errors:
                    return
                raise
            site_errors += page["unavailableSites"]
            yield from page["series"]
            if not page["nextPageToken"]:
                return
            request = request | {"pageToken": page["nextPageToken"]}

    def read_history(self, *patterns: str, start: datetime, end: datetime | None = None) -> "pandas.DataFrame":
        """Returns a row per saved sample, and per gap, from start up to end. It needs pandas."""
        from .samples import SampleReader

        request = {"streams": patterns, "from": format_time(start), "to": end and format_time(end)}
        listing, reader = self.call("ListStreams", request), SampleReader(self._pool, request, QUERY_HEDGE_DELAY_S)
        sites, site_errors = sorted({device["site"] for device in listing["devices"]}), listing["unavailableSites"]
        for site in sites:
            try:
                reader.read_site(site)
            except UnavailableError as error:
                if len(sites) == 1 and not site_errors:
                    raise
                site_errors.append({"site": site, "reason": error.message})
        return check_complete(reader.build_frame(), site_errors)

    def read_windows(
        self, *patterns: str, start: datetime, end: datetime | None = None, length: timedelta | None = None,
        months: int = 0, timezone: str = "UTC",
    ) -> "pandas.DataFrame":
        """Returns a row per stream and window, of length or calendar months, by default 10 minutes. It needs pandas."""
        from .windows import build_window_frame

        request: Message = {"streams": patterns, "months": months, "timezone": timezone, "packed": True}
        if length is not None:
            request["length"] = f"{length.total_seconds():f}s"
        site_errors: list[Message] = []
        frame = build_window_frame(self._read_window_pages(request, start, end, site_errors), timezone)
        return check_complete(frame, site_errors)
