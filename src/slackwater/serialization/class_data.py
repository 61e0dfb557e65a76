"""Keeps a load from rewinding a class that goes by value.

cloudpickle keeps one class for all the pickles of it, and each load sets its attributes again. So a
class travels with a stamp, which has the version of each of its parts, and no load replaces a part
by an earlier one. A dict that has only gained entries, on both sides, gets them all. In a task
process, a task's first load of a class replaces all that earlier tasks have left.
"""

from __future__ import annotations

import dis
import functools
import itertools
import time
import weakref
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from enum import Enum
from types import CodeType, FunctionType
from typing import Any

from slackwater.protocol.base import COUNTER_BITS
from slackwater.serialization import appends, class_globals, contents, registries, tallies
from slackwater.serialization.class_parts import (
    METHODS,
    Parts,
    is_declaration,
    is_global,
    methods_of,
)
from slackwater.serialization.class_versions import (
    NEVER,
    Ledger,
    Stamp,
    Version,
    ledgers,
    packed,
    unpacked,
)
from slackwater.serialization.tables import SCALARS

Setter = Callable[[type, Any], Any]

MOST_SEARCHED = 1_000  # of the objects in a global, for one that a result shares
CHEAP_SECONDS = 0.001  # to digest a global

task: int | None = None  # in a task process: the running task's number in its session
has_run = False  # some of that task's code
met: set[type] = set()  # the classes that it has loaded
sendings = 0  # of classes, so far
sent_at: weakref.WeakKeyDictionary[type, int] = weakref.WeakKeyDictionary()

_unversioned: weakref.WeakKeyDictionary[type, Any] = weakref.WeakKeyDictionary()
# While a value is loaded: its classes, for `settle`, and those used before they were whole.
loading: ContextVar[tuple[dict[type, Arrival], set[type]]] = ContextVar("loading")


def begin_task(key: int) -> None:
    global task, has_run
    task, has_run = 1 + key % (1 << COUNTER_BITS), False
    met.clear()


def is_client() -> bool:
    return task is None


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
        (ledger := ledgers[self._kind]).note_changes(parts_of(self._kind), task)
        return functools.partial, (set_later_parts, self._usual, packed(ledger.stamp))


def set_attributes(usual: Setter, stamp: Any, kind: type, state: Any) -> None:
    """Values that version 0.4 stored name this. A task passes their stamp on, to keep its bytes."""
    if not is_client() and kind not in met:
        _unversioned[kind] = stamp
    usual(kind, state)


def set_later_parts(usual: Setter, stamp: bytes | Stamp, kind: type, state: Any) -> None:
    """Stored values name this function."""
    stamp = unpacked(stamp) if isinstance(stamp, bytes) else dict(stamp)
    arrivals, _ = loading.get((None, None))
    # A value may be loaded twice over, and what the first load set is no change.
    arrival = (arrivals or {}).get(kind) or Arrival(kind, stamp)
    attributes, slots = state
    usual(kind, (arrival.choose(attributes), slots))
    if arrivals is None:
        settle([arrival], None)
    else:
        arrivals[kind] = arrival


def stamp_of(kind: type) -> Stamp | None:
    return dict(ledgers[kind].stamp) if kind in met else None


def restore(kind: type, stamp: Stamp | None, attributes: dict[str, Any]) -> None:
    """As another load would, of a value that was loaded when the class had these."""
    if stamp is None:
        _set_each(kind, (attributes, {}))
    else:
        set_later_parts(_set_each, stamp, kind, (attributes, {}))


def _set_each(kind: type, state: Any) -> None:
    for name, each in state[0].items():
        if vars(kind).get(name, state) is not each:
            type.__setattr__(kind, name, each)


