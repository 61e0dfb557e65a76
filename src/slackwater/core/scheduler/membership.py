"""Workers joining, pausing, falling silent and leaving, and recovery after a restart."""

from __future__ import annotations

from collections import deque

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.replicas.arbiter import Arbiter
from slackwater.core.replicas.transfers import Transfers
from slackwater.core.scheduler.history import History, Shelf
from slackwater.core.scheduler.lifecycle import Lifecycle
from slackwater.core.scheduler.placement import Placement
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import DONE, IDLE, QUEUED, WAITING, Worker
from slackwater.protocol import workers as link

REMEMBERED_PROCESSES = 10_000
RESEND_SECONDS = 0.1
CLIENT_WAIT_SECONDS = 1.0
SHUN_SECONDS = 30.0  # twice as long each time, so that a job finishes whatever its length
MOST_DOUBLINGS = 12
SHUN_REASON = "results can't be copied from it, or to it"


class Membership:
    def __init__(
        self,
        cluster: Cluster,
        history: History,
        lifecycle: Lifecycle,
        placement: Placement,
        transfers: Transfers,
        arbiter: Arbiter,
    ) -> None:
        self._cluster = cluster
        self._history = history
        self._lifecycle = lifecycle
        self._placement = placement
        self._transfers = transfers
        self._arbiter = arbiter
        # Silence is timed on a clock that runs only while the scheduler hears from someone,
        # so its own stall, or its own broken cable, evicts no one.
        self.listening = 0.0
        self.heard_any = False
        self._quiet = 0.0
        self._workers_back: float | None = None
        self._awaited: set[str] = set()
        self._recovery_left = 0.0
        self._claims: list[tuple[Worker, link.Held]] = []
        self.hints: list[link.Made] = []  # results that the journal may have missed
        self._running: dict[Worker, list[int]] = {}
        self._roster_changed = False
        self._attentive_at = self._patient_until = cluster.now
        self._expected_back: dict[Worker, float] = {}  # until when
        self._shunned: dict[Worker, float] = {}  # until when
        self._dismissed: deque[int] = deque(maxlen=REMEMBERED_PROCESSES)  # told to retire
        self._counted: dict[int, link.Health] = {}  # by process, across its incarnations

    def await_workers(self, names: list[str]) -> None:
        self._awaited = set(names)
        self._recovery_left = self._cluster.settings.recovery_wait

    def unclaim(self, worker: Worker, key: int) -> None:
        self._claims = [(w, held) for w, held in self._claims if w is not worker or held.key != key]

    def hear(self, worker: Worker) -> None:
        worker.heard, self.heard_any = self.listening, True

    def overhear(self, worker: Worker, messages: list[link.FromWorker]) -> None:
        """A task that ends during recovery must not be adopted as running afterwards."""
        ended = {each.key for each in messages if isinstance(each, link.Done | link.Erred)}
        ended.update(*(each.keys for each in messages if isinstance(each, link.Returned)))
        self._running[worker] = [key for key in self._running[worker] if key not in ended]

    def join(self, hello: link.Register) -> Worker:
        cluster = self._cluster
        rivals = cluster.workers.get(hello.name), cluster.addresses.get(hello.address)
        former = list(dict.fromkeys(filter(None, rivals)))
        for rival in former:
            self._vacate(rival)
        host = hello.address.rpartition(":")[0].strip("[]")
        worker = Worker(
            hello.name,
            hello.address,
            host,
            hello.process,
            hello.slots,
            hello.memory_limit,
            hello.versions,
            hello.health,
            self.listening,
            open=False,
        )
        cluster.workers[worker.name] = cluster.addresses[worker.address] = worker
        cluster.hosts[host] += 1
        cluster.slots += worker.slots
        if cluster.recovering:
            self.hints += hello.recent
        if worker.name in self._awaited:
            # Live workers come back together, so once they stop coming the rest are gone.
            self._awaited.remove(worker.name)
            self._recovery_left = min(
                cluster.settings.worker_timeout, cluster.settings.recovery_wait
            )
        if cluster.hosts[host] == 1 and len(cluster.hosts) == 2:
            cluster.weakened.update((key, cluster.tasks[key]) for key in cluster.requested_copies)
        self._roster_changed = True
        # The new inventory goes on record first, so that nothing it has is called lost.
        for held in sorted(hello.inventory, key=lambda each: each.key):
            self.claim(worker, held)
        for rival in former:
            self._forget(rival, "it reconnected without it")
        self._running[worker] = hello.running
        if not cluster.recovering:
            self._adopt_running()
        if worker.process in self._dismissed:
            self.retire(worker, "it was retiring when its link broke")
        self.health(worker, hello.health)
        return worker

    def claim(self, worker: Worker, held: link.Held, needs_known: bool = True) -> None:
        """Puts a reported copy on record if it is needed and of the current generation."""
        cluster = self._cluster
        task = cluster.tasks.get(held.key)
        if cluster.recovering:
            self._claims.append((worker, held))
            return
        if task is None or task.state > DONE or (task.state == IDLE and needs_known):
            valid = False
        elif task.checksum:
            valid = task.checksum == held.checksum
        else:
            valid = self._lifecycle.made_from_current_inputs(task, held.basis)
        if task is None or not valid:
            cluster.discard(worker, held.key, held.copy)
            return
        if task.state == DONE:
            cluster.record(task, worker, held.copy)
            self._transfers.gained(task, worker)
            if not task.refs:
                self._lifecycle.unneeded.append(task)
        else:
            self._lifecycle.finish(task, worker, held.copy, held.size, held.checksum)
        if held.on_disk:
            cluster.spilled(task, worker, True)

    def health(self, worker: Worker, health: link.Health) -> None:
        cluster, totals = self._cluster, self._cluster.totals
        before = self._counted.pop(worker.process, health)
        totals.bytes_spilled += health.spilled - before.spilled
        totals.bytes_read_back += health.read_back - before.read_back
        totals.paused_seconds += health.paused_seconds - before.paused_seconds
        self._counted[worker.process] = health
        if len(self._counted) > REMEMBERED_PROCESSES:
            del self._counted[next(iter(self._counted))]
        if health.paused != worker.health.paused:
            action = "pause" if health.paused else "resume"
            cluster.note(action, None, worker, health.paused or "it has room again")
        worker.health = health
        if health.draining and not worker.retiring:
            self.retire(worker, "it was told to stop")
        self.reconsider(worker)

    def retire(self, worker: Worker, reason: str) -> None:
        worker.retiring = True
        if worker.process not in self._dismissed:
            self._dismissed.append(worker.process)
        self._cluster.retiring[worker] = None
        self._cluster.note("retire", None, worker, reason)
        self._cluster.tell(worker, link.Recall(list(worker.assigned)))
        self.reconsider(worker)

    def reinstate(self, worker: Worker) -> None:
        if worker.process in self._dismissed:
            self._dismissed.remove(worker.process)
        worker = self._cluster.incarnation(worker)
        if worker.alive and worker.retiring and not worker.health.draining:
            self._cluster.note("resume", None, worker, "its retirement was given up")
            worker.retiring = False
            self._cluster.retiring.pop(worker, None)
            self.reconsider(worker)

    def shun(self, worker: Worker) -> None:
        """Or else what was lost would be made again in the same place, and lost again."""
        cluster = self._cluster
        if any(each.worth_waiting_for and each is not worker for each in cluster.workers.values()):
            self._shunned[worker] = cluster.now + SHUN_SECONDS * 2**worker.times_shunned
            worker.shunned = True
            worker.times_shunned = min(worker.times_shunned + 1, MOST_DOUBLINGS)
            cluster.note("pause", None, worker, SHUN_REASON)
            cluster.tell(worker, link.Recall(list(worker.assigned)))
            self.reconsider(worker)

    def _pardon(self) -> None:
        cluster = self._cluster
        needed = not any(each.worth_waiting_for for each in cluster.workers.values())
        wanted = {worker for _, workers in self._placement.tied() for worker in workers}
        for worker, until in list(self._shunned.items()):
            if needed or worker in wanted or until < cluster.now or not worker.alive:
                del self._shunned[worker]
                worker.shunned = False
                self.reconsider(worker)

    def reconsider(self, worker: Worker) -> None:
        is_open = worker.alive and not (worker.retiring or worker.shunned or worker.health.paused)
        was_open, worker.open = worker.open, is_open
        if not is_open:
            self._placement.closed(worker)
        elif not was_open:
            self._placement.opened(worker)

    def link_closed(self, worker: Worker) -> None:
        """Its results are lost at once, unless it is likely to be back with them."""
        now = self._cluster.now
        self._attend()
        half_retired = worker.retiring and worker.held and not worker.health.draining
        if worker.alive and (half_retired or now < self._patient_until):
            self._expected_back[worker] = now + self._cluster.settings.worker_timeout
        else:
            self.leave(worker, "its connection closed")

    def _attend(self) -> None:
        """Workers hang up on a scheduler that has long been stalled or cut off, and call again."""
        now, timeout = self._cluster.now, self._cluster.settings.worker_timeout
        if now - self._attentive_at > 2 * timeout and self._cluster.workers:
            self._patient_until = now + timeout
        self._attentive_at = now

    def leave(self, worker: Worker, reason: str) -> None:
        if worker.alive:
            self._vacate(worker)
            if worker.held or worker.assigned or not worker.retiring:
                self._cluster.totals.workers_lost += 1
                self._cluster.note("lost", None, worker, reason)
            self._forget(worker, f"its last holder is gone: {reason}")

    def tick(self, elapsed: float) -> None:
        cluster = self._cluster
        if self.heard_any or not cluster.workers:
            self._attend()
        for worker in [w for w, until in self._expected_back.items() if until < cluster.now]:
            del self._expected_back[worker]
            self.leave(worker, "its connection closed")
        if self._shunned:
            self._pardon()
        timeout = cluster.settings.worker_timeout
        self._quiet = 0.0 if self.heard_any else self._quiet + elapsed
        self.heard_any = False
        if self._quiet < min(2 * HEARTBEAT_SECONDS, timeout / 4):
            self.listening += elapsed
        for worker in [w for w in cluster.workers.values() if w.heard < self.listening - timeout]:
            self.leave(worker, f"silent for {timeout:g} s")
        if cluster.recovering:
            self._recovery_left -= elapsed
        elif self._roster_changed:
            self._roster_changed = False
            self._history.replace(Shelf.WORKERS, 0, list(cluster.workers))

    def _vacate(self, worker: Worker) -> None:
        """Ends an incarnation: from here on it neither counts nor vouches."""
        cluster = self._cluster
        worker.alive = False
        del cluster.workers[worker.name], cluster.addresses[worker.address]
        cluster.hosts[worker.host] -= 1
        if not cluster.hosts[worker.host]:
            del cluster.hosts[worker.host]
        cluster.slots -= worker.slots
        cluster.retiring.pop(worker, None)
        cluster.worker_mail[worker] = None
        self._roster_changed = True
        self.reconsider(worker)

    def _forget(self, worker: Worker, reason: str) -> None:
        for task in list(worker.assigned.values()):
            self._placement.unassign(task, worker)
            self._placement.requeue(task)

        for task in list(worker.held.values()):
            self._transfers.lost(task, worker)
            self._lifecycle.lose(task, worker, reason)
        self._arbiter.left(worker)
        self._transfers.left(worker)

    def _adopt_running(self) -> None:
        """Lets tasks that outlived a broken link finish where they are."""
        for worker, keys in self._running.items():
            for key in keys if worker.alive else ():
                task = self._cluster.tasks.get(key)
                if task is not None and task.state in (WAITING, QUEUED):
                    self._placement.assign(task, worker)
                else:
                    self._cluster.tell(worker, link.Recall([key], stop=True))
        self._running.clear()

    def end_recovery_if_ready(self) -> None:
        cluster, lifecycle = self._cluster, self._lifecycle
        if not cluster.recovering or (self._awaited and self._recovery_left > 0):
            return
        # Clients are about to resend what never reached the disk, and its results must be kept.
        self._workers_back = self._workers_back or cluster.now
        settled = cluster.now - RESEND_SECONDS
        back = all(each.connected and each.joined < settled for each in cluster.sessions.values())
        if not back and cluster.now - self._workers_back < CLIENT_WAIT_SECONDS:
            return
        cluster.recovering = False
        lifecycle.restore_failures()
        surviving = [(held.key, held.checksum, held.basis) for w, held in self._claims if w.alive]
        for key, checksum, basis in sorted(surviving + self.hints, key=lambda made: made[0]):
            task = cluster.tasks.get(key)
            if task and not task.checksum and lifecycle.made_from_current_inputs(task, basis):
                lifecycle.learn(task, checksum)
        self.hints = []
        for worker, held in sorted(self._claims, key=lambda claim: claim[1].key):
            if worker.alive:
                self.claim(worker, held, needs_known=False)
        self._claims = []
        lifecycle.activate_all()
        for key in cluster.requested_copies:
            cluster.weakened[key] = cluster.tasks[key]
        self._adopt_running()
