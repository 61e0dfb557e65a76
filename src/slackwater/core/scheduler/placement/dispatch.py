"""Takes ready tasks into the queues, and has workers' windows filled from them."""

from __future__ import annotations

from collections import Counter, deque
from collections.abc import Iterable
from itertools import islice
from typing import Literal

from slackwater.core.scheduler.placement import locality, tuning
from slackwater.core.scheduler.placement.backlogs import Backlogs
from slackwater.core.scheduler.placement.constraints import avoids, may_move, preferred, tied_to
from slackwater.core.scheduler.placement.crawlers import Crawlers
from slackwater.core.scheduler.placement.estimate import ending, longest_unbroken
from slackwater.core.scheduler.placement.express import Express
from slackwater.core.scheduler.placement.filling import Assignment, Filling
from slackwater.core.scheduler.placement.following import follows_input
from slackwater.core.scheduler.placement.lanes import Lane, Lanes, hot_inputs
from slackwater.core.scheduler.placement.levelling import Levelling
from slackwater.core.scheduler.placement.pacing import is_large
from slackwater.core.scheduler.placement.queues import Queue
from slackwater.core.scheduler.placement.settling import Settling
from slackwater.core.scheduler.placement.shares import Share, Shares
from slackwater.core.scheduler.placement.stealing import Stealing
from slackwater.core.scheduler.placement.tails import Tails
from slackwater.core.scheduler.placement.teams import Teams, group_made, has_team
from slackwater.core.scheduler.placement.tuning import (
    BURSTING_JOB,
    FILLING,
    MOST_BURST,
    MOST_URGENT_SECONDS,
    SAMPLE,
)
from slackwater.core.scheduler.placement.turns import Turns
from slackwater.core.scheduler.placement.windows import size_windows
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.notes import note_parked
from slackwater.core.state.records import QUEUED, Task, Worker
from slackwater.core.state.users import User


