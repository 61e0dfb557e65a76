"""What a scheduler must know of each task, whether it took the task or read it from a journal."""

from __future__ import annotations

from collections.abc import Iterable

from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task
from slackwater.core.state.stored import Row


def records_of(cluster: Cluster) -> dict[int, dict[str, object]]:
    return {key: _record(cluster, task) for key, task in cluster.tasks.items()}


def records_in(rows: Iterable[Row]) -> dict[int, dict[str, object]]:
    machine = SchedulerMachine(SchedulerSettings(), 0.0, rows, [], standby=True)
    machine.durable.end_replay()
    return records_of(machine.cluster)


def _record(cluster: Cluster, task: Task) -> dict[str, object]:
    failure, sessions = task.failure, cluster.sessions.values()
    is_own = failure is not None and (task.in_gang or failure.task == task.name)
    return {
        "call": (task.name, task.options, task.payload, [dep.key for dep in task.deps]),
        "failure": failure if is_own else None,  # others are inherited again
        "runs": (task.made, task.has_effect, cluster.begun.get(task.key)),
        "results": [(r.key, r.checksum, r.kept, r.literal, r.cancelled) for r in task.results],
        "holders": [{s.number for s in sessions if r.key in s.held} for r in task.results],
    }
