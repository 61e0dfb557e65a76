"""What a submitted script that may be restarted keeps track of, across its clients."""

from __future__ import annotations

import enum
import os
import re
import sys
import threading
import time
from collections import Counter
from functools import partial
from importlib import import_module
from typing import Any
from weakref import WeakKeyDictionary

from xxhash import xxh3_128_hexdigest

from slackwater.client.recall import overwriting
from slackwater.client.recall.files import FileNotes
from slackwater.client.recall.modules import Modules, digest_of
from slackwater.client.recall.values import look_at
from slackwater.client.session.state import Session
from slackwater.dask_compat.diverting import divert
from slackwater.protocol.recall import FORM_BYTES, MOST_RECORDED, Notes, Spent, Written
from slackwater.protocol.scripts import CHANGES_VARIABLE, REPLAY_VARIABLE
from slackwater.system.changes import Changes, ask_to_remove
from slackwater.system.imports import after_import
from slackwater.system.portable import after_fork

_PICKLE_HEAD = 11  # bytes, which have its length


class Replay:
    def __init__(self, script: int, runner: int, run: int) -> None:
        self.script, self.runner, self.run = script, runner, run
        self.lock = threading.RLock()
        self.is_looking = run > 1
        self.named = 0  # tasks
        self.repeats = Counter[bytes]()  # of the names that it has looked for
        self.spent = Counter[bytes]()  # forms of `once` tasks that have run, until taken over
        self.changes = Changes()
        self._notes: FileNotes | None = None
        self._began, self._sizes = time.time(), 0
        self.set_up: int = 0  # a digest of what it has given its tasks by other ways, in order
        self.left: set[str] = set()  # the paths of the tasks with effects that it has taken over
        self.read: set[str] = set()  # what Dask's readers have opened, and the folders above
        self.written: set[str] = set()  # the files and folders of Dask's writers
        self.unheld: set[int] = set()  # freed results that it has futures for
        self._classes = Counter[str]()
        home = os.fsencode(os.path.dirname(os.environ[CHANGES_VARIABLE]))
        self._home = re.compile(rb"\x8c." + re.escape(home), re.DOTALL)  # as a pickle has it

    def notes(self, session: Session) -> FileNotes:
        with self.lock:
            if self._notes is None:
                stored, written, spent = (
                    session.ask("recall", {"step": step(self.script)}) if self.run > 1 else b""
                    for step in (Notes, Written, Spent)
                )
                self.spent.update(
                    spent[at : at + FORM_BYTES] for at in range(0, len(spent), FORM_BYTES)
                )
                self._notes = FileNotes(stored, written, self._began)
            return self._notes

    def size(self, session: Session, numbers: list[int]) -> list[int]:
        """The cluster's, as an earlier run was told it, so that this one makes the same plans."""
        with self.lock:
            self._sizes += 1
            remembered = self.notes(session).remembered
            labelled = (((self._sizes, at), each) for at, each in enumerate(numbers))
            return [remembered(*each, self.is_looking) for each in labelled]

    def name_class(self, original: Any, kind: type) -> Any:
        """As in every run, so that an earlier run's results are instances of this run's classes."""
        tracked = original.__globals__
        if kind not in tracked["_DYNAMIC_CLASS_TRACKER_BY_CLASS"]:
            kinds = [(each.__module__, each.__qualname__) for each in (type(kind), *kind.__mro__)]
            members: Any = (
                list(kind.__members__.items()) if isinstance(kind, enum.EnumMeta) else None
            )
            shape = ascii((self.script, kinds, vars(kind).get("__slots__"), members))
            self._classes[shape] += 1
            name = xxh3_128_hexdigest(f"{shape} {self._classes[shape]}".encode())
            if name not in tracked["_DYNAMIC_CLASS_TRACKER_BY_ID"]:
                tracked["_lookup_class_or_track"](name, kind)
        return original(kind)

    def hash_anywhere(self, original: Any, data: Any, *rest: Any, **named: Any) -> Any:
        """Each run has a folder of its own, which must not show in Dask's names."""
        if type(data) is bytes and self._home.search(data):
            data = self._home.sub(b"", data[_PICKLE_HEAD:])
        return original(data, *rest, **named)

    def say(self, text: str) -> None:
        print(f"slackwater: {text}", file=sys.stderr)


def _begin() -> Replay | None:
    """Only in the script's own process, and not in those that it starts."""
    driver, *numbers = map(int, os.environ.get(REPLAY_VARIABLE, "0").split())
    if driver != os.getppid() or not numbers:
        return None
    replay = Replay(*numbers)
    divert(import_module("cloudpickle.cloudpickle")._get_or_create_tracker_id, replay.name_class)
    divert(import_module("dask.hashing").hash_buffer_hex, replay.hash_anywhere)
    after_import("dask.dataframe.dask_expr.io.parquet", partial(overwriting.install, replay))
    import_module("slackwater.task.effects.script").watch()
    after_fork(lambda: globals().update(current=None))
    return replay


current = _begin()
runs = WeakKeyDictionary[Session, int]()  # a digest of each one's calls of `client.run`


def records(steps: int) -> bool:
    """Whether this is such a script, and a graph of so many steps is worth naming."""
    if current is None:
        return False
    is_recorded = current.named < MOST_RECORDED and steps < 4 * MOST_RECORDED
    if (overwrite := overwriting.pending.get()) and not (is_recorded and current.is_looking):
        overwrite.go_ahead()
    return is_recorded


def note_set_up(value: Any) -> None:
    """Later tasks may depend on it."""
    if current is not None:
        digest = _digest(value)
        with current.lock:
            current.set_up = digest_of(current.set_up, digest)


def note_run(session: Session, call: Any) -> None:
    """The same for `client.run`, which the scheduler does not remember for the cache either."""
    if current is not None:
        return note_set_up(call)
    runs[session] = digest_of(runs.get(session), _digest(call))
    return None


def _digest(value: Any) -> int:
    seen = look_at(value, Modules({}))
    return digest_of(os.urandom(8) if seen.is_nameless else seen.digest, seen.code)


def note_shared(step: Any) -> None:
    """A change to a variable, a queue or an event. Setting an event takes nothing back."""
    item = getattr(step, "item", None)
    if current is not None and (item is None or item.data):
        note_undoing()
        with current.lock:
            current.set_up = digest_of(current.set_up, step.name, item and item.data)


def note_undoing() -> None:
    """The script is about to change something that its tasks may have changed too."""
    if current is not None:
        ask_to_remove()
