"""The one filter: where a task may run, and where it would rather."""

from __future__ import annotations

from collections.abc import Iterator
from math import ceil

from slackwater.config.limits import SLOTS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.protocol.base import Cause, Failure


def resources_of(task: Task) -> dict[str, float]:
    return task.options.resources if task.options else {}


def tied_to(task: Task) -> list[str]:
    """The only workers that its user allows it, if it may not run just anywhere."""
    options = task.options
    return options.workers if options and not options.allow_other_workers else []


def keepers(task: Task) -> set[Worker]:
    """The workers whose processes keep inputs of this task."""
    return {worker for dep in task.deps if dep.stays for worker in dep.holders or ()}


def is_open_to(task: Task, worker: Worker) -> bool:
    """One that keeps an input is the only choice, and can't retire until the input is used."""
    return worker.open or (worker in keepers(task) and not worker.health.paused)


def is_alike(task: Task, worker: Worker) -> bool:
    return worker.environment is task.group.session.environment


def eligible(cluster: Cluster, task: Task, worker: Worker) -> bool:
    """Whether a task may run on a worker, once that is open and idle."""
    if (names := tied_to(task)) and worker not in cluster.find_workers(names):
        return False
    return _is_equipped(cluster, task, worker)


def misplacement(cluster: Cluster, task: Task) -> Failure | None:
    """Why it can never run, if inputs that can't move are where it may not go."""
    homes = keepers(task)
    if all(eligible(cluster, task, each) for each in homes):
        return None
    names = " and ".join(sorted(worker.name for worker in homes))
    text = f"can't run where its inputs are: they can't be pickled, so they stay on {names}"
    if all(is_alike(task, each) for each in homes):
        return Failure(Cause.REFUSED, text)
    return Failure(Cause.UNLIKE, f"{text}, whose environment is not this client's")


def candidates(cluster: Cluster, task: Task) -> Iterator[Worker]:
    """Every worker that is eligible."""
    pool = cluster.find_workers(names) if (names := tied_to(task)) else cluster.workers.values()
    return (worker for worker in pool if _is_equipped(cluster, task, worker))


def preferred(cluster: Cluster, task: Task) -> list[Worker]:
    """Those that it was steered to after it found no room, or else those that its user named."""
    steered = cluster.find_workers(cluster.steered.get(task.key, []))
    if steered := [each for each in steered if each.worth_waiting_for and is_alike(task, each)]:
        return steered
    named = cluster.find_workers(task.options.workers) if task.options else []
    named = [worker for worker in named if is_alike(task, worker)]
    return [worker for worker in named if worker.open] or named


def avoids(cluster: Cluster, task: Task, worker: Worker) -> bool:
    """Whether its user's tasks have lately failed there, and succeeded elsewhere."""
    return worker in cluster.avoided and task.group.session.user in cluster.avoided[worker]


def may_move(cluster: Cluster, task: Task, source: Worker, target: Worker) -> bool:
    if cluster.avoided and avoids(cluster, task, target):
        return False
    if task.options is None and not (cluster.steered or cluster.any_stays):
        return True
    wished = preferred(cluster, task)
    is_welcome = target in wished or source not in wished
    return is_welcome and not task.reserves and eligible(cluster, task, target)


def may_flee(cluster: Cluster, task: Task, target: Worker) -> bool:
    """As `may_move`, from a worker so slow that its user's preference for it counts for nothing."""
    is_free = not (task.reserves or cluster.steered.get(task.key) or avoids(cluster, task, target))
    return is_free and eligible(cluster, task, target)


def width_of(task: Task) -> int:
    """The slots that it takes."""
    return max(ceil(resources_of(task).get(SLOTS, 1)), 1)


def has_resources(task: Task, worker: Worker) -> bool:
    return all(n <= worker.resources.get(name, 0.0) for name, n in resources_of(task).items())


def _is_equipped(cluster: Cluster, task: Task, worker: Worker) -> bool:
    is_able = is_alike(task, worker) and has_resources(task, worker)
    return is_able and (not cluster.any_stays or keepers(task) <= {worker})
