"""Keeps the copies of an argument from deleting its files, which are the original's to delete.

An object that has a `__del__` is sent as a loan. An audit hook stops a copy's `__del__` before it
removes a file that the copy did not make, or makes a request that the original will make too.
See journal/live-objects.md.
"""

from __future__ import annotations

import dis
import functools
import gc
import itertools
import os
import sys
import weakref
from collections.abc import Callable, Collection
from contextvars import ContextVar
from pathlib import PurePath
from types import CodeType, FrameType
from typing import Any, NamedTuple

from slackwater.serialization import class_data, contents, remainders
from slackwater.serialization.canonical import Call
from slackwater.serialization.values import Serialized, serialize
from slackwater.system.imports import after_import
from slackwater.system.sources import away

Write = Callable[..., Serialized]

MOST_SEARCHED = 10_000  # of the objects in a value, for paths
LONGEST_PATH = 4096

_OWN_NOTHING = frozenset({"numpy", "pandas", "pyarrow", "slackwater", "_io"})
# Audit events.
CREATIONS = frozenset({"open", "os.mkdir"})
_REMOVALS = frozenset({"os.remove", "os.rmdir", "shutil.rmtree"})
_PROGRAMS = frozenset({"subprocess.Popen", "os.system"})
_FSSPEC = "slackwater.fsspec"  # its requests are made by another thread
_REQUESTS = frozenset({"socket.connect", "http.client.send", "sqlite3.connect", _FSSPEC})
_EVENTS = CREATIONS | _REMOVALS | _PROGRAMS | _REQUESTS
_CUT_SHORT = (
    "{}.__del__ was stopped before it removed {}, in a task's copy of an argument. The rest of it "
    "did not run, so what it would save is lost. Save and clean up in the task, as with `with`"
)


class _Refused(BaseException):
    """Not an Exception, which finalisers often ignore."""


class _Loan(NamedTuple):
    code: CodeType  # of its `__del__`
    paths: set[str]  # that it held as it was loaded
    digest: bytes | None  # of it then
    made: set[str]  # by its `__del__`
    reference: Any
    task: int | None  # that loaded it


# While a client loads a result: the copies in it whose files last only while the result is held.
fetched: ContextVar[list[Any]] = ContextVar("fetched")
unsaved: list[str] = []  # why the running task must fail
_copies: dict[int, _Loan] = {}  # by their ids
_collected: list[int] | None = None  # while the collector runs


def may_own(kind: type) -> bool:
    return str(kind.__module__).partition(".")[0] not in _OWN_NOTHING


def has_del(kind: type) -> bool:
    return hasattr(kind, "__del__") and may_own(kind)


@away
def named_paths(owners: Collection[Any]) -> set[str]:
    """Those that they or their `__del__` methods hold, and that exist."""
    roots = [[getattr(type(each), "__del__", None), each] for each in owners]
    parts = itertools.islice(contents.within(roots), MOST_SEARCHED)
    texts = {os.fsdecode(each) for each in parts if _may_be_path(each)}
    return {os.path.abspath(text) for text in texts if os.path.lexists(text)}


def _may_be_path(value: Any) -> bool:
    return isinstance(value, PurePath) or (
        type(value) in (str, bytes) and len(value) < LONGEST_PATH
    )


def lend(value: Any, data: Serialized, owners: list[Any], write: Write = serialize) -> Serialized:
    """What to send for an argument that `write` serialises as `data`.

    Adds to `owners` the objects in it that must stay alive, or their files would go.
    """
    if not (kinds := {each for each in data.kinds if has_del(each) or each is weakref.finalize}):
        return data
    data, found = _as_loan(value, lambda each: type(each) in kinds, write)
    pending = [each.peek() if type(each) is weakref.finalize else [each] for each in found]
    owners += [each[0] for each in pending if each and named_paths(each[:1])]
    return data


def pass_on(value: Any, data: Serialized) -> Serialized:
    """What to store for a result, which may hold a loan."""
    if not (_copies and any(map(has_del, data.kinds))):
        return data
    loan, found = _as_loan(value, lambda each: _loan_of(each) is not None)
    loan.meaning = data.meaning
    return loan if found else data


def _as_loan(
    value: Any, is_lent: Callable[[Any], bool], write: Write = serialize
) -> tuple[Serialized, list[Any]]:
    found: dict[int, Any] = {}
    numbered: dict[int, Any] = {}  # is pickled after the value, and so is full by then

    def note(each: Any) -> Any:
        if is_lent(each) and id(each) not in found:
            found[id(each)] = numbered[len(numbered)] = each
        return NotImplemented

    data, lent = write(Call(borrow, (value, numbered)), first=note), list(found.values())
    found.clear()  # a pickler may be in a cycle
    numbered.clear()
    return data, lent


