"""Times a scheduler's restart from a large state folder, stage by stage and with no sockets.

    python benchmarks/restart.py [--tasks 2000000] [--graph]

Half of the tasks have finished, with small results. Each is a future, unless --graph makes them
one graph of sums, of which only the totals are held.
"""

import argparse
import asyncio
import contextlib
import gc
import multiprocessing
import resource
import tempfile
import time
from pathlib import Path

from msgspec import msgpack

from slackwater.config.limits import GIB, MAX_BATCH_TASKS
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base.events import ClientSpoke, DiskState, Tick, WorkerSpoke, Written
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.protocol import clients, workers
from slackwater.protocol.base import basis_of
from slackwater.runtime.scheduler.state.journal import Journal

FIRST_KEY, FAN_IN = 1 << 32, 8


class Driver:
    def __init__(self, journal):
        self.journal, self.now, self.runs = journal, 0.0, []
        self.machine = SchedulerMachine(SchedulerSettings(), self.now, journal.load(), [])

    def greet(self, inventory):
        self.turn(DiskState(1000 * GIB, ""))
        hello = workers.Register(
            "w", "w:1", 1, 64, 1000 * GIB, {}, [], inventory, [], workers.Health()
        )
        self.turn(WorkerSpoke("w", [hello]))
        self.turn(ClientSpoke("client", [clients.ClientHello(1, "user")]))

    def turn(self, event):
        self.machine.handle(event, self.now)
        ready = self.machine.ready(self.now)
        self.runs += [each for _, mail in ready.mail for each in mail if type(each) is workers.Run]
        if ready.write:
            self.journal.write(ready.write.rows, int)
            self.machine.handle(Written(ready.write.number), self.now)

    def tick(self):
        self.now += TICK_SECONDS
        self.turn(Tick(["w"]))


def batch(seq, keys, total):
    specs, unused = [], []
    for key in keys:
        is_sum = total and (len(unused) == FAN_IN or key == keys[-1])
        specs.append(clients.TaskSpec(key, f"task-{key}", 0, unused if is_sum else [], bytes(100)))
        unused = [key] if is_sum or not total else [*unused, key]
    return clients.Submit(seq, 1, "job", total, ["all"], specs, want=unused if total else [*keys])


async def fill(journal, options):
    (driver := Driver(journal)).greet(copies := [])
    keys, cluster = range(FIRST_KEY, FIRST_KEY + options.tasks), driver.machine.cluster
    for seq, at in enumerate(range(0, len(keys), MAX_BATCH_TASKS), 1):
        submit = batch(seq, keys[at : at + MAX_BATCH_TASKS], options.graph * len(keys))
        driver.turn(ClientSpoke("client", [submit]))
    while cluster.totals.tasks_finished < len(keys) // 2:
        driver.tick()
        runs, driver.runs, reports = driver.runs, [], []
        for run in runs:
            basis = basis_of(each.checksum for each in run.inputs)
            reports.append(workers.Done(run.key, 1, 18, run.key, basis, 1e-4, bytes(18)))
        driver.turn(WorkerSpoke("w", reports))
    for key, result in cluster.workers["w"].held.items():
        copies.append(workers.Held(key, 1, result.size, result.checksum, 0, False))
    options.inventory.write_bytes(msgpack.encode(copies))


async def restart(journal, options):
    opened, driver = time.process_time(), Driver(journal)
    driver.greet(msgpack.decode(options.inventory.read_bytes(), type=list[workers.Held]))
    read, longest = time.process_time(), 0.0
    while not driver.runs and driver.now < 600:
        began = time.process_time()
        driver.tick()
        longest = max(longest, time.process_time() - began)
    assert not driver.machine.cluster.recovering
    peak = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10
    print(
        f"opened after {opened:.1f} s of processor time, read after {read:.1f}, and at work after "
        f"{time.process_time():.1f}; the longest turn took {longest:.2f} s; {peak} MiB"
    )


def live(life, folder, options):
    gc.set_threshold(2_000, 1 << 30, 1 << 30)  # as a scheduler does
    with contextlib.closing(Journal(folder)) as journal:
        asyncio.run(life(journal, options))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", type=int, default=2_000_000)
    parser.add_argument("--graph", action="store_true")
    options, context = parser.parse_args(), multiprocessing.get_context("fork")
    with tempfile.TemporaryDirectory() as folder:
        options.inventory = Path(folder, "inventory")
        for life in (fill, restart):
            (process := context.Process(target=live, args=(life, folder, options))).start()
            process.join()
            assert process.exitcode == 0
