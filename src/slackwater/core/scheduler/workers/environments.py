"""Gives each session the workers of one environment, or says why none will do."""

from __future__ import annotations

import sys
from collections import Counter
from collections.abc import Collection

from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.constraints import has_resources
from slackwater.core.scheduler.placement.reservations import Reservations
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, RESERVING, WAITING, Session, Task, Worker
from slackwater.core.state.stored import Shelf, StoredEnvironment
from slackwater.protocol.base import Cause, Failure, Output
from slackwater.protocol.clients import TaskSpec
from slackwater.protocol.environments import NAME, difference, differing, parts, shared
from slackwater.protocol.views import EnvironmentView

REVIEW_SECONDS = 1.0
WARNING_SECONDS = 3.0  # of waiting for workers, after which a client is told why
UNEXPECTED_SECONDS = 30.0  # for which a job that came first waits, as teams start in any order
MOST_NAMED = 3  # environments, in one message
_ONLY_NAMED = (
    "every worker's environment has a name, and this work has none, as when 0.4 or before stored "
    "it. Start a worker without --environment or SLACKWATER_ENVIRONMENT"
)
_UNKNOWN = StoredEnvironment("", None)


class Environments:
    """Owns `Session.environment`.

    A session with no tasks takes the closest match. One with tasks moves only if its own workers
    are all gone, and only to some that have all the same versions. So a job never meets two
    versions of a package. Only what a departed client has published follows an upgrade.
    """

    def __init__(
        self,
        cluster: Cluster,
        placements: Placements,
        reservations: Reservations,
        lifecycle: Lifecycle,
        failures: Failures,
    ) -> None:
        self._cluster = cluster
        self._placements = placements
        self._reservations = reservations
        self._lifecycle = lifecycle
        self._failures = failures
        self.sessions: dict[int, Session] = {}  # that have rows; some have left tasks behind
        self._rows: dict[int, StoredEnvironment] = {}
        self._waiting: dict[Session, float] = {}  # since when, while only others have workers
        self._warned: set[Session] = set()
        self._reviewed = cluster.now

    def apply(self, session: Session, row: StoredEnvironment) -> None:
        self.sessions[session.number], self._rows[session.number] = session, row
        session.environment = sys.intern(row.wanted if row.given is None else row.given)

    def drop(self, number: int) -> None:
        self.sessions.pop(number, None)
        self._rows.pop(number, None)

    def joined(self, session: Session, wanted: str, parent: Session | None) -> None:
        """A client in a task keeps to its parent's workers, whatever that task has imported."""
        if session.number not in self._rows and not session.tasks:
            given = parent.environment if parent else None
            self._commit(session, StoredEnvironment(wanted if given is None else given, given))
        self._settle(session)

    def wanted_by(self, session: Session) -> str:
        return self._rows.get(session.number, _UNKNOWN).wanted

    def workers_for(self, session: Session) -> Collection[Worker]:
        self._settle(session)
        return self._workers_in(session.environment)

    def objection(self, session: Session, specs: Collection[TaskSpec] = ()) -> str:
        """Why its work must be refused. It waits instead if its workers can be expected."""
        if len(own := self.workers_for(session)) == len(self._cluster.workers):
            return ""
        may_wait = self._cluster.recovering or (session.tasks and self._is_unserved(session))
        if not (own or may_wait or self._is_expected(session)):
            return self.lack(session)
        options = (each.options for each in specs if each.options)
        for names in {tuple(each.workers) for each in options if not each.allow_other_workers}:
            named = self._cluster.find_workers(list(names))
            if named and not (self._cluster.recovering or any(each in own for each in named)):
                return f"the worker {named[0].name} has {_unlike(session, named[0].environment)}"
        return ""

    def lack(self, session: Session) -> str:
        """Why it has no workers, if others have."""
        if self.workers_for(session) or not (present := self._present()):
            return ""
        if not session.environment:
            return _ONLY_NAMED
        present.sort(key=lambda each: len(differing(session.environment, each)))
        said = (
            f"{next(iter(self._workers_in(each))).name} has {_unlike(session, each)}. "
            for each in present[:MOST_NAMED]
        )
        return (
            f"no worker's environment matches this client's. {''.join(said)}"
            "Start workers from the client's environment, or the client from theirs"
        )

    def advance(self) -> None:
        """Some environment has its first worker."""
        self._placements.has_new_pool = False
        self._settle_all()
        self._lifecycle.chores.start(self._remake_lost())

    def tick(self) -> None:
        cluster = self._cluster
        if cluster.now < self._reviewed + REVIEW_SECONDS:
            return
        self._reviewed = cluster.now
        cluster.upgrades.write()
        for number, session in list(self.sessions.items()):
            if not (session.tasks or number in cluster.sessions):
                cluster.history.replace(Shelf.ENVIRONMENT, number, None)
                self.drop(number)
        unserved = {each: self.lack(each) for each in self._settle_all() if cluster.workers}
        self._waiting = {each: self._waiting.get(each, cluster.now) for each in unserved}
        warnings = self._short_of_resources()
        for session, since in self._waiting.items():
            if cluster.now - since > (seconds := self._patience(session)):
                why = f"after {seconds:g} s, {unserved[session]}"
                self._lifecycle.chores.start(self._fail(session, why))
                self._waiting[session] = cluster.now
            elif cluster.now - since >= WARNING_SECONDS:
                warnings[session] = unserved[session]
        for session, why in warnings.items():
            if session not in self._warned:
                cluster.reply(session, Output(0, "warning", f"UserWarning: tasks wait, as {why}"))
        self._warned = set(warnings)

    def views(self, wanted: dict[str, int]) -> list[EnvironmentView]:
        cluster = self._cluster
        jobs = Counter(each.session.environment for each in cluster.jobs.values() if each.active)
        found = []
        for each in dict.fromkeys([*self._present(), *jobs, *filter(wanted.get, wanted)]):
            versions, workers = dict(parts(each)), self._workers_in(each)
            name, slots = versions.pop(NAME, ""), sum(worker.slots for worker in workers)
            counts = len(workers), slots, jobs[each], wanted.get(each, 0)
            if cluster.recovering:  # nothing is known yet, so none should be stopped
                counts = *counts[:3], len(workers)
            found.append(EnvironmentView(each, name, versions, *counts))
        return sorted(found, key=lambda each: -each.slots)

    def _present(self) -> list[str]:
        return [name for name, each in self._placements.items() if each.pool.workers]

    def _workers_in(self, environment: str) -> Collection[Worker]:
        placement = self._placements.get(environment)
        return placement.pool.workers if placement else ()

    def _is_expected(self, session: Session) -> bool:
        wanted = self.wanted_by(session)
        known = self._cluster.upgrades.current()
        return NAME in parts(wanted) or any(not differing(wanted, each) for each in known)

    def _is_unserved(self, session: Session) -> bool:
        return self._rows.get(session.number, _UNKNOWN).given is None

    def _patience(self, session: Session) -> float:
        seconds = self._cluster.settings.environment_timeout
        is_unexpected = self._is_unserved(session) and not self._is_expected(session)
        return min(seconds, UNEXPECTED_SECONDS) if is_unexpected else seconds

    def _settle_all(self) -> list[Session]:
        """Returns those that are left with ready tasks and no workers."""
        jobs = [each for each in self._cluster.jobs.values() if each.live]
        sessions = dict.fromkeys(each.session for each in jobs)
        self._settle(*sessions)
        ready = dict.fromkeys(each.session for each in jobs if each.runnable)
        ready |= dict.fromkeys(each.group.session for each in self._lifecycle.fetching())
        return [each for each in ready if not self._workers_in(each.environment)]

    def _settle(self, *sessions: Session) -> None:
        left: dict[str, None] = {}
        for session in () if self._cluster.recovering else sessions:
            row, former = self._rows.get(session.number, _UNKNOWN), session.environment
            if (given := self._choice(session, row)) != row.given:
                self._commit(session, StoredEnvironment(row.wanted, given))
            if session.tasks and session.environment != former:
                left[former] = None
        for each in left:
            self._placements.hand_on(each)
        if left:
            self._reservations.sort_again()

    def _choice(self, session: Session, row: StoredEnvironment) -> str | None:
        wanted, given, now = row.wanted, row.given, session.environment
        if (session.tasks or len(self._placements) == 1) and self._workers_in(now):
            return now
        able = [each for each in self._present() if not differing(wanted, each)]
        if not wanted:  # it was stored before environments had names
            able = [each for each in able if NAME not in parts(each)]
        if given is not None and session.tasks:
            able = [each for each in able if parts(given).items() <= parts(each).items()]
            if not able and self._is_over(session):
                line_of = self._cluster.upgrades.line_of
                return next((each for each in self._present() if given in line_of(each)), given)

        def merit(each: str) -> tuple[int, bool, bool, bool, int]:
            count, is_open = len(self._workers_in(each)), NAME not in parts(each)
            return len(shared(wanted, each)), count > 0, each == given, is_open, count

        return max(able if given is None else [*able, given], key=merit, default=None)

    def _is_over(self, session: Session) -> bool:
        """Its client has left, and its jobs have ended. Only published results can need it."""
        is_working = any(job.active and not job.is_redoing for job in session.jobs.values())
        return session.number not in self._cluster.sessions and not is_working

    def _commit(self, session: Session, row: StoredEnvironment) -> None:
        if session.number and (row.wanted or row.given):  # the dashboard has no number
            self._cluster.history.replace(Shelf.ENVIRONMENT, session.number, row)
            self.apply(session, row)

    def _short_of_resources(self) -> dict[Session, str]:
        found = {}
        for task in self._reservations.parked() if len(self._present()) > 1 else ():
            session = task.group.session
            able = [each for each in self._cluster.workers.values() if has_resources(task, each)]
            if able and all(each.environment != session.environment for each in able):
                why = _unlike(session, able[0].environment)
                found[session] = f"their resources are only on workers that have {why}"
        return found

    def _fail(self, session: Session, why: str) -> Chore:
        """New tasks fail in their own right, and so stay failed if a lost input is made again."""
        for is_due in _awaits_lost_input, _awaits_worker:
            for tasks in self._cluster.tasks.pages():
                for task in filter(is_due, [e for e in tasks if e.group.session is session]):
                    self._failures.fail(task, Failure(Cause.UNLIKE, why))
                yield
        for task in self._lifecycle.fetching():
            if task.group.session is session:
                self._failures.fail(task, Failure(Cause.UNLIKE, why))

    def _remake_lost(self) -> Chore:
        """Results that failed only because their workers were away."""
        for tasks in self._cluster.tasks.pages():
            for task in [each for each in tasks if each.failure and each.made]:
                is_unlike = task.failure is not None and task.failure.cause is Cause.UNLIKE
                if is_unlike and self._workers_in(task.group.session.environment):
                    self._failures.take_back(task)
            yield


def _awaits_lost_input(task: Task) -> bool:
    is_new = task.state == WAITING and not task.made
    return is_new and any(dep.task.made and not dep.ready for dep in task.deps)


def _awaits_worker(task: Task) -> bool:
    return task.state in (RESERVING, QUEUED)


def _unlike(session: Session, theirs: str) -> str:
    if text := difference(session.environment, theirs):
        return text
    one, other = parts(session.environment), parts(theirs)
    extra = [f"{name} {other[name]} as well" for name in other if name not in one]
    return "; ".join([f"no {name}" for name in one if name not in other] + extra)
