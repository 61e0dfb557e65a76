"""Finds the running tasks whose connections get no answer, as on a machine with no route to their
store. Their libraries would go on trying for minutes."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable
from pathlib import Path

from slackwater.protocol.tasks import OBJECTS
from slackwater.protocol.workers import Unanswered
from slackwater.system.gate_page import Page
from slackwater.system.writes import SIGNS

LOOK_SECONDS = 1.0  # at least, between looks at the kernel's table
REST_TIMES = 100  # as long as the last one took, since the table has every socket of the machine
SYN_SENT, LEAST_RESENT = b"02", 2  # its state, and times that the first packet was sent again


class Dialling:
    def __init__(self, send: Callable[[Unanswered], None], net: Path = Path("/proc/net")) -> None:
        self._send = send
        self._net = net
        self._since: dict[int, float] = {}  # by key: when it was first seen to be connecting
        self._rests_until = 0.0

    def look(self, running: list[tuple[int, float, Page]]) -> None:
        """Takes each one's key, start and page. One is reported once it has waited for as long as
        it had run, if starting it again would repeat nothing."""
        now = time.monotonic()
        dialling = [each for each in running if each[2].dialled > 0]
        self._since = {key: self._since.get(key, now) for key, *_ in dialling}
        due = [
            (key, page)
            for key, started, page in dialling
            if now - self._since[key] > max(self._since[key] - started, LOOK_SECONDS)
            if not (page.has_sent or page.has_appended) and page.sent_to in (0, page.dialled)
        ]
        if not due or now < self._rests_until:
            return
        ports = self._unanswered_ports()
        self._rests_until = now + max(LOOK_SECONDS, REST_TIMES * (time.monotonic() - now))
        waiting = [(key, page) for key, page in due if page.dialled in ports]
        keys = [key for key, page in waiting if not (page.effects or page.changed.size)]
        storing = [key for key, page in waiting if _has_changed_only_objects(page)]
        if keys or storing:
            self._send(Unanswered(keys, storing))

    def _unanswered_ports(self) -> set[int]:
        ports = set()
        for name in "tcp", "tcp6":
            with contextlib.suppress(OSError):  # there is no IPv6
                for line in (self._net / name).read_bytes().splitlines()[1:]:
                    _, _, peer, state, _, _, resent, _ = line.split(maxsplit=7)
                    if state == SYN_SENT and int(resent, 16) >= LEAST_RESENT:
                        ports.add(int(peer.rpartition(b":")[2], 16))
        return ports


def _has_changed_only_objects(page: Page) -> bool:
    names = [each.decode(errors="replace") for each in page.changed.listed()]
    return OBJECTS in names and not any(each.startswith(("/", *SIGNS)) for each in names)
