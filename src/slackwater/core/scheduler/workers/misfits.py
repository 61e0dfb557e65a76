"""Finds the workers on which tasks fail that succeed elsewhere, as one without a mount does."""

from __future__ import annotations

from collections import Counter
from dataclasses import dataclass, field
from itertools import islice
from math import inf

from slackwater.core.replicas.tuning import ONE_LOSS_SECONDS
from slackwater.core.scheduler.base.tuning import MOST_DOUBLINGS, SHUN_SECONDS
from slackwater.core.scheduler.placement.constraints import avoids, candidates, eligible, tied_to
from slackwater.core.scheduler.placement.rooms import survey_rooms
from slackwater.core.scheduler.workers.membership import Membership
from slackwater.core.scheduler.workers.verdicts import Verdicts
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import FORGOTTEN, Group, Task, Worker
from slackwater.core.state.speeds import MOST_NAMED
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.tasks import Leave
from slackwater.protocol.workers import Unanswered

CHOICES = 8  # workers among which a failed task's next try is placed
MOST_FOLLOWED = 4_096  # failed tasks that are followed to their next try; the latest
LEAST_PROVEN = 4  # tasks that failed on a worker and then succeeded elsewhere
LEAST_UNTRIED = 64  # or that were not tried again: more than a run of neighbours with bad input
REMEMBERED_SECONDS = 600.0  # after a worker's latest failure
MOST_REROUTES = 3  # of a task that can't reach its store, which may be down for all
RAISING_SECONDS = 1.0  # from its last try until that is heard of
MOST_STOPS = 2  # of one that is still trying to
MOST_FAILING = 0.4  # of the other machines; if tasks fail on more, the fault is the tasks'
UNANSWERED = "its connection got no answer on that machine"


@dataclass(slots=True)
class _Record:
    """The failures on one worker of one user's tasks of one name, in any of their jobs."""

    group: Group  # the latest, with its error and time
    error: str = ""
    at: float = 0.0
    failed: int = 0
    proven: int = 0  # of those, that have since succeeded elsewhere
    excused: int = 0  # of those, when it was last judged


@dataclass(slots=True)
class _Tries:
    workers: list[Worker] = field(default_factory=list)  # where it failed
    steered: list[str] | None = None
    least_cap: int = 0
    until: float = inf  # after a loss. The others may be busy for long, and its machine well again


