"""Finds what was made from results, and whether it may still be undone."""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable

from slackwater.core.scheduler.tasks.unseen import is_unseen
from slackwater.core.state.built_on import BuiltOn
from slackwater.core.state.records import RUNNING, Result, Task
from slackwater.protocol.base import Cause, Failure

DISPUTED = -1  # in place of a checksum, so that no copy matches: two generations have got out
NOTHING = bytes.fromhex("010000000000040000000000000080054e2e")  # None, as it is stored


def diverged() -> Failure:
    return Failure(
        Cause.DIVERGED,
        "was lost, and came out differently when recomputed after its first version was used in a "
        "result that was delivered, is held or was written. Compute the whole job again. To avoid "
        "this, seed the task, `replicate` its result, or annotate it `repeatable` if any will do",
    )


def has_made(task: Task) -> bool:
    """Something from its inputs, or is making it."""
    return bool((task.result.checksum or task.state == RUNNING) and task.deps)


def is_disputed(task: Task) -> bool:
    return task.result.checksum == DISPUTED


def derived_from(
    results: Iterable[Result], stops: Callable[[Task], bool] | None = None
) -> dict[Task, None]:
    """Every task that has made something, or is making something, from these generations.

    The walk leaves out a task at which it `stops`, and does not go on from there.
    """
    derived: dict[Task, None] = {}
    stack = list(results)
    while stack:
        for task in stack.pop().dependents or ():
            if task not in derived and has_made(task) and not (stops and stops(task)):
                derived[task] = None
                stack += task.results
    return derived


def is_for_its_only_taker(result: Result) -> bool:
    """Whether a value that stays is made again for the one task that ever had it, to run again.

    Any such value will do, as that task's result is compared with its first.
    """
    is_private = result.stays and result.reads == 1
    return is_private and any(task.made and task.active for task in result.dependents or ())


def too_late(built_on: BuiltOn, results: Collection[Result]) -> set[Result]:
    """Those that can't be replaced, since they or something made from them must stand.

    What a walk finds is noted, so thousands of results with one large graph after them need one.
    """
    for task in derived_from(each for each in results if not is_known_too_late(built_on, each)):
        if any(must_stand(each) for each in task.results):
            built_on.note(task)
    return {each for each in results if is_known_too_late(built_on, each) or each.delivered}


def is_known_too_late(built_on: BuiltOn, result: Result) -> bool:
    """Without a look at what was made from it."""
    return built_on.has(result.task) or (_is_users(result) and not result.stays)


def _is_users(result: Result) -> bool:
    """Whether a user has it or holds it."""
    task = result.task
    if result.delivered or not (result.checksum and result.holds):
        return bool(result.delivered)
    if result.holders and not result.ready:  # the user's copy is only out of reach, or waits
        return True
    return result.watched and not (task.is_repeatable or task.is_incidental or is_unseen(result))


def must_stand(result: Result) -> bool:
    """One that a user waited for and released would not run again, and may have left files.
    A task that returned nothing ran for its effect, whether or not that was seen."""
    is_released = result.watched and not (result.refs or result.task.is_incidental)
    ran_for_effect = result.kept and result.data == NOTHING
    return bool(is_released and result.checksum) or ran_for_effect or _is_users(result)
