"""Carries out faults. Each public method is a kind of fault, and returns when it is over."""

from __future__ import annotations

import asyncio
import contextlib
import ctypes
import os
import resource
import shutil
import signal
import time
from collections import defaultdict
from dataclasses import replace
from pathlib import Path
from random import Random

import msgspec

from faults.cluster import Cluster
from faults.damage import damage_spill_folder, damage_state_folder
from faults.disks import DiskFaults
from faults.excuses import may_refuse_retirement
from faults.network import Way
from faults.plan import (
    CLIENTS,
    FAULT_SECONDS,
    OF_STANDBYS,
    RESTARTING,
    SCHEDULER,
    SICKNESSES,
    Fault,
)
from faults.processes import Process
from faults.record import Injected, Link, Load
from faults.sickness import Sicknesses
from faults.standbys import StandbyCluster
from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.net.links import parse_address
from slackwater.protocol import workers
from slackwater.protocol.base import Ping, Rejected
from slackwater.system.gate_page import Page

EXIT_SECONDS = 30.0
RETIRE_SECONDS = 120.0  # which outlasts dropped packets
IDLE_CONNECTIONS = 150
# These take turns on one victim. All others overlap freely.
OPERATOR_SECONDS = 30.0  # after which a node that stays frozen is said to be gone
_EXCLUSIVE = (
    *("kill", "vanish", "freeze", "terminate", "retire", "stall", "twin"),
    *(*RESTARTING, *OF_STANDBYS),
)


