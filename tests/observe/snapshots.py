"""Seeded statuses of any size, and a dashboard that serves them from a thread."""

import asyncio
import contextlib
import os
import random
import threading
import time

import uvloop

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.observe.server import serve_dashboard
from slackwater.protocol.views import (
    Decision,
    JobView,
    ResultView,
    Status,
    Totals,
    UserView,
    WorkerView,
)

TOKEN = "the-token-that-runs-code"
AWKWARD = '<img src=x onerror="document.title=1"> "a\\b"\n\x1b[2J[bold]é表'


def make_worker(index, rng):
    paused = "its disk is full" if index % 97 == 1 else ""
    fullness = 0.8 if paused or index // 40 % 11 == 3 else rng.uniform(0.2, 0.7)
    on_disk = rng.randrange(8 * GIB) if fullness == 0.8 else 0
    return WorkerView(
        name=f"rack{index // 40}-{index % 40}",
        address=f"rack{index // 40}:{9000 + index % 40}",
        host=f"rack{index // 40}",
        state="paused" if paused else "retiring" if index % 500 == 7 else "running",
        paused=paused,
        slots=4,
        tasks=rng.randrange(8),
        results=rng.randrange(900),
        memory_limit=16 * GIB,
        overhead=300 * MIB,
        task_memory=rng.randrange(GIB, 2 * GIB),
        in_memory=int(fullness * 16 * GIB),
        on_disk=on_disk,
        peak=15 * GIB,
        spilled=on_disk,
        read_back=0,
        paused_seconds=0.0,
    )


def make_status(workers, text="nightly"):
    """`text` stands wherever users choose the words."""
    rng, now = random.Random(1), time.time()
    results = [ResultView(text, text, 2 * GIB, workers, 5000)]
    results += [ResultView(f"('part', {n})", "ana", 90 * MIB, 1, 2) for n in range(9)]
    status = Status(
        time=now,
        started=now - 600,
        recovering=False,
        clients=2,
        tasks=1000,
        policies=["spread", "trim"],
        totals=Totals(tasks_finished=1234, bytes_copied=5 * GIB, bytes_spilled=GIB),
        workers=[make_worker(index, rng) for index in range(workers)],
        jobs=[JobView("7-1", text, text, "running", now - 60, 60.0, 3000, 1234, 9 * GIB)],
        largest=results,
        hottest=results,
        users=[UserView(text, kept=9 * GIB, running_jobs=1)],
        decisions=[Decision(now, "drop", text, "rack0-0", f"no task waits for {text}")],
    )
    for worker in status.workers[1:2]:
        worker.name = worker.paused = text
    return status


@contextlib.contextmanager
def serving(current_status=None, host="127.0.0.1", ask=None, port=0, scripts=lambda step: []):
    """Yields the dashboard's port."""
    loop = uvloop.new_event_loop()
    thread = threading.Thread(target=loop.run_forever)
    thread.start()

    def run(coroutine):
        return asyncio.run_coroutine_threadsafe(coroutine, loop).result(30)

    def answer(verb, arguments):
        if verb == "script":
            return scripts(**arguments)
        if ask:
            return ask(verb, arguments)
        assert (verb, arguments) == ("status", {})
        return current_status()

    try:
        settings = SchedulerSettings(host, state_dir=os.devnull, dashboard_port=port)
        dashboard = run(serve_dashboard(settings, lambda: [TOKEN], answer, lambda _: True))
        try:
            yield dashboard.port
        finally:
            run(dashboard.close())
    finally:
        loop.call_soon_threadsafe(loop.stop)
        thread.join()
        loop.close()
