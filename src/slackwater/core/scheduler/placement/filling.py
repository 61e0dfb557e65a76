"""Moves tasks from a worker's backlog into its window, and out of that again."""

from __future__ import annotations

from itertools import islice

from slackwater.core.scheduler.placement import locality, tuning
from slackwater.core.scheduler.placement.awards import Awards
from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs
from slackwater.core.scheduler.placement.following import partners
from slackwater.core.scheduler.placement.grouping import Grouped
from slackwater.core.scheduler.placement.lanes import Lanes
from slackwater.core.scheduler.placement.pacing import Pacing, is_large
from slackwater.core.scheduler.placement.queues import rank
from slackwater.core.scheduler.placement.settling import Settling
from slackwater.core.scheduler.placement.shares import Share, Shares, usage
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.teams import has_team
from slackwater.core.scheduler.placement.tuning import SAMPLE, STUCK_TIMES, TRIFLING
from slackwater.core.scheduler.placement.windows import is_full_by_shares, window_of, would_run_dry
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Task, Worker

Assignment = tuple[Task, Worker, bool]  # true if the task jumps that worker's own queue


class Filling:
    """Chooses whom a worker serves next, and how many of their tasks it takes."""

    def __init__(
        self,
        cluster: Cluster,
        shares: Shares,
        backlogs: Backlogs,
        lanes: Lanes,
        settling: Settling,
        stealing: Stealing,
    ) -> None:
        self._cluster = cluster
        self._shares = shares
        self._backlogs = backlogs
        self._lanes = lanes
        self._settling = settling
        self._stealing = stealing
        self.awards = Awards(cluster, shares, lanes, backlogs, stealing, self._serve_tenant)
        self.pacing = Pacing(cluster)
        self.assignments: list[Assignment] = []  # that have yet to be sent

    def assign(self, task: Task, share: Share, backlog: Backlog, urgent: bool) -> None:
        self.enter_window(task, share, backlog.worker)
        if urgent:
            share.user.urgent.add(task.key)
        self.assignments.append((task, backlog.worker, urgent))

    def enter_window(self, task: Task, share: Share, worker: Worker) -> None:
        task.worker, assigned = worker, worker.assigned
        if not assigned:
            worker.busy_since = self._cluster.now
        assigned[task.key] = task
        if len(assigned) == worker.slots:
            self._backlogs.idle.pop(worker, None)
        self._shares.count_out(share, 1)

    def leave_window(self, task: Task) -> None:
        """A task stops being queued or running. It may have been in no window."""
        worker, task.worker, key = task.worker, None, task.key
        if worker is None or worker.assigned.take(key) is None:
            return
        share = self._shares.of(task)
        self._shares.count_out(share, -1)
        share.user.urgent.discard(key)
        if self.pacing.waits:
            self.pacing.ended(task)
        self._backlogs[worker].urgent.pop(key, None)
        self._backlogs.changed[worker] = None

    def fill_slots(self, workers: dict[Worker, None]) -> None:
        """Lists as idle those that are left with a free one."""
        backlogs = self._backlogs
        for worker in workers:
            if len(worker.assigned) >= worker.slots or not worker.open:
                continue
            # What is now ready may have waited for this worker, as it is the slowest.
            defers = bool(backlogs.idle) and self._cluster.speeds.lags(worker)
            self._fill(worker, whole_window=False, from_lanes=not defers)
            if len(worker.assigned) < worker.slots and not self._is_held(worker):
                backlogs.idle[worker] = None
            if defers:
                backlogs.put_last(worker)

    def _is_held(self, worker: Worker) -> bool:
        """Whether its free slots are not on offer."""
        if worker.spared is not None or worker in self.pacing.waits:
            return True
        return worker in self._backlogs.express or self._backlogs[worker].awaited is not None

    def fill_from_backlog(self, worker: Worker) -> None:
        """Its free slots."""
        self._fill(worker, whole_window=False, from_lanes=False)

    def fill_windows(self, workers: dict[Worker, None]) -> None:
        most = len(self.assignments) + tuning.SENT_AT_ONCE
        for worker in workers:
            if not worker.open:
                continue
            if len(self.assignments) >= most:
                self._backlogs.changed[worker] = None
                continue
            self._fill(worker, whole_window=True, from_lanes=True)
            if self._shares.any_nested:
                self._fill_nested(worker)

    def _fill(self, worker: Worker, whole_window: bool, from_lanes: bool) -> None:
        backlog = self._backlogs[worker]
        from_lanes = from_lanes and worker not in self._backlogs.express
        while (has_free_slot := len(worker.assigned) < worker.slots) or whole_window:
            if has_free_slot and self._shares.contested:
                if self.awards.give_slot(backlog, from_lanes):
                    continue
                if not backlog.queues:
                    self.pacing.waits.pop(worker, None)
                return
            if (share := self._next_share(backlog, from_lanes)) is None:
                self.pacing.waits.pop(worker, None)
                return
            if not self._serve(share, backlog, whole_window, from_lanes):
                return

    def _serve_tenant(self, backlog: Backlog, from_lanes: bool) -> bool | None:
        """Fills one free slot. False if the worker must wait, and None if there is no task."""
        before = len(assigned := backlog.worker.assigned)
        while len(assigned) == before:
            if (share := self._next_share(backlog, from_lanes)) is None:
                return None
            if not self._serve(share, backlog, False, from_lanes):
                return False
        return True

    def _next_share(self, backlog: Backlog, from_lanes: bool) -> Share | None:
        """The client to serve next. If its best task was in a lane, that is now in the backlog."""
        queues, lanes, tenant = backlog.queues, self._lanes, None
        any_lanes = from_lanes and bool(lanes)
        if not (queues or any_lanes):
            return None
        if self._shares.contested:
            if (tenant := backlog.tenant) is None:
                return None
        elif len(queues) == 1:
            (share,) = queues
            if not (share.has_priorities or lanes.has_others_than(share)):
                return share
        if lanes.crowded:
            return self._settling.next_share(backlog, from_lanes)
        others, passed_over = lanes.in_turn() if any_lanes else [], set[Share]()
        while True:
            shares = [*queues, *others]
            if tenant is not None:
                shares += islice(tenant.in_lanes, SAMPLE if any_lanes else 0)
                shares = [each for each in shares if each.user.party is tenant]
            if passed_over:
                shares = [each for each in shares if each not in passed_over]
            if not shares:
                return None
            share = min(shares, key=usage)
            is_stocked = share in queues and not share.has_priorities
            if not any_lanes or is_stocked or lanes.stock(share, backlog):
                return share
            passed_over.add(share)

    def _serve(self, share: Share, backlog: Backlog, whole_window: bool, from_lanes: bool) -> bool:
        """Assigns a client's task, or many if no other waits. False once the worker has enough."""
        cluster, lanes, worker = self._cluster, self._lanes, backlog.worker
        queue = backlog.queues[share]
        in_key_order = len(backlog.queues) == 1 and not share.has_priorities  # as pacing assumes
        is_alone = in_key_order and not lanes.has_others_than(share)
        is_alone = is_alone and (whole_window or not self._shares.contested)
        from_lanes = from_lanes and share in lanes
        any_step = from_lanes and lanes.first_step(share) is not None
        if worker in self._stealing.stuck or (worker.slow is not None and worker.slow.tasks > 1):
            whole_window = False
        most, group, is_paced, rival = worker.slots, None, False, None
        in_a_row = most if whole_window and cluster.linger else 1
        while (task := queue.first()) is not None:
            if task.group is not group:
                group = task.group
                is_paced = in_key_order and (is_large(task, worker) or worker in self.pacing.waits)
                if whole_window:
                    most = window_of(task, worker, cluster, is_alone)
            if len(worker.assigned) >= most:
                is_untimed = whole_window and is_alone and not group.size
                if not is_untimed or is_full_by_shares(worker, cluster):
                    is_late = cluster.round_trip and whole_window and is_alone
                    if not (is_late and would_run_dry(task, worker, cluster)):
                        return False
            if type(queue) is Grouped and queue.is_reordering:
                is_paced = False  # what it would wait for has been set aside
                if queue.would_change_early:
                    if from_lanes and lanes.take_at_hand(share, queue.shelf):
                        continue
                    if len(worker.assigned) >= worker.slots:
                        return False  # those may yet make more for the tables that it has
            if worker.spared is not None and (rival := self._relief(task, share, worker, rival)):
                self._backlogs.add(task, share, rival)
                continue
            may_yield = any_step or (from_lanes and task.options is not None)
            if may_yield and self._yields(task, share, worker):
                continue
            hurried = queue.is_first_hurried()  # urgent at the worker, but no part of a burst
            if (
                is_paced
                and in_key_order
                and not hurried
                and self.pacing.delays(task, share, worker)
            ):
                self._backlogs.idle.pop(worker, None)
                return False
            queue.drop_first()
            self.assignments.append((task, worker, hurried))
            self.enter_window(task, share, worker)
            if len(group.session.jobs) > 1 and not share.depth:
                for root in partners(task, worker):
                    queue.push(root, True)
            if not is_alone and queue and (in_a_row := in_a_row - 1) <= 0:
                return True
        if backlog.queues[share] is queue:  # or a step that was added has had it regrouped
            del backlog.queues[share]
        return True

    def _yields(self, task: Task, share: Share, worker: Worker) -> bool:
        """Whether an earlier task has been taken from a lane, to go before this one."""
        step = self._lanes.first_step(share)
        may_be_one = has_team(task) or (step is not None and rank(step) <= rank(task))
        return may_be_one and self._lanes.take_earlier_step(task, share, worker)

    def _relief(self, task: Task, share: Share, slow: Worker, last: Worker | None) -> Worker | None:
        """A worker to take a slow one's task, and its neighbours while that pays. [slow-tasks]"""
        # Kept bytes leave only by stealing, which books the links, unless it is all but stopped
        # or they take next to no time beside what the task would lose here.
        times = slow.slow.tasks if slow.slow else 1.0
        copying = sum(dep.size for dep in task.deps if not dep.hot) / self._cluster.network_rate
        is_dear = (times - 1) * task.group.seconds <= TRIFLING * copying
        stays = times < STUCK_TIMES and is_dear and task.key not in slow.held  # unless it is remade
        if (stays or self._stealing.is_kept(task)) and locality.home(task, self._backlogs) is slow:
            return None
        backlogs, waiting = self._backlogs, sum(map(len, self._lanes.get(share, {}).values()))
        same = last and backlogs.sooner_than(slow, task, waiting, [last])
        return same or backlogs.sooner_than(slow, task, waiting, backlogs.sample())

    def _fill_nested(self, worker: Worker) -> None:
        """Sends tasks that other tasks wait for past a window that is full of shallower ones.

        Those may be unable to start until a waiting task ends, which would be a deadlock.
        """
        backlog, lanes = self._backlogs[worker], self._lanes
        while candidates := self.awards.may_pass([*backlog.queues, *lanes.deepest()], worker):
            share = max(candidates, key=lambda each: each.depth)
            as_deep = sum(self._shares.of(t).depth >= share.depth for t in worker.assigned.values())
            if as_deep >= worker.slots or as_deep == len(worker.assigned):
                return
            if (queue := backlog.queues.get(share)) is None:
                lanes.take_run(next(iter(lanes[share].values())), worker)
            elif (task := queue.first()) is None:
                del backlog.queues[share]
            else:
                queue.drop_first()
                self.assign(task, share, backlog, urgent=False)
