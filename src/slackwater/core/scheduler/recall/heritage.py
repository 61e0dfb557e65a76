"""What a script's next run may take over from its earlier ones."""

from __future__ import annotations

from array import array
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Generator, Iterator
from dataclasses import dataclass, field
from itertools import accumulate

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.durable.named import NamedBatch
from slackwater.core.scheduler.durable.resuming import Resuming
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.tasks.traces import elders
from slackwater.core.state.facts import Trace
from slackwater.core.state.records import RUNNING, Result, Session, Task
from slackwater.core.state.specs import Specs
from slackwater.protocol.base import Cause, session_of
from slackwater.protocol.changes import (
    addition,
    additions_in,
    before_additions,
    digests_in,
    reaches,
)
from slackwater.protocol.clients import Submit
from slackwater.protocol.recall import FORM_BYTES, MOST_RECORDED, Changed, Finding, Past

MOST_SAVED, LEAST_SAVED = 256 * MIB, 64 * KIB  # of what one fetches, in all and each
# For which a task that was running when its script was lost may go on, before the next run begins.
# The second is for one that a new run would repeat a part of.
GRACE_SECONDS, ACTING_SECONDS = 10.0, 3_600.0
MOST_AT_RISK = 100_000  # digests, which travel with a plugin

UNRECORDED = "it submitted tasks from another process, or more than the scheduler can keep track of"
BY_SET_UP = "its plugin or its call of `run` changed what its tasks had written"

Entry = tuple[int, int]  # a key and a basis
Entered = tuple[Task, bytes, int]  # with its name and its basis


@dataclass(slots=True)
class Index:
    """The tasks of the runs before this one, by their forms: files and modules don't count."""

    run: int
    first: dict[bytes, Entry] = field(default_factory=dict)
    further: dict[bytes, list[Entry]] = field(default_factory=dict)
    askers: dict[Session, None] = field(default_factory=dict)
    changers: dict[bytes, list[int]] | None = None  # by digest, once it has read one's file

    def find(self, name: bytes, repeat: int) -> Entry | None:
        if not repeat:
            return self.first.get(name[:FORM_BYTES])
        further = self.further.get(name[:FORM_BYTES], ())
        return further[repeat - 1] if repeat <= len(further) else None


