"""Tells clients that their tasks have ended, and hands them results."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from operator import attrgetter

from slackwater.core.scheduler.base.chores import Chore, consume, pieces
from slackwater.core.scheduler.tasks import unseen
from slackwater.core.scheduler.tasks.bad_news import BadNews
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.good_news import GoodNews, News
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Facts
from slackwater.core.state.records import FAILED, Job, Result, Session
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure, basis_of

_DATA, _CHECKSUM = attrgetter("data"), attrgetter("checksum")
_RELEASED = Failure(Cause.LOST, "it or an input was released, or belongs to another cluster")


@dataclass(slots=True, eq=False)
class _Collection:
    session: Session
    request: link.Collect
    due: list[_Collection]  # where it puts itself once it may be answerable
    results: list[Result] = field(default_factory=list)
    unfinished: int = 0  # those that it watches
    failed: Result | None = None  # the latest that was seen to have
    is_waiting: bool = False  # for its checksums and its jobs' ends to reach the disk
    has_waited: bool = False
    is_examined: bool = False  # by a chore,
    is_due_again: bool = False  # since whose start something has changed

    def ended(self, result: Result) -> None:
        self.unfinished -= 1
        if not self.unfinished or result.cancelled or result.task.failure:
            self.due.append(self)

    def stored(self) -> None:
        self.is_waiting, self.has_waited = False, True
        self.due.append(self)


class Delivery:
    """A collection is answered from one moment, so its results are all of one generation.

    They count as delivered from the final answer on, which comes once the client has the bytes.
    """

    def __init__(
        self,
        cluster: Cluster,
        facts: Facts,
        lifecycle: Lifecycle,
        failures: Failures,
        saving: Saving,
    ) -> None:
        self._cluster = cluster
        self._facts = facts
        self._lifecycle = lifecycle
        self._saving = saving
        self._unsaved: list[tuple[Result, _Collection]] = []
        self._revived = failures.revived
        failures.report_job = self.report_job
        self._bad_news = BadNews(cluster)
        self._good_news = GoodNews(cluster, lifecycle.chores)
        self._reporters: dict[Session, Callable[[Result], None]] = {}
        self._open: dict[Session, dict[int, _Collection]] = {}
        self._chores = lifecycle.chores
        self._finished = defaultdict[Session, list[Result]](list)  # in this turn
        self._due: list[_Collection] = []

    def connected(self, session: Session) -> None:
        self._reporters[session] = partial(self._tell, session)
        self._open[session] = {}
        self._lifecycle.chores.start(self._report_wanted(session))

    def disconnected(self, session: Session) -> None:
        self._reporters.pop(session, None)
        self._open.pop(session, None)

    def report_end(self, session: Session, result: Result) -> None:
        """Tells a client when a result is ready or has failed. Also called on a restart."""
        result.watched = True
        if (reporter := self._reporters.get(session)) is not None:
            self._lifecycle.watch(result, reporter)

    def take_back(self, session: Session, answer: link.Unseen) -> None:
        for result in self._cluster.results(answer.keys):
            if result.group.session is session:
                unseen.answered(result, answer)
                self._report_if_wanted(session, result)

    def collect(self, session: Session, collect: link.Collect) -> None:
        self._open[session].pop(collect.request, None)
        if collect.keys:
            collection = _Collection(session, collect, self._due)
            self._open[session][collect.request] = collection
            self._due.append(collection)

    def advance(self) -> None:
        if self._revived:
            self.report_revived()
        self._bad_news.advance()
        self._good_news.advance()
        while self._finished:
            self._tell_finished(*self._finished.popitem())
        if unsaved := self._unsaved:
            self._unsaved = [each for each in unsaved if self._saving.is_due(each[0])]
            self._due += [each for result, each in unsaved if not self._saving.is_due(result)]
        while self._due:
            collection = self._due.pop()
            if collection.is_examined:
                collection.is_due_again = True
            elif self._is_open(collection) and not collection.is_waiting:
                self._chores.start(self._attend(collection))
        self._bad_news.withdraw_unheard()

    def report_job(self, job: Job, failure: Failure) -> None:
        if not job.outcome:  # it has been revived since
            return
        if self._bad_news.is_early(job.session, job, failure):
            self._bad_news.postpone(job, failure, partial(self.report_job, job, failure))
        else:
            self._cluster.reply(job.session, link.JobFailed(job.number, failure))

    def _tell(self, session: Session, result: Result) -> None:
        result.asked = 0
        if (error := result.cancelled or result.task.failure) is None:
            return self._finished[session].append(result)
        if not (session.connected and result.key in session.wanted):
            return  # nobody would hear of it, so it fails no job
        job, latest = result.group.job, session.outbox[-1] if session.outbox else None
        if self._bad_news.is_early(session, job, error):
            self._bad_news.postpone(job, error, partial(self._tell_error, session, result))
        elif isinstance(latest, link.Failed) and latest.failure is error:
            latest.keys.append(result.key)
        else:
            self._cluster.reply(session, link.Failed([result.key], error))

    def _tell_finished(self, session: Session, results: list[Result]) -> None:
        """A finish is told only once no crash can take it back."""
        is_unsaved, report = self._saving.postpones, self._report_if_wanted
        results = [
            each
            for each in results
            if not (each.awaits_save or each.task.has_effect)
            or not is_unsaved(each, partial(report, session, each))
        ]
        (news := News()).add(results)
        if not self._good_news.postpones(news, partial(self._tell_stored, session, results)):
            self._tell_stored(session, results)

    def _tell_error(self, session: Session, result: Result) -> None:
        """One that has been revived since is reported for that reason."""
        if result.error is not None:
            self._tell(session, result)

    def _tell_stored(self, session: Session, results: list[Result]) -> None:
        """One that has been lost since is reported once it has been made again."""
        keys, wanted = [], session.wanted
        for result in results if session.connected else ():
            if not result.ready or result.cancelled or result.task.failure:
                self._report_if_wanted(session, result)
            elif result.key in wanted:
                result.asked = 0
                keys.append(result.key)
        if keys:
            self._cluster.reply(session, link.Finished(keys))

    def _report_if_wanted(self, session: Session, result: Result) -> None:
        if result.key in session.wanted:
            self.report_end(session, result)

    def report_revived(self) -> None:
        watched = [result for result in dict.fromkeys(self._revived) if result.watched]
        self._revived.clear()
        for session in self._reporters:
            if wanted := [result for result in watched if result.key in session.wanted]:
                self._cluster.reply(session, link.Retried([result.key for result in wanted]))
                for result in wanted:
                    self.report_end(session, result)

    def _report_wanted(self, session: Session) -> Chore:
        for results in session.wanted.pages():
            for result in results:
                self.report_end(session, result)
            yield

    def _is_open(self, collection: _Collection) -> bool:
        return self._open.get(collection.session, {}).get(collection.request.request) is collection

    def _attend(self, collection: _Collection) -> Chore:
        collection.is_examined, collection.is_due_again = True, False
        for _ in self._examine(collection):
            yield
            if not self._is_open(collection):
                return
        collection.is_examined = False
        if collection.is_due_again:
            self._due.append(collection)

    def _examine(self, collection: _Collection) -> Chore:
        """Looks at every result again, since any may have been lost or redone meanwhile."""
        results, spend = collection.results, self._chores.spend
        for keys in pieces(collection.request.keys) if not results else ():
            yield from spend(len(keys))
            results += (found := self._cluster.results(keys))
            if len(found) < len(keys):
                return self._close(collection, _RELEASED)
        if collection.failed and _has_failed(collection.failed):  # bad news is told in its turn
            return self._fail(collection, collection.failed)
        news, is_ready, unsaved = News(is_awaited=True), True, None
        is_fetched = False
        for piece in pieces(results):
            yield from spend(len(piece))
            for result in [each for each in piece if not each.ready or each.cancelled]:
                if _has_failed(result):
                    return self._fail(collection, result)
                is_ready = False
                if not (result.watchers and collection.ended in result.watchers):
                    collection.unfinished += 1
                    self._lifecycle.watch(result, collection.ended)
            if is_ready:
                news.add([] if collection.has_waited else piece)
                is_fetched = is_fetched or None in map(_DATA, piece)
                unsaved = unsaved or next(filter(self._saving.is_due, piece), None)
        if not is_ready:
            collection.has_waited = False
        elif unsaved:
            self._unsaved.append((unsaved, collection))
        elif not collection.request.fetched and is_fetched:
            # This answer can't be final, so the client fetches while the disk writes.
            self._good_news.postpones(news, lambda: None)
            yield from self._answer(collection, may_be_final=False)
        elif not collection.has_waited and self._good_news.postpones(news, collection.stored):
            collection.is_waiting = True
        else:
            yield from self._answer(collection)

    def _fail(self, collection: _Collection, result: Result) -> None:
        job, failure, collection.failed = result.group.job, result.error or _RELEASED, result
        if result.error and self._bad_news.is_early(collection.session, job, failure):
            self._bad_news.postpone(job, failure, partial(self._due.append, collection))
        else:
            self._close(collection, failure)

    def _close(self, collection: _Collection, failure: Failure) -> None:
        session, request = collection.session, collection.request.request
        del self._open[session][request]
        self._cluster.reply(session, link.Collected(request, [], failure=failure))

    def _answer(self, collection: _Collection, may_be_final: bool = True) -> Chore:
        """Every value is read before any is delivered, and its checksum is then found unchanged.
        So they are all of the moment in between, however many turns this takes."""
        cluster, session, results = self._cluster, collection.session, collection.results
        request, history, spend = collection.request, cluster.history, self._chores.spend
        values, basis, is_inline, is_durable = list[link.Value](), 0, True, True
        for piece in pieces(results):
            yield from spend(len(piece))
            values += (page := list(map(_value, piece)))
            is_inline = is_inline and None not in map(_DATA, page)
            if request.fetched:
                basis = basis_of([basis, *map(_CHECKSUM, page)])
        final = may_be_final and (is_inline or 0 != request.fetched == basis)
        # After a crash a client can say what it saw, but not what that was made from. That
        # matters only if it holds other keys, which may share those ancestors.
        holds_others = len(session.held) > len(results)
        for piece, page in zip(pieces(results), pieces(values), strict=True) if final else ():
            yield from spend(len(piece))
            for result, value in zip(piece, page, strict=True):
                if result.checksum != value.checksum or not result.ready or result.cancelled:
                    collection.has_waited, collection.is_due_again = False, True
                    return
            for result in piece:
                self._facts.deliver(result)
                # Even if the disk is failing: a restart deletes the results of tasks that it lacks.
                is_unknown = result.task.batch.stored_in > history.written
                if is_durable and (is_unknown or (holds_others and self._may_change(result))):
                    is_durable = False
        for page in consume(values):
            if values:  # a client uses no page until it has the last
                yield from spend(len(page))
                cluster.reply(session, link.Collected(request.request, page, True, final=final))
        del self._open[session][request.request]
        reply = cluster.reply if is_durable else history.reply_when_durable
        reply(session, link.Collected(request.request, page, final=final))

    def _may_change(self, result: Result) -> bool:
        """Whether a restart could take another generation of one of its inputs."""
        written = self._cluster.history.written
        return not all(dep.literal or 0 < dep.delivered <= written for dep in result.task.deps)


def _has_failed(result: Result) -> bool:
    return result.cancelled is not None or result.task.state >= FAILED


def _value(result: Result) -> link.Value:
    source = ""
    if result.data is None and result.holders:
        source = max(result.holders, key=lambda w: (w.alive, not w.unreachable, w.heard)).address
    return link.Value(result.key, result.size, result.checksum, result.data, source)
