"""Guesses about the shape of Dask's task shuffles, in which a result is `divided` into pieces."""

from __future__ import annotations

from slackwater.core.scheduler.placement.tuning import SAMPLE
from slackwater.core.state.records import Result, Task

STEPS_TO_SHUFFLE = 3  # tasks from a root to the partition that is split, both included
PIECE_PATIENCE = 0.5  # seconds that a wait must last before a whole is moved for a piece of it


def roots_a_partition(task: Task) -> int:
    """How many tasks like this one go into a partition that is about to be shuffled, or 0.

    Such partitions are dealt out singly, so that neighbours end together and their pieces can go.
    """
    roots = 1
    for _ in range(STEPS_TO_SHUFFLE):
        if task.result.divided:
            return roots
        if not task.result.dependents:
            break
        task = task.result.dependents[-1]
        roots *= max(sum(not dep.hot for dep in task.deps[:SAMPLE]), 1)
    return 0


def is_piece(result: Result) -> bool:
    return bool(result.task.deps) and result.task.deps[0].divided


def must_stay(task: Task, wait: float) -> bool:
    return len(task.deps) == 1 and task.deps[0].divided and wait < PIECE_PATIENCE
