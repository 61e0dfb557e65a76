"""Records what a machine does, from /proc, and what workers' slots do, from their reports."""

from __future__ import annotations

import contextlib
import json
import os
import sys
import threading
import time
from pathlib import Path
from typing import NamedTuple

from slackwater.bench.audit import process_tree

INTERVAL_SECONDS = 0.25
TICKS = os.sysconf("SC_CLK_TCK")


class Reading(NamedTuple):
    """Totals. All but the time and the bytes are in seconds of a core, or of the disk."""

    time: float
    busy: float  # in anything, on the cores that this process may use
    watched: float  # the part of that in the first processes that the meter was given,
    other: float  # and in the second
    disk_busy: float
    disk_bytes: float
    sent_bytes: float  # to other machines
    stolen: float = 0.0  # by the host of a virtual machine


class Meter(threading.Thread):
    def __init__(self, folder: Path, watched: list[int], other: list[int]) -> None:
        super().__init__(daemon=True)
        device = folder.stat().st_dev
        self._disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self._roots, self.readings = (watched, other), list[Reading]()
        self.start()

    def run(self) -> None:
        cores = {f"cpu{each}" for each in os.sched_getaffinity(0)}
        while True:
            rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
            rows = [row for row in rows if row[0] in cores]
            busy = sum(int(row[column]) for row in rows for column in (1, 2, 3, 6, 7)) / TICKS
            stolen = sum(int(row[8]) for row in rows) / TICKS
            disk = [int(each) for each in self._disk.read_text().split()]
            links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
            sent = max((int(row[9]) for row in links if row[0] != "lo:"), default=0)
            used = (sum(map(_core_seconds, roots)) for roots in self._roots)
            moved = 512 * (disk[2] + disk[6])
            self.readings.append(
                Reading(time.time(), busy, *used, disk[9] / 1000, moved, sent, stolen)
            )
            time.sleep(INTERVAL_SECONDS)


def _core_seconds(root: int) -> float:
    ticks = 0
    for pid in process_tree(root) if root > 0 else [-root]:
        with contextlib.suppress(OSError):  # it has just ended
            fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
            ticks += sum(map(int, fields[11 : 15 if root > 0 else 13]))
    return ticks / TICKS


def run_scheduler(log: str, arguments: list[str]) -> None:
    """An ordinary scheduler, which also writes down each worker's reports of its slots' time, and
    what becomes of hot results' copies."""
    from slackwater.cli import main
    from slackwater.core.scheduler.accounts.keeping import Accounts

    book = Accounts.spent

    def spent(accounts, worker, report):
        book(accounts, worker, report)
        now = time.time()
        for each in report.groups:
            group = accounts._cluster.groups.get(each.group)
            named = (group.job.number, group.report.name) if group else (-1, "")
            times = each.running, each.copies, each.disk, each.memory, each.starting
            rows.append((worker.name, *named, now - each.began, now - each.ended, *times))

    rows, Accounts.spent = [], spent
    copies = _record_copies()
    try:
        main(["scheduler", *arguments])
    finally:
        Path(log).write_text(json.dumps({"slots": rows, "copies": copies}))


def _record_copies() -> list[tuple]:
    """Rows of the time, the event, the result's name and size, the worker and its sender."""
    from slackwater.core.replicas.transfers import Transfers

    def record(method: str, event: str) -> None:
        def recorded(transfers, result, *others, **named):
            if result.hot and result.size >= 2**20:
                worker = next(each for each in others if hasattr(each, "incoming"))
                sender = others[1] if event == "source" else worker.incoming.get(result.key)
                names = worker.name, sender.name if sender else ""
                rows.append((time.time(), event, result.name, result.size, *names))
            return real(transfers, result, *others, **named)

        real = getattr(Transfers, method)
        setattr(Transfers, method, recorded)

    rows = []
    events = {"_start": "source", "_blame": "complaint", "gained": "held", "lost": "lost"}
    for method, event in events.items():
        record(method, event)
    return rows


if __name__ == "__main__":
    run_scheduler(sys.argv[1], sys.argv[2:])
