"""Gives a task the threads of its slots, and shows it only its own GPUs."""

from __future__ import annotations

import os
import sys

from slackwater.protocol.slots import ONE_SLOT, Equipment
from slackwater.system.gpus import GPU_VARIABLE, named
from slackwater.task.environment import THREAD_VARIABLES


class Equipper:
    """The worker keeps a process to one equipment, as CUDA reads its variable only once."""

    def __init__(self) -> None:
        self.current = ONE_SLOT
        self._covered: dict[str, str | None] = {}

    def lift(self) -> None:
        """Set-up, and a job's variables, are changed beneath it."""
        covered, self._covered = self._covered, {}
        for name, value in covered.items():
            os.environ.pop(name, None) if value is None else os.environ.update({name: value})

    def apply(self, equipment: Equipment) -> None:
        """After `lift`."""
        slots, devices = equipment
        variables = dict.fromkeys(THREAD_VARIABLES, str(slots)) if slots > 1 else {}
        if devices:
            variables[GPU_VARIABLE] = named(devices, os.environ.get(GPU_VARIABLE))
        self._covered = {name: os.environ.get(name) for name in variables}
        os.environ.update(variables)
        if slots != self.current[0]:
            _resize_pools(slots)
        self.current = equipment


def _resize_pools(threads: int) -> None:
    """Of the libraries that are loaded already. Others will read the variables."""
    from threadpoolctl import threadpool_limits

    threadpool_limits(threads)
    if pyarrow := sys.modules.get("pyarrow"):
        pyarrow.set_cpu_count(threads)
    if numexpr := sys.modules.get("numexpr"):
        numexpr.set_num_threads(threads)
