"""What users order: replicate, rebalance and retire. These run even with every policy off.

Each order is a generator that does what it can through the arbiter, yields until the next
tick, and returns its answer.
"""

from __future__ import annotations

from bisect import bisect_left
from collections.abc import Callable, Generator, Iterable, Iterator
from heapq import heapreplace
from itertools import islice
from typing import Protocol

from slackwater.config.limits import MIB
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.bequests import Bequests
from slackwater.core.replicas.targets import Targets, is_on_disks_only, room_of
from slackwater.core.replicas.tuning import ORDER_SECONDS, ORDERED_AT_ONCE, PAUSE_SECONDS
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import Result, Session, Worker
from slackwater.core.state.stored import StoredWorker
from slackwater.core.state.unclaimed import with_unclaimed
from slackwater.protocol.base import COUNTER_BITS
from slackwater.protocol.scripts import DRIVER_DEPTH
from slackwater.protocol.workers import Stop

PLANNED_AT_ONCE = 5_000  # results that a rebalance looks at in one turn
Order = Generator[None, None, object]


class Membership(Protocol):
    listening: float  # a clock that stands still while no worker is heard

    def is_needed(self, worker: Worker) -> bool: ...

    def note_drained(self, worker: Worker) -> None: ...

    def reinstate(self, worker: Worker) -> None: ...

    def is_asked_for(self, worker: Worker) -> bool: ...

    def may_be_joined(self) -> bool: ...


class Store(Protocol):
    def takes_from(self, worker: Worker) -> bool: ...

    def take(self, result: Result, worker: Worker, reason: str) -> None: ...


class OrderFailed(Exception):
    pass


class PastQuota(OrderFailed):
    pass


def _fitting(result: Result, wanted: int, rooms: list[int]) -> int:
    """A literal is safe in the state folder, so it does with the workers that can hold it."""
    return min(wanted, len(rooms) - bisect_left(rooms, result.size)) if result.literal else wanted