def borrow(value: Any, copies: dict[int, Any]) -> Any:
    """Stored values name this function."""
    for each in copies.values():
        if (code := _code_of(each)) and ((paths := named_paths([each])) or class_data.task):
            _listen()
            fetched.get([]).extend([each] if paths else [])
            forget = functools.partial(_forget, id(each))
            reference = weakref.ref(each, forget) if type(each).__weakrefoffset__ else None
            _copies[id(each)] = _Loan(
                code, paths, _state_of(each), set(), reference, class_data.task
            )
    return value


def _state_of(value: Any) -> bytes | None:
    """Its own way of being pickled might leave out rows to save. Its class may hold some too."""
    shared = class_data.parts_of(type(value)).values
    return contents.digest([object.__getstate__(value), shared])


def _code_of(value: Any) -> CodeType | None:
    return getattr(getattr(type(value), "__del__", None), "__code__", None)


def _loan_of(value: Any) -> _Loan | None:
    loan = _copies.get(id(value))
    return loan if loan and loan.code == _code_of(value) else None


def _forget(copy: int, _: object) -> None:
    """The collector calls this before a `__del__`, and anything else afterwards."""
    if _collected is None:
        _copies.pop(copy, None)
    else:
        _collected.append(copy)


def _note_collection(phase: str, _: object) -> None:
    global _collected
    for copy in _collected or ():
        if (loan := _copies.get(copy)) and loan.reference and loan.reference() is None:
            del _copies[copy]
    _collected = [] if phase == "start" else None


@functools.cache
def _listen() -> None:
    """Only once it is needed, as an audit hook can't be removed."""
    report = sys.unraisablehook
    sys.unraisablehook = lambda said: None if said.exc_type is _Refused else report(said)
    gc.callbacks.append(_note_collection)
    sys.addaudithook(guard)
    after_import("fsspec.asyn", _announce_requests, needed_by="fsspec")


def _announce_requests(module: Any) -> None:
    sync = module.sync

    @functools.wraps(sync)
    def announce(*args: Any, **kwargs: Any) -> Any:
        guard(_FSSPEC, ())
        return sync(*args, **kwargs)

    module.sync = announce


def guard(event: str, arguments: tuple[Any, ...]) -> None:
    if event not in _EVENTS or not _copies or not (found := _dying(sys._getframe())):
        return
    copy, loan = found
    if event in _PROGRAMS | _REQUESTS:  # a copy that has changed may have something to save
        is_refused = loan.digest is not None and loan.digest == _state_of(copy)
        is_refused |= event in _PROGRAMS and any(each in str(arguments[:2]) for each in loan.paths)
    elif isinstance(arguments[0], int):
        return
    elif event in CREATIONS:
        if not os.path.lexists(arguments[0]):
            loan.made.add(os.path.abspath(os.fsdecode(arguments[0])))
        return
    else:
        folder = arguments[-1]
        start = "" if folder in (None, -1) else os.readlink(f"/proc/self/fd/{folder}")
        path = PurePath(os.path.abspath(os.path.join(start, os.fsdecode(arguments[0]))))
        own = {*loan.made, *named_paths([copy]) - loan.paths}
        own.update([*map(os.path.realpath, own)])
        known = (each for each in map(str, (path, *path.parents)) if each in own | loan.paths)
        is_refused = os.path.lexists(path) and next(known, None) not in own
        if is_refused and loan.task and loan.digest != _state_of(copy):
            is_refused = _stops_changed(copy, loan, path)
    if is_refused:
        if loan.reference is None:  # nothing else will tell of its end
            del _copies[id(copy)]
        raise _Refused


def _stops_changed(copy: Any, loan: _Loan, path: PurePath) -> bool:
    """One that may go on to save is stopped only while its task is there to fail."""
    message = _CUT_SHORT.format(type(copy).__name__, path)
    if remainders.may_save(sys._getframe(), loan.code, copy):
        if loan.task != class_data.task:
            return False
        unsaved.append(message)
    print(message, file=sys.stderr)
    return True


def _dying(frame: FrameType | None) -> tuple[Any, _Loan] | None:
    """The copy whose `__del__` is running."""
    finalisers = {each.code for each in list(_copies.values())}
    while frame is not None:
        code, caller = frame.f_code, frame.f_back
        if code in finalisers and code.co_argcount:
            copy = frame.f_locals.get(code.co_varnames[0])
            if (loan := _loan_of(copy)) and not (caller and _calls(caller, type(copy))):
                return copy, loan
        frame = caller
    return None


def _calls(caller: FrameType, kind: Any) -> bool:
    """Whether it calls the function that is the class's `__del__` by another name."""
    code = caller.f_code
    attributes = (each for base in kind.__mro__ for each in vars(base).items())
    names = {name for name, each in attributes if each is kind.__del__}
    is_indirect = code.co_code[caller.f_lasti] == dis.opmap["CALL_FUNCTION_EX"]
    return (is_indirect and len(names) > 1) or not names.isdisjoint(code.co_names)
