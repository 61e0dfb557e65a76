"""Keeps the set-up of a script that resumes from changing what that script's tasks have changed.

Set-up runs on the workers, out of reach of the script's driver, so it brings the digests along. Its
programs announce their changes as a script's do, and are answered here.
"""

from __future__ import annotations

import ctypes
import errno
import os
import socket
import threading
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import wraps
from typing import Any, TypeVar

from slackwater.protocol.changes import OBJECTS, SERVERS, digests_in, path_digest
from slackwater.protocol.scripts import WouldUndo
from slackwater.system import changes as kinds
from slackwater.system import writes
from slackwater.system.imports import after_import
from slackwater.task import worker
from slackwater.task.effects.databases import file_of
from slackwater.task.effects.statements import changes_of
from slackwater.task.plugins import claims

_CLEARING = kinds.EMPTYING, kinds.REMOVING, kinds.REMOVED


T = TypeVar("T")


def with_kept(set_up: T, digests: bytes, workers: list[str]) -> T:
    """What loads a plugin or a function. A worker that joins later is set up as in any run."""
    if worker.get_worker().address.removeprefix("tcp://") in workers:
        claims.loaded = set_up, KeptWork(digests)
    return set_up


class KeptWork:
    def __init__(self, digests: bytes) -> None:
        self._digests = set(digests_in(digests))
        self._refused = list[WouldUndo]()

    def has_file(self, path: str) -> bool:
        return os.path.lexists(path) and any(map(self._has, _names_of(path)))

    def check(self, names: Iterable[str], clears: bool) -> None:
        if self._refuses(names, clears):
            raise PermissionError(errno.EACCES, "the script's tasks have changed this")

    def _has(self, name: str) -> bool:
        return path_digest(os.fsencode(name)) in self._digests

    def _refuses(self, names: Iterable[str], clears: bool) -> bool:
        kept = [WouldUndo(each, clears) for each in names if self._has(each)]
        self._refused += kept
        return bool(kept)

    def _refuses_file(self, path: bytes, clears: bool) -> bool:
        """It may add to one, unless it takes that for cleared."""
        is_judged = (clears or bool(self._refused)) and os.path.lexists(path)
        return is_judged and self._refuses(_names_of(os.fsdecode(path)), clears)

    @contextmanager
    def guarding(self) -> Iterator[None]:
        """Raises if a change was refused, whatever the set-up has made of that."""
        after_import("sqlite3", _watch_sqlite, needed_by="sqlite3")
        gate, place = writes.gate(), f"{worker.get_worker().local_directory}/.{os.getpid()}"
        judge = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p, ctypes.c_int)(self._refuses_file)
        with kinds.listening_at(place) as inbox:
            (server := threading.Thread(target=self._serve, args=(inbox,), daemon=True)).start()
            gate.slackwater_listen_at(os.fsencode(place))
            gate.slackwater_keep_through(judge)
            try:
                yield
            finally:
                gate.slackwater_keep_through(None)
                gate.slackwater_listen_at(b"")
                os.unlink(f"{place}.socket")
                inbox.shutdown(socket.SHUT_RD)
                server.join()
                if self._refused:
                    raise self._refused[0]

    def _serve(self, inbox: socket.socket) -> None:
        """A program that gets no answer kills itself. One that the gate can't see never starts."""
        for kind, text, pipes in kinds.entries_at(inbox):
            if kind == kinds.BLIND:
                self._refused.append(WouldUndo(f"anything, through {text}", False))
            if kind in (*_CLEARING, kinds.APPENDED):
                is_refused = self._refuses_file(os.fsencode(text), kind in _CLEARING)
            elif kind == kinds.WRITTEN:
                is_refused = self._refuses([text], False)
            else:
                is_refused = kind == kinds.CONNECTING and self._refuses([SERVERS, OBJECTS], False)
            for pipe in pipes:
                is_yes = kind not in (kinds.READING, kinds.BLIND)
                os.close(pipe) if is_refused else kinds.answer(pipe, is_yes)


def _names_of(path: str) -> list[str]:
    return [path, os.path.realpath(path), f"{path}/"]


def _watch_sqlite(module: Any) -> None:
    def watch(kind: type, name: str) -> None:
        @wraps(method := getattr(kind, name))
        def check_and_call(own: Any, text: Any, *args: Any) -> Any:
            if claims.kept_work and not all(e.is_new for e in changes_of(str(text), "sqlite")):
                claims.will_change(file_of(getattr(own, "connection", own)))
            return method(own, text, *args)

        claims.set_method(kind, name, check_and_call)

    for name in "execute", "executemany", "executescript":
        watch(module.Cursor, name)
        watch(module.Connection, name)
