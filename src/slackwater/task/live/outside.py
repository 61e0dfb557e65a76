"""Finds the files that a load has opened. To a watch, a descriptor is only a number."""

from __future__ import annotations

import contextlib
import fcntl
import os

_STATELESS = ("/dev/null", "/dev/urandom", "/memfd:slackwater-")
_LOG = os.O_APPEND | os.O_WRONLY


def files() -> set[tuple[str, str]]:
    """The open descriptors, with what each leads to, but for logs."""
    found = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            if fcntl.fcntl(int(descriptor), fcntl.F_GETFL) & _LOG != _LOG:
                found.add((descriptor, os.readlink(f"/proc/self/fd/{descriptor}")))
    return {each for each in found if not each[1].startswith(_STATELESS)}
