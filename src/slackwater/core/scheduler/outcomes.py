"""Acts on what workers report of tasks and copies."""

from __future__ import annotations

from itertools import islice

from msgspec.structs import replace

from slackwater.config.limits import STALL_SECONDS
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.manager import Manager
from slackwater.core.replicas.transfers import SCHEDULER, Transfers
from slackwater.core.scheduler.history import History
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.membership import Membership
from slackwater.core.scheduler.placement import Placement
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import DONE, RUNNING, WAITING, Group, Task, Worker
from slackwater.protocol import workers as link
from slackwater.protocol.base import Cause, Failure
from slackwater.protocol.clients import Options

UNREACHABLE_SECONDS = 12.0  # of failed relays from a live worker, before its copy is called lost
MOST_SHUNS = 4  # of a worker, before a result that only it may make is given up
MOST_REFUSERS = 64  # workers that must lack room for a task before the rest are assumed to


class Outcomes:
    def __init__(
        self,
        cluster: Cluster,
        history: History,
        lifecycle: Lifecycle,
        placement: Placement,
        membership: Membership,
        transfers: Transfers,
        arbiter: Arbiter,
        manager: Manager,
    ) -> None:
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._placement = placement
        self._membership = membership
        self._transfers = transfers
        self._arbiter = arbiter
        self._changed = manager.changed
        self._recent = history.recent
        self._roomless: dict[Group, tuple[float, float]] = {}  # first and latest wait for room
        self._unreachable: dict[tuple[Worker, int], tuple[float, float]] = {}  # first, latest
        self._unfetched: dict[tuple[Worker, int], float] = {}  # since when even relays have failed
        self._holders_suspect_until = cluster.now
        self._full_for = 0.0
        self._refusals: dict[Group, tuple[float, set[str]]] = {}  # since when, and by whom

    def done(self, worker: Worker, done: link.Done) -> None:
        cluster, task = self._cluster, worker.assigned.get(done.key)
        if task is None:
            # Its worker was thought lost, or was told to stop. The result may still be of use.
            if stale := worker.held.get(done.key):
                self._replaced(worker, stale, done)
            held = link.Held(done.key, done.copy, done.size, done.checksum, done.basis, False)
            self._membership.claim(worker, held)
            return
        self._placement.unassign(task, worker)
        for following in worker.assigned.values():
            worker.due = cluster.now + following.group.seconds
            break
        if not self._lifecycle.made_from_current_inputs(task, done.basis):
            cluster.discard(worker, done.key, done.copy)
            self._placement.requeue(task)
            return
        group = task.group
        group.learn(done.seconds, done.size)
        if self._roomless or self._refusals:
            self._roomless.pop(group, None)
            self._refusals.pop(group, None)
        if done.scratch or done.writes_inputs:
            group.scratch = max(group.scratch, done.scratch)
            group.writes_inputs |= done.writes_inputs
        group.report.tasks += task.steps
        group.report.seconds += done.seconds
        cluster.totals.tasks_finished += task.steps
        if task.checksum:
            group.report.recomputed += task.steps
            cluster.totals.tasks_recomputed += task.steps
        self._lifecycle.finish(task, worker, done.copy, done.size, done.checksum)
        if task.state == DONE:
            task.data = done.data
            self._recent.append((done.key, done.checksum, done.basis))
            self._changed.append(task)

    def erred(self, worker: Worker, erred: link.Erred) -> None:
        task, failure = worker.assigned.get(erred.key), erred.failure
        if task is None:
            return
        self._placement.unassign(task, worker)
        if self._may_retry(task, worker, failure):
            self._placement.requeue(task)
        else:
            self._lifecycle.fail(task, failure)

    def locate(self, worker: Worker, locate: link.Locate) -> None:
        """A worker that can't fetch even from the scheduler is told to give up, and is shunned."""
        cluster, key = self._cluster, locate.key
        if locate.failed == SCHEDULER and cluster.now >= self._holders_suspect_until:
            since = self._unfetched.setdefault((worker, key), cluster.now)
            if cluster.now - since >= UNREACHABLE_SECONDS:
                self._transfers.end(worker, key)
                cluster.tell(worker, link.Source(key, None))
                if not worker.shunned:
                    self._membership.shun(worker)
                return
        self._transfers.locate(worker, key, locate.checksum, locate.failed)

    def fetched(self, worker: Worker, fetched: link.Fetched) -> None:
        cluster, key = self._cluster, fetched.key
        task, size = cluster.tasks.get(key), fetched.size
        if task is not None and key in worker.incoming:
            cluster.totals.bytes_copied += size
            task.group.report.bytes_copied += size
            if key in worker.dropped:
                cluster.totals.bytes_refetched += size
            if key not in worker.asked:
                cluster.note("add", task, worker, "a task there takes it")
        held = link.Held(key, fetched.copy, size, fetched.checksum, -1, False)
        self._membership.claim(worker, held)
        self.fetch_ended(worker, key)

    def fetch_ended(self, worker: Worker, key: int) -> None:
        self._transfers.end(worker, key)
        self._arbiter.answered(worker, key)

    def spilled(self, worker: Worker, spilled: link.Spilled) -> None:
        cluster = self._cluster
        for task in filter(None, map(worker.held.get, spilled.keys)):
            cluster.spilled(task, worker, True)
            task.group.report.bytes_spilled += task.size
            cluster.note("spill", task, worker, "memory was short, and it was needed least soon")
        for task in filter(None, map(worker.held.get, spilled.loaded)):
            cluster.spilled(task, worker, False)

    def damaged(self, worker: Worker, damaged: link.Damaged) -> None:
        self._membership.unclaim(worker, damaged.key)
        task = worker.held.get(damaged.key)
        if task is not None and task.holders and task.holders[worker] == damaged.copy:
            self._lose(task, worker, "its copy on disk was damaged")

    def unreachable(self, worker: Worker, key: int) -> None:
        """The scheduler could not read a copy from a worker that is otherwise alive."""
        # One such holder fails a fetcher's whole request, so meanwhile no fetcher is blamed.
        self._holders_suspect_until = self._cluster.now + STALL_SECONDS
        self._unfetched.clear()
        if task := worker.held.get(key):
            now = self._cluster.now
            first, _ = self._unreachable.get((worker, key), (now, now))
            self._unreachable[worker, key] = first, now
            if now - first >= UNREACHABLE_SECONDS:
                del self._unreachable[worker, key]
                if worker.times_shunned >= MOST_SHUNS and self._is_tied_to_unreadable(task):
                    text = f"is tied to {worker.name}, and nobody can read results from there"
                    self._lifecycle.fail(task, Failure(Cause.LOST, text))
                    return
                # One copy may have been unlucky. After a second, the worker is as good as cut off.
                for lost in list(worker.held.values()) if worker.shunned else [task]:
                    self._lose(lost, worker, "its copy could not be reached")
                if not worker.shunned:
                    self._membership.shun(worker)

    def tick(self, elapsed: float) -> None:
        """Fails the largest user's work once the whole cluster has been out of room for long."""
        cluster = self._cluster
        lately = cluster.now - cluster.settings.full_timeout
        self._roomless = {group: at for group, at in self._roomless.items() if at[1] > lately}
        self._refusals = {group: each for group, each in self._refusals.items() if group.active}
        recently = cluster.now - UNREACHABLE_SECONDS - STALL_SECONDS
        self._unreachable = {k: t for k, t in self._unreachable.items() if t[1] > recently}
        self._unfetched = {(w, k): at for (w, k), at in self._unfetched.items() if k in w.incoming}
        workers = cluster.workers.values()
        full = workers and all(w.health.out_of_room and not w.assigned for w in workers)
        self._full_for = self._full_for + elapsed if full else 0.0
        tied = self._placement.tied()
        stuck = [task for task, to in tied if to and all(w.health.out_of_room for w in to)]
        if self._full_for > cluster.settings.full_timeout:
            self._full_for = cluster.settings.full_timeout - 2
            ready = [task for task in cluster.tasks.values() if WAITING < task.state <= RUNNING]
            jobs = dict.fromkeys(task.group.job for task in ready)
            largest = max(jobs, key=lambda job: job.held, default=None)
            reason = f"every worker is out of room: {next(iter(workers)).health.paused}"
            for task in ready:
                if task.group.job is largest:
                    self._lifecycle.fail(task, Failure(Cause.NO_ROOM, reason))
        for task in stuck:
            if self._roomless_for_long(task):
                reason = "every worker that it may run on is out of room"
                self._lifecycle.fail(task, Failure(Cause.NO_ROOM, reason))

    def _is_tied_to_unreadable(self, task: Task) -> bool:
        options = task.options
        if options is None or not options.workers or options.allow_other_workers:
            return False
        sources = [*self._cluster.find_workers(options.workers), *(task.holders or ())]
        return all(each.times_shunned for each in sources)

    def _roomless_for_long(self, task: Task) -> bool:
        """Tasks of one group share a clock, so that they don't each wait their turn to fail."""
        now = self._cluster.now
        first, _ = self._roomless.get(task.group, (now, now))
        self._roomless[task.group] = first, now
        return now - first > self._cluster.settings.full_timeout

    def _may_retry(self, task: Task, worker: Worker, failure: Failure) -> bool:
        cluster, options = self._cluster, task.options or Options()
        strict = options.workers and not options.allow_other_workers
        pool = cluster.find_workers(options.workers) if strict else cluster.workers.values()
        if failure.cause is Cause.NO_ROOM:
            first, refusers = self._refusals.setdefault(task.group, (cluster.now, set()))
            refusers.add(worker.name)
            if not strict and (others := self._untried(worker, refusers)):
                task.options = replace(options, workers=others, allow_other_workers=True)
                return True
            return cluster.now - first <= cluster.settings.full_timeout
        if failure.cause is Cause.MEMORY:
            usable = (each for each in pool if not (each.retiring or each.health.out_of_room))
            larger = [each.name for each in usable if each.memory_limit > worker.memory_limit]
            task.options = replace(options, workers=larger, allow_other_workers=not strict)
            return bool(larger)
        task.options = replace(options, retries=options.retries - 1)
        return options.retries > 0

    def _untried(self, worker: Worker, refusers: set[str]) -> list[str]:
        """Workers that may have the room that this one lacks, however busy they are."""
        others = (
            each.name
            for each in self._cluster.workers.values()
            if each.worth_waiting_for
            and each.name not in refusers
            and each.memory_limit >= worker.memory_limit
        )
        return list(islice(others, max(MOST_REFUSERS - len(refusers), 0)))

    def _replaced(self, worker: Worker, task: Task, done: link.Done) -> None:
        if task.checksum != done.checksum:
            self._lose(task, worker, "its copy was replaced by a later run")

    def _lose(self, task: Task, worker: Worker, reason: str) -> None:
        self._transfers.lost(task, worker)
        self._lifecycle.lose(task, worker, reason)
