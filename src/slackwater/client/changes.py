"""Judges each change that a script makes by itself, before it happens.

One that reaches what its tasks have written means that their work no longer stands. If this run has
taken all that work over, the change waits until the scheduler has recorded that the next run must
start over. Otherwise this run is ended, and the next may start over if the script clears all that
its tasks have left. To find that out, the rest of the run is a *rehearsal*: its removals are noted
and left out, and it ends at any other change, or before it sends a task.

A clearing comes too late for what has been read. So a run that reads what an earlier one has left
can't be followed by one that starts over, and one that has started over is ended before that read.

The driver does this on its own connection, so any thread or program of the script may be the one
that waits, whatever locks it holds.
"""

from __future__ import annotations

import os
import select
import socket
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path, PurePosixPath
from typing import Any, NoReturn, Self

import msgspec

from slackwater.client.errors import ClusterError
from slackwater.client.leftovers import Digests, Leftovers
from slackwater.protocol import recall
from slackwater.protocol import scripts as steps
from slackwater.protocol.base import session_of
from slackwater.protocol.changes import (
    OBJECTS,
    SERVERS,
    addition,
    digests_in,
    path_digest,
    reaches,
    taken_from,
)
from slackwater.system import changes as kinds
from slackwater.system.writes import LOG_SUFFIXES

REHEARSAL_SECONDS = 10.0  # after its latest removal, as it may be waiting for a file to go
_REHEARSED = {
    *(kinds.REMOVING, kinds.ABSENT, kinds.EMPTYING, kinds.READING, kinds.LISTING),
    *(kinds.SUBMITTING, kinds.WENT, kinds.MAKING, kinds.QUERYING),
}
_ENDINGS = steps.StartOver, steps.CannotResume, CancelledError, ClusterError, OSError

Ask = Callable[[steps.Step | recall.Step], Any]


@dataclass
class Rehearsal:
    why: str
    until: float = 0.0
    left_out: set[str] = field(default_factory=set)


