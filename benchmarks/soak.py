"""Soaks nearly full workers in a seeded mix of awkward tasks from several users.

    python benchmarks/soak.py --minutes 30 --slots 8 16 32 --seed 1

The time is divided among the sizes of worker. Every task fits on a worker alone. It exits with 1
if an answer is wrong, a task fails or takes a minute, a node passes its cap, the ledger's charge
at rest strays from what is held, or too many tasks start twice. It needs polars.
"""

from __future__ import annotations

import argparse
import collections
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import time
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from slackwater import Client, LocalCluster, wait, worker_client
from slackwater.bench.audit import Audit, process_tree, read_counters
from slackwater.config.limits import KIB, MIB

BLOCK = 16 * MIB  # of the results that fill a worker
FULL = 0.9  # of the cap, in such results
ROUND_SECONDS = 20  # after which all users rest, and the ledger is compared with what is held
LONGEST_SECONDS = 60  # from submission, so time in the queue counts too
MOST_OVERCHARGE, MOST_UNDERCHARGE = 0.1, 0.02  # of the cap
MOST_SECOND_STARTS = 0.005


def logged(log, name, function, *args):
    with open(log, "a") as file:
        file.write(name + "\n")
    return function(*args)


def block(seed):
    return np.full(BLOCK // 8, seed)


def total(values):
    return int(values.sum())


def table(seed, rows):
    return {f"key-{row}": [row + seed] for row in range(rows)}


def look_up(values, row):
    return values[f"key-{row}"][0]


def grow(mib):
    pieces = [np.ones(4 * MIB, "B") for _ in range(mib // 4)]
    time.sleep(0.05)
    return sum(int(piece[-1]) for piece in pieces)


def look_up_and_grow(values, mib):
    return look_up(values, 0) + grow(mib)


def with_polars(rows):
    import polars

    frame = polars.DataFrame({"n": polars.int_range(0, rows, eager=True)})
    return frame.group_by(polars.col("n") % 7).agg(polars.len())["len"].sum()


def with_pool(mib):
    with multiprocessing.get_context("fork").Pool(3) as pool:
        return sum(pool.map(eval, [f"len(b'x' * ({mib} << 20)) >> 20"] * 3))


def with_program(mib):
    code = f"print(len(b'x' * ({mib} << 20)) >> 20)"
    return int(subprocess.check_output([sys.executable, "-S", "-c", code]))


def nested(mib):
    with worker_client() as client:
        return sum(client.gather(client.map(grow, [mib] * 3, pure=False)))


class User:
    """Each method named in KINDS returns calls, as (right answer, function, *arguments)."""

    KINDS = ("hot", "growing", "polars", "pools", "programs", "nested", "stored", "cancel", "run")
    WEIGHTS = (6, 6, 3, 3, 3, 2, 3, 2, 1)

    def __init__(self, soak, number):
        self.soak, self.name, self.count = soak, f"user-{number}", 0
        self.random = random.Random(f"{soak.seed} {soak.slots} {number}")
        self.client = Client(soak.cluster, name=self.name, set_as_default=False)
        self.table, self.blocks = None, {}

    def fill(self, seeds):
        self.blocks = dict(zip(seeds, self.client.map(block, seeds), strict=True))
        wait(list(self.blocks.values()))

    def work(self, until):
        while time.monotonic() < until and not self.soak.faults:
            (kind,) = self.random.choices(self.KINDS, self.WEIGHTS)
            began = time.monotonic()
            try:
                calls = getattr(self, kind)()
                futures = self.submit(kind, calls)
                wait(futures, timeout=LONGEST_SECONDS)
                if (got := self.client.gather(futures)) != [call[0] for call in calls]:
                    self.soak.faults.append(f"{kind}: wrong answers, {got}")
            except Exception as error:
                self.soak.faults.append(f"{kind}: {error!r}")
            self.soak.longest = max(self.soak.longest, (time.monotonic() - began, kind))

    def submit(self, kind, calls):
        futures = []
        for _, function, *args in calls:
            self.count += 1
            name = f"{kind}-{self.name}-{self.count}"
            call = (self.soak.log, name, function, *args)
            futures.append(self.client.submit(logged, *call, key=name))
        return futures

    def some(self, least, most):
        """A batch of sizes, up to half as many as a worker has slots."""
        count = self.random.randint(1, self.soak.slots // 2)
        return [self.random.randint(least, most) for _ in range(count)]

    def hot(self):
        if self.table is None or self.random.random() < 0.2:
            seed, rows = self.random.randrange(10**6), self.random.randint(50_000, 300_000)
            self.table = seed, rows, self.client.submit(table, seed, rows)
        seed, rows, future = self.table
        calls = [(row + seed, look_up, future, row) for row in self.random.sample(range(rows), 20)]
        return calls + [
            (seed + mib // 4, look_up_and_grow, future, mib) for mib in self.some(4, 96)
        ]

    def growing(self):
        sizes, cap = self.some(4, 96), self.soak.cap // MIB
        if self.random.random() < 0.3:  # far more than similar tasks have needed
            sizes.append(self.random.randint(cap // 5, cap // 2))
        return [(mib // 4, grow, mib) for mib in sizes]

    def polars(self):
        return [(rows, with_polars, rows) for rows in self.some(1_000, 1_000_000)]

    def pools(self):
        return [(3 * mib, with_pool, mib) for mib in self.some(4, 32)]

    def programs(self):
        return [(mib, with_program, mib) for mib in self.some(4, 96)]

    def nested(self):
        return [(3 * (mib // 4), nested, mib) for mib in self.some(4, 32)[:3]]

    def stored(self):
        seeds = self.random.choices(list(self.blocks), k=4)
        return [(seed * BLOCK // 8, total, self.blocks[seed]) for seed in seeds]

    def cancel(self):
        futures = self.submit("cancel", self.growing() + self.pools() + [(0, time.sleep, 30)])
        time.sleep(self.random.random() / 2)
        self.client.cancel(futures)
        return []

    def run(self):
        assert set(self.client.run(abs, -1).values()) == {1}
        return []


class Soak:
    def __init__(self, options, slots, folder):
        self.seed, self.slots, self.cap = options.seed, slots, slots * options.mib_a_slot * MIB
        self.log = str(folder / f"starts-{slots}")
        self.faults, self.longest, self.strays = [], (0.0, ""), []
        self.cluster = LocalCluster(
            n_workers=options.workers, threads_per_worker=slots, memory_limit=self.cap
        )
        self.pids = {str(name): process.pid for name, process in self.cluster.workers.items()}

    def run(self, seconds, user_count):
        with self.cluster, Audit(self.pids.values()) as audit:
            users = [User(self, number) for number in range(user_count)]
            blocks = int(FULL * self.cap * len(self.pids) / BLOCK)
            for number, user in enumerate(users):
                user.fill(range(number, blocks, user_count))
            end = time.monotonic() + seconds
            with ThreadPoolExecutor(user_count) as pool:
                while (now := time.monotonic()) < end and not self.faults:
                    list(pool.map(User.work, users, [min(now + ROUND_SECONDS, end)] * user_count))
                    self.compare_ledgers(users[0].client)
            self.peak = audit.usage().peak
            for user in users:
                user.client.close()
        if self.peak > self.cap:
            self.faults.append(f"a node held {self.peak // MIB} MiB")

    def compare_ledgers(self, client):
        """It looks for a while: cancelled tasks unwind, and idle processes shrink after 10 s."""
        deadline = time.monotonic() + 15
        while True:
            time.sleep(1)
            workers = client.scheduler_info()["workers"].values()
            strays = [(w["task_memory"] - held(self.pids[w["name"]])) / self.cap for w in workers]
            is_near = min(strays) >= -MOST_UNDERCHARGE and max(strays) <= MOST_OVERCHARGE
            if is_near or time.monotonic() > deadline:
                break
        self.strays += strays
        if not is_near:
            self.faults.append(f"the ledgers' charges are off by {strays} of the cap")

    def report(self):
        """Returns the number of tasks, and how many of them started more than once."""
        starts = collections.Counter(Path(self.log).read_text().split())
        again = collections.Counter(name.split("-")[0] for name, n in starts.items() if n > 1)
        print(
            f"{self.slots} slots: {len(starts):,} tasks, {again.total()} started again "
            f"{dict(again)}; longest batch {self.longest[0]:.1f} s ({self.longest[1]}); "
            f"peak {self.peak // MIB:,} of {self.cap // MIB:,} MiB; charged beyond what is held "
            f"{min(self.strays):+.1%} to {max(self.strays):+.1%} of the cap",
            *(f"\n  FAULT {fault[:400]}" for fault in self.faults),
            flush=True,
        )
        return len(starts), again.total()


def held(worker):
    """The anonymous memory of a worker's descendants, with each page counted once."""
    paths = (f"/proc/{pid}/smaps_rollup" for pid in process_tree(worker)[1:])
    return sum(read_counters(path, "Pss_Anon")["Pss_Anon"] for path in paths) * KIB


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--minutes", type=float, default=30)
    parser.add_argument("--slots", type=int, nargs="+", default=[8, 16, 32])
    parser.add_argument("--mib-a-slot", type=int, default=128)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--users", type=int, default=4)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    os.environ.setdefault("POLARS_MAX_THREADS", "4")  # so that the mix is the same on any machine
    reasons = collections.Counter()
    warnings.simplefilter("always")
    warnings.showwarning = lambda message, *_: reasons.update([str(message)])
    tasks = again = faults = 0
    with tempfile.TemporaryDirectory() as folder:
        for slots in options.slots:
            soak = Soak(options, slots, Path(folder))
            soak.run(60 * options.minutes / len(options.slots), options.users)
            count, repeated = soak.report()
            tasks, again, faults = tasks + count, again + repeated, faults + len(soak.faults)
    for reason, count in reasons.most_common():
        print(f"  warned {count} times: {reason}")
    print(f"{faults} faults; {again} of {tasks:,} tasks started again ({again / tasks:.2%})")
    return bool(faults) or again >= MOST_SECOND_STARTS * tasks


if __name__ == "__main__":
    sys.exit(main())
