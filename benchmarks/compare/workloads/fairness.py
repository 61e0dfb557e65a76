"""How long other users wait while the nightly graph is submitted and run."""

from __future__ import annotations

import multiprocessing
import random
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from multiprocessing.connection import Connection
from threading import Event
from typing import TYPE_CHECKING

import numpy as np

from slackwater.bench.kernels import paced_increment
from slackwater.bench.workload import Client, Connect, Figures, Size
from slackwater.bench.workloads.graphs import Nightly

if TYPE_CHECKING:
    from slackwater.bench.audit import Usage

SMALL_JOB_TASKS = 20
SMALL_JOB_GAP_SECONDS = 0.5
BUSY_TASKS = 100
CROWD_PROCESSES = 8
CROWD_TASKS_A_NODE_SECOND = 1.0  # 5% of the slots, at a 50 ms pace


@dataclass(frozen=True)
class User:
    name: str
    seed: int
    tasks: int  # in each job
    mean_gap: float  # seconds between jobs
    pace: float

    def work(self, client: Client, stop: Event) -> list[float]:
        """Submits jobs at random moments until told to stop. Returns how long each took."""
        rng, waits = random.Random(self.seed), []
        while not stop.wait(rng.expovariate(1 / self.mean_gap)):
            numbers = [rng.getrandbits(60) for _ in range(self.tasks)]
            started = time.perf_counter()
            results = client.gather(client.map(paced_increment, numbers, pace=self.pace))
            waits.append(time.perf_counter() - started)
            if results != [number + 1 for number in numbers]:
                raise AssertionError("a small job got a wrong answer")
        return waits


class Fairness(Nightly):
    """A second user's 20-task jobs beside a paced nightly, with `--clients` more if asked."""

    default_size = Size(nodes=32, pace=0.05)
    headline = "small job p95 seconds"

    def crowd(self) -> list[User]:
        """A few users submit most of the work, and a few jobs are large."""
        rng = random.Random(self.size.seed)
        appetites = [rng.paretovariate(1.2) for _ in range(self.size.clients)]
        users: list[User] = []
        for appetite in appetites:
            rate = CROWD_TASKS_A_NODE_SECOND * self.size.nodes * appetite / sum(appetites)
            tasks = min(500, round(3 * rng.paretovariate(1.2)))
            name = f"user-{len(users)}"
            users.append(User(name, rng.getrandbits(60), tasks, tasks / rate, self.size.pace))
        return users

    def prepare(self, connect: Connect) -> None:
        super().prepare(connect)
        size, crowd = self.size, self.crowd()
        second = User("second", size.seed, SMALL_JOB_TASKS, SMALL_JOB_GAP_SECONDS, size.pace)
        busy = [
            User("busy", n, BUSY_TASKS, size.pace + 1e-3, size.pace)
            for n in range(size.busy_clients)
        ]
        groups = [[second], busy, *(crowd[i::CROWD_PROCESSES] for i in range(CROWD_PROCESSES))]
        # In processes of their own, so that they don't wait for the big client's GIL.
        context = multiprocessing.get_context("spawn")
        self.pipes, self.processes = [], []
        for users in filter(None, groups):
            ours, theirs = context.Pipe()
            process = context.Process(target=_host, args=(users, connect, theirs), daemon=True)
            process.start()
            theirs.close()
            self.pipes.append(ours)
            self.processes.append(process)
        for pipe in self.pipes:
            pipe.recv()

    def run(self, client: Client) -> str:
        for pipe in self.pipes:
            pipe.send("start")
        answer = super().run(client)
        for pipe in self.pipes:
            pipe.send("stop")
        return answer

    def finish(self, usage: Usage) -> Figures:
        second, *crowd = (pipe.recv() for pipe in self.pipes)
        crowd = crowd[bool(self.size.busy_clients) :]
        for process in self.processes:
            process.join()
        crowd_waits = [wait for waits in crowd for wait in waits]
        return super().finish(usage) | _tail("small job", second) | _tail("crowd job", crowd_waits)


def _host(users: list[User], connect: Connect, pipe: Connection) -> None:
    """Connects a client for each user, and runs them from one word on the pipe to the next."""
    stop = Event()
    clients = [connect(user.name) for user in users]
    pipe.send("connected")
    pipe.recv()
    with ThreadPoolExecutor(len(users)) as pool:
        working: list[Future[list[float]]] = [
            pool.submit(user.work, client, stop)
            for user, client in zip(users, clients, strict=True)
        ]
        try:
            pipe.recv()
        finally:
            stop.set()
    pipe.send([wait for user in working for wait in user.result()])
    for client in clients:
        client.close()


def _tail(name: str, waits: list[float]) -> Figures:
    if not waits:
        return {}
    return {
        f"{name}s": len(waits),
        f"{name} p95 seconds": float(np.percentile(waits, 95)),
        f"{name} worst seconds": max(waits),
    }
