"""Lets go of a result without letting its finalisers delete what later tasks need.

The result is dropped for real, once it has been pickled, under an audit hook. That sees a removal
through any Python code, and stops the finaliser before it. A copy of such a result then stays in
this process, and the finaliser is called again when that is released. See journal/live-objects.md.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import gc
import io
import os
import sys
import threading
import warnings
import weakref
from collections.abc import Callable, Collection, Iterator
from types import FrameType, FunctionType
from typing import Any, NamedTuple

from slackwater.serialization import Serialized, contents, deserialize, hdf5, loans, serialize
from slackwater.system.collector import collector_paused

# Audit events. With the first kind, the first argument is the path that would be gone.
_REMOVALS = frozenset({"os.remove", "os.rmdir", "os.rename", "os.truncate", "shutil.rmtree"})
_REPEATS: dict[str, Callable[[str], object]] = {
    "os.remove": os.remove,
    "os.rmdir": os.rmdir,
    "shutil.rmtree": lambda path: sys.modules["shutil"].rmtree(path),
}
_OUT_OF_SIGHT = frozenset(
    {"subprocess.Popen", "os.system", "os.posix_spawn", "os.fork", "os.kill", "os.killpg"}
    | {"socket.connect", "http.client.send", "sqlite3.connect"}
)
# Functions that use a connection which is open already, and so raise no audit event.
_REQUESTS = frozenset({"sendall", "execute", "executescript", "call_soon_threadsafe"})
_FINALIZE: Any = weakref.finalize

_first_of_task = 0  # the index of the running task's first `weakref.finalize`


class _Stopped(BaseException):
    """Not an Exception, which finalisers often ignore."""


class _Call(NamedTuple):
    """A finaliser that was stopped."""

    again: Callable[[], object]
    event: str = ""
    path: str | None = None  # that it was about to remove, if that is known


class _Watch:
    """Stops the finalisers that would destroy something, in the thread that made it."""

    current: _Watch | None = None

    def __init__(self) -> None:
        self.stopped: list[_Call] = []
        self._thread, self._made = threading.get_ident(), set[str]()
        self._frame: FrameType | None = None  # of the last one

    def drop(self, holder: list[Any], collects: bool = False) -> None:
        _listen()
        report, profile = sys.unraisablehook, sys.getprofile()

        def finaliser_raised(said: Any) -> None:
            if said.exc_type is not _Stopped:
                report(said)
            if threading.get_ident() == self._thread:
                sys.setprofile(self._see)  # which raising has unset

        _Watch.current, sys.unraisablehook = self, finaliser_raised
        try:
            with warnings.catch_warnings(), collector_paused():
                warnings.filterwarnings("ignore", "coroutine .* was never awaited")
                sys.setprofile(self._see)
                holder.clear()
                if collects:
                    gc.collect()
        finally:
            sys.setprofile(profile if callable(profile) else None)
            _Watch.current, sys.unraisablehook, self._frame = None, report, None

    def _see(self, frame: FrameType, event: str, function: Any) -> None:
        name = frame.f_code.co_name if event == "call" else event == "c_call" and function.__name__
        if name in _REQUESTS:
            self._stop()

    def hear(self, event: str, arguments: tuple[Any, ...]) -> None:
        if threading.get_ident() != self._thread:
            return
        loans.guard(event, arguments)  # what an argument's copy must not remove is not put off
        if event in _OUT_OF_SIGHT:
            self._stop()
        elif event in loans.CREATIONS:
            if (path := _path(arguments[0])) and not os.path.lexists(path):
                self._made.add(path)
        elif event in _REMOVALS:
            is_in_open_folder = event != "os.truncate" and arguments[-1] not in (None, -1)
            path = None if is_in_open_folder else _path(arguments[0])
            if path is None or (path not in self._made and os.path.lexists(path)):
                self._stop(event, path)

    def _stop(self, event: str = "", path: str | None = None) -> None:
        """The finaliser is the outermost call within `drop`."""
        frame = sys._getframe()
        while frame.f_back and frame.f_back.f_code is not _Watch.drop.__code__:
            frame = frame.f_back
        if frame is not self._frame:  # or else it has tried again, as in a `finally` block
            self._frame = frame
            self.stopped.append(_Call(_same_call(frame), event, path))
        raise _Stopped


@functools.cache
def _listen() -> None:
    """Only once it is needed, as a hook can't be removed, and costs each `id` call 0.1 µs."""

    def hook(event: str, arguments: tuple[Any, ...]) -> None:
        if _Watch.current is not None:
            _Watch.current.hear(event, arguments)

    sys.addaudithook(hook)


def _path(named: Any) -> str | None:
    return os.path.abspath(os.fsdecode(named)) if not isinstance(named, int) else None


def _same_call(frame: FrameType) -> Callable[[], object]:
    """It refers to the object of a `__del__`, which so lives on."""
    names, code = frame.f_locals, frame.f_code
    if code is _FINALIZE.__call__.__code__:
        info = names["info"]
        return functools.partial(info.func, *info.args, **(info.kwargs or {}))
    owner = names.get(code.co_varnames[0]) if code.co_varnames else None
    return getattr(owner, "__del__", tuple)


class _Debt:
    """Calls the finalisers that were stopped once it is dropped, unless a copy's has done that."""

    def __init__(self, watch: _Watch) -> None:
        self._stopped = watch.stopped

    def __del__(self) -> None:
        for again, event, path in self._stopped:
            with contextlib.suppress(Exception):
                if path is None or os.path.lexists(path):
                    again()
                if path and event in _REPEATS:  # it may have noted that it had run
                    _REPEATS[event](path)


