"""Resumes a stream from its cursors, on whichever node answers."""

import itertools
import queue
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass

from .errors import Message, UnavailableError
from .transport import NETWORK_ERRORS, SILENCE_TIMEOUT_S, Node, Pool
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


@dataclass(frozen=True, slots=True)
class Received:
    message: Message
    # A time of read_clock at which the node had not yet created message.
    created_at: float


class Follower:
    """Reads on a thread of its own, so that its consumer can notice a silence at once."""

    def __init__(self, pool: Pool, method: str, request: Message) -> None:
        self._pool, self._method, self._request = pool, method, request
        self._cursors: dict[str, str] = {}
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
                    self._receive(node)
                return
            except (UnavailableError, *NETWORK_ERRORS) as error:
                self._failure_count += 1
                if self._failure_count % len(nodes) == 0:
                    self._put(UnavailableError(f"{node.url}: {error}"))
                    time.sleep(RETRY_DELAY_S)
            except Exception as error:
                return self._put(error)

    def _receive(self, node: Node) -> None:
        """Returns when the stream is due for renewal, or closed."""
        round_count = min(self._failure_count // len(self._pool.nodes), 10)
        timeout_s = min(SILENCE_TIMEOUT_S * 2**round_count, MAX_START_TIMEOUT_S)
        request, on_time_at = self._request | {"cursors": list(self._cursors.values())}, read_clock()
        for message, sent_at in node.read_stream(self._method, request, timeout_s):
            progress, now = message["progress"], read_clock()
            created_at = sent_at + int(progress["elapsedUs"]) / 1e6 * (1 - DRIFT)
            if created_at > now:
                # This machine's clock has stood still, so sent_at is no base for ages.
                return
            if progress["removed"]:
                self._cursors.pop(progress["site"], None)
            elif not progress["unavailable"]:
                self._cursors[progress["site"]], self._failure_count = progress["cursor"], 0
            self._put(Received(message, created_at))
            if now - created_at <= MAX_MESSAGE_AGE_S + 5 * node.round_trip_s:
                on_time_at = now
            if now - on_time_at > RENEWAL_WINDOW_S or self._is_closed.is_set():
                return
