"""Finds cached results and, with a store, keeps them there until they expire."""

from __future__ import annotations

from collections import OrderedDict

from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.durable.named import Cache
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.records import Job, Result, Session, Task
from slackwater.core.state.stored import Shelf, StoredCache
from slackwater.core.state.users import User, number_of
from slackwater.protocol.recall import FORM_BYTES, UNCOVERED, CacheView, Finding, KeptView

MOST_KEPT = 2_000_000  # results of one user
SLICE = 1_000  # results on their way to the store that are looked at in a tick
SWEEP_SECONDS, SWEEP_SECONDS_A_ROW = 1.0, 1e-4  # between looks for what has expired
MOST_REASONS, MOST_TOLD = 5, 500  # in a job's report for what is not kept, and characters of each
REASON = "it is cached"


class Caching:
    """The cache never makes a task run. It holds a result only from when that is ready.

    A task that has read more than its name covers is not found again, nor is what follows it. That
    is only remembered, so of an earlier scheduler's results it trusts just those that were kept.
    """

    def __init__(self, engine: Engine, durable: Durable) -> None:
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._named = durable.named
        self._on_workers = OrderedDict[int, None]()  # kept keys, which may have copies there
        self._is_listed = False  # so are those from before a restart
        self._sweeps_at = 0.0
        self._cluster.on_uncovered = self._note_uncovered

    def find(self, cache: Cache, name: bytes) -> tuple[Result | None, Finding]:
        self._look_at_arrivals()
        if (key := cache.keys.get(name)) is None:
            if (other := cache.latest.get(name[:FORM_BYTES])) is None:
                return None, Finding.NEW
            has_same_files = other[: FORM_BYTES + 8] == name[: FORM_BYTES + 8]
            return None, Finding.OTHER_CODE if has_same_files else Finding.OTHER_FILES
        if (result := self._cluster.result(key)) is None:
            return None, Finding.NOT_KEPT
        if self._submitted(result) <= cache.cleared:
            return None, Finding.CLEARED
        if self._expiry(result) <= self._cluster.now:
            return None, Finding.EXPIRED
        if result.error is not None:
            return None, Finding.FAILED
        if self._is_uncovered(result):
            return None, Finding.UNCOVERED
        is_there = result.ready or result.kept or (result.task.active and result.refs)
        if not (is_there and self._is_vouched_for(result)):
            return None, Finding.NOT_KEPT
        if not result.checksum:
            result.group.job.joined_at = self._cluster.last_run
        if key in self._named.kept:
            self._on_workers[key] = None
        return result, Finding.CACHED

    def _is_uncovered(self, result: Result) -> bool:
        named = self._named.batches.get(result.batch.key)
        return named is not None and result.task.key in named.uncovered

    def _is_vouched_for(self, result: Result) -> bool:
        """A saved result looks like any literal, though its file may have been deleted."""
        return result.batch.is_new or result.key in self._named.kept

    def _note_uncovered(self, key: int, what: str) -> None:
        if (task := self._cluster.tasks.get(key)) is not None and (count := self._withdraw(task)):
            outcomes, why = task.group.job.recalled, UNCOVERED + what[:MOST_TOLD]
            if why in outcomes or sum(e.startswith(UNCOVERED) for e in outcomes) < MOST_REASONS:
                outcomes[why] = outcomes.get(why, 0) + count

    def _look_at_arrivals(self) -> None:
        """A batch may come after one of its inputs has been withdrawn."""
        while arrived := self._named.arrived:
            named = arrived.pop(next(iter(arrived)))
            for task, _, _ in self._named.tasks_in(named) if named.batch.is_new else ():
                if any(self._spoils(each, named.job) for each in task.deps):
                    self._withdraw(task)

    def _spoils(self, result: Result, job: Job) -> bool:
        is_doubted = result.group.job is job and not self._is_vouched_for(result)
        return is_doubted or self._is_uncovered(result)

    def _withdraw(self, first: Task) -> int:
        """It and all that follows. Returns how many of those were to be cached."""
        stack, count = [first], 0
        while stack:
            named = self._named.batches.get((task := stack.pop()).batch.key)
            if named is not None and task.key not in named.uncovered:
                named.uncovered.add(task.key)
                count += bool(task.options and task.options.cache)
                stack += (user for each in task.results for user in each.dependents or ())
        return count

    def _submitted(self, result: Result) -> float:
        return self._named.batches[result.batch.key].at

    def _expiry(self, result: Result) -> float:
        assert result.task.options is not None
        return self._submitted(result) + result.task.options.cache

    def is_shared(self, result: Result) -> bool:
        """Whether it is cached, and another client than its own may be using it."""
        if (options := result.task.options) is None or not options.cache:
            return False
        own = result.group.session
        if any(each.deps and each.group.session is not own for each in result.dependents or ()):
            return True
        return result.holds > (result.key in own.held)

    def limit(self, user: User) -> int:
        most = self._cluster.settings.cache_per_user
        return min(most, user.kept_quota or most) if self._engine.storing.is_on else 0

    def tick(self) -> None:
        """A worker's copy goes once the store has it, and nothing else needs it."""
        cluster, deposits = self._cluster, self._engine.storing.deposits
        if not self._is_listed:
            self._on_workers, self._is_listed = OrderedDict.fromkeys(sorted(self._named.kept)), True
        for _ in range(min(SLICE, len(self._on_workers))):
            key, _ = self._on_workers.popitem(last=False)
            result = cluster.result(key) if key in self._named.kept else None
            if result is None or result.is_at_scheduler:
                continue
            is_idle, is_stored = result.refs == 1, cluster.objects.of(result) is not None
            if is_idle and is_stored and not result.holders:
                continue
            self._on_workers[key] = None
            if result.holders and (is_idle or not is_stored):
                deposits.begin(result, next(iter(result.holders)), REASON, drops=is_idle)

    def cycle(self) -> None:
        self._look_at_arrivals()
        finished, self._named.finished = self._named.finished, []
        together: dict[tuple[Job, int], list[Result]] = {}
        for result in dict.fromkeys(finished):
            if self._is_worth_keeping(result) and result.task.options:
                together.setdefault((result.group.job, result.task.options.cache), []).append(
                    result
                )
        for (job, _), results in together.items():
            self._keep(job, results)
        for result in finished:
            self._engine.lifecycle.let_go(result)
        if sweeps := self._cluster.now >= self._sweeps_at:
            rest = SWEEP_SECONDS + SWEEP_SECONDS_A_ROW * len(self._named.rows)
            self._sweeps_at = self._cluster.now + rest
        for name, cache in self._named.caches.items():
            if cache.count:
                self._trim(self._cluster.users.named(name), cache, sweeps)

    def _is_worth_keeping(self, result: Result) -> bool:
        cache = self._named.cache_of(result.group.session.user)
        is_current = self._submitted(result) > cache.cleared
        is_current &= self._expiry(result) > self._cluster.now
        is_current &= result.batch.is_new and not self._is_uncovered(result)
        is_new = result.key not in self._named.kept
        return is_current and is_new and result.ready and not (result.stays or result.error)

    def _keep(self, job: Job, results: list[Result]) -> None:
        keys, size = [each.key for each in results], sum(each.size for each in results)
        expires = max(map(self._expiry, results))
        row = StoredCache(job.session.user, job.id, job.name, keys, size, expires)
        self._durable.commit(Shelf.CACHE, keys[0], row)
        self._on_workers.update(dict.fromkeys(keys))

    def _trim(self, user: User, cache: Cache, sweeps: bool) -> None:
        """The oldest go first. The cache gives way to work, in the state folder and on workers."""
        engine, limit = self._engine, self.limit(user)
        is_short = not engine.quota.has_slack(user, 0)
        while cache.count and (is_short or cache.size > limit or cache.count > MOST_KEPT):
            oldest = next(row for row, stored in cache.rows.items() if stored.keys)
            self._durable.commit(Shelf.CACHE, oldest, None)
            is_short = False  # its records go only later
        is_stuck = engine.capacity.holds_any_back and bool(engine.storing.deposits.errors())
        for row, stored in list(cache.rows.items()) if sweeps else ():
            has_expired = stored.expires <= self._cluster.now
            if stored.keys and (has_expired or (is_stuck and self._is_unstored(stored))):
                self._durable.commit(Shelf.CACHE, row, None)

    def _is_unstored(self, stored: StoredCache) -> bool:
        results = self._cluster.results(stored.keys)
        return not all(each.is_at_scheduler or self._cluster.objects.of(each) for each in results)

    def clear(self, user: str) -> int:
        """Its row with no keys says when, so that results which are in use stop being found too."""
        cache = self._named.cache_of(user)
        count = cache.count
        for row in list(cache.rows):
            self._durable.commit(Shelf.CACHE, row, None)
        mark = StoredCache(user, "", "", [], 0, 0.0, cleared=self._cluster.now)
        self._durable.commit(Shelf.CACHE, number_of(user) % (1 << 32), mark)
        return count

    def views(self, asker: Session) -> list[CacheView]:
        found = []
        for user, cache in sorted(self._named.caches.items()):
            jobs: dict[str, KeptView] = {}
            for row in (each for each in cache.rows.values() if each.keys):
                view = jobs.setdefault(row.job, KeptView(row.job, row.name, 0, 0, 0.0))
                view.results, view.size = view.results + len(row.keys), view.size + row.size
                view.expires = max(view.expires, row.expires)
            if (asker.operator or user == asker.user) and (jobs or cache.outcomes):
                limit = self.limit(self._cluster.users.named(user))
                found.append(
                    CacheView(user, cache.size, limit, [*jobs.values()], {**cache.outcomes})
                )
        return found
