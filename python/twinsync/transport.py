"""Requests to a list of equivalent nodes, in Connect's JSON."""

import contextlib
import http.client
import ipaddress
import json
import queue
import ssl
import threading
import urllib.parse
from collections.abc import Iterator, Sequence
from pathlib import Path

from .errors import ApiError, Message, UnavailableError, convert_error
from .values import read_clock

# A node with a quorum answers, or sends a heartbeat, within this time and two round trips.
SILENCE_TIMEOUT_S = 0.3
CONNECT_TIMEOUT_S = 2.0
READ_SIZE = 1 << 16
# This spaces the searches for a node that serves a site which another lacks.
SEARCH_INTERVAL_S = 5.0
REVOKED_PREFIX = "# revoked: "
SITE_HEADER = "Twinsync-Site"
NETWORK_ERRORS = (OSError, http.client.HTTPException, json.JSONDecodeError)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def format_site_header(sites: Sequence[str]) -> bytes:
    """Percent-encodes a name that has a comma or a space. A twin reads the header as UTF-8."""
    return ",".join(urllib.parse.quote(site, safe="") if {",", " "} & set(site) else site for site in sites).encode()


def read_messages(response: http.client.HTTPResponse) -> Iterator[Message]:
    """Uses read1, because readline takes a connection that breaks between two chunks for the response's end."""
    with response:
        parts: list[bytes] = []
        while data := response.read1(READ_SIZE):
            *line_ends, rest = data.split(b"\n")
            for line_end in line_ends:
                message, parts = json.loads(b"".join([*parts, line_end])), []
                if "error" in message:
                    raise convert_error(message["error"])
                yield message
            parts.append(rest)
        if any(parts):
            raise http.client.IncompleteRead(b"".join(parts))


class Trust:
    """The authorities in a PEM file, or the system's, and the twins that the file lists as revoked."""

    def __init__(self, ca_file: str | Path | None) -> None:
        self.context = ssl.create_default_context(cafile=ca_file)
        lines = Path(ca_file).read_text().splitlines() if ca_file else []
        self.revoked = {int(line.removeprefix(REVOKED_PREFIX), 16) for line in lines if line.startswith(REVOKED_PREFIX)}

    def check_peer(self, connection: ssl.SSLSocket) -> None:
        if int(str((connection.getpeercert() or {})["serialNumber"]), 16) in self.revoked:
            connection.close()
            raise ssl.SSLError("the twin's certificate is revoked")


class Node:
    """One twin, with its idle connections. It is safe for concurrent use."""

    def __init__(self, url: str, token: str, trust: Trust) -> None:
        self.url = url
        self.round_trip_s = 0.0
        self._address = urllib.parse.urlsplit(url)
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._trust = trust
        self._idle: list[http.client.HTTPConnection] = []
        if self._address.scheme not in ("http", "https") or not self._address.hostname:
            raise ValueError(f"API URL {url!r} is malformed; expected https://host:port")
        if self._address.scheme == "http" and not is_loopback(self._address.hostname):
            raise ValueError(f"API URL {url!r} would send the token unencrypted; off loopback, use https")

    def _connect(self) -> http.client.HTTPConnection:
        started_at, host = read_clock(), self._address.netloc
        if self._address.scheme == "http":
            connection = http.client.HTTPConnection(host, timeout=CONNECT_TIMEOUT_S)
        else:
            connection = http.client.HTTPSConnection(host, timeout=CONNECT_TIMEOUT_S, context=self._trust.context)
        connection.connect()
        self.round_trip_s = read_clock() - started_at
        if isinstance(connection.sock, ssl.SSLSocket):
            self._trust.check_peer(connection.sock)
            self.round_trip_s /= 2
        return connection

    def _send(
        self, connection: http.client.HTTPConnection, method: str, request: Message, timeout_s: float,
        sites: Sequence[str] = (),
    ) -> http.client.HTTPResponse:
        """Restricts the request to sites, unless that is empty."""
        connection.sock.settimeout(timeout_s)
        path = f"{self._address.path.rstrip('/')}/twinsync.v1.TwinService/{method}"
        headers: dict[str, str | bytes] = {**self._headers, SITE_HEADER: format_site_header(sites)} if sites else {**self._headers}
        connection.request("POST", path, json.dumps(request, allow_nan=False).encode(), headers)
        response = connection.getresponse()
        if response.status == http.HTTPStatus.OK:
            return response
        if response.headers.get_content_type() == "application/json":
            raise convert_error(json.load(response))
        code = "unimplemented" if response.status == http.HTTPStatus.NOT_FOUND else "unavailable"
        raise convert_error({"code": code, "message": f"{method} has the HTTP status {response.status}"})

    def call(self, method: str, request: Message, timeout_s: float) -> Message:
        try:
            connection, is_reused = self._idle.pop(), True
        except IndexError:
            connection, is_reused = self._connect(), False
        try:
            reply: Message = json.load(self._send(connection, method, request, timeout_s))
        except BaseException as error:
            connection.close()
            # The node closes a connection that has been idle for long.
            if is_reused and isinstance(error, (ConnectionError, ssl.SSLEOFError)):
                return self.call(method, request, timeout_s)
            raise
        if connection.sock is not None:
            self._idle.append(connection)
        return reply

    def read_stream(
        self, method: str, request: Message, timeout_s: float, sites: Sequence[str] = ()
    ) -> Iterator[tuple[Message, float]]:
        """Yields each message with a time before that of the request. It ends only with an error."""
        with contextlib.closing(self._connect()) as connection:
            sent_at, stream_socket = read_clock(), connection.sock
            for message in read_messages(self._send(connection, method, request, timeout_s + 5 * self.round_trip_s, sites)):
                yield message, sent_at
                stream_socket.settimeout(SILENCE_TIMEOUT_S + 2 * self.round_trip_s)
        raise UnavailableError("the stream has ended")

    def read_finite_stream(self, method: str, request: Message, site: str, timeout_s: float) -> Iterator[Message]:
        """Yields each message of one site. It fails after timeout_s of silence."""
        with contextlib.closing(self._connect()) as connection:
            yield from read_messages(self._send(connection, method, request, timeout_s, [site]))

    def close(self) -> None:
        while self._idle:
            self._idle.pop().close()


