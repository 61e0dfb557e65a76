"""Ready tasks that belong on no worker in particular, in one lane for each set of hot inputs.

Workers keep to the lanes whose inputs they hold, and take runs of neighbouring tasks.
"""

from __future__ import annotations

from heapq import heappop, heappush
from itertools import islice

from slackwater.config.limits import MIB
from slackwater.core.scheduler.cluster import Cluster
from slackwater.core.scheduler.pacing import last_use
from slackwater.core.scheduler.records import Lane, Session, Task, Worker
from slackwater.protocol.base import KEY_MASK

LONGEST_RUN = 48  # of neighbouring tasks that one worker takes from a lane
SHORTEST_RUN_SECONDS = 0.001
TASKS_A_ROOT = 16  # assumed of the part of a graph that is still streaming in
RUN_SHARE = 4  # a run's results may wait in this fraction of a worker's room
LEAST_WAITING = 3  # results that may always wait there, as when their size is not yet known
STEPS_TO_SHUFFLE = 3  # tasks from a root to the partition that is split, both included
SAMPLE = 16  # workers, lanes or sessions looked at for one choice


def order_of(task: Task) -> int:
    return task.key if task.options is None else task.key - (task.options.priority << 63)


def missing_bytes(inputs: tuple[Task, ...], worker: Worker) -> int:
    held, incoming = worker.held, worker.incoming
    return sum(
        each.size
        for each in inputs
        if each.key not in held and each.key not in incoming and each.data is None
    )


def _roots_a_partition(task: Task) -> int:
    """How many tasks like this one go into a partition that is about to be shuffled, or 0."""
    roots = 1
    for _ in range(STEPS_TO_SHUFFLE):
        if task.divided:
            return roots
        if not task.dependents:
            break
        task = task.dependents[-1]
        roots *= max(sum(not dep.hot for dep in task.deps[:SAMPLE]), 1)
    return 0


class Lanes:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.sessions: dict[Session, None] = {}  # those with lanes, the longest unserved first
        self.fresh: dict[Lane, Session] = {}  # not yet shown to idle workers

    def add(self, task: Task, hot: tuple[Task, ...]) -> None:
        session = task.group.session
        if (lane := session.lanes.get(hot)) is None:
            lane = session.lanes[hot] = Lane(hot)
            self.sessions[session] = None
        heappush(lane.orders, order_of(task))
        lane.added += 1
        self.fresh[lane] = session

    def show_again(self) -> None:
        for session in self.sessions:
            self.fresh.update(dict.fromkeys(islice(session.lanes.values(), SAMPLE), session))

    def take_run(self, lane: Lane, session: Session) -> list[int]:
        orders = lane.orders
        run = [
            heappop(orders) for _ in range(min(self._run_length(lane), LONGEST_RUN, len(orders)))
        ]
        for _ in range(len(run) - self._fitting(run)):
            heappush(orders, run.pop())
        if not orders and session.lanes.get(lane.hot) is lane:
            del session.lanes[lane.hot]
            if not session.lanes:
                del self.sessions[session]
        return run

    def choose(self, session: Session, worker: Worker) -> Lane | None:
        """The earliest lane whose inputs are here; failing that, the one shortest of workers."""
        lanes = list(islice(session.lanes.values(), SAMPLE))
        if len(lanes) > 1:
            lanes.sort(key=lambda lane: lane.orders[0])
            top = lanes[0].orders[0] >> 63
            lanes = [lane for lane in lanes if lane.orders[0] >> 63 == top]
        for lane in lanes:
            if all(each.key in worker.held and each.key not in worker.on_disk for each in lane.hot):
                return lane
        if len(worker.assigned) >= worker.slots:
            # A busy worker only queues for inputs that are already on their way.
            lanes = [lane for lane in lanes if self._is_expecting(worker, lane)] or [
                lane for lane in lanes if len(lane.orders) > 2 * len(self._cluster.workers)
            ]
        lanes = [lane for lane in lanes if self.is_worth_joining(lane, worker)]
        return max(
            lanes,
            key=lambda lane: len(lane.orders) / (1 + len(lane.hot[0].holders or ())),
            default=None,
        )

    def is_worth_joining(self, lane: Lane, worker: Worker) -> bool:
        """Whether a lane's tasks would wait longer for its holders than its inputs take to copy."""
        missing = missing_bytes(lane.hot, worker)
        head = self._cluster.tasks.get(lane.orders[0] & KEY_MASK)
        if missing < MIB or head is None:
            return True
        holders = min((each.holders or {} for each in lane.hot), key=len)
        sample = [each for each in islice(holders, SAMPLE) if each.open]
        if not sample:
            return True
        now = self._cluster.now
        wait = min(abs(each.due - now) + len(each.assigned) * head.group.seconds for each in sample)
        wait += len(lane.orders) * head.group.seconds / len(holders)
        return wait > missing / self._cluster.network_rate

    def _run_length(self, lane: Lane) -> int:
        """A worker's share of the lane, but at least enough to be worth a message."""
        head = self._cluster.tasks.get(lane.orders[0] & KEY_MASK) if lane.orders else None
        if head is None:
            return 1
        # Partitions of a shuffle go singly, so neighbours end together and their pieces can go.
        if roots := _roots_a_partition(head):
            return roots
        job = head.group.job
        to_come = max(job.declared - job.received, 0) // TASKS_A_ROOT
        share = (lane.added + to_come) // len(self._cluster.workers)
        return max(share, int(SHORTEST_RUN_SECONDS / (head.group.seconds + 5e-5)), 1)

    def _fitting(self, run: list[int]) -> int:
        """How much of a run to take, so that results that are soon used don't overfill a worker.

        Several workers then share the roots of one reduction, and end it before they start more.
        """
        cluster = self._cluster
        budget = cluster.room // (RUN_SHARE * len(cluster.workers))
        waiting: list[tuple[int, int]] = []  # a heap of last uses, with sizes
        used = 0
        for count, order in enumerate(run if budget else ()):
            if (task := cluster.tasks.get(order & KEY_MASK)) is None:
                continue
            group = task.group
            if (size := group.size or budget // LEAST_WAITING) * len(run) <= budget:
                continue
            while waiting and waiting[0][0] < task.key:
                used -= heappop(waiting)[1]
            if used + size > budget and len(waiting) >= LEAST_WAITING:
                return count
            if 0 < (freed := last_use(task)) < group.last_key:  # or it is kept, wherever it runs
                heappush(waiting, (freed, size))
                used += size
        return len(run)

    def _is_expecting(self, worker: Worker, lane: Lane) -> bool:
        latest = next(reversed(worker.assigned.values()))
        return all(each in latest.deps for each in lane.hot)
