"""Keeps the ranks of a training off the networks that they don't train on.

XGBoost and LightGBM listen on every address, and have no setting for that.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import socket
from collections.abc import Callable
from functools import partial
from typing import Any

_BINDER = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_int, ctypes.c_void_p, ctypes.c_uint)
# Places in sockaddr_in and sockaddr_in6.
_PORT, _HOST = slice(2, 4), {socket.AF_INET: slice(4, 8), socket.AF_INET6: slice(8, 24)}


def listening_at(
    host: str | None, function: Callable[..., Any], /, *args: Any, **named: Any
) -> Any:
    """Calls it. If `host` is not this machine's, as behind NAT, the library has its way."""
    bind_through = ctypes.PyDLL(None).slackwater_bind_through
    binder = _BINDER(partial(_bind, host)) if host else None
    bind_through(binder)
    try:
        return function(*args, **named)
    finally:
        bind_through(None)


def _bind(host: str, descriptor: int, address: int, size: int) -> bool:
    asked, blocks = ctypes.string_at(address, size), os.get_blocking(descriptor)
    with contextlib.suppress(OSError), socket.socket(fileno=os.dup(descriptor)) as twin:
        os.set_blocking(descriptor, blocks)  # which a default timeout would have changed
        if twin.family in _HOST and not any(asked[_HOST[twin.family]]):
            twin.bind((host, int.from_bytes(asked[_PORT])))
            return True
    return False