class Misfits:
    """A failed task's next try goes to the machines where it has failed least. A worker that has
    only failed a group's tasks, which the other machines run, is avoided by that user's tasks.
    It may only lack what that user needs, so it takes a second user to have it shunned by all."""

    def __init__(self, cluster: Cluster, membership: Membership, verdicts: Verdicts) -> None:
        self._machines = verdicts
        self._cluster = cluster
        self._membership = membership
        self._tries: dict[Task, _Tries] = {}
        self._records: dict[tuple[str, str], dict[Worker, _Record]] = {}
        self._verdicts: dict[tuple[Worker, str], tuple[int, float]] = {}  # how many, and until when
        self._losses: dict[str, tuple[float, float]] = {}  # a machine's first and latest, of tasks
        self._cut_off: dict[Task, set[str]] = {}  # the machines where it could not reach its store
        self._doubted: dict[str, tuple[float, int]] = {}  # since when, and which run
        self._unanswered_at: dict[str, float] = {}  # by machine
        self._turn = 0

    def failed(self, task: Task, worker: Worker, failure: Failure) -> None:
        """It raised or crashed, and may be tried again, by its `retries` or by its user."""
        if task.in_gang or len(self._cluster.workers) < 2 or not self._steer(task, worker):
            return
        records = self._records.setdefault(_kind(task), {})
        record = records.setdefault(worker, _Record(task.group))
        record.group, record.at = task.group, self._cluster.now
        record.error = failure.text.partition("\n")[0][:200]
        record.failed += 1

    def reroutes(self, task: Task, worker: Worker, failure: Failure) -> bool:
        """It could not reach its store. Whether it is to be tried on a machine that still may."""
        tried = self._note_cut_off(task, worker)
        if task.is_once or task.in_gang or len(tried) > MOST_REROUTES:
            return False
        others = (each for each in candidates(self._cluster, task) if each.host not in tried)
        if not any(each.worth_waiting_for for each in others):
            return False
        self.failed(task, worker, failure)
        steered = self._cluster.find_workers(self._cluster.steered.get(task.key, []))
        return any(each.host not in tried for each in steered)

    def unanswered(self, worker: Worker, news: Unanswered) -> None:
        """They start again on another machine, unless many machines get no answer."""
        cluster, lately = self._cluster, self._cluster.now - SHUN_SECONDS
        self._unanswered_at = {host: at for host, at in self._unanswered_at.items() if at > lately}
        self._unanswered_at[worker.host] = cluster.now
        are_few = len(self._unanswered_at) <= max(self._machines.most_sick, 1)
        for task in filter(None, map(worker.task, news.keys + news.storing)):
            is_new = worker.host not in self._cut_off.get(task, ())
            may_stop = is_new and (task.is_writer or task.key in news.keys)
            tried = self._note_cut_off(task, worker)
            if not (may_stop and are_few and len(tried) <= MOST_STOPS) or task.reserves:
                continue
            if not self.reroutes(task, worker, Failure(Cause.RAISED, UNANSWERED)):
                continue
            if task.is_writer:  # which may start again, as when its worker is lost
                cluster.recall(worker, [task.key], stop=True)
            else:
                cluster.tell(worker, Leave([worker.runs[task.key].number], UNANSWERED))

    def _note_cut_off(self, task: Task, worker: Worker) -> set[str]:
        """A server may have been down for all, and have come back. So a machine is charged only
        for a task that it began after another machine had got through."""
        tried, now = self._cut_off.setdefault(task, set()), self._cluster.now
        since, last_run = self._doubted.get(worker.host, (inf, 0))
        run = worker.runs.get(task.key)  # which is gone if it has raised, just after a last try
        is_later = run.number > last_run if run else now > since + RAISING_SECONDS
        if worker.host not in tried and since < now and is_later:
            self._machines.cut_off(worker.host)
        tried.add(worker.host)
        return tried

    def _doubt_cut_off(self) -> None:
        """The machines whose tasks have succeeded on one that had no such trouble."""
        cluster, lately = self._cluster, self._cluster.now - SHUN_SECONDS
        self._doubted = {host: each for host, each in self._doubted.items() if each[0] > lately}
        ended = [task for task in self._cut_off if not task.active]
        hosts = {w.process: w.host for w in self._cluster.workers.values()} if ended else {}
        for task in ended:
            tried = self._cut_off.pop(task)
            if task.made and not task.failure and hosts.get(task.sent_to or 0) not in tried:
                for host in tried:
                    self._doubted.setdefault(host, (cluster.now, cluster.last_run))

    def lost(self, worker: Worker, tasks: list[Task]) -> None:
        """Their worker has gone. If its machine has lost tasks before, they start again on others.
        One that keeps coming back is always the emptiest, and would get them again."""
        now, losses = self._cluster.now, self._losses
        first, latest = losses.pop(worker.host, (now, now))
        first = now if latest < now - REMEMBERED_SECONDS else first
        losses[worker.host] = first, now
        if len(losses) > MOST_FOLLOWED:
            del losses[next(iter(losses))]
        for task in tasks if first < now - ONE_LOSS_SECONDS else ():
            if not (task.in_gang or task.is_once) and self._steer(task, worker):
                self._tries[task].until = now + SHUN_SECONDS

    def _steer(self, task: Task, worker: Worker) -> bool:
        """Away from where it has just ended badly, if it may run anywhere else."""
        tries = self._tries.get(task) or _Tries()
        tries.workers.append(worker)
        tries.until = inf
        if self._cluster.steered.get(task.key) is not tries.steered:  # for want of memory
            tries.least_cap = worker.memory_limit
        if not (others := self._elsewhere(task, tries)):
            return False
        self._tries[task] = tries
        tries.steered = self._cluster.steered[task.key] = others
        if len(self._tries) > MOST_FOLLOWED:
            self._forget(next(iter(self._tries)))
        return True

    def retried(self, task: Task) -> None:
        """By its user."""
        if (tries := self._tries.get(task)) and (others := self._elsewhere(task, tries)):
            tries.steered = self._cluster.steered[task.key] = others

    def tick(self) -> None:
        survey_rooms(self._cluster)
        self._doubt_cut_off()
        for task, tries in list(self._tries.items()):
            # A task that is forgotten keeps its marks, so even a brief result counts.
            if task.made and not (task.active or task.failure):
                for worker in set(tries.workers):
                    record = self._records.get(_kind(task), {}).get(worker)
                    if record is not None and worker.process != task.sent_to:
                        record.proven += 1
            elif task.state != FORGOTTEN:
                is_over = not task.active or tries.until < self._cluster.now
                if tries.steered and is_over:  # every task pays while any is steered
                    self._unsteer(task, tries)
                continue
            self._forget(task)
        for kind, records in list(self._records.items()):
            self._judge(records)
            if not records:
                del self._records[kind]
        if self._verdicts:
            self._end_avoiding()

    def _end_avoiding(self) -> None:
        cluster, avoided = self._cluster, self._cluster.avoided
        for worker, user in [(worker, user) for worker, users in avoided.items() for user in users]:
            alike = (w for w in cluster.workers.values() if w.environment is worker.environment)
            others = (each for each in alike if each.worth_waiting_for)
            is_needed = all(user in avoided.get(each, ()) for each in others)
            if is_needed or not worker.alive or self._verdicts[worker, user][1] < cluster.now:
                del avoided[worker][user]
                self._membership.review(worker)
        cluster.avoided = {worker: users for worker, users in avoided.items() if users}
        self._verdicts = {key: each for key, each in self._verdicts.items() if key[0].alive}

    def _forget(self, task: Task) -> None:
        self._unsteer(task, self._tries.pop(task))

    def _unsteer(self, task: Task, tries: _Tries) -> None:
        if tries.steered and self._cluster.steered.get(task.key) is tries.steered:
            del self._cluster.steered[task.key]
        tries.steered = None

    def _elsewhere(self, task: Task, tries: _Tries) -> list[str]:
        failed_on = [each.name for each in tries.workers]  # which a restarted worker keeps
        cluster, hosts = self._cluster, Counter(each.host for each in tries.workers)
        pool = cluster.find_workers(tied_to(task)) or list(cluster.workers.values())
        turn = self._turn = (self._turn + CHOICES) % max(len(pool), 1)
        best: dict[tuple[int, int, bool], list[str]] = {}
        for each in pool[turn:] + pool[:turn]:
            is_other = each.worth_waiting_for and each.name != failed_on[-1]
            if is_other and each.memory_limit >= tries.least_cap and eligible(cluster, task, each):
                rank = hosts[each.host], failed_on.count(each.name), avoids(cluster, task, each)
                best.setdefault(rank, []).append(each.name)
                if not any(rank) and len(best[rank]) == CHOICES:
                    break
        return best[min(best)][:CHOICES] if best else []

    def _judge(self, records: dict[Worker, _Record]) -> None:
        for worker, record in list(records.items()):
            is_known = worker.times_shunned or (worker, record.group.session.user) in self._verdicts
            least = LEAST_PROVEN if is_known or worker in self._cluster.avoided else LEAST_UNTRIED
            others_succeed = record.group.report.runs > 1
            if not worker.alive or record.at < self._cluster.now - REMEMBERED_SECONDS:
                del records[worker]
            elif record.proven >= LEAST_PROVEN or (
                others_succeed and record.failed >= record.excused + least
            ):
                record.proven, record.excused = 0, record.failed
                if self._stands_out(worker, records) and not _has_lately_made(worker, record.group):
                    self._avoid(worker, records.pop(worker))

    def _stands_out(self, worker: Worker, records: dict[Worker, _Record]) -> bool:
        cluster, least = self._cluster, records[worker].failed / LEAST_PROVEN
        alike = [each for each, record in records.items() if record.failed >= least]
        if len(cluster.hosts) > 1:
            return len({each.host for each in alike}) - 1 <= MOST_FAILING * (len(cluster.hosts) - 1)
        return len(alike) - 1 <= MOST_FAILING * (len(cluster.workers) - 1)

    def _avoid(self, worker: Worker, record: _Record) -> None:
        cluster, group, user = self._cluster, record.group, record.group.session.user
        reason = f"{group.report.name} tasks fail there that succeed elsewhere ({record.error})"
        if user not in (users := cluster.avoided.setdefault(worker, {})):
            times = min(self._verdicts.get((worker, user), (0,))[0], MOST_DOUBLINGS)
            self._verdicts[worker, user] = times + 1, cluster.now + SHUN_SECONDS * 2**times
            users[user] = f"for {user}, as {reason}"
            cluster.note("pause", None, worker, users[user])
            sent = worker.assigned.values()
            cluster.recall(worker, [each.key for each in sent if avoids(cluster, each, worker)])
            if len(users) > 1:
                self._membership.shun(worker, reason)
        if len(named := group.job.slowed_by) < MOST_NAMED:
            named[worker.host] = f"{worker.name} on {worker.host}: {reason}"


def _has_lately_made(worker: Worker, group: Group) -> bool:
    latest = islice(reversed(worker.held.values()), LEAST_UNTRIED)
    return any(each.group is group and each.task.sent_to == worker.process for each in latest)


def _kind(task: Task) -> tuple[str, str]:
    return task.group.session.user, task.group.report.name
