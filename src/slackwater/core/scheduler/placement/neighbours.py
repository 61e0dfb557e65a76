"""Chooses where a run of neighbouring tasks ends."""

from __future__ import annotations

from heapq import heappop, heappush

from slackwater.core.scheduler.placement.pacing import last_use
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.tuning import LEAST_WAITING
from slackwater.core.state.records import Task


def take_neighbours(queue: Queue, most: int, budget: int) -> list[Task]:
    """Takes at least one task from the front of a queue, and at most `most`.

    Results that are soon used may add up to `budget` bytes, if that is not 0, so that all workers
    stay near the same place in the graph and none piles up results that can't be used yet. Within
    that, the run ends where the fewest of them will be needed together with later tasks' results.
    Inputs of the same task stay together whatever their size, since they must meet anyway.
    """
    run: list[Task] = []
    parted: list[int] = []  # for each length, the results that ending there would part from a user
    awaiting: list[int] = []  # a heap of the last uses of the run's results
    made = previous_use = 0
    while (task := queue.first()) is not None:
        while awaiting and awaiting[0] < task.key:
            heappop(awaiting)
        parted.append(len(awaiting))
        if len(run) == most:
            break
        group, use = task.group, last_use(task.result)
        # One that outlasts its group is kept wherever it runs, so it is no reason to stop.
        if use and (use < group.last_key or use == previous_use):
            made += group.size or budget // LEAST_WAITING
            if 0 < budget < made and len(run) >= LEAST_WAITING and use != previous_use:
                break
            heappush(awaiting, use)
        previous_use = use
        run.append(task)
        queue.drop_first()
    else:
        return run
    length = min(range(len(run), len(run) // 2, -1), key=parted.__getitem__)
    for task in run[length:]:
        queue.push(task)
    return run[:length]
