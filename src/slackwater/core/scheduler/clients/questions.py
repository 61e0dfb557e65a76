"""Answers clients' questions and carries out their orders. A bad one fails alone."""

from __future__ import annotations

from collections.abc import Callable, Generator
from dataclasses import dataclass
from math import inf
from typing import Any

from msgspec.structs import replace

from slackwater.core.replicas.orders import Order, OrderFailed, PastQuota
from slackwater.core.scheduler.accounts import note_failure
from slackwater.core.scheduler.base.chores import Chore, pieces
from slackwater.core.scheduler.clients import long_answers
from slackwater.core.scheduler.clients.access import Access
from slackwater.core.scheduler.clients.reports import Reports
from slackwater.core.scheduler.clients.writers import Writers
from slackwater.core.scheduler.durable import Durable
from slackwater.core.scheduler.engine import Engine
from slackwater.core.scheduler.naming.names import OLD_FOLDER, Names
from slackwater.core.scheduler.recall.steps import Recall
from slackwater.core.scheduler.scripts.steps import Scripts, is_promise
from slackwater.core.state.records import DONE, FAILED, RUNNING, Job, Session, Task, Worker
from slackwater.core.state.stored import Shelf, StoredUser
from slackwater.core.state.unclaimed import delete_unclaimed, unclaimed_bytes
from slackwater.protocol import questions as q
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Answer, Ask, CloseJob, ToClient
from slackwater.protocol.libraries import LIBRARIES, Expected
from slackwater.protocol.parts import in_parts
from slackwater.protocol.recall import Clear

PURSUIT_SECONDS_A_COPY = 0.0001  # that is on its way, as orders look at each again
PURSUIT_SECONDS_A_WORKER = 1e-4  # about ten times what one step of an order costs
# Between two answers that describe every worker, for each past the first few: about 100 times
# what it adds to the cost of one. See journal/link-processes.md.
SURVEY_SECONDS_A_WORKER, FEW_WORKERS = 5e-4, 100
MOST_INSPECTIONS = 16  # unfinished ones, from the dashboard
INTERNAL_ERROR = "the scheduler could not answer"
_FOR_OPERATORS = {
    q.Retire: "retire workers",
    q.GiveUp: "retire workers",
    q.SetUser: "change users",
    q.TrustTokens: "change users",
    q.UserToken: "see users' tokens",
    q.ChangeToken: "change that token",
    q.FinishChange: "change that token",
    q.KeepEnvironment: "keep an environment",
    q.DeleteUnclaimed: "delete unclaimed results",
}
CLOSING_SECONDS = 3.0  # for which a cancellation waits for its job's client to answer
_JOURNALLED = (q.Replicate, q.GiveUp, q.CancelJob, q.ResumeJob, q.SetUser, q.TrustTokens)
_ABOUT_NAMES = (q.Dataset, q.Datasets)


@dataclass(slots=True)
class _Pending:
    session: Session
    request: int
    question: q.Question
    order: Order


