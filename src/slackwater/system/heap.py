"""Lets a process that once had very many objects shrink again."""

from __future__ import annotations

import ctypes

from slackwater.system.build import library


def limit_arenas(more: int) -> None:
    """Past this many more bytes, small objects come from malloc.

    That is slower, but it can give back any free page. Python's own allocator keeps a whole MiB for
    as long as one object in it lives.
    """
    ctypes.PyDLL(str(library("heap"))).limit_arenas(ctypes.c_size_t(more))
