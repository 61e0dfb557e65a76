"""Makes the locks that a user's set-up makes hold across the worker's task processes.

Libraries keep many for their own memory, and sharing those would have every task take turns.
"""

from __future__ import annotations

import contextlib
import fcntl
import functools
import math
import os
import sys
import threading
import time
import weakref
from collections.abc import Callable, Iterator
from itertools import islice
from types import (
    CellType,
    FunctionType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
    SimpleNamespace,
)
from typing import Any

from xxhash import xxh3_64_intdigest

from slackwater.task import worker
from slackwater.task.imports import is_installed, is_library

PAUSE_SECONDS = 0.002
LOCKS: tuple[type, ...] = type(threading.Lock()), type(threading.RLock())
MOST_MEMBERS, MOST_IN_ALL = 1_000, 30_000  # that are searched: of one object, and in all
_PLAIN = {int, float, str, bytes, bool, type(None)}

_Put = Callable[[Any, Any], object]  # replaces the member of that name

common_file = ""  # one that all of the worker's processes can open
_shared: weakref.WeakValueDictionary[int, WorkerLock] = weakref.WeakValueDictionary()


class WorkerLock:
    """Takes the original, and then a byte of a file, which the kernel frees if its holder dies."""

    def __init__(self, original: Any, place: int) -> None:
        self._original = original
        self._file, self._byte = _open(), place >> 2
        self._depths: dict[int, int] = {}  # by process, since a fork inherits no lock on a file

    def acquire(self, blocking: bool = True, timeout: float = -1) -> bool:
        deadline = time.monotonic() + (0 if not blocking else math.inf if timeout < 0 else timeout)
        if not self._original.acquire(blocking, timeout):
            return False
        with contextlib.ExitStack() as on_failure:
            on_failure.callback(self._original.release)
            if not (self._take_file() or self._wait_for_file(deadline)):
                return False
            on_failure.pop_all()
        self._depths = {os.getpid(): self._depths.get(os.getpid(), 0) + 1}
        return True

    def release(self) -> None:
        depth = max(self._depths.get(os.getpid(), 0) - 1, 0)
        self._depths = {os.getpid(): depth}
        if not depth:
            fcntl.lockf(self._file, fcntl.LOCK_UN, 1, self._byte)
        self._original.release()

    def locked(self) -> bool:
        if is_free := self.acquire(blocking=False):
            self.release()
        return not is_free

    def __enter__(self) -> bool:
        return self.acquire()

    def __exit__(self, *_: object) -> None:
        self.release()

    def _is_owned(self) -> bool:
        """A Condition asks this."""
        return bool(self._depths.get(os.getpid()))

    def _wait_for_file(self, deadline: float) -> bool:
        with worker.blocked():
            while time.monotonic() < deadline:
                time.sleep(PAUSE_SECONDS)
                if self._take_file():
                    return True
        return False

    def _take_file(self) -> bool:
        try:
            fcntl.lockf(self._file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, self._byte)
        except BlockingIOError:
            return False
        return True


def share(owners: list[object], set_up: str = "") -> None:
    """Replaces the locks within them. Processes that repeat a `set_up` get the same ones."""
    first = xxh3_64_intdigest(os.fsencode(set_up) or os.urandom(8))
    searched = islice(_search(owners, first), MOST_IN_ALL)
    found = [each for each in searched if type(each[2]) in (*LOCKS, threading.Condition)]
    # A thread that waited for such a condition would keep the byte meanwhile.
    waited_on = {id(vars(it)["_lock"]) for *_, it, _ in found if type(it) is threading.Condition}
    for place, name, value, put in found:
        if type(value) in LOCKS and put and id(value) not in waited_on:
            put(name, _shared.setdefault(id(value), WorkerLock(value, _within(place, name))))


def users_modules() -> list[object]:
    modules = list(sys.modules.items())
    return [each for name, each in modules if _is_users(name.partition(".")[0])]


def _search(owners: list[object], first: int) -> Iterator[tuple[int, Any, Any, _Put | None]]:
    """Members, the nearest first, each with a digest of the way to its owner."""
    own = set(map(_package_of, owners)) - {"slackwater", *sys.stdlib_module_names}
    is_users = functools.cache(lambda package: package in own or _is_users(package))
    due: list[tuple[int, Any]] = [(first, owners)]
    seen: set[int] = set()
    for place, owner in due:
        with contextlib.suppress(Exception):  # a proxy, or a thread is changing it
            for name, value, put in islice(_members(owner, is_users), MOST_MEMBERS):
                yield place, name, value, put
                if type(value) not in _PLAIN and id(value) not in seen:
                    seen.add(id(value))
                    due.append((_within(place, name), value))


def _within(place: int, name: object) -> int:
    return xxh3_64_intdigest(ascii(type(name) in _PLAIN and name).encode(), place)


def _members(owner: Any, is_users: Callable[[str], bool]) -> Iterator[tuple[Any, Any, _Put | None]]:
    kind = type(owner)
    if issubclass(kind, dict):
        items = list(islice(dict.items(owner), MOST_MEMBERS))
        yield from ((*each, functools.partial(dict.__setitem__, owner)) for each in items)
    elif kind in (list, tuple):
        yield from ((*each, getattr(owner, "__setitem__", None)) for each in enumerate(owner))
    elif kind is CellType:
        with contextlib.suppress(ValueError):  # it is empty
            yield "cell_contents", owner.cell_contents, owner.__setattr__
    elif kind is MethodType:
        yield "self", owner.__self__, None
    elif kind in (worker.Worker, SimpleNamespace) or is_users(_package_of(owner)):
        yield from _attributes(owner, is_users)


def _attributes(
    owner: Any, is_users: Callable[[str], bool]
) -> Iterator[tuple[Any, Any, _Put | None]]:
    if (kind := type(owner)) is FunctionType:
        yield from [("closure", owner.__closure__, None), ("globals", owner.__globals__, None)]
    elif issubclass(kind, type):
        put = functools.partial(type.__setattr__, owner)
        yield from [(name, value, put) for name, value in vars(owner).items()]
        yield "bases", owner.__bases__, None
    else:
        bases = (base for base in kind.__mro__[:-1] if not is_users(_package_of(base)))
        methods = (it for base in bases for it in vars(base).values() if type(it) is FunctionType)
        of_library = {name for each in methods for name in each.__code__.co_names}
        with contextlib.suppress(AttributeError):
            names = object.__getattribute__(owner, "__dict__")
            own = (each for each in names.items() if each[0] not in of_library)
            yield from [(name, value, names.__setitem__) for name, value in own]
        yield "class", kind, None
        for name, slot in (each for base in kind.__mro__ for each in vars(base).items()):
            if type(slot) is MemberDescriptorType:
                with contextlib.suppress(AttributeError):
                    yield name, slot.__get__(owner), functools.partial(object.__setattr__, owner)


def _package_of(value: Any) -> str:
    if (kind := type(value)) in (ModuleType, FunctionType):
        module = (vars(value) if kind is ModuleType else value.__globals__).get("__name__")
    else:
        module = getattr(value if issubclass(kind, type) else kind, "__module__", "")
    return str(module).partition(".")[0]


def _is_users(package: str) -> bool:
    if is_library(package):
        return False
    module = sys.modules.get(package)
    return module is None or (type(module) is ModuleType and not is_installed(vars(module)))


@functools.cache
def _open() -> int:
    """Never closed, since that would free all of this process's locks."""
    return os.open(common_file, os.O_WRONLY)
