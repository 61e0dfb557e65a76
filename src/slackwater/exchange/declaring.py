"""How a collection declares an exchange in a Dask graph.

A declared exchange is a `Meeting` of every source's rows, and a `Section` of it for each output.
Dask's own schedulers can run that as it is. On a cluster neither function runs: graph/exchanges
makes a meeting and its sections into one exchange task.
"""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

from dask.task_spec import Task, TaskRef

from slackwater.exchange import steps


class _Unfused(Task):
    __slots__ = ()

    @property
    def block_fusion(self) -> bool:
        return True


class Meeting(_Unfused):
    """Its arguments are the number of sections, and then the sources.

    A rechunk's has `rulers`. A dataframe's may say how many sections are `noted`, and so hold no
    output, and give `steps.regroup` its `may_mix`.
    """

    __slots__ = ()


class Section(_Unfused):
    """Its arguments are a meeting and a section's number."""

    __slots__ = ()


class Unopened(NamedTuple):
    """A function that makes an output from its section's bytes, and not from a list of `Rows`."""

    function: Callable[..., Any]


def declare(
    name: str,
    cuts: Sequence[Any] | Mapping[Any, Any],
    joins: Mapping[Any, tuple[Any, ...]],
    count: int,
    **notes: Any,
) -> dict[Any, Any]:
    """The nodes of an exchange with `count` outputs, of which `joins` has those that are wanted.

    Each of `cuts` is a task that gives a source's `Rows`. Each of `joins` is an output's key, a
    function that makes the output from a list of `Rows`, and that function's further arguments.
    The meeting keeps the `notes`, for whoever plans it. The cuts may be one folded layer, by its
    sources' numbers, and so may any of the joins.
    """
    layer: dict[Any, Any] = {}
    for source, cut in cuts.items() if isinstance(cuts, Mapping) else enumerate(cuts):
        key = f"divide-{name}", source
        layer[key] = Task(key, cut.func, *cut.args, **cut.kwargs)
    meeting = f"exchange-{name}", 0
    layer[meeting] = Meeting(meeting, steps.meet, count, *map(TaskRef, layer), **notes)
    for output, (key, function, *arguments) in joins.items():
        section = f"section-{name}", output
        layer[section] = Section(section, steps.section, TaskRef(meeting), output)
        call = function if isinstance(function, Unopened) else (steps.join, function)
        layer[key] = Task(key, *call, TaskRef(section), *arguments)
    return layer
