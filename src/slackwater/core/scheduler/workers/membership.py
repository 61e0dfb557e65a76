"""Workers joining, pausing, retiring, falling silent and leaving."""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable
from itertools import zip_longest

from slackwater.config.limits import HEARTBEAT_SECONDS
from slackwater.core.scheduler.base.chores import Chore, consume
from slackwater.core.scheduler.base.tuning import (
    MOST_DOUBLINGS,
    REMEMBERED_PROCESSES,
    SHUN_SECONDS,
    SILENT_SECONDS,
)
from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.constraints import eligible, tied_to
from slackwater.core.scheduler.placement.reservations import Reservations
from slackwater.core.scheduler.placement.rooms import room_of
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.inventories import Claims
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.strays import Strays
from slackwater.core.scheduler.workers.disks import shares_of_room
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker
from slackwater.core.state.stored import DRAINED, Shelf
from slackwater.protocol import workers as link
from slackwater.protocol.environments import environment_of
from slackwater.protocol.pauses import FULL_OF_TASKS
from slackwater.protocol.views import LostWorker

SHUN_REASON = "results can't be copied from it, or to it"
SHARING_SECONDS_A_WORKER = 1e-3  # between two divisions of the disks' room
OVERDUE_SHARE = 0.2  # of `worker_timeout`; a worker that is silent for so long is passed over


