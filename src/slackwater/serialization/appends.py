"""Joins what tasks have appended, side by side, to a script's global list."""

from __future__ import annotations

import dis
import functools
from itertools import pairwise
from types import CodeType
from typing import Any

Added = tuple[tuple[int, int], ...]  # each task that has appended, and how many items; in order


def with_more(added: Added, task: int, count: int) -> Added:
    if added and added[-1][0] == task:
        return *added[:-1], (task, added[-1][1] + count)
    return *added, (task, count)


def joined(*copies: tuple[list[Any], Added]) -> tuple[list[Any], Added]:
    """Of lists that began alike. Tasks' items are in the order in which they were submitted."""
    by_task: dict[int, list[Any]] = {}
    for items, added in copies:
        stop = len(items)
        for task, count in reversed(added):
            by_task[task] = max(by_task.get(task, []), items[stop - count : stop], key=len)
            stop -= count
    runs = sorted(by_task.items())
    whole = items[:stop] + [item for _, run in runs for item in run]
    return whole, tuple((task, len(run)) for task, run in runs)


@functools.lru_cache(maxsize=4096)
def only_appends(code: CodeType, name: str) -> bool:
    """To that global. Code that reads it too may add what another task has added already."""
    steps = (each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG")
    return all(
        after.argval in ("append", "extend")
        for step, after in pairwise(steps)
        if step.opname.endswith("_GLOBAL") and step.argval == name
    ) and all(only_appends(each, name) for each in code.co_consts if type(each) is CodeType)
