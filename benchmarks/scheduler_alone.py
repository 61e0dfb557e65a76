"""Times the scheduler alone: a real client and real sockets, but workers that only pretend.

    python benchmarks/scheduler_alone.py --workers 2000 --tasks 3000000 [--unfused]

The graph has the nightly job's shape. With --unfused every task is scheduled on its own.
"""

from __future__ import annotations

import argparse
import asyncio
import gc
import json
import multiprocessing
import os
import random
import time
from pathlib import Path

import uvloop
from msgspec.msgpack import Decoder

import slackwater
from slackwater.bench.audit import read_counters
from slackwater.bench.workload import Size
from slackwater.bench.workloads.graphs import Nightly
from slackwater.config.limits import GIB, HEARTBEAT_SECONDS, MIB
from slackwater.graph import fusion
from slackwater.net import links
from slackwater.protocol import workers as link
from slackwater.protocol.base import as_checksum, basis_of
from slackwater.serialization import serialize

TASKS_A_PART = 10.286
WORKERS_A_PROCESS = 250
WORKERS_A_MACHINE = 20
SUMMARY = serialize(bytes(512))
SUMMARY_BYTES, SUMMARY_CHECKSUM = SUMMARY.tobytes(), SUMMARY.checksum()


class StandIn:
    """Finishes every task at once, after fetching what it lacks, as a real worker reports it."""

    def __init__(self, number: int) -> None:
        machine, port = divmod(number, WORKERS_A_MACHINE)
        self.address = f"127.1.{machine // 250}.{machine % 250 + 1}:{port + 1}"
        self.held: set[int] = set()
        self.fetching: dict[int, link.Fetched] = {}
        self.queue: list[link.Run] = []
        self.beaten = time.monotonic()
        self.health = link.Health(room=12 * GIB)

    async def serve(self, scheduler: str, token: str) -> None:
        self.channel = await links.connect(scheduler, token, links.Purpose.CONTROL, 60)
        name, process = self.address, random.getrandbits(60)
        self.channel.send(
            [link.Register(name, name, process, 1, 16 * GIB, {}, [], [], [], self.health)]
        )
        beating = asyncio.create_task(self.beat())
        await self.channel.pump(Decoder(list[link.ToWorker]), self.hear)
        beating.cancel()

    async def beat(self) -> None:
        while True:
            await asyncio.sleep(max(self.beaten + HEARTBEAT_SECONDS - time.monotonic(), 0.01))
            if time.monotonic() - self.beaten > HEARTBEAT_SECONDS:
                self.report([])

    def report(self, messages: list[link.FromWorker]) -> None:
        if (now := time.monotonic()) - self.beaten > HEARTBEAT_SECONDS / 2:
            messages.append(self.health)
            self.beaten = now
        self.channel.send(messages)

    def hear(self, messages: list[link.ToWorker]) -> None:
        replies: list[link.FromWorker] = []
        for message in messages:
            match message:
                case link.Run():
                    self.queue.append(message)
                    for wanted in message.inputs:
                        if wanted.data is None:
                            self.fetch(wanted, replies)
                case link.Free():
                    self.held.difference_update(key for key, _ in message.copies)
                case link.Acquire():
                    self.fetch(message, replies)
                case link.Source() if message.key in self.fetching:
                    self.held.add(message.key)
                    replies.append(self.fetching.pop(message.key))
        waiting = []
        for run in self.queue:
            if self.fetching and any(each.key in self.fetching for each in run.inputs):
                waiting.append(run)
            else:
                replies.append(self.finish(run))
        self.queue = waiting
        if replies:
            self.report(replies)

    def fetch(self, wanted: link.Input | link.Acquire, replies: list[link.FromWorker]) -> None:
        if wanted.key not in self.held and wanted.key not in self.fetching:
            self.fetching[wanted.key] = link.Fetched(wanted.key, 1, wanted.checksum, wanted.size)
            replies.append(link.Locate(wanted.key, wanted.checksum))

    def finish(self, run: link.Run) -> link.Done:
        self.held.add(run.key)
        basis = basis_of(each.checksum for each in run.inputs)
        if (b"summary" in run.payload or b"total" in run.payload) and b"fit" not in run.payload:
            return link.Done(run.key, 1, SUMMARY.size, SUMMARY_CHECKSUM, basis, 1e-4, SUMMARY_BYTES)
        return link.Done(run.key, 1, MIB, as_checksum(run.key), basis, 1e-4)


def pretend(scheduler: str, token: str, numbers: range) -> None:
    async def serve_all() -> None:
        await asyncio.gather(*(StandIn(number).serve(scheduler, token) for number in numbers))

    gc.disable()
    uvloop.run(serve_all())


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, default=2000)
    parser.add_argument("--tasks", type=int, default=3_000_000)
    parser.add_argument("--unfused", action="store_true")
    options = parser.parse_args()
    if options.unfused:
        fusion.MAX_CHAIN_STEPS = 1
    gc.disable()
    graph, answer = Nightly(Size(nodes=1, keep_mib=round(options.tasks / TASKS_A_PART))).graph
    with (
        slackwater.LocalCluster(n_workers=0, restart=False) as cluster,
        slackwater.Client(cluster) as client,
    ):
        assert cluster.scheduler_process is not None
        pid, share = (
            cluster.scheduler_process.pid,
            min(WORKERS_A_PROCESS, options.workers // 8 or 1),
        )
        for first in range(0, options.workers, share):
            numbers = range(first, min(first + share, options.workers))
            arguments = cluster.scheduler_address, cluster.token, numbers
            multiprocessing.get_context("spawn").Process(
                target=pretend, args=arguments, daemon=True
            ).start()
        client.wait_for_workers(options.workers)
        memory = read_counters(f"/proc/{pid}/status", "VmRSS")["VmRSS"]
        print("scheduler", pid, flush=True)
        cpu, began = cpu_seconds(pid), time.monotonic()
        client.get(graph, answer)
        seconds, cpu = time.monotonic() - began, cpu_seconds(pid) - cpu
        memory = read_counters(f"/proc/{pid}/status", "VmHWM")["VmHWM"] - memory
        while (status := client.ask("status"))["tasks"]:
            time.sleep(1)
    figures = {
        "workers": options.workers,
        "tasks": len(graph),
        "seconds": round(seconds, 1),
        "tasks a second": round(len(graph) / seconds),
        "scheduler microseconds a task": round(cpu / len(graph) * 1e6, 1),
        "scheduler bytes a task": (memory << 10) // len(graph),
        "longest cycle ms": round(status["longest_cycle"] * 1e3),
        "longest stall ms": round(status["longest_stall"] * 1e3),
        "MiB copied": status["totals"]["bytes_copied"] >> 20,
        "recomputed": status["totals"]["tasks_recomputed"],
    }
    print(json.dumps(figures), flush=True)
    os._exit(0)  # freeing the graph takes longer than running it


if __name__ == "__main__":
    main()
