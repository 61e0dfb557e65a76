"""Decides what a load does to a class that goes by value.

cloudpickle keeps one class for all the pickles of it, and each load sets its attributes again. Here
a class goes one way, from whoever edits it to the tasks that they submit. A load replaces it whole
or not at all: never by an earlier version, and never in a client that has defined or edited it. A
task's first load of a class replaces all that earlier tasks have left.
"""

from __future__ import annotations

import copy
import enum
import functools
import weakref
from collections.abc import Callable, Iterable, Iterator
from contextvars import ContextVar
from typing import Any

from slackwater.protocol.base import COUNTER_BITS
from slackwater.serialization import protocols, registries, tallies
from slackwater.serialization.class_parts import METHODS, Parts, is_global
from slackwater.serialization.class_versions import (
    Ledger,
    Stamp,
    edit_of,
    ledgers,
    packed,
    unpacked,
    version_of,
)

Setter = Callable[[type, Any], Any]
Record = tuple[Ledger, dict[str, int]]  # of a loaded class, with the ids of its attributes

task: int | None = None  # in a task process: the running task's number in its session
met: set[type] = set()  # the classes that it has loaded
sendings = 0  # of classes, so far
sent_at: weakref.WeakKeyDictionary[type, int] = weakref.WeakKeyDictionary()

_snapshot: Callable[[type], bytes] | None = None  # in a task process
_has_run = False  # some of the task's code
_unread: set[type] = set()  # the classes that it has loaded before that
_unversioned: weakref.WeakKeyDictionary[type, Any] = weakref.WeakKeyDictionary()
# While a value is loaded: its classes, for `settle`, and those used before they were whole.
loading: ContextVar[tuple[dict[type, Arrival], set[type]]] = ContextVar("loading")
in_failure = ContextVar("in_failure", default=False)  # it is an error, which no other may hide


class ClassChanged(RuntimeError):
    """A task has changed its copy of a script's class, which its result can't pass on."""

    @classmethod
    def of(cls, kind: type, parts: Iterable[str]) -> ClassChanged:
        def named(part: str) -> str:
            if is_global(part):
                return f"the global {part.rpartition(' ')[2]}"
            return "a method, or its closure or defaults" if part == METHODS else f"{name}.{part}"

        name = kind.__name__
        return cls(
            f"a task has changed {', '.join(map(named, parts))} in its own copy of the class "
            f"{name}, and neither your script nor later tasks would see that. Keep what they need "
            "in the instance, or return it. If they don't need it, as with a cache or a set-up "
            f"flag, put `__task_local__ = True` in {name}"
        )


def begin_task(key: int, snapshot: Callable[[type], bytes]) -> None:
    """`snapshot` stores a class, so that the task's changes to it can be undone."""
    global task, _has_run, _snapshot
    task, _has_run, _snapshot = 1 + key % (1 << COUNTER_BITS), False, snapshot
    met.clear()


def begin_code() -> None:
    """Whatever happens to a loaded class from now on is the task's change."""
    global _has_run
    _has_run = True
    if _unread:
        read_loaded()


def read_loaded() -> None:
    for kind in list(_unread):
        _unread.discard(kind)
        _read(kind)


def _read(kind: type) -> None:
    (ledger := ledgers[kind]).note_load(parts_of(kind), task)
    if _snapshot and _is_task_local(kind):
        ledger.as_loaded = _snapshot(kind)


def is_client() -> bool:
    return task is None


def _is_task_local(kind: type) -> bool:
    return any(vars(each).get("__task_local__") for each in kind.__mro__)


def parts_of(kind: type) -> Parts:
    return Parts(kind, dict(vars(kind)))


def setter(usual: Setter, kind: type) -> Setter:
    """What is to set the attributes as the class is loaded, in place of cloudpickle's `usual`."""
    global sendings
    if is_client():
        ledgers.setdefault(kind, Ledger({}))
    elif kind in _unversioned:
        return functools.partial(set_attributes, usual, _unversioned[kind])
    if kind not in ledgers:
        return usual
    sent_at[kind] = sendings = sendings + 1
    return _Stamping(usual, kind)


class _Stamping:
    """Reads the class only if it is pickled, as it is not for a meaning."""

    def __init__(self, usual: Setter, kind: type) -> None:
        self._usual, self._kind = usual, kind

    def __call__(self, kind: type, state: Any) -> None:
        raise NotImplementedError("pickle only asks that it can be called")

    def __reduce__(self) -> Any:
        stamp = note_changes(self._kind).stamp
        if is_client():
            stamp = {part: edit_of(stamp, part) for part in stamp}
        return functools.partial, (set_later_parts, self._usual, packed(stamp))


def note_changes(kind: type) -> Ledger:
    if kind not in _unread:
        ledgers[kind].note_changes(parts_of(kind), task)
    return ledgers[kind]


def refuse_changes(kind: type, ledger: Ledger) -> None:
    if ledger.changed() and not ledger.as_loaded:
        raise ClassChanged.of(kind, ledger.changed())


def set_attributes(usual: Setter, stamp: Any, kind: type, state: Any) -> None:
    """Values that version 0.4 stored name this. A task passes their stamp on, to keep its bytes."""
    if not is_client() and kind not in met:
        _unversioned[kind] = stamp
    usual(kind, state)


