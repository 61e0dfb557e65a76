"""The tasks that came with names: those of scripts that may restart, and those that are cached."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field

from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.durable.holds import Holds
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.records import Batch, Job, Result, Task
from slackwater.core.state.stored import Shelf, StoredCache
from slackwater.protocol.changes import UNSEEN_FILES
from slackwater.protocol.clients import Submit
from slackwater.protocol.recall import FORM_BYTES, NAMED

BATCH_COST, JOB_COST = 20, 500  # in tasks, for the memory that their records take


@dataclass(slots=True)
class NamedBatch:
    batch: Batch
    job: Job
    names: bytes
    at: float
    script: int
    run: int
    notes: bytes  # none if the release that stored it did not list what tasks wrote
    dropped: list[tuple[int, int]]
    is_cached: bool = False
    uncovered: set[int] = field(default_factory=set)  # keys of tasks whose names say too little


@dataclass(slots=True)
class Record:
    """What a script has submitted, in all its runs. None of these tasks is forgotten."""

    batches: dict[int, NamedBatch] = field(default_factory=dict)
    jobs: set[Job] = field(default_factory=set)
    cost: int = 0
    saved: int = 0  # bytes of the values that it has fetched, since this scheduler began
    wrote: dict[int, set[bytes]] = field(default_factory=dict)  # by run, as in `Done.wrote`
    once: list[Task] = field(default_factory=list)  # but for actors'

    def written_since(self, run: int) -> set[bytes]:
        return set[bytes]().union(*(each for its, each in self.wrote.items() if its >= run))


@dataclass(slots=True)
class Cache:
    """One user's. An entry lasts while its task's batch does."""

    keys: dict[bytes, int] = field(default_factory=dict)  # by name
    latest: dict[bytes, bytes] = field(default_factory=dict)  # a name for each form
    rows: dict[int, StoredCache] = field(default_factory=dict)  # oldest first
    size: int = 0  # of what the rows keep
    count: int = 0
    cleared: float = 0.0
    outcomes: Counter[str] = field(default_factory=Counter)


class Named:
    def __init__(self, engine: Engine, holds: Holds) -> None:
        self.batches: dict[int, NamedBatch] = {}
        self.records: dict[int, Record] = {}  # by the key of the script's driver
        self.caches: dict[str, Cache] = {}  # by user
        self.rows: dict[int, StoredCache] = {}
        self.kept: set[int] = set()  # the keys in those
        self.finished: list[Result] = []  # cached ones, each held once until it is taken from here
        self.arrived: dict[int, NamedBatch] = {}  # until `Caching` has looked at their inputs
        self._cluster = engine.cluster
        self._engine = engine
        self._holds = holds

    def cache_of(self, user: str) -> Cache:
        return self.caches.get(user) or self.caches.setdefault(user, Cache())

    def tasks_in(self, named: NamedBatch) -> Iterator[tuple[Task, bytes, int]]:
        """Each with its name and its basis."""
        find = self._cluster.tasks.get
        pairs = zip(named.batch.keys, NAMED.iter_unpack(named.names), strict=True)
        for key, (name, basis) in pairs:
            if (task := find(key)) is not None:
                yield task, name, basis

    def batch_added(self, batch: Batch, submit: Submit, job: Job) -> None:
        said = submit.names, submit.named_at, submit.script, submit.run, submit.notes
        named = self.batches[batch.key] = NamedBatch(batch, job, *said, submit.dropped)
        if submit.script:
            record = self.records.setdefault(submit.script, Record())
            record.cost += len(batch.keys) + BATCH_COST + JOB_COST * (job not in record.jobs)
            record.batches[batch.key] = named
            record.jobs.add(job)
            self._cluster.recorded[batch.key] = wrote = record.wrote.setdefault(submit.run, set())
            if not submit.notes:
                wrote.add(UNSEEN_FILES)
            if submit.run > 1:
                self._cluster.listing_reads.add(batch.key)
        if submit.recalled:
            self.arrived[batch.key] = named
        cache = self.cache_of(submit.user)
        for task, name, _ in self.tasks_in(named):
            task.result.mentions += bool(submit.script)
            if submit.script and task.is_once and not _is_of_actor(task):
                self.records[submit.script].once.append(task)
            if task.options is not None and task.options.cache:
                named.is_cached = True
                cache.keys[name], cache.latest[name[:FORM_BYTES]] = task.key, name
                if self._engine.storing.is_on:
                    self._engine.lifecycle.watch(task.result, self._ended)

    def _ended(self, result: Result) -> None:
        if result.ready and result.key not in self.kept:
            self._engine.lifecycle.hold(result)
            self.finished.append(result)

    def batch_gone(self, key: int) -> None:
        if (named := self.batches.pop(key, None)) is None:
            return
        self._cluster.recorded.pop(key, None)
        self._cluster.listing_reads.discard(key)
        self.arrived.pop(key, None)
        if record := self.records.get(named.script):  # only a standby has yet to let it go
            record.batches.pop(key, None)
            if not record.batches:
                del self.records[named.script]
        cache = self.cache_of(named.job.session.user)
        pairs = zip(named.batch.keys, NAMED.iter_unpack(named.names), strict=True)
        for its_key, (name, _) in pairs if named.is_cached else ():
            if cache.keys.get(name) == its_key:
                del cache.keys[name]
                if cache.latest.get(name[:FORM_BYTES]) == name:
                    del cache.latest[name[:FORM_BYTES]]

    def let_go(self, record: Record) -> Chore:
        """Its script has ended, and it is no longer in `records`."""
        for named in record.batches.values():
            for task, _, _ in self.tasks_in(named):
                task.result.mentions -= 1
                if not task.result.refs:
                    self._engine.states.unneeded.append(task.result)
            yield from self._engine.lifecycle.chores.spend(len(named.batch.keys))

    def apply_row(self, row: int, stored: StoredCache | None) -> None:
        for sign, each in ((-1, self.rows.pop(row, None)), (1, stored)):
            if each is None:
                continue
            cache = self.cache_of(each.user)
            cache.size += sign * each.size
            cache.count += sign * len(each.keys)
            if sign < 0:
                del cache.rows[row]
                self.kept.difference_update(each.keys)
            else:
                self.rows[row] = cache.rows[row] = each
                self.kept.update(each.keys)
                cache.cleared = max(cache.cleared, each.cleared)
        self._holds.hold_for_row(Shelf.CACHE, row, stored.keys if stored else ())


def _is_of_actor(task: Task) -> bool:
    """Its making, its handle or a call. These are `once` for the sake of that actor alone."""
    options = (each.options for each in (task, *(dep.task for dep in task.deps)))
    is_call = task.options is not None and task.options.is_call
    return is_call or any(each is not None and each.alone for each in options)
