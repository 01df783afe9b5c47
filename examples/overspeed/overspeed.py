#!/usr/bin/env python3
"""A supervisory protection job, with the package in the directory python.

It prints what it would do about each turbine whose rotor is, or might be, too fast. It finds a
running demo by itself, and otherwise reads TWINSYNC_API, TWINSYNC_TOKEN_FILE and TWINSYNC_CA.
The token needs the control role.
"""

import argparse
import sys

from twinsync import ApiError, Client, ConditionResult, Truth


def print_action(event: ConditionResult, is_initial: bool) -> None:
    if event.truth is Truth.TRUE and event.value:
        print(f"CURTAIL {event.stream} {event.value.number:.3f} ± {event.value.bound:.3f}")
    elif event.truth is not Truth.FALSE:
        # Undetermined is not false: the turbine may be over the limit.
        print("UNKNOWN", event.stream, f"cause_{event.cause}".upper())
    elif not is_initial:
        print("CLEAR", event.stream)


def supervise_speed(streams: str, limit: float) -> None:
    twins, offline_sites = Client.discover(), set[str]()
    # With a guard, no fresh value's bound straddles the limit, even while it is widened, and a
    # decimated lane sends every crossing. Until a device has applied it, such a lane gives CAUSE_DECIMATED.
    twins.add_guard(limit, streams)
    for update in twins.watch_condition(f"{streams} > {limit!r}"):
        if (update.unavailable is not None) != (update.site in offline_sites):
            offline_sites ^= {update.site}
            print("ONLINE" if update.unavailable is None else "OFFLINE", update.site)
        if update.has_missed:
            print("MISSED", update.site)
        for event in update.events:
            # A snapshot after a gap can end a curtailment, so only the first leaves out CLEAR.
            print_action(event, update.is_snapshot and not update.has_missed)
        sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--streams", default="fenmark/*/rotor_speed", help="the streams to supervise, of one site")
    parser.add_argument("--limit", type=float, default=13.2, help="the highest permitted speed")
    arguments = parser.parse_args()
    try:
        supervise_speed(arguments.streams, arguments.limit)
    except (ApiError, ValueError) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        return


if __name__ == "__main__":
    main()
