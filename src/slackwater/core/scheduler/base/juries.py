"""Chooses the juries that make truces, and fences them before a worker is given up."""

from __future__ import annotations

from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from math import inf
from random import Random

import xxhash

from slackwater.core.scheduler.base.tuning import LEASE_SHARE
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.domains import zone_by_zone
from slackwater.core.state.records import Worker
from slackwater.core.state.stored import Shelf, StoredJury
from slackwater.protocol.truces import NO_SEAT, Fence, Fenced, Jury

MOST_JURORS = 9  # losing a fifth of the machines at once takes a majority of them 2% of the time
JURORS_ON_ONE_MACHINE = 3  # if there is no other
PEERS = 5  # that each other worker asks; that loss takes all of them 0.03% of the time
FAN = 4  # a worker's peers are this to twice this many times nearer to the head of the line
STALE_SHARE = 0.1  # of the line, whose loss has it drawn up again


@dataclass(slots=True, eq=False)
class _Jury:
    stored: StoredJury
    is_inherited: bool = False
    line: list[str] = field(default_factory=list)  # addresses: jurors, and then all the others
    places: dict[int, int] = field(default_factory=dict)  # in that line, by process
    sent: dict[Worker, float] = field(default_factory=dict)  # the floor that each juror was sent
    answers: dict[int, tuple[float, float]] = field(default_factory=dict)  # floor, and from when


