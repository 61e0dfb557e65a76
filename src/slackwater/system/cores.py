"""What tasks wait for, and whether there are cores to spare, as the kernel tells it."""

from __future__ import annotations

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path
from typing import Literal, NamedTuple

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

    def activity(self, pids: Iterable[int]) -> Literal["computing", "in_io", "asleep"]:
        """They compute if a thread is on a core, or waits only for one. A wait for a disk is one
        that no signal would interrupt."""
        is_in_io = False
        for pid in pids:
            with contextlib.suppress(OSError):  # it has ended
                for thread in (self._proc / str(pid) / "task").iterdir():
                    state = (thread / "stat").read_bytes().rpartition(b") ")[2][:1]
                    if state == b"R":
                        return "computing"
                    is_in_io |= state == b"D"
        return "in_io" if is_in_io else "asleep"


def thread_times(pid: int) -> dict[int, tuple[float, float]]:
    """The seconds for which each thread of a process has run, and has waited for a core."""
    times = {}
    with contextlib.suppress(OSError):  # it has ended
        for thread in Path(f"/proc/{pid}/task").iterdir():
            for ran, waited, _ in _rows(thread / "schedstat"):
                times[int(thread.name)] = int(ran) / 1e9, int(waited) / 1e9
    return times


def _rows(path: Path) -> list[list[str]]:
    with contextlib.suppress(OSError):
        return [line.split(maxsplit=9) for line in path.read_text().splitlines()]
    return []
