"""Makes many tasks that differ only in their arguments, ten times as fast as Dask makes them."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from itertools import repeat
from typing import Any

from dask._task_spec import _execute_subgraph
from dask.task_spec import Task, TaskRef

Graph = dict[Any, Any]

_OUTPUT = "slackwater-output"
_NO_KEYWORDS: dict[str, Any] = {}


def blank(number: int) -> TaskRef:
    """Stands in a template for the argument with this number."""
    return TaskRef(f"slackwater-argument-{number}")


@dataclass(slots=True, eq=False)
class Template:
    """Tasks with blanks, as a function of what fills them. The encoder writes its body once."""

    graph: Graph
    output: Hashable
    inputs: tuple[Hashable, ...]

    @classmethod
    def of(cls, task: Task, inputs: Iterable[Hashable]) -> Template:
        return cls({_OUTPUT: task}, _OUTPUT, tuple(inputs))

    def __call__(self, *arguments: Any) -> Any:
        return _execute_subgraph(self.graph, self.output, self.inputs, *arguments)


@dataclass(slots=True)
class Column:
    """One argument of each of many tasks. `keys` are given if the arguments are references."""

    arguments: Iterable[Any]
    keys: Iterable[Hashable] | None = None

    @classmethod
    def of_keys(cls, keys: Sequence[Any]) -> Column:
        return cls(map(TaskRef, keys), keys)


def make_tasks(
    keys: Sequence[Hashable],
    function: Callable[..., Any],
    columns: Sequence[Column],
    keywords: dict[str, Any] = _NO_KEYWORDS,
) -> Graph:
    """Neither the keywords nor the columns without keys may refer to anything."""
    arguments = _rows([column.arguments for column in columns])
    needs = _rows([column.keys for column in columns if column.keys is not None])
    made = map(make_task, keys, repeat(function), arguments, needs, repeat(keywords))
    return dict(zip(keys, made, strict=True))


def make_task(
    key: Any,
    function: Callable[..., Any],
    arguments: tuple[Any, ...],
    needs: Iterable[Any],
    keywords: dict[str, Any] = _NO_KEYWORDS,
) -> Task:
    """Spares `Task` its search of the arguments for what they need."""
    task = _new(Task)
    task.key = key
    task.func = function
    task.args = arguments
    task.kwargs = keywords
    task._dependencies = frozenset(needs)
    task._token = task._repr = task._is_coro = None
    task._data_producer = False
    return task


_new = object.__new__


def _rows(columns: list[Iterable[Any]]) -> Iterable[tuple[Any, ...]]:
    return zip(*columns, strict=False) if columns else repeat(())
