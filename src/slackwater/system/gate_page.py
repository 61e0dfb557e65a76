"""The page that a worker shares with one task process's tree: see native/gate/gate.h."""

from __future__ import annotations

import ctypes

GATE_VARIABLE = "SLACKWATER_GATE"  # the page's path, for children
MOST_MEMBERS = 1000


def _cells(names: str) -> list[tuple[str, type[ctypes.c_int64]]]:
    return [(name, ctypes.c_int64) for name in names.split()]


class Member(ctypes.Structure):
    _fields_ = _cells("pid wanted least resident touched lent turn freed freed_in")


class Page(ctypes.Structure):
    _fields_ = (
        *_cells("limit tight largest refused loose untidy peak waited stage shared"),
        *_cells("correction foreign shm_device memfd_device arena_inode count"),
        ("answers", ctypes.c_int32),
        ("spawns", ctypes.c_int32),
        ("bell", ctypes.c_char * 64),
        ("members", Member * MOST_MEMBERS),
    )
