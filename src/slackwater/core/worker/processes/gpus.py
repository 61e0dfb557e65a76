"""Chooses a task's GPUs. The scheduler has seen to it that their amounts fit the worker's."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterable
from math import ceil

from slackwater.core.worker.processes.process import Process
from slackwater.protocol.tasks import Run

ROUNDING = 1e-9


def choose(
    run: Run, count: int, others: Iterable[Run], processes: list[Process]
) -> tuple[int, ...]:
    """Of `count`. Parts of a GPU are packed, to leave whole ones for the tasks that need them.

    There are none if it must wait: amounts that fit the worker together may fit no one device.
    An actor has no resources between its calls, but its GPU's memory is still in use.
    """
    taken = defaultdict[int, float](float)
    for other in others:
        for device in other.devices:
            taken[device] += other.gpus / len(other.devices)
    keeping = Counter(device for each in processes if each.kept for device in each.devices)
    ready = {device for each in processes if each.is_idle for device in each.devices}
    wanted = ceil(run.gpus)

    def cost(device: int) -> tuple[float, int, float, bool]:
        excess = max(taken[device] + run.gpus / wanted - 1 - ROUNDING, 0)
        return excess, keeping[device], -taken[device], device not in ready

    best = sorted(range(max(count, wanted)), key=cost)[:wanted]
    return () if any(cost(device)[0] for device in best) else tuple(sorted(best))