class Arrival:
    """A class in a value that is being loaded. Its globals are whole only once the value is."""

    def __init__(self, kind: type, stamp: Stamp) -> None:
        self.kind, self._stamp = kind, stamp
        self.unset: dict[str, Any] = {}  # the attributes that have not been set
        self.others: list[Any] = []  # those that have
        self._attributes: dict[str, Any] = {}
        self._present: Parts | None = None  # unless there is nothing to keep
        self._own: Stamp = {}
        if kind in (ledgers if is_client() else met):
            may_have_changed = is_client() or has_run
            if may_have_changed or stamp != ledgers[kind].stamp:
                self._present = parts_of(kind)
                if may_have_changed:
                    ledgers[kind].note_changes(self._present, task)
            self._own = dict(ledgers[kind].stamp)
        else:
            ledgers[kind] = Ledger(stamp)
            if not is_client():
                met.add(kind)
                _unversioned.pop(kind, None)
        self._earlier = {n for n, own in self._own.items() if stamp.get(n, NEVER).order < own.order}
        self._later = {n for n, new in stamp.items() if new.order > self._own.get(n, NEVER).order}
        self._rivals = {  # and whether they are alike
            name: own.digest is not None and own.digest == new.digest
            for name, own in self._own.items()
            if own.rivals(new := stamp.get(name, NEVER))
        }
        self._grown = {
            name
            for name, own in self._own.items()
            if own.size >= 0 and (new := stamp.get(name, NEVER)).root == own.root and new != own
        }

    def choose(self, attributes: dict[str, Any]) -> dict[str, Any]:
        """The attributes to set.

        A script keeps all that no task has changed, since it may hold those objects elsewhere,
        and copies of its methods have copies of its globals. In a task, data that is alike on both
        sides is replaced, as the objects that come with the class may be compared with it.
        """
        unset = self._earlier.intersection(attributes)
        if METHODS in self._earlier or (is_client() and self._own and METHODS not in self._later):
            unset.update(methods_of(attributes))
        if is_client() and self._own:
            present = attributes.keys() & vars(self.kind).keys() - methods_of(attributes).keys()
            unset |= present - (self._later - self._grown)
        self._attributes = attributes
        self.unset = {name: attributes[name] for name in unset}
        chosen = {name: each for name, each in attributes.items() if name not in unset}
        if is_client():
            self.others = [each for name, each in chosen.items() if not is_declaration(name)]
            self.others += methods_of(chosen).values()
        return chosen

    @property
    def spare_methods(self) -> dict[str, Any]:
        """Copies that have not been set, and are as good as the originals."""
        return {} if METHODS in self._earlier else methods_of(self.unset)

    @property
    def has_copies(self) -> bool:
        methods = methods_of(self._attributes).items()
        return all(vars(self.kind).get(name) is each for name, each in methods)

    @functools.cached_property
    def _loaded(self) -> Parts:
        return Parts(self.kind, self._attributes)

    def unchanged(self) -> Iterator[tuple[str, registries.Pair]]:
        """By name, the parts that are alike on both sides, each with its loaded copy."""
        for name, own in self._present.values.items() if self._present else ():
            one, other = (each.get(name, NEVER) for each in (self._own, self._stamp))
            is_alike = one._replace(digest=None) == other._replace(digest=None)
            if is_alike and name in self._loaded.values:
                yield name, (own, self._loaded.values[name])

    def needs_copies(self) -> bool:
        """A task has changed a global in a way that the script's own can't follow."""
        own = self._present.values if self._present else {}
        return any(
            not class_globals.can_take(own[name], self._loaded.values.get(name))
            for name in own.keys() & self._later - self._grown
            if is_global(name)
        )

    def namespaces(self, held: Callable[[], set[int]]) -> Iterator[tuple[Any, Any, str]]:
        """Of the copies and of the methods that they replace, with each global that must differ.

        The others become the script's again. `held` gives the ids of what has been loaded.
        """
        if self._present is None or not self.has_copies:
            return
        present, loaded = self._present, self._loaded
        for module in present.modules.keys() & loaded.modules.keys():
            pair = loaded.modules[module], present.modules[module]
            yield *pair, ""
            for name, new in list(pair[0].items()):
                own = present.values.get(part := f"{module} {name}", new)
                if own is new or type(own) in SCALARS:
                    continue
                if part in self._later - self._grown or _is_shared(new, held):
                    yield *pair, name
                else:
                    loaded.set_global(part, own)

    def finish(self) -> None:
        kind, present, ledger = self.kind, self._present, ledgers[self.kind]
        if present is not None:
            for name in self._later:  # a task may lack one only as a base has the same
                if self._stamp[name].digest == NEVER.digest and not self._stamp[name].by_task:
                    remove(kind, name)
            ledger.stamp |= {name: self._stamp[name] for name in self._later}
        if is_client():
            parts = Parts(kind, dict(vars(kind)))
            values = present.values if present else {}
            new = [n for n, each in parts.values.items() if each is not values.get(n, self)]
            ledger.note_loaded(parts, [*new, *self._grown])
        else:
            ledger.ids = _ids_of_dicts(kind)
        for name, are_alike in self._rivals.items():
            if name in vars(kind) and tallies.is_short(kind, name, are_alike):
                _mark_short(kind, name)

    def join_lists(self) -> None:
        """Gives both copies of a global list what tasks have appended to either."""
        for name, new in self._stamp.items() if self._present else ():
            own = self._own.get(name, NEVER)
            if is_global(name) and own.root == new.root and own.added and new.added:
                self._join(name, own, new)

    def _join(self, name: str, *versions: Version) -> None:
        assert self._present
        lists = [each.values.get(name, []) for each in (self._present, self._loaded)]
        codes = (each for each in self._loaded.values[METHODS] if type(each) is CodeType)
        if list(map(len, lists)) != [each.length for each in versions] or not all(
            appends.only_appends(each, name.rpartition(" ")[2]) for each in codes
        ):
            return
        whole, added = appends.joined(*zip(lists, (each.added for each in versions), strict=True))
        changes: Any = {"digest": contents.digest(whole), "length": len(whole), "added": added}
        for items, stamp in zip(lists, (ledgers[self.kind].stamp, self._stamp), strict=True):
            items[:], stamp[name] = whole, stamp[name]._replace(**changes)

    def mend(self) -> None:
        """Sees to the dicts that have grown, and to the globals."""
        if (present := self._present) is None or not (self._earlier or self._later or self._grown):
            return
        loaded, has_copies = self._loaded, self.has_copies
        for name in present.values.keys() & loaded.values.keys() - {METHODS}:
            own, new = present.values[name], loaded.values[name]
            keeps_own = (
                name in self._earlier or name in self.unset or (is_global(name) and not has_copies)
            )
            if name in self._grown and isinstance(own, dict) and isinstance(new, dict):
                if not keeps_own:
                    add_missing(new, own)
                if (keeps_own or (is_global(name) and is_client())) and self._stamp[name].by_task:
                    add_missing(own, new)  # without a task's change, it has nothing new
            if is_global(name) and has_copies and name in self._earlier:
                loaded.set_global(name, own)
            elif is_global(name) and name in self._later - self._grown:
                if is_client() and class_globals.can_take(own, new):
                    present.set_global(name, class_globals.taken(own, new))
                elif not (is_client() or has_copies):
                    present.set_global(name, new)


