"""Notices what tasks add to a plugin, which only a teardown in their own process would see.

It watches all that can be reached from what the teardown's code reads, but for the objects that
are known to hold no rows.
"""

from __future__ import annotations

import dis
import functools
import gc
import io
import itertools
import queue
import sys
import traceback
import weakref
from collections import deque
from collections.abc import Iterable, Iterator
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any, NoReturn

from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB
from slackwater.protocol.libraries import LIBRARIES
from slackwater.task.stacks import current_frames

# By how their names start: pools of connections or threads, locks, and files, which are flushed.
_NO_ROWS = (
    *("aiobotocore.", "aiohttp.", "asyncio.", "boto3.session.", "botocore."),
    *("fsspec.asyn.", "httpx.", "psycopg2.pool.", "psycopg_pool.", "requests."),
    *("redis.connection.", "sqlalchemy.engine.base.Engine.", "sqlalchemy.pool."),
    *("_asyncio.", "socket.", "threading.", "urllib3.", "_thread.", "functools._lru_cache_"),
    *("_io.FileIO.", "_io.Buffered", "_io.TextIOWrapper.", "pathlib.", "mmap.", "slackwater."),
)
_RELEASES = "cleanup", "clear", "close", "release", "reset", "shutdown", "stop", "terminate"
_SCALARS = frozenset({int, float, str, bool, type(None)})
_CONTAINERS = dict, list, set, frozenset, tuple, deque
_CODE = type, ModuleType, FunctionType, CodeType, weakref.ref
_MOST = 2_000  # objects that are looked at under one name, the nearest first
_MOST_USED = 20_000  # likewise, if the teardown does more than release it
_MOST_BYTES = MIB  # of an array that is compared


