"""Decides where ready tasks run, and when they are sent.

One filter says where a task may run (`constraints`), and one estimate says when it would end there
(`estimate`). A worker is sent only a short *window* of tasks, so almost all waiting happens here,
where it costs no memory and can be changed. A task waits in the *backlog* of the worker that it is
best off on (`locality`, `teams`), in a *lane* if any will do (`lanes`), or *parked* while none that
it may run on is open. Idle workers take tasks that would end sooner with them (`stealing`).

A worker serves the client that has least of its *share* (`shares`), in order of *rank* (`queues`).
A small job's tasks are *urgent* and skip every queue, a later job's are *hurried* if their inputs
are about to spill (`following`), and a nearly full worker waits before it makes more (`pacing`).

All of that happens apart for the workers of each environment (`pools`).

A rule stays only while a scenario of benchmarks/placement.py is worse without it. Its comment names
that scenario in brackets, and journal/placement.md has the figures.
"""

from slackwater.core.scheduler.placement.dispatch import Placement
from slackwater.core.scheduler.placement.filling import Assignment
from slackwater.core.scheduler.placement.pools import Placements

__all__ = ["Assignment", "Placement", "Placements"]
