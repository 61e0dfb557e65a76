"""Finds out which servers a teardown talks to, and whether its SQL could replace rows."""

from __future__ import annotations

import contextlib
import ctypes
import fcntl
import os
import re
import socket
import stat
import sys
from collections.abc import Iterator

_BYTES_SENT = slice(200, 208)  # of Linux's `struct tcp_info`
_REPLACING_SQL = re.compile(
    r"\b(update\b.+?\bset|delete\s+from|truncate|drop\s+\w+|(replace|merge)\s+into"
    r"|duplicate\s+key)\s",
    re.I | re.S,
)
_QUOTED = re.compile("'[^']*'")


@contextlib.contextmanager
def watching(connections: set[int]) -> Iterator[set[int]]:
    """Ends with the ports that were connected to, or written to on those. Paths get numbers too."""
    connected = (ctypes.c_bool * 65536).in_dll(ctypes.PyDLL(None), "slackwater_ports")
    ctypes.memset(connected, 0, len(connected))
    ports: set[int] = set()
    with contextlib.ExitStack() as copies:  # which outlast a `close`
        sockets = (each for each in connections if stat.S_ISSOCK(os.fstat(each).st_mode))
        sent = {peer: _sent(peer) for peer in map(copies.enter_context, map(_copy, sockets))}
        yield ports
        for peer, before in sent.items():
            has_no_count = peer.family == socket.AF_UNIX
            if has_no_count or _sent(peer)[1] != before[1]:
                ports.add(before[0])
    ports.update(each.start() for each in re.finditer(b"\1", bytes(connected)))


def could_replace(statement: object) -> bool:
    if isinstance(statement, bytes):
        statement = statement.decode(errors="replace")
    # psycopg2's composed statements show their parts in quotes.
    text = _QUOTED.sub("", statement) if isinstance(statement, str) else str(statement)
    return bool(_REPLACING_SQL.search(text))


def _copy(descriptor: int) -> socket.socket:
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    peer = socket.socket(fileno=os.dup(descriptor))
    fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)  # a default timeout has changed them
    return peer


def _sent(peer: socket.socket) -> tuple[int, int]:
    """Its server's port, if it is still connected, and the bytes that it has sent."""
    port = count = 0
    with contextlib.suppress(OSError):
        if peer.family == socket.AF_UNIX:
            for byte in os.fsencode(peer.getpeername()).partition(b"\0")[0]:
                port = (port * 31 + byte) % 65536  # as the gate does
            return port, 0
        facts = peer.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_SENT.stop)
        count = int.from_bytes(facts[_BYTES_SENT], sys.byteorder)
        port = peer.getpeername()[1]
    return port, count