class Orders:
    """Every order ends: with its answer, or with OrderFailed once it has stopped progressing."""

    is_awaited: Callable[[Session], bool]  # see LastWork

    def __init__(
        self,
        cluster: Cluster,
        arbiter: Arbiter,
        bequests: Bequests,
        membership: Membership,
        larger: Callable[[int, list[str]], StoredWorker | None],
        store: Store,
    ) -> None:
        """`larger` finds an absent worker with more than this cap, and one of these names."""
        self.too_large: dict[Result, Worker | StoredWorker] = {}  # with whom each waits for
        self._larger = larger
        self._store = store
        self._refused: set[Worker] = set()  # retiring, and the others have stopped taking from them
        self._membership = membership
        self._cluster = cluster
        self._arbiter = arbiter
        self._bequests = bequests
        self._short: dict[int, Result] = {}  # results with fewer copies than a user asked for
        self._everywhere: set[int] = set()  # short only until another worker joins
        self._workers = self._ticks = 0
        self._stopped: set[Worker] = set()
        self._progress: dict[Worker, tuple[int, float]] = {}  # results left, and since when

    def tick(self, weakened: Iterable[Result]) -> None:
        """Restores lost copies that users asked for, and drains retiring workers."""
        cluster = self._cluster
        self._short.update((t.key, t) for t in weakened if cluster.copies_due(t))
        if len(cluster.workers) > self._workers:
            self._short.update((each.key, each) for each in cluster.results(self._everywhere))
            self._everywhere.clear()
        elif len(self._everywhere) > 2 * len(cluster.requested_copies):
            self._everywhere &= cluster.requested_copies.keys()
        self._workers, self._ticks = len(cluster.workers), self._ticks + 1
        self.too_large = {}  # orders that still wait say so again
        if not self._short and not cluster.retiring:
            return
        targets = Targets(cluster.workers.values(), cluster.now)
        for result in list(islice(self._short.values(), ORDERED_AT_ONCE)):
            del self._short[result.key]
            wanted = cluster.copies_due(result)
            if 0 < len(cluster.workers) <= len(result.holders or ()) < wanted:
                self._everywhere.add(result.key)
            elif result.refs and len(result.holders or ()) < wanted:
                self._short[result.key] = result
                self._top_up(result, wanted, targets, "a copy that a user asked for was lost")
            elif result.refs and wanted > 1 and len(cluster.domains) > 1:
                self._spread(result, targets)
        self._stopped &= cluster.retiring.keys()
        self._refused &= cluster.retiring.keys()
        self._progress = {w: p for w, p in self._progress.items() if w in cluster.retiring}
        for worker in list(cluster.retiring):
            self._drain(worker, targets)

    def replicate(
        self, results: list[Result], copies: int | None, names: list[str] | None, by: Session | None
    ) -> Order:
        """A user can't lower the count of another's result. `by` is None for an operator."""
        cluster, record = self._cluster, Facts(self._cluster).record
        asked = copies or len(cluster.find_workers(names) if names else cluster.workers) or 1
        for result in results:
            count = cluster.requested_copies.get(result.key, 0)
            if by is None or by.principal is result.group.session.principal:
                if count != asked or result.key in cluster.guest_copies:
                    record(result, Fact.COPIES, asked)
                continue
            counts, most = cluster.copies_asked(result.key), min(asked, (1 << COUNTER_BITS) - 1)
            if most > counts.get(by.number, counts[0]):
                record(result, Fact.GUEST_COPIES, by.number << COUNTER_BITS | most)
        with self._arbiter.gathering(results):
            yield from self._gather(results, asked, names, by)
        self._short.update((each.key, each) for each in results)  # for workers that join later
        return None

    def rebalance(self, results: list[Result] | None, names: list[str] | None) -> Order:
        cluster, arbiter = self._cluster, self._arbiter
        pool = cluster.find_workers(names) if names else list(cluster.workers.values())
        held = {w: w.stored for w in pool if w.open}
        only = None if results is None else set(results)
        capacity = sum(worker.memory_limit for worker in held)
        total = sum(held.values())
        excess = {w: size - total * w.memory_limit // capacity for w, size in held.items()}
        moves, looked = [], 0
        neediest = sorted((size, at, w) for at, (w, size) in enumerate(excess.items()) if size <= 0)
        for source in [worker for worker in held if excess[worker] > 0 and neediest]:
            for result in list(source.held.values()):
                if not (looked := looked + 1) % PLANNED_AT_ONCE:
                    yield
                movable = not result.hot and (only is None or result in only)
                if movable and result.size <= 2 * excess[source] and result.key in source.held:
                    lack, at, target = neediest[0]
                    helps = excess[source] - lack > result.size and result.key not in target.held
                    if helps and arbiter.keeps_apart(result, source, target):
                        excess[source] -= result.size
                        heapreplace(neediest, (lack + result.size, at, target))
                        moves.append((result, source, target))
        moves.reverse()
        while moves:
            batch = [moves.pop() for _ in moves[:ORDERED_AT_ONCE]]
            for result, source, target in batch:
                arbiter.add(result, target, "a user asked", instead_of=source, to_disk=True)
            while any(t.key in arbiter.coming or t.key in arbiter.dropping for t, _, _ in batch):
                yield
        return None

    def await_drained(self, workers: list[Worker]) -> Order:
        cluster, writable_at = self._cluster, self._cluster.now
        while alive := [each for each in map(cluster.incarnation, workers) if each.alive]:
            if not cluster.history.error:
                writable_at = cluster.now
            elif cluster.now > writable_at + ORDER_SECONDS:
                raise OrderFailed(f"{alive[0].name} can't retire yet: {cluster.history.error}")
            if kept := next((each for each in alive if not each.retiring), None):
                if actors := cluster.actors_on(kept):
                    why = f"{actors[0].name} is an actor, so it can't leave {kept.name}"
                    raise OrderFailed(f"{why}: release it first")
                if fixed := next((r for r in kept.held.values() if r.stays), None):
                    why = f"{fixed.name} can't be pickled, so it can't leave {kept.name}"
                    raise OrderFailed(f"{why}: release it first")
                for task in kept.seceded.values():
                    if task.options and task.options.depth == DRIVER_DEPTH:
                        why = f"the script of job {task.group.job.id} runs on {kept.name}"
                        raise OrderFailed(f"{why}, and no other worker could run its tasks")
                lack = f"no other worker has room for what {kept.name} holds"
                raise OrderFailed(with_unclaimed(lack, self._cluster.workers.values()))
            yield
        return None

    def _gather(
        self, left: list[Result], asked: int, names: list[str] | None, by: Session | None
    ) -> Iterator[None]:
        cluster, members = self._cluster, self._membership
        deadline, began = members.listening + ORDER_SECONDS, cluster.now
        while left:
            pool = cluster.find_workers(names) if names else list(cluster.workers.values())
            too_large = self._check_fit(left[:ORDERED_AT_ONCE], pool, names)
            pool = [worker for worker in pool if not worker.retiring]
            if not pool and by and self.is_awaited(by):
                return  # a replacement may start only once the asker has ended
            wanted, targets = min(asked, len(pool)), Targets(pool, cluster.now)
            # A literal is safe in the state folder, so its copies can follow when workers resume.
            able = sum(worker.open for worker in pool)
            if cluster.now - began > PAUSE_SECONDS and all(
                each.literal for each in left[:ORDERED_AT_ONCE]
            ):
                wanted = min(wanted, able)
            among, rooms = set(pool) if names else None, sorted(map(room_of, pool))
            late = [worker for worker in pool if worker.silent]
            may_spread = wanted > 1 and len(cluster.domains) > 1 and members.listening <= deadline
            unfinished = [
                result
                for result in left[:ORDERED_AT_ONCE]
                if result.refs
                and result.error is None
                and not (
                    pool
                    and result not in too_large
                    and self._top_up(
                        result, _fitting(result, wanted, rooms), targets, "a user asked", among
                    )
                    and not (may_spread and self._awaits_spread(result, targets, late))
                )
            ]
            moving = any(
                not (result.ready or result.error) or self._is_moving(result)
                for result in unfinished
            )
            if len(unfinished) < len(left[:ORDERED_AT_ONCE]) or moving or too_large or not pool:
                deadline = members.listening + ORDER_SECONDS
            elif members.listening > deadline:
                lack = f"too few workers have room for a copy of {left[0].name}"
                raise OrderFailed(with_unclaimed(lack, self._cluster.workers.values()))
            if left := unfinished + left[ORDERED_AT_ONCE:]:
                yield

    def _check_fit(
        self, results: list[Result], pool: list[Worker], names: list[str] | None
    ) -> set[Result]:
        """Gives those that must wait for a larger worker, which is away or may be restarting."""
        roomiest = max((each for each in pool if not each.retiring), key=room_of, default=None)
        if roomiest is None:
            return set()
        cap = roomiest.memory_limit
        large = [each for each in results if each.size > room_of(roomiest)]
        large = [each for each in large if not is_on_disks_only(each)]
        for result in large:
            leaving = next((each for each in pool if result.size <= room_of(each)), None)
            if not (worker := leaving or self._larger(max(cap, result.size), names or [])):
                size = f"{result.name} has {result.size / MIB:.0f} MiB"
                raise OrderFailed(f"{size}, and does not fit a worker's cap of {cap / MIB:g} MiB")
            self.too_large[result] = worker
        return set(large)

    def _spread(self, result: Result, targets: Targets) -> None:
        """Adds a copy in a second zone or on a second machine, if they are all in one."""
        widest, holders = self._cluster.domains.widest, list(result.holders or ())
        if len(home := set(map(widest, holders))) == 1:
            self._short[result.key] = result
            for target in targets.choose(result, result.key not in self._arbiter.coming, holders):
                if widest(target) not in home:
                    self._arbiter.add(result, target, "its copies are all together", to_disk=True)

    def _awaits_spread(self, result: Result, targets: Targets, late: list[Worker]) -> bool:
        """Whether its copies are all together, and a worker elsewhere fetches it, or is `late`."""
        widest = self._cluster.domains.widest
        if len(home := set(map(widest, result.holders or ()))) != 1:
            return False
        self._spread(result, targets)
        coming = self._arbiter.coming.get(result.key, ())
        return any(widest(worker) not in home for worker in (*coming, *late))

    def _is_moving(self, result: Result) -> bool:
        return any(result.key in each.incoming for each in self._arbiter.coming.get(result.key, ()))

    def _top_up(
        self,
        result: Result,
        wanted: int,
        targets: Targets,
        reason: str,
        among: set[Worker] | None = None,
    ) -> bool:
        """Asks for the copies that are lacking. True if there are enough already."""
        holders = [w for w in result.holders or () if not w.retiring and (not among or w in among)]
        coming = list(self._arbiter.coming.get(result.key, ()))
        lacking = wanted - len(holders) - len(coming)
        if lacking > 0:
            for target in targets.choose(result, lacking, holders + coming):
                self._arbiter.add(result, target, reason, to_disk=True)
        return len(holders) >= wanted

    def _drain(self, worker: Worker, targets: Targets) -> None:
        cluster, reason = self._cluster, f"{worker.name} is retiring"
        now = self._membership.listening
        if now - self._progress.get(worker, (0, now))[1] > PAUSE_SECONDS:
            self._refused.add(worker)
        for result in self._next_to_drain(worker):
            if result.key in cluster.requested_copies:
                self._short[result.key] = result  # too few may be staying for all its copies
            wanted = max(min(cluster.requested_copies.get(result.key, 1), cluster.staying), 1)
            if self._top_up(result, wanted, targets, reason):
                self._arbiter.drop(result, worker, reason)
            if (worker in self._refused or not cluster.staying) and result.key in worker.held:
                self._store.take(result, worker, reason)
        drained = self._bequests.settle(worker) and not (worker.held or worker.sending)
        if self._membership.is_needed(worker):
            return
        if not (worker.has_tasks or worker in self._stopped) and (drained or self._is_vain(worker)):
            self._stopped.add(worker)
            if drained:
                self._membership.note_drained(worker)
            cluster.tell(worker, Stop(not drained and self._is_at_risk(worker)))
        elif worker not in self._stopped and self._is_stuck(worker):
            # Whoever asked may have gone, so giving up can't be left to them.
            self._membership.reinstate(worker)

    def _is_vain(self, worker: Worker) -> bool:
        """Whether a worker that was told to stop would gain nothing by waiting."""
        cluster = self._cluster
        all_back = cluster.now - cluster.started > cluster.settings.worker_timeout
        is_alone = all_back and not (cluster.staying or self._membership.may_be_joined())
        is_alone = is_alone and not self._store.takes_from(worker)
        return worker.health.draining and is_alone and not self._awaits_heir(worker)

    def _awaits_heir(self, worker: Worker) -> bool:
        """A replacement may yet join, and take what would be lost with this worker's machine."""
        return not worker.health.dismissed and self._is_at_risk(worker)

    def _is_at_risk(self, worker: Worker) -> bool:
        at_risk = (not (each.literal or each.kept or each.stays) for each in worker.held.values())
        return bool(worker.health.unclaimed or any(at_risk))

    def _next_to_drain(self, worker: Worker) -> list[Result]:
        """Its oldest results, and the others in turn, since the oldest may be unable to move."""
        held, pages = worker.held.values(), max(len(worker.held) - 1, 0) // ORDERED_AT_ONCE
        start = (self._ticks % pages + 1) * ORDERED_AT_ONCE if pages else len(held)
        return [*islice(held, ORDERED_AT_ONCE), *islice(held, start, start + ORDERED_AT_ONCE)]

    def _is_stuck(self, worker: Worker) -> bool:
        if self._cluster.actors_on(worker):  # whose calls would pass for progress
            return True
        now = self._membership.listening
        left, since = self._progress.get(worker, (None, now))
        # A task that has seceded may wait for others, which must have somewhere else to run.
        alike = (w for w in self._cluster.workers.values() if w.environment is worker.environment)
        is_last = bool(worker.seceded) and all(each.retiring for each in alike)
        may_end = worker.seceded and not (is_last or self._membership.is_asked_for(worker))
        works = worker.assigned or worker.strays or may_end
        remaining = len(worker.held) - self._bequests.moved(worker)
        if left != remaining or works or worker.sending:
            self._progress[worker] = remaining, now
            return False
        if self._store.takes_from(worker):
            return False
        is_alone = not (self._cluster.staying or self._bequests.is_asked(worker))
        # What has been released goes as soon as that is on disk.
        is_alone = is_alone and not any(map(self._cluster.lingering.get, worker.held.values()))
        return now - since > ORDER_SECONDS or is_alone or is_last