class Placement:
    """Owns where every queued or running task is: `Task.worker`, `Worker.assigned` and the queues.

    It never changes a task's state. Its caller reports the tasks that become QUEUED with `add`,
    starts those that `assignments` returns, and reports with `remove` each that stops being
    queued or running. With `by_memory`, work that grows moves from full workers to empty ones.
    """

    def __init__(self, cluster: Cluster, by_memory: bool) -> None:
        self._cluster = cluster
        self._by_memory = by_memory
        self.new: list[Task] = []  # that have yet to be routed
        self._parked: list[Task] = []
        self._backlogs = Backlogs(cluster)
        self.pool = self._backlogs.pool
        self._shares = Shares(self.pool)
        self._teams = Teams(cluster, self._backlogs)
        self._lanes = Lanes(cluster, self._shares, self._backlogs, self._teams)
        self._settling = Settling(cluster, self._shares, self._lanes, self._backlogs)
        self._stealing = Stealing(cluster, self._backlogs)
        self._filling = filling = Filling(
            cluster, self._shares, self._backlogs, self._lanes, self._settling, self._stealing
        )
        self.awards, self.pacing, self.remove = filling.awards, filling.pacing, filling.leave_window
        self.tails = tails = Tails(cluster, self._shares, self._backlogs, self._stealing)
        self._levelling = Levelling(cluster, self._shares, self._lanes, self._backlogs, tails.keeps)
        self.crawlers = Crawlers(cluster, self._backlogs, self._stealing)
        self._express = Express(cluster, self._shares, self._backlogs)
        self.turns = Turns()
        size_windows(cluster)
        self._stirred = False  # some worker was filled in this policy cycle
        self._gone: deque[int] = deque(maxlen=SAMPLE)  # the processes of the latest workers to go

    @property
    def busy(self) -> bool:
        """Whether `assignments` has more to do, even if nothing else happens."""
        return bool(self.new or self._backlogs.changed or self.turns)

    @property
    def idle_workers(self) -> int:
        return len(self._backlogs.idle)

    @property
    def express_workers(self) -> Iterable[Worker]:
        return self._backlogs.express

    def count_ready(self) -> int:
        """About how many tasks are queued or running. Cancelled ones may still be counted."""
        lanes = (len(lane) for own in self._lanes.values() for lane in own.values() if lane.first())
        backlogs = (each.queued_and_sent for each in self._backlogs.values() if each.worker.alive)
        return len(self.new) + len(self._parked) + sum(lanes) + sum(backlogs)

    def count_untied(self) -> Counter[User]:
        """Those of each user that are running, or that wait and could go to another worker."""
        counts = Counter[User]()
        queues: list[Queue] = [lane for own in self._lanes.values() for lane in own.values()]
        for worker in self.pool.workers:
            queues += self._backlogs[worker].queues.values()
            sent = worker.assigned.values()
            counts.update(task.group.session.principal for task in islice(sent, worker.slots))
            if len(worker.assigned) > worker.slots and not tied_to(last := next(reversed(sent))):
                counts[last.group.session.principal] += len(worker.assigned) - worker.slots
        for queue in queues:
            if (first := queue.first()) and not tied_to(first):
                counts[first.group.session.principal] += len(queue)
        return counts

    def parked(self) -> list[Task]:
        """The first tasks that wait for particular workers to open."""
        self._parked = [task for task in self._parked if task.state == QUEUED and not task.worker]
        return self._parked[: 3 * SAMPLE]

    def heads(self) -> list[Task]:
        """The first of those that wait for no worker in particular, or for one that is closed."""
        firsts = (lane.first() for own in self._lanes.values() for lane in own.values())
        return [*filter(None, firsts), *self.parked()]

    def unplaced(self) -> list[Task]:
        """The queued tasks that wait for no worker in particular, as all do while there is none."""
        lanes = (lane for own in self._lanes.values() for lane in own.values())
        found = [*self.new, *self._parked, *(task for lane in lanes for task in lane.tasks())]
        return [task for task in dict.fromkeys(found) if task.state == QUEUED and not task.worker]

    def home(self, task: Task) -> Worker | None:
        return locality.home(task, self._backlogs)

    def add(self, tasks: list[Task]) -> None:
        self.new += tasks

    def adopt(self, task: Task, worker: Worker) -> None:
        """Puts a task straight into a window: it runs there already, or has reserved the worker."""
        self._filling.enter_window(task, self._shares.of(task), self._backlogs[worker].worker)
        if has_team(task):
            self._stealing.jobs_with_teams[task.group.job] = None

    def opened(self, worker: Worker) -> None:
        self.pool.count(worker)
        self._backlogs.changed[worker] = None
        self._teams.reset()
        self.new += dict.fromkeys(self._parked)
        self._parked = []

    def closed(self, worker: Worker) -> list[Task]:
        """A worker takes no work. Returns the tasks that no longer wait for it, to be added again.

        One that will soon be back keeps its backlog, since full workers would only spill to take
        its inputs. [large-parts]
        """
        self._backlogs.idle.pop(worker, None)
        self.pool.count(worker)
        self.pacing.closed(worker)
        if not worker.alive:
            self._gone.append(worker.process)
        if worker.keeps_backlog:
            return []
        self._teams.reset()
        return self._backlogs.empty(worker)

    def assignments(self, behind: bool = False) -> list[Assignment]:
        """The tasks to send now. `behind` means that the scheduler has reports waiting."""
        backlogs, lanes = self._backlogs, self._lanes
        if self.new:
            new, self.new = self.new, []
            locality.mark_wanted_at_once(self._cluster, new)
            self.awards.foresee(new)
            self._route_all(new)
        workers, backlogs.changed = backlogs.changed, {}
        workers = self.turns.admit(workers, self._cluster.now, behind)
        workers.update(dict.fromkeys(self.pacing.woken()))
        # Every free slot is filled before any window, so that no task queues beside an idle worker.
        self._filling.fill_slots(workers)
        if not lanes.grown or self._offer_grown(workers, behind):
            self._filling.fill_windows(workers)
        else:
            backlogs.changed.update(workers)
        self._stirred |= bool(workers)
        assignments, self._filling.assignments = self._filling.assignments, []
        if self.turns or len(workers) > 1:
            self.turns.served(len(workers), len(assignments), self._cluster)
        if self._cluster.avoided:
            return [each for each in assignments if not self._diverts(each[0], each[1])]
        return assignments

    def steal(self) -> None:
        """Called once the assignments have been sent, since it may recall some."""
        if not self.turns:  # or tasks would be moved for a delay that is the scheduler's
            self._stealing.balance()

    def tick(self, slow: Iterable[Worker] = ()) -> None:
        """Called once a policy cycle, with the workers that are slow, or were until now."""
        if self._stirred:  # a few tasks are better off apart, and in empty memory [hot-keys]
            self._backlogs.arrange_idle(by_machine=False)
        self._stirred = False
        # These are offered nothing, but look for work. One that has recovered is then idle again.
        for worker in filter(self.pool.workers.__contains__, slow):
            self._backlogs.idle.pop(worker, None)
            self._backlogs.changed[worker] = None
        self._stealing.relieve_stuck()
        self._stealing.relieve_receivers()
        self.new += self._stealing.relieve_teams()
        self._lanes.tick()
        self._teams.reset()
        self._backlogs.tick()
        self._express.tick()
        self._shares.tick(self._cluster.now)
        self._settling.tick()
        self.awards.tick()
        self._levelling.tick()
        self._stealing.levelled = self._levelling.sources()
        if self._shares.any_nested:
            self._backlogs.changed.update(dict.fromkeys(self._backlogs))

    def _route_all(self, tasks: list[Task]) -> None:
        """A task that is just like the last follows that into its lane."""
        any_diverted = bool(self._cluster.steered or self._stealing.recalled)
        lane, last = None, tasks[0]
        for task in tasks:
            if task.state != QUEUED or task.worker is not None:
                continue
            if lane is not None and not any_diverted and _are_alike(task, last):
                lane.push(task, False)
            else:
                lane, last = self._route(task, len(tasks) == 1), task

    def _route(self, task: Task, is_alone: bool) -> Lane | None:
        """Puts it in the backlog of its thief, of a `_wished` worker, of its home or of a member of
        its team, unless it `_goes_ahead`. Any other goes to a lane, which may be returned."""
        cluster, backlogs, stealing = self._cluster, self._backlogs, self._stealing
        share, options, worker = self._shares.of(task), task.options, None
        if in_team := options is not None and options.team is not None:
            stealing.jobs_with_teams[task.group.job] = None
        if task.key in stealing.recalled and (thief := stealing.thief_of(task)):
            backlogs.add(task, share, thief)
            return None
        if options is not None and options.priority:
            share.has_priorities = True
        if (options is not None and options.workers) or task.key in cluster.steered:
            if (wished := self._wished(task, share)) is True:
                return None
            worker = wished
        if worker is None:
            worker = locality.home(task, backlogs)
            if worker is None and in_team:
                worker = self._teams.member_for(task)
            elif worker is None and task.sent_to in self._gone and not task.made:
                worker = None if hot_inputs(task) else backlogs.take_youngest_idle()
            elif worker is None and task.made and task.result.hot:
                # In a lane it would wait for a backlog's end, and then its many users for it.
                worker = backlogs.soonest(task, [*islice(backlogs.idle, 1), *backlogs.sample()])
            elif worker and backlogs.idle and self._by_memory and worker.load > FILLING:
                worker = locality.emptier(cluster, task, worker, backlogs)
        is_urgent = options is not None and options.urgent
        is_due = is_urgent or self._shares.is_owed_a_turn(share, task)
        if is_due and self._goes_ahead(task, share, worker):
            return None
        if worker is None:
            return self._add_homeless(task, share, is_alone)
        backlogs.add(task, share, worker, follows_input(task, worker))
        return None

    def _wished(self, task: Task, share: Share) -> Worker | Literal[True] | None:
        """For a task that names workers, or was steered to some. True if it is dealt with."""
        cluster, backlogs, options = self._cluster, self._backlogs, task.options
        wished = preferred(cluster, task)
        if wished and options and options.sets_up:  # it takes no slot, so nothing holds it up
            self._filling.assign(task, share, backlogs[wished[0]], urgent=True)
            return True
        is_steered = task.key in cluster.steered
        waited_for = (w for w in wished if w.open or (is_steered and w.worth_waiting_for))
        if (worker := backlogs.soonest(task, waited_for)) is None and tied_to(task):
            note_parked(task)
            self._parked.append(task)
            return True
        return worker

    def _diverts(self, task: Task, worker: Worker) -> bool:
        """Passes a task on from a worker that its user avoids, if another may run it."""
        cluster, backlogs = self._cluster, self._backlogs
        if not avoids(cluster, task, worker):
            return False
        others = preferred(cluster, task) or backlogs.sample(2 * SAMPLE)
        able = (each for each in others if each.open and may_move(cluster, task, worker, each))
        if other := backlogs.soonest(task, able):
            self.remove(task)
            backlogs.add(task, self._shares.of(task), other)
        return other is not None

    def _goes_ahead(self, task: Task, share: Share, worker: Worker | None) -> bool:
        """It is urgent, or its client is owed a turn. Returns whether it is sent at once."""
        backlogs = self._backlogs
        urgent = task.options is not None and task.options.urgent
        job = task.group.job
        is_one_of_many = share.sent and self._shares.active > SAMPLE
        is_small = max(job.active, job.declared) <= BURSTING_JOB
        if not (urgent or is_small) and is_one_of_many:
            return False  # half of all users are below their shares, and small jobs would queue
        if not self.awards.may_go_ahead(task, share):
            return False
        if not urgent:
            # A large job is owed a turn too, after a barrier, and its first tasks are neighbours.
            urgent = worker is None or sum(backlogs[worker].urgent.values()) < MOST_URGENT_SECONDS
            urgent = urgent and not self._settling.keeps_in_lane(task)
        if urgent and worker is None and is_small:
            worker = self._express.worker_for(task)
        if urgent and worker is None and not backlogs.idle:
            is_burst = len(share.user.urgent) < 4 * MOST_BURST  # or a search costs too much
            worker = self._soonest_free(task, 2 * SAMPLE if is_burst else 2)
        if not (urgent and worker and worker.open):
            return False
        backlogs[worker].put_ahead(task, self._cluster.now)
        if len(worker.assigned) >= worker.slots:  # so that an idle worker may yet take it
            backlogs.long[worker] = None
        self._filling.assign(task, share, backlogs[worker], urgent=True)
        return True

    def _add_homeless(self, task: Task, share: Share, is_alone: bool) -> Lane | None:
        """Returns its lane, if those like it may follow it there."""
        backlogs = self._backlogs
        is_plain = is_alone and not (task.deps or self._lanes or self._shares.contested)
        if is_plain and (taker := next(iter(backlogs.idle), None)) and not is_large(task, taker):
            # As its lane would, in half the time: journal/one-task.md.
            self._filling.assign(task, share, backlogs[taker], urgent=False)
            backlogs.put_last(taker)
            return None
        lane = self._lanes.add(task, share)
        if share.depth:
            backlogs.changed.update(dict.fromkeys(backlogs.sample(1)))
        return None if share.depth else lane

    def _soonest_free(self, task: Task, count: int) -> Worker | None:
        """Of a sample of workers, the one where it would end first if it went ahead. [small-job]"""

        def end(worker: Worker) -> float:
            running = min(len(worker.assigned), worker.slots)
            urgent = self._backlogs[worker].urgent
            together = longest_unbroken(worker)
            return ending(self._cluster, task, worker, running) + sum(urgent.values()) + together

        return min(self._backlogs.sample(count), key=end, default=None)

    def _offer_grown(self, takers: dict[Worker, None], behind: bool) -> bool:
        """Adds to `takers`. False if some lanes are left for the next turn."""
        slots = tuning.SENT_WHEN_BEHIND if behind else tuning.SLOTS_AT_ONCE
        lanes, most = self._lanes, len(self._filling.assignments) + slots
        grown, lanes.grown = lanes.grown, {}
        is_done = True
        for lane in grown if self._backlogs.idle else ():
            if is_done := len(self._filling.assignments) < most:
                takers.update(dict.fromkeys(self._offer(lane)))
            else:
                lanes.grown[lane] = None
        return is_done

    def _offer(self, lane: Lane) -> list[Worker]:
        """Deals a lane's runs to idle workers, and returns them."""
        cluster, backlogs, takers = self._cluster, self._backlogs, list[Worker]()
        if (head := lane.first()) is None:
            return takers
        if len(cluster.hosts) > 1 and lane.foreseen(head) >= 2 * self.pool.slots:
            backlogs.arrange_idle(by_machine=True)  # runs then meet on no link [wide-night]
        idle, holders = backlogs.idle, (lane.hot and lane.hot[0].holders) or {}
        fewer, more = sorted((holders.keys(), idle.keys()), key=len)
        near = (w for w in fewer if w in more and not avoids(cluster, head, w))
        near = (w for w in near if not (group_made(head) and backlogs.is_fuller(w)))
        first = list(islice(near, len(lane)))[::-1]  # [dear-table]
        while lane and self.awards.has_room(head):
            welcome = (w for w in idle if not avoids(cluster, head, w))
            worker = first.pop() if (is_holder := bool(first)) else next(welcome, None)
            if worker is None or not (is_holder or self._lanes.is_worth_joining(lane, worker)):
                break
            self._lanes.take_run(lane, worker)
            self._filling.fill_from_backlog(worker)
            backlogs.put_last(worker)
            takers.append(worker)
        return takers


def _are_alike(task: Task, other: Task) -> bool:
    return task.group is other.group and task.deps == other.deps and task.options == other.options
