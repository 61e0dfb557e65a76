"""Marks the tasks that something has come from which can't be undone."""

from __future__ import annotations

from math import inf

from slackwater.core.state.records import Result, Task


class BuiltOn:
    """One writer may come from a whole wide shuffle, so its lineage is marked in slices.

    Read the mark through `has`, which first ends the walk. No task is visited twice.
    """

    def __init__(self) -> None:
        self.unwalked: list[tuple[Result, ...]] = []  # inputs, whose makers are to be marked

    def note(self, task: Task) -> None:
        """It can't be undone, so nothing that it came from can."""
        if deps := task.deps:
            self.unwalked.append(deps)

    def add(self, task: Task) -> None:
        """The same, and nor can its own result be replaced."""
        task.is_built_on = True
        self.note(task)

    def has(self, task: Task) -> bool:
        self.walk()
        return task.is_built_on

    def before_cut(self, task: Task) -> None:
        """It is about to lose its inputs, which the walk may have yet to reach through it."""
        if not (task.is_built_on or task.has_effect):
            self.walk()

    def walk(self, most_inputs: float = inf) -> None:
        unwalked = self.unwalked
        while unwalked and most_inputs > 0:
            most_inputs -= len(deps := unwalked.pop())
            for dep in deps:
                if not (maker := dep.task).is_built_on:
                    maker.is_built_on = True
                    if maker.degree:
                        unwalked.append(maker.deps)
