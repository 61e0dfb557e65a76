"""Times a standby's takeover under the nightly job, on real etcd, with workers that only pretend.

    python benchmarks/takeover.py --workers 1000 --tasks 3000000 --freeze-at 0.5

A frozen leader is as silent as a machine that is gone. Without --freeze-at it is a clean run, and
with --standbys 0 one without etcd, to compare with.
"""

from __future__ import annotations

import argparse
import asyncio
import contextlib
import gc
import json
import multiprocessing
import os
import random
import signal
import threading
import time
from collections import deque
from collections.abc import MutableSequence

import uvloop
from msgspec.msgpack import Decoder
from scheduler_alone import TASKS_A_PART, WORKERS_A_PROCESS, StandIn, cpu_seconds

import slackwater
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.cli.standbys import free_ports, start_etcd
from slackwater.config.limits import GIB
from slackwater.deploy.supervisor import Supervisor
from slackwater.net.schedulers import Schedulers
from slackwater.net.tokens import TOKEN_VARIABLE, new_token
from slackwater.protocol import workers as link


class Survivor(StandIn):
    """Takes `pace` seconds for each step, and offers what it holds to each new leader."""

    def __init__(self, number: int, pace: float, resumed: MutableSequence[float]) -> None:
        super().__init__(number)
        self.number, self.pace, self.resumed = number, pace, resumed
        self.copies: dict[int, link.Held] = {}
        self.recent: deque[link.Made] = deque(maxlen=64)
        self.done: deque[tuple[float, link.Done]] = deque()
        self.free_at = 0.0

    async def serve(self, scheduler: str, token: str) -> None:
        name, process = self.address, random.getrandbits(60)
        schedulers = Schedulers(scheduler)
        while True:
            with contextlib.suppress(OSError):
                self.channel = await schedulers.connect(token, 15)
                self.queue, self.fetching, self.is_new = [], {}, True
                self.done.clear()
                held = [copy for key, copy in self.copies.items() if key in self.held]
                hello = link.Register(
                    name, name, process, 1, 16 * GIB, {}, [], held, [], self.health
                )
                hello.recent = list(self.recent)
                self.channel.send([hello])
                beating = asyncio.create_task(self.beat())
                await self.channel.pump(Decoder(list[link.ToWorker]), self.hear)
                beating.cancel()
            await asyncio.sleep(0.1)

    def hear(self, messages: list[link.ToWorker]) -> None:
        if self.is_new and any(isinstance(each, link.Run) for each in messages):
            self.is_new, self.resumed[self.number] = False, time.time()
        super().hear(messages)

    def finish(self, run: link.Run) -> link.Done:
        done = super().finish(run)
        self.held.remove(run.key)
        self.free_at = max(self.free_at, time.monotonic()) + self.pace * run.steps
        self.done.append((self.free_at, done))
        asyncio.get_running_loop().call_later(self.free_at - time.monotonic() + 0.002, self.ended)
        return done

    def report(self, messages: list[link.FromWorker]) -> None:
        for each in messages:
            if isinstance(each, link.Fetched):
                self.copies[each.key] = link.Held(each.key, 1, each.size, each.checksum, 0, False)
        super().report([each for each in messages if not isinstance(each, link.Done)])

    def ended(self) -> None:
        reports: list[link.FromWorker] = []
        while self.done and self.done[0][0] <= time.monotonic():
            reports.append(done := self.done.popleft()[1])
            self.held.add(done.key)
            self.copies[done.key] = link.Held(
                done.key, 1, done.size, done.checksum, done.basis, False
            )
            self.recent.append((done.key, done.checksum, done.basis))
        if reports:
            super().report(reports)


def pretend(
    scheduler: str, token: str, numbers: range, pace: float, resumed: MutableSequence[float]
) -> None:
    async def serve_all() -> None:
        await asyncio.gather(*(Survivor(n, pace, resumed).serve(scheduler, token) for n in numbers))

    gc.disable()
    uvloop.run(serve_all())


def start_schedulers(supervisor: Supervisor, standbys: int, token: str) -> list[str]:
    ports = free_ports(0, standbys + 6)
    etcd = start_etcd(supervisor, supervisor.folder, ports[1 + standbys :]) if standbys else ""
    for port in ports[: 1 + standbys]:
        flags = [f"--port={port}", f"--state-dir={supervisor.folder / str(port)}", f"--etcd={etcd}"]
        environment = {**os.environ, TOKEN_VARIABLE: token}
        supervisor.start(f"127.0.0.1:{port}", ["scheduler", *flags], environment, restart=False)
    return [f"127.0.0.1:{port}" for port in ports[: 1 + standbys]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=1000)
    parser.add_argument("--tasks", type=int, default=3_000_000)
    parser.add_argument("--pace-ms", type=float, default=20)
    parser.add_argument("--standbys", type=int, default=1)
    parser.add_argument("--freeze-at", type=float, help="a share of the job")
    options = parser.parse_args()
    gc.disable()
    graph, answer = Nightly(Size(nodes=1, keep_mib=round(options.tasks / TASKS_A_PART))).graph
    token, context = new_token(), multiprocessing.get_context("spawn")
    resumed = context.RawArray("d", options.workers)
    with contextlib.closing(Supervisor()) as supervisor:
        address = ",".join(start_schedulers(supervisor, options.standbys, token))
        client = slackwater.Client(address, token=token)
        for first in range(0, options.workers, WORKERS_A_PROCESS):
            numbers = range(first, min(first + WORKERS_A_PROCESS, options.workers))
            arguments = address, token, numbers, options.pace_ms / 1000, resumed
            context.Process(target=pretend, args=arguments, daemon=True).start()
        client.wait_for_workers(options.workers)
        while options.standbys and not client.ask("status")["standbys"]["in_step"]:
            time.sleep(0.2)
        processes = supervisor.processes()
        leader, figures = processes[client.link.leader], {"tasks": len(graph)}
        print({name: process.pid for name, process in processes.items()}, leader.pid, flush=True)
        frozen: list[float] = []

        def freeze() -> None:
            with slackwater.Client(address, token=token, set_as_default=False) as watcher:
                while not frozen:
                    time.sleep(0.5)
                    jobs = watcher.ask("status")["jobs"]
                    if jobs and jobs[0]["finished"] >= options.freeze_at * len(graph):
                        leader.send_signal(signal.SIGSTOP)
                        frozen.append(time.time())
                        print("frozen at", frozen[0], flush=True)

        if options.freeze_at:
            threading.Thread(target=freeze, daemon=True).start()
        began = time.monotonic()
        client.get(graph, answer)
        figures["seconds"] = round(time.monotonic() - began, 1)
        if frozen:
            waits = sorted(each - frozen[0] for each in resumed)
            figures["first, median and last worker resumed"] = [
                round(waits[at], 1) for at in (0, len(waits) // 2, -1)
            ]
        figures["recomputed"] = client.ask("status")["totals"]["tasks_recomputed"]
        figures["leader's CPU seconds"] = cpu_seconds(leader.pid)
        figures["others' CPU seconds"] = [
            cpu_seconds(each.pid) for each in processes.values() if each is not leader
        ]
        print(json.dumps(figures), flush=True)
        leader.kill()
        for child in context.active_children():
            child.kill()
    os._exit(0)  # freeing the graph takes longer than running it


if __name__ == "__main__":
    main()
