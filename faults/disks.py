"""Faults of the disks under a cluster with standbys: damaged, full, and restored from a backup."""

from __future__ import annotations

import asyncio
import contextlib
import shutil
import time
from pathlib import Path
from random import Random

from faults.damage import damage_file
from faults.plan import ETCD, Fault
from faults.standbys import ALONE_SECONDS, TAKEOVER_SECONDS, Takeovers, backup_of, swap_disk
from slackwater.bench.kernels import noise
from slackwater.config.limits import KIB, MIB

FULL_SECONDS = 10.0  # for which a change waits for room, and after which a leader hands over


class DiskFaults(Takeovers):
    _literal = b""

    async def damage_literal(self, fault: Fault) -> None:
        """A stopped scheduler's copy of a scattered value is damaged, and must be repaired.

        A leader with a damaged copy is started first, so that the good ones follow it.
        """
        cluster, leader = self._cluster, await self._protected()
        schedulers, random = self._record.plan.schedulers, Random(fault.seconds)
        standbys = [name for name in schedulers if name != leader]
        stopped = [leader, *standbys] if fault.manner == "leader" else standbys[:1]
        await asyncio.gather(*map(cluster.kill, stopped))
        if not (file := self._kept_literal(stopped[0])):
            raise FileNotFoundError(f"{stopped[0]} was in step without the scattered value")
        damage_file(file, random.choice(("flip", "overwrite", "truncate", "remove")), random)
        for name in stopped:
            await cluster.start_server(name)
            await asyncio.sleep(ALONE_SECONDS if name == leader else 0)
        leader = await self._protected()
        deadline = time.monotonic() + TAKEOVER_SECONDS
        while lacking := [name for name in schedulers if not self._kept_literal(name)]:
            if lacking != stopped[:1] or lacking != [leader] or time.monotonic() > deadline:
                text = f"{lacking} lack a scattered value, after damage to {stopped[0]}'s copy"
                return self._record.violate("lost-literal", text)
            await asyncio.sleep(0.2)
        self._record.exercised["literals repaired"] += 1

    async def fill_disk(self, fault: Fault) -> None:
        """Another program fills state disks, and takes whatever room comes free there."""
        cluster, leader = self._cluster, await self._protected()
        schedulers = self._record.plan.schedulers
        names = {"leader": [leader], "standbys": [n for n in schedulers if n != leader]}
        fillers = [
            cluster.state_of(name).with_name("filler")
            for name in names.get(fault.manner, schedulers)
        ]
        filling = asyncio.create_task(_keep_full(fillers))
        try:
            await asyncio.sleep(FULL_SECONDS)
            if fault.manner == "leader":
                await self._replaced(leader)
            elif fault.manner == "standbys":
                await self._acknowledging("its standbys' disks were full")
            await asyncio.sleep(FULL_SECONDS / 2 * (fault.manner == "all") + fault.seconds)
        finally:
            filling.cancel()
            for filler in fillers:
                filler.unlink()
        await self._acknowledging("its disks had room again")

    async def restore_etcd(self, fault: Fault) -> None:
        """etcd and the standbys go back to one earlier moment. The leader's folder starts first."""
        newest = await self._go_back(fault)
        await self._cluster.start_server(newest)
        await self._acknowledging("etcd was restored")
        await self._start_all_but(newest)

    async def mistake_etcd(self, fault: Fault) -> None:
        """The same, but the old folders start first, and must wait for the newest."""
        newest = await self._go_back(fault)
        await self._start_all_but(newest)
        await self._stay_leaderless("folders as old as etcd's backup")
        await self._cluster.start_server(newest)
        await self._acknowledging("the newest folder was started")

    async def _go_back(self, fault: Fault) -> str:
        """Leaves only etcd running, from a backup. Returns who has the work done since."""
        cluster, leader = self._cluster, await self._protected()
        standbys = [name for name in self._record.plan.schedulers if name != leader]
        self._record.injection(fault).copied = time.monotonic()
        for member in ETCD:
            cluster.processes[member].freeze()
        await asyncio.sleep(0.05)  # for writes that were under way
        await asyncio.gather(*map(cluster.kill, standbys))
        for state in map(cluster.state_of, ETCD):
            await asyncio.to_thread(shutil.copytree, state, backup_of(state))
        for member in ETCD:
            cluster.processes[member].thaw()
        await self._acknowledging("its standbys were lost")
        await asyncio.sleep(2)
        await asyncio.gather(*map(cluster.kill, [leader, *ETCD]))
        for member in ETCD:
            swap_disk(cluster.state_of(member))
            await cluster.start_server(member)
        self._record.exercised["restores of etcd"] += 1
        return leader

    async def _start_all_but(self, scheduler: str) -> None:
        for name in self._record.plan.schedulers:
            if name != scheduler:
                await self._cluster.start_server(name)

    def _kept_literal(self, scheduler: str) -> Path | None:
        """Its whole copy of the value that `Loader.keep` scatters, as the first to be seen was."""
        for path in (self._cluster.state_of(scheduler) / "blobs").iterdir():
            with contextlib.suppress(FileNotFoundError):
                content = path.read_bytes()
                if not self._literal and noise(MIB, self._record.plan.seed).tobytes() in content:
                    self._literal = content
                if content and content == self._literal:
                    return path
        return None


async def _keep_full(fillers: list[Path]) -> None:
    while True:
        for filler in fillers:
            with contextlib.suppress(OSError), open(filler, "ab", buffering=0) as file:
                while True:
                    file.write(bytes(256 * KIB))
        await asyncio.sleep(0.01)
