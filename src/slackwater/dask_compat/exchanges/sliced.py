"""Tasks that earlier releases stored name this. Today's have a `Pipeline` in its place."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

from slackwater.dask_compat.batches.joins import Join
from slackwater.dask_compat.batches.pipeline import Cutter, Labels, Pipeline
from slackwater.dask_compat.exchanges.totals import Total


@dataclass(slots=True, eq=False)
class Recipe:
    """The function of a merge's tasks. Its keys are those of the first partition."""

    how: str
    on: tuple[list[Any], list[Any]]
    shuffles: list[Any]  # the keys of its first two arguments,
    scalars: list[Any]  # and of the rest
    tasks: dict[Any, Any]  # each side's projection, the steps, and perhaps a total of them
    steps: list[Any]  # the merge, and then what follows it row by row
    total: Total | None  # the last task, if it can take a few columns at a time

    def __call__(self, *arguments: Any) -> Any:
        left, right, (merge, task), *rest = self.tasks.items()
        tasks = {merge: task.substitute(dict([left, right])), **dict(rest)}
        sides = self.shuffles[0], self.shuffles[1]
        cutters: dict[Any, Cutter] = {merge: Join(self.how, self.on, sides)}
        if self.total:
            cutters[next(reversed(tasks))] = self.total
        by_row = dict.fromkeys(self.steps[1:], Labels.KEPT)
        return Pipeline([*self.shuffles, *self.scalars], tasks, by_row, cutters)(*arguments)