class Questions:
    """No answer is sent until what it changed or tells of is on disk."""

    def __init__(self, engine: Engine, durable: Durable, names: Names, reports: Reports) -> None:
        self.replicated = False  # then only a write shows that this scheduler still leads
        self.scripts = Scripts(engine, durable)
        self.access = Access(engine, durable, names)
        self.recall = Recall(engine, durable)
        self._writers = Writers(engine)
        self._cluster = engine.cluster
        self._engine = engine
        self._durable = durable
        self._names = names
        self._reports = reports
        self._pending: list[_Pending] = []
        self._inspections: dict[str, Order] = {}
        self._surveys: dict[type, tuple[float, object]] = {}  # when the next is due, and the latest
        self._pursued = self._cluster.now

    def ask(self, asker: Session, ask: Ask) -> None:
        try:
            question = q.parse(ask.verb, ask.arguments)
        except ValueError as error:
            self._cluster.reply(asker, Answer(ask.request, error=str(error)))
            return
        pending = _Pending(asker, ask.request, question, self._order(asker, question))
        if self._step(pending):
            self._pending.append(pending)

    def inspect(self, verb: str, arguments: dict[str, Any]) -> Any:
        """Raises TimeoutError if the answer takes a while. Asking again goes on with it."""
        question = q.parse(verb, arguments)
        order = self._inspections.pop(repr(question), None)
        order = order or self._order(Session(0, "", operator=True), question)
        try:
            next(order)
        except StopIteration as end:
            return end.value
        except OrderFailed as error:
            raise ValueError(str(error)) from None
        self._inspections[repr(question)] = order
        if len(self._inspections) > MOST_INSPECTIONS:
            del self._inspections[next(iter(self._inspections))]
        raise TimeoutError(f"the scheduler can't answer {verb!r} at once")

    def abandon(self, session: Session) -> None:
        """A client asks again when it reconnects."""
        self._pending = [each for each in self._pending if each.session is not session]

    def advance(self) -> None:
        """Between ticks, so that a scatter need not wait for the next."""
        engine, cluster = self._engine, self._cluster
        if self._pending:
            gap = PURSUIT_SECONDS_A_WORKER * len(cluster.workers)
            gap += PURSUIT_SECONDS_A_COPY * len(engine.arbiter.coming)
            if engine.copies_settled or cluster.now - self._pursued > gap:
                self.pursue()
                engine.arbiter.advance()
        engine.copies_settled = False

    def pursue(self) -> None:
        self._pursued = self._cluster.now
        self._pending = [each for each in self._pending if self._step(each)]

    def release(self, session: Session, message: ToClient) -> None:
        for part in in_parts(message) if isinstance(message, Answer) else [message]:
            self._cluster.reply(session, part)

    def _step(self, pending: _Pending) -> bool:
        """True while there is more to do."""
        try:
            next(pending.order)
            return True
        except StopIteration as end:
            answer = Answer(pending.request, end.value)
        except OrderFailed as error:
            answer = Answer(pending.request, error=str(error), is_full=isinstance(error, PastQuota))
        except Exception as error:  # or the client would ask again after every restart
            answer = Answer(pending.request, error=f"{INTERNAL_ERROR}: {error!r}")
            self._cluster.note("error", None, None, f"{pending.question!r:.200}: {answer.error}")
        unsure = self.replicated or self._cluster.history.written < self._names.last_write
        question = pending.question
        is_journalled = isinstance(question, (_JOURNALLED, q.AboutAccess)) or is_promise(question)
        is_journalled |= isinstance(question, q.Recall) and isinstance(question.step, Clear)
        if is_journalled or (unsure and isinstance(question, _ABOUT_NAMES)):
            self._cluster.history.reply_when_durable(pending.session, answer)
        elif isinstance(question, q.HasWhat | q.WhoHas) and long_answers.is_long(answer):
            sending = long_answers.send(self._cluster, pending.session, answer)
            self._engine.lifecycle.chores.start(sending)
        else:
            self.release(pending.session, answer)
        return False

    def _order(self, asker: Session, question: q.Question) -> Order:
        cluster = self._cluster
        if (what := _FOR_OPERATORS.get(type(question))) and not asker.operator:
            raise OrderFailed(f"only an operator, with the cluster's own token, can {what}")
        while cluster.recovering and not isinstance(question, q.Status | q.Stamped):
            yield
        while isinstance(question, q.Dataset) and self._names.awaits_witnesses:
            yield
        answer = self._answer(asker, question)
        return (yield from answer) if isinstance(answer, Generator) else answer

    def _survey(self, asker: Session, question: q.Question, take: Callable[[], object]) -> Order:
        """However many ask, and however often, each waits for the next look and all share it.

        The dashboard has no session and can't wait, but it keeps an answer for about as long.
        """
        cluster, surveys, kind = self._cluster, self._surveys, type(question)
        if len(cluster.workers) <= FEW_WORKERS or not asker.number:
            return take()
        before = surveys.setdefault(kind, (0.0, None))
        while surveys[kind] is before and cluster.now < before[0]:
            yield
        if surveys[kind] is before:
            rest = SURVEY_SECONDS_A_WORKER * (len(cluster.workers) - FEW_WORKERS)
            surveys[kind] = cluster.now + rest, take()
        return surveys[kind][1]

    def _answer(self, asker: Session, question: q.Question) -> object:
        """The answer, or a generator that is resumed until it returns one."""
        cluster, reports = self._cluster, self._reports
        match question:
            case q.Status():
                return self._survey(asker, question, reports.status)
            case q.Workers(names, awaited):
                self._engine.environments.workers_for(asker)  # which may give it others
                reports.demand.expect(awaited, asker.environment)
                if names is None:
                    return self._workers(asker, question)
                return [reports.describe(worker) for worker in self._named(names)]
            case q.Size():
                own = self._engine.environments.workers_for(asker)
                shares = (each.memory_limit // each.slots for each in own)
                counts = len(own), len({w.host for w in own}), sum(w.slots for w in own)
                return [*counts, min(shares, default=0)]
            case q.Expect(modules):
                expected = Expected([each for each in LIBRARIES if each in modules])
                for worker in self._engine.environments.workers_for(asker):
                    cluster.tell(worker, expected)
                return None
            case q.WhoHas(keys):
                return self._who_has(keys)
            case q.HasWhat():
                return reports.has_what()
            case q.Explain(name, partial):
                return reports.explain(name, partial)
            case q.Report(job):
                self._engine.accounts.recall(job.strip())
                return reports.report(job)
            case q.History():
                if not asker.operator:
                    question.only_user = asker.user
                return reports.history(question)
            case q.Processing():
                return self._survey(asker, question, reports.processing)
            case q.WritersEnded():
                return self._writers.ended(asker, question)
            case q.Probe(workers=names):
                probed = cluster.workers.values() if names is None else self._named(names)
                return self._engine.probes.ask(question, list(probed), asker)
            case q.Jobs(seconds_ago):
                return reports.jobs_of(asker, cluster.now - seconds_ago)
            case q.Recipe(key, origin):
                return reports.recipe(key, origin)
            case q.Datasets():
                return list(self._durable.datasets)
            case q.Dataset():
                return self._dataset(question)
            case q.Stamped(keys, seconds):
                kept = self._engine.with_contents(self._cluster.results(keys))
                return self._engine.storing.await_stamp(kept, seconds)
            case q.Replicate():
                return self._replicate(asker, question)
            case q.Rebalance():
                question.workers = self._among_own(asker, question.workers)
                return self._rebalance(question)
            case q.Retire():
                return self._retire(question)
            case q.GiveUp(names):
                return self._give_up(names)
            case q.Unclaimed():
                return unclaimed_bytes(cluster) | self._engine.storing.unclaimed()
            case q.DeleteUnclaimed():
                return self._delete_unclaimed()
            case q.ResumeJob(job):
                return self._resume_job(asker, job)
            case q.CancelJob(job, spares_once):
                return self._cancel_job(asker, job, spares_once)
            case q.Script(step):
                return self.scripts.answer(asker, step)
            case q.Recall(sought):
                return self.recall.answer(asker, sought)
            case q.Users():
                return reports.users()
            case q.TrustTokens():
                return self._names.trust_tokens()
            case q.SetUser():
                return self._set_user(question)
            case _ if isinstance(question, q.AboutAccess):
                return self.access.answer(asker, question)
        raise NotImplementedError(question)

    def _workers(self, asker: Session, question: q.Workers) -> Order:
        """A client that is refused sees them all, unless it waits for some that would do."""
        found: Any = yield from self._survey(asker, question, self._reports.workers)
        environments = self._engine.environments
        if not question.own or (environments.objection(asker) and not question.awaited):
            return found
        return [each for each in found if each["environment"] == asker.environment]

    def _among_own(self, asker: Session, names: list[str] | None) -> list[str] | None:
        own = self._engine.environments.workers_for(asker)
        is_part = 0 < len(own) < len(self._cluster.workers)
        return [each.name for each in own] if is_part and not names else names

    def _delete_unclaimed(self) -> Order:
        stored = self._engine.storing.unclaimed(delete=True)
        return (yield from delete_unclaimed(self._cluster)) | stored

    def _who_has(self, keys: list[int]) -> Order:
        chores, found = self._engine.lifecycle.chores, list[list[str]]()

        def look() -> Chore:
            for piece in pieces(keys):
                yield from chores.spend(len(piece))
                holders = (each and each.holders for each in map(self._cluster.result, piece))
                found.extend([*{w.address: 0 for w in each or () if w.alive}] for each in holders)
            self._pursued = -inf

        chores.start(chore := look())
        while chore in chores.pending:
            yield
        return found

    def _dataset(self, question: q.Dataset) -> tuple[list[int], bytes]:
        name = question.name
        if name not in self._durable.datasets:
            raise OrderFailed(f"no dataset is named {name!r}")
        _, dataset = self._durable.datasets[name]
        if dataset.outdated and not question.allow_older:
            raise OrderFailed(
                f"the dataset {name!r} is out of date, because {OLD_FOLDER}: publish it "
                "again with override=True, or pass allow_older=True to get the older value"
            )
        if dataset.outdated:
            results = self._engine.with_contents(self._cluster.results(dataset.keys))
            self._engine.second_runs.restored.asked_for(results)
        return dataset.keys, dataset.description

    def _replicate(self, asker: Session, question: q.Replicate) -> Order:
        cluster, user = self._cluster, asker.principal
        names = self._among_own(asker, question.workers)
        pool = len(self._named(names) if names else cluster.workers)
        results = cluster.results(question.keys)
        for result in results if user.kept_quota else ():
            while result.refs and result.task.active:  # until its size is known
                yield
        count, deadline = min(question.n or pool, pool), cluster.now + cluster.settings.full_timeout
        self._engine.capacity.quota.forget_counted()  # which may lack those very results
        take = self._engine.capacity.quota.take_copies
        while objection := take(user, results := cluster.results(question.keys), count):
            if cluster.now > deadline:
                raise PastQuota(objection)
            yield
        by = None if asker.operator else asker
        return (yield from self._engine.orders.replicate(results, question.n, names, by))

    def _rebalance(self, question: q.Rebalance) -> Order:
        results = None if question.keys is None else self._cluster.results(question.keys)
        while any(each.refs and each.task.active for each in results or ()):
            yield
        return (yield from self._engine.orders.rebalance(results, question.workers))

    def _retire(self, question: q.Retire) -> Order:
        find = self._cluster.find_workers if question.missing_ok else self._named
        leaving, membership = find(question.workers), self._engine.membership
        absent = [name for name in question.workers if not self._cluster.find_workers([name])]
        described = [self._reports.describe(worker) for worker in leaving]
        for worker in leaving:
            membership.retire(worker, "an operator asked")
        try:
            yield from self._engine.orders.await_drained(leaving)
        except OrderFailed:
            for worker in leaving:
                if worker.name not in self._cluster.drained:  # or its order to stop stands
                    membership.reinstate(worker)
            raise
        names = [
            *(name.strip().removeprefix("tcp://") for name in absent),
            *(w.name for w in leaving),
        ]
        if lost := [name for name in names if name not in self._cluster.drained]:
            raise OrderFailed(
                f"{', '.join(lost)} was lost before it had been drained; it will be if it returns"
            )
        return described

    def _give_up(self, names: list[str]) -> list[str]:
        """Of a worker that is connected, only the copies that can't be read are given up."""
        absences, reachability = self._engine.failures.absences, self._engine.reachability
        for name in names:
            here = self._cluster.find_workers([name])
            is_unreadable = any(w.unreachable or absences.has_unreadable(w) for w in here)
            if not (absences.named(name) or is_unreadable or self._engine.leases.named(name)):
                why = "it is connected" if here else "no lost worker of that name is waited for"
                raise OrderFailed(f"can't give up {name!r}: {why}")
        unreadable = [
            worker.name
            for worker in self._cluster.find_workers(names)
            if absences.give_up_unreadable(worker) | reachability.give_up(worker)
        ]
        gone = [each for name in names for each in absences.give_up(name)]
        gone += [each for name in names for each in self._engine.leases.give_up(name)]
        return list(dict.fromkeys(gone)) + unreadable

    def _own_job(self, asker: Session, name: str) -> Job:
        job = self._reports.job(name)
        if not asker.operator and job.session.user != asker.user:
            raise OrderFailed(f"job {job.id} is {job.session.user}'s, and you are {asker.user}")
        return job

    def _resume_job(self, asker: Session, name: str | None) -> Order:
        restored = self._engine.second_runs.restored
        if name is None:
            jobs = restored.resume(lambda each: asker.operator or each.session.user == asker.user)
        else:
            job = self._own_job(asker, name)
            if not (jobs := restored.resume(lambda each: each is job)):
                raise OrderFailed(f"job {job.id} is not waiting to be resumed")
        yield
        return [each.id for each in jobs]

    def _cancel_job(self, asker: Session, name: str, spares_once: bool) -> Order:
        job, who = self._own_job(asker, name), "an operator" if asker.operator else asker.user
        failure = Failure(Cause.CANCELLED, f"job {job.id} was cancelled by {who}")
        stored = self._durable.sessions.get(job.session.number)
        if stored and (job.received < job.declared or not job.declared):  # for any rest of it
            stored = replace(stored, cancelled={**stored.cancelled, job.number: failure.text})
            self._durable.commit(Shelf.SESSION, job.session.number, stored)
        if stored and job.received < job.declared:
            note_failure(self._cluster, job, failure)

        def cancel(tasks: list[Task]) -> None:
            for task in tasks:
                if task.group.job is not job or (spares_once and task.is_once):
                    continue
                if self.recall.caching.is_shared(task.result):
                    continue
                is_between_runs = task.state == FAILED and task.key in self._durable.scripts.live
                if is_between_runs or (task.state < DONE and _is_worth_cancelling(task)):
                    self._engine.lifecycle.cancel(task.result, failure)

        self._names.job_cancelled(job)
        if not spares_once:
            self._engine.states.strays.cancel(job)
        return self._close_job(job, self._reports.scan(cancel))

    def _close_job(self, job: Job, cancelling: Order) -> Order:
        """Waits for its client to hear, so that calls made after the answer start another job."""
        session, deadline = job.session, self._cluster.now + CLOSING_SECONDS
        if session.connected and not job.declared:
            session.closing.add(job.number)
            self._cluster.reply(session, CloseJob(job.number))
        yield from cancelling
        while job.number in session.closing and session.connected and self._cluster.now < deadline:
            yield
        session.closing.discard(job.number)
        return None

    def _set_user(self, question: q.SetUser) -> bool:
        """Returns whether the user had a token."""
        user = self._cluster.users.named(question.name)
        had_token = bool(user.ticket)
        stored = StoredUser(
            user.name,
            user.ticket if question.ticket is None else question.ticket,
            question.weight or user.weight,
            user.state_quota if question.state_quota is None else question.state_quota,
            user.kept_quota if question.kept_quota is None else question.kept_quota,
            user.min_slots if question.min_slots is None else question.min_slots,
            user.max_slots if question.max_slots is None else question.max_slots,
        )
        if 0 < (most := stored.max_slots) < stored.min_slots:
            raise OrderFailed(f"min_slots ({stored.min_slots}) can't be above max_slots ({most})")
        if stored.ticket and not had_token:
            self.access.bar_revoked()
        self._names.set_user(user, stored)
        return had_token

    def _named(self, names: list[str]) -> list[Worker]:
        for name in names:
            if not self._cluster.find_workers([name]):
                raise OrderFailed(f"no worker is named {name!r}")
        return self._cluster.find_workers(names)


def _is_worth_cancelling(task: Task) -> bool:
    """The rest of a job has no future and has not begun, so it stops for want of users."""
    if any(result.holds for result in task.results):
        return True
    return task.state == RUNNING or (task.active and not task.made and task.result.watched)
