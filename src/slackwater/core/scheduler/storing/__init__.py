"""The store as one more holder: see docs/guides/store.md and journal/store.md.

Nothing here is on a task's path. It goes round the published results and the store's objects,
a slice at a tick, and puts right whatever differs from what should be.
"""

from __future__ import annotations

from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from itertools import chain, islice
from math import inf

from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.exposure import exchange_of
from slackwater.core.replicas.rounds import slice_of
from slackwater.core.scheduler.storing.deposits import Deposits, can_be_stored
from slackwater.core.scheduler.storing.last_copies import LastCopies
from slackwater.core.scheduler.storing.rows import Rows
from slackwater.core.scheduler.storing.upkeep import Upkeep
from slackwater.core.scheduler.storing.witness import AWAITED_SECONDS, Witness
from slackwater.core.scheduler.tasks.absences import Absences
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Worker
from slackwater.protocol.store import Errand, Unserved
from slackwater.protocol.views import StoreView

SLICE = 1_000
REST_SECONDS, REST_SECONDS_A_STEP = 0.2, 1e-4  # between rounds that found nothing to do
# Of a worker's memory and disk, past which results move to the store. The second is below any share
# at which tasks are held back, and applies while some are.
FULL, FULL_WHEN_PRESSED = 0.75, 0.5
REFUSAL_SECONDS = 1.0  # for which a worker counts as full once it has had no room for a task
UNSERVED_SECONDS = 5.0  # for which a worker is no proxy, once it has failed as one
LEAST_MOVED = 4_096  # bytes
MOST_TRIED = 4  # holders of a result, past which only a worker that has written gets a copy


