"""The one estimate: in how many seconds a task would end on a worker."""

from __future__ import annotations

from collections.abc import Iterable
from itertools import islice

from slackwater.core.scheduler.placement.tuning import FILLING, HOPELESS_SECONDS, NEGLIGIBLE_INPUT
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Slowness, Task, Worker


def missing_bytes(inputs: Iterable[Result], worker: Worker) -> int:
    """What a worker has yet to copy. An input with no holder costs the same anywhere."""
    size = 0
    for each in inputs:
        if each.key not in worker.held and each.holder_count and each.data is None:
            size += each.size // 2 if each.key in worker.incoming else each.size  # [dear-table]
    return size


def memory_growth(task: Task, worker: Worker) -> int:
    """The bytes that a task is expected to add to memory, less those that it lets go there."""
    freed = (dep for dep in task.deps if dep.refs == 1 and dep.key not in worker.on_disk)
    return task.group.size - sum(dep.size for dep in freed)


def ending(
    cluster: Cluster, task: Task, worker: Worker, ahead: float, copying: float | None = None
) -> float:
    """`ahead` of it are that many like it, counting those that run. Copying takes its turn too."""
    seconds, slots = task.group.seconds, worker.slots
    if copying is None:
        copying = missing_bytes(task.deps, worker) / cluster.network_rate
    if (slow := worker.spared) is not None:
        seconds, copying = _slowly(cluster, task, worker, slow), copying * slow.link
    if ahead < slots:
        return copying + seconds
    due = worker.busy_since + next(iter(worker.assigned.values()), task).group.seconds / slots
    # A task that is overdue is likely to stay so for as long again. [few-long, small-job]
    freeing = abs(due - cluster.now) if worker.assigned else seconds / slots
    return freeing + (ahead - slots) * seconds / slots + copying + seconds


def longest_unbroken(worker: Worker) -> float:
    """How much later than `ending` assumes a slot may come free, if all have begun together.

    The worker may be a round or two further on than its reports show.
    """
    if (slots := worker.slots) == 1 or len(worker.assigned) < slots:
        return 0.0
    times = [task.group.seconds for task in islice(worker.assigned.values(), 3 * slots)]
    return sorted(times)[-slots] * (1 - 1 / slots)


def _slowly(cluster: Cluster, task: Task, worker: Worker, slow: Slowness) -> float:
    """A task's time on a slow worker. [slow-tasks, slow-disk, slow-link]

    What it leaves on a slow disk, or behind a slow link, holds up later tasks that can't go
    elsewhere. So it is hopeless there if its bytes would take longer than it does.
    """
    if task.key in worker.held:
        return HOPELESS_SECONDS  # it is being made again so as not to be read from here
    if slow.fullness > 1 and _adds_to_disk(task, worker):
        return HOPELESS_SECONDS
    seconds, moving = task.group.seconds * slow.tasks, 0.0
    if slow.disk > 1 and worker.health.disk_rate:
        moving = _spilled_for(task, worker) / worker.health.disk_rate
    if slow.link > 1:
        crossing = sum(dep.size for dep in task.deps if dep.task.exchange)
        if (users := task.result.dependents) and users[0].exchange:
            crossing += max(memory_growth(task, worker), 0)
        moving = max(moving, crossing * slow.link / cluster.network_rate)
    return HOPELESS_SECONDS if moving * worker.slots > seconds else seconds


def _adds_to_disk(task: Task, worker: Worker) -> bool:
    """Whether it leaves more there than it lets go, for longer than its siblings take."""
    freed = sum(dep.size for dep in task.deps if dep.refs == 1 and dep.key in worker.held)
    if task.group.size <= freed + NEGLIGIBLE_INPUT:
        return False
    if task.result.holds or not (users := task.result.dependents):
        return True
    return users[-1].exchange is not None or users[-1].key > task.group.last_key


def _spilled_for(task: Task, worker: Worker) -> int:
    """The bytes that its disk would move: for what the task leaves, or to let it run at all."""
    arriving = sum(dep.size for dep in task.deps if dep.key not in worker.held and not dep.hot)
    peak = worker.in_memory + (len(worker.assigned) + 1) * task.group.size + arriving
    left = 2 * memory_growth(task, worker) if worker.load > FILLING else 0
    return max(left, min(peak - worker.health.room, task.group.size + arriving))
