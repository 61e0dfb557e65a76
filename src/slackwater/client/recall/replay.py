"""What a submitted script that may be restarted keeps track of, across its clients."""

from __future__ import annotations

import enum
import os
import re
import shutil
import threading
from collections import Counter, deque
from collections.abc import Iterable, Mapping
from functools import partial
from importlib import import_module
from typing import Any

import msgspec
from dask.tokenize import normalize_token
from xxhash import xxh3_128_hexdigest

from slackwater.client.recall import overwriting
from slackwater.client.recall.modules import Modules
from slackwater.client.recall.notes import GONE, Notes, OwnFiles
from slackwater.client.recall.resuming import Resuming
from slackwater.client.recall.values import look_at
from slackwater.client.session.state import Session
from slackwater.dask_compat.diverting import divert
from slackwater.protocol.changes import SERVERS, path_digest, shared
from slackwater.protocol.clients import Submit
from slackwater.protocol.recall import MOST_RECORDED, AtRisk, Changed, Changers, Earlier, Past
from slackwater.protocol.scripts import CHANGES_VARIABLE, REPLAY_VARIABLE, WouldUndo
from slackwater.system.changes import (
    EMPTYING,
    READING,
    REMOVED,
    SENDING,
    START_OVER,
    SUBMITTED,
    SUBMITTING,
    UNCLEAR,
    tell_driver,
)
from slackwater.system.imports import after_import
from slackwater.system.portable import after_fork
from slackwater.system.versions import digest_of

_TOO = "as its tasks may have"
_PICKLE_HEAD = 11  # bytes, which have its length


class Replay:
    def __init__(self, script: int, run: int, resumes: int) -> None:
        self.script, self.run = script, run
        self.lock = threading.RLock()
        self.named = 0  # tasks
        self.notes = Notes()  # for its next submission
        self.turns = deque[int]()  # likewise, but written without the lock
        self.set_up: int = 0  # a digest of what it has given its tasks by other ways, in order
        self.unheld: set[int] = set()  # freed results that it has futures for
        self._resumes = bool(resumes)
        self._resuming: Resuming | None = None
        self._files = OwnFiles(os.environ[CHANGES_VARIABLE])
        self._sizes = 0
        self._classes = Counter[str]()
        home = os.fsencode(os.path.dirname(os.environ[CHANGES_VARIABLE]))
        self._home = re.compile(rb"\x8c." + re.escape(home), re.DOTALL)  # as a pickle has it

    @property
    def is_looking(self) -> bool:
        return self._resumes and not (self._resuming and self._resuming.is_over)

    @property
    def ranks(self) -> Mapping[int, int]:
        return self._resuming.ranks if self._resuming else {}

    def resuming(self, session: Session) -> Resuming | None:
        """None if it takes nothing more over."""
        with self.lock:
            if self._resumes and self._resuming is None:
                past = session.ask("recall", {"step": Earlier(self.script, self.run)})
                self._resuming = Resuming(msgspec.convert(past, Past))
            return self._resuming if self.is_looking else None

    def stop_looking(self, session: Session) -> None:
        with self.lock:
            if resuming := self.resuming(session):
                resuming.end("it submits more tasks than can be kept track of")

    def look_at_files(self, session: Session) -> None:
        """Comes before each submission, whose tasks may read them."""
        tell_driver(SUBMITTING)
        with self.lock:
            for change in self._files.changed():
                if change.version and not (change.version == GONE and change.is_new):
                    self.notes.versions.append((digest_of(change.name), change.version))
                if resuming := self.resuming(session):
                    resuming.check(change)
            self._look_at_reads(session)

    def _look_at_reads(self, session: Session) -> None:
        files, resuming = self._files, self.resuming(session)
        names, answers, files.reads, files.answers = [*files.reads], files.answers, set(), []
        self.notes.versions += answers
        if resuming is None or not resuming.is_behind:
            return
        if names := names + [SERVERS] * (not resuming.has_had(answers)):
            digests = b"".join(path_digest(os.fsencode(each)) for each in names)
            changers = session.ask("recall", {"step": Changers(self.script, self.run, digests)})
            for name, keys in zip(names, changers, strict=True):
                resuming.check_read(name, keys)

    def at_risk(self, session: Session) -> bytes:
        """See `AtRisk`."""
        with self.lock:
            if (resuming := self.resuming(session)) is None or not resuming.is_behind:
                return b""
        return msgspec.convert(session.ask("recall", {"step": AtRisk(self.script)}), Changed).wrote

    def sign(self, submit: Submit) -> None:
        if self._resumes:
            tell_driver(SENDING)
        tell_driver(SUBMITTED, str(max(task.key for task in submit.tasks)))
        with self.lock:
            submit.script, submit.run = self.script, self.run
            self.notes.turns = [self.turns.popleft() for _ in range(len(self.turns))]
            submit.notes, self.notes = msgspec.msgpack.encode(self.notes), Notes()
            submit.dropped = self._resuming.take_dropped() if self._resuming else []

    def size(self, session: Session, numbers: list[int]) -> list[int]:
        """The cluster's, as an earlier run was told it, so that this one makes the same plans."""
        with self.lock:
            self._sizes += 1
            if resuming := self.resuming(session):
                numbers = resuming.notes.sizes.get(self._sizes, numbers)
            self.notes.sizes[self._sizes] = numbers
            return numbers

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