class Outline:
    """A digest of each thing that a teardown reads."""

    def __init__(self, plugin: Any, teardown: Any, worker: Any) -> None:
        used, self._spaces = named(plugin, teardown, worker)
        self._places = [(name, it, used[name]) for name in sorted(used) for it in self._spaces]
        self._owners = id(plugin), id(worker)
        self._follow_closing(used)
        self._too_large: set[int] = set()  # the ids of what the last digests left parts of out
        self._last = self._take()

    def _follow_closing(self, calls: Iterable[str]) -> None:
        """The containers and arrays that a `close` method reads count as used, for it may save."""
        found = [(name, space, calls) for name, space, is_used in self._places if not is_used]
        seen = set(self._owners)
        for name, space, called in found:
            if id(value := space.get(name)) in seen:
                continue
            seen.add(id(value))
            if not (reads := _closing_reads(value, called)):
                continue
            state = object.__getattribute__(value, "__dict__")
            if reads.get("") and _is_data(value):
                self._places.append((name, space, True))
            for part in (each for each in reads if each in state and "cache" not in each.lower()):
                if reads[part] and _is_data(state[part]):
                    self._places.append((part, state, True))
                else:
                    found.append((part, state, reads))

    def changed(self) -> str:
        """The name of something that has, since the last call, or ""."""
        before, self._last = self._last, self._take()
        return next(
            (self._places[at][0] for at, it in self._last.items() if it != before.get(at)), ""
        )

    def left_out(self) -> Iterator[tuple[str, list[Any]]]:
        """Of each thing that the teardown only releases, the parts too many or large to digest."""
        for name, space, is_used in self._places:
            if not is_used and name in space:
                found = [space[name]]
                large = [each for each, _ in self._walk_on(found) if _is_large(each)]
                if parts := large + [each for each in found[_MOST:] if not _is_inert(each)]:
                    yield name, parts

    def may_miss_changes(self) -> bool:
        """Whether the teardown does more than release a native object, or a very large one."""
        return any(used and self._hides_changes(it.get(name)) for name, it, used in self._places)

    def _hides_changes(self, value: Any) -> bool:
        return _is_sealed(value) or id(value) in self._too_large

    def could_gather(self) -> bool:
        """Whether the teardown reads anything but code, names, pools and files."""
        values = (space[name] for name, space, _ in self._places if name in space)
        return not all(_is_inert(each) or self._holds_only_code(each) for each in values)

    def passes_rows_on(self) -> bool:
        """Whether the teardown does more than release the things that could hold rows."""
        return any(used and not _is_inert(it.get(name, "")) for name, it, used in self._places)

    def _holds_only_code(self, value: Any) -> bool:
        """As a list of what a plugin has patched does."""
        members = [each for each, _ in self._walk(value) if type(each) not in _CONTAINERS]
        return type(value) in _CONTAINERS and bool(members) and all(map(_is_code, members))

    def bar_unseen(self, why: str, closing_may_write: bool) -> None:
        """Keeps tasks from what would show no change, if the teardown does more than release it."""
        for name, space, is_used in self._places:
            value = space.get(name)
            parts = (each for each, _ in self._walk(value)) if closing_may_write else ()
            if is_used and _is(value, "numpy.ndarray.") and value.nbytes > _MOST_BYTES:
                value.flags.writeable = False
            elif (is_used and self._hides_changes(value)) or any(map(_is_sealed, parts)):
                barred = _Barred(f"this task used `{name}`, but {why}", value)
                for other in (each for each in (space, *self._spaces) if isinstance(each, dict)):
                    other.update({n: barred for n, each in other.items() if each is value})
        self._last = self._take()

    def _take(self) -> dict[int, int]:
        places = enumerate(self._places)
        self._too_large.clear()
        return {at: self._digest(it[name], used) for at, (name, it, used) in places if name in it}

    def _digest(self, root: Any, is_used: bool) -> int:
        most = _MOST_USED if is_used else _MOST
        walked = list(self._walk(root, most))
        sizes = (fact[0] for each, fact in walked if issubclass(type(each), _CONTAINERS))
        if is_used and (len(walked) == most or any(type(n) is int and n > most for n in sizes)):
            self._too_large.add(id(root))
        return hash(tuple(fact for _, fact in walked))

    def _walk(self, root: Any, most: int = _MOST) -> Iterator[tuple[Any, Any]]:
        """The objects that can be reached, each with what it shows."""
        return self._walk_on([root], most)

    def _walk_on(self, found: list[Any], most: int = _MOST) -> Iterator[tuple[Any, Any]]:
        seen = {id(found[0]), *self._owners}
        for value in itertools.islice(found, most) if id(found[0]) not in self._owners else ():
            try:
                fact, members = _look_into(value, most)
            except Exception:  # it is half made, or a proxy
                fact, members = None, []
            if others := [each for each in members if type(each) not in _SCALARS]:
                members = [each for each in members if type(each) in _SCALARS]
                new = {id(each): each for each in others if id(each) not in seen}
                seen.update(new)
                found += new.values()
            yield value, (fact, *members)


class _Barred:
    def __init__(self, complaint: str, value: Any) -> None:
        self.complaint, self.value = complaint, value  # which must not be finalised here

    def _refuse(self, *_: object) -> NoReturn:
        raise RuntimeError(self.complaint)

    def __getattr__(self, name: str) -> NoReturn:
        self._refuse()

    __call__ = __enter__ = __exit__ = __getitem__ = __setitem__ = __iter__ = __len__ = _refuse


def named(plugin: Any, hook: Any, worker: Any = None) -> tuple[dict[str, bool], list[Any]]:
    """What a hook and the functions that it names read, and where to look that up.

    Each name is true if they do more with it than release it.
    """
    names: dict[str, bool] = {}
    owners = worker, plugin, *type(plugin).__mro__
    spaces = [vars(each) for each in owners if hasattr(each, "__dict__")]
    found, seen = [getattr(hook, "__func__", hook)], set()
    for code in found:
        if id(code) in seen or not _may_gather(code):
            continue
        seen.add(id(code))
        space = vars(code) if isinstance(code, ModuleType) else code.__globals__
        spaces += [] if any(each is space for each in spaces) else [space]
        if isinstance(code, FunctionType):
            spaces.append(dict(zip(code.__code__.co_freevars, code.__closure__ or (), strict=True)))
            for name, is_used in _reads(code.__code__):
                names[name] = is_used or names.get(name, False)
        found += [each[name] for each in (*spaces, sys.modules) for name in names if name in each]
    return names, spaces


