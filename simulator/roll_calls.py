"""Schedulers stop, lose their disks and start in any order, while etcd goes back to backups.

There is no clock and no job: each step runs to its end, so a seed tries many orders cheaply.
Whoever leads must have the latest acknowledged write, for as long as any folder has it. In the
end one scheduler is lost for good, and the rest start under a new name.
"""

from __future__ import annotations

from contextlib import suppress
from copy import deepcopy
from dataclasses import dataclass, field, replace
from random import Random

from simulator.clock import Violation
from slackwater.core.scheduler.leadership import election, roll_call
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.succession import Seen, Step, Term, next_step
from slackwater.core.state.stored import Head
from slackwater.protocol.standby import Hearsay, Peer

CLUSTER = 7
STEPS = 150


@dataclass
class Disk:
    folder: Ancestry = field(default_factory=Ancestry)
    rivals: list[Peer] = field(default_factory=list)
    leader: Peer | None = None  # that it last followed
    etcd_start: int = 0
    is_old: bool = False  # it has gone back to a backup
    is_restored: bool = False  # and its operator has said so


@dataclass(eq=False)
class Member:
    peer: Peer
    disk: Disk = field(default_factory=Disk)
    backup: Disk = field(default_factory=Disk)
    is_running: bool = False
    has_watched: bool = False  # etcd, since it last followed


class _Restored(Exception):
    """The whole cluster has been taken back to a backup."""


