"""Takes ready tasks into the queues, and fills workers' windows from them."""

from __future__ import annotations

from itertools import islice

from slackwater.core.scheduler.placement import locality
from slackwater.core.scheduler.placement.backlogs import Backlog, Backlogs
from slackwater.core.scheduler.placement.constraints import preferred, tied_to
from slackwater.core.scheduler.placement.estimate import ending
from slackwater.core.scheduler.placement.following import follows_input, partners
from slackwater.core.scheduler.placement.lanes import Lane, Lanes
from slackwater.core.scheduler.placement.pacing import Pacing, is_large
from slackwater.core.scheduler.placement.queues import priority
from slackwater.core.scheduler.placement.settling import Settling
from slackwater.core.scheduler.placement.shares import Share, Shares
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.teams import Teams
from slackwater.core.scheduler.placement.tuning import (
    FILLING,
    MOST_URGENT_SECONDS,
    SAMPLE,
    STUCK_TIMES,
)
from slackwater.core.scheduler.placement.turns import Turns
from slackwater.core.scheduler.placement.windows import window
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.notes import note_parked
from slackwater.core.state.records import QUEUED, Task, Worker

TRIFLING = 100  # a copy that saves so many times its own time can't crowd a link

Assignment = tuple[Task, Worker, bool]  # true if the task jumps that worker's own queue


