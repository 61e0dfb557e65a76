"""Keeps all that a client needed at one moment, so that no loss sends its work further back.

Whatever it does afterwards comes of those results, so they are a cut of its graph whatever its
shape. They *linger* past their last use: their copies stay, but they are not made again if lost.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice

from slackwater.core.replicas import exposure, tuning
from slackwater.core.replicas.exposure import Exposure, is_safe
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Group, Result, Session, Task, Worker


@dataclass(slots=True)
class _Cut:
    at: float
    reason: str = ""
    without: frozenset[Group] = frozenset()
    most: float = 0.0  # bytes to copy, past which the estimate was too far out
    results: set[Result] = field(default_factory=set)
    unsearched: list[Worker] = field(default_factory=list)
    unsafe: list[Result] = field(default_factory=list)  # not yet seen in two domains


@dataclass(slots=True)
class _Cuts:
    """One client's. A small state beside a large collection has cuts of its own, more often."""

    whole: _Cut
    part: _Cut
    useful_at: float  # when they were last seen to shorten a lineage
    active_at: float
    rests_until: float = 0.0
    coming: _Cut | None = None  # which replaces an earlier one only once it is safe
    blocks: _Cut = field(default_factory=lambda: _Cut(0.0))  # see `exchange_ended`

    @property
    def results(self) -> set[Result]:
        cuts = self.whole, self.part, self.blocks, self.coming
        return set[Result]().union(*(each.results for each in cuts if each))


