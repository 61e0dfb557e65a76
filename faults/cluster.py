"""A real cluster behind the proxies or the router, with its observer and memory audit."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import Coroutine, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from faults.network import Network
from faults.observer import Observer, Stopwatch
from faults.plan import SCHEDULER
from faults.processes import Launcher, Process
from faults.record import Record, Said
from faults.router import Router
from slackwater.bench.audit import Audit, Usage
from slackwater.protocol.workers import Register

SHORT_GRACE = "--client-grace=3"


class Cluster:
    observer: Observer
    _stopwatch: Stopwatch

    def __init__(self, record: Record, folder: Path) -> None:
        self.record = record
        self.router = Router(record.plan) if record.plan.routed else None
        kinds = {fault.kind for fault in record.plan.faults}
        taps = record.plan.routed and record.plan.profile == "sick"  # `Stranded` needs the wire
        self.launcher = Launcher(
            folder, self.router, "slow-disk" in kinds, taps, "fail-disk" in kinds
        )
        self.network = Network(record, self.launcher.token)
        self.network.on_passed = self._notice
        self.state = folder / "state"
        self.nodes = {node.name: node for node in record.plan.nodes}
        self.processes: dict[str, Process] = {}
        self._audit = Audit([])
        self._auditor = ThreadPoolExecutor(1)  # so that its calls take turns
        self._audited: dict[int, str] = {}
        self._registered: set[int] = set()
        self._duties: list[asyncio.Task[None]] = []

    async def start(self) -> None:
        await asyncio.gather(self.start_scheduler(), *map(self.start_worker, self.nodes))

    async def gate(self, name: str) -> str:
        """The address at which this worker or client reaches the scheduler."""
        return self.router.address(SCHEDULER) if self.router else await self.network.gate(name)

    def uploads(self) -> int:
        return len(list((self.state / "blobs").iterdir()))

    async def start_scheduler(self) -> None:
        if not await self.try_scheduler():
            raise RuntimeError("the scheduler did not start")

    async def try_scheduler(self) -> bool:
        """False if it exited instead of listening."""
        flags = [SHORT_GRACE] if self.record.plan.profile == "dead-client" else []
        process = self.processes[SCHEDULER] = await self.launcher.scheduler(self.state, *flags)
        if not process.address:
            return False
        self.spawn(self._await_exit(process))
        self.observer = await Observer.of(process.address, self.launcher.token)
        self._stopwatch = Stopwatch(self.record, process, self.observer)
        self.spawn(self._stopwatch.keep_alive())
        self.network.addresses[SCHEDULER] = process.address
        return True

    async def start_worker(self, name: str) -> None:
        process = await self.launcher.worker(self.nodes[name], await self.gate(name))
        self.processes[name] = process
        self.spawn(self._await_exit(process))
        self._audited[process.child.pid] = name
        await self._usage([process.child.pid], self.nodes[name].memory_limit)

    async def kill(self, name: str) -> None:
        self.network.addresses.pop(name, None)
        await self.processes[name].kill()

    @contextlib.contextmanager
    def stalled(self) -> Iterator[None]:
        process, stalls, began = self.processes[SCHEDULER], self.record.stalls, time.monotonic()
        stalls.append((began, math.inf))
        process.freeze()
        try:
            yield
        finally:
            process.thaw()
            stalls[-1] = began, time.monotonic()

    def spawn(self, duty: Coroutine[Any, Any, None]) -> None:
        self._duties.append(asyncio.create_task(duty))

    async def close(self) -> None:
        for duty in self._duties:
            duty.cancel()
        ends = await asyncio.gather(*self._duties, return_exceptions=True)
        self.network.close()
        await self.launcher.close()
        if self.router:
            self.router.close()
        with self._audit, self._auditor:
            usage = await self._usage()
            for pid, peak in usage.peaks.items():
                node = self.nodes[self._audited[pid]]
                self.record.peaks.append((node.name, peak, node.memory_limit))
            self.record.excesses = {self._audited[p]: text for p, text in usage.excesses.items()}
        for end in ends:
            if isinstance(end, Exception):
                raise end

    async def time_peaks(self) -> None:
        """Notes when a node was first seen over its cap, so that the trace can say what it ran."""
        while True:
            await asyncio.sleep(0.25)
            for pid, peak in (await self._usage()).peaks.items():
                if peak > self.nodes[name := self._audited[pid]].memory_limit:
                    self.record.passed_cap.setdefault(name, time.monotonic())

    async def _usage(self, new: Iterable[int] = (), cap: int = 0) -> Usage:
        return await asyncio.wrap_future(self._auditor.submit(self._audit.watch, new, cap))

    async def _await_exit(self, process: Process) -> None:
        status = await process.child.wait()
        if self.processes[process.name] is process:
            self.network.addresses.pop(process.name, None)
        if not process.may_exit:
            when = self.record.when(time.monotonic())
            self.record.violate("crash", f"{process.name} exited with status {status} at {when}")

    def _notice(self, said: Said) -> None:
        if not isinstance(hello := said.message, Register):
            return
        known = hello.process in self._registered
        self._registered.add(hello.process)
        if said.link.scheduler == self.network.addresses.get(SCHEDULER):
            self.spawn(self._stopwatch.time_view(said, known))
