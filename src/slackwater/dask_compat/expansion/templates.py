"""Steps that many tasks share, and a way to make a task ten times as fast as Dask does."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable
from dataclasses import dataclass
from typing import Any

from dask._task_spec import _execute_subgraph
from dask.task_spec import Task, TaskRef

from slackwater.dask_compat import native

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


def make_task(
    key: Any,
    function: Callable[..., Any],
    arguments: tuple[Any, ...],
    keywords: dict[str, Any] = _NO_KEYWORDS,
) -> Task:
    make: Callable[..., Task] = native.builtin("make_task")
    return make(key, function, arguments, bytes(len(arguments)), keywords)
