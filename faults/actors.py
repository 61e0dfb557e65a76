"""Jobs that call actors. The actors and tasks here are pickled by value."""

from __future__ import annotations

import asyncio
import os
import sys
import threading
import time
from pathlib import Path
from typing import Any

import cloudpickle

from faults import kernels
from faults.jobs import Answer, Job
from slackwater import Client, ClusterError, DataLost, get_worker, wait
from slackwater.bench.kernels import noise
from slackwater.config.limits import KIB

cloudpickle.register_pickle_by_value(sys.modules[__name__])

CALLS = 20
PACE = 0.02


class Ledger:
    """Each call checks that what the others left in its process is still there."""

    made_in = 0

    def __init__(self, path: Path | None = None) -> None:
        self.rows: list[Any] = []
        self.worker = get_worker().name
        self._path, self._pid, self._lock = path, os.getpid(), threading.Lock()
        self._loop: asyncio.AbstractEventLoop | None = None
        type(self).made_in, os.environ["FAULTS_ROWS"] = self._pid, "0"

    async def add(self, row: Any, *_: Any) -> int:
        assert self._lock.acquire(blocking=False), "two calls overlap"
        self._loop = self._loop or asyncio.get_running_loop()
        assert self._loop is asyncio.get_running_loop(), "it has another event loop"
        assert type(self).made_in == self._pid == os.getpid(), "its class or process is another"
        assert os.environ["FAULTS_ROWS"] == str(len(self.rows)), "its variables were tidied"
        await asyncio.sleep(PACE)
        self.rows.append(row)
        os.environ["FAULTS_ROWS"] = str(len(self.rows))
        if self._path:
            with self._path.open("a") as file:
                print(row, file=file)
        self._lock.release()
        return len(self.rows)


def _start(job: Job, path: Path | None = None) -> Any:
    ledger: Any = job.client.submit(Ledger, path, actor=True).result()
    job.place = ledger.worker
    return ledger


def ordered_calls(job: Job) -> Answer:
    """Calls run once each and in order, though some wait for their arguments."""
    ledger, calls = _start(job), []
    for index in range(CALLS):
        slow = [job.submit(noise, 300 * KIB, job.seed, index, pace=0.1)] if index % 7 == 3 else []
        calls.append(ledger.add(index, *slow))
    found = [call.result() for call in calls], ledger.rows
    return str(found), lambda: str((list(range(1, CALLS + 1)), list(range(CALLS))))


def _add_some(ledger: Any, caller: int) -> None:
    run = os.urandom(4).hex()  # since a task that is lost starts again
    for call in [ledger.add((caller, run, index)) for index in range(3)]:
        call.result()


def shared_actor(job: Job) -> Answer:
    """Tasks call one actor. Each one's calls are in order, with none missing and none twice."""
    ledger, callers = _start(job), range(job.nodes)
    job.client.gather([job.submit(_add_some, ledger, caller) for caller in callers])
    runs: dict[tuple[int, str], list[int]] = {}
    for caller, run, index in ledger.rows:
        runs.setdefault((caller, run), []).append(index)
    disordered = [each for each in runs.values() if each != list(range(len(each)))]
    whole = sorted({caller for (caller, _), each in runs.items() if len(each) == 3})
    return str((disordered, whole)), lambda: str(([], list(callers)))


def dropped_calls(job: Job) -> Answer:
    """A client drops its calls' futures and closes. They run, or it hears that one did not."""
    path, is_doomed = Path(job.folder, job.name), job.random.random() < 0.3
    ledger, has_heard = _start(job, path), False
    job.client.publish_dataset(ledger, name=(name := f"parts-{job.seed}"))
    try:
        with Client(job.address, set_as_default=False, timeout=120) as client:
            same = client.get_dataset(name)
            for index in range(CALLS):
                same.add(index)
            if is_doomed:
                wait([same.add(CALLS, client.submit(kernels.refuse))])
    except ClusterError as error:
        if isinstance(error, DataLost) or not is_doomed:
            raise
        has_heard = True
    finally:
        job.client.unpublish_dataset(name)
    while len(ledger.rows) < CALLS:
        time.sleep(0.1)
    rows = list(map(int, path.read_text().split()))
    return str((rows, has_heard)), lambda: str((list(range(CALLS)), is_doomed))