class Heritage:
    """The records of a script's tasks stay until it ends, so the usual rules decide what runs again
    when a later run wants them. The results that a lost run still needed are held until then."""

    waiting: Callable[[], list[int]]  # see `Coordination.waiting`

    def __init__(self, engine: Engine, durable: Durable) -> None:
        self._cluster = engine.cluster
        self._engine = engine
        self._lifecycle = engine.lifecycle
        self._named = durable.named
        self._scripts = durable.scripts
        self._holds = durable.holds
        self._indexes: dict[int, Index] = {}  # these are by script
        self._held: dict[int, dict[int, Result]] = {}
        self._lost: dict[int, int] = {}  # the run that those are from
        self._running: dict[Result, tuple[int, float]] = {}  # held, with its script and since when
        self._stuck: dict[int, float] = {}  # since when all of a script's have waited for others
        self._acting: set[Task] = set()  # running, and known to have had an effect
        self._stopped: dict[int, set[int]] = {}  # the keys of those whose time ran out, by script
        self._orphaned: set[tuple[int, str]] = set()  # those that then raised, with their scripts
        self._stale: dict[int, tuple[object, set[bytes]]] = {}  # by script, with what was gone then
        self._resuming = Resuming(engine.cluster, durable)
        engine.printing.heir, engine.keeping.set_up_wrote = self._heir, self._set_up_wrote
        engine.keeping.on_acted, engine.keeping.on_unrecorded = self._acted, self._unrecorded
        engine.keeping.on_read = self._read

    def _heir(self, key: int) -> Session | None:
        task = self._cluster.tasks.get(key)
        named = self._named.batches.get(task.batch.key) if task else None
        index = self._indexes.get(named.script) if named else None
        return next((each for each in index.askers if each.connected), None) if index else None

    def is_own(self, script: int, session: Session) -> bool:
        stored = self._scripts.all[script] if script in self._scripts.live else None
        return stored is not None and stored.clients.get(session.number, False)

    def admits(self, session: Session, submit: Submit) -> bool:
        """Whether its script's record takes this batch. It takes a graph whole, if it can."""
        if not self.is_own(submit.script, session):
            return False
        record, job = self._named.records.get(submit.script), session.jobs.get(submit.job)
        has_room = record is None or record.cost < MOST_RECORDED
        if record and job and job.declared:
            has_room = job in record.jobs
        return has_room and self._engine.quota.has_slack(session.principal, 0)

    def submitted(self, session: Session, submit: Submit, specs: Specs) -> None:
        """A later run could not tell that work which is not on record has been done."""
        for script in () if submit.script else self._restartable(session):
            marked = [(each.name, each.options) for each in specs.unusual if each.options]
            if marked and all(its.sets_up or its.incidental for _, its in marked):
                continue
            for name, its in marked:
                if its.once and not (its.alone or its.is_call):
                    self._resuming.note_once(script, name)
            if self.is_own(script, session):
                self._resuming.undo(script, UNRECORDED)

    def _restartable(self, session: Session) -> list[int]:
        """The scripts that it is a client of, or is in a task of."""
        scripts = ((key, self._scripts.all[key]) for key in self._scripts.live)
        return [key for key, each in scripts if each.restarts and session.number in each.clients]

    def _set_up_wrote(self, session: Session, wrote: bytes) -> None:
        for script in self._restartable(session):
            if not self.is_own(script, session):
                continue
            changed, written = digests_in(before_additions(wrote)), self._resuming.written(script)
            cleared = b"".join(e[0] for e in additions_in(wrote) if e and e[0] not in written)
            if cleared:
                self._resuming.clearing(script, cleared, gone=cleared)
            if reaches(changed, written):
                self._resuming.undo(script, BY_SET_UP)

    def _unrecorded(self, session: Session, wrote: bytes) -> None:
        for script in self._restartable(session):
            self._resuming.note_unrecorded(script, wrote)

    def _read(self, task: Task, digests: bytes) -> None:
        """Of a run that has started over, none may read what is still to be cleared."""
        named = self._named.batches.get(task.batch.key)
        if named is None or named.script not in self._scripts.live:
            return
        script = self._scripts.all[key := named.script]
        if script.misread or not 1 < script.first_run <= named.run:
            return
        if key not in self._stale or self._stale[key][0] is not script.gone:
            left = self._resuming.leftovers(key, script.first_run, with_unrecorded=False)
            self._stale[key] = script.gone, set(digests_in(b"".join(left.values())))
        if not self._stale[key][1].isdisjoint(digests_in(digests)):
            self._resuming.note_misread(key, task.name)

    def _acted(self, task: Task) -> None:
        for each in task, *elders(self._cluster, task):
            if (named := self._named.batches.get(each.batch.key)) and named.script:
                self._acting.add(each)
                if each.key in self._stopped.get(named.script, ()):
                    self._cut_short(named.script, each)

    def _is_acting(self, script: int, task: Task) -> bool:
        """A `once` task that is not on the script's record may be its child."""
        has_acted = task in self._acting or self._cluster.traces.get(task.key, 0) & Trace.EFFECT
        may_have = has_acted or self._scripts.all[script].once
        return task.is_once or (bool(may_have) and not task.is_repeatable)

    def _cut_short(self, script: int, task: Task) -> None:
        """It can be neither taken over nor repeated."""
        if script in self._scripts.live and not task.is_repeatable:
            self._resuming.clearing(script, b"", addition())
            self._resuming.undo(script, f"its task {task.name} was stopped after a side effect")

    def script_of(self, task: Task, session: Session) -> int:
        """That of which both are, or 0."""
        named = self._named.batches.get(task.batch.key)
        return named.script if named and self.is_own(named.script, session) else 0

    def lost(self, session: Session) -> None:
        """It is about to end without having said so."""
        for script, record in self._named.records.items():
            if not self.is_own(script, session):
                continue
            held, stored = self._held.setdefault(script, {}), self._scripts.all[script]
            self._lost[script] = stored.runs
            if stored.code is not None or stored.runs > stored.restarts:
                continue
            for named in record.batches.values():
                is_in_use = named.job.active or named.job.held or self._cluster.objects.count
                for task, _, _ in self._named.tasks_in(named) if is_in_use else ():
                    self._hold(script, task, held)

    def _hold(self, script: int, task: Task, held: dict[int, Result]) -> None:
        is_running = task.state == RUNNING and task.exchange is None
        for result in task.results:
            is_worth_it = is_running or (result.ready and not result.is_at_scheduler)
            if is_worth_it and result.refs and result.key not in held:
                held[result.key] = result
                self._lifecycle.hold(result)
                if is_running:
                    self._running[result] = script, self._cluster.now

    def _standing(self, script: int, run: int) -> Iterator[tuple[NamedBatch, list[Entered]]]:
        """Each batch before this run, with those of its tasks that no run has dropped."""
        record, first = self._named.records.get(script), self._scripts.all[script].first_run
        batches = [e for e in (record.batches.values() if record else ()) if first <= e.run < run]
        spans = sorted(span for each in batches for span in each.dropped)
        starts, ends = [start for start, _ in spans], [*accumulate((e for _, e in spans), max)]

        def stands(task: Task) -> bool:
            at = bisect_right(starts, task.key)
            return not (at and task.key <= ends[at - 1])

        for named in sorted(batches, key=lambda each: (each.at, each.batch.key)):
            yield named, [each for each in self._named.tasks_in(named) if stands(each[0])]

    def index(self, script: int, run: int) -> Generator[None, None, Index]:
        if (index := self._indexes.get(script)) and index.run == run:
            return index
        self._stopped.pop(script, None)  # as they may now run again
        index = Index(run)
        for count, (named, tasks) in enumerate(self._standing(script, run)):
            for task, name, basis in tasks:
                form, entry = name[:FORM_BYTES], (task.key, basis)
                if index.first.setdefault(form, entry) is not entry:
                    index.further.setdefault(form, []).append(entry)
            if len(named.batch.keys) > 100 or count % 100 == 99:
                yield
        self._indexes[script] = index
        return index

    def past(self, script: int, run: int) -> Generator[None, None, Past]:
        keys, effects, notes = list[int](), array("q"), dict[bytes, None]()
        for count, (named, tasks) in enumerate(self._standing(script, run)):
            notes[named.notes] = None
            for task, _, _ in tasks:
                keys.append(task.key)
                if self._had_effect(task):
                    effects.append(task.key)
            if len(named.batch.keys) > 100 or count % 100 == 99:
                yield
        packed = array("q", sorted(keys)).tobytes(), effects.tobytes()
        may_start_over = not self._resuming.harm(script)
        return Past(*packed, may_start_over, [*filter(None, notes)], self.undone(script, run))

    def _had_effect(self, task: Task) -> bool:
        is_declared = (task.made and task.is_writer) or self._resuming.is_spent(task)
        return is_declared or task.has_effect or task.key in self._cluster.wrote

    def changed(self, script: int, sent: list[int]) -> Changed:
        record = self._named.records.get(script)
        is_busy = not all(key in self._cluster.tasks for key in sent)
        is_busy |= record is not None and any(job.active for job in record.jobs)
        return Changed(b"".join(sorted(self._resuming.written(script))), is_busy)

    def changers(
        self, script: int, run: int, digests: bytes
    ) -> Generator[None, None, list[list[int]]]:
        index, asked = (yield from self.index(script, run)), digests_in(digests)
        if index.changers is None and not self._resuming.written(script).isdisjoint(asked):
            found = dict[bytes, list[int]]()
            tasks = (each[0] for _, tasks in self._standing(script, run) for each in tasks)
            for count, task in enumerate(tasks):
                for digest in digests_in(self._cluster.wrote.get(task.key, b"")):
                    found.setdefault(digest, []).append(task.key)
                if count % 1000 == 999:
                    yield
            index.changers = found
        return [(index.changers or {}).get(each, []) for each in asked]

    def at_risk(self, script: int) -> Changed:
        """If that is too much, its set-up is taken to clear only what it did before."""
        written, cleared = self._resuming.written(script), self._scripts.all[script].cleared
        kept = written if len(written) < MOST_AT_RISK else written & {*digests_in(cleared)}
        return Changed(b"".join(sorted(kept)), False)

    def undone(self, script: int, run: int) -> str:
        stored = self._scripts.all[script]
        return stored.undone if stored.first_run >= run else ""

    def finding(self, script: int, task: Task) -> Finding:
        """What a task raised stands, as the script may have gone on by it."""
        result, error = task.result, task.result.error
        if error is not None:
            has_raised = error.cause is Cause.RAISED and (script, error.task) not in self._orphaned
            stands = has_raised or self._resuming.is_spent(task)
            return Finding.HAD_EFFECT if stands else Finding.STOPPED
        if not task.made:
            return Finding.UNFINISHED
        if task.has_effect or task.is_writer:
            return Finding.HAD_EFFECT
        if result.ready or result.is_at_scheduler or task.active:
            return Finding.AT_HAND
        return Finding.FETCHED if result.delivered and not result.children else Finding.FREED

    def taken(self, script: int, keys: list[int], is_last: bool) -> None:
        """The run now holds whichever of these tasks' results it needs."""
        if is_last:
            return self._let_go_of_all(script)
        held = self._held.get(script, {})
        for task in filter(None, map(self._cluster.tasks.get, keys if held else ())):
            for result in task.results:
                if held.pop(result.key, None):
                    self._lifecycle.let_go(result)

    def collecting(self, session: Session, keys: list[int]) -> None:
        """A run holds a result that had been freed only once it asks for the value."""
        if not any(self.is_own(script, session) for script in self._named.records):
            return
        for result in self._cluster.results(keys):
            if self.script_of(result.task, session):
                if result.key not in session.held and session_of(result.key) != session.number:
                    self._holds.want(session, result)
                if not result.is_at_scheduler:
                    self._lifecycle.watch(result, self._fetched)

    def _fetched(self, result: Result) -> None:
        """The next run would fetch it too, and by then all that it came from has been freed."""
        named = self._named.batches.get(result.batch.key)
        if record := named and self._named.records.get(named.script):
            size = max(result.size, LEAST_SAVED)
            has_room = self._engine.quota.has_slack(result.batch.user, size)
            if has_room and record.saved + size <= MOST_SAVED and self._engine.saving.offer(result):
                record.saved += size

    def _find_stuck(self) -> None:
        """They may be waiting for their script, which waits for them."""
        counts = Counter({e.task: its for e, (its, _) in self._running.items()}.values())
        waiting, rows = self.waiting() if counts else [], self._scripts.all
        self._stuck = {
            script: self._stuck.get(script, self._cluster.now)
            for script, count in counts.items()
            if script in rows and sum(each in rows[script].clients for each in waiting) >= count
        }

    def _review_running(self) -> None:
        self._acting = {each for each in self._acting if each.state == RUNNING}
        self._find_stuck()
        for result, (script, since) in list(self._running.items()):
            task, is_live = result.task, script in self._scripts.live
            is_acting = is_live and self._is_acting(script, task)
            until = since + (ACTING_SECONDS if is_acting else GRACE_SECONDS)
            until = min(until, self._stuck.get(script, until) + GRACE_SECONDS)
            if task.state != RUNNING or self._cluster.now > until:
                del self._running[result]
                if task.state == RUNNING and is_live and not task.is_once:
                    self._stopped.setdefault(script, set()).add(task.key)
                    if is_acting:
                        self._cut_short(script, task)
                if result.error is not None:
                    self._orphaned.add((script, result.task.name))
                if not result.ready and result.key in self._held.get(script, ()):
                    del self._held[script][result.key]
                    self._lifecycle.let_go(result)

    def cycle(self) -> None:
        self._review_running()
        for script in [each for each in self._named.records if each not in self._scripts.live]:
            self._let_go_of_all(script)
            self._indexes.pop(script, None)
            self._stale.pop(script, None)
            self._stopped.pop(script, None)
            self._orphaned = {each for each in self._orphaned if each[0] != script}
            self._lifecycle.chores.start(self._named.let_go(self._named.records.pop(script)))
        for script in list(self._held):
            stored, lacks_room = self._scripts.all[script], self._engine.capacity.holds_any_back
            has_begun = stored.runner and stored.runs > self._lost[script]
            if has_begun and (lacks_room or stored.first_run >= stored.runs):
                self._let_go_of_all(script)

    def _let_go_of_all(self, script: int) -> None:
        self._lost.pop(script, None)
        for result in self._held.pop(script, {}).values():
            self._lifecycle.let_go(result)
