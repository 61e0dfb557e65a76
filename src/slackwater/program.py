"""What a task's payload means, and how a task process runs it. Nothing here imports Dask.

A payload is a pickled list of steps: (name, input positions, expression), and then perhaps whether
the step only reads, whether pandas may use numexpr, and in which way the task stores
views. An expression is a number, string, slice or None, which stands for itself, or a tuple that
starts with an operation. Expressions are immutable, so running a step again starts from the same
arguments.

A payload may instead be a pickled tuple: a *template*, and then a *row* of values. The template is
the compressed pickle of such a list, with a persistent ID in the place of each value in turn.
"""

from __future__ import annotations

import contextlib
import functools
import io
import itertools
import pickle
import sys
import zlib
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextvars import ContextVar
from types import BuiltinFunctionType, CoroutineType
from typing import TYPE_CHECKING, Any

from slackwater.serialization import Bundle, Packed, class_data, classes, deserialize, enums, views
from slackwater.serialization.values import buffer_spans, pickle_bytes
from slackwater.system.arithmetic import use_numexpr
from slackwater.system.laps import Laps

if TYPE_CHECKING:
    from slackwater.system.folding import Folded

Expression = Any

INPUT = 0  # position: one of the task's inputs or, in a subgraph, one of its own values
CARRIED = 1  # the previous step's result
CACHED = 2  # serialised bytes: a function or subgraph, loaded once if it can hold no state
FRESH = 3  # serialised bytes: anything else, loaded for each use
CALL = 4  # keyword names, function, positional arguments..., keyword values...
LIST = 5  # items...
SUBGRAPH = 6  # body, arguments...; a body is a list of (position, expression, positions to free)
CONSTANT = 7  # a tuple of immutable values
INDIRECT = 8  # an expression that gives the expression, when that is too large for a payload
UNPACKED = 9  # packs, length, expression: those inputs are lists of so many of the expression's
AFTER = 10  # expression, expression: the second's value
DEFLATED = 11  # compressed, serialised bytes: a subgraph's body that many tasks have, loaded once

CACHED_PICKLES = 256
FOLD_AFTER = 16  # loads of one pickle, which together take about as long as folding it

in_coroutine = ContextVar("in_coroutine", default=False)  # a task's own, whose client awaits
latest_step = ""  # its name
laps = Laps()
_cached: dict[bytes, Any] = {}
_folded: dict[bytes, Folded | int] = {}  # or how often it has been loaded so far
# By this task. Two loads share no constant, since that could show in the bytes of its result.
_loaded: set[Folded] = set()
_added_attributes: list[tuple[type, str]] = []
until_unloaded: list[Callable[[], object]] = []  # see `unload`


def _load_fresh(data: bytes) -> Any:
    known = _folded.get(data, 0)
    if not isinstance(known, int):
        if not known.is_current():
            del _folded[data]
        elif known not in _loaded:
            _loaded.add(known)
            return classes.loaded(known.load)
    elif known <= FOLD_AFTER:
        _remember(_folded, data, known + 1)
        if known == FOLD_AFTER and not buffer_spans(view := memoryview(data)):
            from slackwater.system.folding import Folded  # few processes need it

            with contextlib.suppress(Exception):  # a real fault shows in the load below
                _folded[data] = Folded(data[-pickle_bytes(view) :])
    return deserialize(memoryview(bytearray(data)))


def _load_cached(data: bytes) -> Any:
    """A function that was pickled by value brings its globals, closure and defaults with it.

    A call may change those, so they are made again for each use.
    """
    if (value := _cached.get(data)) is None:
        is_new, value = data not in _folded, _load_fresh(data)
        if is_new and (type(value) is list or is_importable(value)):  # a body is never changed
            _remember(_cached, data, value)
            _folded.pop(data, None)
    return value


def _load_body(data: bytes) -> Any:
    if (body := _cached.get(data)) is None:
        _remember(_cached, data, body := deserialize(memoryview(bytearray(zlib.decompress(data)))))
    return body


def _remember(cache: dict[bytes, Any], data: bytes, value: Any) -> None:
    cache[data] = value
    if len(cache) > CACHED_PICKLES:
        del cache[next(iter(cache))]


def is_importable(function: Any) -> bool:
    found = sys.modules.get(function.__module__)
    for name in function.__qualname__.split("."):
        found = getattr(found, name, None)
    return found is function or isinstance(function, BuiltinFunctionType)


def _call(function: Callable[..., Any], arguments: list[Any], keywords: dict[str, Any]) -> Any:
    """Notes the attributes that a call adds to classes that were pickled by value.

    cloudpickle keeps one class for all the pickles of it, so that `isinstance` works, and each
    load overwrites only the attributes that it brings.
    """
    class_data.begin_code()
    kinds = pickled_classes()
    before = [(kind, set(vars(kind))) for kind in kinds] if kinds else ()
    try:
        result = function(*arguments, **keywords)
        return _awaited(result) if type(result) is CoroutineType else result
    finally:
        for kind, names in before:
            _added_attributes.extend((kind, name) for name in vars(kind).keys() - names)


def _awaited(coroutine: Any) -> Any:
    import asyncio  # few processes need it

    token = in_coroutine.set(True)
    try:
        return asyncio.run(coroutine)
    finally:
        in_coroutine.reset(token)


def keep_class_attributes() -> None:
    """Lets what the latest task added to classes live on, as set-up should."""
    _added_attributes.clear()
    for kind in pickled_classes():
        enums.keep_attributes(kind)