class Changes:
    def __init__(self, log: Path, key: int, runner: int, permit: steps.Permit, ask: Ask) -> None:
        self.verdict: BaseException | None = None  # that ends the run
        self.rehearsal: Rehearsal | None = None
        self.script_pid = 0
        self.is_started = threading.Event()  # once that is known
        self.is_resuming = permit.run > 1 and not permit.undone
        self._log, self._key, self._runner, self._ask = log, key, runner, ask
        self._home = os.path.realpath(log.parent) + "/"
        self._run, self._first_run, self._is_undone = permit.run, permit.first_run, False
        self._read_first = ""  # something that it has read before it cleared it
        self._sent: dict[int, int] = {}  # the last key of each session
        self._wrote: set[bytes] | None = None if self.is_resuming else set()  # by tasks, if known
        self._inherited: set[bytes] | None = None  # the same, as this run first found it
        self._is_busy = False  # so they may have written more
        self._stored: set[str] = set()  # paths that the scheduler will judge
        self._fresh: set[str] = set()  # those that it has made since its last submission
        self._clearing = ""
        self._cleared = Digests()  # see `steps.Clearing`
        self._gone = Digests()  # of what the runs that no longer stand have left
        self._going = list[str]()  # cleared after its tasks had changed them

    @cached_property
    def _stale(self) -> Leftovers:
        """Of the runs that no longer stand."""
        return Leftovers(lambda: self._left_before(self._first_run))

    @cached_property
    def _standing(self) -> Leftovers:
        """Of all earlier runs. It matters while this one resumes."""
        return Leftovers(lambda: self._left_before(self._run))

    def _left_before(self, run: int) -> steps.Left:
        step = steps.Leftovers(self._key, self._runner, run)
        return msgspec.convert(self._ask(step), steps.Left) if run > 1 else {}

    def __enter__(self) -> Self:
        self._log.touch()
        self._inbox = kinds.listening_at(str(self._log))
        self.has_verdict, self._is_listening = os.eventfd(0), True
        self._server = threading.Thread(target=self._serve, name="slackwater-changes", daemon=True)
        self._server.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_listening()

    def _stop_listening(self) -> None:
        if self._is_listening:
            self._is_listening = False
            self.is_started.set()
            self._inbox.shutdown(socket.SHUT_RD)

    def judge_end(self, code: int) -> None:
        """Raises unless this was a whole run: one that has resumed, or has started over."""
        self._stop_listening()
        self._server.join()
        if self.verdict:
            raise self.verdict
        if self.rehearsal:
            self._start_over(self.rehearsal.why)
        if not code and self.is_resuming and self._written():
            self._start_over("it has ended before it came to all its tasks that had side effects")
        if not code and self._first_run > 1:
            self._tell_cleared()
            self._check_tasks_reads()
            if name := self._ask(steps.Leftover(self._key, self._runner, self._first_run)):
                raise steps.CannotResume(
                    f"it has started over and ended, but has not cleared what the task {name} had "
                    "left, as its earlier run would have. Check its output, which may mix the two"
                )

    def _serve(self) -> None:
        """Once there is a verdict, whoever asks is left to wait until it is killed."""
        unanswered = list[int]()
        self.is_started.wait()
        for kind, text, replies in self._entries():
            try:
                is_yes = self.verdict is None and self._hear(kind, text)
            except _ENDINGS as verdict:
                self.verdict, is_yes = verdict, False
                os.eventfd_write(self.has_verdict, 1)
            unanswered += replies
            while unanswered and self.verdict is None:
                kinds.answer(unanswered.pop(), is_yes)
        self._inbox.close()
        for each in (*unanswered, self.has_verdict):
            os.close(each)

    def _entries(self) -> Iterator[tuple[int, str, list[int]]]:
        for entry in kinds.entries_at(self._inbox):
            yield entry
            if self.rehearsal and self.verdict is None:
                left = self.rehearsal.until - time.monotonic()
                if left < 0 or not select.select([self._inbox], [], [], left)[0]:
                    yield kinds.START_OVER, self.rehearsal.why, []

    def _hear(self, kind: int, text: str) -> bool:
        """Returns the answer."""
        is_own_connection = kind == kinds.CONNECTING and int(text) == self.script_pid
        if is_own_connection or text.startswith(self._home):
            return True
        if self.rehearsal and kind not in _REHEARSED:
            self._start_over(self.rehearsal.why)
        if kind == kinds.START_OVER:
            self._start_over(_printable(text))
        elif kind == kinds.READING:
            return self._reading(text)
        elif kind == kinds.QUERYING:
            self._using(text)
            return self.is_resuming or bool(self._stale)
        elif kind == kinds.SUBMITTED:
            session = session_of(key := int(text))
            self._sent[session], self._wrote = max(key, self._sent.get(session, 0)), None
            self._fresh.clear()
        elif kind == kinds.CAUGHT_UP:
            self.is_resuming = False
        elif kind == kinds.CLEARING:
            self._clearing = text and text.rstrip("/") + "/"
        elif kind == kinds.LISTING:
            self._listing(os.path.realpath(text) if text.startswith("/") else text)
        elif kind == kinds.SUBMITTING or (kind == kinds.WENT and self._going):
            went, going, self._going = Digests(), self._going, []
            for name in filter(_is_gone, going):
                went.add(name)
            self._tell_cleared(went=went.take())
            if self.rehearsal:
                self.rehearsal.until = time.monotonic() + REHEARSAL_SECONDS
        elif kind == kinds.MAKING:
            return not (self.rehearsal and os.path.realpath(text) + "/" in self.rehearsal.left_out)
        elif kind == kinds.ADDING:
            self._tell_cleared(addition(os.fsencode(text)))
        elif kind in (kinds.EMPTYING, kinds.ABSENT):
            # A new file may be made only if it is missing.
            if kind == kinds.ABSENT or text[:1] != "/" or text[-1] == "/" or os.path.exists(text):
                self._note_cleared(text)
        elif kind == kinds.CONNECTING:
            self._tell_cleared()  # as it may be about to submit tasks
            for name in SERVERS, OBJECTS:
                self._change(kinds.UNCLEAR, name)
        elif kind == kinds.BLIND:
            self._change(kinds.UNCLEAR, "")
        elif kind not in (kinds.SENDING, kinds.WENT):
            if kind == kinds.REMOVED and text.startswith("/"):  # its bytes live on
                self._using(text + "/" * os.path.isdir(text))
            self._change(kind, text)
        return not (self.rehearsal and kind == kinds.REMOVING)

    def _start_over(self, why: str) -> NoReturn:
        self._tell_cleared()
        if self._read_first and self._read_first not in why:
            why += f", and has used {self._read_first} before clearing it"
        raise steps.StartOver(why)

    def _reading(self, name: str) -> bool:
        """The script's client knows whether it has come to the tasks that changed this. A database
        stands for its log."""
        name = os.path.realpath(name) if name.startswith("/") else name
        self._using(name)
        if not self.is_resuming:
            return bool(self._stale)
        if self._inherited is None:
            self._inherited = self._written()
        is_logged = not (self.rehearsal or name.endswith(LOG_SUFFIXES))
        if is_logged and path_digest(os.fsencode(name)) in self._inherited:
            kinds.log_write(str(self._log), kinds.READING, name)
        return bool(self._inherited or self._stale)

    def _using(self, name: str) -> None:
        """It is about to read or move that."""
        if self._run == 1 or (name.startswith("/") and not os.path.lexists(name)):
            return
        if self._stale.has(name):
            raise steps.CannotResume(
                f"it has started over, but would use {_printable(name)} before clearing it, which "
                "its earlier run's tasks have changed. Check its output, which may mix the two"
            )
        if self.is_resuming and not self._read_first and self._standing.has(name):
            self._read_first = _printable(name)
            self._tell_cleared(addition())

    def _check_tasks_reads(self) -> None:
        if name := self._ask(steps.Misread(self._key, self._runner)):
            raise steps.CannotResume(
                f"it has started over, but the task {name} has read what the earlier run's tasks "
                "had left, before that was cleared. Check its output, which may mix the two"
            )

    def _listing(self, folder: str) -> None:
        """It would submit only what is left to do, and be given the tasks that did the rest."""
        if self.is_resuming and path_digest(taken_from(os.fsencode(folder))) in self._written():
            self._rehearse(f"it lists {_printable(folder)}, where its tasks removed files")

    def _rehearse(self, why: str) -> Rehearsal:
        self.rehearsal = self.rehearsal or Rehearsal(why, time.monotonic() + REHEARSAL_SECONDS)
        return self.rehearsal

    def _note_cleared(self, name: str) -> None:
        """A new run would come too late to what this one clears after its tasks have changed it."""
        if self._is_busy and not self._is_settled(name):
            self._wrote = None
        if self.is_resuming:
            self._standing.clear(name)
        if not self.rehearsal and self._stale.clear(name):
            self._check_tasks_reads()
        if path_digest(os.fsencode(name)) not in self._written():
            self._cleared.add(name)
            if self._first_run > 1 and not self.rehearsal:
                self._gone.add(name)
        elif self.is_resuming:
            self._cleared.add(name)
        elif name.startswith("/") and not self._is_busy:
            self._going.append(name)

    def _tell_cleared(self, added: bytes = b"", went: bytes = b"") -> None:
        if self.rehearsal:
            self._standing.sum_up(self._cleared)
        self._stale.sum_up(self._gone)
        cleared, gone = self._cleared.take(), (self._gone.take() + went)[: steps.MOST_CHANGED]
        if cleared or added or gone:
            self._ask(steps.Clearing(self._key, self._runner, cleared, added, gone))

    def _change(self, kind: int, path: str) -> None:
        """A database's log stands for the database. Even its readers make and remove that."""
        is_removal = kind in (kinds.REMOVED, kinds.REMOVING)
        if suffix := next(filter(path.endswith, LOG_SUFFIXES), ""):
            if is_removal or kind == kinds.NEW:
                return
            path = path.removesuffix(suffix)
        if path.startswith("/") and os.path.islink(path):  # tasks list where it has led them
            target = os.path.realpath(path)
            if not os.path.islink(target):  # as in a loop
                self._change(kinds.UNCLEAR, target + "/" * os.path.isdir(target))
        if is_removal and path not in self._fresh:
            is_folder = path.startswith("/") and os.path.isdir(path) and not os.path.islink(path)
            self._note_cleared(path := path.rstrip("/") + "/" if is_folder else path)
        elif kind == kinds.NEW and self._first_run > 1:
            self._gone.add(path)
            self._stale.clear(path)
        if self._is_undone:
            return
        names = path, *map(str, PurePosixPath(path).parents)  # a task may have moved one of those
        digests = [path_digest(os.fsencode(each)) for each in names]
        if self._is_busy and kind != kinds.NEW and not self._is_settled(path):
            self._wrote = None
        if self.rehearsal or reaches(digests, self._written()):
            return self._undo(kind, path)
        if kind == kinds.NEW:
            self._fresh.add(path)
        elif self._is_busy and not self._is_settled(path):
            self._ask(steps.Changing(self._key, self._runner, b"".join(digests)))
            self._stored.add(path)
        if kind != kinds.UNCLEAR and path.startswith("/"):
            kinds.log_write(str(self._log), kinds.REMOVED if is_removal else kind, path)

    def _undo(self, kind: int, path: str) -> None:
        why = f"it may change {_printable(path) or 'anything'}, as its tasks may have"
        if not self.is_resuming:
            self._tell_cleared()
            self._ask(steps.Undone(self._key, self._runner, why))
            self._is_undone = True
            return
        rehearsal = self._rehearse(why)
        if kind != kinds.REMOVING or path in rehearsal.left_out:
            self._start_over(rehearsal.why)
        rehearsal.left_out.add(path)
        rehearsal.until = time.monotonic() + REHEARSAL_SECONDS

    def _is_settled(self, path: str) -> bool:
        is_cleared = bool(self._clearing) and f"{path}/".startswith(self._clearing)
        return is_cleared or path in self._fresh or path in self._stored

    def _written(self) -> set[bytes]:
        if self._wrote is None:
            answer = self._ask(recall.Written(self._key, list(self._sent.values())))
            changed = msgspec.convert(answer, recall.Changed)
            self._wrote, self._is_busy = set(digests_in(changed.wrote)), changed.is_busy
        return self._wrote


def _is_gone(path: str) -> bool:
    try:
        return not os.listdir(path)
    except OSError as error:
        return isinstance(error, FileNotFoundError)


def _printable(text: str) -> str:
    return os.fsencode(text).decode(errors="replace")
