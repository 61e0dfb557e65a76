"""Works around workers whose link to the scheduler works while their data links don't."""

from __future__ import annotations

from dataclasses import dataclass

from slackwater.config.limits import STALL_SECONDS
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.transfers import SCHEDULER, Transfers
from slackwater.core.scheduler.base.tuning import FAILED_RELAY_SECONDS
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.rescue import would_repeat_effect
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, Result, Worker
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause, Failure


@dataclass(slots=True)
class _Failing:
    """A copy that the scheduler has been failing to read."""

    first: float
    latest: float
    next_attempt: float  # to make a substitute
    is_put_off: bool = False  # that would repeat a side effect


class Reachability:
    """A worker that can't be read from, or can't fetch, is shunned: it gets no work for a while.

    A last copy on it stays on record, and the result is made a second time elsewhere. If that
    fails or gives other bytes, the original is still the result, and its users wait for it,
    until `holder_timeout` has passed or an operator gives it up. Only then does the worker count as
    lost, so only then may a second run repeat a side effect.
    """

    def __init__(
        self,
        cluster: Cluster,
        lifecycle: Lifecycle,
        membership: Membership,
        transfers: Transfers,
        arbiter: Arbiter,
    ) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._membership = membership
        self._transfers = transfers
        self._arbiter = arbiter
        self._failing: dict[Worker, dict[int, _Failing]] = {}
        self._swept: set[Worker] = set()  # all that they hold has been made again once
        self._given_up: set[Worker] = set()
        self._avoided: dict[Worker, float] = {}  # until when
        self._unfetched: dict[tuple[Worker, int], float] = {}  # since when even relays have failed
        self._holders_suspect_until = cluster.now

    def locate(self, worker: Worker, locate: link.Locate) -> None:
        if locate.lagging:
            self._transfers.lagging(worker, locate.key, locate.lagging, locate.silent)
        else:
            self._transfers.locate(worker, locate.key, locate.checksum, locate.failed)

    def gives_up(self, worker: Worker, locate: link.Locate) -> bool:
        """A worker that can't fetch even from the scheduler is told to give up, and is shunned."""
        cluster, key = self._cluster, locate.key
        if locate.failed is None or locate.lagging:
            if self._unfetched and not locate.lagging:
                self._unfetched.pop((worker, key), None)
            return False
        is_section = (result := cluster.result(key)) and result.task.exchange is not None
        relay_failed = is_section or locate.failed == SCHEDULER  # gathering tries that by itself
        if not relay_failed or cluster.now < self._holders_suspect_until:
            return False
        since = self._unfetched.setdefault((worker, key), cluster.now)
        if cluster.now - since < FAILED_RELAY_SECONDS:
            return False
        self._transfers.end(worker, key)
        cluster.tell(worker, link.Source(key, None))
        self._membership.shun(worker)
        return True

    def excuse_fetchers(self) -> None:
        """A source that fails fails a fetcher's whole request, so for a while none is blamed."""
        self._holders_suspect_until = self._cluster.now + STALL_SECONDS
        self._unfetched.clear()

    def unreadable(self, worker: Worker, key: int) -> None:
        """The scheduler could not read a copy from a worker that is otherwise alive."""
        now = self._cluster.now
        self.excuse_fetchers()
        if (result := worker.held.get(key)) is None:
            return
        patience = 0.0 if worker.unreachable else FAILED_RELAY_SECONDS
        failing = self._failing.setdefault(worker, {}).setdefault(
            key, _Failing(now, now, now + patience)
        )
        failing.latest = now
        if now - failing.first > self._cluster.settings.holder_timeout:
            self.give_up(worker)
        if now >= failing.next_attempt or (failing.is_put_off and worker in self._given_up):
            failing.next_attempt = now + max(now - failing.first, FAILED_RELAY_SECONDS)
            failing.is_put_off = self._must_await(worker, result)
            self._work_around(worker, result)
        elif worker in self._given_up and result.ready and not self._cluster.objects.of(result):
            self._fail_readers(result, worker)

    def avoid(self, worker: Worker, until: float) -> None:
        """Its machine is sick, so a copy is read there only if there is no other."""
        self._failing.setdefault(worker, {})
        self._avoided[worker], worker.unreachable = until, True

    def awaited(self) -> dict[Worker, list[Result]]:
        """The results that are wanted, and of which no copy can be read."""
        found = {
            worker: [each for each in map(worker.held.get, copies) if each and each.ready]
            for worker, copies in self._failing.items()
            if worker.alive and worker.unreachable
        }
        return {w: out for w, each in found.items() if (out := [*filter(_is_out_of_reach, each)])}

    def give_up(self, worker: Worker) -> bool:
        """Until it can be read from again, the tasks that need what only it has fail."""
        if worker.unreachable:
            self._given_up.add(worker)
        return worker.unreachable

    def tick(self) -> None:
        lately = self._cluster.now - FAILED_RELAY_SECONDS - STALL_SECONDS
        self._unfetched = {each: at for each, at in self._unfetched.items() if _awaits(*each)}
        now = self._cluster.now
        self._avoided = {w: until for w, until in self._avoided.items() if until > now and w.alive}
        for worker, copies in list(self._failing.items()):
            for key, failing in list(copies.items()):
                if (result := worker.held.get(key)) is not None and not result.ready:
                    failing.latest = self._cluster.now  # nobody tries it while it is being made
                elif result is None or failing.latest < lately:
                    del copies[key]
            if not (copies or worker.shunned or worker in self._avoided):
                del self._failing[worker]
                self._swept.discard(worker)
                self._given_up.discard(worker)
                worker.unreachable = False

    def _work_around(self, worker: Worker, result: Result) -> None:
        # One copy may have been unlucky. After a second, the worker is as good as cut off.
        affected = [result]
        if worker.shunned and worker not in self._swept and len(self._failing[worker]) > 1:
            self._swept.add(worker)
            affected = list(worker.held.values())
        worker.unreachable = True
        self._membership.shun(worker)
        for each in affected:
            if not (each.ready and each.refs) or each.is_at_scheduler:
                continue
            if not _is_out_of_reach(each):
                self._arbiter.drop(each, worker, "it can't be read there")
            elif not (self._cluster.objects.of(each) or self._must_await(worker, each)):
                self._cluster.note("recompute", each, worker, "its copy is kept, but can't be read")
                self._lifecycle.remake(each)

    def _must_await(self, worker: Worker, result: Result) -> bool:
        return worker not in self._given_up and would_repeat_effect(result)

    def _fail_readers(self, result: Result, holder: Worker) -> None:
        text = f"needs {result.name}, which only {holder.name} has, and nobody can read from there"
        for task in list(result.dependents or ()) if _is_out_of_reach(result) else ():
            if task.state == RUNNING and task.worker and result.key not in task.worker.held:
                self._lifecycle.fail(task, Failure(Cause.LOST, text))


def _awaits(worker: Worker, key: int) -> bool:
    taken = (dep for task in worker.assigned.values() for dep in task.deps if dep.task.exchange)
    return key in worker.incoming or any(dep.key == key for dep in taken)


def _is_out_of_reach(result: Result) -> bool:
    return all(holder.unreachable for holder in result.holders or ())
