"""What a flood of one-task jobs costs the scheduler, and what it leaves of one large job.

    python -m benchmarks.history_cost [--jobs 300000] [--users 600]

It drives the real state machine and journal, with one stand-in worker and a made-up clock.
"""

import argparse
import asyncio
import contextlib
import gc
import tempfile
import time
from itertools import count
from pathlib import Path

from slackwater.config.limits import GIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.protocol import clients, workers
from slackwater.protocol.base import COUNTER_BITS, basis_of
from slackwater.runtime.scheduler.state.journal import Journal

JOBS_A_TICK = 25  # so 1,000 a second


class Flood:
    def __init__(self, journal, users):
        self.journal, self.now, self.longest = journal, time.time(), 0.0
        self.machine = SchedulerMachine(SchedulerSettings(), self.now, [], [])
        hello = workers.Register("w", "w:1", 1, 4, GIB, {}, [], [], [], workers.Health())
        self.handle(events.WorkerSpoke("w", [hello]))
        self.counters = {user: (count(1), count(1)) for user in range(1, users + 1)}
        for user in self.counters:
            self.handle(events.ClientSpoke(user, [clients.ClientHello(user, f"user {user}")]))

    def handle(self, event):
        began = time.thread_time()
        answer = self.machine.handle(event, self.now)
        if write := self.machine.ready(self.now).write:
            self.journal.write(write.rows, lambda: None)
            self.machine.handle(events.Written(write.number), self.now)
        self.longest = max(self.longest, time.thread_time() - began)
        return answer

    def run_job(self, user, name, seconds):
        seqs, numbers = self.counters[user]
        key = user << COUNTER_BITS | (number := next(numbers))
        task = clients.TaskSpec(key, f"{name}-{key}", 0, [], b"")
        submit = clients.Submit(next(seqs), number, name, 1, [name], [task], [key])
        self.handle(events.ClientSpoke(user, [submit]))
        done = workers.Done(key, key, 8, 7, basis_of([]), seconds)
        self.handle(events.WorkerSpoke("w", [done]))
        self.handle(events.ClientSpoke(user, [clients.Release(next(seqs), [key])]))

    def tick(self):
        self.now += TICK_SECONDS
        self.handle(events.DiskState(self.journal.free, ""))
        self.handle(events.Tick(["w"]))

    def search(self, **fields):
        while True:
            with contextlib.suppress(TimeoutError):
                return self.handle(events.Inspect("history", fields))


async def measure(journal, folder, jobs, users):
    flood, began = Flood(journal, users), time.thread_time()
    flood.run_job(1, "large", 36_000.0)
    for number in range(jobs):
        flood.run_job(1 + number % users, "tiny", 0.002)
        if number % JOBS_A_TICK == 0:
            flood.tick()
        if number % 1_000 == 0:
            await journal.flush()
    print(f"loop's CPU: {1e6 * (time.thread_time() - began) / jobs:.0f} µs a job")
    print(f"longest turn: {1e3 * flood.longest:.1f} ms")
    for _ in range(200):
        flood.tick()
    await journal.flush()
    size = sum(path.stat().st_size for path in Path(folder).glob("journal.*"))
    print(f"journal: {size / MIB:.1f} MiB")
    began = time.thread_time()
    flood.machine = SchedulerMachine(SchedulerSettings(), flood.now, journal.load(), [])
    print(f"reading it back: {time.thread_time() - began:.2f} s")
    flood.machine.cluster.recovering = False  # no client is going to return
    flood.longest, began = 0.0, time.thread_time()
    found = flood.search()
    print(f"search: {time.thread_time() - began:.3f} s, longest turn {1e3 * flood.longest:.1f} ms")
    print(f"{found.matched:,} records; {sum(each.jobs for each in found.users):,} jobs in totals")
    print(f"the large job is kept: {bool(flood.search(name='large').jobs)}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--jobs", type=int, default=300_000)
    parser.add_argument("--users", type=int, default=600)
    options = parser.parse_args()
    gc.set_threshold(2_000, 1 << 30, 1 << 30)  # as the scheduler does
    with tempfile.TemporaryDirectory() as folder, contextlib.closing(Journal(folder)) as journal:
        asyncio.run(measure(journal, folder, options.jobs, options.users))


if __name__ == "__main__":
    main()
