"""Finds the machines that keep others waiting, and how much time is lost to each.

Requests pile up at the slowest machine even if it is only a little slower, so a wait alone proves
nothing. It counts only while that machine moves far fewer bytes than most can.
journal/one-verdict.md has the reasons for these numbers.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Container, Iterable
from dataclasses import dataclass, field
from math import sqrt
from statistics import median_high

from slackwater.core.scheduler.tasks.rescue import has_sick_disk
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Worker
from slackwater.protocol.workers import Awaited, Halted, Health

STANDING_OUT = 1.5  # times as many waits as the other end is part of, for one end to be blamed
TOLERATED = 5.0  # times as slow as most machines, and only the time beyond that is charged
LEAST_CAPACITY = 12.5e6  # bytes a second, that a machine is taken to have until it is waited for
CAPACITY_HALVES = 20.0  # seconds after it was shown, as other work may move bytes less quickly
ALWAYS_READING = 0.6  # of the time, on average over its workers
HALTING_SECONDS = 2.5  # after a worker stood still, for which waits for it count in full
LATELY = 10.0  # seconds for which a detour, or a machine's having sent, is remembered

_Waits = defaultdict[Worker, set[Worker]]  # by reader, the holders on other machines


@dataclass(slots=True)
class Holdup:
    """What one machine did to others in one count, as a sender or as a reader."""

    host: str
    is_sender: bool
    is_relayed: bool
    readers: set[Worker] = field(default_factory=set)
    holders: set[Worker] = field(default_factory=set)
    share: float = 0.0  # of all slots' time, that was lost. Below 0 if it moved plenty
    rate: float = 0.0  # bytes a second that it moved, at most
    usual: float = 0.0  # and that most machines would have
    is_alone: bool = False  # in waiting, with its one partner, which may as well be to blame
    is_halting: bool = False  # it keeps standing still, however much it sends in between
    is_reading: bool = False  # its readers wait for its disk

    @property
    def partners(self) -> set[str]:
        return {each.host for each in (self.readers if self.is_sender else self.holders)}


class Holdups:
    """All that it needs comes from the healthy end of each link, or from the scheduler's record."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._late: _Waits = defaultdict(set)
        self._relayed: _Waits = defaultdict(set)
        self._fetching: dict[Worker, int] = {}  # each one's oldest fetch, at the last count
        self._healths: dict[Worker, Health] = {}  # likewise
        self._capacities: dict[str, float] = {}  # bytes a second for each worker, by machine
        self._prompt: dict[Worker, float] = {}  # see Awaited.rate
        self._detours: dict[tuple[str, str], float] = {}  # when one machine last relayed another
        self._still: set[Worker] = set()
        self._halted: dict[Worker, float] = {}  # when each last said so
        self._sent_at: dict[str, float] = {}

    def heard(self, reader: Worker, news: Awaited) -> None:
        if self._stands_still(reader):  # the next count may come just after it has got on
            self._still.add(reader)
        if news.rate:
            self._prompt[reader] = news.rate
        for waits, addresses in (self._late, news.senders), (self._relayed, news.relayed):
            for holder in self._cluster.find_workers(addresses):
                if holder.host != reader.host:
                    waits[reader].add(holder)

    def halted(self, worker: Worker, _: Halted) -> None:
        self._halted[worker] = self._cluster.now

    def lagged(self, reader: Worker, key: int) -> None:
        """It is about to go to the end of a broadcast's line, and another to take its place."""
        sender = reader.incoming.get(key)
        if sender is not None and sender.host != reader.host and key in sender.held:
            self._late[reader].add(sender)

    def count(self, seconds: float, suspended: set[str]) -> list[Holdup]:
        """For the time since the last count."""
        cluster, workers = self._cluster, self._cluster.workers.values()
        sent, reading = self._rates(seconds)
        self._sent_at = {
            h: cluster.now if sent[h] else self._sent_at.get(h, 0) for h in cluster.hosts
        }
        branches = self._long_fetches()
        for first in branches:
            self._late[first].add(branches[first][0])
        late, self._late = self._late, defaultdict(set)
        relayed, self._relayed = self._relayed, defaultdict(set)
        self._count_as_relayed(late, relayed)
        slow_disks = {h for h in cluster.speeds.timed_disks if has_sick_disk(cluster, h)}
        slow = _blame(late, False, slow_disks | suspended)
        self._learn_capacities(sent, late, slow, seconds)
        halting = self._halting()
        prompt, self._prompt = sorted(self._prompt.values()), {}
        were_still, self._still = self._still, set()
        found = slow + (_blame(relayed, True, suspended) if self._most_are_sending() else [])
        if not (found := [each for each in found if each.host in cluster.hosts]):
            return []
        still = {each for each in late if each in were_still or self._stands_still(each)}
        waiting = still | {each for each in relayed if each.assigned}
        behind = {w: _slots(filter(self._stands_still, branches[w][1:])) for w in branches}
        idle = _slots(w for w in workers if not w.assigned and w.open and w not in waiting)
        spread = 1 + idle / max(_slots(waiting), 1)  # over those that stand still
        usual = median_high(self._capacities.values())
        one = prompt[len(prompt) * 3 // 4] if prompt else 0.0  # of one worker, in this very work
        for each in found:
            size, there = cluster.hosts[each.host], each.holders if each.is_sender else each.readers
            each.usual = usual * sqrt(size * len(there))  # its workers share a link, but no core
            if one:
                each.usual = min(max(each.usual, one), one * len(there))
            each.rate = sent[each.host] if each.is_sender else sum(sent[h] for h in each.partners)
            each.is_reading = each.is_sender and reading[each.host] >= ALWAYS_READING * size
            if held_up := each.readers & (waiting if each.is_relayed else still):
                lost = _slots(held_up) * spread
                each.share = (lost + sum(behind.get(w, 0) for w in held_up)) / cluster.slots
            each.is_halting = each.is_sender and 2 * len(there & halting) > len(there)
            if not (each.is_relayed or each.is_halting):
                # Bytes are counted in lumps, so one count with plenty makes up for some with none.
                each.share *= max(1 - TOLERATED * each.rate / each.usual, -TOLERATED)
        return found

    def _rates(self, seconds: float) -> tuple[defaultdict[str, float], defaultdict[str, float]]:
        """By machine: the bytes that it has sent, and the time that readers waited for its disk."""
        before, self._healths = self._healths, {w: w.health for w in self._cluster.workers.values()}
        sent, reading = defaultdict[str, float](float), defaultdict[str, float](float)
        for worker, health in self._healths.items():
            if (former := before.get(worker, health)).sent != health.sent:
                sent[worker.host] += (health.sent - former.sent) / seconds
            if former.reading != health.reading:
                reading[worker.host] += (health.reading - former.reading) / seconds
        return sent, reading

    def _count_as_relayed(self, late: _Waits, relayed: _Waits) -> None:
        """A wait for a machine that has just been read through the scheduler is one for that."""
        now = self._cluster.now
        self._detours = {pair: at for pair, at in self._detours.items() if at > now - LATELY}
        self._detours |= {(w.host, h.host): now for w, holders in relayed.items() for h in holders}
        for reader, holders in late.items() if self._detours else ():
            if cut := {each for each in holders if (reader.host, each.host) in self._detours}:
                holders -= cut
                relayed[reader] |= cut

    def _long_fetches(self) -> dict[Worker, list[Worker]]:
        """The readers whose fetch from a holder has lasted since the last count. Each has that
        holder, and then those behind it in a broadcast, who all wait for the same link."""
        earlier, workers = self._fetching, self._cluster.workers.values()
        self._fetching = {each: next(iter(each.incoming)) for each in workers if each.incoming}
        followers = defaultdict[tuple[Worker, int], list[Worker]](list)
        found: dict[Worker, list[Worker]] = {}
        for reader, key in self._fetching.items():
            if (sender := reader.incoming[key]) is not None and earlier.get(reader) == key:
                if key not in sender.held:
                    followers[sender, key].append(reader)
                elif sender.host != reader.host:
                    found[reader] = [sender]
        for first, branch in found.items():
            behind = followers.pop((first, key := self._fetching[first]), [])
            for each in behind:  # grows as we go
                behind += followers.pop((each, key), ())
            branch += behind
        return found

    def _stands_still(self, reader: Worker) -> bool:
        if (task := next(iter(reader.assigned.values()), None)) is None:
            return False
        return self._cluster.now - reader.busy_since > task.group.seconds

    def _halting(self) -> set[Worker]:
        """The workers that have just stood still, unless that is common."""
        lately = self._cluster.now - HALTING_SECONDS
        self._halted = {each: at for each, at in self._halted.items() if at > lately}
        machines = len({each.host for each in self._halted})
        return set(self._halted) if 3 * machines <= len(self._cluster.hosts) else set()

    def _most_are_sending(self) -> bool:
        """Or else every link between workers may be shut, and only one machine have been asked."""
        lately = self._cluster.now - LATELY
        return 2 * sum(at > max(lately, 0) for at in self._sent_at.values()) > len(self._sent_at)

    def _learn_capacities(
        self, sent: dict[str, float], late: _Waits, blamed: list[Holdup], seconds: float
    ) -> None:
        """A machine can send what it has sent. If others wait for it, it can't send more."""
        cluster, known = self._cluster, self._capacities
        own_fault = {each.host for each in blamed if not each.is_sender}
        witnesses = defaultdict[str, set[str]](set)
        for reader, holders in late.items():
            for holder in holders if reader.host not in own_fault else ():
                witnesses[holder.host].add(reader.host)
        least = min(cluster.speeds.usual_link or LEAST_CAPACITY, LEAST_CAPACITY)
        self._capacities = {}
        for host, size in cluster.hosts.items():
            before = known.get(host, least / size)
            if len(witnesses[host]) > 1:
                before /= 2
            elif before > least / size:
                before /= 2 ** (seconds / CAPACITY_HALVES)
            self._capacities[host] = max(sent[host] / size, before, 1.0)


def _blame(waits: _Waits, is_relayed: bool, known: Container[str]) -> list[Holdup]:
    """Each wait is put down to the end that is part of far more of them, or else to both ends of
    a link that is the only one waited for. Later counts then show which has other partners.
    A holder that is `known` to be slow has its waits to itself."""
    links = Counter(
        (r.host, far) for r, holders in waits.items() for far in {h.host for h in holders}
    )
    counts, partners = Counter[str](), defaultdict[str, set[str]](set)
    for (near, far), count in links.items():
        counts[near] += count
        counts[far] += count
        partners[near].add(far)
        partners[far].add(near)
    found: dict[tuple[str, bool], Holdup] = {}
    blamed = defaultdict[tuple[str, str], list[Holdup]](list)
    for near, far in links:
        is_alone = len(partners[near]) == len(partners[far]) == 1
        for host, other in [(far, near)] if far in known else [(far, near), (near, far)]:
            if is_alone or far in known or counts[host] > STANDING_OUT * counts[other]:
                if (each := found.get(key := (host, host == far))) is None:
                    each = found[key] = Holdup(*key, is_relayed, is_alone=is_alone)
                blamed[near, far].append(each)
    for reader, holders in waits.items() if blamed else ():
        for holder in holders:
            for each in blamed.get((reader.host, holder.host), ()):
                each.readers.add(reader)
                each.holders.add(holder)
    return list(found.values())


def _slots(workers: Iterable[Worker]) -> int:
    return sum(each.slots for each in workers)