def _mark_short(kind: type, name: str) -> None:
    if not isinstance(value := vars(kind)[name], tallies.Tally):
        type.__setattr__(kind, name, tallies.Tally(name, value))
        ledgers[kind].note_changes(parts_of(kind), task, [name])


def _is_shared(value: Any, held: Callable[[], set[int]]) -> bool:
    """With what has been loaded. Data that is slow to compare at each use is taken not to be."""
    started = time.thread_time()
    if contents.digest(value) is None or time.thread_time() - started > CHEAP_SECONDS:
        return False
    objects = itertools.islice(contents.within([value]), MOST_SEARCHED)
    return any(type(each) not in SCALARS and id(each) in held() for each in objects)


def remove(kind: type, name: str) -> None:
    if name in vars(kind):
        type.__delattr__(kind, name)


def add_missing(entries: dict[Any, Any], other: dict[Any, Any]) -> None:
    """Except under a key whose copies are unequal, which would be there twice."""
    for key, value in list(other.items()):
        kind: Any = type(key)
        is_unique = key is None or isinstance(key, Enum) or contents.has_name(key)
        if key not in entries and (is_unique or kind.__eq__ is not object.__eq__):
            entries[key] = value


def _ids_of_dicts(kind: type) -> dict[str, int]:
    """As `Parts` would give them, which takes longer than loading the class."""
    ids = {name: id(each) for name, each in vars(kind).items() if isinstance(each, dict)}
    functions = (each for each in vars(kind).values() if type(each) is FunctionType)
    for namespace in {id(each.__globals__): each.__globals__ for each in functions}.values():
        module = namespace.get("__name__")
        ids |= {f"{module} {n}": id(v) for n, v in namespace.items() if isinstance(v, dict)}
    return ids