def set_later_parts(usual: Setter, stamp: bytes, kind: type, state: Any) -> None:
    """Stored values name this function."""
    arrivals, _ = loading.get((None, None))
    # A value may be loaded twice over, and what the first load set is no change.
    arrival = (arrivals or {}).get(kind) or Arrival(kind, unpacked(stamp))
    arrival.attributes = state[0]
    if arrival.is_taken:
        protocols.forget_copies(kind)
        usual(kind, state)
    if arrivals is None:
        settle([arrival], None)
    else:
        arrivals[kind] = arrival


def record_of(kind: type) -> Record | None:
    return (copy.copy(ledgers[kind]), _ids_in(kind)) if kind in met else None


def restore(kind: type, record: Record | None, attributes: dict[str, Any]) -> None:
    """As another load would, of a value that was loaded when the class had these."""
    if record is None:
        _set_each(kind, attributes)
        return
    arrival = Arrival(kind, record[0].stamp)
    arrival.attributes = attributes
    if arrival.is_taken:
        _set_each(kind, attributes)
    arrival.finish()
    if arrival.is_taken and _ids_in(kind) == record[1]:  # so it need not be read again
        ledgers[kind] = copy.copy(record[0])
        _unread.discard(kind)


def _ids_in(kind: type) -> dict[str, int]:
    return {name: id(each) for name, each in vars(kind).items() if name != "__slotnames__"}


def _set_each(kind: type, attributes: dict[str, Any]) -> None:
    for name, each in attributes.items():
        if vars(kind).get(name, attributes) is not each:
            if name == "__init__":
                protocols.forget_copies(kind)
            type.__setattr__(kind, name, each)


class Arrival:
    """A class in a value that is being loaded. Its globals are whole only once the value is."""

    def __init__(self, kind: type, stamp: Stamp) -> None:
        self.kind, self._stamp = kind, stamp
        self.attributes: dict[str, Any] = {}
        self.is_taken = True  # in place of the class that is here
        self._present: Parts | None = None  # unless none of that is kept
        self._own: Stamp = {}
        if kind not in (ledgers if is_client() else met) and not _is_outdated(kind):
            return
        if is_client() or _has_run or stamp != ledgers[kind].stamp or _is_outdated(kind):
            ledger = note_changes(kind)
            self._present, self._own = parts_of(kind), ledger.stamp
            is_later = version_of(stamp) > version_of(self._own) and not ledger.is_edited
            if tallies.is_former(stamp):
                is_later = edit_of(stamp, METHODS) > edit_of(self._own, METHODS)
            elif not is_client() and version_of(stamp)[0] > version_of(self._own)[0]:
                is_later = True
                refuse_changes(kind, ledger)
            self.is_taken = is_later or ledger.is_outdated

    def pairs(self, alike: bool) -> Iterator[registries.Pair]:
        """The parts that both sides have, each with its loaded copy."""
        if self._present is not None:
            for name, loaded in Parts(self.kind, self.attributes).values.items():
                is_alike = edit_of(self._own, name) == edit_of(self._stamp, name)
                if is_alike != alike or name not in self._present.values:
                    continue
                own = self._present.values[name]
                if name != METHODS:
                    yield own, loaded
                elif len(own) == len(loaded):  # which are lists of what they hold
                    yield from zip(own, loaded, strict=True)

    def finish(self) -> None:
        kind, stamp = self.kind, self._stamp
        if self.is_taken:
            members = kind.__members__ if isinstance(kind, enum.EnumMeta) else ()
            for name, edit in ledgers[kind].stamp.items() if kind in ledgers else ():
                is_gone = name in vars(kind) and name not in self.attributes and name not in members
                if is_gone and (edit[0] or self._present):  # or else set-up may have added it
                    type.__delattr__(kind, name)
            note_load(kind, stamp)
        elif tallies.is_former(stamp):
            values = Parts(kind, self.attributes).values
            note_load(kind, tallies.with_later_parts(kind, self._own, stamp, values))
        elif not (in_failure.get() or _is_task_local(kind)):
            later = [n for n in stamp if stamp[n][1] and stamp[n] > edit_of(self._own, n)]
            if later:
                raise ClassChanged.of(kind, later)


def _is_outdated(kind: type) -> bool:
    return kind in ledgers and ledgers[kind].is_outdated


def note_load(kind: type, stamp: Stamp) -> None:
    _unread.add(kind)
    ledgers[kind] = Ledger(stamp)
    if not is_client():
        met.add(kind)
        _unversioned.pop(kind, None)


def settle(arrivals: list[Arrival], value: Any) -> Any:
    """Gives `value`, holding the objects that its classes had here in place of their copies."""
    taken = {each: dict(each.attributes) for each in arrivals if each.is_taken}
    roots = [value, *taken.values()]
    alike, edited = ([p for each in arrivals for p in each.pairs(same)] for same in (True, False))
    registries.with_originals(roots, alike, edited)
    for each, now in taken.items():
        _set_each(each.kind, {n: v for n, v in now.items() if v is not each.attributes[n]})
    for each in sorted(arrivals, key=lambda each: not each.is_taken):
        each.finish()
    if is_client() or _has_run:
        read_loaded()
    return roots[0]
