"""A cluster of several schedulers on a real etcd, and the faults that only it can meet."""

from __future__ import annotations

import asyncio
import contextlib
import shutil
import signal
import subprocess
import time
from pathlib import Path

from faults.cluster import Cluster
from faults.plan import ETCD, SCHEDULER, Fault
from faults.record import Record
from faults.router import ETCD_PEER_PORT, Router
from faults.witness import Witness
from slackwater.cli import vacancy
from slackwater.config.limits import MIB

SMALL_DISK_BYTES = 256 * MIB  # of a state disk that is to be filled
TAKEOVER_SECONDS = 15.0  # from the loss of a protected leader to the next acknowledgement
CATCH_UP_SECONDS = 60.0
ALONE_SECONDS = 6.0  # longer than a lease and an election: an old disk would have led by then


class StandbyCluster(Cluster):
    """Its scheduler, observer and state folder are those of the last to acknowledge a write."""

    router: Router

    def __init__(self, record: Record, folder: Path) -> None:
        super().__init__(record, folder)
        self._mounts = contextlib.ExitStack()
        self.name = "first"  # in etcd
        self.leader = ""
        self.acknowledged = 0.0  # when the latest acknowledged write was sent

    async def start(self) -> None:
        if any(fault.kind == "fill-disk" for fault in self.record.plan.faults):
            for name in self.record.plan.schedulers:
                (disk := self.state_of(name).parent).mkdir()
                mount = "mount", "-t", "tmpfs", "-o", f"size={SMALL_DISK_BYTES}", "none", disk
                subprocess.run(mount, check=True)
                self._mounts.callback(subprocess.check_call, ("umount", "--lazy", str(disk)))
        for name in (*ETCD, *self.record.plan.schedulers):
            await self.start_server(name)
        for name in self.record.plan.schedulers:
            witness = Witness(self.record, name, self.router.address(name), self.launcher.token)
            self.spawn(witness.write(self._follow))
            self.spawn(witness.read())
        await asyncio.gather(*map(self.start_worker, self.nodes))

    async def close(self) -> None:
        with self._mounts:
            await super().close()

    async def gate(self, name: str) -> str:
        return ",".join(map(self.router.address, self.record.plan.schedulers))

    def state_of(self, name: str) -> Path:
        return self.launcher.folder / f"disk-{name}" / "state"

    def uploads(self) -> int:
        folders = [self.state_of(name) / "blobs" for name in self.record.plan.schedulers]
        return sum(len(list(folder.glob("*"))) for folder in folders)

    async def start_server(self, name: str) -> None:
        router, state = self.router, self.state_of(name)
        if name in ETCD:
            peers = {each: f"http://{router.hosts[each]}:{ETCD_PEER_PORT}" for each in ETCD}
            process = await self.launcher.etcd(name, state, f"http://{router.address(name)}", peers)
        else:
            members = ",".join(f"http://{router.address(each)}" for each in ETCD)
            process = await self.launcher.standby(name, state, members, self.name)
        self.processes[name] = process
        self.spawn(self._await_exit(process))

    def _follow(self, witness: Witness, sent: float) -> None:
        if sent > self.acknowledged:
            self.acknowledged, self.leader, self.observer = sent, witness.name, witness.observer
            self.processes[SCHEDULER] = self.processes[witness.name]


