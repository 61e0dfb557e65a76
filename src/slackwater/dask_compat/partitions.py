"""A bag's partitions may be iterators, which have to be drained to leave their process.

On one machine, the task that takes one sees each item as it is when it is yielded, and whatever
it keeps goes on changing with the generator. So a generator may reuse one list for every item, or
yield a list and fill it afterwards. The changes are recorded, and replayed in that task. An item
with an object that can't be changed back is handed on as a copy of what it was.

An item may also read from the partition's own source, as a batch made by `islice` does. Such a
partition is not drained, and so stays in its process. Only `groupby`'s groups can be replayed.
"""

from __future__ import annotations

import datetime
import gc
import operator
from collections import defaultdict, deque
from collections.abc import Iterator
from contextlib import suppress
from copy import deepcopy
from enum import Enum
from functools import lru_cache, partial
from itertools import chain, groupby
from numbers import Number
from pathlib import PurePath
from types import (
    BuiltinFunctionType,
    CellType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any
from uuid import UUID

import numpy as np
from dask.task_spec import Alias
from xxhash import xxh3_128_digest

from slackwater.dask_compat.diverting import divert
from slackwater.serialization import contents, deserialize, native, serialize
from slackwater.serialization.fingerprints import fingerprint
from slackwater.system.imports import imported

MOST_NAMES = 10_000
LEAST_COMMON = 100  # objects that items share, for which one record serves them all
MOST_REUSES = 500  # of such a record, which may have far more than later items refer to
RETRIED_EVERY = 16  # items, where such a record was of no use
_LAZY = frozenset({"builtins", "itertools", "dask", "toolz", "cytoolz"})  # nothing but iterators
_FIXED = (
    *(str, int, float, bytes, type(None), Number, Enum, PurePath, UUID, range),
    *(datetime.date, datetime.time, datetime.timedelta, np.datetime64, np.bool_),
    *(type, BuiltinFunctionType, ModuleType, MemberDescriptorType),
)
_GROUP = type(next(groupby([0]))[1])
_CONTAINERS = (list, dict, set, deque)
_PICKLING = "__reduce_ex__", "__reduce__", "__getstate__"
_RECORDS = "__dataclass_fields__", "__attrs_attrs__"  # with slots, they are given a `__getstate__`

_NO_STATES: list[_State] = []
Kept = dict[bytes, bytes]  # the parts of pickles, by their hashes, so that each is held once

# The names of the latest bags that were taken as delayed values, of which nothing else tells.
delayed_bags: dict[object, None] = {}


def install(module: Any) -> None:
    divert(module.Bag.to_delayed, _to_delayed)


def _to_delayed(original: Any, bag: Any, *args: Any, **kwargs: Any) -> Any:
    parts = original(bag, *args, **kwargs)
    graph = parts[0].dask if parts else {}
    nodes = (graph[part.key] for part in parts)
    fused = {node.target[0] for node in nodes if type(node) is Alias and type(node.target) is tuple}
    for name in (bag.name, *fused):
        delayed_bags[name] = delayed_bags.pop(name, None)
    while len(delayed_bags) > MOST_NAMES:
        delayed_bags.pop(next(iter(delayed_bags)), None)
    return parts


def listed(partition: Any) -> Any:
    """For an output, whose items Dask itself would only put in a list."""
    return iter(list(partition)) if _must_drain(partition) else partition


def copied(partition: Any) -> Any:
    """For a later task."""
    if not _must_drain(partition):
        return partition
    items, seen = [], []
    latest: dict[int, _State] = {}
    kept: Kept = {}
    common = _Common([])
    is_tied = False
    for item in partition:
        groups: list[Group] = []
        items.append(item := _with_groups_read(item, groups))
        own, used, again = _look(item, latest, kept, common)
        seen.append((own, used))
        if is_tied := any(_reads_from(state.owner, partition) for state in own):
            break
        for group in groups:
            group.rest = iter(())
        if len(again) >= LEAST_COMMON and (common.uses > 1 or len(items) % RETRIED_EVERY == 2):
            common = _Common(_look(tuple(again), latest, kept, _Common([]))[0])
    last = {number: state.renewed() for number, state in latest.items()}

    def outdated(states: list[_State]) -> list[_State]:
        return [state for state in states if state is not last[id(state.owner)]]

    in_common = {id(used): used for _, used in seen}
    in_common = {number: outdated(used) for number, used in in_common.items()}
    changes = {}
    for at, (own, used) in enumerate(seen):
        changed = outdated(own) + in_common[id(used)]
        if not all(state.can_be_restored for state in changed):
            items[at] = _as_it_was(items[at], own + used)
        elif changed:
            changes[at] = [(each.owner, each.saved, last[id(each.owner)].saved) for each in changed]
    drained = Replay(items, changes) if changes else iter(items)
    return (item for item in chain(drained, partition)) if is_tied else drained


class Group:
    """One of `itertools.groupby`'s, which is empty once the next is taken. Results name it."""

    def __init__(self, rest: Iterator[Any]) -> None:
        self.rest = rest

    def __iter__(self) -> Group:
        return self

    def __next__(self) -> Any:
        return next(self.rest)


def _with_groups_read(item: Any, groups: list[Group]) -> Any:
    if type(item) is _GROUP:
        groups.append(Group(copied(item)))
        return groups[-1]
    if type(item) is tuple and _GROUP in map(type, item):
        return tuple(_with_groups_read(each, groups) for each in item)
    return item


def _reads_from(value: Any, partition: Any) -> bool:
    """Whether it is an iterator that has a source or a variable in common with the partition."""
    kind: type = type(value)
    return _is_lazy(kind) and not _sources(value).isdisjoint(_sources(partition))


def _sources(iterator: Any) -> set[int]:
    found, stack = set(), [iterator]
    while stack:
        if type(each := stack.pop()) is tuple:
            stack += each
        elif type(each) is FunctionType:
            stack += each.__closure__ or ()
        elif isinstance(each, Iterator | CellType) and id(each) not in found:
            found.add(id(each))
            stack += gc.get_referents(each)
            if str(type(each).__module__).startswith("dask."):  # a bag's map has a list of sources
                stack += getattr(each, "iters", ())
    return found


@lru_cache(maxsize=1024)
def _is_lazy(kind: Any) -> bool:
    return issubclass(kind, Iterator) and kind.__module__.partition(".")[0] in _LAZY


def _must_drain(value: Any) -> bool:
    """An iterator that is more than that, such as a file in memory, is kept as it is if it can."""
    if not isinstance(value, Iterator) or type(value) is Replay:
        return False
    kind: type = type(value)
    return _is_lazy(kind) or fingerprint(value) is None


class Replay:
    """Its items' objects are in their last states, but for those of the item just yielded."""

    def __init__(self, items: list[Any], changes: dict[int, list[tuple[Any, Any, Any]]]) -> None:
        self._items, self._changes, self._at = items, changes, -1

    def __iter__(self) -> Replay:
        return self

    def __next__(self) -> Any:
        for owner, _, last in self._changes.get(self._at, ()):
            _restore(owner, last)
        self._at += 1
        if self._at >= len(self._items):
            raise StopIteration
        for owner, then, _ in self._changes.get(self._at, ()):
            _restore(owner, then)
        return self._items[self._at]


class _State:
    """What one object held at some moment: its members or, if those can't be had, its pickle."""

    __slots__ = ("digest", "kept", "owner", "saved")

    def __init__(self, owner: Any, kept: Kept) -> None:
        self.owner, self.digest, self.kept = owner, None, kept
        self.saved: Any = _members(owner)
        if self.saved is None and (digest := fingerprint(owner)) is not None:
            self.digest, self.saved = digest, []
            for part in serialize(owner).parts:
                if (name := xxh3_128_digest(part)) not in kept:
                    kept[name] = bytes(part)
                self.saved.append(kept[name])

    @property
    def can_be_restored(self) -> bool:
        if type(self.saved) is tuple or type(self.owner) is bytearray:
            return True
        if type(self.owner) is np.ndarray:
            return bool(self.owner.flags.writeable)
        pandas = imported("pandas")
        return pandas is not None and isinstance(self.owner, pandas.DataFrame | pandas.Series)

    def renewed(self) -> _State:
        """Itself, if the object has not changed."""
        if type(self.saved) is tuple:
            now = _members(self.owner) or ()
            is_same = len(now) == len(self.saved) and all(map(operator.is_, now, self.saved))
        else:
            is_same = self.saved is None or fingerprint(self.owner) == self.digest
        return self if is_same else _State(self.owner, self.kept)


class _Common:
    """The states of all that some objects lead to, which native code can see to be unchanged."""

    def __init__(self, states: list[_State]) -> None:
        self.states = [each for each in states if type(each.saved) is tuple]
        self.others = [each.owner for each in states if type(each.saved) is not tuple]
        self.ids = {id(each.owner) for each in self.states}
        by_kind = defaultdict(list)
        for each in self.states:
            by_kind[type(each.owner)].append(each.owner)
        self._groups = [
            (owners, kind.__basicsize__, bool(kind.__dictoffset__), _container_of(kind))
            for kind, owners in by_kind.items()
        ]
        self._hashes, self.uses = list(map(native.hash_of_addresses, self._groups)), 0

    def use(self) -> bool:
        """False, and it is then empty, unless its states are the present ones."""
        self.uses += 1
        hashes = map(native.hash_of_addresses, self._groups)
        if self.uses > MOST_REUSES or list(hashes) != self._hashes:
            self.ids.clear()
        return bool(self.ids)


def _container_of(kind: type) -> type | None:
    return next((each for each in _CONTAINERS if issubclass(kind, each)), None)


def _look(
    item: Any, latest: dict[int, _State], kept: Kept, common: _Common
) -> tuple[list[_State], list[_State], list[Any]]:
    """The present states of an item's objects that can change: its own, and any `common` ones.

    Also those of its own objects that an earlier item had in the same state.
    """
    states, stack, visited = [], [item], set()
    used, again = _NO_STATES, []
    while stack:
        each = stack.pop()
        kind: type = type(each)
        if (
            id(each) in visited
            or _is_fixed(kind)
            or (kind is FunctionType and not _is_closure(each))
        ):
            continue
        if id(each) in common.ids and (used or common.use()):
            stack += () if used else common.others
            used = common.states
            continue
        visited.add(id(each))
        if isinstance(each, tuple | frozenset):
            stack += each
            continue
        if type(each) is MethodType:
            stack += each.__self__, each.__func__
            continue
        if type(each) is partial:
            stack += each.func, each.args, each.keywords, vars(each)
            continue
        known = latest.get(id(each))
        state = latest[id(each)] = _State(each, kept) if known is None else known.renewed()
        states.append(state)
        if type(state.saved) is tuple:
            stack += state.saved
            if state is known:
                again.append(each)
    return states, used, again


@lru_cache(maxsize=1024)
def _is_fixed(kind: Any) -> bool:
    return issubclass(kind, _FIXED)


def _is_closure(function: Any) -> bool:
    return bool(function.__closure__) and not contents.has_name(function)


def _members(value: Any) -> tuple[Any, ...] | None:
    """Of a container, a closure or a plain instance. Keys or slots alternate with their values."""
    if not isinstance(value, _CONTAINERS):
        kind: type = type(value)
        if kind is FunctionType:  # a cell has one referent, unless it is empty
            cells = enumerate(map(gc.get_referents, value.__closure__))
            return tuple(chain.from_iterable((at, *held) for at, held in cells if held))
        if (slots := _slots_of(kind)) is None or not (slots or hasattr(value, "__dict__")):
            return None
        members = [*chain.from_iterable(getattr(value, "__dict__", {}).items())]
        for slot in slots:
            try:  # noqa: SIM105 (`suppress` is too slow for this loop)
                members += slot, slot.__get__(value)
            except AttributeError:
                pass
        return tuple(members)
    return tuple(chain.from_iterable(value.items()) if isinstance(value, dict) else value)


@lru_cache(maxsize=1024)
def _slots_of(kind: Any) -> list[Any] | None:
    """Their descriptors. None unless they and its `__dict__` are all that an instance holds."""
    own = _PICKLING[:2] if any(hasattr(kind, each) for each in _RECORDS) else _PICKLING
    if kind is not SimpleNamespace and any(getattr(kind, e) is not getattr(object, e) for e in own):
        return None
    declared = (vars(base).values() for base in kind.__mro__ if "__slots__" in vars(base))
    return [each for each in chain(*declared) if type(each) is MemberDescriptorType]


def _as_it_was(item: Any, states: list[_State]) -> Any:
    """A copy, which shares only those of its pickled objects that have not changed since."""
    known, changed = {}, []
    for state in states:
        if type(state.saved) is not tuple:
            known[id(state.owner)] = state.owner if state.renewed() is state else _load(state.saved)
        elif (now := state.renewed()) is not state:
            changed.append(now)
            _restore(state.owner, state.saved)
    copy = deepcopy(item, known)
    for state in changed:
        _restore(state.owner, state.saved)
    return copy


def _load(parts: list[bytes]) -> Any:
    return deserialize(memoryview(bytearray().join(parts)))


def _restore(owner: Any, saved: Any) -> None:
    if isinstance(owner, np.ndarray):
        owner[...] = _load(saved)
    elif isinstance(owner, bytearray):
        owner[:] = _load(saved)
    elif type(owner) is FunctionType and owner.__closure__:
        for at, value in zip(saved[::2], saved[1::2], strict=True):
            owner.__closure__[at].cell_contents = value
    elif isinstance(owner, _CONTAINERS):
        held: Any = owner
        held.clear()
        if isinstance(held, dict):
            for key, value in zip(saved[::2], saved[1::2], strict=True):
                held[key] = value
        else:
            (held.update if isinstance(held, set) else held.extend)(saved)
    else:
        members = saved if type(saved) is tuple else _members(vars(_load(saved))) or ()
        getattr(owner, "__dict__", {}).clear()
        kind: type = type(owner)
        for slot in _slots_of(kind) or ():
            with suppress(AttributeError):
                slot.__delete__(owner)
        for name, value in zip(members[::2], members[1::2], strict=True):
            if type(name) is MemberDescriptorType:
                name.__set__(owner, value)
            else:
                vars(owner)[name] = value
