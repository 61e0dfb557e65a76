"""Sends a task to a waiting elder's worker, if a tied plugin keeps it from running anywhere.

It runs there as a *guest* of that elder's process: see `task.guests`. Once a task has had one, all
of its later descendants go the same way.
"""

from __future__ import annotations

from slackwater.core.scheduler.placement.constraints import eligible
from slackwater.core.scheduler.tasks.traces import elders
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, Task


def send_to_elder(cluster: Cluster, task: Task, is_last_resort: bool = False) -> bool:
    """False if it can't go there, has no need to, or has been there in vain."""
    options, known = task.options, cluster.guests
    if options is None or options.alone or options.gang or options.sets_up or known.get(task.key):
        return False
    if not (is_last_resort or options.parent in known):
        return False
    above = known.get(options.parent) or (each.key for each in elders(cluster, task))
    keys = tuple(dict.fromkeys((options.parent, *above)))
    running = (e for e in map(cluster.tasks.get, keys) if e is not None and e.state == RUNNING)
    if not ((host := next(running, None)) and host.worker and eligible(cluster, task, host.worker)):
        return False
    known.setdefault(host.key, ())
    known[task.key], cluster.steered[task.key] = keys, [host.worker.name]
    return True
