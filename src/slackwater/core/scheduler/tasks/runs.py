"""Turns a task into its Run. A large one goes in outline until its worker has made room."""

from __future__ import annotations

from typing import Any

from slackwater.config.limits import GPUS, KIB, MIB
from slackwater.core.scheduler.placement import tuning
from slackwater.core.scheduler.placement.constraints import width_of
from slackwater.core.scheduler.placement.following import follower
from slackwater.core.scheduler.placement.pacing import last_use
from slackwater.core.scheduler.placement.rooms import room_elsewhere
from slackwater.core.scheduler.tasks.traces import fence_of
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun
from slackwater.core.state.records import Group, Result, Task
from slackwater.protocol.clients import Options
from slackwater.protocol.tasks import Input, Run

MOST_UNRESERVED = 80 * KIB  # of a worker's memory, for each task in its queue
MOST_INLINE_BYTES = 16 * MIB  # of tiny inputs that travel with one task
INLINE_BOOKKEEPING, STORED_BOOKKEEPING = 400, 1024  # bytes of heap for each input
FEW_SIBLINGS = 2  # a model and its successor, say
MANY_SIBLINGS = 16  # more hot values than a task process keeps
SEVERAL_USES = 4
LEAST_TIMED = 3  # runs, from which the length of the next is foretold
LEAST_FORECAST = 64 * KIB
# Tasks that take those results will need room too: this much in each slot, up to a share of all.
NEEDED_RESULTS, NEEDED_BYTES, MOST_NEEDED = 2, 32 * MIB, 0.2
COPIES = 3  # of a message's bytes at once: decoded, encoded for the task process, and unsent
_NO_OPTIONS = Options()


def run_of(
    task: Task,
    number: int,
    urgent: bool,
    cluster: Cluster,
    whole: bool,
    forecasts: dict[Group, float] | None = None,
) -> Run | None:
    """None if an input has been lost. Unless it is asked for `whole`, it may be an outline.

    Runs that are sent together may share their groups' `forecasts` of overflow.
    """
    inputs, carried, bulk = [], 0, 0
    for dep in task.deps:
        if not dep.ready:
            return None
        key, size, checksum = dep.key, dep.size, dep.checksum
        if dep.data is not None and carried < MOST_INLINE_BYTES:
            inputs.append(Input(key, size, checksum, dep.hot, dep.data))
            carried += size
            bulk += INLINE_BOOKKEEPING
        else:
            kinds = _is_single(dep), dep.stays, bool(dep.task.sections)
            is_one_of_many = dep.hot and dep.group.live > MANY_SIBLINGS and not kinds[0]
            inputs.append(Input(key, size, checksum, dep.hot, None, *kinds, is_one_of_many))
            bulk += STORED_BOOKKEEPING
    payload, group, options = task.payload, task.group, task.options
    bulk += COPIES * (carried + len(payload))
    if is_outline := bulk > MOST_UNRESERVED and not whole:
        payload, inputs = b"", []
    next_use, overflow = last_use(task.result), 0.0
    if group.size >= LEAST_FORECAST and cluster.room and _may_overflow(task, next_use):
        forecasts = {} if forecasts is None else forecasts
        if group not in forecasts:
            forecasts[group] = _overflow(group, cluster)
        overflow = forecasts[group]
    lingers = cluster.linger and group.job.active > tuning.LINGERING_JOB and not urgent
    is_unusual = options is not None or task.made or task.key in cluster.begun
    if lingers and is_unusual and (task.made or task.is_writer):
        lingers = False
    user = group.session.principal
    run = Run(
        task.key,
        0 if options is None else options.priority,
        payload,
        inputs,
        task.steps,
        group.size,
        group.needs.usual,
        group.writes_inputs,
        next_use,
        urgent,
        overflow,
        bulk if whole or is_outline else 0,
        is_outline,
        number,
        task.batch.files,
        user.number,
        user.weight,
        group.number,
        group.needs.most,
        int(1000 * cluster.linger) if lingers else 0,
        group.needs.longest,
        room_elsewhere(cluster, task) if cluster.moves or options else cluster.most_room,
        group.longest if group.report.runs >= LEAST_TIMED else 0.0,
        cluster.now - task.batch.at,
        *(_particulars(task, cluster) if is_unusual else ()),
    )
    if cluster.listing_reads:
        run.lists_reads = task.batch.key in cluster.listing_reads
    if cluster.guests:
        run.elders = cluster.guests.get(task.key, ())
    return run


def _is_single(result: Result) -> bool:
    """A table or a model, not a partition. It is worth keeping loaded even if it isn't hot."""
    if result.holds <= 0 and result.refs < SEVERAL_USES:
        return False
    return result.group.live <= FEW_SIBLINGS or (result.literal and result.uses >= SEVERAL_USES)


def _may_overflow(task: Task, next_use: int) -> bool:
    """Whether its result stays until the last of its group has been made."""
    if task.worker and task.worker.spared and task.worker.spared.disk > 1:
        return False  # a worker with a slow disk is given only what fits in memory
    return (next_use >= task.group.last_key or task.result.holds > 0) and follower(task) is None


def _particulars(task: Task, cluster: Cluster) -> list[Any]:
    """The last fields of its Run."""
    options = task.options or _NO_OPTIONS
    is_personal = options.sets_up and task.group.session.by_token
    once = options.once or options.gang is not None
    fields: list[object] = [options.sets_up, is_personal, once]
    fields += [options.depth, options.logs, options.repeatable]
    fields.append(options.repeatable or options.incidental or options.retries > 0)
    fields += [options.alone, width_of(task), options.resources.get(GPUS, 0.0), ()]
    if fence := fence_of(cluster, task):
        repeats = task.made or cluster.begun.get(task.key) == Begun.RESUMED
        fields += [repeats, fence, cluster.progress.get(task.key, b"")]
    return fields


def _overflow(group: Group, cluster: Cluster) -> float:
    """The share of a group that must be spilled, if none is let go before the last is made."""
    if cluster.now < group.read_until:  # its tasks keep to its client's pace
        return 0.0
    kept = group.in_memory + group.spilled_bytes + group.active * group.size
    room = cluster.room - cluster.in_memory + group.in_memory
    needed = min(MOST_NEEDED * room, cluster.slots * (NEEDED_RESULTS * group.size + NEEDED_BYTES))
    return min(1 - (room - needed) / kept, 1.0) if kept > room else 0.0
