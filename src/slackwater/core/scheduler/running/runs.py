"""Turns a task into its Run. A large one goes in outline until its worker has made room."""

from __future__ import annotations

from slackwater.config.limits import KIB, MIB
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.native import native
from slackwater.core.state.records import RUNNING, Group, Task
from slackwater.protocol.workers import Run

MOST_UNRESERVED = 80 * KIB  # of a worker's memory, for each task in its queue
MOST_INLINE_BYTES = 16 * MIB  # of tiny inputs that travel with one task
INLINE_BOOKKEEPING, STORED_BOOKKEEPING = 400, 1024  # bytes of heap for each input
FEW_SIBLINGS = 2  # a model and its successor, say
SEVERAL_USES = 4
LEAST_FORECAST = 64 * KIB
# Tasks that take those results will need room too: this much in each slot, up to a share of all.
NEEDED_RESULTS, NEEDED_BYTES, MOST_NEEDED = 2, 32 * MIB, 0.2
COPIES = 3  # of a message's bytes at once: decoded, encoded for the task process, and unsent


@native
def run_of(task: Task, urgent: bool, cluster: Cluster, whole: bool) -> Run | None:
    """None if an input has been lost. Unless it is asked for `whole`, it may be an outline."""


def _add_particulars(run: Run, task: Task, cluster: Cluster) -> None:
    """For a task that has options, or has finished before."""
    if (options := task.options) is not None:
        run.priority, run.sets_up, run.depth = options.priority, options.sets_up, options.depth
        run.is_personal = options.sets_up and task.group.session.by_token
        run.once, run.logs = options.once or options.gang is not None, options.logs
        run.repeatable = options.repeatable
    if task.made and not run.repeatable:
        run.progress = cluster.progress.get(task.key, b"")
        run.repeats, run.fenced = True, _may_be_written_from(task)
        # Beside files that later tasks are known to have written, it might be killed half way.
        run.own_files = b"" if task.is_built_on else task.own_files


def _may_be_written_from(task: Task) -> bool:
    """What an unreported run did is not known, and a small result is a sign of an effect."""
    return task.is_built_on or any(
        each.state == RUNNING or each.result.kept or (each.sent_to is not None and not each.made)
        for each in task.result.dependents or ()
    )


def _overflow(group: Group, cluster: Cluster) -> float:
    """The share of a group that must be spilled, if none is let go before the last is made."""
    kept = group.in_memory + group.spilled_bytes + group.active * group.size
    room = cluster.room - cluster.in_memory + group.in_memory
    needed = min(MOST_NEEDED * room, cluster.slots * (NEEDED_RESULTS * group.size + NEEDED_BYTES))
    return min(1 - (room - needed) / kept, 1.0) if kept > room else 0.0