class Placement:
    """Owns where every queued or running task is: `Task.worker`, `Worker.assigned` and the queues.

    It never changes a task's state. Its caller reports the tasks that become QUEUED with `add`,
    starts those that `assignments` returns, and reports with `remove` each that stops being
    queued or running. With `by_memory`, work that grows moves from full workers to empty ones.
    """

    def __init__(self, cluster: Cluster, by_memory: bool) -> None:
        self._cluster = cluster
        self._by_memory = by_memory
        self._new: list[Task] = []
        self._parked: list[Task] = []
        self._assignments: list[Assignment] = []
        self._shares = Shares(cluster)
        self._backlogs = Backlogs(cluster)
        self._teams = Teams(cluster, self._backlogs)
        self._lanes = Lanes(cluster, self._shares, self._backlogs, self._teams)
        self._settling = Settling(cluster, self._shares, self._lanes, self._backlogs)
        self._stealing = Stealing(cluster, self._backlogs)
        self.pacing = Pacing(cluster)
        self.turns = Turns()
        self._stirred = False  # some worker was filled in this policy cycle

    @property
    def busy(self) -> bool:
        """Whether `assignments` has more to do, even if nothing else happens."""
        return bool(self._new or self._backlogs.changed or self.turns)

    @property
    def idle_workers(self) -> int:
        return len(self._backlogs.idle)

    def count_ready(self) -> int:
        """About how many tasks are queued or running. Cancelled ones may still be counted."""
        lanes = (len(lane) for own in self._lanes.values() for lane in own.values() if lane.first())
        backlogs = (each.queued_and_sent for each in self._backlogs.values() if each.worker.alive)
        return len(self._new) + len(self._parked) + sum(lanes) + sum(backlogs)

    def parked(self) -> list[Task]:
        """The first tasks that wait for particular workers to open."""
        self._parked = [task for task in self._parked if task.state == QUEUED and not task.worker]
        return self._parked[: 3 * SAMPLE]

    def home(self, task: Task) -> Worker | None:
        return locality.home(task, self._backlogs)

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
        if self.pacing.waits:
            self.pacing.ended(task)
        self._backlogs[worker].urgent.pop(task.key, None)
        self._backlogs.changed[worker] = None

    def opened(self, worker: Worker) -> None:
        self._backlogs.changed[worker] = None
        self._teams.reset()
        self._new += dict.fromkeys(self._parked)
        self._parked = []

    def closed(self, worker: Worker) -> list[Task]:
        """A worker takes no work. Returns the tasks that no longer wait for it, to be added again.

        One that will soon be back keeps its backlog, since full workers would only spill to take
        its inputs. [large-parts]
        """
        self._backlogs.idle.pop(worker, None)
        self.pacing.closed(worker)
        if worker.keeps_backlog:
            return []
        self._teams.reset()
        return self._backlogs.empty(worker)

    def assignments(self, behind: bool = False) -> list[Assignment]:
        """The tasks to send now. `behind` means that the scheduler has reports waiting."""
        backlogs, lanes = self._backlogs, self._lanes
        if self._new:
            new, self._new = self._new, []
            locality.mark_wanted_at_once(self._cluster, new)
            self._route_all(new)
        workers, backlogs.changed = backlogs.changed, {}
        workers = self.turns.admit(workers, self._cluster.now, behind)
        workers.update(dict.fromkeys(self.pacing.woken()))
        # Every free slot is filled before any window, so that no task queues beside an idle worker.
        for worker in workers:
            if worker.open and len(worker.assigned) < worker.slots:
                # What is now ready may have waited for this worker, as it is the slowest.
                defers = bool(backlogs.idle) and self._cluster.speeds.lags(worker)
                self._fill(worker, whole_window=False, from_lanes=not defers)
                is_held = worker.spared or worker in self.pacing.waits
                if len(worker.assigned) < worker.slots and not is_held:
                    backlogs.idle[worker] = None
                if defers:
                    backlogs.put_last(worker)
        grown, lanes.grown = lanes.grown, {}
        for lane in grown if backlogs.idle else ():
            workers.update(dict.fromkeys(self._offer(lane)))
        for worker in workers:
            self._stirred = True
            if worker.open:
                self._fill(worker, whole_window=True)
                if self._shares.any_nested:
                    self._fill_nested(worker)
        assignments, self._assignments = self._assignments, []
        return assignments

    def steal(self) -> None:
        """Called once the assignments have been sent, since it may recall some."""
        if not self.turns:  # or tasks would be moved for a delay that is the scheduler's
            self._stealing.balance()

    def tick(self) -> None:
        """Called once a policy cycle."""
        if self._stirred:  # a few tasks are better off apart, and in empty memory [hot-keys]
            self._backlogs.arrange_idle(by_machine=False)
        self._stirred = False
        speeds = self._cluster.speeds
        were_slow = [worker for worker in speeds.spared if worker.alive]
        speeds.review()
        # These are offered nothing, but look for work. One that has recovered is then idle again.
        for worker in (*were_slow, *speeds.spared):
            self._backlogs.idle.pop(worker, None)
            self._backlogs.changed[worker] = None
        self._stealing.relieve_stuck()
        self._new += self._stealing.relieve_teams()
        self._lanes.tick()
        self._teams.reset()
        self._backlogs.tick()
        self._shares.tick()
        self._settling.tick()
        if self._shares.any_nested:
            self._backlogs.changed.update(dict.fromkeys(self._backlogs))

    def _route_all(self, tasks: list[Task]) -> None:
        """A task that is just like the one before it follows that into its lane."""
        lane, last = None, tasks[0]
        any_diverted = self._cluster.steered or self._stealing.recalled
        for task in tasks:
            if task.state != QUEUED or task.worker is not None:
                continue
            is_alike = task.group is last.group and task.deps == last.deps
            if lane is not None and is_alike and task.options == last.options and not any_diverted:
                lane.push(task)
            else:
                lane, last = self._route(task, is_alone=len(tasks) == 1), task

    def _route(self, task: Task, is_alone: bool) -> Lane | None:
        """Puts a ready task where it is to wait, or sends it at once. Returns its lane, if any."""
        cluster, backlogs = self._cluster, self._backlogs
        options, share, worker = task.options, self._shares.of(task), None
        if self._stealing.recalled and (worker := self._stealing.thief_of(task)):
            backlogs.add(task, share, worker)
            return None
        if options is not None or task.key in cluster.steered:
            share.has_priorities |= bool(priority(task))
            wished = preferred(cluster, task)
            if wished and options and options.sets_up:  # it takes no slot, so nothing holds it up
                self._assign(task, share, backlogs[wished[0]], urgent=True)
                return None
            is_steered = task.key in cluster.steered
            waited_for = (w for w in wished if w.open or (is_steered and w.worth_waiting_for))
            if (worker := backlogs.soonest(task, waited_for)) is None and tied_to(task):
                note_parked(task)
                self._parked.append(task)
                return None
        if worker is None and (worker := locality.home(task, backlogs)) is not None:
            if backlogs.idle and self._by_memory and worker.load > FILLING:
                worker = locality.emptier(cluster, task, worker, backlogs)
        elif worker is None and options is not None and options.team is not None:
            worker = self._teams.member_for(task)
        urgent = options is not None and options.urgent
        if not urgent and self._shares.is_owed_a_turn(share):
            # A large job is owed a turn too, after a barrier, and its first tasks are neighbours.
            urgent = worker is None or sum(backlogs[worker].urgent.values()) < MOST_URGENT_SECONDS
            urgent = urgent and not self._settling.keeps_in_lane(task)
        if urgent and worker is None and not backlogs.idle:
            worker = self._soonest_free(task)
        is_plain = worker is None and is_alone and not (task.deps or self._lanes)
        if is_plain and (taker := next(iter(backlogs.idle), None)) and not is_large(task, taker):
            # As its lane would, in half the time: journal/one-task.md.
            self._assign(task, share, backlogs[taker], urgent=False)
            backlogs.put_last(taker)
        elif worker is None:
            lane = self._lanes.add(task, share)
            if not share.depth:
                return lane
            backlogs.changed.update(dict.fromkeys(backlogs.sample(1)))
        elif urgent and worker.open:
            backlogs[worker].urgent[task.key] = task.group.seconds / worker.slots
            self._assign(task, share, backlogs[worker], urgent=True)
        else:
            backlogs.add(task, share, worker, follows_input(task, worker))
        return None

    def _soonest_free(self, task: Task) -> Worker | None:
        """Of a sample of workers, the one where it would end first if it went ahead. [small-job]"""

        def end(worker: Worker) -> float:
            running = min(len(worker.assigned), worker.slots)
            urgent = self._backlogs[worker].urgent
            return ending(self._cluster, task, worker, running) + sum(urgent.values())

        return min(self._backlogs.sample(2 * SAMPLE), key=end, default=None)

    def _offer(self, lane: Lane) -> list[Worker]:
        """Deals a lane's runs to idle workers, and returns them."""
        cluster, backlogs, takers = self._cluster, self._backlogs, list[Worker]()
        if (head := lane.first()) is None:
            return takers
        if len(cluster.hosts) > 1 and lane.foreseen(head) >= 2 * cluster.slots:
            backlogs.arrange_idle(by_machine=True)  # runs then meet on no link [wide-night]
        idle, holders = backlogs.idle, (lane.hot and lane.hot[0].holders) or {}
        fewer, more = sorted((holders.keys(), idle.keys()), key=len)
        first = list(islice((w for w in fewer if w in more), len(lane)))[::-1]  # [dear-table]
        while lane and idle:
            worker = first.pop() if (is_holder := bool(first)) else next(iter(idle))
            if not (is_holder or self._lanes.is_worth_joining(lane, worker)):
                break
            self._lanes.take_run(lane, worker)
            self._fill(worker, whole_window=False, from_lanes=False)
            backlogs.put_last(worker)
            takers.append(worker)
        return takers

    def _fill(self, worker: Worker, whole_window: bool, from_lanes: bool = True) -> None:
        """Assigns tasks to a worker's free slots, or to its whole window."""
        backlog = self._backlogs[worker]
        while whole_window or len(worker.assigned) < worker.slots:
            if (share := self._next_share(backlog, from_lanes)) is None:
                self.pacing.waits.pop(worker, None)
                return
            if not self._serve(share, backlog, whole_window, from_lanes):
                return

    def _serve(self, share: Share, backlog: Backlog, whole_window: bool, from_lanes: bool) -> bool:
        """Assigns a client's task, or many if no other waits. False once the worker has enough."""
        worker, queue, lanes = backlog.worker, backlog.queues[share], self._lanes
        in_key_order = len(backlog.queues) == 1 and not share.has_priorities  # as pacing assumes
        no_other_waits = in_key_order and not lanes.has_others_than(share)
        from_lanes = from_lanes and share in lanes
        any_step = from_lanes and lanes.first_step(share) is not None
        group, most, rival = None, worker.slots, None
        whole_window &= not (
            worker in self._stealing.stuck or (worker.slow and worker.slow.tasks > 1)
        )
        while (task := queue.first()) is not None:
            if task.group is not group:
                group = task.group
                most = window(task, worker, self._cluster.lag) if whole_window else most
            if len(worker.assigned) >= most:
                return False
            if worker.spared and (rival := self._relief(task, share, worker, rival)):
                self._backlogs.add(task, share, rival)
                continue
            may_yield = any_step or (from_lanes and task.options is not None)
            if may_yield and lanes.take_earlier_step(task, share, worker):
                continue
            hurried = queue.is_first_hurried()  # urgent at the worker, but no part of a burst
            if in_key_order and not hurried and self.pacing.delays(task, share, worker):
                self._backlogs.idle.pop(worker, None)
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

    def _relief(self, task: Task, share: Share, slow: Worker, last: Worker | None) -> Worker | None:
        """A worker to take a slow one's task, and its neighbours while that pays. [slow-tasks]"""
        # Kept bytes leave only by stealing, which books the links, unless it is all but stopped
        # or they take next to no time beside what the task would lose here.
        times = slow.slow.tasks if slow.slow else 1.0
        copying = sum(dep.size for dep in task.deps if not dep.hot) / self._cluster.network_rate
        is_dear = (times - 1) * task.group.seconds <= TRIFLING * copying
        stays = times < STUCK_TIMES and is_dear and task.key not in slow.held  # unless it is remade
        if stays and locality.home(task, self._backlogs) is slow:
            return None
        backlogs, waiting = self._backlogs, sum(map(len, self._lanes.get(share, {}).values()))
        same = last and backlogs.sooner_than(slow, task, waiting, [last])
        return same or backlogs.sooner_than(slow, task, waiting, backlogs.sample())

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
                lanes.take_run(next(iter(lanes[share].values())), worker)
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
        if lanes.crowded:
            return self._settling.next_share(backlog, from_lanes)
        if not (from_lanes and lanes):
            return min(queues, key=Share.usage) if queues else None
        in_turn = sorted([*queues, *lanes.next_in_turn()], key=Share.usage)
        return next((share for share in in_turn if lanes.stock(share, backlog)), None)

    def _assign(self, task: Task, share: Share, backlog: Backlog, urgent: bool) -> None:
        self._enter_window(task, share, backlog, urgent)
        self._assignments.append((task, backlog.worker, urgent))

    def _enter_window(self, task: Task, share: Share, backlog: Backlog, urgent: bool) -> None:
        worker = task.worker = backlog.worker
        assigned = worker.assigned
        if not assigned:
            worker.busy_since = self._cluster.now
        assigned[task.key] = task
        if len(assigned) == worker.slots:
            self._backlogs.idle.pop(worker, None)
        self._shares.sent(share, task.key, urgent)
