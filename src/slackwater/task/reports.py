"""Hears from the gate what native code and programs are about to do: see gate/reports.c."""

from __future__ import annotations

import contextlib
import os
import select
import socket
import struct
import threading
from collections.abc import Callable, Iterable
from enum import StrEnum

from slackwater.system import writes
from slackwater.system.gate_page import Page

_LONGEST = 8200
_PEER = struct.Struct("iII")


class Deed(StrEnum):
    USES = "u"
    MAKES = "m"
    REMOVES = "r"
    RUNS = "x"  # a program, by its path or its name
    STARTS = "s"  # the answer says whether that program is to report its removals
    CONNECTS = "c"


class Reports:
    """A program waits for `hear`, which says if it has dealt with that. This process does not."""

    def __init__(self, deeds: Iterable[Deed], hear: Callable[[Deed, str], bool]) -> None:
        self.lock = threading.RLock()  # held around `hear`
        self._deeds, self._hear = "".join(deeds).encode(), hear
        self._page = writes.page or Page()
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self._thread = threading.Thread(target=self._serve, daemon=True)

    def __enter__(self) -> None:
        self._page.listener = b"slackwater-" + os.urandom(16).hex().encode()
        self._listener.bind(b"\0" + self._page.listener)
        self._listener.listen(socket.SOMAXCONN)
        self._listener.setblocking(False)
        self._thread.start()
        self._page.deeds = self._deeds

    def __exit__(self, *_: object) -> None:
        self._page.deeds = b""
        self._listener.shutdown(socket.SHUT_RDWR)
        self._thread.join()
        self._listener.close()

    @property
    def have_stopped(self) -> bool:
        """As they do once a program has waited in vain."""
        return not self._page.deeds

    def catch_up(self) -> None:
        with self.lock, contextlib.suppress(OSError):
            while True:
                with self._listener.accept()[0] as link, contextlib.suppress(OSError, ValueError):
                    link.setblocking(True)
                    peer = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _PEER.size)
                    if _PEER.unpack(peer)[1] == os.geteuid():
                        text = os.fsdecode(link.recv(_LONGEST))
                        answer = self._hear(Deed(text[:1]), text[1:])
                        link.send(bytes([answer]), socket.MSG_NOSIGNAL)

    def _serve(self) -> None:
        (waiting := select.poll()).register(self._listener, select.POLLIN)
        while waiting.poll()[0][1] == select.POLLIN:
            self.catch_up()
