"""Brings every job's account up to date, saves it, and in the end closes and forgets it."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Callable, Generator
from copy import copy
from functools import partial
from itertools import islice, takewhile

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.scheduler.accounts.account import REPORTED, Account, Levels
from slackwater.core.scheduler.accounts.closing import Closing
from slackwater.core.scheduler.accounts.jobs import is_running, job_record, row_name
from slackwater.core.scheduler.accounts.reading import add_up, report_of
from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.job_search import search
from slackwater.core.state.records import Job, Session, Worker
from slackwater.core.state.stored import Shelf, StoredAccount
from slackwater.protocol import questions
from slackwater.protocol.history import FoundJobs, JobRecord
from slackwater.protocol.observing import GroupTime, Spent
from slackwater.protocol.views import Report

REMEMBERED_JOBS = 1_000  # with no tasks left, and as many again that failed
LOST_SECONDS = 3_600.0  # for which a lost worker is shown
# Between looks, for each of these: about 200 times what it adds to the cost of one.
SECONDS_A_JOB, SECONDS_A_RUNNING_JOB, SECONDS_A_WORKER = 2e-5, 2e-3, 2e-5
SECONDS_A_GROUP = 1e-3  # that had time to book
OVERDUE_SECONDS = 1.5 * HEARTBEAT_SECONDS
FIRST_SAVE_SECONDS = 0.5  # by when most small jobs are gone
SAVE_SECONDS, SAVE_SHARE = 1.0, 0.01  # between saves: the longer of these, the latter of its age
SAVES_AT_ONCE = 16
ENTRIES_AT_ONCE = 100  # in accounts, of those that one look has found
TURNED_AT_ONCE = 200
RECALLED_JOBS = 20  # for `status` after a restart: the latest, and as many that failed
STREAM_SECONDS = 30.0  # after a restart, for a client to go on sending a job


class Accounts:
    def __init__(
        self,
        cluster: Cluster,
        quota: Quota,
        held_back: Callable[[Job], int],
        paced_slots: Callable[[], Counter[Session]],
        silence: Callable[[Worker], float],
    ) -> None:
        """`held_back` counts a job's tasks that wait for the cluster to have room, and
        `paced_slots` the slots that are left empty until a session's results have been used."""
        self._cluster = cluster
        self._quota = quota
        self._held_back = held_back
        self._paced_slots = paced_slots
        self._silence = silence
        self._on_silent = Counter[Job]()  # tasks, at the last survey
        self._seceded = Counter[Job]()  # likewise; these want no slot
        self._paused_slots = 0  # likewise
        self._accounts: dict[Job, Account] = {}
        self._running: list[Account] = []  # at the last look
        self._unbooked: dict[int, GroupTime] = {}  # all workers' since then, by group
        self._entries: deque[Callable[[], None]] = deque()  # that the last look has yet to make
        self._read_back: dict[int, StoredAccount] = {}
        self._closing = Closing(cluster)
        self._has_resumed = False
        self._looked = self._next_look = self._next_sweep = 0.0

    @property
    def any_running(self) -> bool:
        """Whether any job was, at the last look."""
        return bool(self._running)

    def spent(self, worker: Worker, spent: Spent) -> None:
        now = self._cluster.now
        for each in spent.groups:
            began, ended = now - each.began, now - each.ended
            if (total := self._unbooked.get(each.group)) is None:
                total = self._unbooked[each.group] = copy(each)
                total.began, total.ended = began, ended
                continue
            if began < total.began:
                total.began = began
            if ended > total.ended:
                total.ended = ended
            total.running += each.running
            total.memory += each.memory
            total.disk += each.disk
            total.copies += each.copies
            total.starting += each.starting

    def tick(self) -> None:
        self._resume()
        if self._cluster.now >= self._next_look and not self._entries:
            self._look()
        self._enter(ENTRIES_AT_ONCE)
        self._closing.tick()
        self.settle()

    def settle(self) -> None:
        """Comes before each write, so that how a job ended is stored along with its tasks' end."""
        cluster = self._cluster
        if cluster.recovering:  # a standby learns how they ended from the leader's records
            while cluster.turned:
                if not (job := cluster.turned.popitem()[0]).live:
                    self._forget(job)
            return
        self._resume()
        for _ in range(min(len(cluster.turned), TURNED_AT_ONCE)):
            account = self.account(job := cluster.turned.popitem(last=False)[0])
            if job.error and not job.error_write:
                job.error_write = self._cluster.history.taken + 1
            if job.finished > job.finished_in_write:
                job.finished_in_write = job.finished
                cluster.history.after_disk(partial(setattr, job, "finished_on_disk", job.finished))
            if job.live:
                self._save(account)
                continue
            self._closing.close(account)
            if account.saved is not None:
                account.saved = None
                self._cluster.history.replace(Shelf.JOB, row_name(job), None)
        if spent := cluster.past.write(cluster.now, self._quota.spare(), cluster.history.replace):
            self._cluster.history.reserve(spent)

    def take_news(self) -> list[tuple[str, JobRecord]]:
        news, self._closing.news = self._closing.news, []
        return news

    def search(
        self, question: questions.History, named: set[str]
    ) -> Generator[None, None, FoundJobs]:
        self._resume()
        self._book()
        cluster, recent = self._cluster, self._closing.recent
        jobs = [job for job in cluster.jobs.values() if job.live or job in cluster.turned]
        jobs += [job for job in recent if not (job.live or job in cluster.turned)]
        describe = partial(job_record, cluster=cluster)
        return search(question, cluster.past, cluster.now, jobs, describe, named)

    def recall(self, id: str) -> None:
        """Brings a job back from the history, if it is only there, so that it has a report."""
        self._resume()
        cluster = self._cluster
        if id not in cluster.jobs and (job := cluster.past.blank_job(id)):
            cluster.jobs[id] = job.session.jobs[job.number] = job
            self.account(job)
            self._closing.told[job] = True

    def survey(self) -> None:
        self._on_silent, self._seceded = Counter(), Counter()
        self._paused_slots = 0
        for each in self._cluster.workers.values() if self._running else ():
            self._paused_slots += each.slots if each.health.paused else 0
            if each.assigned and self._silence(each) > OVERDUE_SECONDS:
                self._on_silent.update(task.group.job for task in each.assigned.values())
            if each.seceded:
                self._seceded.update(task.group.job for task in each.seceded.values())

    def cycle(self) -> None:
        cluster = self._cluster
        long_ago = cluster.now - LOST_SECONDS
        for worker in list(takewhile(lambda each: each.time < long_ago, cluster.lost.values())):
            del cluster.lost[worker.name]
        self._restore()  # for the time being, while the cluster recovers
        if cluster.recovering or self._read_back or cluster.now < self._next_sweep:
            return
        self._next_sweep = cluster.now + 5 * SECONDS_A_JOB * len(cluster.jobs)
        self._save_some()
        self._forget_old_jobs()

    def _forget_old_jobs(self) -> None:
        cluster = self._cluster
        if len(cluster.jobs) > REMEMBERED_JOBS:
            over = [job for job in cluster.jobs.values() if not (job.live or job in cluster.turned)]
            for failed in (False, True):
                for job in [job for job in over if bool(job.error) == failed][:-REMEMBERED_JOBS]:
                    self._forget(job)

    def read_back(self, name: int, stored: StoredAccount | None) -> None:
        """Takes a row of the journal. It counts once this scheduler leads."""
        if stored is None:
            self._read_back.pop(name, None)
        else:
            self._read_back[name] = stored

    def report(self, job: Job) -> Report:
        self._book()
        return report_of(self.account(job), self._cluster)

    def account(self, job: Job) -> Account:
        """A job that has a record already, as one of calls may after a restart, goes on from it."""
        if (account := self._accounts.get(job)) is None:
            account, name = self._accounts.setdefault(job, Account(job)), row_name(job)
            kept = self._cluster.past.job(name)
            if kept and kept.record.user == job.session.user and name not in self._read_back:
                stored, ended = kept.unpacked(), job.ended
                job.received += stored.received
                job.finished += stored.finished
                account.restore(stored, self._cluster.now)
                job.ended, account.saved = max(job.ended, ended), None
        return account

    def _resume(self) -> None:
        """Once, when recovery is over."""
        if self._has_resumed:
            return
        self._has_resumed, cluster = True, self._cluster
        self._restore()  # again, since recovery has made its jobs end anew
        for name, stored in self._read_back.items():
            if (job := cluster.jobs.get(stored.job)) is None:
                self._cluster.history.replace(Shelf.JOB, name, None)
            elif not stored.running:
                self._closing.told[job] = True
        self._read_back.clear()
        for id in cluster.past.latest(RECALLED_JOBS):
            self.recall(id)

    def _look(self) -> None:
        """What it finds is taken to have held since the last look."""
        cluster = self._cluster
        now, slots, since = cluster.now, cluster.slots, self._looked or cluster.started
        running = [job for job in cluster.jobs.values() if job.live and is_running(job)]
        told = self._closing.told
        for job in [job for job in cluster.jobs.values() if job.active or not told.get(job)]:
            self.account(job)
            self._closing.look(job)
        ready = {job: max(job.runnable - self._seceded.get(job, 0), 0) for job in running}
        wants = {job: min(count + self._held_back(job), slots) for job, count in ready.items()}
        demand, paced = sum(wants.values()), self._paced_slots()
        for account in self._running:
            if account.job not in wants:
                account.set_levels(None, now)
        self._running = list(map(self.account, running))
        for account, (job, wanted) in zip(self._running, wants.items(), strict=True):
            held_back = wanted - min(ready[job], slots) + paced.get(job.session, 0)
            # It may wait for any paused slot, though it is charged only its share of each below.
            held_back += min(
                wanted, round(self._paused_slots * (1 - wanted / max(demand, slots, 1)))
            )
            contested = max(min(wanted, demand - slots), 0)
            streaming = slots - wanted if job.received < job.declared else 0
            silent = self._on_silent.get(job, 0)
            levels = Levels(slots, wanted, held_back, silent, contested, streaming)
            if account.levels is None:
                account.set_levels(levels, since)
            elif levels != account.levels:
                self._entries.append(partial(account.set_levels, levels, since))
            if not job.active and job.started <= cluster.started < now - STREAM_SECONDS:
                unseen = job.declared - job.received  # they came and went after its last save
                job.received, job.finished = job.received + unseen, job.finished + unseen
        if (paused := self._unbooked.pop(0, None)) is not None:
            self._count(paused)
            for job, wanted in wants.items():
                self._accounts[job].charge(paused, wanted / max(demand, slots, 1))
        booked = len(self._unbooked)
        self._take_unbooked()
        self._looked = now
        self._next_look = now + (
            SECONDS_A_JOB * len(cluster.jobs)
            + SECONDS_A_RUNNING_JOB * len(running)
            + SECONDS_A_GROUP * booked
            + SECONDS_A_WORKER * len(cluster.workers)
        )

    def _book(self) -> None:
        self._take_unbooked()
        self._enter(len(self._entries))

    def _take_unbooked(self) -> None:
        for number in [number for number in self._unbooked if number]:
            self._entries.append(partial(self._charge, number, self._unbooked.pop(number)))

    def _enter(self, most: int) -> None:
        for _ in range(min(most, len(self._entries))):
            self._entries.popleft()()

    def _charge(self, number: int, spent: GroupTime) -> None:
        self._count(spent)
        if (group := self._cluster.groups.get(number)) is not None:
            self.account(group.job).charge(spent)
            add_up(group.report.slot_time, spent, REPORTED)

    def _count(self, spent: GroupTime) -> None:
        totals = self._cluster.totals
        totals.slot_seconds_running += spent.running
        totals.slot_seconds_memory += spent.memory
        totals.slot_seconds_disk += spent.disk
        totals.slot_seconds_copies += spent.copies

    def _save_some(self) -> None:
        """A job's account is in the journal only while its tasks are."""
        now, due = self._cluster.now, []
        for job, account in self._accounts.items():
            if job.live and (account.changed or account.levels) and now >= _next_save(account):
                due.append(account)
        for account in islice(sorted(due, key=_next_save), SAVES_AT_ONCE):
            self._save(account)

    def _save(self, account: Account) -> None:
        now = self._cluster.now
        self._cluster.history.replace(Shelf.JOB, row_name(account.job), account.stored(now))
        account.changed, account.saved = False, now

    def _restore(self) -> None:
        for stored in self._read_back.values():
            if job := self._cluster.jobs.get(stored.job):
                self.account(job).restore(stored, self._cluster.started)
                self._cluster.groups.update((each.number, each) for each in job.groups.values())

    def _forget(self, job: Job) -> None:
        self._closing.forget(job)
        del self._cluster.jobs[job.id], job.session.jobs[job.number]
        self._accounts.pop(job, None)
        for group in job.groups.values():
            self._cluster.groups.pop(group.number, None)
        job.groups.clear()  # a cycle, and a scheduler with many tasks collects none


def _next_save(account: Account) -> float:
    job, saved = account.job, account.saved
    if saved is None:
        return job.started + FIRST_SAVE_SECONDS
    if account.levels is None:
        return saved
    return saved + max(SAVE_SECONDS, SAVE_SHARE * (saved - job.started))
