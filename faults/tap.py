"""Records the wire where there are no proxies: `python -m faults.tap FILE scheduler ...`.

The links are encrypted, so the scheduler's own process notes what its state machine is given and
what it has sent. It changes none of it.
"""

from __future__ import annotations

import pickle
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO
from unittest.mock import patch

from msgspec.msgpack import encode

from faults.network import DECODERS, trimmed
from faults.plan import SCHEDULER
from faults.record import Link, Said
from slackwater.cli import main
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.protocol.workers import Register


def _serve(file: BinaryIO) -> int:
    handle, ready = SchedulerMachine.handle, SchedulerMachine.ready
    numbers: dict[events.Link, int] = {}

    def note(link: events.Link, up: bool, frame: bytes) -> None:
        number, of_client = numbers.setdefault(link, len(numbers)), type(link) is not int
        file.write(pickle.dumps((time.monotonic(), number, of_client, up, frame)))

    def handling(machine: SchedulerMachine, event: events.Event[Any], now: float) -> Any:
        match event:
            case events.ClientSpoke(link, messages):
                note(link, True, encode(messages))
            case events.WorkersSpoke(spoke):
                for link, reports in spoke:
                    note(link, True, encode(reports))
            case events.Closed(link):
                note(link, True, b"")
        return handle(machine, event, now)

    def readying(machine: SchedulerMachine, now: float, behind: bool = False) -> events.Ready:
        for link, mail in (due := ready(machine, now, behind)).mail:
            note(link, False, encode(mail))
        for link in due.close:
            note(link, False, b"")
        return due

    with patch.multiple(SchedulerMachine, handle=handling, ready=readying):
        return main()


def read_tap(path: Path) -> Iterator[Said]:
    links: dict[int, Link] = {}
    for at, number, of_client, up, frame in _notes(path):
        link = links.setdefault(number, Link(number, "client", SCHEDULER, of_client=of_client))
        if not frame:
            link.ended = min(link.ended, at)
        for message in DECODERS[of_client, up].decode(frame) if frame else ():
            if isinstance(message, Register):
                link.peer = message.name
            yield Said(at, link, up, trimmed(message), at)


def _notes(path: Path) -> Iterator[tuple[float, int, bool, bool, bytes]]:
    with path.open("rb") as file, suppress(EOFError, pickle.UnpicklingError):  # a kill ends it
        while True:
            yield pickle.load(file)


if __name__ == "__main__":
    with open(sys.argv.pop(1), "xb", buffering=0) as notes:
        sys.exit(_serve(notes))