def _may_gather(code: Any) -> bool:
    if not issubclass(type(code), FunctionType | ModuleType):
        return False
    module = str(code.__name__ if isinstance(code, ModuleType) else code.__module__)
    package = module.partition(".")[0]
    is_known = package in sys.stdlib_module_names or package in LIBRARIES or package == "dask"
    return not (is_known or any(each.startswith(package + ".") for each in _NO_ROWS))


def _reads(code: CodeType) -> Iterator[tuple[str, bool]]:
    for step, after in itertools.pairwise(dis.get_instructions(code)):
        if isinstance(step.argval, CodeType):
            yield from _reads(step.argval)
        elif step.opname.startswith(("LOAD_", "IMPORT_")) and "FAST" not in step.opname:
            is_tested = after.opname.startswith(("POP_JUMP", "TO_BOOL"))
            if isinstance(step.argval, str):  # a constant may be for getattr
                is_used = not (is_tested or after.argval in _RELEASES or "CONST" in step.opname)
                yield step.argval, is_used


def _closing_reads(value: Any, calls: Iterable[str]) -> dict[str, bool]:
    """As `named`, of the attributes that these calls read to release it. "" is for its members."""
    kind = type(value)
    if not kind.__dictoffset__ or issubclass(kind, _CODE) or _holds_no_rows(kind):
        return {}
    reads: dict[str, bool] = {}
    names = [each for each in _RELEASES if each in calls]
    for name in names:
        for method in (vars(each).get(name) for each in kind.__mro__):
            if type(method) is FunctionType and _may_gather(method):
                code = method.__code__
                for part, is_used in _reads_of(code, code.co_varnames[: code.co_argcount][:1]):
                    reads[part] = is_used or reads.get(part, False)
                names += dict.fromkeys(each for each in code.co_names if each not in names)
                reads = dict.fromkeys(code.co_names, False) | reads
    return reads


def _reads_of(code: CodeType, owner: tuple[str, ...]) -> Iterator[tuple[str, bool]]:
    steps = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    for before, step, after, last in zip(steps, steps[1:], steps[2:], steps[3:], strict=False):
        local = step.argval[-1] if "FAST_LOAD_FAST" in step.opname else step.argval
        if isinstance(local, CodeType):
            yield from _reads_of(local, owner)
        elif ("LOAD_FAST" in step.opname or step.opname == "LOAD_DEREF") and local in owner:
            is_part = after.opname in ("LOAD_ATTR", "LOAD_METHOD")
            name, use = (after.argval, last) if is_part else ("", after)
            is_idle = use.opname.startswith(("POP_JUMP", "TO_BOOL", "LOAD_SUPER"))
            is_idle |= before.argval == "len" or use.argval in _RELEASES
            is_idle |= not is_part and use.opname in ("STORE_ATTR", "DELETE_ATTR")
            yield "" if name in ("items", "values") else name, not is_idle
            yield name, not is_idle


def _is_data(value: Any) -> bool:
    """An array or a container, unless it holds things that are to be released in turn."""
    if not issubclass(type(value), _CONTAINERS):
        return _is(value, "numpy.ndarray.")
    kinds = set(map(type, _look_into(value)[1])).difference(_CONTAINERS)
    return not any(hasattr(kind, name) for kind in kinds for name in _RELEASES if name != "clear")


