"""Brings a scheduler that has read its state folder back into step with the workers."""

from __future__ import annotations

from collections.abc import Callable, Iterator
from itertools import islice
from operator import itemgetter

from slackwater.config.limits import STALL_SECONDS
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore, pieces
from slackwater.core.scheduler.base.tuning import (
    CLIENT_WAIT_SECONDS,
    LAST_WORKERS_SECONDS,
    MOST_OWN_STALLS,
    OWN_STALL_SECONDS,
    RESEND_SECONDS,
)
from slackwater.core.scheduler.tasks.draws import Draws
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.forgetting import Forgetting
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.scheduler.tasks.keeping import Keeping
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.once import Once
from slackwater.core.scheduler.tasks.strays import Strays
from slackwater.core.scheduler.tasks.waits import Waits
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Result, Task
from slackwater.core.state.specs import Specs
from slackwater.protocol import workers as link
from slackwater.protocol.clients import Submit


class Recovery:
    """While `cluster.recovering`, nothing is run, freed or forgotten.

    That lasts until the workers on record are back or given up, and clients have had time to
    resend what never reached the disk. Then the tasks' states are worked out, undisturbed.
    """

    def __init__(
        self,
        cluster: Cluster,
        lifecycle: Lifecycle,
        failures: Failures,
        generations: Generations,
        forgetting: Forgetting,
        claims: Claims,
        strays: Strays,
        waits: Waits,
        draws: Draws,
        keeping: Keeping,
        once: Once,
    ) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._failures = failures
        self._generations = generations
        self._forgetting = forgetting
        self._claims = claims
        self._strays = strays
        self._waits = waits
        self._draws = draws
        self._keeping = keeping
        self._once = once
        self._awaited: set[str] = set()
        self._on_record = 0  # workers
        self._seconds_left = 0.0
        self._clients_due = 0.0  # when the wait for clients begins
        self._looked = self._woke = 0.0  # when it last looked, and last ended a stall of its own
        self._stalls = 0
        self._ending: Chore | None = None
        self._ended_at = 0.0
        self._noting = 0  # the write that says which workers did not come back
        self.hints: list[link.Made] = []  # results that the journal may have missed
        self.end_detached: Callable[[], None] = lambda: None  # set by the owner of holds

    def await_workers(self, names: list[str]) -> None:
        self._awaited, self._on_record = set(names), len(names)
        self._seconds_left = self._cluster.settings.recovery_wait
        self._strays.lead()
        if not self._cluster.tasks:  # so there may be no recovery to end
            self._failures.absences.restarted({})

    def joined(self, hello: link.Register) -> None:
        settings = self._cluster.settings
        if self._cluster.recovering:
            self.hints += self._missed(hello.recent)  # now, while there is time to spare
        if hello.name in self._awaited:
            # Live workers come back together, so once they stop coming the rest are gone.
            patience = min(settings.worker_timeout, settings.recovery_wait)
            if self._most_are_back:
                patience = max(self._seconds_left, min(patience, LAST_WORKERS_SECONDS))
            self._awaited.remove(hello.name)
            self._seconds_left = patience

    @property
    def _most_are_back(self) -> bool:
        return 2 * len(self._awaited) < self._on_record

    def pass_time(self, seconds: float) -> None:
        self._seconds_left -= seconds

    @property
    def workers_awaited(self) -> int:
        return len(self._awaited)

    def end_if_ready(self) -> None:
        cluster, now = self._cluster, self._cluster.now
        gap, self._looked = now - (self._looked or now), now
        if gap > OWN_STALL_SECONDS and self._stalls < MOST_OWN_STALLS:
            # What clients sent meanwhile is still unread, and some have given up their calls.
            self._stalls += 1
            self._woke = now
            self._clients_due = max(self._clients_due, now + min(gap, STALL_SECONDS))
        self._clients_due = self._clients_due or now
        if self._awaited and self._seconds_left > 0:
            if not self._most_are_back:  # or else clients have had as good a chance to call
                self._clients_due = max(self._clients_due, now)
            return
        settled = now - RESEND_SECONDS
        sessions = cluster.sessions.values()
        back = all(each.connected and max(each.joined, self._woke) < settled for each in sessions)
        if (back or now - self._clients_due >= CLIENT_WAIT_SECONDS) and self._has_noted_absent():
            self._ending, self._ended_at = self._end(), now
            self.advance()

    @property
    def is_ending(self) -> bool:
        """If so, nothing but `advance` may change the records: see `Interlude`."""
        return self._ending is not None

    def advance(self) -> None:
        """All of the slices are of one moment."""
        cluster, ending, self._ending = self._cluster, self._ending, None
        now, cluster.now, self._lifecycle.chores.spent = cluster.now, self._ended_at, 0
        for _ in ending or ():
            self._ending = ending
            break
        cluster.now = now

    def _has_noted_absent(self) -> bool:
        history = self._cluster.history
        if self._awaited and not self._noting:
            self._strays.note_given_up(sorted(self._awaited))
            self._noting = history.taken + 1
        return history.written >= self._noting or history.only_disk_fails

    def _end(self) -> Chore:
        cluster, lifecycle, spend = self._cluster, self._lifecycle, self._lifecycle.chores.spend
        refused, marked, exchanges = self._draws.settle(), list[Task](), list[Task]()
        for tasks in self._pages():
            yield from spend(len(tasks))
            marked += (some := _marked(tasks))
            exchanges += [task for task in some if task.exchange is not None]
        yield from self._learn_missed_checksums(exchanges, refused)
        self._once.recovered()
        self.end_detached()
        cluster.recovering = False
        self._failures.await_any_return()
        for tasks in pieces(marked):
            yield from spend(len(tasks))
            lifecycle.restore(odd := _odd(tasks))
            self._generations.withheld.restore(odd)
            self._forgetting.restarted(tasks)
        yield from self._claims.settle_copies()
        self._keeping.catch_up()
        for unique in pieces(list(cluster.unique.values())):
            yield from spend(len(unique))
            self._keeping.resume_unique(unique)
        failed: list[Result] = []
        for some in pieces(marked):
            yield from spend(len(some))
            tasks = _odd(some)
            self._keeping.resume([task for task in tasks if task.has_effect])
            cluster.weakened |= {task.key: task.result for task in tasks if task.result.literal}
            failed += [result for task in tasks for result in task.results if result.error]
        yield from lifecycle.resume(failed, self._pages())
        needed, is_inherited = dict[int, int](), self._strays.leases.are_any_inherited
        inherited, is_any_away = set[int](), bool(self._failures.absences.away())
        for tasks in self._pages() if is_inherited or is_any_away else ():
            yield from spend(len(tasks))
            if is_any_away:
                results = (task.result for task in tasks)
                needed |= {r.key: r.checksum for r in results if r.checksum and r.refs}
            if is_inherited:
                inherited.update([task.key for task in tasks])
        self._failures.absences.restarted(needed)
        cluster.weaken_replicated()
        self._claims.settle_tasks()
        self._keeping.precedence.forget_reports()
        cluster.inherited = inherited

    def _pages(self) -> Iterator[list[Task]]:
        tasks = self._cluster.tasks.values()
        while page := list(islice(tasks, chores.TASKS_AT_ONCE)):
            yield page

    def resent(self, submit: Submit) -> None:
        """A backup may lack a batch that was sent out, but never acknowledged to its client."""
        if self._strays.leases.are_any_inherited and not self._cluster.recovering:
            self._cluster.inherited.update(Specs(submit).keys)

    def took_resent(self, submit: Submit) -> None:
        for key in Specs(submit).keys[:1]:
            if task := self._cluster.tasks.get(key):
                task.batch.is_new = False

    def tick(self) -> None:
        """A worker that is not back may be running any task, until its lease has run out."""
        if self._cluster.inherited and not self._strays.leases.are_any_inherited:
            self._waits.end_inherited()

    def _missed(self, made: list[link.Made]) -> list[link.Made]:
        """Those whose checksums are not on record. A client may yet resend their tasks."""
        find = self._cluster.tasks.get
        return [each for each in made if not ((task := find(each[0])) and task.result.checksum)]

    def _learn_missed_checksums(self, exchanges: list[Task], refused: set[int]) -> Chore:
        """In the order of keys, so that each is checked against inputs that are already known."""
        running = self._claims.running()  # a later run may have taken an earlier one's file apart
        hints = [each for each in self.hints if each[0] not in running]
        made, self.hints = (yield from self._claims.unrecorded()) + hints, []
        for key, checksum, basis, meaning in sorted(
            made + [(task.key, 0, 0, 0) for task in exchanges], key=itemgetter(0)
        ):
            if (task := self._cluster.tasks.get(key)) is None or key in refused:
                continue
            if task.exchange is None:
                if not self._keeping.precedence.is_result_void(task, checksum):
                    self._generations.learn(task, checksum, basis, meaning)
            else:
                self._generations.learn_exchange(task)


def _marked(tasks: list[Task]) -> list[Task]:
    """Those that have an error or an effect, are held or watched, or are exchanges. Only they have
    a state to restore, and one pass finds them for every step."""
    return [
        task
        for task in tasks
        if (result := task.result).holds or result.refs or result.watched or _is_troubled(task)
    ]


def _odd(tasks: list[Task]) -> list[Task]:
    """All but the plain tasks that have no error or effect, and that only their holds need."""
    return [
        task
        for task in tasks
        if (result := task.result).literal or result.refs != result.holds or _is_troubled(task)
    ]


def _is_troubled(task: Task) -> bool:
    return bool(task.has_effect or task.failure or task.exchange or task.result.cancelled)