class Story:
    def __init__(self, seed: int) -> None:
        self.told: list[str] = []
        self._random = random = Random(f"roll calls {seed}")
        self._members = [Member(Peer(f"s{n}", f"/{n}")) for n in range(random.choice([2, 3, 3, 4]))]
        self._marks: list[Head] = []  # every one that etcd has had
        self._mark: Head | None = None
        self._leader: Member | None = None
        self._term: Term | None = None
        self._hearsay = Hearsay()  # of the workers
        self._told_to_workers: list[Hearsay] = []  # at each write
        self._former_mark: Head | None = None
        self._is_renamed = False
        self._etcd_start = 0  # counts its restarts

    def run(self) -> None:
        with suppress(_Restored):
            self._run()
            self._give_one_up()

    def _run(self) -> None:
        random = self._random
        self._members[0].is_running = True
        for _ in range(STEPS):
            self._settle()
            member = random.choice(self._members)
            match random.choices(["start", "stop", "back up", "lose", "blackout"], [8, 5, 1, 4, 2]):
                case ["start"] if not member.is_running:
                    member.is_running = True
                    self.told.append(f"{member.peer.address} starts")
                case ["stop"] if member.is_running:
                    self._stop(member)
                case ["back up"]:
                    is_marked = member.disk.is_restored or random.random() < 0.5
                    member.backup = replace(deepcopy(member.disk), is_old=True)
                    member.backup.is_restored = is_marked
                case ["lose"] if not member.is_running:
                    self._swap_disk(member, random.choice([Disk(), deepcopy(member.backup)]))
                case ["blackout"]:
                    self._black_out()

    def _stop(self, member: Member) -> None:
        member.is_running = member.has_watched = False
        self.told.append(f"{member.peer.address} stops")
        if member is self._leader:
            self._leader = None

    def _swap_disk(self, member: Member, disk: Disk) -> None:
        """The last one with all that was acknowledged is spared: nothing could survive that."""
        if any(o.disk.folder.has(self._marks[-1]) for o in self._members if o is not member):
            member.disk = disk
            self.told.append(f"{member.peer.address} goes back to {disk.folder.head.position}")

    def _black_out(self) -> None:
        for member in self._members:
            if member.is_running:
                self._stop(member)
        if self._random.random() < 0.8:
            self._mark = self._random.choice(self._marks[-8:])
            self._etcd_start += 1
        if self._random.random() < 0.5:
            self._hearsay = Hearsay()
        self.told.append(f"etcd has {self._mark}; workers know {self._hearsay.latest}")

    def _give_one_up(self) -> None:
        self._black_out()
        members = self._members
        # Only one that the rest would wait for calls for a new name.
        last = [each for each in members if each.peer.address in self._told_to_workers[-1].latest]
        lost = self._random.choice(last)
        members.remove(lost)
        self.told.append(f"{lost.peer.address} is lost")
        if self._random.random() < 0.3:  # the only worker was cut off, and etcd is intact
            self._hearsay, self._mark = self._random.choice(self._told_to_workers), self._marks[-1]
        self._marks = [m for m in self._marks if any(e.disk.folder.has(m) for e in members)]
        self._former_mark, self._mark, self._is_renamed = self._mark, None, True
        # An empty folder is started last, or it would found a cluster of its own.
        order = self._random.sample(members, len(members))
        for member in sorted(order, key=lambda each: not each.disk.folder.head.epoch):
            member.is_running = True
            self.told.append(f"{member.peer.address} starts under a new name")
            self._settle()

    def _settle(self) -> None:
        running = [each for each in self._members if each.is_running]
        for member in self._random.sample(running, len(running)):
            if self._leader is None and self._may_lead(member, running):
                if self._marks and not member.disk.folder.has(self._marks[-1]):
                    if self._is_restore(member, running):
                        raise _Restored
                    story = ", ".join(self.told[-14:])
                    raise Violation(f"rule 7: {member.peer.address} leads from the past: {story}")
                self._leader, chance = member, self._random.getrandbits(63)
                self._term = Term(member.disk.folder, chance, CLUSTER, 0.0)
                self.told.append(f"{member.peer.address} leads")
        if self._leader is not None:
            self._write(self._leader, running)
        elif len(running) == len(self._members):
            raise Violation(f"hang: all have started, and none leads: {', '.join(self.told[-14:])}")

    def _is_restore(self, leader: Member, running: list[Member]) -> bool:
        """No worker is left, and etcd has gone back as far as the leader. Then an operator has
        chosen this past, or an unmarked backup makes it look just like a power cut back then."""
        mark = self._mark or self._former_mark or Head()
        if self._hearsay.latest or not leader.disk.folder.has(mark):
            return False
        if leader.disk.is_restored:
            return self._is_renamed
        old = [each.disk for each in running if each.disk.is_old and not each.disk.is_restored]
        return any(each.folder.has(leader.disk.folder.acknowledged) for each in old)

    def _may_lead(self, member: Member, running: list[Member]) -> bool:
        disk, mark = member.disk, self._mark
        if next_step(disk.folder, False, True, Seen("", mark), 60.0) is not Step.CAMPAIGN:
            return False
        if member.has_watched:
            return True
        calls = list(range(len(running)))
        answers = [
            roll_call.Answer(peer, its.folder, its.rivals, call, calls, is_restored=its.is_restored)
            for call, (peer, its) in enumerate((each.peer, each.disk) for each in running)
        ]
        own = answers.pop(running.index(member))
        standing = roll_call.Standing("first", disk.rivals, member.peer.address, disk.leader)
        hearsay = [self._hearsay] if self._hearsay.latest else []
        enrolled = sorted({each for told in self._told_to_workers for each in told.latest})
        snapshot = election.Snapshot(
            own, standing, answers, mark, self._is_renamed, self._former_mark, enrolled, hearsay
        )
        snapshot = replace(snapshot, etcd_has_run=disk.etcd_start == self._etcd_start)
        verdict = election.decide(snapshot)
        if len(running) == len(self._members):  # then an operator says so
            verdict = election.decide(replace(snapshot, excused=verdict.doubted))
        return not verdict.obstacle

    def _write(self, leader: Member, running: list[Member]) -> None:
        """Every running scheduler follows, and then a write is acknowledged."""
        assert self._term is not None
        folder = leader.disk.folder
        self._term.with_head(folder.head.position + 1, [])
        self._mark = folder.acknowledged = folder.head
        self._marks.append(folder.head)
        latest, known = [each.peer.address for each in running], self._hearsay
        self._hearsay = Hearsay(latest, sorted({*known.latest, *known.earlier} - {*latest}))
        self._told_to_workers.append(self._hearsay)
        for member in running:
            rivals = [each.peer for each in running if each is not member]
            if member is leader:
                member.disk = Disk(folder, rivals, None, self._etcd_start)
            else:
                member.disk = Disk(deepcopy(folder), rivals, leader.peer, self._etcd_start)
                member.has_watched = True
        self.told.append(f"write {folder.head.position}")
