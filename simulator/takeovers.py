"""One seed's scenario with standbys: leaders die, freeze and are cut off, and storage goes back."""

from __future__ import annotations

from copy import deepcopy
from random import Random

from simulator import chaos, etcd
from simulator.faults import Faults
from simulator.graphs import RandomUser, between
from simulator.scheduler import Journal
from simulator.standbys import ROOM, Node, Standby
from simulator.world import Pace, World
from slackwater.core.state.stored import Head

FAULT_KINDS = 12


class ReplicatedWorld(World):
    """`scheduler` and `journal` are those of the latest leader to have acknowledged a write."""

    def __init__(self, seed: int, schedulers: int, pace: Pace | None = None) -> None:
        super().__init__(seed, pace=pace)
        self.scheduler.crash()
        self.etcd = etcd.Etcd(self.network)
        self.nodes = {f"s{n}": Node(f"s{n}", Journal()) for n in range(schedulers)}
        self.warm_takeovers = 0
        for name in self.nodes:
            self.restart(name)

    def restart(self, name: str) -> None:
        if name not in self.nodes:
            super().restart(name)
        elif (mark := self.etcd.latest) != self.etcd.mark and mark and not self._has(name, mark):
            self.after(
                0.5, self.restart, name
            )  # after a restore, the newest folder is started first
        elif not ((process := self.nodes[name].process) and process.alive):
            Standby(self, self.nodes[name])

    def _has(self, name: str, write: Head) -> bool:
        return self.nodes[name].folder.has(write)

    def destroy(self, name: str, seconds: float, disk: Journal | None, silently: bool) -> None:
        """Kills a scheduler, which comes back after `seconds`, with `disk` if one is given.

        The last disk that has all that was acknowledged is spared: nothing could survive that.
        """
        node, mark = self.nodes[name], self.etcd.mark
        assert node.process is not None
        node.process.crash(silently)
        self.after(seconds, self.restart, name)
        if disk is not None and mark is not None:
            self.after(min(seconds / 2, 0.5), self._swap_disk, node, disk)

    def _swap_disk(self, node: Node, disk: Journal) -> None:
        others = [each.folder for each in self.nodes.values() if each is not node]
        running = node.process is not None and node.process.alive
        needed = [node.head, self.etcd.latest or node.head]
        if not running and any(all(map(other.has, needed)) for other in others):
            disk.sync_seconds, node.journal = node.journal.sync_seconds, disk


def build(seed: int) -> World:
    random = Random(f"takeovers {seed}")
    pace = Pace(scheduler_tick=0.125, turn=between(random, 0.0001, 0.02), worker_tick=0.2)
    world = ReplicatedWorld(seed, random.choice([2, 2, 3]), pace)
    world.network.hiccups = random.choice([0.0, 0.02, 0.3])
    world.rehire_after = between(random, 0.1, 5)
    for node in world.nodes.values():
        node.journal.sync_seconds = between(random, 0.001, 0.5)
    world.marks = 0.3 * (seed >= chaos.FIRST_MARKED_SEED)
    chaos._add_workers(world, random)
    settings = [worker.settings for worker in world.workers.values()]
    span, backups = between(random, 8, 40), {name: Journal() for name in world.nodes}
    for _ in range(random.choice([2, 4])):
        user = RandomUser(random.getrandbits(62), settings)
        world.after(random.uniform(0, span), world.add_client, user)
    world.add_client(lambda client: client.sleep(span))  # until all the others have come
    kinds = random.sample(range(FAULT_KINDS), random.choice([2, 4, FAULT_KINDS]))
    for _ in range(random.choice([2, 6, 12])):
        fault = random.choice(kinds), between(random, 0.2, 15)
        world.after(random.uniform(2, span), _strike, world, random, backups, *fault)
    return world


def _strike(
    world: ReplicatedWorld, random: Random, backups: dict[str, Journal], kind: int, seconds: float
) -> None:
    faults, names = Faults(world), list(world.nodes)
    leader = world.scheduler.name if world.scheduler.name in names else names[0]
    name = random.choice([leader, leader, *names])
    process, silently = world.nodes[name].process, random.random() < 0.5
    assert process is not None
    world.faults += 1
    if world.network.trace is not None:
        world.network.trace(f"FAULT {kind} at {name} for {seconds:.3f} s")
    match kind:
        case 0:
            world.destroy(name, seconds, None, silently)
        case 1:
            world.destroy(name, seconds, random.choice([Journal(), deepcopy(backups[name])]), True)
        case 2:
            process.freeze()
            world.after(seconds, process.thaw)
        case 3:
            faults.isolate(name, seconds)
        case 4:
            one, other = random.sample([name, etcd.NAME], 2)
            faults.cut(one, other, seconds)
        case 5:
            one, other = random.sample(names, 2)
            faults.cut(one, other, seconds)
        case 6:
            faults.isolate(etcd.NAME, seconds)
        case 7:
            faults.crash(random.choice(list(world.workers)), seconds, silently)
        case 8 | 11:
            if kind == 11 and (old := Node(name, backups[name]).folder.acknowledged).epoch:
                world.etcd.restore(old)
            for each in names:
                world.destroy(each, random.uniform(0.1, seconds), None, silently)
        case 9:
            node, usual = world.nodes[name], world.nodes[name].journal.sync_seconds
            if usual < 1:
                world.after(1.0, lambda: setattr(node.journal, "sync_seconds", usual))
                node.journal.sync_seconds = 2 * seconds + 1  # for writes that begin in this second
        case 10:
            world.nodes[name].room = 0
            world.after(seconds, setattr, world.nodes[name], "room", ROOM)
    copied = random.choice(names)
    backups[copied] = deepcopy(world.nodes[copied].journal)
