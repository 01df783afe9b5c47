"""Subscriptions and watched conditions."""

import dataclasses
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field

from .errors import Message, UnavailableError
from .follower import Follower, Received
from .values import ConditionResult, Truth, Value, parse_result, parse_value, read_clock

# Results hold at a log entry. Once that is older than this, they are not current.
MAX_CONDITION_DELAY_S = 1.0
SHED_BY_KIND = {"ANNOUNCEMENT_KIND_SHED": True, "ANNOUNCEMENT_KIND_RESUME": False}


@dataclass(frozen=True, slots=True)
class SiteUpdate:
    # Until a node has answered, this is the site segment of the request's pattern.
    site: str
    # Why the site has no current data, or None. The stream keeps trying, and the site's next update ends the outage.
    unavailable: str | None = None
    # The update holds the site's whole state.
    is_snapshot: bool = False
    # The snapshot replaces changes that no node held any longer, or follows the site's removal. History has their samples.
    has_missed: bool = False
    # The site was restored or recovered. Its leases have ended, and its guards are those of the backup.
    has_new_epoch: bool = False


@dataclass(frozen=True, slots=True)
class Update(SiteUpdate):
    """The next part of one site's subscription."""

    announcements: list[Message] = field(default_factory=list)
    # Every sample that has become live. Each stream's ascend in time.
    values: list[Value] = field(default_factory=list)


@dataclass(frozen=True, slots=True)
class ConditionUpdate(SiteUpdate):
    """The next part of one site's watched condition. With unavailable, all of the site's results are undetermined."""

    # Each change of a stream's truth or cause, in order. A snapshot has every stream, and a heartbeat none.
    events: list[ConditionResult] = field(default_factory=list)


class Outages:
    """Reports each outage of a site once."""

    def __init__(self, patterns: Iterable[str]) -> None:
        self._requested = sorted({pattern.split("/")[0].strip() if "/" in pattern else "*" for pattern in patterns})
        self._is_reported: dict[str, bool] = {}
        self._has_reported_requested = False

    def record_message(self, site: str) -> None:
        self._is_reported[site] = False

    def begin(self, sites: Iterable[str]) -> list[str]:
        """Returns those of sites whose outage is new."""
        begun = [site for site in sites if not self._is_reported.get(site)]
        self._is_reported.update(dict.fromkeys(begun, True))
        return begun

    def begin_all(self) -> list[str]:
        if self._is_reported or self._has_reported_requested:
            return self.begin(list(self._is_reported))
        self._has_reported_requested = True
        return self._requested


def read_flags(progress: Message) -> tuple[bool, bool, bool]:
    return progress["snapshot"], "missed" in progress, progress["epochChanged"]


class Subscription:
    """Iterate it once. Across a failover no sample is lost or repeated, unless Update.has_missed says so."""

    def __init__(self, follower: Follower, patterns: Iterable[str]) -> None:
        # The newest value of each stream, as of the last update.
        self.values: dict[str, Value] = {}
        self._follower = follower
        self._outages = Outages(patterns)

    def __iter__(self) -> Iterator[Update]:
        for item in self._follower.follow():
            if isinstance(item, UnavailableError):
                yield from (Update(site, item.message) for site in self._outages.begin_all())
            elif item is not None:
                yield from self._apply(item)

    def _replace_fields(self, stream: str, fields: Message) -> None:
        if value := self.values.get(stream):
            self.values[stream] = dataclasses.replace(value, message=value.message | fields)

    def _apply(self, received: Received) -> Iterator[Update]:
        message, progress = received.message, received.message["progress"]
        site = progress["site"]
        if progress["snapshot"] or progress["removed"]:
            for stream in [stream for stream in self.values if stream.startswith(f"{site}/")]:
                del self.values[stream]
        if progress["unavailable"]:
            yield from (Update(site, progress["unavailable"]) for _ in self._outages.begin([site]))
            return
        self._outages.record_message(site)
        values = [parse_value(value, received.created_at) for value in message["values"]]
        self.values.update((value.stream, value) for value in values)
        # Only the last announcement of a lane tells whether it is shed now.
        is_shed = {
            (announcement["device"], announcement["priority"]): SHED_BY_KIND[announcement["kind"]]
            for announcement in message["announcements"] if announcement["kind"] in SHED_BY_KIND
        }
        for stream, value in list(self.values.items()) if any(is_shed.values()) else []:
            value_site, device, _ = stream.split("/")
            if value_site == site and is_shed.get((device, value.message["priority"])):
                self._replace_fields(stream, {"stale": True})
        limits = {limit["stream"]: limit for limit in message.get("staleLimits", [])}
        for stream, fields in (dict.fromkeys(message["expiredStreams"], {"stale": True}) | limits).items():
            self._replace_fields(stream, fields)
        yield Update(site, None, *read_flags(progress), message["announcements"], values)


class ConditionWatch:
    """Turns the messages of WatchCondition, and their absence, into updates."""

    def __init__(self, follower: Follower, condition: str) -> None:
        self._follower = follower
        self._outages = Outages([condition])
        # These are by site. _entry_times holds the time of read_clock at which its results held.
        self._entry_times: dict[str, float] = {}
        self._streams: dict[str, set[str]] = {}

    def __iter__(self) -> Iterator[ConditionUpdate]:
        for item in self._follower.follow():
            if isinstance(item, UnavailableError):
                yield from (ConditionUpdate(site, item.message) for site in self._outages.begin_all())
            elif item is not None:
                yield from self._apply(item)
            oldest_current = read_clock() - MAX_CONDITION_DELAY_S
            for site in self._outages.begin(site for site, time in self._entry_times.items() if time < oldest_current):
                yield ConditionUpdate(site, f"its results are more than {MAX_CONDITION_DELAY_S} s old")

    def _complete_events(self, site: str, events: list[ConditionResult], progress: Message) -> list[ConditionResult]:
        """Adds a result for each stream that a snapshot no longer has."""
        known = self._streams.setdefault(site, set())
        if progress["snapshot"] or progress["removed"]:
            for stream in sorted(known - {event.stream for event in events}):
                # A restored site can lack devices that are about to register again.
                cause = "stale" if progress["epochChanged"] and "*" not in stream else "removed"
                events.append(ConditionResult(stream, Truth.UNDETERMINED, cause, None))
        for event in events:
            (known.discard if event.cause == "removed" else known.add)(event.stream)
        return events

    def _apply(self, received: Received) -> Iterator[ConditionUpdate]:
        progress = received.message["progress"]
        site, events = progress["site"], [parse_result(event, received.created_at) for event in received.message["events"]]
        events = self._complete_events(site, events, progress)
        if progress["unavailable"]:
            if self._outages.begin([site]) or events:
                yield ConditionUpdate(site, progress["unavailable"], events=events)
            return
        lag_s = max(int(progress["clusterTimeMs"]) - int(progress["entryTimeMs"]), 0) / 1000
        self._entry_times[site] = received.created_at - lag_s
        if events or progress["snapshot"] or read_clock() - self._entry_times[site] <= MAX_CONDITION_DELAY_S:
            self._outages.record_message(site)
            yield ConditionUpdate(site, None, *read_flags(progress), events)
