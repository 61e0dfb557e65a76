"""Tells clients that their tasks have ended, and hands them results."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from slackwater.core.scheduler.again import unseen
from slackwater.core.scheduler.chores import Chore
from slackwater.core.scheduler.running.failures import Failures
from slackwater.core.scheduler.running.lifecycle import Lifecycle
from slackwater.core.scheduler.running.saving import Saving
from slackwater.core.scheduler.serving.bad_news import BadNews
from slackwater.core.scheduler.serving.good_news import GoodNews
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Facts
from slackwater.core.state.records import FAILED, Job, Result, Session
from slackwater.protocol import clients as link
from slackwater.protocol.base import Cause, Failure, basis_of

VALUES_AT_ONCE = 10_000
_RELEASED = Failure(Cause.LOST, "it or an input was released, or belongs to another cluster")


@dataclass(slots=True, eq=False)
class _Collection:
    session: Session
    request: int
    results: list[Result]
    fetched: int
    due: list[_Collection]  # where it puts itself once it may be answerable
    unfinished: int = 0
    has_waited: bool = False  # for its jobs' ends to reach the disk

    def ended(self, result: Result) -> None:
        self.unfinished -= 1
        if not self.unfinished or result.error is not None:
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
        self._good_news = GoodNews(cluster)
        self._reporters: dict[Session, Callable[[Result], None]] = {}
        self._open: dict[Session, dict[int, _Collection]] = {}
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
        results = self._cluster.results(collect.keys)
        if len(results) < len(collect.keys):
            self._cluster.reply(session, link.Collected(collect.request, [], failure=_RELEASED))
        elif results:
            collection = _Collection(session, collect.request, results, collect.fetched, self._due)
            self._open[session][collect.request] = collection
            self._due.append(collection)

    def advance(self) -> None:
        if self._revived:
            self.report_revived()
        self._bad_news.advance()
        self._good_news.advance()
        if unsaved := self._unsaved:
            self._unsaved = [each for each in unsaved if self._saving.is_due(each[0])]
            self._due += [each for result, each in unsaved if not self._saving.is_due(result)]
        while self._due:
            collection = self._due.pop()
            if self._open.get(collection.session, {}).get(collection.request) is collection:
                self._examine(collection)
        self._bad_news.withdraw_unheard()

    def report_job(self, job: Job, failure: Failure) -> None:
        if not job.outcome:  # it has been revived since
            return
        if self._bad_news.is_early(job.session, job, failure):
            self._bad_news.postpone(job, partial(self.report_job, job, failure))
        else:
            self._cluster.reply(job.session, link.JobFailed(job.number, failure))

    def _tell(self, session: Session, result: Result, has_waited: bool = False) -> None:
        """Adds its end to the session's latest Finished or Failed, or else sends a new one."""
        job, error, result.asked = result.group.job, result.error, 0
        latest = session.outbox[-1] if session.outbox else None
        if error is not None:
            if not (session.connected and result.key in session.wanted):
                return  # nobody would hear of it, so it fails no job
            if self._bad_news.is_early(session, job, error):
                self._bad_news.postpone(job, partial(self._tell_error, session, result))
            elif isinstance(latest, link.Failed) and latest.failure is error:
                latest.keys.append(result.key)
            else:
                self._cluster.reply(session, link.Failed([result.key], error))
        elif not has_waited and self._postpones(session, result):
            return
        elif isinstance(latest, link.Finished):
            latest.keys.append(result.key)
        else:
            self._cluster.reply(session, link.Finished([result.key]))

    def _postpones(self, session: Session, result: Result) -> bool:
        """A finish is told only once no crash can take it back."""
        if result.task.has_effect and self._saving.postpones(
            result, partial(self._report_if_wanted, session, result)
        ):
            return True
        return self._good_news.postpones([result], partial(self._tell_stored, session, result))

    def _tell_error(self, session: Session, result: Result) -> None:
        """One that has been revived since is reported for that reason."""
        if result.error is not None:
            self._tell(session, result)

    def _tell_stored(self, session: Session, result: Result) -> None:
        """One that has been lost since is reported once it has been made again."""
        if result.ready and session.connected and result.key in session.wanted:
            self._tell(session, result, has_waited=True)
        else:
            self._report_if_wanted(session, result)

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

    def _examine(self, collection: _Collection) -> None:
        """Looks at every result again, since any may have been lost or redone meanwhile."""
        session, request, results = collection.session, collection.request, collection.results
        unfinished = dict.fromkeys(r for r in results if not r.ready or r.cancelled)
        ended = next((r for r in unfinished if r.cancelled or r.task.state >= FAILED), None)
        if ended is not None:
            job, failure = ended.group.job, ended.error or _RELEASED
            if ended.error and self._bad_news.is_early(session, job, failure):
                self._bad_news.postpone(job, partial(self._due.append, collection))
            else:
                del self._open[session][request]
                self._cluster.reply(session, link.Collected(request, [], failure=failure))
        elif unfinished:
            collection.has_waited = False
            collection.unfinished, watcher = len(unfinished), collection.ended
            for result in unfinished:
                self._lifecycle.watch(result, watcher)
        elif unsaved := next(filter(self._saving.is_due, results), None):
            self._unsaved.append((unsaved, collection))
        elif not collection.has_waited and self._good_news.postpones(
            results, partial(self._due.append, collection)
        ):
            collection.has_waited = True
        else:
            del self._open[session][request]
            self._answer(collection)

    def _answer(self, collection: _Collection) -> None:
        cluster, session, results = self._cluster, collection.session, collection.results
        inline = all(result.data is not None for result in results)
        final = inline or collection.fetched == basis_of(result.checksum for result in results)
        for result in results if final else ():
            self._facts.deliver(result)
        # After a crash a client can say what it saw, but not what that was made from. That
        # matters only if it holds other keys, which may share those ancestors.
        holds_others = len(session.held) > len(results)
        may_change = holds_others and any(map(self._may_change, results))
        # Even if the disk is failing, as a restart deletes the results of tasks that it lacks.
        is_unknown = any(result.batch.stored_in > cluster.history.written for result in results)
        needs_durable_reply = final and (may_change or is_unknown)
        reply = cluster.history.reply_when_durable if needs_durable_reply else cluster.reply
        for start in range(0, len(results), VALUES_AT_ONCE):
            values = [_value(result) for result in results[start : start + VALUES_AT_ONCE]]
            more = start + VALUES_AT_ONCE < len(results)
            reply(session, link.Collected(collection.request, values, more, final=final))

    def _may_change(self, result: Result) -> bool:
        """Whether a restart could take another generation of one of its inputs."""
        written = self._cluster.history.written
        return not all(dep.literal or 0 < dep.delivered <= written for dep in result.task.deps)


def _value(result: Result) -> link.Value:
    source = ""
    if result.data is None and result.holders:
        source = max(result.holders, key=lambda w: (not w.unreachable, w.heard)).address
    return link.Value(result.key, result.size, result.checksum, result.data, source)
