"""Decides where ready tasks run, and when they are sent.

It never sees an exchange, which runs in no slot. Tasks that reserve something are placed by
`reservations` and `gangs`, and `capacity` may take an assignment back.

A worker is sent only a short *window* of tasks, so almost all waiting happens here, where it
costs no memory and can be changed. A ready task waits in the first of these places that applies:

1. If it names workers: the *backlog* of the one that could start it soonest. While none of them
   is open it is *parked*, unless other workers are allowed.
2. If it has inputs worth staying with: the backlog of the worker that holds most (`locality`).
   Inputs that are *hot* don't count, since they are copied to wherever their users run (`hot`).
3. If it belongs to a *team*, as in an exchange: the backlog of one of its members (`teams`).
4. Otherwise: a *lane*, from which any worker may take a *run* of neighbouring tasks (`lanes`).

A worker with room in its window takes from the client that has least of its *share* (`shares`),
from its backlog before the lanes, and in order of *rank* (`queues`). Six things bend that:

- Tasks that other tasks wait for go first, and past a window that is full of shallower ones.
- A small job's tasks are *urgent*: they skip these queues, and the worker's own (`shares`).
- A later job's task is *hurried* to the front, if its input is about to spill (`following`).
- A nearly full worker waits for its results to be used before it makes more (`pacing`).
- An idle worker takes tasks that would wait longer than their inputs take to move (`stealing`).
- When the scheduler is the bottleneck, workers take turns to be filled (`turns`).

The tuned numbers are in `tuning`, each with its reason.
"""

from slackwater.core.scheduler.placement.dispatch import Assignment, Placement
from slackwater.core.scheduler.placement.tuning import HOT_USES

__all__ = ["HOT_USES", "Assignment", "Placement"]
