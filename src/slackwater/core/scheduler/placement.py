"""Decides where each ready task runs, and when it is sent.

A task with a large input waits in the backlog of the worker that holds it. The rest wait in
lanes, from which workers take runs of neighbours. A worker is sent only a short window, so
almost all waiting happens here, where it costs no memory and can be changed.
"""

from __future__ import annotations

from collections import Counter, deque
from heapq import heappop, heappush
from itertools import islice

from slackwater.config.limits import KIB
from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.lanes import SAMPLE, Lanes, missing_bytes, order_of
from slackwater.core.scheduler.pacing import Pacing
from slackwater.core.scheduler.records import (
    QUEUED,
    RUNNING,
    WAITING,
    Lane,
    Session,
    Task,
    Worker,
)
from slackwater.core.scheduler.runs import first_run
from slackwater.protocol.base import KEY_MASK
from slackwater.protocol.workers import Recall

HOT_USES = 48  # a result is hot when this many tasks want it at once
WIDELY_HELD = 8
NEGLIGIBLE = 16 * KIB  # of input: not worth waiting for a particular worker
LANE_INPUT = 256 * KIB  # smaller hot inputs don't get a lane of their own
FILLING = 0.6  # the load past which growing work moves to an emptier, idle worker


class Placement:
    def __init__(self, cluster: Cluster, by_memory: bool) -> None:
        self._cluster = cluster
        self.unchecked: deque[Task] = deque()
        self.idle: dict[Worker, None] = {}  # with a free slot, longest first
        self.loaded: dict[Worker, None] = {}  # may have more tasks than slots
        self.hungry: dict[Worker, None] = {}  # may have room in their windows
        self._by_memory = by_memory
        self._lanes = Lanes(cluster)
        self.pacing = Pacing(cluster)
        self._parked: list[Task] = []  # no open worker may run them
        self._active_sessions = 0
        self._rotation: deque[Worker] = deque()

    def opened(self, worker: Worker) -> None:
        self.hungry[worker] = None
        if worker not in self._rotation:
            self._rotation.append(worker)
        parked, self._parked = dict.fromkeys(self._parked), []
        self.place([task for task in parked if task.state == QUEUED and task.worker is None])

    def closed(self, worker: Worker) -> None:
        """A worker takes no work. Unless that will soon pass, its backlog goes elsewhere."""
        self.idle.pop(worker, None)
        self.pacing.forget(worker)
        if worker.worth_waiting_for:
            return  # idle workers may steal from it; full ones would only spill to take its inputs
        backlog, worker.backlog = worker.backlog, {}
        for orders in backlog.values():
            for order in orders:
                if task := self.queued_at(order, worker):
                    self.requeue(task)

    def tied(self) -> list[tuple[Task, list[Worker]]]:
        """The first tasks that wait for particular workers to open, with those workers."""
        self._parked = [task for task in self._parked if task.state == QUEUED and not task.worker]
        find, first = self._cluster.find_workers, self._parked[: 3 * SAMPLE]
        return [(task, find(task.options.workers)) for task in first if task.options]

    def spread_idle(self) -> None:
        """Puts the emptiest idle workers first, taking machines in turn."""
        turn: Counter[str] = Counter()
        ranked = []
        for place, worker in enumerate(sorted(self.idle, key=lambda each: round(each.load, 1))):
            turn[worker.host] += 1
            ranked.append((worker.load > FILLING / 2, turn[worker.host], place, worker))
        self.idle = dict.fromkeys(each[-1] for each in sorted(ranked))
        self._lanes.show_again()

    def queued_at(self, order: int, worker: Worker | None) -> Task | None:
        """Queues are never searched: an entry counts only while its task still agrees."""
        task = self._cluster.tasks.get(order & KEY_MASK)
        return task if task is not None and task.state == QUEUED and task.worker is worker else None

    def place(self, tasks: list[Task]) -> None:
        if len(tasks) >= HOT_USES:
            for dep, count in Counter(dep for task in tasks for dep in task.deps).items():
                if count >= HOT_USES and not dep.hot:
                    self._cluster.mark_hot(dep)
        for task in tasks:
            self._place(task)

    def enqueue(self, task: Task, worker: Worker) -> None:
        task.worker = worker
        session = task.group.session
        if (orders := worker.backlog.get(session)) is None:
            worker.backlog[session] = [order_of(task)]
        else:
            heappush(orders, order_of(task))
        self.hungry[worker] = self.loaded[worker] = None

    def assign(self, task: Task, worker: Worker) -> None:
        task.state, task.worker = RUNNING, worker
        assigned = worker.assigned
        if not assigned:
            worker.due = self._cluster.now + task.group.seconds
        assigned[task.key] = task
        if len(assigned) >= worker.slots:
            self.idle.pop(worker, None)
        session = task.group.session
        self._active_sessions += not session.running
        session.running += 1

    def unassign(self, task: Task, worker: Worker) -> None:
        del worker.assigned[task.key]
        task.state, task.worker = WAITING, None
        session = task.group.session
        session.running -= 1
        self._active_sessions -= not session.running
        self.hungry[worker] = None

    def stop(self, task: Task) -> None:
        worker = task.worker
        assert worker is not None
        self._cluster.tell(worker, Recall([task.key], stop=True))
        self.unassign(task, worker)

    def requeue(self, task: Task) -> None:
        task.state, task.worker, task.unchecked = WAITING, None, len(task.deps)
        self.unchecked.append(task)

    def dispatch(self) -> None:
        """Fills every free slot before any window, so that no task queues beside an idle worker."""
        hungry, self.hungry = self.hungry, {}
        if waiting := self.pacing.waiting:
            hungry.update(dict.fromkeys(self.pacing.woken()))
            if self._lanes.fresh:  # what they wait for may be among these
                hungry.update(dict.fromkeys(islice(waiting, SAMPLE)))
        for worker in hungry:
            if worker.open and len(worker.assigned) < worker.slots:
                self._fill(worker, ahead=False)
                if len(worker.assigned) < worker.slots and worker not in waiting:
                    self.idle[worker] = None
        if self._lanes.fresh:
            lanes, self._lanes.fresh = self._lanes.fresh, {}
            for lane, session in lanes.items():
                self._offer(lane, session, hungry)
        for worker in hungry:
            if worker.open:
                self._fill(worker, ahead=True)

    def _place(self, task: Task) -> None:
        options, session = task.options, task.group.session
        largest, hot = None, []
        for dep in task.deps:
            if dep.hot:
                if dep.size >= LANE_INPUT:
                    hot.append(dep)
            elif dep.holders and (largest is None or dep.size > largest.size):
                largest = dep
        worker = None
        if options is not None:
            session.prioritised |= bool(options.priority)
            if options.workers:
                allowed = [w for w in self._cluster.find_workers(options.workers) if w.open]
                if allowed:
                    worker = self._nearest(task, allowed)
                elif not options.allow_other_workers:
                    self._parked.append(task)
                    return
        if worker is None and largest is not None and largest.size > NEGLIGIBLE:
            worker = self._home(task, largest)
        urgent = (options is not None and options.urgent) or self._is_owed_a_turn(session)
        if urgent and (worker is None or worker.open):
            worker = worker or (None if self.idle else self._soonest_free(task))
            if worker is not None:
                worker.due += task.group.seconds
                self._send(task, worker, urgent=True)
                return
        if worker is not None:
            self.enqueue(task, worker)
        else:
            self._lanes.add(task, tuple(hot))

    def _home(self, task: Task, largest: Task) -> Worker | None:
        """The worker that has most of a task's inputs, unless the task would overfill it."""
        holders = largest.holders
        assert holders is not None
        if len(holders) == 1 and len(task.deps) == 1:
            worker = next(iter(holders))
        elif len(holders) > WIDELY_HELD:
            self._cluster.mark_hot(largest)
            return None
        else:
            local: dict[Worker, int] = {}
            for dep in task.deps:
                if dep.holders and not dep.hot:
                    for holder in islice(dep.holders, WIDELY_HELD):
                        local[holder] = local.get(holder, 0) + dep.size
            if len(local) == 1:
                (worker,) = local
            else:
                # Hot inputs draw no task to a worker, but they decide among those it is drawn to.
                hot = tuple(dep for dep in task.deps if dep.hot) if len(local) <= SAMPLE else ()
                for holder in local if hot else ():
                    local[holder] -= missing_bytes(hot, holder)
                worker = max(local, key=lambda each: (each.open, local[each], -each.queued))
                is_piece = bool(largest.deps) and largest.deps[0].divided
                if is_piece and 2 * local[worker] < sum(local.values()):
                    return None  # its siblings would all choose this worker too, and wait there
        if not worker.worth_waiting_for:
            return None
        if self.idle and self._by_memory and worker.load > FILLING:
            freed = sum(dep.size for dep in task.deps if dep.refs == 1)
            if task.group.size > freed + largest.size // 4:
                emptiest = min(islice(self.idle, SAMPLE), key=lambda each: each.load)
                if emptiest.load < worker.load - FILLING / 2:
                    self._cluster.note("place", task, emptiest, f"{worker.name} is filling up")
                    del self.idle[emptiest]
                    return emptiest
        return worker

    def _nearest(self, task: Task, workers: list[Worker]) -> Worker:
        rate, seconds = self._cluster.network_rate, task.group.seconds
        return min(
            workers,
            key=lambda w: missing_bytes(task.deps, w) / rate + w.queued * seconds / w.slots,
        )

    def _is_owed_a_turn(self, session: Session) -> bool:
        others = self._active_sessions - bool(session.running)
        return others > 0 and session.running < max(self._cluster.slots // (others + 1), 1) + 8

    def _soonest_free(self, task: Task) -> Worker | None:
        rotation, sample = self._rotation, []
        for _ in range(min(len(rotation), 2 * SAMPLE)):
            if (worker := rotation.popleft()).alive:
                rotation.append(worker)
                if worker.open:
                    sample.append(worker)
        now, rate = self._cluster.now, self._cluster.network_rate
        # A task that is overdue is likely to stay so for as long again.
        return min(
            sample,
            key=lambda w: abs(w.due - now) + missing_bytes(task.deps, w) / rate,
            default=None,
        )

    def _offer(self, lane: Lane, session: Session, hungry: dict[Worker, None]) -> None:
        """Shows a lane to idle workers, those that have its inputs first."""
        if lane.hot and (holders := lane.hot[0].holders):
            idle = self.idle.keys()
            fewer, more = (
                (holders.keys(), idle) if len(holders) < len(idle) else (idle, holders.keys())
            )
            for worker in list(islice((w for w in fewer if w in more), len(lane.orders))):
                self._take_run(lane, session, worker)
                self._fill(worker, ahead=False)
                hungry[worker] = None
        while lane.orders and self.idle:
            worker = next(iter(self.idle))
            if not self._lanes.is_worth_joining(lane, worker):
                break
            self._take_run(lane, session, worker)
            self._fill(worker, ahead=False)
            hungry[worker] = None

    def _take_run(self, lane: Lane, session: Session, worker: Worker) -> None:
        for order in self._lanes.take_run(lane, session):
            if task := self.queued_at(order, None):
                self.enqueue(task, worker)

    def _fill(self, worker: Worker, ahead: bool) -> None:
        assigned, backlog, pacing = worker.assigned, worker.backlog, self.pacing
        while ahead or len(assigned) < worker.slots:
            session = self._next_session(worker)
            if session is None:
                pacing.release(worker)
                return
            orders = backlog[session]
            if (task := self.queued_at(orders[0], worker)) is not None:
                if len(assigned) >= worker.slots * task.group.depth:
                    return
                if pacing.applies(task, worker):
                    if pacing.overfills_window(task, worker):
                        return
                    if len(backlog) == 1 and pacing.delays(task, worker):
                        if self._take_earlier_run(session, worker):
                            continue
                        self.idle.pop(worker, None)
                        return
            heappop(orders)
            if not orders:
                del backlog[session]
            if task is not None:
                pacing.release(worker)
                self._send(task, worker, urgent=False)

    def _take_earlier_run(self, session: Session, worker: Worker) -> bool:
        lane = self._lanes.choose(session, worker)
        if lane is None or lane.orders[0] > worker.backlog[session][0]:
            return False
        self._take_run(lane, session, worker)
        return True

    def _next_session(self, worker: Worker) -> Session | None:
        """The session with the fewest tasks out that has one in this worker's backlog."""
        backlog, sharing = worker.backlog, self._lanes.sessions
        if len(backlog) == 1:
            (session,) = backlog
            if not sharing or (
                len(sharing) == 1 and session in sharing and not session.prioritised
            ):
                return session
        elif not backlog and not sharing:
            return None
        candidates = [*islice(backlog, SAMPLE), *islice(sharing, SAMPLE)]
        for session in sorted(candidates, key=lambda each: each.running):
            while session.lanes and (session not in backlog or session.prioritised):
                lane = self._lanes.choose(session, worker)
                if lane is None:
                    break
                if session in backlog and lane.orders[0] >> 63 >= backlog[session][0] >> 63:
                    break
                sharing[session] = sharing.pop(session)
                self._take_run(lane, session, worker)
            if session in backlog:
                return session
        return None

    def _send(self, task: Task, worker: Worker, urgent: bool) -> None:
        if (run := first_run(task, urgent, self._cluster)) is None:
            self.requeue(task)
            return
        self.assign(task, worker)
        self._cluster.tell(worker, run)