class Takeovers:
    """Each public method is a kind of fault. They take turns, from a cluster that is whole."""

    def __init__(self, cluster: StandbyCluster) -> None:
        self._cluster = cluster
        self._record = cluster.record

    async def kill_leader(self, fault: Fault) -> None:
        """Its whole machine goes. It returns with the same disk, an old one or an empty one."""
        cluster, leader = self._cluster, await self._protected()
        state, member = cluster.state_of(leader), self._member_beside(leader)
        if fault.manner == "old":
            await self._back_up(leader)
        await asyncio.gather(cluster.kill(leader), cluster.kill(member))
        await self._replaced(leader)
        await asyncio.sleep(fault.seconds)
        if fault.manner != "same" and cluster.leader != leader:
            swap_disk(state)
        await asyncio.gather(cluster.start_server(leader), cluster.start_server(member))

    async def stop_leader(self, fault: Fault) -> None:
        cluster, leader = self._cluster, await self._protected()
        process = cluster.processes[leader]
        process.may_exit = True
        process.send(signal.SIGTERM)
        await self._replaced(leader)
        if (status := await process.exit_status(TAKEOVER_SECONDS)) != 0:
            self._record.violate("crash", f"SIGTERM gave {leader} the exit status {status}")
            await process.kill()
        await asyncio.sleep(fault.seconds)
        await cluster.start_server(leader)

    async def freeze_leader(self, fault: Fault) -> None:
        """After a long freeze it wakes as one of two would-be leaders."""
        process = self._cluster.processes[await self._protected()]
        process.freeze()
        await asyncio.sleep(fault.seconds)
        process.thaw()

    async def cut_leader(self, fault: Fault) -> None:
        """Cut off from only the other schedulers' machines, it keeps its workers and clients."""
        leader = await self._protected()
        with self._cluster.router.dropping(leader, fault.manner, ETCD):
            if fault.manner != "port":  # which etcd does not notice
                await self._replaced(leader)
            await asyncio.sleep(fault.seconds)

    async def lose_standbys(self, fault: Fault) -> None:
        """The leader goes on alone and says so. If it then dies too, they must wait for it."""
        cluster, leader = self._cluster, await self._protected()
        standbys = [name for name in self._record.plan.schedulers if name != leader]
        await asyncio.gather(*map(cluster.kill, [*standbys, self._member_beside(standbys[0])]))
        await self._acknowledging("its standbys were lost")
        await asyncio.sleep(fault.seconds)
        if cluster.leader == leader and await self._in_step():
            self._record.violate("unprotected", "status names a standby that is dead")
        if fault.manner == "and-leader":
            await cluster.kill(leader)
        for name in (*standbys, self._member_beside(standbys[0])):
            await cluster.start_server(name)
        if fault.manner == "and-leader":
            await self._stay_leaderless("standbys that lack acknowledged work")
            await cluster.start_server(leader)

    async def lose_all(self, fault: Fault) -> None:
        """Every machine loses power. The first back has an old or empty disk, and must not lead."""
        cluster, leader = self._cluster, await self._protected()
        state, began = cluster.state_of(leader), time.monotonic()
        if fault.manner == "old":
            await self._back_up(leader)
        await asyncio.gather(*map(cluster.kill, [*self._record.plan.schedulers, *ETCD]))
        swap_disk(state)
        for name in (*ETCD, leader):
            await cluster.start_server(name)
        await self._stay_leaderless(f"an {fault.manner} disk")
        for name in self._record.plan.schedulers:
            if name != leader:
                await cluster.start_server(name)
        cluster.spawn(self._operate(began))

    async def _operate(self, since: float) -> None:
        """An operator says to go on, but only if no worker has kept running that could say so."""
        cluster, began = self._cluster, time.monotonic()
        while cluster.acknowledged < began:
            await asyncio.sleep(1)
            ends = (i for i in self._record.injected if i.fault.kind in ("kill", "retire"))
            if {each.fault.victim for each in ends if each.ended > since} >= cluster.nodes.keys():
                for address in map(cluster.router.address, self._record.plan.schedulers):
                    with contextlib.suppress(OSError):
                        await vacancy.ask(address, cluster.launcher.token, True, 1)

    async def freeze_etcd(self, fault: Fault) -> None:
        """A minority must not stop the cluster. A majority does, until it is back."""
        await self._protected()
        first = round(fault.seconds * 1000) % len(ETCD)
        names = (ETCD * 2)[first : first + (1 if fault.manner == "minority" else 2)]
        members = [self._cluster.processes[name] for name in names]
        for member in members:
            member.freeze()
        await asyncio.sleep(fault.seconds)
        if fault.manner == "minority":
            await self._acknowledging("one member of etcd froze")
        for member in members:
            member.thaw()

    async def settle(self) -> None:
        await self._protected()

    async def _protected(self) -> str:
        """Waits until every standby is in step, and returns the leader."""
        cluster, began = self._cluster, time.monotonic()
        standbys = len(self._record.plan.schedulers) - 1
        while cluster.acknowledged < began or await self._in_step() < standbys:
            if time.monotonic() > began + CATCH_UP_SECONDS:
                raise TimeoutError(f"no leader with its standbys since {self._record.when(began)}")
            await asyncio.sleep(0.1)
        return cluster.leader

    async def _in_step(self) -> int:
        with contextlib.suppress(OSError):
            return len((await self._cluster.observer.ask("status"))["standbys"]["in_step"])
        return 0

    async def _back_up(self, leader: str) -> None:
        """Copies its folder, and lets later work be acknowledged and reach the standbys."""
        process, state = self._cluster.processes[leader], self._cluster.state_of(leader)
        process.freeze()
        await asyncio.sleep(0.05)  # for a write that was under way
        await asyncio.to_thread(shutil.copytree, state, backup_of(state))
        process.thaw()
        await asyncio.sleep(1)
        await self._protected()

    async def _replaced(self, leader: str) -> None:
        began = time.monotonic()
        while self._cluster.leader == leader:
            if time.monotonic() > began + TAKEOVER_SECONDS:
                text = f"none took over from {leader}, lost at {self._record.when(began)}"
                return self._record.violate("slow-takeover", text)
            await asyncio.sleep(0.05)
        self._record.takeover_seconds.append(time.monotonic() - began)

    async def _acknowledging(self, after: str) -> None:
        began = time.monotonic()
        while self._cluster.acknowledged < began:
            if time.monotonic() > began + TAKEOVER_SECONDS:
                return self._record.violate("slow-takeover", f"the cluster stopped when {after}")
            await asyncio.sleep(0.05)

    async def _stay_leaderless(self, only: str) -> None:
        began = time.monotonic()
        await asyncio.sleep(ALONE_SECONDS)
        self._record.exercised["old disks kept from leading"] += 1
        if any(when > began for when in self._record.terms.values()):
            self._record.violate("old-leader", f"a scheduler answered, with only {only} there")

    def _member_beside(self, scheduler: str) -> str:
        return ETCD[self._record.plan.schedulers.index(scheduler)]


def backup_of(state: Path) -> Path:
    return state.with_name(f"{state.name}-backup")


def swap_disk(state: Path) -> None:
    """For its backup, or for an empty one if it has none."""
    shutil.rmtree(state)
    if backup_of(state).exists():
        backup_of(state).rename(state)
