"""Finds the running tasks whose connections get no answer, as on a machine with no route to their
store. Their libraries would go on trying for minutes."""

from __future__ import annotations

import contextlib
import os
import re
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

from slackwater.protocol.changes import OBJECTS
from slackwater.protocol.workers import Unanswered
from slackwater.system.gate_page import Page
from slackwater.system.writes import SIGNS

LOOK_SECONDS = 1.0  # at least, between looks at the kernel's table
REST_TIMES = 200  # the CPU time of the last one, since the table has every socket of the machine
PAUSE_SECONDS = 20.0  # between a library's tries, past which a wait is a new one
RESENDING_SECONDS = 2.0  # at least, that it takes to send a packet as often as this finds:
# twice again to connect (state 2), or four times on an open connection (state 1).
_UNANSWERED = re.compile(
    rb":(\w{4}) (?:02 \S+ \S+ 0{7}[2-9A-F]|01 \S+ \S+ 0{7}[4-9A-F]) +\d+ +\d+ (\d+) "
)


class Watched(NamedTuple):
    key: int
    started: float
    pid: int
    page: Page


class Dialling:
    def __init__(self, send: Callable[[Unanswered], None], proc: Path = Path("/proc")) -> None:
        self._send = send
        self._proc = proc
        self._spells: dict[int, tuple[float, float]] = {}  # by key: since when, and last seen when
        self._rests_until = 0.0

    def look(self, running: list[Watched]) -> None:
        """A task is reported once it has waited for a quarter of its time, if starting it again
        would repeat nothing."""
        now = time.monotonic()
        due = [e for e in running if now - e.started > RESENDING_SECONDS and _only_port(e.page)]
        if not due or now < self._rests_until:
            return
        used, ports = time.thread_time(), self._unanswered()
        rest = min(REST_TIMES * (time.thread_time() - used), PAUSE_SECONDS / 2)
        self._rests_until = now + max(LOOK_SECONDS, rest)
        waiting = [e for e in due if ports and _only_port(e.page) in map(ports.get, self._files(e))]
        spells = self._spells = {
            k: e for k, e in self._spells.items() if now < e[1] + PAUSE_SECONDS
        }
        for key, *_ in waiting:
            spells[key] = spells.get(key, (now - RESENDING_SECONDS,))[0], now
        stuck = [e for e in waiting if 4 * (now - spells[e.key][0]) > now - e.started]
        keys = [each.key for each in stuck if not (each.page.effects or each.page.changed.size)]
        storing = [each.key for each in stuck if _has_changed_only_objects(each.page)]
        if keys or storing:
            self._send(Unanswered(keys, storing))

    def _unanswered(self) -> dict[str, int]:
        """The port of each such socket, by its name as a file."""
        ports: dict[str, int] = {}
        for name in "tcp", "tcp6":
            with contextlib.suppress(OSError):  # there is no IPv6
                found = _UNANSWERED.findall((self._proc / "net" / name).read_bytes())
                ports |= {f"socket:[{inode.decode()}]": int(port, 16) for port, inode in found}
        return ports

    def _files(self, task: Watched) -> list[str]:
        with contextlib.suppress(OSError):  # it has just closed one, and will be looked at again
            return [os.readlink(each) for each in (self._proc / f"{task.pid}/fd").iterdir()]
        return []


def _only_port(page: Page) -> int:
    """That it has connected or sent to. 0 if there are several, or it has done what is unknown."""
    port: int = page.dialled or page.sent_to
    is_known = page.sent_to in (0, port) and not (page.has_sent or page.has_appended)
    return port if is_known and port > 0 else 0


def _has_changed_only_objects(page: Page) -> bool:
    names = [each.decode(errors="replace") for each in page.changed.listed()]
    return OBJECTS in names and not any(each.startswith(("/", *SIGNS)) for each in names)
