"""Takes ready tasks into the queues, and fills workers' windows from them."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterable
from itertools import islice

from slackwater.core.scheduler.placement import hot
from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs, Idle
from slackwater.core.scheduler.placement.following import follows_input, partners
from slackwater.core.scheduler.placement.lanes import Lane, Lanes
from slackwater.core.scheduler.placement.locality import Locality
from slackwater.core.scheduler.placement.pacing import Pacing, is_large
from slackwater.core.scheduler.placement.queues import priority, rank
from slackwater.core.scheduler.placement.shares import Share, Shares
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.teams import Teams
from slackwater.core.scheduler.placement.tuning import (
    LAGS_COVERED,
    LEAST_DEPTH,
    MOST_DEPTH,
    MOST_LAG_SECONDS,
    MOST_URGENT_SECONDS,
    SAMPLE,
    SATURATED_DEPTH,
    TINY_DEPTH,
    TINY_SECONDS,
    WINDOW_SECONDS,
)
from slackwater.core.scheduler.placement.turns import Turns
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import QUEUED, Result, Session, Task, Worker

Assignment = tuple[Task, Worker, bool]  # true if the task jumps that worker's own queue


class Placement:
    """Owns where every queued or running task is: `Task.worker`, `Worker.assigned` and the queues.

    It never changes a task's state. Its caller reports the tasks that become QUEUED with `add`,
    starts those that `assignments` returns, and reports with `remove` each that stops being
    queued or running. With `by_memory`, work that grows moves from full workers to empty ones.
    """

    def __init__(self, cluster: Cluster, by_memory: bool) -> None:
        self._cluster = cluster
        self._new: list[Task] = []
        self._freed: dict[Worker, None] = {}  # have had a task end since the last assignments
        self._parked: list[Task] = []
        self._assignments: list[Assignment] = []
        self._shares = Shares(cluster)
        self._backlogs = Backlogs(cluster)
        self._idle = Idle()
        self._lanes = Lanes(cluster, self._shares, self._backlogs)
        self._locality = Locality(cluster, self._backlogs, self._idle, by_memory)
        self._stealing = Stealing(cluster, self._backlogs, self._idle)
        self._teams = Teams(cluster, self._backlogs)
        self._pacing = Pacing(cluster)
        self._turns = Turns()

    @property
    def busy(self) -> bool:
        """Whether `assignments` has more to do, even if nothing else happens."""
        return bool(self._new or self._freed or self._backlogs.any_changed or self._turns)

    @property
    def in_use(self) -> bool:
        """Whether any client still has tasks out at workers, or in lanes."""
        return bool(self._shares.active or self._lanes)

    @property
    def idle_workers(self) -> int:
        return len(self._idle.workers)

    def count_ready(self) -> int:
        """About how many tasks are queued or running. Cancelled ones may still be counted."""
        backlogs = sum(
            each.queued_and_sent for each in self._backlogs.values() if each.worker.alive
        )
        return len(self._new) + len(self._parked) + self._lanes.count_tasks() + backlogs

    def paced_slots(self) -> Counter[Session]:
        """Slots that are left empty until a client's results have been used."""
        return self._pacing.idle_slots()

    def longest_wait(self, now: float) -> float:
        """For how long some worker has waited for the scheduler to get round to filling it."""
        return self._turns.longest_wait(now)

    def parked(self) -> list[tuple[Task, list[Worker]]]:
        """The first tasks that wait for particular workers to open, with those workers."""
        self._parked = [task for task in self._parked if task.state == QUEUED and not task.worker]
        find, first = self._cluster.find_workers, self._parked[: 3 * SAMPLE]
        return [(task, find(task.options.workers)) for task in first if task.options]

    def shared(self, results: Iterable[Result]) -> None:
        """These results have gained users, which may make them hot."""
        hot.mark(self._cluster, results)

    def add(self, tasks: list[Task]) -> None:
        self._new += tasks

    def adopt(self, task: Task, worker: Worker) -> None:
        """Puts a task straight into a window: it runs there already, or has reserved the worker."""
        self._enter_window(task, self._shares.of(task), self._backlogs[worker], False)

    def remove(self, task: Task) -> None:
        worker, task.worker = task.worker, None
        if worker is None or worker.assigned.pop(task.key, None) is None:
            return
        self._shares.returned(task)
        self._pacing.ended(task)
        self._freed[worker] = None

    def opened(self, worker: Worker) -> None:
        self._backlogs.touch(worker)
        self._locality.opened(worker)
        self._teams.reset()
        self._new += dict.fromkeys(self._parked)
        self._parked = []

    def closed(self, worker: Worker) -> list[Task]:
        """A worker takes no work. Returns the tasks that no longer wait for it, to be added again.

        One that will soon be back keeps its backlog. Idle workers may steal from it, but full
        ones would only spill to take its inputs.
        """
        self._idle.discard(worker)
        self._pacing.closed(worker)
        if worker.worth_waiting_for:
            return []
        self._teams.reset()
        return self._backlogs.empty(worker)

    def assignments(self, behind: bool = False) -> list[Assignment]:
        """The tasks to send now. `behind` means that the scheduler has reports waiting."""
        if self._freed:
            self._note_freed()
        if self._new:
            new, self._new = self._new, []
            hot.mark_inputs(self._cluster, new)
            for task in new:
                if task.state == QUEUED and task.worker is None:
                    self._route(task, is_alone=len(new) == 1)
        workers = self._turns.admit(self._backlogs.take_changed(), self._cluster.now, behind)
        workers.update(dict.fromkeys(self._pacing.woken(self._lanes.any_grown)))
        # Every free slot is filled before any window, so that no task queues beside an idle worker.
        for worker in workers:
            if worker.open and len(worker.assigned) < worker.slots:
                self._fill(worker, whole_window=False)
                if len(worker.assigned) < worker.slots and not self._pacing.is_waiting(worker):
                    self._idle.add(worker)
        for lane in self._lanes.take_grown():
            workers.update(dict.fromkeys(self._offer(lane)))
        for worker in workers:
            if worker.open:
                self._fill(worker, whole_window=True)
                if self._shares.any_nested:
                    self._fill_nested(worker)
        assignments, self._assignments = self._assignments, []
        return assignments

    def steal(self) -> None:
        """Called once the assignments have been sent, since it may recall some."""
        if not self._turns:  # or tasks would be moved for a delay that is the scheduler's
            self._stealing.balance()

    def tick(self) -> None:
        """Called once a policy cycle."""
        self._idle.sort()
        self._lanes.tick()
        self._teams.reset()
        self._backlogs.tick()
        self._shares.tick()
        for worker in self._backlogs if self._shares.any_nested else ():
            self._backlogs.touch(worker)

    def _note_freed(self) -> None:
        freed, self._freed = self._freed, {}
        for worker in freed:
            self._backlogs.touch(worker)
            if following := next(iter(worker.assigned.values()), None):
                due = self._cluster.now + following.group.seconds / worker.slots
                self._backlogs[worker].due = due

    def _route(self, task: Task, is_alone: bool) -> None:
        """Puts a ready task where it is to wait, or sends it at once if it is urgent."""
        options, share = task.options, self._shares.of(task)
        worker = None
        if self._stealing.recalled and (worker := self._stealing.thief_of(task)):
            self._backlogs.add(task, share, worker)
            return
        if options is not None:
            share.has_priorities |= bool(options.priority)
            named = self._cluster.find_workers(options.workers)
            if options.sets_up and named:  # it takes no slot, so nothing holds it back
                self._assign(task, share, self._backlogs[named[0]], urgent=True)
                return
            if named := [each for each in named if each.open]:
                worker = self._locality.soonest_of(task, named)
            elif options.workers and not options.allow_other_workers:
                self._parked.append(task)
                return
            elif options.team is not None:
                worker = self._locality.home(task) or self._teams.least_loaded(options.team)
        worker = worker or self._locality.home(task)
        urgent = options is not None and options.urgent
        if not urgent and self._shares.is_owed_a_turn(share):
            # A large job is owed a turn too, after a barrier, and its first tasks are neighbours.
            urgent = worker is None or self._backlogs[worker].urgent_seconds() < MOST_URGENT_SECONDS
        if urgent and worker is None and not self._idle.workers:
            worker = self._locality.soonest_free(task)
        if worker is None and is_alone and (taker := self._idle_taker(task)):
            self._assign(task, share, self._backlogs[taker], urgent=False)
            self._idle.move_to_end(taker)
        elif worker is None:
            self._lanes.add(task, share)
            if share.depth and (busy := self._locality.next_in_rotation()):
                self._backlogs.touch(busy)
        elif urgent and worker.open:
            backlog = self._backlogs[worker]
            backlog.add_urgent(task)
            self._assign(task, share, backlog, urgent=True)
        else:
            self._backlogs.add(task, share, worker, follows_input(task, worker))

    def _idle_taker(self, task: Task) -> Worker | None:
        """The worker that a lane would deal this task to at once, if that is plain to see."""
        if task.deps or self._lanes or not self._idle.workers:
            return None
        worker = next(iter(self._idle.workers))
        return None if self._backlogs[worker].queues or is_large(task, worker) else worker

    def _offer(self, lane: Lane) -> list[Worker]:
        """Deals a lane's runs to idle workers, those that have its inputs first. Returns them."""
        idle, takers = self._idle.workers, []

        def deal(worker: Worker) -> None:
            self._lanes.take_run(lane, worker)
            self._fill(worker, whole_window=False, from_lanes=False)
            self._idle.move_to_end(worker)
            takers.append(worker)

        if lane.hot and (holders := lane.hot[0].holders):
            fewer, more = sorted((holders.keys(), idle), key=len)
            for worker in list(islice((w for w in fewer if w in more), len(lane))):
                deal(worker)
        if idle and len(self._cluster.hosts) > 1 and self._lanes.has_work_for_all(lane):
            self._idle.sort_by_machine()  # where neighbouring runs meet, no link is crossed
        while lane and idle and self._lanes.is_worth_joining(lane, worker := next(iter(idle))):
            deal(worker)
        return takers

    def _fill(self, worker: Worker, whole_window: bool, from_lanes: bool = True) -> None:
        """Assigns tasks to a worker's free slots, or to its whole window."""
        backlog = self._backlogs[worker]
        while whole_window or len(worker.assigned) < worker.slots:
            if (share := self._next_share(backlog, from_lanes)) is None:
                self._pacing.release(worker)
                return
            if not self._serve(share, backlog, whole_window, from_lanes):
                return

    def _serve(self, share: Share, backlog: Backlog, whole_window: bool, from_lanes: bool) -> bool:
        """Assigns one task of a client's, or many if no other client waits.

        Returns False once the worker should be sent no more.
        """
        worker, queue = backlog.worker, backlog.queues[share]
        pacing, lanes, assigned = self._pacing, self._lanes, worker.assigned
        in_key_order = len(backlog.queues) == 1 and not share.has_priorities  # as pacing assumes
        no_other_waits = in_key_order and not lanes.has_others_than(share)
        from_lanes = from_lanes and share in lanes
        group, window = None, 0
        while (task := queue.first()) is not None:
            if task.group is not group:
                group = task.group
                is_saturated = self._turns or self._cluster.is_lagging
                most = SATURATED_DEPTH if is_saturated else MOST_DEPTH
                most = TINY_DEPTH if group.seconds < TINY_SECONDS else most
                depth = _depth(group.seconds, most, self._cluster.lag) if whole_window else 1
                window = worker.slots * depth
            if len(assigned) >= window:
                return False
            if from_lanes and lanes.take_earlier_step(task, share, worker):
                continue
            if whole_window and pacing.overfills_window(task, worker):
                return False
            hurried = queue.is_first_hurried()  # urgent at the worker, but no part of a burst
            if in_key_order and not hurried and pacing.delays(task, share, worker):
                if self._take_earlier_run(task, share, worker):
                    return True
                self._idle.discard(worker)
                return False
            queue.drop_first()
            self._assignments.append((task, worker, hurried))
            self._enter_window(task, share, backlog, urgent=False)
            if len(group.session.jobs) > 1 and not share.depth:
                for root in partners(task, worker):
                    queue.push(root, hurried=True)
            if queue and not no_other_waits:
                return True
        del backlog.queues[share]
        return True

    def _fill_nested(self, worker: Worker) -> None:
        """Sends tasks that other tasks wait for past a window that is full of shallower ones.

        Those may be unable to start until a waiting task ends, which would be a deadlock.
        """
        backlog, lanes = self._backlogs[worker], self._lanes
        while candidates := [*backlog.queues, *lanes.deepest()]:
            share = max(candidates, key=lambda each: each.depth)
            as_deep = sum(self._shares.of(t).depth >= share.depth for t in worker.assigned.values())
            if as_deep >= worker.slots or as_deep == len(worker.assigned):
                return
            if (queue := backlog.queues.get(share)) is None:
                lanes.take_any_run(share, worker)
            elif (task := queue.first()) is None:
                del backlog.queues[share]
            else:
                queue.drop_first()
                self._assign(task, share, backlog, urgent=False)

    def _next_share(self, backlog: Backlog, from_lanes: bool) -> Share | None:
        """The client to serve next. If its best task was in a lane, that is now in the backlog."""
        queues, lanes = backlog.queues, self._lanes
        if len(queues) == 1:
            (share,) = queues
            if not (share.has_priorities or lanes.has_others_than(share)):
                return share
        if not (from_lanes and lanes):
            return min(queues, key=Share.usage) if queues else None
        for share in sorted([*queues, *lanes.next_in_turn()], key=Share.usage):
            while share in lanes and (share not in queues or share.has_priorities):
                if (choice := lanes.choose(share, backlog.worker)) is None:
                    break
                own = queues[share].first() if share in queues else None
                if own is not None and priority(choice[1]) <= priority(own):
                    break
                lanes.take_run(choice[0], backlog.worker)
            if share in queues:
                return share
        return None

    def _take_earlier_run(self, delayed: Task, share: Share, worker: Worker) -> bool:
        choice = self._lanes.choose(share, worker) if share in self._lanes else None
        if choice is None or rank(choice[1]) > rank(delayed):
            return False
        self._lanes.take_run(choice[0], worker)
        return True

    def _assign(self, task: Task, share: Share, backlog: Backlog, urgent: bool) -> None:
        self._enter_window(task, share, backlog, urgent)
        self._assignments.append((task, backlog.worker, urgent))

    def _enter_window(self, task: Task, share: Share, backlog: Backlog, urgent: bool) -> None:
        worker = task.worker = backlog.worker
        assigned = worker.assigned
        if not assigned:
            backlog.due = self._cluster.now + task.group.seconds / worker.slots
        assigned[task.key] = task
        if len(assigned) == worker.slots:
            self._idle.discard(worker)
        self._shares.sent(share, task.key, urgent)


def _depth(seconds: float, most: int, lag: float) -> int:
    """How many tasks of this length a worker is sent for each slot."""
    work = WINDOW_SECONDS + min(LAGS_COVERED * lag, MOST_LAG_SECONDS)
    if seconds * (most - LEAST_DEPTH) <= work:
        return most
    return LEAST_DEPTH + int(work / seconds)
