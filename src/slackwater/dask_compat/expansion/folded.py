"""Keeps a layer as one task, with a column wherever its partitions differ.

In a *folded* layer `Each` takes the place of the partition's number: in the key, in the keys of
inputs, and as an argument. So `{(name, at): Task((name, at), f, TaskRef((other, at)))}` is one
task if `at` is a number, and a whole layer if it is an `Each`. The same code builds both.
See journal/folded-layers.md.
"""

from __future__ import annotations

from abc import abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cached_property
from itertools import islice, repeat
from typing import Any, NoReturn

import numpy as np
from dask.task_spec import Alias, Task, TaskRef
from numpy.typing import NDArray

from slackwater.dask_compat import native
from slackwater.exchange.declaring import Meeting

Graph = dict[Any, Any]

LEAST_FOLDED = 16  # tasks: fewer are made sooner than their columns
MADE_AT_ONCE = 1 << 12  # tasks, after which other threads get the interpreter

_folding: ContextVar[tuple[Any, ...]] = ContextVar("folding", default=())


class Each:
    """A value for each task of a layer. It is data, and never a task or a reference.

    It must be a direct argument, or an item of a key. Whatever would need one value raises.
    A value is loaded by itself, so it may share no part that can change with another argument.
    """

    __slots__ = ("values",)

    def __init__(self, values: Sequence[Any] | NDArray[np.integer]) -> None:
        is_array = isinstance(values, np.ndarray)  # whose items would be numpy's numbers
        self.values: Any = np.ascontiguousarray(values, np.int64).data if is_array else values

    def numbers(self) -> NDArray[np.int64]:
        if type(span := self.values) is range:
            return np.arange(span.start, span.stop, span.step)
        return np.asarray(self.values, np.int64)

    def __add__(self, other: int) -> Each:
        return Each(self.numbers() + other) if other else self

    def __mul__(self, other: int) -> Each:
        return Each(self.numbers() * other)

    def __floordiv__(self, other: int) -> Each:
        return Each(self.numbers() // other)

    def __mod__(self, other: int) -> Each:
        return Each(self.numbers() % other)

    def __eq__(self, other: object) -> bool:
        """Two layers of one length number their tasks alike."""
        is_range = type(other) is Each and type(self.values) is range
        return self is other or (is_range and self.values == other.values)  # type: ignore[attr-defined]

    def __hash__(self) -> int:
        return hash(self.values) if type(self.values) is range else id(self)

    def __repr__(self) -> str:
        return f"Each({len(self.values)})"

    def __bool__(self) -> NoReturn:
        raise TypeError("a layer's column was used as one value")

    def __reduce__(self) -> NoReturn:
        raise TypeError("a layer's column is inside another object")


class Computed(Sequence[Any]):
    """A column whose values take no memory: each is a function of that row of other columns."""

    def __init__(self, function: Callable[[tuple[Any, ...]], Any], key: Any, count: int) -> None:
        self.function, self.key, self._count = function, key, count

    def __len__(self) -> int:
        return self._count

    def __getitem__(self, row: Any) -> Any:
        return self.function(key_at(self.key, row))

    def __iter__(self) -> Iterator[Any]:
        return map(self.__getitem__, range(self._count))


class Unfolding(Mapping[Any, Any]):
    """Folded layers as a part of a collection. Their tasks are made only if Dask reads them."""

    @abstractmethod
    def folded(self) -> Graph:
        """A new dict of its own tasks and its layers."""

    @cached_property
    def unfolded(self) -> Graph:
        return unfolded(graph := self.folded(), take_layers(graph))

    def __iter__(self) -> Iterator[Any]:
        return iter(self.unfolded)

    def __getitem__(self, key: Any) -> Any:
        return self.unfolded[key]

    def copy(self) -> Graph:
        return dict(self.unfolded)


@contextmanager
def folding(*exprs: Any) -> Iterator[None]:
    """The graphs of these very expressions may be left folded. Dask can't read such a graph."""
    token = _folding.set(exprs)
    try:
        yield
    finally:
        _folding.reset(token)


def stays_folded(expr: Any = None) -> bool:
    """Of an expression's graph, or of whichever is being made."""
    return any(expr is None or each is expr for each in _folding.get())


def folds(count: int) -> bool:
    return count >= LEAST_FOLDED


def each_of(count: int) -> Sequence[Any]:
    """As `range(count)`, in a loop that builds a layer and never branches on the number."""
    return [Each(range(count))] if folds(count) else range(count)


def item(values: Sequence[Any], at: Any) -> Any:
    """`values[at]`."""
    if type(at) is not Each:
        return values[at]
    is_all = type(at.values) is range and at.values == range(len(values))
    if isinstance(values, np.ndarray) and values.dtype.kind not in "iu":
        is_all = False  # `Each` takes an array for numbers of tasks
    return Each(values if is_all else [values[each] for each in at.values])


def mapped(function: Callable[[Any], Any], at: Any) -> Any:
    """`function(at)`."""
    return Each(list(map(function, at.values))) if type(at) is Each else function(at)


def is_folded(key: Any) -> bool:
    return type(key) is tuple and Each in map(type, key)


def length(key: Any) -> int:
    """How many tasks it is the key of."""
    parts = key if type(key) is tuple else ()
    return next((len(each.values) for each in parts if type(each) is Each), 1)


def keys_in(key: Any) -> Iterator[Any]:
    if not is_folded(key):
        return iter([key])
    return zip(*(each.values if type(each) is Each else repeat(each) for each in key), strict=False)


def keys_between(key: Any, rows: range) -> Any:
    """The folded key of some of a layer's rows."""
    span = slice(rows.start, rows.stop)
    return tuple(Each(each.values[span]) if type(each) is Each else each for each in key)


def key_at(key: Any, row: int) -> Any:
    if not is_folded(key):
        return key
    return tuple([each.values[row] if type(each) is Each else each for each in key])


def task_at(node: Any, row: int, value: Callable[[Each], Any] | None = None) -> Any:
    """One task of a folded layer. `value` gives what to put in place of an argument's column."""
    return _replaced(node, lambda key: key_at(key, row), value or (lambda each: each.values[row]))


def rows_of(key: Any, task: Task, rows: NDArray[np.integer]) -> tuple[Any, Task]:
    """The key and task of a layer that has only those rows, in that order."""
    picked: dict[Each, Each] = {}

    def column(each: Any) -> Any:
        if type(each) is not Each:
            return each
        if each not in picked:
            if type(values := each.values) is Computed:
                picked[each] = Each(Computed(values.function, in_key(values.key), len(rows)))
            elif type(values) in (range, memoryview):
                picked[each] = Each(each.numbers()[rows])
            else:
                picked[each] = Each([values[row] for row in rows.tolist()])
        return picked[each]

    def in_key(key: Any) -> Any:
        return tuple(map(column, key)) if is_folded(key) else key

    return in_key(key), _replaced(task, in_key, column)


def _replaced(node: Any, in_key: Callable[[Any], Any], column: Callable[[Each], Any]) -> Any:
    if type(node) is Each:
        return column(node)
    if (key := referent(node)) is not None:
        return TaskRef(in_key(key))
    if not (isinstance(node, Task) and (is_folded(node.key) or _varies(node))):
        return node
    args = [_replaced(each, in_key, column) for each in node.args]
    kwargs = {name: _replaced(each, in_key, column) for name, each in node.kwargs.items()}
    return with_arguments(node, in_key(node.key), args, kwargs)


def referent(node: Any) -> Any:
    """The key that an argument stands for, or None."""
    return node.key if type(node) is TaskRef else node.target if type(node) is Alias else None


def with_arguments(task: Task, key: Any, args: Sequence[Any], kwargs: dict[str, Any]) -> Task:
    """A task of the same class and function."""
    Task.__init__(made := object.__new__(type(task)), key, task.func, *args, **kwargs)
    return made


def take_layers(graph: Graph) -> Graph:
    """Removes the folded layers, and returns them."""
    return {key: graph.pop(key) for key in list(filter(is_folded, graph))}


def unfolded(graph: Graph, layers: Graph) -> Graph:
    """With a task for each row. Where both have a key, `graph` has the last word."""
    if not layers:
        return graph
    made: Graph = {}
    for key, task in layers.items():
        keys = list(keys_in(key))
        pairs = zip(keys, _tasks_of(task, keys), strict=True)
        for _ in range(0, len(keys), MADE_AT_ONCE):
            made.update(islice(pairs, MADE_AT_ONCE))
    made.update(graph)
    made.update((key, _spread(node)) for key, node in graph.items() if type(node) is Meeting)
    return made


def unfold(graph: Graph, keys: Iterable[Any]) -> None:
    """Replaces some of its layers by their tasks."""
    graph.update(unfolded({}, {key: graph.pop(key) for key in list(keys)}))


def _tasks_of(task: Task, keys: list[Any]) -> Iterator[Any]:
    """A plain call's are made natively."""
    rows = range(len(keys))
    if type(task) is not Task or not task.args or any(map(_varies, task.kwargs.values())):
        return map(task_at, repeat(task), rows)

    def column(value: Any) -> Iterable[Any]:
        if not _varies(value):
            return repeat(value)
        if type(value) is TaskRef:
            return keys_in(value.key)
        return value.values if type(value) is Each else map(task_at, repeat(value), rows)

    are_keys = bytes(type(each) is TaskRef and _varies(each) for each in task.args)
    given = zip(*map(column, task.args), strict=False), repeat(are_keys), repeat(task.kwargs)
    return map(native.builtin("make_task"), keys, repeat(task.func), *given)


def _varies(node: Any) -> bool:
    if isinstance(node, Task):
        return any(map(_varies, (*node.args, *node.kwargs.values())))
    return type(node) is Each or is_folded(referent(node))


def _spread(task: Task) -> Task:
    """An exchange's meeting may name all of a layer's rows in one argument."""
    args: list[Any] = []
    for each in task.args:
        args += map(TaskRef, keys_in(each.key)) if type(each) is TaskRef else [each]
    return with_arguments(task, task.key, args, task.kwargs)