def _name_file_systems(module: Any) -> None:
    """fsspec's own token has the process and the thread in it, and Dask's names seed its sorts."""

    def token(system: Any) -> Any:
        return normalize_token((type(system), system.storage_args, system.storage_options))

    module.AbstractFileSystem.__dask_tokenize__ = token


def _watch() -> Any:
    """The module, which no other client needs."""
    return import_module("slackwater.task.effects.script")


def _begin() -> Replay | None:
    """Only in the script's own process, and not in those that it starts."""
    if REPLAY_VARIABLE not in os.environ or not (numbers := _watch().numbers()):
        return None
    replay = Replay(*numbers)
    divert(import_module("cloudpickle.cloudpickle")._get_or_create_tracker_id, replay.name_class)
    divert(import_module("dask.hashing").hash_buffer_hex, replay.hash_anywhere)
    divert(shutil.rmtree, overwriting.remove_tree)
    after_import("s3fs.core", overwriting.watch_s3fs)
    after_import("fsspec.spec", _name_file_systems)
    after_import("dask.dataframe.dask_expr.io.parquet", partial(overwriting.install, replay))
    after_fork(lambda: globals().update(current=None))
    return replay


current = _begin()


def records(session: Session, steps: int) -> bool:
    """Whether this is such a script, and a graph of so many steps is worth naming."""
    if current is None:
        return False
    is_recorded = current.named < MOST_RECORDED and steps < 4 * MOST_RECORDED
    if not is_recorded:
        current.stop_looking(session)
        tell_driver(SUBMITTING)
        tell_driver(SENDING)
    if (overwrite := overwriting.pending.get()) and not current.is_looking:
        overwrite.go_ahead()
    return is_recorded


def ranks() -> Mapping[int, int]:
    """See `Turns`."""
    return current.ranks if current else {}


def note_turns(ids: Iterable[int]) -> None:
    if current is not None:
        current.turns += ids


def note_set_up(value: Any) -> None:
    """Later tasks may depend on it."""
    if current is not None:
        digest = _digest(value)
        with current.lock:
            current.set_up = digest_of(current.set_up, digest)


def at_risk(session: Session) -> bytes:
    """The digests of what its set-up must keep."""
    return current.at_risk(session) if current else b""


def note_set_up_error(error: BaseException) -> None:
    if current is not None and isinstance(error, WouldUndo):
        name, clears = error.args
        if clears:
            tell_driver(EMPTYING, name)
        tell_driver(START_OVER, f"its plugin or its call of `run` would change {name}, {_TOO}")


def _digest(value: Any) -> int:
    seen = look_at(value, Modules())
    return digest_of(os.urandom(8) if seen.is_nameless else seen.digest, seen.code)


def note_shared(step: Any, is_queued: bool) -> None:
    """A change to a variable, a queue or an event. Setting an event takes nothing back."""
    item = getattr(step, "item", None)
    if current is not None and (item is None or item.data):
        tell_driver(UNCLEAR if is_queued else REMOVED, shared(step.name))
        with current.lock:
            current.set_up = digest_of(current.set_up, step.name, item and item.data)


def note_reading(name: str) -> None:
    """Of a variable, a queue, an event or a dataset."""
    if current is not None and current.run > 1:
        tell_driver(READING, shared(name))


def note_undoing(*datasets: str) -> None:
    """The script is about to change these, which its tasks may have changed too."""
    for name in datasets if current else ():
        tell_driver(REMOVED, shared(name))
