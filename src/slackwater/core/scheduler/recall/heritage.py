"""What a script's next run may take over from its earlier ones."""

from __future__ import annotations

from collections.abc import Generator
from dataclasses import dataclass, field

from slackwater.config.limits import KIB, MIB
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.state.records import RUNNING, Result, Session, Task
from slackwater.protocol.base import Cause, session_of
from slackwater.protocol.clients import Submit
from slackwater.protocol.recall import FORM_BYTES, MOST_RECORDED, Finding
from slackwater.protocol.tasks import UNSEEN_FILES

MOST_SAVED, LEAST_SAVED = 256 * MIB, 64 * KIB  # of what one fetches, in all and each
# For which a task that was running when its script was lost may go on, before the next run begins.
GRACE_SECONDS, ONCE_SECONDS = 10.0, 3_600.0

Entry = tuple[int, int]  # a key and a basis


@dataclass(slots=True)
class Index:
    """The tasks of the runs before this one."""

    run: int
    first: dict[bytes, Entry] = field(default_factory=dict)  # by name
    further: dict[bytes, list[Entry]] = field(default_factory=dict)
    left: int = 0  # their number, less the names that this run has looked for
    effects: set[int] = field(default_factory=set)  # finished, and not yet taken over
    askers: dict[Session, None] = field(default_factory=dict)

    @property
    def is_outdated(self) -> bool:
        """A task that no earlier run had has changed something, which later ones may read."""
        return any(each.has_effects for each in self.askers)

    def find(self, name: bytes, repeat: int) -> Entry | None:
        if not repeat:
            return self.first.get(name)
        further = self.further.get(name, ())
        return further[repeat - 1] if repeat <= len(further) else None


def _has_failed(task: Task) -> bool:
    """Itself, and not through an input."""
    error = task.result.error
    return error is not None and error.task == task.name and error.cause is not Cause.CANCELLED


class Heritage:
    """The records of a script's tasks stay until it ends, so the usual rules decide what runs again
    when a later run wants them. The results that a lost run still needed are held until then."""

    def __init__(self, engine: Engine, durable: Durable) -> None:
        self._cluster = engine.cluster
        self._engine = engine
        self._lifecycle = engine.lifecycle
        self._named = durable.named
        self._scripts = durable.scripts
        self._holds = durable.holds
        self._indexes: dict[int, Index] = {}  # these are by script
        self._held: dict[int, dict[int, Result]] = {}
        self._running: dict[Result, tuple[int, float]] = {}  # held, with its script and until when
        engine.printing.heir = self._heir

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
                    seconds = ONCE_SECONDS if task.is_once else GRACE_SECONDS
                    self._running[result] = script, self._cluster.now + seconds

    def index(self, script: int, run: int) -> Generator[None, None, Index]:
        if (index := self._indexes.get(script)) and index.run == run:
            return index
        index, record = Index(run), self._named.records.get(script)
        batches = [each for each in record.batches.values() if each.run < run] if record else []
        for count, named in enumerate(sorted(batches, key=lambda each: (each.at, each.batch.key))):
            for task, name, basis in self._named.tasks_in(named):
                if (finding := self.finding(script, task)) is not None:
                    index.left += 1
                    if finding is Finding.HAD_EFFECT:
                        index.effects.add(task.key)
                    if index.first.setdefault(name, entry := (task.key, basis)) is not entry:
                        index.further.setdefault(name, []).append(entry)
            if len(named.batch.keys) > 100 or count % 100 == 99:
                yield
        self._indexes[script] = index
        return index

    def written(self, script: int) -> Generator[None, None, bytes]:
        """A task that has neither returned nor raised may have changed any file."""
        record, wrote, digests = self._named.records.get(script), self._cluster.wrote, set[bytes]()
        for count, named in enumerate(list(record.batches.values()) if record else []):
            for task, _, _ in self._named.tasks_in(named):
                error = task.result.error
                if not (
                    task.made or task.result.literal or (error and error.cause is Cause.RAISED)
                ):
                    digests.add(UNSEEN_FILES)
                digests.add(wrote.get(task.key, b""))
            if len(named.batch.keys) > 100 or count % 100 == 99:
                yield
        return b"".join(sorted(digests))

    def spent(self, script: int) -> Generator[None, None, bytes]:
        record, forms = self._named.records.get(script), bytearray()
        for count, named in enumerate(list(record.batches.values()) if record else []):
            for task, name, _ in self._named.tasks_in(named):
                if task.is_once and (task.made or _has_failed(task)):
                    forms += name[:FORM_BYTES]
            if len(named.batch.keys) > 100 or count % 100 == 99:
                yield
        return bytes(forms)

    def finding(self, script: int, task: Task) -> Finding | None:
        """None if it is of no use. A `once` task that has failed stays so."""
        result, undone = task.result, self._scripts.all[script].undone
        has_effect = task.has_effect or task.is_writer
        if has_effect and task.key <= undone.get(session_of(task.key), 0):
            return None
        if result.error is not None:
            return Finding.HAD_EFFECT if task.is_once and _has_failed(task) else None
        if not task.made:
            return Finding.UNFINISHED
        if has_effect:
            return Finding.HAD_EFFECT
        if result.ready or result.is_at_scheduler or task.active:
            return Finding.AT_HAND
        return Finding.FETCHED if result.delivered and not result.children else Finding.FREED

    def taken(self, script: int, keys: list[int]) -> None:
        """The run now holds whichever of these tasks' results it needs."""
        if (index := self._indexes.get(script)) and (index.left <= 0 or index.is_outdated):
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

    def cycle(self) -> None:
        for result, (script, until) in list(self._running.items()):
            if result.task.state != RUNNING or self._cluster.now > until:
                del self._running[result]
                if not result.ready and result.key in self._held.get(script, ()):
                    del self._held[script][result.key]
                    self._lifecycle.let_go(result)
        for script in [each for each in self._named.records if each not in self._scripts.live]:
            self._let_go_of_all(script)
            self._indexes.pop(script, None)
            self._lifecycle.chores.start(self._named.let_go(self._named.records.pop(script)))
        for script in list(self._held) if self._engine.capacity.holds_any_back else ():
            if self._scripts.all[script].runner:  # and may be waiting for their room
                self._let_go_of_all(script)

    def _let_go_of_all(self, script: int) -> None:
        for result in self._held.pop(script, {}).values():
            self._lifecycle.let_go(result)
