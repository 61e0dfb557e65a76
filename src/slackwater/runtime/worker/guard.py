"""Starts the guard, the process that holds tasks to their limits from outside (gate/guard.c)."""

from __future__ import annotations

import atexit
import contextlib
import os
import socket
import subprocess
import sys
from functools import cache

from slackwater.task.environment import task_environment


class Guard:
    """It ends when this process does. All that it knows is on the pages that it is sent."""

    def __init__(self) -> None:
        self._pages: set[int] = set()
        self._start()
        atexit.register(self._close)

    def watch(self, page: int) -> None:
        """`page` is a descriptor, which stays open until `forget`."""
        self._pages.add(page)
        with contextlib.suppress(ConnectionError):  # it has been killed, and will be revived
            socket.send_fds(self._link, [b"p"], [page])

    def forget(self, page: int) -> None:
        self._pages.remove(page)

    def wake(self) -> None:
        with contextlib.suppress(ConnectionError, BlockingIOError):
            self._link.send(b"w", socket.MSG_DONTWAIT)

    def revive(self) -> None:
        """Starts another, if something has killed it."""
        if self._process.poll() is not None:
            self._link.close()
            self._start()

    def _close(self) -> None:
        self._link.close()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.wait(1)

    def _start(self) -> None:
        self._link, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with theirs:
            self._process = subprocess.Popen(
                ["slackwater-guard"],
                executable=sys.executable,
                env={**task_environment(os.environ, 0), "SLACKWATER_GUARD": "1"},
                stdin=theirs.fileno(),
                stdout=subprocess.DEVNULL,
                process_group=0,
            )
        for page in self._pages:
            self.watch(page)


@cache
def the_guard() -> Guard:
    """One guard serves all of a worker's task processes."""
    return Guard()