def settle(arrivals: list[Arrival], value: Any) -> Any:
    """Gives `value`. In a client, also sees to the objects that it shares with what is not set."""
    roots = [value, *[each.others for each in arrivals]]
    if is_client():
        pairs = (pair for each in arrivals for _, pair in each.unchanged())
        if not registries.with_originals(roots, pairs):
            _set_shared_copies(arrivals, roots)
        _settle_methods(arrivals, roots)
        _settle_data(arrivals, roots)
    for each in arrivals:
        each.join_lists()
        each.mend()
    if is_client():
        _follow_script(arrivals, roots)
    for each in arrivals:
        each.finish()
    return roots[0]


def _set_shared_copies(arrivals: list[Arrival], roots: list[Any]) -> None:
    """Sets the attributes whose objects the value holds as copies, so that the two still agree."""
    loaded = list(contents.within(roots))  # some last only as long as this does
    held = set(map(id, loaded))
    left = {
        (one, name): registries.copied_in([pair])
        for one in arrivals
        for name, pair in one.unchanged()
        if name in one.unset
    }
    while shared := [place for place, ids in left.items() if not held.isdisjoint(ids)]:
        for one, name in shared:
            held |= left.pop((one, name))
            one.others.append(copy := one.unset.pop(name))
            type.__setattr__(one.kind, name, copy)


def _follow_script(arrivals: list[Arrival], roots: list[Any]) -> None:
    """Gives the copies of methods globals that see the script's later changes."""
    held = functools.cache(lambda: set(map(id, contents.within(roots))))
    found: dict[int, tuple[Any, Any, set[str]]] = {}
    for copies, present, name in (each for one in arrivals for each in one.namespaces(held)):
        found.setdefault(id(copies), (copies, present, set()))[2].add(name)
    if found:
        mover = class_globals.Mover({at: class_globals.Following(*e) for at, e in found.items()})
        for kind in [each.kind for each in arrivals if each.has_copies]:
            for name, method in methods_of(vars(kind)).items():
                type.__setattr__(kind, name, mover.move(method))


def _settle_data(arrivals: list[Arrival], roots: list[Any]) -> None:
    kept = [
        (vars(one.kind).get(name), each)
        for one in arrivals
        for name, each in one.unset.items()
        if not (contents.functions_of(each) or is_declaration(name))
    ]
    if entries := [entry for own, copy in kept for entry in registries.entries(own, copy)]:
        loaded = {id(each.copy) for each in entries}.intersection(map(id, contents.within(roots)))
        if shared := [each for each in entries if id(each.copy) in loaded]:
            registries.adopt(shared, [own for own, _ in kept])


def _settle_methods(arrivals: list[Arrival], roots: list[Any]) -> None:
    """Sets the copies of methods after all if they share an object, such as a sentinel, with what
    was loaded, or need a task's global. The originals would not know it."""
    spare = [(one.kind, *each) for one in arrivals for each in one.spare_methods.items()]
    if any(each.needs_copies() for each in arrivals) or _share_objects(spare, roots):
        for kind, name, method in spare:
            setattr(kind, name, method)


def _share_objects(spare: list[tuple[type, str, Any]], roots: list[Any]) -> bool:
    if not (brought := _objects_in([method for _, _, method in spare])):
        return False
    originals = [vars(kind).get(name) for kind, name, _ in spare]
    shared = brought.keys() - map(id, contents.within(originals))
    return bool(shared) and not shared.isdisjoint(map(id, contents.within(roots)))


def _objects_in(methods: list[Any]) -> dict[int, Any]:
    """By id, those that they could tell from a copy."""
    found: list[Any] = []
    for each in contents.within(methods):
        if type(each) not in SCALARS:
            found.append(each)
        if type(each) is FunctionType and _tests_identity(each.__code__):
            found += contents.within(contents.globals_of(each))
    return {id(each): each for each in found}


def _tests_identity(code: CodeType) -> bool:
    inner = (each for each in code.co_consts if type(each) is CodeType)
    return dis.opmap["IS_OP"] in code.co_code[::2] or any(map(_tests_identity, inner))
