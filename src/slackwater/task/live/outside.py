"""State that the kernel keeps, which no watch sees and no fork copies."""

from __future__ import annotations

import contextlib
import os
import re
from pathlib import Path

_STATELESS = ("/dev/null", "/dev/urandom", "/proc/", "/memfd:slackwater-")
_SHARED_MAP = re.compile(rb"^\S+ rw.s (?!.*/memfd:slackwater-)", re.MULTILINE)


def files() -> set[tuple[str, str]]:
    """The open descriptors, with what each leads to."""
    found = set()
    for descriptor in os.listdir("/proc/self/fd"):
        with contextlib.suppress(OSError):
            found.add((descriptor, os.readlink(f"/proc/self/fd/{descriptor}")))
    return {each for each in found if not each[1].startswith(_STATELESS)}


def has_shared_maps() -> bool:
    """Such as `mmap.mmap(-1, size)`, through which a fork would write to its parent."""
    return bool(_SHARED_MAP.search(Path("/proc/self/maps").read_bytes()))