class Checkpoints:
    """Writes `Cluster.checkpointed`. A policy says when one is worth it, and makes the copies."""

    unneeded: Callable[[Result], None]  # see Transitions
    hedge: Callable[[list[Result]], None]  # see `rescue.remake_silent`

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._cuts: dict[Session, _Cuts] = {}
        self._losses: deque[float] = deque()
        self._turn = 0
        self._unswept: list[Worker] = []  # whose blocks have not been priced since the last loss
        self._silent: list[Worker] = []

    def left(self, worker: Worker) -> None:
        """Workers that go together count as one loss."""
        now = self._cluster.now
        is_new = not self._losses or now > self._losses[-1] + tuning.ONE_LOSS_SECONDS
        if worker.name in self._cluster.lost and is_new:
            self._losses.append(now)
            self._unswept = list(dict.fromkeys([*self._unswept, *self._cluster.workers.values()]))
            for cuts in self._cuts.values():
                cuts.rests_until = 0.0

    def loss_rate(self) -> float:
        """A second, in the whole cluster."""
        now, losses = self._cluster.now, self._losses
        while losses and losses[0] < now - tuning.LOSSES_SECONDS:
            losses.popleft()
        return len(losses) / (now - losses[0] + tuning.CALM_SECONDS) if losses else 0.0

    def losses(self) -> int:
        """Those that the rate comes from. After one, a silent worker is taken for the next."""
        return len(self._losses) + bool(self._silent) if self.loss_rate() else 0

    def exposures(self) -> Iterator[Exposure]:
        """Those of the next client that is due."""
        for worker, session, cuts in islice(self._in_turn(), tuning.SAMPLED_WORKERS):
            if sample := exposure.sample_of(self._cluster, worker, session):
                return self._appraise(session, cuts, worker, sample)
        return iter(())

    def begin(self, found: Exposure, reason: str) -> None:
        cluster, cuts = self._cluster, self._cuts.get(found._session)
        if cuts is not None and cuts.coming is None and self.has_room(2 * found.size):
            workers = list(cluster.workers.values())
            most = tuning.TIMES_ESTIMATE * found.size
            cuts.coming = _Cut(cluster.now, reason, found._without, most, unsearched=workers)

    def advance(self, made: list[Result]) -> list[Result]:
        """Takes the results of the last cycle. Returns those that now want a second copy."""
        now, found = self._cluster.now, self._sweep()
        for session, cuts in list(self._cuts.items()):
            if any(job.active for job in session.jobs.values()):
                cuts.active_at = now
            if (
                now > cuts.active_at + tuning.BETWEEN_JOBS_SECONDS
                or now > cuts.useful_at + tuning.USELESS_SECONDS
                or not self._may_keep()
            ):
                self.release(session)
            elif cuts.coming is not None and cuts.coming.unsearched:
                found += self._search(session, cuts, cuts.coming, made)
            elif cuts.coming is not None:
                self._settle(cuts, cuts.coming)
        if checkpointed := self._cluster.checkpointed:
            for worker in self._cluster.workers.values():
                if worker.health.out_of_room:
                    self._let_go([each for each in worker.held.values() if each in checkpointed])
        return found

    def release(self, session: Session) -> list[Result]:
        """Returns the results that only its checkpoints kept."""
        cuts = self._cuts.pop(session, None)
        return self._let_go(cuts.results) if cuts else []

    def exchange_ended(self, task: Task) -> None:
        """Any lost output needs every block. So those that are on disk anyway stay until a later
        exchange ends, and all do if they were worth second copies. Lost copies are not repaired."""
        now, cuts = self._cluster.now, self._cuts.get(task.group.session)
        if cuts is None or not self._may_keep():
            return
        spilled = (e for e in task.deps if all(e.key in w.on_disk for w in e.holders or ()))
        were_copied = bool(self._losses) and any(map(is_safe, task.deps))
        if blocks := list(filter(exposure.can_be_kept, task.deps if were_copied else spilled)):
            if now > cuts.blocks.at + tuning.ONE_STAGE_SECONDS:
                earlier = cuts.blocks.results
                cuts.blocks.results = {each for each in earlier if each.group is blocks[0].group}
                self._let_go(earlier - cuts.results)
            cuts.blocks.at = cuts.useful_at = now
            cuts.blocks.results.update(blocks)
            self._keep(blocks, "")

    def _sweep(self) -> list[Result]:
        """The next workers' blocks that are in one domain only. A silent one counts as lost."""
        workers = self._cluster.workers.values() if self._losses else ()
        earlier, self._silent = self._silent, [each for each in workers if each.silent]
        if fallen := [each for each in self._silent if each not in earlier]:
            self._unswept = list(dict.fromkeys([*fallen, *self._unswept, *workers]))
        held: list[Result] = []
        while self._unswept and len(held) < tuning.SWEPT_AT_ONCE:
            held += self._unswept.pop(0).held.values()
        unsafe = [each for each in held if exposure.exchange_of(each) and not is_safe(each)]
        if unsafe and self._silent and self._is_silence_telling():
            self.hedge(unsafe)
        return unsafe

    def _is_silence_telling(self) -> bool:
        """Whether workers keep being lost, and more often than silent ones are heard again."""
        since = self._cluster.now - tuning.CALM_SECONDS
        false_alarms = sum(each > since for each in self._cluster.heard_again)
        is_likely = false_alarms <= self.loss_rate() * tuning.CALM_SECONDS
        is_few = 2 * len(self._silent) < len(self._cluster.workers)
        return is_likely and is_few and len(self._losses) > 1

    def _keep(self, results: list[Result], reason: str) -> None:
        cluster = self._cluster
        for result in results:
            cluster.checkpointed[result] = reason or cluster.checkpointed.get(result, "")
            if result not in cluster.lingering:
                cluster.lingering[result] = 0
                result.mentions += 1

    def has_room(self, size: int) -> bool:
        return self._cluster.stored + size < tuning.CHECKPOINT_ROOM * self._cluster.capacity

    def _may_keep(self) -> bool:
        """While machines keep being lost, what is kept already is worth more room."""
        share = tuning.LINGERING_ROOM if self.losses() > 1 else tuning.CHECKPOINT_ROOM
        return self._cluster.stored < share * self._cluster.capacity

    def _in_turn(self) -> Iterator[tuple[Worker, Session, _Cuts]]:
        """The clients that are due, of those that made the next workers' latest results."""
        workers = list(self._cluster.workers.values()) if len(self._cluster.domains) > 1 else []
        for _ in range(min(len(workers), tuning.MOST_NODES)):
            self._turn = (self._turn + 1) % len(workers)
            latest = islice(reversed(workers[self._turn].held.values()), 2)
            for session in dict.fromkeys(each.group.session for each in latest):
                if cuts := self._if_due(session):
                    yield workers[self._turn], session, cuts

    def _if_due(self, session: Session) -> _Cuts | None:
        now = self._cluster.now
        if (cuts := self._cuts.get(session)) is None:
            began = min((job.started for job in session.jobs.values() if job.active), default=now)
            if now - began < tuning.LEAST_REST or session.principal.kept_quota:
                return None
            cuts = self._cuts[session] = _Cuts(_Cut(began), _Cut(began), now, now)
        return cuts if now >= cuts.rests_until and cuts.coming is None else None

    def _appraise(
        self, session: Session, cuts: _Cuts, worker: Worker, sample: exposure.Sample
    ) -> Iterator[Exposure]:
        cluster, now, spared_by = self._cluster, self._cluster.now, set[Result]()
        rest = (now - cuts.part.at) * tuning.REST_SHARE
        cuts.rests_until = now + min(max(rest, tuning.LEAST_REST), tuning.MOST_REST)
        redo = exposure.redo_seconds(sample, worker.host, spared_by)
        has_any = cuts.whole.results or cuts.part.results or cuts.blocks.results
        if not (has_any and cluster.checkpointed.keys().isdisjoint(spared_by)):
            cuts.useful_at = now

        def of(some: exposure.Sample, redo: float, last: _Cut, but: frozenset[Group]) -> Exposure:
            copy, age = exposure.copy_seconds(cluster, worker, some), now - last.at
            redo = min(redo, age * cluster.slots)
            return Exposure(redo, copy, exposure.size_of(cluster, some), age, session, but)

        yield of(sample, redo, cuts.whole, frozenset())
        largest = exposure.largest_groups(sample)
        if small := {each: n for each, n in sample.items() if each.group not in largest}:
            large = {each: n for each, n in sample.items() if each.group in largest}
            redo -= exposure.redo_seconds(large, worker.host, set())
            yield of(small, redo, cuts.part, largest)

    def _search(self, session: Session, cuts: _Cuts, cut: _Cut, made: list[Result]) -> list[Result]:
        """What is needed when the search ends was either found by it, or made meanwhile."""
        results = list(made)
        while cut.unsearched and len(results) < tuning.SEARCHED_AT_ONCE + len(made):
            results += cut.unsearched.pop().held.values()
        cut.unsafe += [each for each in results if each.group.session is session]
        if cut.unsearched:
            return []
        found = (each for each in dict.fromkeys(cut.unsafe) if each.group not in cut.without)
        cut.unsafe = [each for each in found if each.refs and exposure.can_be_kept(each)]
        if sum(each.size for each in cut.unsafe if not is_safe(each)) > cut.most:
            cuts.coming = None
            return []
        cut.results = set(cut.unsafe)
        self._keep(cut.unsafe, cut.reason)
        return cut.unsafe

    def _settle(self, cuts: _Cuts, cut: _Cut) -> None:
        unsafe, now = cut.unsafe, self._cluster.now
        while unsafe and is_safe(unsafe[-1]):
            unsafe.pop()
        if unsafe and unsafe[-1].ready and now < cut.at + tuning.CHECKPOINT_SECONDS:
            cuts.useful_at = now
            return
        before = cuts.results
        if not unsafe:
            cuts.whole, cuts.part = (cuts.whole, cut) if cut.without else (cut, _Cut(cut.at))
        cuts.coming, cuts.useful_at = None, now
        self._let_go(before - cuts.results)

    def _let_go(self, results: Iterable[Result]) -> list[Result]:
        cluster, unneeded = self._cluster, []
        for result in sorted(results, key=lambda each: each.key):
            if cluster.checkpointed.pop(result, None) is not None and not cluster.lingering[result]:
                del cluster.lingering[result]
                result.mentions -= 1
                if not result.refs:
                    unneeded.append(result)
                    self.unneeded(result)
        return unneeded
