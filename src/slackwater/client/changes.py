"""Judges each change that a script makes by itself, before it happens.

One that reaches what its tasks have written means that their work no longer stands. If this run is
still taking that work over, it is ended there. Otherwise the change waits until the scheduler has
recorded that the next run must start over. Whether it may depends on what the script clears.

The driver does this on its own connection, so any thread or program of the script may be the one
that waits, whatever locks it holds.
"""

from __future__ import annotations

import os
import socket
import threading
from collections.abc import Callable
from concurrent.futures import CancelledError
from contextlib import suppress
from pathlib import Path, PurePosixPath
from typing import Any, Self

import msgspec

from slackwater.client.errors import ClusterError
from slackwater.protocol import recall
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import session_of
from slackwater.protocol.changes import (
    ANY_DRAWN,
    OBJECTS,
    SERVERS,
    addition,
    digests_in,
    drawn,
    path_digest,
    reaches,
    taken_from,
    with_folders,
)
from slackwater.system import changes as kinds
from slackwater.system.writes import LOG_SUFFIXES

MOST_ENTRY_BYTES = 1 << 16
_ENDINGS = steps.StartOver, steps.CannotResume, CancelledError, ClusterError, OSError

Ask = Callable[[steps.Step | recall.Step], Any]


class Changes:
    def __init__(self, log: Path, key: int, runner: int, resumes: bool, ask: Ask) -> None:
        self.verdict: BaseException | None = None  # that ends the run
        self.script_pid = 0
        self.is_started = threading.Event()  # once that is known
        self._log, self._key, self._runner, self._ask = log, key, runner, ask
        self._home = os.path.realpath(log.parent) + "/"
        self._is_resuming, self._is_undone = resumes, False
        self._sent: dict[int, int] = {}  # the last key of each session
        self._wrote: set[bytes] | None = None if resumes else set()  # by its tasks, if known
        self._is_busy = False  # so they may have written more
        self._stored: set[str] = set()  # paths that the scheduler will judge
        self._fresh: set[str] = set()  # those that it has made since its last submission
        self._clearing = ""
        self._cleared: set[bytes] = set()
        self._untold = b""  # of those

    def __enter__(self) -> Self:
        self._log.touch()
        self._inbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        folder = os.open(self._log.parent, os.O_PATH)
        try:
            self._inbox.bind(f"/proc/self/fd/{folder}/{self._log.name}.socket")  # or it is too long
        finally:
            os.close(folder)
        self.has_verdict = os.eventfd(0)
        threading.Thread(target=self._serve, name="slackwater-changes", daemon=True).start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_started.set()
        self._inbox.shutdown(socket.SHUT_RD)

    def _serve(self) -> None:
        """Once there is a verdict, whoever asks is left to wait until it is killed."""
        unanswered = list[int]()
        self.is_started.wait()
        while (message := socket.recv_fds(self._inbox, MOST_ENTRY_BYTES, 1))[0]:
            entry, replies, *_ = message
            try:
                if self.verdict is None:
                    self._hear(entry[0], os.fsdecode(entry[1:]))
            except _ENDINGS as verdict:
                self.verdict = verdict
                os.eventfd_write(self.has_verdict, 1)
            unanswered += replies
            while unanswered and self.verdict is None:
                with suppress(OSError), open(unanswered.pop(), "wb", 0) as pipe:
                    pipe.write(b"y")
        self._inbox.close()
        for each in (*unanswered, self.has_verdict):
            os.close(each)

    def _hear(self, kind: int, text: str) -> None:
        if kind == kinds.START_OVER:
            raise steps.StartOver(_printable(text))
        if kind == kinds.GIVE_UP:
            raise steps.CannotResume(_printable(text))
        if kind == kinds.SUBMITTED:
            session = session_of(key := int(text))
            self._sent[session], self._wrote = max(key, self._sent.get(session, 0)), None
            self._fresh.clear()
        elif kind == kinds.CAUGHT_UP:
            self._is_resuming = False
        elif kind == kinds.CLEARING:
            self._clearing = text and text.rstrip("/") + "/"
        elif kind == kinds.LISTING:
            self._listing(os.path.realpath(text))
        elif kind == kinds.SUBMITTING:
            self._tell_cleared()
        elif kind == kinds.ADDING:
            self._tell_cleared(addition(os.fsencode(text)))
        elif kind == kinds.EMPTYING:
            self._emptying(text)
        elif kind == kinds.CONNECTING:
            for name in (SERVERS, OBJECTS) if int(text) != self.script_pid else ():
                self._change(kinds.UNCLEAR, name)
        elif kind == kinds.BLIND:
            if not os.path.basename(text).startswith("ldconfig"):  # as `find_library` asks
                self._change(kinds.UNCLEAR, "")
        elif not text.startswith(self._home):
            self._change(kind, text)

    def _listing(self, folder: str) -> None:
        """It would submit only what is left to do, and be given the tasks that did the rest."""
        if self._is_resuming and path_digest(taken_from(os.fsencode(folder))) in self._written():
            raise steps.StartOver(f"it lists {_printable(folder)}, where its tasks removed files")

    def _emptying(self, name: str) -> None:
        """A new file may be made only if it is missing, and one that is rewritten after its tasks
        have added to it may keep their rows."""
        is_file = name.startswith("/") and not name.endswith("/")
        if name.startswith(self._home) or (is_file and not os.path.exists(name)):
            return
        if self._is_resuming or path_digest(os.fsencode(name)) not in self._written():
            self._note_cleared(name)

    def _note_cleared(self, name: str) -> None:
        digests = list(map(path_digest, with_folders(os.fsencode(name))))
        has_room = len(self._cleared) * len(digests[0]) < steps.MOST_CHANGED
        if has_room and self._cleared.isdisjoint(digests):
            self._cleared.add(digests[0])
            self._untold += digests[0]

    def _tell_cleared(self, added: bytes = b"") -> None:
        if self._untold or added:
            self._ask(steps.Clearing(self._key, self._runner, self._untold, added))
            self._untold = b""

    def _change(self, kind: int, path: str) -> None:
        """A database's log stands for the database. Even its readers make and remove that."""
        if suffix := next(filter(path.endswith, LOG_SUFFIXES), ""):
            if kind in (kinds.NEW, kinds.REMOVED):
                return
            path = path.removesuffix(suffix)
        if path.startswith("/") and os.path.islink(path):  # tasks list where it has led them
            target = os.path.realpath(path)
            if not os.path.islink(target):  # as in a loop
                self._change(kinds.UNCLEAR, target + "/" * os.path.isdir(target))
        if kind == kinds.REMOVED and path.startswith("/"):
            self._note_cleared(path := path + "/" * os.path.isdir(path))
        if kind == kinds.REMOVED and path_digest(drawn(os.fsencode(path))) in self._written():
            self._note_cleared(os.fsdecode(ANY_DRAWN))
        if self._is_undone:
            self._tell_cleared()
            return
        names = path, *map(str, PurePosixPath(path).parents)  # a task may have moved one of those
        digests = [path_digest(os.fsencode(each)) for each in names]
        if self._is_busy and kind != kinds.NEW and not self._is_settled(path):
            self._wrote = None
        if reaches(digests, self._written()):
            why = f"it may change {_printable(path) or 'anything'}, as its tasks may have"
            self._tell_cleared()
            self._ask(steps.Undone(self._key, self._runner, why))
            self._is_undone = True
            if self._is_resuming:
                raise steps.StartOver(why)
        elif kind == kinds.NEW:
            self._fresh.add(path)
        elif self._is_busy and not self._is_settled(path):
            self._ask(steps.Changing(self._key, self._runner, b"".join(digests)))
            self._stored.add(path)
        if kind != kinds.UNCLEAR and (kind != kinds.REMOVED or path.startswith("/")):
            kinds.log_write(str(self._log), kind, path)

    def _is_settled(self, path: str) -> bool:
        is_cleared = bool(self._clearing) and f"{path}/".startswith(self._clearing)
        return is_cleared or path in self._fresh or path in self._stored

    def _written(self) -> set[bytes]:
        if self._wrote is None:
            answer = self._ask(recall.Written(self._key, list(self._sent.values())))
            changed = msgspec.convert(answer, recall.Changed)
            self._wrote, self._is_busy = set(digests_in(changed.wrote)), changed.is_busy
        return self._wrote


def _printable(text: str) -> str:
    return os.fsencode(text).decode(errors="replace")
