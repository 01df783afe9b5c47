#!/usr/bin/env python3
"""A supervisory protection job that uses only the standard library.

It prints what it would do about each turbine whose rotor is, or might be, too fast. It finds a
running demo by itself, and otherwise reads TWINSYNC_API, TWINSYNC_TOKEN_FILE and TWINSYNC_CA.
The token needs the control role.
"""

import argparse
import http.client
import itertools
import json
import os
import ssl
import struct
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

Message = dict[str, Any]

SILENCE_TIMEOUT_S = 0.3
COMMAND_TIMEOUT_S = 5.0
# The oldest message that the job still treats as current.
MAX_DELAY_S = 1.0
# Two monotonic clocks disagree by less than this share. Renewal keeps the margin small.
DRIFT = 0.001
RENEWAL_INTERVAL_S = 30.0
END_OF_STREAM_FLAG = 2


class UnavailableError(Exception):
    """One node cannot answer; another may."""


def raise_api_error(error: Message) -> None:
    if error["code"] == "unavailable":
        raise UnavailableError(error.get("message"))
    sys.exit(f"{error['code']}: {error.get('message')}")


class Cluster:
    """Calls the Connect protocol with JSON."""

    def __init__(self) -> None:
        self.urls: list[str] = os.environ.get("TWINSYNC_API", "").replace(",", " ").split()
        self.token: str = os.environ.get("TWINSYNC_TOKEN", "")
        if token_path := os.environ.get("TWINSYNC_TOKEN_FILE"):
            self.token = Path(token_path).read_text().strip()
        if not self.urls:
            pointer = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "twinsync" / "demo"
            try:
                run = json.loads((Path(pointer.read_text()) / "run.json").read_text())
            except OSError:
                sys.exit("found no running demo; start 'twinsync demo', or set TWINSYNC_API and TWINSYNC_TOKEN_FILE")
            self.urls, self.token = run["api"], run["token"]
        context = ssl.create_default_context(cafile=os.environ.get("TWINSYNC_CA"))
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))

    def send_request(self, url: str, method: str, content_type: str, body: bytes, timeout_s: float) -> http.client.HTTPResponse:
        request = urllib.request.Request(f"{url}/twinsync.v1.TwinService/{method}", body, {"Content-Type": content_type})
        request.add_unredirected_header("Authorization", f"Bearer {self.token}")
        try:
            response: http.client.HTTPResponse = self.opener.open(request, timeout=timeout_s)
        except urllib.error.HTTPError as error:
            if error.headers.get_content_type() == "application/json":
                raise_api_error(json.load(error))
            raise
        return response

    def run_command(self, method: str, request: Message) -> None:
        """Sends an idempotent request to one node after another."""
        for url in self.urls:
            try:
                self.send_request(url, method, "application/json", json.dumps(request).encode(), COMMAND_TIMEOUT_S).close()
                return
            except (UnavailableError, OSError, http.client.HTTPException) as error:
                print(f"{url}: {error}", file=sys.stderr)
        sys.exit(f"no node accepted {method}")

    def read_stream(self, url: str, method: str, request: Message) -> Iterator[Message]:
        """Yields the messages of a stream. Each is framed by a flags byte and a 32-bit length."""
        body = json.dumps(request).encode()
        with self.send_request(url, method, "application/connect+json", struct.pack(">BI", 0, len(body)) + body, SILENCE_TIMEOUT_S) as response:
            while len(prefix := response.read(5)) == 5:
                flags, length = struct.unpack(">BI", prefix)
                message = json.loads(response.read(length))
                if not flags & END_OF_STREAM_FLAG:
                    yield message
                elif "error" in message:
                    raise_api_error(message["error"])
        raise UnavailableError("the stream ended")

    def watch_condition(self, condition: str) -> Iterator[tuple[Message, bool]]:
        """Yields one site's messages across failovers, each with whether it is current.

        While no node answers, it yields empty messages that are not current.
        """
        cursors: list[str] = []
        created_at = time.monotonic()
        for url in itertools.cycle(self.urls):
            sent_at = time.monotonic()
            try:
                for message in self.read_stream(url, "WatchCondition", {"condition": condition, "cursors": cursors}):
                    cursors = [message["progress"]["cursor"]]
                    # The node created the message no earlier than this, however long it was buffered.
                    created_at = sent_at + int(message["progress"]["elapsedUs"]) / 1e6 * (1 - DRIFT)
                    yield message, time.monotonic() - created_at <= MAX_DELAY_S
                    if time.monotonic() - sent_at > RENEWAL_INTERVAL_S:
                        break
            except (UnavailableError, OSError, http.client.HTTPException):
                if time.monotonic() - created_at > MAX_DELAY_S:
                    yield {}, False
                time.sleep(0.02)


def print_action(event: Message, is_initial: bool) -> None:
    if event["truth"] == "TRUTH_TRUE":
        value = event["value"]
        print(f"CURTAIL {event['stream']} {float(value.get('value', value.get('intValue'))):.3f} ± {value['bound']:.3f}")
    elif event["truth"] == "TRUTH_UNDETERMINED":
        # Undetermined is not false: the turbine may be over the limit.
        print("UNKNOWN", event["stream"], event["cause"])
    elif not is_initial:
        print("CLEAR", event["stream"])


def supervise_speed(streams: str, limit: float) -> None:
    cluster, site, was_current = Cluster(), streams.split("/")[0], True
    # With a guard, no fresh value's bound straddles the limit, even while it is widened, and a
    # decimated lane sends every crossing. Until a device has applied it, such a lane gives CAUSE_DECIMATED.
    cluster.run_command("AddGuard", {"streams": [streams], "threshold": limit})
    for message, is_current in cluster.watch_condition(f"{streams} > {limit!r}"):
        if is_current != was_current:
            print("ONLINE" if is_current else "OFFLINE", site)
            was_current = is_current
        if "missed" in message.get("progress", {}):
            print("MISSED", site)
        for event in message.get("events", []):
            # A snapshot after a gap can end a curtailment, so only the first leaves out CLEAR.
            print_action(event, message["progress"]["snapshot"] and "missed" not in message["progress"])
        sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", default="fenmark/*/rotor_speed", help="the streams to supervise, of one site")
    parser.add_argument("--limit", type=float, default=13.2, help="the highest permitted speed")
    arguments = parser.parse_args()
    try:
        supervise_speed(arguments.streams, arguments.limit)
    except KeyboardInterrupt:
        return


if __name__ == "__main__":
    main()