class Juries:
    """A jury is in the journal from before any worker hears of it until none can be using it.

    Workers need promises from more than half of it. So it is fenced by half: the two always meet.
    Past its patience a worker needs them from all, and so is fenced by any.
    """

    def __init__(self, cluster: Cluster, appoint: Callable[[], None]) -> None:
        """`appoint` is called when there is a new one to tell workers of."""
        self._cluster = cluster
        self._appoint = appoint
        self._juries: dict[int, _Jury] = {}
        self._current: _Jury | None = None
        self._coming: _Jury | None = None  # on its way to the disk
        self._lease, self._lease_write = 0.0, 0  # as in StoredJury, and the write that has it

    def __contains__(self, number: int) -> bool:
        return number in self._juries

    def apply(self, stored: list[StoredJury] | None) -> None:
        self._juries = {each.number: _Jury(each, is_inherited=True) for each in stored or ()}

    @property
    def stored(self) -> list[StoredJury]:
        return [each.stored for each in self._juries.values()]

    @property
    def inherited(self) -> list[StoredJury]:
        return [each.stored for each in self._juries.values() if each.is_inherited]

    @property
    def is_changing(self) -> bool:
        return self._coming is not None

    def choose(self, workers: Iterable[Worker]) -> None:
        """Processes have random numbers, so that order scatters the jurors and each one's peers."""
        cluster, current = self._cluster, self._current
        line = sorted(workers, key=lambda each: (rank(each), each.process))
        jurors = _jurors([each for each in line if rank(each) == rank(line[0])])
        processes = [each.process for each in jurors]
        if not jurors:
            self._current = None
            return
        if current is not None and processes == current.stored.processes:
            gone = len(current.line) - sum(each.process in current.places for each in line)
            if gone <= STALE_SHARE * len(current.line):
                return
        name = repr((cluster.now, cluster.history.taken, processes, list(self._juries)))
        number = xxhash.xxh3_64_intdigest(name.encode()) >> 1
        addresses = [each.address for each in jurors]
        identities = {each.address: each.identity for each in jurors if each.identity}
        longest = cluster.settings.longest_outage
        jury = _Jury(StoredJury(number, processes, addresses, longest, identities, self._lease))
        jury.stored.names = {each.address: each.name for each in jurors}
        for worker in [*jurors, *line]:
            _place(jury, worker)
        self._coming = self._juries[number] = jury
        self._store()
        cluster.history.urgent = True
        cluster.history.after_disk(partial(self._begin, jury))

    def _begin(self, jury: _Jury) -> None:
        self._current, self._coming = jury, None
        self._appoint()

    def note_lease(self, seconds: float) -> bool:
        """Journals the longest lease, which a later scheduler must wait out. True once on disk."""
        history = self._cluster.history
        seconds = max(seconds, self._cluster.settings.worker_timeout)  # its own may be shorter
        if seconds != self._lease:
            self._lease, self._lease_write = seconds, history.taken + 1
            for jury in self._juries.values():
                jury.stored.lease = max(seconds, jury.stored.lease * jury.is_inherited)
            self._store()
            history.urgent = True
        return self._lease_write <= history.written or history.only_disk_fails or not self._juries

    def summons(self, worker: Worker) -> Jury | None:
        """What this worker must know of the current jury."""
        if (jury := self._current) is None:
            return None
        stored, place, line = jury.stored, _place(jury, worker), jury.line
        size, seat = len(stored.processes), NO_SEAT
        if place < size:
            seat, peers = place, line[:place] + line[place + 1 : size]
        else:
            nearer = line[place // FAN // 2 : place // FAN] if place > FAN * size else []
            nearer = nearer if len(nearer) >= PEERS else line[:size]
            peers = Random(worker.process).sample(nearer, min(PEERS, len(nearer)))
        seconds = LEASE_SHARE * self._cluster.settings.worker_timeout
        return Jury(stored.number, size, seat, peers, self._cluster.now, seconds, stored.longest)

    def of(self, worker: Worker) -> set[int]:
        """Those on which it sits."""
        return {n for n, each in self._juries.items() if worker.process in each.stored.processes}

    def keep_only(self, numbers: set[int]) -> None:
        kept = (self._current, self._coming)
        juries = {n: each for n, each in self._juries.items() if n in numbers or each in kept}
        if len(juries) < len(self._juries):
            self._juries = juries
            self._store()

    def forget_all(self) -> None:
        self._current = self._coming = None
        self.keep_only(set())
        self._cluster.history.urgent = True

    def fence_for(self, number: int, stamp: float) -> Fence:
        """An earlier scheduler's stamps are on another clock."""
        return Fence(number, inf if self._juries[number].is_inherited else stamp)

    def is_fenced(self, fence: Fence, granted: float, patience: float) -> bool:
        """Whether no truce can be keeping up a lease that was granted by then, under that floor."""
        jury, now = self._juries[fence.jury], self._cluster.now
        fenced = {
            each for each, (at, due) in jury.answers.items() if at >= fence.floor and due <= now
        }
        jurors = jury.stored.processes
        count = len(fenced.intersection(jurors))
        is_enough = 2 * count >= len(jurors) or (count > 0 and now > granted + patience)
        return is_enough or now > granted + jury.stored.longest

    def is_in_reach(self, number: int) -> bool:
        jurors = self._juries[number].stored.processes
        return 2 * len(self._present(number)) >= len(jurors)

    def _present(self, number: int) -> list[Worker]:
        stored = self._juries[number].stored
        found = filter(None, map(self._cluster.addresses.get, stored.addresses))
        return [each for each in found if each.process in stored.processes]

    def send(self, fence: Fence, may_ask: Callable[[Worker], bool]) -> None:
        sent = self._juries[fence.jury].sent
        for worker in self._present(fence.jury):
            if sent.get(worker, -inf) < fence.floor and may_ask(worker):
                sent[worker] = fence.floor
                self._cluster.tell(worker, fence)

    def fenced(self, worker: Worker, answer: Fenced) -> None:
        self._answered(worker.process, answer)

    def _answered(self, process: int, answer: Fenced) -> None:
        jury = self._juries.get(answer.jury)
        if jury is not None and answer.floor > jury.answers.get(process, (-inf, 0))[0]:
            due = self._cluster.now + answer.left
            jury.answers[process] = answer.floor, due

    def gone(self, address: str, fences: Iterable[Fence], successor: int | None = None) -> None:
        """Whoever sat there promises no more under these, unless it is the `successor`."""
        for fence in (each for each in fences if each.jury in self._juries):
            stored = self._juries[fence.jury].stored
            left = max(stored.lease, self._cluster.settings.worker_timeout)
            for at, process in zip(stored.addresses, stored.processes, strict=True):
                if at == address and process != successor:
                    self._answered(process, Fenced(fence.jury, fence.floor, left))

    def _store(self) -> None:
        self._cluster.history.replace(Shelf.JURIES, 0, self.stored or None)


def rank(worker: Worker) -> int:
    """Jurors are of the lowest: those that stay, or else those that will be the last to leave."""
    return 0 if not worker.retiring else 1 if worker.has_tasks else 2


def _jurors(line: list[Worker]) -> list[Worker]:
    """One a machine. No zone has more than half, unless that would take most of the seats away.

    Of two zones the larger has a majority, or neither's tasks would outlast the scheduler's zone.
    """
    first_on_each: dict[tuple[str, str], Worker] = {}
    for worker in line:
        first_on_each.setdefault((worker.zone, worker.host), worker)
    if len(first_on_each) <= 1:
        return line[:JURORS_ON_ONE_MACHINE]
    machines = Counter(zone for zone, _ in first_on_each)
    zone, most = machines.most_common(1)[0]
    leads = len(machines) == 2 and 2 * most > len(first_on_each)
    largest_first = sorted(first_on_each.values(), key=lambda each: leads and each.zone != zone)
    jurors = zone_by_zone(largest_first)[:MOST_JURORS]
    zone, seats = Counter(each.zone for each in jurors).most_common(1)[0]
    others = len(jurors) - seats
    excess = [each for each in jurors if each.zone == zone][others + leads :]
    return [each for each in jurors if each not in excess or 4 * others < len(jurors)]


def _place(jury: _Jury, worker: Worker) -> int:
    if worker.process not in jury.places:
        jury.places[worker.process] = len(jury.line)
        jury.line.append(worker.address)
    return jury.places[worker.process]