class Injector:
    def __init__(self, cluster: Cluster) -> None:
        self.lasting = contextlib.ExitStack()  # faults that stay until the jobs have ended
        self._cluster = cluster
        self._network = cluster.network
        self._record = cluster.record
        self._random = Random(cluster.record.plan.seed)
        self._turns: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._takeovers = DiskFaults(cluster) if isinstance(cluster, StandbyCluster) else None

    async def inject_all(self) -> None:
        plan = self._record.plan
        await asyncio.gather(
            asyncio.sleep(FAULT_SECONDS[plan.work]), *map(self.inject, plan.faults)
        )
        if self._takeovers:
            await self._takeovers.settle()

    async def inject(self, fault: Fault) -> None:
        await asyncio.sleep(fault.at)
        async with self._turns[fault.victim] if fault.kind in _EXCLUSIVE else asyncio.Lock():
            doer = self._takeovers if fault.kind in OF_STANDBYS else self
            self._record.injected.append(injected := Injected(fault, time.monotonic()))
            await getattr(doer, "sicken" if fault.kind in SICKNESSES else _method(fault))(fault)
            injected.ended = time.monotonic()

    async def sicken(self, fault: Fault) -> None:
        sickness = getattr(Sicknesses(self._cluster), _method(fault))(fault)
        if fault.manner == "recovering":
            with sickness:
                await asyncio.sleep(fault.seconds)
        else:
            self.lasting.enter_context(sickness)

    async def kill(self, fault: Fault) -> None:
        await self._cluster.kill(fault.victim)
        await asyncio.sleep(fault.seconds)
        folder = self._cluster.launcher.spill_dir(fault.victim)
        if fault.manner == "empty":
            await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
        elif fault.manner == "damaged":
            await asyncio.to_thread(damage_spill_folder, folder, "overwrite", self._random)
        await self._cluster.start_worker(fault.victim)

    async def freeze(self, fault: Fault) -> None:
        process = self._cluster.processes[fault.victim]
        process.freeze()
        await asyncio.sleep(fault.seconds)
        process.thaw()

    async def vanish(self, fault: Fault) -> None:
        """A node falls silent for good, and one with an empty disk takes its place."""
        self._cluster.processes[fault.victim].freeze()
        await asyncio.sleep(fault.seconds)
        await self.kill(replace(fault, seconds=0))

    async def abandon(self, fault: Fault) -> None:
        """Freezes a node until the jobs have ended without it."""
        process = self._cluster.processes[fault.victim]
        process.freeze()
        self.lasting.callback(process.thaw)
        self._cluster.spawn(self._say_gone(fault.victim))

    async def _say_gone(self, name: str) -> None:
        """As an operator would, since what only that node has is waited for until then."""
        await asyncio.sleep(OPERATOR_SECONDS)
        await self._cluster.observer.ask("give_up", workers=[name])

    async def terminate(self, fault: Fault) -> None:
        process = self._cluster.processes[fault.victim]
        if not process.alive:
            return
        started = fault.victim in self._network.addresses  # until then it has no handler
        process.may_exit = True
        process.child.terminate()
        status = await process.exit_status(WorkerSettings().handover_timeout + 5)
        if status is None or (started and status):
            self._record.violate("drain", f"{fault.victim}'s exit status is {status}")
        await self.kill(fault)

    async def retire(self, fault: Fault) -> None:
        """Other faults can make it fail. The worker must then carry on, with nothing lost."""
        cluster, process = self._cluster, self._cluster.processes[fault.victim]
        process.may_exit = True
        words = "retire", fault.victim, f"--address=tcp://{await cluster.gate(CLIENTS[0])}"
        command = await cluster.launcher.start("operator", "slackwater", *words)
        status = await command.exit_status(RETIRE_SECONDS)
        complaint = (cluster.launcher.folder / "logs" / command.name).read_text(errors="replace")
        may_fail = may_refuse_retirement(self._record.plan, fault.victim, complaint)
        if status is None or (status and not may_fail):
            self._record.violate("drain", f"retiring {fault.victim} ended with status {status}")
        left = await process.exit_status(3 if status else EXIT_SECONDS)
        if left or (left is None and status == 0):
            self._record.violate("drain", f"{fault.victim}'s exit status is {left}")
        if left is not None:
            self._record.exercised["retirements"] += 1
            await self.kill(fault)
        else:
            cluster.spawn(self._replace_if_it_leaves(fault, process))

    async def _replace_if_it_leaves(self, fault: Fault, process: Process) -> None:
        """A worker that was lost in mid-retirement is drained when it comes back."""
        status = await process.child.wait()
        async with self._turns[fault.victim]:
            if self._cluster.processes[fault.victim] is process:
                if status:
                    self._record.violate("drain", f"{fault.victim}'s exit status is {status}")
                await self.kill(fault)

    async def kill_task(self, fault: Fault) -> None:
        if children := self._cluster.processes[fault.victim].tree()[1:]:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self._random.choice(children), signal.SIGKILL)

    async def damage_spill(self, fault: Fault) -> None:
        folder = self._cluster.launcher.spill_dir(fault.victim)
        for _ in range(2):
            await asyncio.to_thread(damage_spill_folder, folder, fault.manner, self._random)
            await asyncio.sleep(fault.seconds)

    async def fail_disk(self, fault: Fault) -> None:
        """The worker's writes past the first MiB or so of its spill file fail."""
        process = self._cluster.processes[fault.victim]
        if fault.victim not in self._network.addresses:
            return  # it could not even size its shared memory
        # The limit covers shared memory too, which no failing disk does. A new task process
        # inherits it, and lifts it as it starts: see slow_disk/sitecustomize.py.
        _limit_files(process, max(MIB, ctypes.sizeof(Page)))
        await asyncio.sleep(fault.seconds)
        _limit_files(process, resource.RLIM_INFINITY)

    async def cut_worker(self, fault: Fault) -> None:
        await self._cut(fault, [SCHEDULER])

    async def cut_client(self, fault: Fault) -> None:
        await self._cut(fault, [SCHEDULER])

    async def cut_peers(self, fault: Fault) -> None:
        await self._cut(fault, list(self._cluster.nodes))

    async def isolate(self, fault: Fault) -> None:
        await self._cut(fault, [SCHEDULER, *CLIENTS, *self._cluster.nodes])

    async def part_peers(self, fault: Fault) -> None:
        nodes, router = self._cluster.nodes, self._cluster.router
        if router:
            self.lasting.enter_context(router.dropping(fault.victim, "peers", nodes))
        else:
            self.lasting.enter_context(self._network.cut([(fault.victim, each) for each in nodes]))

    async def drop_packets(self, fault: Fault) -> None:
        assert self._cluster.router
        with self._cluster.router.dropping(fault.victim, fault.manner, self._cluster.nodes):
            await asyncio.sleep(fault.seconds)

    async def corrupt_wire(self, fault: Fault) -> None:
        self._network.corrupting[fault.victim] += 1
        await asyncio.sleep(fault.seconds)
        self._network.corrupting[fault.victim] -= 1

    async def stall(self, fault: Fault) -> None:
        with self._cluster.stalled():
            await asyncio.sleep(fault.seconds)

    async def restart(self, fault: Fault) -> None:
        await self._cluster.kill(SCHEDULER)
        await asyncio.sleep(fault.seconds)
        await self._cluster.start_scheduler()

    async def restart_stale(self, fault: Fault) -> None:
        state = self._new_state()
        if fault.manner == "old":
            with self._cluster.stalled():
                await self._copy_state(state)
            await asyncio.sleep(fault.seconds)
        self._cluster.state = state
        await self.restart(fault)

    async def mistake_state(self, fault: Fault) -> None:
        """Starts with the wrong state folder, and some seconds later with the right one again."""
        right = self._cluster.state
        await self.restart_stale(replace(fault, seconds=0.5))
        await asyncio.sleep(fault.seconds)
        self._cluster.state = right
        await self.restart(replace(fault, seconds=0))

    async def damage_state(self, fault: Fault) -> None:
        """The scheduler must lose nothing by it, or refuse, and then the folder is restored."""
        cluster, backup = self._cluster, self._new_state()
        await cluster.kill(SCHEDULER)
        await self._copy_state(backup)
        injected = self._record.injection(fault)
        injected.detail = damage_state_folder(cluster.state, fault.manner, self._random)
        if await cluster.try_scheduler():
            return
        self._record.exercised["damaged state folders refused"] += 1
        if (status := await cluster.processes[SCHEDULER].exit_status(EXIT_SECONDS)) != 2:
            self._record.violate("crash", f"a damaged {injected.detail} gave status {status}")
        cluster.state, injected.detail = backup, f"(restored) {injected.detail}"
        await cluster.start_scheduler()

    async def twin(self, fault: Fault) -> None:
        twin = await self._cluster.launcher.scheduler(self._cluster.state)
        if twin.address or await twin.exit_status(EXIT_SECONDS) != 2:
            self._record.violate("twin", "a second scheduler was not refused with status 2")
        await twin.kill()

    async def supersede(self, fault: Fault) -> None:
        """Replaces a stalled scheduler from a copy of its state, then leads a worker back to it."""
        cluster, network = self._cluster, self._network
        old, state = cluster.processes[SCHEDULER], self._new_state()
        old.may_exit = True
        with cluster.stalled():
            await self._copy_state(state)
            cluster.state = state
            await cluster.start_scheduler()
            network.reset(_both_ways(SCHEDULER, [*CLIENTS, *cluster.nodes]))
        await asyncio.sleep(fault.seconds)
        seen = len(self._record.links)
        network.detours[stray := self._random.choice(list(cluster.nodes))] = old.address
        network.reset(_both_ways(stray, [SCHEDULER]))
        status = await old.exit_status(1)
        del network.detours[stray]
        for link in self._record.links[seen:]:
            if link.scheduler == old.address and self._knew_of_successor(link):
                self._record.exercised["fencings"] += 1
                replies = [said.message for said in link.said if not said.up]
                status = await old.exit_status(EXIT_SECONDS)
                if status is None or not all(isinstance(m, Rejected | Ping) for m in replies):
                    self._record.violate("unfenced", f"{link} was told {replies[:3]}")
        await old.kill()
        self._record.superseded[old.address] = time.monotonic()

    async def kill_client(self, fault: Fault) -> None:
        plan, launcher = self._record.plan, self._cluster.launcher
        load = Load([await self._network.gate(CLIENTS[0])], plan.seed + 1, 1, doomed=True)
        client = await launcher.start("doomed", "faults.load", msgspec.json.encode(load).decode())
        assert client.child.stdout
        await client.child.stdout.readline()
        await asyncio.sleep(fault.seconds)
        await client.kill()

    async def garbage(self, fault: Fault) -> None:
        """Idle connections and random bytes, to this run's own scheduler and worker."""
        with contextlib.ExitStack() as stack:
            for name in (SCHEDULER, fault.victim) * IDLE_CONNECTIONS:
                if address := self._network.addresses.get(name):
                    with contextlib.suppress(OSError):
                        _, writer = await asyncio.open_connection(*parse_address(address))
                        stack.callback(writer.transport.abort)
                        if not writer.is_closing():
                            writer.write(self._random.randbytes(self._random.choice((0, 9, 9999))))
            await asyncio.sleep(fault.seconds)

    async def _cut(self, fault: Fault, others: list[str]) -> None:
        ways = _both_ways(fault.victim, others)
        if fault.manner in ("out", "in"):
            ways = [way for way in ways if (way[0] == fault.victim) == (fault.manner == "out")]
        with self._network.cut(ways, reset=fault.manner == "reset"):
            await asyncio.sleep(fault.seconds)

    def _new_state(self) -> Path:
        return self._cluster.state.with_name(f"state-{len(self._cluster.launcher.started)}")

    async def _copy_state(self, target: Path) -> None:
        await asyncio.sleep(0.05)  # for a write that was under way
        await asyncio.to_thread(shutil.copytree, self._cluster.state, target)

    def _knew_of_successor(self, link: Link) -> bool:
        """Whether this worker's process had been welcomed by the old scheduler and the new."""
        hellos = {
            each: each.said[0].message.process
            for each in self._record.links
            if each.said and isinstance(each.said[0].message, workers.Register)
        }
        welcomers = {
            each.scheduler
            for each, process in hellos.items()
            if process == hellos.get(link) and each.number < link.number
            if any(isinstance(s.message, workers.Health) for s in each.said[1:])
            if any(isinstance(s.message, workers.WorkerWelcome) and s.passed < each.ended
                   for s in each.said)
        }  # fmt: skip
        current = self._cluster.processes[SCHEDULER].address
        return {link.scheduler, current} <= welcomers and link.said[0].passed < time.monotonic()


def _method(fault: Fault) -> str:
    return fault.kind.replace("-", "_")


def _both_ways(name: str, others: list[str]) -> list[Way]:
    return [way for other in others for way in ((name, other), (other, name))]


def _limit_files(process: Process, size: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        if process.alive:
            limits = size, resource.RLIM_INFINITY
            resource.prlimit(process.child.pid, resource.RLIMIT_FSIZE, limits)
