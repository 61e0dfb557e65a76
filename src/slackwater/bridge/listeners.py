"""Keeps the ranks of a training off the networks that they don't train on, and strangers out.

XGBoost and LightGBM listen on every address, and admit anyone. They have no setting for either.
"""

from __future__ import annotations

import contextlib
import ctypes
import hmac
import os
import socket
import sys
from collections.abc import Callable, Collection, Iterator
from typing import Any

TICKET_SECONDS = 10.0  # for which a peer may be silent before its ticket

_VETTER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_int)
_BINDER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_uint)
_ROUTER = ctypes.CFUNCTYPE(None, ctypes.c_void_p, ctypes.c_uint)
# Places in sockaddr_in and sockaddr_in6.
_PORT, _HOST = slice(2, 4), {socket.AF_INET: slice(4, 8), socket.AF_INET6: slice(8, 24)}
_LOOPBACK = {socket.AF_INET: "127.0.0.1", socket.AF_INET6: "::1"}


def listening_at(
    host: str | None, function: Callable[..., Any], /, *args: Any, **named: Any
) -> Any:
    """Calls it. If `host` is not this machine's, as behind NAT, the library has its way."""
    bind_through = ctypes.PyDLL(None).slackwater_bind_through
    ports = host and _Ports(host)
    hooks = (_BINDER(ports.bind), _ROUTER(ports.route)) if ports else (None, None)
    bind_through(*hooks)
    try:
        return function(*args, **named)
    finally:
        bind_through(None, None)


class _Ports:
    """Those that a thread has opened on every address, and that are at `host` instead."""

    def __init__(self, host: str) -> None:
        self._host = host
        self._moved: dict[tuple[int, int], str] = {}  # their address, by family and port

    def bind(self, descriptor: int, address: int, size: int) -> bool:
        asked = ctypes.string_at(address, size)
        with contextlib.suppress(OSError), _twin_of(descriptor) as twin:
            if twin.family in _HOST and not any(asked[_HOST[twin.family]]):
                twin.bind((self._host, int.from_bytes(asked[_PORT])))
                host, port = twin.getsockname()[:2]
                self._moved[twin.family, port] = host.partition("%")[0]
                return True
        return False

    def route(self, address: int, size: int) -> None:
        """The thread still reaches them on loopback, where XGBoost calls its own to end a rank."""
        asked = memoryview((ctypes.c_char * size).from_address(address)).cast("B")
        number = int.from_bytes(asked[:2], sys.byteorder)
        if host := self._moved.get((number, int.from_bytes(asked[_PORT]))):
            family = socket.AddressFamily(number)
            if asked[_HOST[family]] == socket.inet_pton(family, _LOOPBACK[family]):
                asked[_HOST[family]] = socket.inet_pton(family, host)


class Members:
    """A training's ranks. Each begins its connections with a ticket for the port that it calls."""

    def __init__(self, secret: bytes, own_port: int, ranks: Collection[tuple[str, int]]) -> None:
        self._secret, self._own_port, self._ranks = secret, own_port, ranks

    @contextlib.contextmanager
    def only(self) -> Iterator[None]:
        """For a library whose `connect` blocks. Other connections are left alone."""
        global _members
        vet_through, _members = ctypes.PyDLL(None).slackwater_vet_through, self
        vet_through(_vetter)
        try:
            yield
        finally:
            vet_through(None)

    def admits(self, link: socket.socket) -> bool:
        if link.getsockname()[1] != self._own_port:
            return True
        wanted, shown = self._ticket(self._own_port), b""
        link.settimeout(TICKET_SECONDS)
        while len(shown) < len(wanted) and (more := link.recv(len(wanted) - len(shown))):
            shown += more
        return hmac.compare_digest(shown, wanted)

    def greet(self, link: socket.socket) -> None:
        if (peer := link.getpeername()[:2]) in self._ranks:
            link.sendall(self._ticket(peer[1]), socket.MSG_NOSIGNAL)

    def _ticket(self, port: int) -> bytes:
        return hmac.digest(self._secret, port.to_bytes(2), "sha256")


_members: Members


def _vet(descriptor: int, is_accepted: int) -> bool:
    with contextlib.suppress(OSError), _twin_of(descriptor) as link:
        if link.family != socket.AF_INET:  # which is all that LightGBM speaks
            return True
        if is_accepted:
            return _members.admits(link)
        _members.greet(link)
    return False


_vetter = _VETTER(_vet)  # which must outlast every thread that may be calling it


@contextlib.contextmanager
def _twin_of(descriptor: int) -> Iterator[socket.socket]:
    blocks = os.get_blocking(descriptor)
    with socket.socket(fileno=os.dup(descriptor)) as twin:
        try:
            yield twin
        finally:
            os.set_blocking(descriptor, blocks)  # which a timeout changes, even a default one
