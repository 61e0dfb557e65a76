"""Makes fsspec's asynchronous file systems, such as s3fs, work in a fork.

Each has an event loop in a thread that a fork lacks, and sessions on that loop. In a fork it
forgets both, and makes new ones when it is next used.
"""

from __future__ import annotations

import functools
import os
import sys
import threading
import weakref
from typing import Any

_SESSIONS = "_session", "_s3"  # each is made on demand while it is None

_made: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()
_inherited: list[Any] = []  # never finalised: that would close sockets on the parent's loop


def survive_forks(asyn: Any) -> None:
    """Changes `fsspec.asyn`."""
    kind = asyn.AsyncFileSystem
    make = kind.__init__

    @functools.wraps(make)
    def make_and_note(self: Any, *args: Any, **kwargs: Any) -> None:
        make(self, *args, **kwargs)
        _made[id(self)] = self

    def loop(self: Any) -> Any:
        if self._pid != os.getpid():
            self._pid, self._loop = os.getpid(), self._loop and asyn.get_loop()
        return self._loop

    kind.__init__, kind.loop = make_and_note, property(loop)
    os.register_at_fork(after_in_child=_forget_sessions)


def are_any() -> bool:
    return bool(_made)


def is_own(thread: threading.Thread) -> bool:
    return (asyn := sys.modules.get("fsspec.asyn")) is not None and thread is asyn.iothread[0]


def connections() -> set[int]:
    """Those of its sessions, which no fork uses."""
    asyn = sys.modules.get("fsspec.asyn")
    return set(getattr(asyn and asyn.loop[0], "_transports", ()))


def _forget_sessions() -> None:
    for system in list(_made.values()):
        state, lock = vars(system), sys.modules["asyncio"].Lock
        _inherited.append((system, state.copy()))
        state.update({name: None for name in _SESSIONS if name in state})
        state.update({name: lock() for name, each in state.items() if type(each) is lock})
        if state.get("_session_is_owned"):  # s3fs's: its credentials refresh on the old loop
            state["session"] = None
