"""Keeps a process from its own account's secrets, with Landlock. See landlock(7)."""

from __future__ import annotations

import contextlib
import ctypes
import os
import struct
from collections.abc import Collection, Iterator
from pathlib import Path

from slackwater.system.linux import checked, libc

_CREATE_RULESET, _ADD_RULE, _RESTRICT_SELF = 444, 445, 446
_ASK_VERSION, _PATH_BENEATH, _PR_SET_NO_NEW_PRIVS = 1, 1, 38
_CAPABILITY_VERSION = 0x20080522
_WRITE_FILE, _READ_FILE = 1 << 1, 1 << 2
_CHANGE_FOLDERS = (1 << 13) - (1 << 4)  # to remove and make each kind of entry
_SINCE_VERSION = {2: 1 << 13, 3: 1 << 14}  # to move between folders, and to truncate
_SIGNALS, _SIGNALS_SINCE = 1 << 1, 6


def _call(number: int, *arguments: int | bytes | None) -> int:
    words = (ctypes.c_long(each) if isinstance(each, int) else each for each in arguments)
    return checked(libc.syscall(ctypes.c_long(number), *words))


def _all_but(folder: Path, hidden: Collection[Path]) -> Iterator[Path]:
    """Rules can only allow, so each neighbour of the way to a hidden path needs one."""
    for entry in folder.iterdir():
        if entry in hidden or entry.is_symlink():
            continue
        if any(entry in each.parents for each in hidden):
            with contextlib.suppress(OSError):
                yield from _all_but(entry, hidden)
        else:
            yield entry


def can_confine() -> bool:
    try:
        return _call(_CREATE_RULESET, None, 0, _ASK_VERSION) > 0
    except OSError:
        return False


def confine(hidden: Collection[str], writable: Collection[str]) -> None:
    """From now on this process and its children read no file under `hidden`, write only under
    `writable`, and can't look into other processes. Raises OSError if the kernel can't do it."""
    version = _call(_CREATE_RULESET, None, 0, _ASK_VERSION)
    handled = _READ_FILE | _WRITE_FILE | _CHANGE_FOLDERS
    handled |= sum(right for since, right in _SINCE_VERSION.items() if version >= since)
    attributes = struct.pack("QQQ", handled, 0, _SIGNALS * (version >= _SIGNALS_SINCE))
    rules = _call(_CREATE_RULESET, attributes, len(attributes), 0)
    readable = _all_but(Path("/"), [Path(each).resolve() for each in hidden])
    allowed = dict.fromkeys(readable, _READ_FILE) | dict.fromkeys(map(Path, writable), handled)
    for path, rights in allowed.items():
        with contextlib.suppress(OSError):  # it has gone, or is closed to this account anyway
            opened = os.open(path, os.O_PATH | os.O_NOFOLLOW)
            try:
                rights &= handled if path.is_dir() else _READ_FILE | _WRITE_FILE
                _call(_ADD_RULE, rules, _PATH_BENEATH, struct.pack("=Qi", rights, opened), 0)
            finally:
                os.close(opened)
    checked(libc.prctl(_PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, (1, 0, 0, 0))))
    # With its capabilities, root could still read any process's environment.
    checked(libc.capset(struct.pack("Ii", _CAPABILITY_VERSION, 0), bytes(24)))
    _call(_RESTRICT_SELF, rules, 0)
    os.close(rules)
