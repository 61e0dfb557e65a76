"""A real cluster whose nodes are measured from outside, every few milliseconds."""

import contextlib
import itertools
import os
import signal
import threading
import time

from slackwater import Client, LocalCluster, wait
from slackwater.bench.audit import Audit, process_tree
from tests.cluster import chores

MIB = 1 << 20
CAP = 256 * MIB
SAMPLE_SECONDS = 0.005
_seeds = itertools.count(1)


def eventually(check, seconds=60):
    deadline = time.monotonic() + seconds
    while not (found := check()):
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.03)
    return found


class Rig:
    def __init__(self, workers, slots=1, cap=CAP, **settings):
        self.cap = cap
        self._stack = contextlib.ExitStack()
        self.cluster = self._stack.enter_context(
            LocalCluster(n_workers=workers, threads_per_worker=slots, memory_limit=cap, **settings)
        )
        self.client = self.connect()
        self.pids = {name: process.pid for name, process in self.cluster.workers.items()}
        self._audit = self._stack.enter_context(Audit(self.pids.values(), cap))
        self._lock, self._closing = threading.Lock(), threading.Event()
        self._sampler = threading.Thread(target=self._sample, daemon=True)
        self._sampler.start()

    def __enter__(self):
        return self

    def __exit__(self, failed, *_):
        with self._stack:
            self._closing.set()
            self._sampler.join()
            if not failed:
                self.check_cap()

    def _sample(self):
        while not self._closing.wait(SAMPLE_SECONDS * max(len(self.pids), 1)):
            self.peak()

    def peak(self):
        with self._lock:
            return self._audit.usage().peak

    def check_cap(self):
        assert self.peak() <= self.cap, f"a node held {self.peak() / MIB:.1f} MiB"

    def connect(self, name=None):
        return self._stack.enter_context(Client(self.cluster, set_as_default=False, name=name))

    def on(self, worker, function, *args, **kwargs):
        return self.client.submit(function, *args, workers=[worker], pure=False, **kwargs)

    def fill(self, worker, mib, each=8):
        """Makes a worker keep this much, and returns the futures by their seeds."""
        seeds = itertools.islice(_seeds, mib // each)
        blocks = {seed: self.on(worker, chores.block, seed, each * MIB) for seed in seeds}
        wait(list(blocks.values()), timeout=120)
        return blocks

    def check_intact(self, blocks):
        checks = [self.client.submit(chores.is_block, b, s, pure=False) for s, b in blocks.items()]
        wait(checks, timeout=120)
        assert all(self.client.gather(checks))

    def holders(self, future):
        names = {f"tcp://{w['address']}": name for name, w in self.workers().items()}
        return {names.get(address) for address in self.client.who_has([future])[future.key]}

    def workers(self):
        return {worker["name"]: worker for worker in self.client.ask("workers")}

    def status(self):
        return self.client.ask("status")

    def total(self, name):
        return self.status()["totals"][name]

    def signal(self, worker, number):
        for pid in process_tree(self.pids[worker]):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, worker):
        self.signal(worker, signal.SIGKILL)