def _look_into(value: Any, most: int = _MOST) -> tuple[Any, list[Any]]:
    """What it shows of itself, and its members."""
    kind = type(value)
    if kind in _SCALARS:
        return None, [value]
    if kind in _CONTAINERS:
        return len(value), gc.get_referents(value) if len(value) <= most else []
    if value is sys.modules.get("logging", kind) or _is(value, "logging.Logger."):
        handlers = (each() for each in sys.modules["logging"]._handlerList)
        idle = "logging.StreamHandler.", "logging.NullHandler."
        return None, [each for each in handlers if each and not _is(each, idle)]
    if issubclass(kind, _CODE) or kind is _Barred or _holds_no_rows(kind):
        return None, []
    if issubclass(kind, bytes | bytearray) or _is(value, ("numpy.ndarray.", "array.array.")):
        size = getattr(value, "nbytes", None) or len(value)
        content = value.tobytes() if hasattr(value, "tobytes") and size <= _MOST_BYTES else b""
        return (size, xxh3_64_intdigest(content)), []
    if _is(value, "pandas.core.generic.NDFrame."):  # reading fills its other members
        return value.shape, [each.values for each in value._mgr.blocks]
    if issubclass(kind, io.StringIO | io.BytesIO) or _is(value, "pyarrow.lib.BufferOutputStream."):
        return value.closed or value.tell(), []
    if _is(value, "sqlite3.Connection."):
        return _unsaved_changes(value), []
    if _is(value, "concurrent.futures.thread.ThreadPoolExecutor."):
        return _has_work(value), []
    if kind is queue.SimpleQueue:
        return value.qsize(), []
    if base := next((each for each in _CONTAINERS if issubclass(kind, each)), None):
        size = base.__len__(value)
        return size, gc.get_referents(value) if size <= most else []
    if not kind.__dictoffset__:
        return kind, gc.get_referents(value)
    state = object.__getattribute__(value, "__dict__")
    members = [each for name, each in list(state.items()) if "cache" not in str(name).lower()]
    return kind, members + [each for each in gc.get_referents(value) if each is not state]


def _is_large(value: Any) -> bool:
    """Whether `_look_into` shows only its size."""
    if base := next((each for each in _CONTAINERS if issubclass(type(value), each)), None):
        return base.__len__(value) > _MOST
    return _is(value, "numpy.ndarray.") and value.nbytes > _MOST_BYTES


def _is_inert(value: Any) -> bool:
    if _is(value, "logging.Logger.") or value is sys.modules.get("logging", ""):
        return not _look_into(value)[1]
    is_plain = type(value) is str or _is_code(value) or _is(value, "logging.StreamHandler.")
    return is_plain or _holds_no_rows(type(value))


def _is_code(value: Any) -> bool:
    return issubclass(type(value), (*_CODE, MethodType)) or (callable(value) and _is_native(value))


def _has_work(pool: Any) -> bool:
    with current_frames() as frames:
        tops = filter(None, (frames.get(each.ident) for each in list(pool._threads)))
        stacks = [frame for top in tops for frame, _ in traceback.walk_stack(top)]
    items = (it.f_locals.get("self") for it in stacks if it.f_code.co_qualname == "_WorkItem.run")
    return pool._work_queue.qsize() > 0 or any(each and not each.future.done() for each in items)


def _unsaved_changes(database: Any) -> int:
    try:
        is_in_memory = not database.execute("pragma database_list").fetchone()[2]
        return int(database.total_changes if is_in_memory else database.in_transaction)
    except Exception:  # it is closed, or another thread's
        return 0


def _is_sealed(value: Any) -> bool:
    """Whether a library keeps its state in native code."""
    kind = type(value)
    is_pythons = kind.__module__.partition(".")[0] in sys.stdlib_module_names
    is_seen = _is(value, ("numpy.", "pandas.", "pyarrow.")) or _holds_no_rows(kind)
    return _is_native(value) and not (is_pythons or is_seen or callable(value))


def _is_native(value: Any) -> bool:
    return not (type(value).__dictoffset__ or hasattr(type(value), "__slots__"))


def _is(value: Any, names: str | tuple[str, ...]) -> bool:
    return _descends(type(value), names)  # type: ignore[arg-type]


def _holds_no_rows(kind: type) -> bool:
    """A user's subclass of a library's class may."""
    is_file_system = _descends(kind, ("fsspec.spec.AbstractFileSystem.", "pyarrow._fs."))
    return is_file_system or _name(kind).startswith(_NO_ROWS)


@functools.lru_cache(4096)
def _descends(kind: type, names: str | tuple[str, ...]) -> bool:
    return any(_name(each).startswith(names) for each in kind.__mro__)


def _name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__name__}."