class Storing:
    def __init__(
        self,
        cluster: Cluster,
        arbiter: Arbiter,
        claims: Claims,
        absences: Absences,
        contents: Mapping[Result, Iterable[Result]],
    ) -> None:
        """`contents` has the futures that are in each result's value."""
        self.is_on = bool(cluster.settings.store)
        self.rows = Rows(cluster)
        self.deposits = Deposits(cluster, self.rows, arbiter)
        self.last_copies = LastCopies(cluster, arbiter)
        self.upkeep = Upkeep(cluster, self.rows, claims, absences)
        self._witness = Witness(cluster, self.upkeep.errands, self._has_later_stamp)
        self._fullness = FULL
        self.may_be_old: Callable[[], bool] = lambda: False  # the state folder: see Names
        self.found_old: Callable[[], None] = self.folder_is_old
        self._cluster = cluster
        self._objects = cluster.objects
        self._arbiter, arbiter.store = arbiter, self._copy
        self._contents = contents
        self._published: dict[int, Sequence[int]] = {}  # keys, by their dataset's row
        self._round: Iterator[None] | None = None
        self._rests_until = 0.0
        self._unstored = 0  # published results, as of the last round
        self._full: list[Worker] = []
        # How far each worker's results have been searched in vain, while it is full or leaving.
        self._searched: dict[Worker, int] = {}
        self._asked: dict[Worker, tuple[int, int]] = {}  # where to go on, and how many were in vain

    def lead(self, instance: int) -> None:
        self.rows.lead(instance)
        self._witness.lead()
        rows = self._objects.rows.values()
        stored = {each.object.key for each in rows if each.is_whole and not each.is_unchecked}
        self._unstored = sum(key not in stored for key in self._published_keys())

    def answered(self, errand: Errand, error: str, differs: bool) -> None:
        self.upkeep.answered(errand, error, differs)
        if errand.stamp:
            self._witness.answered(errand, error, differs)
        if errand.verb == "compare" and not error:
            self.rows.note_behind(False)

    def unserved(self, worker: Worker, news: Unserved) -> None:
        """Other proxies are tried, while the scheduler reads those objects for itself."""
        objects = self._objects
        if worker.name not in objects.unserved:
            self._cluster.note("error", None, worker, f"can't read from the store: {news.error}")
        objects.unserved[worker.name] = self._cluster.now
        for row in filter(None, map(objects.by_key.get, news.keys)):
            self.rows.change(row, is_unchecked=objects.rows[row].is_whole)

    def publish(self, row: int, keys: Sequence[int]) -> None:
        self._published.pop(row, None)
        if keys and self.is_on:
            self._published[row], self._round, self._rests_until = keys, None, 0.0
            if self.rows.first:  # or else it is only being read back
                self._unstored += len(keys)
                self.rows.stamp()

    def await_stamp(self, kept: Iterable[Result], most: float | None) -> Generator[None, None, str]:
        """An old folder may know these results' objects, and only the stamp keeps it from deleting
        them. Returns why the store has not taken it, if one of them is there and so at risk.

        A failing store is not waited for on behalf of results that have yet to be written to it.
        """
        cluster, witness, objects = self._cluster, self._witness, self._objects
        if not (known := [each for each in kept if each.key in objects.by_key]):
            return ""
        self.rows.stamp()
        are_stored = any(objects.of(each) or not each.ready for each in known)
        longest = min(cluster.settings.longest_outage, inf if most is None else most)
        longest = longest if are_stored else AWAITED_SECONDS
        stamp, deadline = objects.store.stamp, cluster.now + longest
        while witness.told < stamp:
            if cluster.now >= deadline or (self.upkeep.error and not are_stored):
                return (self.upkeep.error or "it does not answer") if are_stored else ""
            witness.cycle()
            yield
        return ""

    def takes_from(self, worker: Worker) -> bool:
        """Whether a worker that is leaving has more to give it."""
        if not (self.is_on and self.deposits.is_working(worker)):
            return False
        start, in_vain = self._asked.get(worker, (0, 0))
        start = start if start < len(worker.held) and len(worker.held) > SLICE else 0
        some = slice_of(worker, start, SLICE)
        if any(can_be_stored(r) or self.last_copies.may_go(r) for r in some):
            self._asked[worker] = start, 0
            return True
        self._asked[worker] = start + SLICE, in_vain + len(some)
        return in_vain + len(some) < len(worker.held)

    def take(self, result: Result, worker: Worker, reason: str) -> None:
        """No other worker takes this from one that is leaving."""
        if not self.is_on:
            return
        if not (result.literal or result.kept):
            self.deposits.begin(result, worker, reason, drops=True)
        elif not self._cluster.staying:
            self.last_copies.propose(result, worker, reason)

    def _copy(self, result: Result, reason: str) -> None:
        """A policy wants it here as well as on its worker."""
        holders = (each for each in result.holders or () if not each.silent)
        if self.is_on and not self._objects.of(result) and (holder := next(holders, None)):
            self.deposits.begin(result, holder, reason, drops=False)

    def ask_witness(self) -> bool:
        """While recovering. True while it may be about to show that the state folder is old."""
        if self.is_on:
            self._witness.cycle()
        return self.is_on and bool(self._cluster.tasks) and self._witness.is_awaited

    def _has_later_stamp(self) -> None:
        """That stamp stays, but must cast no doubt on new work at the next restart."""
        (self.folder_is_old if self._objects.store.is_behind else self.found_old)()
        self.rows.note_behind()

    def note_restore(self) -> None:
        """It has been acted on, so a store that has yet to answer can show nothing new."""
        self.folder_is_old()
        if self.is_on and not self._witness.has_answered:
            self.rows.note_behind()

    def folder_is_old(self) -> None:
        """A later folder may need what this one would delete."""
        if self._objects.rows:
            text = "its objects in the store stay until `slackwater unclaimed --delete`"
            self._cluster.note("old-folder", None, None, f"the state folder is an old copy: {text}")
        for row in [row for row in self._objects.rows if row < self.rows.first]:
            is_whole = self._objects.rows[row].is_whole  # though it may have been deleted since
            self.rows.change(row, is_unclaimed=True, is_unchecked=is_whole)

    def unclaimed(self, delete: bool = False) -> dict[str, int]:
        found = {row: each for row, each in self._objects.rows.items() if each.is_unclaimed}
        for row in found if delete else ():
            self.rows.change(row, is_unclaimed=False)
        if delete and self.is_on:  # so this is the right folder from now on
            self._witness.has_answered, self._witness.knows_later = True, False
            self.rows.stamp()
        size = sum(each.object.size for each in found.values() if each.is_doomed)
        return {"the store": size} if size else {}

    def view(self) -> StoreView | None:
        objects, errors = self._objects, dict(islice(self.deposits.errors().items(), 8))
        if not self.is_on:
            return None
        rows = filter(None, map(objects.rows.get, self.deposits.unrecorded))
        early = [each.object.size for each in rows if each.is_whole]
        counts = objects.count - len(early), objects.size - sum(early), self._unstored
        return StoreView(objects.store.url, *counts, self.upkeep.error, errors)

    def tick(self) -> None:
        if self._round is None and self._cluster.now >= self._rests_until:
            self._round = self._go_round()
        if self._round is not None and sum(1 for _ in islice(self._round, SLICE)) < SLICE:
            self._round = None
        self._full = list(filter(self._relieve, self._full))

    def cycle(self, are_tasks_held_back: bool) -> None:
        self._fullness = FULL_WHEN_PRESSED if are_tasks_held_back else FULL
        if self._witness.wants_news():
            self.rows.stamp()
        self._witness.cycle()
        self.deposits.cycle()
        self.last_copies.cycle()
        lately = self._cluster.now - UNSERVED_SECONDS
        self._objects.unserved = {n: at for n, at in self._objects.unserved.items() if at > lately}
        self._full = [each for each in self._cluster.workers.values() if self._excess(each) > 0]
        self._searched = {each: self._searched.get(each, 0) for each in self._full}
        self._asked = {each: at for each, at in self._asked.items() if each.alive}
        if self.upkeep.error or self.deposits.errors():
            self.upkeep.prepare()

    def _go_round(self) -> Iterator[None]:
        cluster, objects = self._cluster, self._objects
        steps = unstored = 0
        is_settled, writers = True, self.deposits.writers()
        also_held: dict[int, int] = {}  # by key
        for key in self._published_keys():
            yield
            steps += 1
            if (result := cluster.result(key)) is None or result.error:
                continue
            if objects.of(result):
                row = objects.by_key[key]
                unstored += objects.rows[row].is_unchecked or row in self.deposits.unrecorded
                continue
            unstored += not result.ready or can_be_stored(result)
            is_settled &= not self._secure(result, writers)
            if result.literal or result.kept:
                also_held[key] = result.size * len(result.holders or ())
        self._unstored = unstored
        may_be_old = self.may_be_old() or not self._witness.has_answered
        for row in list(objects.rows):
            yield
            if row in objects.rows and row not in self.deposits.writing:
                steps += 1
                is_settled &= self.upkeep.look_at(row, row >= self.rows.first or not may_be_old)
                if (result := self.rows.result_of(row)) and objects.of(result):
                    also_held[result.key] = result.size * len(result.holders or ())
        objects.also_held = sum(also_held.values())
        if is_settled and not (unstored and self.deposits.writing):
            self._rests_until = cluster.now + REST_SECONDS + REST_SECONDS_A_STEP * steps

    def _published_keys(self) -> Iterator[int]:
        """With those of the futures in their values, however deep."""
        seen: set[int] = set()
        for key in chain.from_iterable(list(self._published.values())):
            stack = [key]
            while stack:
                yield (inner := stack.pop())
                if (result := self._cluster.result(inner)) and result in self._contents:
                    stack += (new := {each.key for each in self._contents[result]} - seen)
                    seen |= new

    def _secure(self, result: Result, writers: Iterator[Worker]) -> bool:
        """Starts to store a published result. If no holder can, another worker gets a copy."""
        deposits = self.deposits
        holders = sorted(islice(result.holders or (), 8), key=deposits.is_working, reverse=True)
        is_stuck = holders and not (deposits.is_working(holders[0]) or self.upkeep.error)
        if is_stuck and can_be_stored(result) and result.key not in self._arbiter.coming:
            writer = next(writers, None)
            if writer and (writer in deposits.proven or len(holders) < MOST_TRIED):
                self._arbiter.add(result, writer, "no holder can write to the store", to_disk=True)
        return any(deposits.begin(result, each, "it is published", False) for each in holders)

    def _excess(self, worker: Worker) -> int:
        if not worker.capacity or worker.retiring:
            return 0
        if worker.health.out_of_room or self._cluster.now < worker.refused_at + REFUSAL_SECONDS:
            return worker.in_memory
        if self._arbiter.cannot_spill(worker):
            return worker.in_memory - int(self._fullness * worker.health.room)
        return worker.stored - int(self._fullness * worker.capacity)

    def _relieve(self, worker: Worker) -> bool:
        """Moves its oldest results that no task there takes. False once it has found none."""
        cluster, deposits = self._cluster, self.deposits
        excess, start = self._excess(worker) - deposits.leaving(worker), self._searched[worker]
        searches_on = False
        if excess > 0 and deposits.has_turn(worker):
            # Or else a block would be fetched back at once.
            is_crowded = cluster.stored > FULL_WHEN_PRESSED * cluster.capacity
            tasks = worker.assigned.values()
            taken = {dep for task in tasks for dep in task.deps[:SLICE]}
            leaving, some = deposits.leaving(worker), slice_of(worker, start, 4 * SLICE)
            for result in (each for each in some if each.size >= LEAST_MOVED):
                if excess <= 0 or not deposits.has_turn(worker):
                    break
                is_tied = result in taken or result.key in cluster.requested_copies
                is_tied |= exchange_of(result) is not None and not is_crowded
                if is_tied or result.group.session.principal.kept_quota:
                    continue
                if deposits.begin(result, worker, "that worker is nearly full", drops=True):
                    excess -= result.size
            if deposits.leaving(worker) == leaving:
                searches_on = start + len(some) < len(worker.held)
                self._searched[worker] = start + len(some) if searches_on else 0
        if deposits.makes_room(worker):
            self._objects.relieved_at = cluster.now
        return searches_on or deposits.leaving(worker) > 0