class Membership:
    """Owns which workers there are, and whether each is open for work.

    Silence is timed on a clock that runs only while the scheduler hears from someone, so its own
    stall, or its own broken cable, evicts no one.
    """

    lost_with: Callable[[Worker, list[Task]], None]  # see Misfits
    charge: Callable[[Worker], None]  # see Verdicts

    def __init__(
        self,
        cluster: Cluster,
        lifecycle: Lifecycle,
        failures: Failures,
        claims: Claims,
        placement: Placements,
        reservations: Reservations,
        strays: Strays,
        on_leaving: list[Callable[[Worker], None]],
    ) -> None:
        """Each of `on_leaving` is told of a worker once its tasks and copies are written off,
        and earlier too if that takes more than one turn."""
        self._cluster = cluster
        self._lifecycle = lifecycle
        self._failures = failures
        self._claims = claims
        self._placement = placement
        self._reservations = reservations
        self._strays = strays
        strays.slots_changed = self.fit_slots
        self._fenced: list[str] = []  # the lost workers that the roster still has
        self._on_leaving = on_leaving
        self._replaced: list[Worker] = []  # by the one that is joining
        self.listening = 0.0  # that clock
        self.is_deaf = False  # to some links, which stops it too
        self._heard_any = False
        self._quiet = 0.0
        self._all_back_by = 0.0  # on that clock, after a time when it heard from no one
        self._roster_changed = False
        self._in_touch_at = self._patient_until = cluster.now
        self._expected_back: dict[Worker, float] = {}  # until when
        self._shunned: dict[Worker, float] = {}  # until when
        self._disk_shares: dict[Worker, float] = {}
        self._disks_shared_at = cluster.now
        self._told_to_retire: deque[int] = deque(maxlen=REMEMBERED_PROCESSES)
        self._counted: dict[int, link.Health] = {}  # by process, across its incarnations

    def hear(self, worker: Worker) -> None:
        worker.heard, self._heard_any = self.listening, True
        if worker.silent and worker.alive:
            worker.silent = False
            self._cluster.heard_again.append(self._cluster.now)
            self._update_open(worker)

    def hear_all(self, workers: Iterable[Worker]) -> None:
        """Stands for a heartbeat from each that tells nothing new."""
        for worker in workers:
            self.hear(worker)
            if worker.alive and not worker.open:
                self._update_open(worker)

    @property
    def hears_workers(self) -> bool:
        timeout = self._cluster.settings.worker_timeout
        return self._quiet < min(2 * HEARTBEAT_SECONDS, timeout / 4)

    def places_cut_off(self) -> set[str]:
        """Of the workers that are out of touch, and may still be running tasks. While none is
        heard, none is given up."""
        silent = () if self.hears_workers else self._cluster.workers.values()
        identities = [each.identity for each in self._strays.cut_off()]
        return {each.place for each in (*identities, *(w.identity for w in silent)) if each}

    def silence(self, worker: Worker) -> float:
        """About how long ago it was heard, whether or not any other has been."""
        return max(self.listening - worker.heard, self._quiet)

    def introduce(self, hello: link.Register) -> Worker:
        """Makes a record that holds copies, but is no member until `join`. Any earlier incarnation
        stays one meanwhile, with no new work, as though its end had not yet been noticed."""
        cluster = self._cluster
        rivals = cluster.workers.get(hello.name), cluster.addresses.get(hello.address)
        self._replaced = list(dict.fromkeys(filter(None, rivals)))
        for rival in self._replaced:
            self._update_open(rival)
        host = hello.address.rpartition(":")[0].strip("[]")
        return Worker(
            hello.name,
            hello.address,
            host,
            hello.process,
            hello.slots,
            hello.memory_limit,
            hello.versions,
            hello.health,
            self.listening,
            hello.resources,
            hello.identity,
            open=False,
            environment=environment_of(hello.versions),
            zone=hello.zone,
        )

    def join(self, worker: Worker, hello: link.Register) -> None:
        cluster, host = self._cluster, worker.host
        former, self._replaced = self._replaced, []
        for rival in former:
            self._end_incarnation(rival)
        cluster.workers[worker.name] = cluster.addresses[worker.address] = worker
        cluster.lost.pop(worker.name, None)
        if worker.name in cluster.drained or worker.address in cluster.drained:
            cluster.drained.pop(worker.name, None)
            cluster.drained.pop(worker.address, None)
            self._cluster.history.replace(Shelf.WORKERS, DRAINED, list(cluster.drained))
        cluster.upgrades.joined(worker.name, worker.environment)
        cluster.hosts[host] += 1
        cluster.domains.joined(worker)
        cluster.slots += worker.slots
        cluster.most_room = max(cluster.most_room, room_of(worker))  # until the next survey
        is_second_zone = cluster.domains.zones[worker.zone] == 1 and len(cluster.domains.zones) == 2
        if is_second_zone or (cluster.hosts[host] == 1 and len(cluster.hosts) == 2):
            cluster.weaken_replicated()
        self._roster_changed = True
        for rival in former:
            self._write_off(rival, "it reconnected without it")
        self._failures.absences.joined(worker)
        running = dict(zip_longest(hello.running, hello.runs, fillvalue=0))
        self._claims.runs(worker, running, hello.seceded)
        if worker.process in self._told_to_retire:
            self.retire(worker, "it was retiring when its link broke")
        self.heartbeat(worker, hello.health)

    def heartbeat(self, worker: Worker, health: link.Health) -> None:
        if worker.open and health == worker.health:
            return
        cluster, totals = self._cluster, self._cluster.totals
        before = self._counted.pop(worker.process, health)
        totals.bytes_spilled += health.spilled - before.spilled
        totals.bytes_read_back += health.read_back - before.read_back
        totals.paused_seconds += health.paused_seconds - before.paused_seconds
        self._counted[worker.process] = health
        if len(self._counted) > REMEMBERED_PROCESSES:
            del self._counted[next(iter(self._counted))]
        stall = health.stalled and health.paused  # brief pauses are too common to note
        if stall != (worker.health.stalled and worker.health.paused):
            action = "busy" if stall == FULL_OF_TASKS else "pause" if stall else "resume"
            cluster.note(action, None, worker, health.paused or "it has room again")
        worker.health = health
        self._count_capacity(worker)
        if health.draining and not worker.retiring:
            self.retire(worker, "it was told to stop")
        self._update_open(worker)

    def retire(self, worker: Worker, reason: str) -> None:
        worker.retiring = True
        if worker.process not in self._told_to_retire:
            self._told_to_retire.append(worker.process)
        self._cluster.retiring[worker] = None
        self._cluster.note("retire", None, worker, reason)
        self._cluster.recall(worker, list(worker.assigned))
        self._update_open(worker)

    def note_drained(self, worker: Worker) -> None:
        """Journalled, so that whoever asks again after a restart can tell it from a lost one."""
        drained = self._cluster.drained
        drained[worker.name] = drained[worker.address] = None
        while len(drained) > REMEMBERED_PROCESSES:
            del drained[next(iter(drained))]
        self._cluster.history.replace(Shelf.WORKERS, DRAINED, list(drained))

    def reinstate(self, worker: Worker) -> None:
        if worker.process in self._told_to_retire:
            self._told_to_retire.remove(worker.process)
        worker = self._cluster.incarnation(worker)
        if worker.alive and worker.retiring and not worker.health.draining:
            self._cluster.note("resume", None, worker, "its retirement was given up")
            worker.retiring = False
            self._cluster.retiring.pop(worker, None)
            self._update_open(worker)

    def shun(self, worker: Worker, reason: str = SHUN_REASON, until: float | None = None) -> None:
        """Stops giving work to a worker whose links or tasks fail. Unless that is `until` some
        time, it lasts twice as long each time."""
        cluster = self._cluster
        if (until is None and worker.shunned) or not self._has_stand_in(worker):
            return
        if until is None:
            until = cluster.now + SHUN_SECONDS * 2**worker.times_shunned
            worker.times_shunned = min(worker.times_shunned + 1, MOST_DOUBLINGS)
        self._shunned[worker] = max(until, self._shunned.get(worker, until))
        worker.shunned, worker.shunned_for = True, reason
        cluster.note("pause", None, worker, reason)
        cluster.recall(worker, list(worker.assigned))
        self._update_open(worker)

    def _has_stand_in(self, worker: Worker) -> bool:
        alike = self._placement[worker.environment].pool.workers
        return any(each.worth_waiting_for and each is not worker for each in alike)

    def _end_shunning(self) -> None:
        cluster = self._cluster
        last = {each for each in self._shunned if not self._has_stand_in(each)}
        for worker, until in list(self._shunned.items()):
            if worker in last or worker.missed or until < cluster.now or not worker.alive:
                del self._shunned[worker]
                worker.shunned = worker.missed = False
                self._update_open(worker)

    def fit_slots(self, worker: Worker) -> None:
        """Its strays take more slots than they did, or fewer."""
        if worker.assigned and (self._slots_of(worker) < worker.slots or worker.is_taken_by_strays):
            self._cluster.recall(worker, list(worker.assigned))
        self._resize(worker)

    def fit_wide_tasks(self) -> None:
        """Nothing is recalled, or two such tasks could keep each other from starting."""
        resized, self._reservations.resized = self._reservations.resized, {}
        for worker in resized:
            if worker.alive:
                self._resize(worker)

    def _slots_of(self, worker: Worker) -> int:
        taken = worker.stray_slots + self._reservations.further_slots(worker)
        return max(worker.all_slots - taken, 1)

    def _resize(self, worker: Worker) -> None:
        slots = self._slots_of(worker)
        self._cluster.slots += slots - worker.slots
        worker.slots = slots
        self.review(worker)

    def review(self, worker: Worker) -> None:
        """Has placement look at it afresh."""
        self._update_open(worker, may_open=False)
        self._update_open(worker)

    def _update_open(self, worker: Worker, may_open: bool = True) -> None:
        is_barred = worker.retiring or worker.shunned or worker.is_taken_by_strays
        may_open &= not (worker.silent or worker.is_ahead or worker in self._replaced)
        is_open = may_open and worker.alive and not (is_barred or worker.health.paused)
        was_open, worker.open = worker.open, is_open
        if not is_open:
            for task in dict.fromkeys(self._placement.closed(worker)):
                self._lifecycle.requeue(task)
        elif not was_open:
            self._placement.opened(worker)

    def link_closed(self, worker: Worker) -> None:
        """Its results are lost at once, unless it is likely to be back with them."""
        now = self._cluster.now
        self._note_contact()
        # One that was retiring reconnects, or restarts with its results in its spill file.
        if worker.alive and ((worker.retiring and worker.held) or now < self._patient_until):
            self._expected_back[worker] = now + self._cluster.settings.worker_timeout
        else:
            self.leave(worker, "its connection closed")

    def is_asked_for(self, worker: Worker) -> bool:
        """Whether some task waits because it may run only on workers such as this one."""
        find = self._cluster.find_workers
        is_named = any(worker in find(tied_to(task)) for task in self._placement.parked())
        reserving = self._reservations.parked()
        return is_named or any(eligible(self._cluster, task, worker) for task in reserving)

    def is_needed(self, worker: Worker) -> bool:
        """For its unrecorded reports or other workers' leases, should the scheduler stop too."""
        return bool(self._cluster.history.error) or self._strays.leases.is_needed(worker)

    def is_expected_back(self, worker: Worker) -> bool:
        return worker in self._expected_back

    def _note_contact(self) -> None:
        """Workers hang up on a scheduler that has long been stalled or cut off, and call again."""
        now, timeout = self._cluster.now, self._cluster.settings.worker_timeout
        if now - self._in_touch_at > 2 * timeout and self._cluster.workers:
            self._patient_until = now + timeout
        self._in_touch_at = now

    def may_be_joined(self) -> bool:
        """Whether a worker that is away may be back with room for results."""
        return self._cluster.recovering or bool(self._failures.absences.peers())

    def leave(self, worker: Worker, reason: str, is_silent: bool = False) -> None:
        if worker.alive and worker not in self._replaced:
            self._end_incarnation(worker)
            self._cluster.plugins.left(worker.name, worker.process)
            if worker.held or worker.has_tasks or not worker.retiring:
                self._cluster.totals.workers_lost += 1
                self._cluster.note("lost", None, worker, reason)
                self._cluster.lost[worker.name] = LostWorker(
                    worker.name, worker.address, worker.host, self._cluster.now, reason
                )
            if not self._cluster.recovering:  # or else what it has is not known
                patience = SILENT_SECONDS if is_silent else self._cluster.settings.worker_timeout
                self._failures.absences.left(worker, patience)
            self._write_off(worker, f"its last holder is gone: {reason}")
            self._strays.left(worker)

    def tick(self, elapsed: float) -> None:
        cluster = self._cluster
        if self._heard_any or not cluster.workers:
            self._note_contact()
        for worker in [w for w, until in self._expected_back.items() if until < cluster.now]:
            del self._expected_back[worker]
            self.leave(worker, "its connection closed")
        rest = max(HEARTBEAT_SECONDS, SHARING_SECONDS_A_WORKER * len(cluster.workers))
        if cluster.now > self._disks_shared_at + rest:
            self._share_disks()
        if self._shunned:
            self._end_shunning()
        timeout = cluster.settings.worker_timeout
        self._quiet = 0.0 if self._heard_any else self._quiet + elapsed
        self._heard_any = False
        if self.hears_workers and not self.is_deaf:
            self.listening += elapsed
        if self._quiet > timeout:
            self._all_back_by = self.listening + timeout
        self._strays.leases.is_cut_off = self.listening < self._all_back_by
        overdue = self.listening - max(OVERDUE_SHARE * timeout, 1.5 * HEARTBEAT_SECONDS)
        for worker in [w for w in cluster.workers.values() if w.silent != (w.heard < overdue)]:
            worker.silent = not worker.silent
            self._update_open(worker)
        for worker in [w for w in cluster.workers.values() if w.heard < self.listening - timeout]:
            self.leave(worker, f"silent for {timeout:g} s", is_silent=True)
        if cluster.recovering:
            return
        self._strays.tick()
        fenced = [worker.name for worker in self._strays.lost()]
        fenced += [each.name for each in self._strays.leases.away]
        if self._roster_changed or fenced != self._fenced:
            self._roster_changed, self._fenced = False, fenced
            self._strays.leases.list_workers([*cluster.workers, *fenced])

    def _end_incarnation(self, worker: Worker) -> None:
        """Ends an incarnation: from here on it neither counts nor vouches."""
        cluster = self._cluster
        worker.alive = False
        del cluster.workers[worker.name], cluster.addresses[worker.address]
        cluster.hosts[worker.host] -= 1
        if not cluster.hosts[worker.host]:
            del cluster.hosts[worker.host]
        cluster.domains.left(worker)
        cluster.slots -= worker.slots
        self._set_capacity(worker, 0)
        cluster.retiring.pop(worker, None)
        cluster.worker_mail[worker] = None
        self._roster_changed = True
        self._update_open(worker)

    def _share_disks(self) -> None:
        former = self._disk_shares
        self._disk_shares = shares_of_room(self._cluster.workers.values())
        self._disks_shared_at = self._cluster.now
        for worker in former.keys() | self._disk_shares.keys():
            if worker.alive:
                self._count_capacity(worker)

    def _count_capacity(self, worker: Worker) -> None:
        health = worker.health
        on_disk = health.on_disk + health.packed - health.unclaimed
        disk_room = int(health.disk_room * self._disk_shares.get(worker, 1))
        self._set_capacity(worker, max(health.room + on_disk + disk_room, 1))

    def _set_capacity(self, worker: Worker, capacity: int) -> None:
        self._cluster.capacity += capacity - worker.capacity
        worker.capacity = capacity

    def _write_off(self, worker: Worker, reason: str) -> None:
        """Moves its tasks elsewhere and strikes its copies."""
        if (worker.held or worker.has_tasks) and not worker.retiring:
            self.charge(worker)
        if tasks := [*worker.assigned.values(), *worker.seceded.values()]:
            self.lost_with(worker, tasks)
        for task in tasks:
            self._lifecycle.requeue(task)
        self._lifecycle.chores.start(self._lose_copies(worker, reason))

    def _lose_copies(self, worker: Worker, reason: str) -> Chore:
        """Those still to come can't vouch or be read, like any whose holder has died unnoticed."""
        held, lose, is_told = worker.held, self._claims.lose, False
        for results in consume(list(held.values())):
            for _ in self._lifecycle.chores.spend(len(results)):
                if not is_told:
                    is_told = True
                    self._tell_left(worker)
                yield
            self._failures.absences.had(worker, [each for each in results if each.key in held])
            for result in results:
                if result.key in held:
                    lose(result, worker, reason)
        self._tell_left(worker)

    def _tell_left(self, worker: Worker) -> None:
        for tell in self._on_leaving:
            tell(worker)
