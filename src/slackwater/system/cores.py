"""Whether tasks are computing, and whether there are cores to spare, as the kernel tells it."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path
from typing import NamedTuple

from slackwater.system.cgroups import folders

LEAST_SPARE = 0.1  # of the cores' time; with less left idle they count as full


class CoreTimes(NamedTuple):
    """Counters, for the cores that this process may run on."""

    idle: int
    total: int
    throttled: int  # periods in which a quota stopped its control group

    def were_full_since(self, earlier: CoreTimes) -> bool:
        is_busy = self.idle - earlier.idle < LEAST_SPARE * (self.total - earlier.total)
        return is_busy or self.throttled > earlier.throttled


class Cores:
    def __init__(self, proc: Path = Path("/proc")) -> None:
        self._proc = proc
        self._quotas = [each / "cpu.stat" for each in folders("cpu", proc / "self")]

    def times(self) -> CoreTimes:
        usable = {f"cpu{core}" for core in os.sched_getaffinity(0)}
        # Each row has user, nice, system, idle, iowait, irq, softirq and steal.
        rows = [list(map(int, row[1:9])) for row in _rows(self._proc / "stat") if row[0] in usable]
        stops = (row[1] for path in self._quotas for row in _rows(path) if row[0] == "nr_throttled")
        idle = sum(row[3] + row[4] for row in rows)
        return CoreTimes(idle, sum(map(sum, rows)), sum(map(int, stops)))

    def is_computing(self, pid: int) -> bool:
        """Whether one of its threads is on a core, or waits only for one."""
        with contextlib.suppress(OSError):  # it has ended
            for thread in (self._proc / str(pid) / "task").iterdir():
                if (thread / "stat").read_bytes().rpartition(b") ")[2].startswith(b"R"):
                    return True
        return False


def _rows(path: Path) -> list[list[str]]:
    with contextlib.suppress(OSError):
        return [line.split(maxsplit=9) for line in path.read_text().splitlines()]
    return []
