"""When a result that a worker holds may be made again, by the manual's rules for sick machines."""

from __future__ import annotations

import math
from bisect import bisect
from collections import defaultdict, deque
from collections.abc import Iterator
from statistics import median, median_high

from faults.record import Injected, Link, Record, Said
from faults.suspensions import terms_between
from slackwater.config.limits import INLINE_BYTES
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Fence
from slackwater.protocol.tasks import Acted, Crawling

SICK_DISK = SICK_LINK = 16  # times as slow as most, by the rates that workers report
STRANDED_SECONDS = 5.0  # that it would take to get what is there
LAPSE_SECONDS = 120.0  # for which a disk's rate stands if no later use shows otherwise
RECENT_SECONDS = 4.0  # 5 in the docs, less a report's and a review's delay in dating a rate
OVERDUE = 4.0  # 5 s in the docs, less a task's way to its worker
QUEUED_SECONDS = 10.0  # from the decision until the task is sent
LOGGED_SECONDS = 0.1  # by which a verdict may be logged after its first orders
STARVED_SECONDS = 7.0  # 8 in the docs, less the count in which the fault began
TIMED_SECONDS = 1.0  # likewise 2, if its own fetches show it
REVIEW_SECONDS = 3.0  # by which a verdict may follow the report that timed a link
CRAWLED_SECONDS = 3.0  # that a running task must have lost before it leaves
CUTS = ["cut-peers", "part-peers"]
SLOWING = ["slow-disk", "slow-link", "slow-cpu"]
MISMEASURED = 2  # times by which a machine may send less than its fault allows


