"""Resumes a stream from its cursors, on whichever node answers, and a site that this node lacks on another."""

import contextlib
import itertools
import queue
import threading
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from .errors import ApiError, Message, UnavailableError
from .transport import NETWORK_ERRORS, SEARCH_INTERVAL_S, SILENCE_TIMEOUT_S, Node, Pool
from .values import DRIFT, read_clock

# A message's age counts from the request, so the drift margin grows. If all messages of one RENEWAL_WINDOW_S seem older
# than MAX_MESSAGE_AGE_S, a new request resets that error.
RENEWAL_WINDOW_S = 5.0
MAX_MESSAGE_AGE_S = 0.05
# After each round in which all nodes have failed, a first message gets twice the time, up to this.
MAX_START_TIMEOUT_S = 5.0
RETRY_DELAY_S = 0.02
POLL_INTERVAL_S = 0.05
MAX_QUEUE_LENGTH = 16
# This bounds a request's header.
MAX_SEARCHED_SITE_COUNT = 250


@dataclass(frozen=True, slots=True)
class Received:
    message: Message
    # A time of read_clock at which the node had not yet created message.
    created_at: float


@dataclass(eq=False, slots=True)
class Request:
    """One open request. The main one has all sites, and any other those that a search has looked for."""

    # Empty for the main request.
    sites: Sequence[str] = ()
    # Set once a search has an answer for each of its sites, or has ended.
    is_settled: threading.Event = field(default_factory=threading.Event)
    # Where this request has got to, by site.
    cursors: dict[str, str] = field(default_factory=dict)
    # The sites of a search that the node has not reported yet.
    awaited: set[str] = field(default_factory=set)