def begin_task() -> None:
    global _first_of_task
    _first_of_task = next(_FINALIZE._index_iter)


def let_go(holder: list[Any], stored: Serialized, taken: list[Any]) -> list[Any]:
    """Drops the result that is alone in `holder`. Gives nothing if its `stored` bytes will do.

    Otherwise it gives a list to keep, whose last item is to stand for the result.
    `taken` are the task's inputs that stay in this process.
    """
    kinds = stored.kinds
    if any(map(hdf5.is_handle, kinds)):  # only the original can read a file once it is deleted
        return holder
    if io.TextIOWrapper in kinds and any(map(_is_updated, _objects(holder, {io.TextIOWrapper}))):
        return holder  # its copy is a StringIO, which would swallow what is written
    mortal = {kind for kind in kinds if loans.has_del(kind)}
    mortal.update(kind for _, kind in _since(0 if taken else _first_of_task) if kind in kinds)
    if not (mortal or any(map(_may_hide_one, kinds))):
        return []
    if any(kind not in mortal for _, kind in _since(_first_of_task)):
        gc.collect()  # those that the task left as garbage are not the result's
    new = [finaliser for finaliser, _ in _since(_first_of_task)]
    owners = _objects(holder, mortal) if mortal else []
    if owners and taken and not set(map(id, owners)).isdisjoint(map(id, contents.within(taken))):
        return holder  # it passes on what an input owns
    references, paths = list(map(_weakly, owners)), loans.named_paths(owners)
    filled = set(
        filter(_is_filled, paths)
    )  # what native code removes can only be missed afterwards
    del owners
    (watch := _Watch()).drop(holder)
    if alive := _alive(references, new):  # in a cycle, perhaps
        gc.collect()  # other garbage is not the result's
        watch.drop(alive, collects=True)
    # What a global still holds has not been finalised, but each task's copy of it would be.
    held = [] if watch.stopped else [e for e in _alive(references, []) if hasattr(e, "__del__")]
    trial = _Watch()
    if held or (None in references and not watch.stopped):
        trial.drop([_copy(stored)], collects=True)
    lost = [path for path in paths if not os.path.lexists(path)]
    lost += [f"the files in {path}" for path in filled if not _is_filled(path)]
    if lost:
        names = " or ".join(sorted(kind.__name__ for kind in mortal))
        raise RuntimeError(
            f"the finaliser of its {names} deleted {lost[0]}, in native code, once that had been "
            "pickled. Delete it with os or shutil, or return the path and let a later task do so"
        )
    if not (watch.stopped or trial.stopped):
        return []
    copy, debt = _copy(stored), _Debt(watch)
    heirs = _objects(copy, mortal) or [copy]
    for heir in heirs:  # a task may pass it on
        _tie(debt, heir)
    for each in held:  # whose files the copy must not delete
        _tie(heirs, each)
    return [debt, held, copy]


def disarm(copy: Any) -> None:
    """Sees that the `__del__` methods in a copy of a result that stays are never called."""
    objects = _objects(copy, set(filter(loans.may_own, serialize(copy).kinds)))
    loans.fetched.get([]).extend(each for each in objects if not contents.has_name(each))
    for each in objects:
        if loans.has_del(type(each)) and gc.is_tracked(each):  # sets what `gc.is_finalized` reads
            ctypes.c_size_t.from_address(id(each) - ctypes.sizeof(ctypes.c_size_t)).value |= 1


def _is_filled(path: str) -> bool:
    with contextlib.suppress(OSError), os.scandir(path) as entries:
        return next(entries, None) is not None
    return False


def _since(index: int) -> Iterator[tuple[Any, type]]:
    """The pending `weakref.finalize` objects from that one on, with the types that they watch."""
    for finaliser in reversed(list(registry := _FINALIZE._registry)):
        if (info := registry.get(finaliser)) is not None:
            if info.index < index:
                return
            yield finaliser, type(info.weakref())


def _may_hide_one(kind: type) -> bool:
    """It may leave something that has a finaliser out of its pickle."""
    hooks = (getattr(kind, name) for name in ("__getstate__", "__reduce__", "__reduce_ex__"))
    is_standard = str(kind.__module__).partition(".")[0] in sys.stdlib_module_names
    return not is_standard and loans.may_own(kind) and FunctionType in map(type, hooks)


def _is_updated(file: io.TextIOWrapper) -> bool:
    return not file.closed and file.readable() and file.writable()


def _objects(value: Any, kinds: Collection[type]) -> list[Any]:
    """Those of these types in its pickle."""
    found: dict[int, Any] = {}

    def note(each: Any) -> Any:
        if type(each) in kinds:
            found[id(each)] = each
        return NotImplemented

    serialize(value, first=note)
    objects = list(found.values())
    found.clear()
    return objects


def _weakly(value: Any) -> weakref.ref[Any] | None:
    return weakref.ref(value) if type(value).__weakrefoffset__ else None


def _alive(references: list[weakref.ref[Any] | None], finalisers: list[Any]) -> list[Any]:
    objects = [reference() for reference in references if reference is not None]
    objects += [pending[0] for each in finalisers if (pending := each.peek())]
    return [each for each in objects if each is not None]


def _copy(stored: Serialized) -> Any:
    return deserialize(memoryview(bytearray().join(stored.parts)))


def _tie(value: Any, owner: Any) -> None:
    """Keeps the value alive while the owner is."""
    if type(owner).__weakrefoffset__:
        weakref.finalize(owner, id, value).atexit = False
