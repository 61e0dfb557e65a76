"""Turns a task into its Run. A large one goes in outline until its worker has made room."""

from __future__ import annotations

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.placement.following import follower
from slackwater.core.scheduler.placement.pacing import last_use
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, Result, Task
from slackwater.protocol.workers import Input, Run

MOST_UNRESERVED = 80 * KIB  # of a worker's memory, for each task in its queue
MOST_INLINE_BYTES = 16 * MIB  # of tiny inputs that travel with one task
INLINE_BOOKKEEPING, STORED_BOOKKEEPING = 400, 1024  # bytes of heap for each input
FEW_SIBLINGS = 2  # a model and its successor, say
SEVERAL_USES = 4
LEAST_FORECAST = 64 * KIB
# Tasks that take those results will need room too: this much in each slot, up to a share of all.
NEEDED_RESULTS, NEEDED_BYTES, MOST_NEEDED = 2, 32 * MIB, 0.2
COPIES = 3  # of a message's bytes at once: decoded, encoded for the task process, and unsent


def run_of(task: Task, urgent: bool, cluster: Cluster, whole: bool = False) -> Run | None:
    """None if an input has been lost. Unless it is asked for `whole`, it may be an outline."""
    inputs, inline, bulk = [], 0, 0
    for dep in task.deps:
        if not dep.ready:
            return None
        if dep.data is not None and inline < MOST_INLINE_BYTES:
            inputs.append(Input(dep.key, dep.size, dep.checksum, dep.hot, dep.data))
            inline += dep.size
            bulk += INLINE_BOOKKEEPING
        else:
            single = (dep.holds > 0 or dep.refs >= SEVERAL_USES) and _is_one_of_a_kind(dep)
            inputs.append(Input(dep.key, dep.size, dep.checksum, dep.hot, None, single, dep.stays))
            bulk += STORED_BOOKKEEPING
    group, next_use = task.group, last_use(task.result)
    user = group.session.principal
    run = Run(
        task.key,
        0,
        task.payload,
        inputs,
        task.steps,
        group.size,
        group.needs.usual,
        group.writes_inputs,
        next_use,
        urgent,
        files=task.batch.files,
        user=user.number,
        weight=user.weight,
        group=group.number,
        most_scratch=group.needs.most,
    )
    if (options := task.options) is not None:
        run.priority, run.sets_up, run.depth = options.priority, options.sets_up, options.depth
        run.is_personal = options.sets_up and group.session.by_token
        run.once, run.logs = options.once or options.gang is not None, options.logs
        run.repeatable = options.repeatable
    if task.made and not run.repeatable:
        run.progress = cluster.progress.get(task.key, b"")
        run.repeats, run.fenced = True, _may_be_written_from(task)
        # Beside files that later tasks are known to have written, it might be killed half way.
        run.own_files = b"" if task.is_built_on else task.own_files
    # A worker with a slow disk is given only what fits in memory.
    slow = task.worker and task.worker.spared
    if group.size >= LEAST_FORECAST and cluster.room and not (slow and slow.disk > 1):
        run.overflow = _overflow(task, next_use, cluster)
    bulk += COPIES * (inline + len(task.payload))
    if whole:
        run.bulk = bulk
    elif bulk > MOST_UNRESERVED:
        run.payload, run.inputs, run.bulk, run.outline = b"", [], bulk, True
    return run


def _may_be_written_from(task: Task) -> bool:
    """What an unreported run did is not known, and a small result is a sign of an effect."""
    return task.is_built_on or any(
        each.state == RUNNING or each.result.kept or (each.sent_to is not None and not each.made)
        for each in task.result.dependents or ()
    )


def _overflow(task: Task, next_use: int, cluster: Cluster) -> float:
    """The share of a group that must be spilled, if none is let go before the last is made."""
    group = task.group
    if (next_use < group.last_key and not task.result.holds) or follower(task):
        return 0.0
    kept = group.in_memory + group.spilled_bytes + group.active * group.size
    room = cluster.room - cluster.in_memory + group.in_memory
    needed = min(MOST_NEEDED * room, cluster.slots * (NEEDED_RESULTS * group.size + NEEDED_BYTES))
    return min(1 - (room - needed) / kept, 1.0) if kept > room else 0.0


def _is_one_of_a_kind(result: Result) -> bool:
    """A table or a model, not a partition. It is worth keeping loaded even if it isn't hot."""
    return result.group.live <= FEW_SIBLINGS or (result.literal and result.uses >= SEVERAL_USES)