class Follower:
    """Reads on threads of its own, so that its consumer can notice a silence at once.

    Several requests can carry one site. A message counts only if it continues the cursor of the last one that did.
    """

    def __init__(self, pool: Pool, method: str, request: Message) -> None:
        self._pool, self._method, self._request = pool, method, request
        # _lock guards the next four, which are by site, and the order of _items.
        self._lock = threading.Lock()
        self._cursors: dict[str, str] = {}
        # The request of a search that has delivered the site's last message.
        self._sources: dict[str, Request] = {}
        self._unavailable: set[str] = set()
        self._removed: set[str] = set()
        self._is_searching, self._search_at = False, 0.0
        # A search's request has ended, so the main one has to continue its sites.
        self._needs_renewal = threading.Event()
        self._items: queue.Queue[Received | Exception] = queue.Queue(MAX_QUEUE_LENGTH)
        self._is_closed = threading.Event()
        self._failure_count = 0

    def follow(self) -> Iterator[Received | UnavailableError | None]:
        """Yields each message, an error whenever every node has failed, and None after POLL_INTERVAL_S without either."""
        threading.Thread(target=self._run, daemon=True).start()
        try:
            while True:
                try:
                    item = self._items.get(timeout=POLL_INTERVAL_S)
                except queue.Empty:
                    yield None
                    continue
                if not isinstance(item, (Received, UnavailableError)):
                    raise item
                yield item
        finally:
            self._is_closed.set()

    def _put(self, item: Received | Exception) -> None:
        while not self._is_closed.is_set():
            try:
                return self._items.put(item, timeout=POLL_INTERVAL_S)
            except queue.Full:
                pass

    def _run(self) -> None:
        nodes = self._pool.list_nodes()
        for node in itertools.cycle(nodes):
            try:
                while not self._is_closed.is_set():
                    self._needs_renewal.clear()
                    self._receive(node, Request())
                return
            except (UnavailableError, *NETWORK_ERRORS) as error:
                self._failure_count += 1
                if self._failure_count % len(nodes) == 0:
                    self._put(UnavailableError(f"{node.url}: {error}"))
                    time.sleep(RETRY_DELAY_S)
            except Exception as error:
                return self._put(error)

    def _receive(self, node: Node, request: Request) -> None:
        """Returns when request is due for renewal, closed, or not needed."""
        round_count = min(self._failure_count // len(self._pool.nodes), 10)
        timeout_s = min(SILENCE_TIMEOUT_S * 2**round_count, MAX_START_TIMEOUT_S)
        with self._lock:
            request.cursors = {site: self._cursors[site] for site in request.sites or self._cursors if site in self._cursors}
        request.awaited, on_time_at = set(request.sites), read_clock()
        fields = self._request | {"cursors": list(request.cursors.values())}
        for message, sent_at in node.read_stream(self._method, fields, timeout_s, request.sites):
            now = read_clock()
            created_at = sent_at + int(message["progress"]["elapsedUs"]) / 1e6 * (1 - DRIFT)
            if created_at > now:
                # This machine's clock has stood still, so sent_at is no base for ages.
                return
            with self._lock:
                self._accept(request, Received(message, created_at))
                if request.sites:
                    is_needed = bool(request.awaited) or request in self._sources.values()
                else:
                    is_needed = not self._needs_renewal.is_set()
                    self._start_search(node)
            if not request.awaited:
                request.is_settled.set()
            if now - created_at <= MAX_MESSAGE_AGE_S + 5 * node.round_trip_s:
                on_time_at = now
            if now - on_time_at > RENEWAL_WINDOW_S or self._is_closed.is_set() or not is_needed:
                return

    def _accept(self, request: Request, received: Received) -> None:
        progress = received.message["progress"]
        site = progress["site"]
        request.awaited.discard(site)
        if progress["unavailable"]:
            if progress["removed"]:
                request.cursors.pop(site, None)
            self._release_site(request, site)
            if not request.sites and site not in self._sources:
                self._record_outage(site, progress["removed"])
                self._put(received)
            return
        is_next = request.cursors.get(site) == self._cursors.get(site)
        request.cursors[site] = progress["cursor"]
        if not is_next:
            return
        if site in self._removed:
            progress.setdefault("missed", {})
        self._cursors[site] = progress["cursor"]
        self._removed.discard(site)
        self._unavailable.discard(site)
        if not request.sites:
            self._sources.pop(site, None)
            self._failure_count = 0
        else:
            self._sources[site] = request
        self._put(received)

    def _record_outage(self, site: str, is_removed: bool) -> None:
        if not is_removed:
            self._unavailable.add(site)
            return
        self._unavailable.discard(site)
        if self._cursors.pop(site, None):
            self._removed.add(site)

    def _start_search(self, main_node: Node) -> None:
        if self._unavailable and not self._is_searching and read_clock() >= self._search_at:
            self._is_searching = True
            threading.Thread(target=self._search, args=(main_node,), daemon=True).start()

    def _search(self, main_node: Node) -> None:
        """Asks the other nodes in turn for the unavailable sites. A request that gets some stays open."""
        for node in self._pool.list_nodes():
            with self._lock:
                sites = sorted(self._unavailable)[:MAX_SEARCHED_SITE_COUNT]
            if sites and node is not main_node and not self._is_closed.is_set():
                request = Request(sites)
                threading.Thread(target=self._follow_found_sites, args=(node, request), daemon=True).start()
                request.is_settled.wait(MAX_START_TIMEOUT_S)
        with self._lock:
            self._is_searching, self._search_at = False, read_clock() + (SEARCH_INTERVAL_S if self._unavailable else 0)

    def _follow_found_sites(self, node: Node, request: Request) -> None:
        """Ends at the first error. The main request then continues the sites, or reports why it cannot."""
        with contextlib.suppress(ApiError, *NETWORK_ERRORS):
            while request.sites and not self._is_closed.is_set():
                self._receive(node, request)
                with self._lock:
                    request.sites = [site for site, source in self._sources.items() if source is request]
        with self._lock:
            for site in request.sites:
                self._release_site(request, site)
        request.is_settled.set()

    def _release_site(self, request: Request, site: str) -> None:
        if self._sources.get(site) is request:
            del self._sources[site]
            self._needs_renewal.set()
