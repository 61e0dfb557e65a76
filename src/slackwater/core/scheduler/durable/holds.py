"""What keeps results alive: sessions, stored rows, and tasks that were fired and forgotten."""

from __future__ import annotations

from collections.abc import Sequence

from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.base.quota import LITERAL
from slackwater.core.scheduler.durable.left_calls import LeftCalls
from slackwater.core.scheduler.durable.wants import Wants
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.tasks.transitions import is_worth_shelving
from slackwater.core.state import facts
from slackwater.core.state.facts import Fact
from slackwater.core.state.records import Job, Result, Session
from slackwater.core.state.stored import StoredWants
from slackwater.core.state.users import User
from slackwater.protocol.base import Cause, Failure

_HOLDS = {Fact.HELD, Fact.WANTED, Fact.RELEASED, Fact.DETACHED, Fact.CONTAINS}
_APPLIED_HERE = {*_HOLDS, Fact.SAVED}


class Holds:
    """Applies facts. It is the only writer of a session's `held` and `wanted`."""

    def __init__(self, engine: Engine) -> None:
        self._cluster = engine.cluster
        self._lifecycle = engine.lifecycle
        self._delivery = engine.delivery
        self._quota = engine.quota
        self._keeping = engine.keeping
        engine.recovery.end_detached = self._end_finished
        engine.second_runs.offspring.release = self.release
        self._wants = Wants(engine.cluster.history)
        self.detached: dict[int, Result] = {}
        self._left_calls = LeftCalls(engine.cluster, engine.printing)
        self._heirs: dict[int, int] = {}  # of those that are left calls
        self._by_row: dict[tuple[int, int], list[Result]] = {}

    def commit(self, result: Result, fact: int, value: int) -> None:
        self._cluster.history.fact(result, fact, value)
        self.apply(result, fact, value)

    def apply(self, result: Result, fact: int, value: int | Failure | bytes) -> None:
        if not isinstance(value, int) or fact not in _APPLIED_HERE:
            facts.apply(self._cluster, result, fact, value)
        elif fact == Fact.RELEASED:
            if session := self._cluster.sessions.get(value):
                self._let_go(session, result)
        elif fact == Fact.SAVED:
            self._lifecycle.save(result, value)
            self._quota.charge(LITERAL, result.key, result.group.session.principal.name, value)
        elif fact == Fact.CONTAINS:
            if inner := self._cluster.result(value):
                self._lifecycle.contain(result, inner)
                self._lifecycle.watch(result, self._keeping.has_futures)
        elif fact != Fact.DETACHED:
            self.hold(self.session(value), result, fact == Fact.WANTED)
            self._lifecycle.activate(result)
        else:
            self._detach(result, value)

    def _detach(self, result: Result, value: int) -> None:
        if value > 1:
            self._heirs[result.key] = value
        if value and result.key not in self.detached:
            self.detached[result.key] = result
            self._lifecycle.hold(result)
            self._lifecycle.watch(result, self._ended)
            self._lifecycle.activate(result)
        elif not value and result.key in self.detached:
            del self.detached[result.key]
            self._heirs.pop(result.key, None)
            self._lifecycle.let_go(result)

    def leave(self, call: Result) -> None:
        """The task that made it is ending, and may not have heard of its failure."""
        if call.error:
            self._left_calls.ended(call, self._left_calls.heir_of(call))
        elif not call.ready:
            self.commit(call, Fact.DETACHED, self._left_calls.heir_of(call))

    def apply_all(self, rows: Sequence[tuple[int, int, int | Failure | bytes]]) -> None:
        """Each is a fact, a key and a value. Those about forgotten results are passed over."""
        cluster, kept, failed = self._cluster, Fact.KEPT, Fact.FAILED
        for fact, key, value in rows:
            if (result := cluster.result(key)) is None:
                continue
            if fact in _APPLIED_HERE:
                self.apply(result, fact, value)
            else:
                facts.apply(cluster, result, fact, value)
                if fact == kept and is_worth_shelving(cluster, result):
                    result.data = None
                elif fact == failed and isinstance(value, Failure):
                    facts.charge_failure(result.task.batch, value)

    def session(self, number: int) -> Session:
        """A session's own row is rewritten with each change, so others may mention it first."""
        sessions = self._cluster.sessions
        return sessions.get(number) or sessions.setdefault(number, Session(number, ""))

    def want(self, session: Session, result: Result) -> None:
        if result.key not in session.held:
            self._hold_by_name(session, result)
        elif result.key in session.wanted:
            self._delivery.report_end(session, result)
        else:
            self.commit(result, Fact.WANTED, session.number)

    def release(self, session: Session, result: Result) -> None:
        if not self._wants.is_only_here(session.number, result):
            self._cluster.history.fact(result, Fact.RELEASED, session.number)
        self._let_go(session, result)

    def read_wants(self, name: int, stored: StoredWants | None) -> None:
        former = self._wants.stored(name)
        if (either := stored or former) is None:
            return
        session, results = self.session(either.session), self._cluster.results
        before, after = (set(each.keys) if each else set() for each in (former, stored))
        for result in results(sorted(after - before)):
            self._hold_by_name(session, result)
        for result in results(sorted(before - after)):
            if self._wants.is_only_here(session.number, result):
                self._let_go(session, result)
            self._wants.remove(session.number, result)

    def _hold_by_name(self, session: Session, result: Result) -> None:
        is_held = result.key in session.held
        self.hold(session, result, True)
        self._wants.add(session.number, result, is_held)
        self._lifecycle.activate(result)

    def hold(self, session: Session, result: Result, wanted: bool) -> None:
        if (key := result.key) in session.held:
            self._wants.held_again(session.number, result)
        else:
            session.held[key] = result
            self._lifecycle.hold(result)
        if wanted:
            session.wanted[key] = result
            self._delivery.report_end(session, result)

    def hold_all(self, session: Session, keys: list[int], wanted: bool) -> None:
        """Those that are known."""
        for result in self._cluster.results(keys):
            self.hold(session, result, wanted)

    def hold_for_row(self, shelf: int, name: int, keys: Sequence[int]) -> None:
        """A dataset, item or receipt holds these, in place of any that it held."""
        former = self._by_row.pop((shelf, name), ())
        for result in filter(None, map(self._cluster.result, keys)):
            self._by_row.setdefault((shelf, name), []).append(result)
            self._lifecycle.hold(result)
            self._lifecycle.activate(result)
        for result in former:
            self._lifecycle.linger(result)
            self._lifecycle.let_go(result)

    def stop_fired_work(self, user: User) -> None:
        """What was submitted with that user's own token."""
        for result in list(self.detached.values()):
            if result.group.session.principal is user and result.group.session.by_token:
                self.commit(result, Fact.DETACHED, 0)
                self._lifecycle.call_off(result)

    def cancel_again(self, jobs: set[Job]) -> None:
        """They were cancelled after this copy of the state folder was made."""
        for task in list(self._cluster.tasks.values()) if jobs else ():
            is_held = any(result.holds for result in task.results)
            if (job := task.group.job) in jobs and is_held and not task.made:
                text = f"job {job.id} was cancelled after the backup that was restored"
                self._lifecycle.cancel(task.result, Failure(Cause.CANCELLED, text))

    def end_guest_copies(self) -> None:
        """Those whose guest no longer holds their result. No row says that it let go."""
        for key, counts in self._cluster.guest_copies.items():
            for number in counts.keys() - {0}:
                guest = self._cluster.sessions.get(number)
                if not (guest and key in guest.held):
                    self._cluster.end_guest_copies(key, number)

    def let_go_of_all(self, session: Session) -> Chore:
        self._wants.session_ended(session.number)  # in the same write as its end
        return self._letting_go(session)

    def _letting_go(self, session: Session) -> Chore:
        for results in session.held.pages():
            for result in results:
                self._let_go(session, result)
            yield

    def _ended(self, result: Result) -> None:
        """A detached task has run to its end."""
        if heir := self._heirs.get(result.key):
            self._left_calls.ended(result, heir)
        if result.key in self.detached:
            self.commit(result, Fact.DETACHED, 0)

    def _end_finished(self) -> None:
        """After a restart, a checksum shows that one has run, though its end was not written."""
        for result in [each for each in self.detached.values() if each.checksum]:
            self._ended(result)

    def _let_go(self, session: Session, result: Result) -> None:
        if session.held.take(key := result.key) is None:
            return
        session.wanted.take(key)
        self._wants.remove(session.number, result)
        if key in self._cluster.guest_copies:
            self._cluster.end_guest_copies(key, session.number)
        self._lifecycle.linger(result)
        self._lifecycle.let_go(result)
