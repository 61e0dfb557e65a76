"""Gives each fork's main thread an id of its own, since tasks name their scratch files by it.

A thread's id is the address of its record, which a fork keeps. Serving from a new thread would lose
what set-up has bound to the old one, such as a SQLite connection. So Python is given the address of
a copy of that record, which calls such as `signal.pthread_kill` can read as well.
"""

from __future__ import annotations

import _thread
import ctypes
import functools
import mmap
import os
import threading
from types import SimpleNamespace
from typing import Any

_RECORD_BYTES = 1024  # which include the kernel's number for the thread
_STATE_WORDS = 64  # within which a `PyThreadState` has the id, at a place that varies by version
_FIRST_ADDRESS = 1 << 36  # far from both the heap and the libraries. Each process id has a page
_map = ctypes.CFUNCTYPE(ctypes.c_ssize_t, *[ctypes.c_long] * 6)(("mmap", ctypes.pythonapi))
_state = ctypes.PYFUNCTYPE(ctypes.POINTER(ctypes.c_ulong))(("PyThreadState_Get", ctypes.pythonapi))
_threading: Any = threading
_real_ident = _thread.get_ident

_main = SimpleNamespace(real=_real_ident(), shown=_real_ident(), copy=0, in_set_up=False)


class _SetUpsId(int):
    """In a fork it equals that thread's new id too, since Django, for one, refuses a connection
    to any thread but the one that made it. As a key it stays apart, as on Dask."""

    __hash__ = int.__hash__

    def __eq__(self, other: object) -> bool:
        return other in (int(self), _main.shown)

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __reduce__(self) -> Any:
        return int, (int(self),)


@functools.wraps(_real_ident)
def _get_ident(*_owner: object) -> int:
    if (ident := _real_ident()) != _main.real:
        return ident
    return _SetUpsId(_main.shown) if _main.in_set_up else int(_main.shown)


def install() -> None:
    """Comes before any user's module can import the function."""
    _thread.get_ident = threading.get_ident = _get_ident
    os.register_at_fork(before=_show_real, after_in_parent=_show_copy, after_in_child=_show_copy)


def before_set_up() -> None:
    _main.in_set_up = True


def after_fork() -> None:
    _main.in_set_up = False
    wanted, access = _FIRST_ADDRESS + os.getpid() * mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE
    copy = _map(wanted, mmap.PAGESIZE, access, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS, -1, 0)
    if copy == -1:
        raise MemoryError("there is no room for a thread's record")
    _main.copy = copy
    _show_copy()
    _threading.current_thread()._set_native_id()  # which older Pythons leave as the parent's


def _show_real() -> None:
    """For `os.fork`, after which Python compares it with the native one."""
    if _main.copy and _real_ident() == _main.real:
        _show(_main.real)


def _show_copy() -> None:
    if _main.copy and _real_ident() == _main.real:
        ctypes.memmove(_main.copy, _main.real, _RECORD_BYTES)
        _show(_main.copy)


def _show(ident: int) -> None:
    """To `threading`, and to the interpreter, by whose note `sys._current_frames` goes."""
    former, state = _main.shown, _state()
    place = next(at for at in range(_STATE_WORDS) if state[at] == former)
    thread = threading.current_thread()
    _threading._active[ident] = thread
    _main.shown = state[place] = vars(thread)["_ident"] = ident
    if former != ident:
        del _threading._active[former]
