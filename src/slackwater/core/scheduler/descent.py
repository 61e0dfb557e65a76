"""Finds what was made from results. Many are walked at once, as they may share most of that."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable

from slackwater.core.state.records import RUNNING, Result, Task
from slackwater.protocol.base import Cause, Failure

DISPUTED = -1  # in place of a checksum, so that no copy matches: users have seen two generations


def diverged(used_in: str = "a delivered result") -> Failure:
    text = "was lost, and came out differently when recomputed after its first version was used"
    return Failure(Cause.DIVERGED, f"{text} in {used_in}")


def derived_from(results: Iterable[Result], undisputed: bool = False) -> dict[Task, None]:
    """Every task that has made something, or is making something, from these generations."""
    derived: dict[Task, None] = {}
    stack = list(results)
    while stack:
        for task in stack.pop().dependents or ():
            checksum = task.result.checksum
            made = (checksum or task.state == RUNNING) and not (undisputed and checksum == DISPUTED)
            if made and task.deps and task not in derived:
                derived[task] = None
                stack += task.results
    return derived


def too_late(
    results: Collection[Result], derived: dict[Task, None], has_original: Callable[[Task], bool]
) -> list[Result]:
    """Those that can't be replaced, since a user has something of theirs. A user's copy that is
    only out of reach is never given up for another either."""
    found = {
        r
        for r in (*results, *(each for task in derived for each in task.results))
        if r.delivered or (r.holds and r.holders and not (r.ready or has_original(r.task)))
    }
    stack, met = [each.task for each in found], set[Task]()
    while stack:
        if (task := stack.pop()) in derived and task not in met:
            met.add(task)
            found.update(task.deps)
            stack += (dep.task for dep in task.deps)
    return [each for each in results if each in found]


def steps_in(tasks: Iterable[Task]) -> int:
    """What a walk over them costs."""
    return sum(
        len(task.deps) + sum(1 + len(each.dependents or ()) for each in task.results)
        for task in tasks
    )