def pickled_classes() -> list[type]:
    """The classes that came to this process by value."""
    module = sys.modules.get("cloudpickle.cloudpickle")
    tracked = getattr(module, "_DYNAMIC_CLASS_TRACKER_BY_CLASS", None)
    return [kind for kind in tracked if isinstance(kind, type)] if tracked else []


class Step:
    """One of the user's tasks."""

    __slots__ = ("_expression", "inputs", "keeps_views", "name", "numexpr", "only_reads")

    def __init__(
        self,
        name: str,
        inputs: Sequence[int],
        expression: Expression,
        only_reads: bool = False,
        numexpr: bool = False,
        keeps_views: int = 0,
    ) -> None:
        self.name = name
        self.inputs = inputs  # positions in TaskSpec.deps
        self.only_reads = only_reads  # it never changes an input, or hands on a view of one
        self.numexpr = numexpr
        self.keeps_views = keeps_views  # one of the ways in `views`; only the first step says so
        self._expression = expression

    def function(self) -> Any:
        """That which it calls last, if that is one that can be imported. Otherwise None."""
        call = self._expression
        is_call = type(call) is tuple and call[0] == CALL and call[2][0] == CACHED
        return _load_cached(call[2][1]) if is_call else None

    def run(self, carried: Any, values: Mapping[int, Any]) -> Any:
        """`carried` is the previous step's result, and `values` has those of `inputs`."""
        global latest_step
        latest_step = self.name
        laps.begin(self.name)
        use_numexpr(self.numexpr)
        return evaluate(self._expression, carried, values)

    def evaluate(self, carried: Any, values: Mapping[int, Any]) -> Any:
        """As `run`, but beside another task's step, which stays the process's current one."""
        return evaluate(self._expression, carried, values)


class _Filling(pickle.Unpickler):
    def __init__(self, template: bytes, row: Iterable[Any]) -> None:
        if (pickled := _cached.get(template)) is None:
            _remember(_cached, template, pickled := zlib.decompress(template))
        super().__init__(io.BytesIO(pickled))
        self._row = iter(row)

    def persistent_load(self, _: Any) -> Any:
        return next(self._row)


def steps_in(payload: bytes) -> Any:
    loaded = pickle.loads(payload)
    return _Filling(loaded[0], loaded[1:]).load() if type(loaded) is tuple else loaded


def load(payload: bytes) -> list[Step]:
    """Begins a task, but runs none of its code: a step reports a missing module itself."""
    while _added_attributes:
        kind, name = _added_attributes.pop()
        if name in vars(kind):
            type.__delattr__(kind, name)
    if until_unloaded:
        unload()
    _loaded.clear()
    steps = list(itertools.starmap(Step, steps_in(payload)))
    if steps and (way := steps[0].keeps_views) < views.TODAYS_WAY:
        for switch in views.FORMER_WAYS[way:]:
            switch.set(True)
            until_unloaded.append(functools.partial(switch.set, False))
    return steps


def unload() -> None:
    """Undoes what the latest payload arranged as it was loaded. Only a release's do that."""
    while until_unloaded:
        until_unloaded.pop()()


def forget_functions() -> None:
    """Empties the cache, to free its memory or because a module has been replaced."""
    _cached.clear()
    _folded.clear()
    _loaded.clear()


def split(whole: Any, select: Callable[..., Any], selections: Sequence[Sequence[Any]]) -> Bundle:
    return Bundle([select(whole, *arguments) for arguments in selections])


def open_piece(bundle: Sequence[Packed], position: int) -> Any:
    return deserialize(bundle[position].parts[0], copy=True)


def _evaluate_each(parts: Expression, carried: Any, values: Mapping[int, Any]) -> list[Any]:
    found = []
    for part in parts:
        if type(part) is tuple:
            part = values[part[1]] if part[0] == INPUT else evaluate(part, carried, values)
        found.append(part)
    return found


def evaluate(expression: Expression, carried: Any, values: Mapping[int, Any]) -> Any:
    if type(expression) is not tuple:
        return expression
    operation = expression[0]
    if operation == INPUT:
        return values[expression[1]]
    if operation == CACHED:
        return _load_cached(expression[1])
    if operation == CALL:
        function = evaluate(expression[2], carried, values)
        arguments = _evaluate_each(expression[3:], carried, values)
        if names := expression[1]:
            keywords = dict(zip(names, arguments[-len(names) :], strict=True))
            return _call(function, arguments[: -len(names)], keywords)
        return _call(function, arguments, {})
    if operation == CARRIED:
        return carried
    if operation == CONSTANT:
        return expression[1]
    if operation == FRESH:
        return _load_fresh(expression[1])
    if operation == DEFLATED:
        return _load_body(expression[1])
    if operation == UNPACKED:
        packs = (enumerate(values[at], at * expression[2]) for at in expression[1])
        return evaluate(expression[3], carried, dict(itertools.chain.from_iterable(packs)))
    parts = _evaluate_each(expression[1:], carried, values)
    if operation == LIST:
        return parts
    if operation == AFTER:
        return parts[1]
    if operation == INDIRECT:
        return evaluate(parts[0], carried, values)
    body = parts[0]
    frame = dict(enumerate(parts[1:]))
    del parts
    for position, inner, finished in body:
        frame[position] = evaluate(inner, None, frame)
        for unneeded in finished:
            del frame[unneeded]
    return frame[position]