class Stranded:
    """Follows the wire in order. Only a machine that was made slow ever has such a result."""

    def __init__(self, record: Record, tasks: dict[int, clients.TaskSpec]) -> None:
        self._record = record
        self._hosts = {node.name: node.host for node in record.plan.nodes}
        self._inputs = {key: task.deps for key, task in tasks.items()}
        self._users = defaultdict[int, list[int]](list)
        self._blocks: set[int] = set()
        self._gathered: set[int] = set()  # exchanges' results, which no worker reports
        for key, task in tasks.items():
            self._inputs |= dict.fromkeys(range(key + 1, key + len(task.sections)), task.deps)
            self._gathered.update(range(key, key + len(task.sections)))
            self._blocks.update(task.deps if task.sections else ())
            for dep in task.deps:
                self._users[dep].append(key)
        self._takers = defaultdict[int, list[int]](list)  # with each result of an exchange
        for key, deps in self._inputs.items():
            for dep in deps:
                self._takers[dep].append(key)
        self._sizes: dict[int, int] = {}
        self._held = defaultdict[Link, set[int]](set)
        self._on_disk = defaultdict[Link, set[int]](set)
        self._rates: dict[Link, float] = {}
        self._link_rates: dict[Link, float] = {}
        self._measured: dict[Link, float] = {}  # when each rate last changed
        # When each machine last met a rule: for a disk, for its link or disk in an exchange.
        self._sick_disk = defaultdict[str, float](lambda: -math.inf)
        self._held_up = defaultdict[str, float](lambda: -math.inf)
        self._awaited: dict[
            str, tuple[Injected, float]
        ] = {}  # under which fault of its own, and when
        self._fetching: dict[tuple[Link, int], str] = {}  # from which machine
        self._timed_sick = defaultdict[str, float](lambda: -math.inf)  # however little is on it
        self._timed_link = defaultdict[str, list[float]](list)  # whenever its fetches showed it
        self._sent = defaultdict[Link, set[int]](set)  # its unfinished tasks
        self._sent_at: dict[tuple[Link, int], float] = {}
        self._busy_since: dict[Link, float] = {}
        self._remaking: dict[int, Link] = {}  # for its copy there
        self._unexplained: set[int] = set()  # made again, and not yet for a stranded result
        self._purposes: dict[int, set[int]] = {}  # the stranded results that a gone one could serve
        self._served = defaultdict[int, set[int]](set)  # those that it has been made again for
        self._explained: set[int] = set()  # in that way, of the unexplained
        self._sending = defaultdict[Link, deque[tuple[float, int]]](deque)  # bytes so far, by time
        self._overdue: dict[int, float] = {}  # when a task that had long waited for it was recalled
        self._remade: set[tuple[Link, int]] = set()  # once for each holder
        self._spares: set[tuple[Link, int]] = set()  # that have been allowed, until they end
        self._crawling: set[tuple[Link, int]] = set()  # tasks, on a machine that is short of cores
        self._acted: set[tuple[Link, int]] = set()

    def stored(self, link: Link, result: workers.Held | workers.Done | workers.Fetched) -> None:
        self._held[link].add(key := result.key)
        self._on_disk[link].discard(key)
        self._fetching.pop((link, key), None)
        if isinstance(result, workers.Held) and result.on_disk:
            self._on_disk[link].add(key)
        if isinstance(result, workers.Done) and (link, key) in self._spares:
            self._spares.remove((link, key))
        elif isinstance(result, workers.Done) and key in self._remaking:
            self._remade.add((self._remaking.pop(key), key))
        elif isinstance(result, workers.Done) and key in self._sizes:
            self._made_again(key)
        if not isinstance(result, workers.Fetched):
            self._sizes[key] = result.size

    def gone(self, link: Link, key: int) -> None:
        self._held[link].discard(key)
        self._on_disk[link].discard(key)

    def hear(self, said: Said) -> None:
        link = said.link
        match message := said.message:
            case workers.Run():
                if not self._sent[link]:
                    self._busy_since[link] = said.at
                self._sent[link].add(message.key)
                self._sent_at[link, message.key] = said.at
                if message.key in self._sizes and not self._holders(message.key, said.at):
                    self._purposes[message.key] = self._stranded_takers(message.key, said.at)
            case Acted():
                self._acted.add((link, message.key))
            case workers.Done() | workers.Erred():
                self._sent[link].discard(message.key)
                if isinstance(message, workers.Done):
                    self._busy_since[link] = said.at
            case workers.Returned():
                self._sent[link].difference_update(message.keys)
                for key in (each for each in message.keys if (link, each) in self._crawling):
                    self._crawling.remove((link, key))
                    waited = said.at - self._sent_at.get((link, key), -math.inf)
                    is_harmless = (link, key) not in self._acted
                    self._record.crawled[key] += is_harmless and waited >= CRAWLED_SECONDS
            case Crawling() if any(self._faults(self._hosts[link.peer], ["slow-cpu"], said.at, 2)):
                self._crawling.update((link, key) for key in message.keys)
            case workers.Recall() if said.at - self._busy_since.get(link, math.inf) > OVERDUE:
                for key in self._sent[link].intersection(message.keys):
                    self._overdue |= dict.fromkeys(self._inputs.get(key, ()), said.at)
            case workers.Spilled():
                self._on_disk[link].update(message.keys)
                self._on_disk[link].difference_update(message.loaded)
                self._judge_disk(link, said.at)
            case workers.Health():
                self._link_rates[link] = message.network_rate
                for host in set(self._hosts.values()):
                    if self._fetches_slowly(host, said.at):
                        self._timed_link[host].append(said.at)
                (counts := self._sending[link]).append((said.at, message.sent))
                while counts[0][0] < said.at - STRANDED_SECONDS:
                    counts.popleft()
                if message.disk_rate != self._rates.get(link, 0.0):
                    self._rates[link], self._measured[link] = message.disk_rate, said.at
                for each in self._rates:  # it may be another's rate that shows one to be slow
                    if each.ended > said.at:
                        self._judge_disk(each, said.at)
                for host in {h for (reader, _), h in self._fetching.items() if reader is link}:
                    self._judge_sender(host, said.at)
            case workers.Source():
                self._fetching[link, message.key] = _host(message.address or "")
            case workers.Awaited():
                for host in set(map(_host, message.senders + message.relayed)):
                    self._judge_sender(host, said.at)
                    self._judge_cut(host, said.at)

    def share_a_machine(self, holders: list[Link]) -> bool:
        return len({self._hosts.get(each.peer, each.peer) for each in holders}) == 1

    def may_be_spare(self, run: workers.Run, order: Said) -> bool:
        """Of a run that the scheduler calls optional. If so, the record allows it."""
        hosts, at = set(self._hosts.values()), order.at
        slow = {each for each in hosts if any(self._faults(each, SLOWING, at, LAPSE_SECONDS))}
        held = {each: self._on(each, self._held, at) for each in hosts}
        is_gone = not any(run.key in keys for keys in held.values())  # so it can only be an input
        sought = _reach(run.key, self._users) if is_gone else {run.key}
        is_for_slow = any(not sought.isdisjoint(held[each]) for each in slow)
        is_elsewhere = run.key not in held[self._hosts[order.link.peer]]
        is_plain = run.fence == Fence.ON and self._sizes.get(run.key, 0) > INLINE_BYTES
        if is_allowed := is_for_slow and is_elsewhere and is_plain:
            self._record.remade[run.key] += 1
            self._spares.add((order.link, run.key))
        return is_allowed

    def may_run_again(self, key: int, holder: Link, order: Said) -> bool:
        """Of a result that no other machine has. If so, the record allows one more run of it."""
        if not self._is_stranded(key, holder, order.at):
            return False
        if key not in self._remaking:  # a task may be sent to one worker after another
            self._remaking[key] = holder
            self._allow(key)
            self._record.exercised["results remade for a slow machine"] += 1
        return True

    def _is_stranded(self, key: int, holder: Link, now: float) -> bool:
        if self._sizes.get(key, math.inf) <= INLINE_BYTES or (holder, key) in self._remade:
            return False
        host, lately = self._hosts.get(holder.peer, ""), now - QUEUED_SECONDS
        has_slow_disk = any(self._faults(host, ["slow-disk"], now, LAPSE_SECONDS))
        on_disk = self._on(host, self._on_disk, now) if has_slow_disk else set()
        is_overdue = min(self._timed_sick[host], self._overdue.get(key, -math.inf)) > lately
        by_disk = key in on_disk and (self._sick_disk[host] > lately or is_overdue)
        by_exchange = self._held_up[host] > lately and any(
            each in self._blocks or each in on_disk for each in _reach(key, self._users)
        )
        fault, awaited = self._awaited.get(host, (None, -math.inf))
        lasted = min(now, fault.over) - fault.began if fault else 0.0
        terms = terms_between(self._record, host, lately, now + LOGGED_SECONDS)
        is_timed = any(self._was_timed(host, each.at) for each in terms)
        by_verdict = awaited > lately and lasted >= (TIMED_SECONDS if is_timed else STARVED_SECONDS)
        return by_disk or (bool(terms) and (by_exchange or by_verdict))

    def _was_timed(self, host: str, verdict: float) -> bool:
        """As sick, when it was suspended. What shows only later is no ground for that."""
        times = self._timed_link[host]
        return bisect(times, verdict - REVIEW_SECONDS) < bisect(times, verdict + LOGGED_SECONDS)

    def _stranded_takers(self, key: int, now: float) -> set[int]:
        """The stranded results that are made from one which is gone, through others that are."""
        found, seen, stack = set[int](), set[int](), [key]
        while stack:
            for each in (each for each in self._takers[stack.pop()] if each not in seen):
                seen.add(each)
                if not (holders := self._holders(each, now)):
                    stack += [each] * (each in self._sizes or each in self._gathered)
                elif self.share_a_machine(holders) and self._is_stranded(each, holders[0], now):
                    found.add(each)
        return found

    def _made_again(self, key: int) -> None:
        """Once for each stranded result that needs it, whose own run may then be called off."""
        self._unexplained.add(key)
        self._explained.discard(key)
        if unserved := self._purposes.pop(key, set()) - self._served[key]:
            self._served[key].add(min(unserved))
            self._explained.add(key)
            self._record.remade[key] += 1

    def _holders(self, key: int, now: float) -> list[Link]:
        return [link for link, keys in self._held.items() if key in keys and link.ended > now]

    def _allow(self, stranded: int) -> None:
        """And one of each input that has just been made again for it, and of their inputs."""
        stack, crossed = [stranded], set[int]()
        while stack:
            key = stack.pop()
            self._record.remade[key] += key == stranded or key not in self._explained
            inputs = set(self._inputs.get(key, ()))
            stack += (inputs & self._unexplained) | ((inputs & self._gathered) - crossed)
            self._unexplained -= inputs
            crossed |= inputs

    def _judge_disk(self, holder: Link, now: float) -> None:
        host = self._hosts.get(holder.peer, "")
        if not any(self._faults(host, ["slow-disk"], now, LAPSE_SECONDS)):
            return
        rates = defaultdict[str, list[float]](list)
        for link, rate in self._rates.items():
            if rate and link.ended > now:
                rates[self._hosts[link.peer]].append(rate)
        if own := self._rates.get(holder):
            rate = min(median(rates[host] or [own]), self._best_of_late(host, now))
            is_sick = SICK_DISK * rate <= median_high(
                [median(each) for each in rates.values()] or [own]
            )
            if is_sick:
                self._timed_sick[host] = now
            if is_sick and self._bytes(self._on_disk[holder]) > STRANDED_SECONDS * own:
                self._sick_disk[host] = now

    def _best_of_late(self, host: str, now: float) -> float:
        """Of the rates of the workers that were the last to use a machine's disk."""
        there = (each for each in self._rates if self._hosts[each.peer] == host)
        measured = {each: self._measured[each] for each in there if each.ended > now}
        since = max(measured.values(), default=now) - RECENT_SECONDS
        return max((self._rates[e] for e, at in measured.items() if at > since), default=math.inf)

    def _judge_sender(self, host: str, now: float) -> None:
        for each in self._faults(host, ["slow-disk", "slow-link"], now):
            held = MISMEASURED * self._bytes(self._on(host, self._held, now))
            if held > STRANDED_SECONDS * each.fault.rate:
                self._awaited[host] = each, now
            if self._timed_sick[host] <= now - QUEUED_SECONDS:
                continue
            keys = self._on(host, self._held, now) & self._blocks
            if each.fault.kind == "slow-disk":
                keys |= self._on(host, self._on_disk, now)
            if MISMEASURED * self._bytes(keys) > STRANDED_SECONDS * each.fault.rate:
                self._held_up[host] = now

    def _fetches_slowly(self, host: str, now: float) -> bool:
        rates = defaultdict[str, list[float]](list)
        for link, rate in self._link_rates.items():
            if rate and link.ended > now:
                rates[self._hosts.get(link.peer, "")].append(rate)
        usual = median_high([median(each) for each in rates.values()] or [0.0])
        return SICK_LINK * min(rates[host], default=math.inf) <= usual

    def _judge_cut(self, host: str, now: float) -> None:
        """A cut has no rate, so this goes by what the machine says that it has lately sent."""
        there = (each for link, each in self._sending.items() if self._hosts[link.peer] == host)
        recent = ([size for at, size in each if at > now - STRANDED_SECONDS] for each in there)
        sent = sum(sizes[-1] - sizes[0] for sizes in recent if sizes)
        for each in self._faults(host, CUTS, now):
            if MISMEASURED * self._bytes(self._on(host, self._held, now)) > sent:
                self._awaited[host] = each, now

    def _faults(
        self, host: str, kinds: list[str], now: float, lapse: float = 0.0
    ) -> Iterator[Injected]:
        for each in self._record.injected:
            is_there = each.fault.kind in kinds and self._hosts[each.fault.victim] == host
            if is_there and each.began < now < each.over + lapse:
                yield each

    def _on(self, host: str, keys: dict[Link, set[int]], now: float) -> set[int]:
        links = [each for each in keys if each.ended > now and self._hosts[each.peer] == host]
        return set[int]().union(*map(keys.__getitem__, links))

    def _bytes(self, keys: set[int]) -> int:
        return sum(self._sizes.get(key, 0) for key in keys)


def _host(address: str) -> str:
    return address.rpartition(":")[0]


def _reach(key: int, edges: dict[int, list[int]]) -> set[int]:
    reached, stack = {key}, [key]
    while stack:
        further = set(edges.get(stack.pop(), ())) - reached
        reached |= further
        stack += further
    return reached
