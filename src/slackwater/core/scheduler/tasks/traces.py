"""What a task has been seen to do, and how that fences its second run.

A task's *elders* are the task that submitted it, the one that submitted that, and so on. A second
run submits its children afresh, so their traces count as their elders' too.
"""

from __future__ import annotations

from collections.abc import Iterator

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun, Trace
from slackwater.core.state.records import Task
from slackwater.protocol.base import Fence

_DEEDS = Trace.EFFECT | Trace.SENT


def elders(cluster: Cluster, task: Task) -> Iterator[Task]:
    """Clients name them, so neither a cycle nor another user's task is believed."""
    seen, session = {task}, task.group.session
    while (its := task.options) and (elder := cluster.tasks.get(its.submitter or its.parent)):
        if elder in seen or (session.by_token and elder.group.session.user != session.user):
            return
        seen.add(elder)
        yield (task := elder)


def inherited_fence(task: Task) -> Fence:
    return Fence(task.options.fence) if task.options else Fence.NONE


def fence_of(cluster: Cluster, task: Task) -> Fence:
    """For its next run."""
    inherited = inherited_fence(task)
    if task.is_repeatable:
        return Fence.NONE
    if task.made:
        traces = cluster.traces.get(task.key, 0)
        if inherited is Fence.REPLAY or (traces & Trace.FILES and traces & _DEEDS):
            return Fence.REPLAY
        may_append = inherited is Fence.QUIET or traces & (Trace.FILES | Trace.UNSEEN)
        return Fence.QUIET if may_append else Fence.ON
    is_resumed = cluster.begun.get(task.key) == Begun.RESUMED
    return inherited or (Fence.IN_DOUBT if is_resumed else Fence.NONE)


def fenced_submitter(cluster: Cluster, task: Task) -> Task | None:
    """The task whose fenced run has submitted this one, or one of its elders."""
    if not inherited_fence(task):
        return None
    return next((e for e in elders(cluster, task) if e.made or not inherited_fence(e)), None)


def sends(cluster: Cluster, task: Task) -> bool:
    """Whether a second run may repeat an effect. A mark of format 6 does not say what it is for."""
    traces = cluster.traces.get(task.key, 0) & ~(Trace.UNSEEN | Trace.COMMANDED)
    traces = traces or Trace.SENT * task.has_effect
    return bool(traces & Trace.SENT) and not task.is_repeatable