class Pool:
    """Prefers the node that has answered last."""

    def __init__(self, nodes: list[Node], timeout_s: float) -> None:
        self.nodes = nodes
        self._timeout_s = timeout_s
        self._preferred = 0
        self._search_at = 0.0

    def list_nodes(self) -> list[Node]:
        preferred = self._preferred
        return self.nodes[preferred:] + self.nodes[:preferred]

    def call(self, method: str, request: Message, hedge_delay_s: float) -> Message:
        """Also asks the next node after each failure, or hedge_delay_s of silence. request must be idempotent."""
        outcomes: queue.SimpleQueue[tuple[Node, Message | Exception]] = queue.SimpleQueue()

        def attempt(node: Node) -> None:
            try:
                outcomes.put((node, node.call(method, request, self._timeout_s)))
            except Exception as error:
                outcomes.put((node, error))

        untried, deadline = self.list_nodes(), read_clock() + self._timeout_s
        failures: list[str] = []
        while len(failures) < len(self.nodes) and (remaining_s := deadline - read_clock()) > 0:
            if untried:
                remaining_s = min(remaining_s, hedge_delay_s + 2 * untried[0].round_trip_s)
                threading.Thread(target=attempt, args=(untried.pop(0),), daemon=True).start()
            try:
                node, outcome = outcomes.get(timeout=remaining_s)
            except queue.Empty:
                continue
            if not isinstance(outcome, Exception):
                self._preferred = self.nodes.index(node)
                if (missing_count := len(outcome.get("unavailableSites", ()))) and read_clock() >= self._search_at:
                    self._start_search(node, method, request, missing_count)
                return outcome
            if not isinstance(outcome, (UnavailableError, *NETWORK_ERRORS)):
                raise outcome
            failures.append(f"{node.url}: {outcome}")
        if len(failures) < len(self.nodes):
            failures.append(f"no answer within {self._timeout_s} s")
        raise UnavailableError("; ".join(failures))

    def _start_search(self, partial_node: Node, method: str, request: Message, missing_count: int) -> None:
        """Prefers a node whose reply lacks fewer sites, for later calls. Waiting for one would age the present reply."""
        self._search_at = read_clock() + SEARCH_INTERVAL_S

        def compare(node: Node) -> None:
            nonlocal missing_count
            with contextlib.suppress(ApiError, *NETWORK_ERRORS):
                if (count := len(node.call(method, request, self._timeout_s)["unavailableSites"])) < missing_count:
                    missing_count, self._preferred = count, self.nodes.index(node)

        for node in self.nodes:
            if node is not partial_node:
                threading.Thread(target=compare, args=(node,), daemon=True).start()
