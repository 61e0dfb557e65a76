"""How many bytes of results a user may keep on the workers, in memory or on disk.

By default, a user who is alone may fill the cluster. While others are connected, a user may keep a
few times what that leaves free, so there is always room for the next one.

A task's size is not known until one of its group has finished. Until then it is taken to be that of
its user's largest kept results. Such a guess may delay a task, but never fails one.
"""

from __future__ import annotations

from collections import Counter

from slackwater.config.limits import INLINE_BYTES, MIB
from slackwater.core.scheduler.base.tuning import (
    CROWDED,
    IDLE_SHARE,
    SMALL_USER,
    SURVEY_SECONDS_A_RECORD,
    SURVEYED_A_SLOT,
    TIMES_FREE,
)
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import RUNNING, Result, Task, Worker
from slackwater.core.state.unclaimed import with_unclaimed
from slackwater.core.state.users import User


def _beyond_inputs(task: Task, size: int) -> int:
    return max(size - sum(dep.size for dep in task.deps if dep.refs == 1), 0)


def _is_unknown(task: Task) -> bool:
    return not (task.group.size or (task.options and task.options.sets_up))


def _asker(cluster: Cluster, result: Result) -> User:
    """Of the most copies."""
    counts = cluster.copies_asked(result.key)
    return cluster.sessions.get(max(counts, key=counts.__getitem__), result.group.session).principal


def kept_by_user(cluster: Cluster) -> Counter[User]:
    """Each result counts once. A further copy counts for the user who asked for it, if any did."""
    kept = Counter[User]()
    for job in cluster.jobs.values():
        kept[job.session.principal] += job.distinct
    for result in cluster.results(cluster.requested_copies):
        made = max(min(len(result.holders or ()), cluster.requested_copies[result.key]), 1)
        own = min(max(cluster.copies_asked(result.key)[0], 1), made)
        kept[result.group.session.principal] += (own - 1) * result.size
        kept[_asker(cluster, result)] += (made - own) * result.size
    return kept


class KeptQuota:
    """Says which tasks and copies their users have room for."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self.kept: Counter[User] = Counter()
        self._coming: Counter[User] = Counter()  # from tasks that have been sent or admitted
        self._guessed: Counter[User] = Counter()  # the same, from those of unknown size
        self._guessed_since: dict[Task, float] = {}
        self._largest: Counter[User] = Counter()
        self._small: Counter[tuple[User, str]] = Counter()  # bytes, by the name of their group
        self._gangs: dict[tuple[User, str], Result] = {}  # the latest one's smallest, by its name
        self._free = 0
        self._spare: dict[Worker, int] = {}
        self._present: set[User] = set()
        self._working: set[User] = set()
        self.next_survey = float("-inf")

    @property
    def is_crowded(self) -> bool:
        return self._cluster.stored > self._crowd

    @property
    def _crowd(self) -> float:
        return CROWDED * self._cluster.capacity

    def may_bind(self, user: User) -> bool:
        return bool(user.kept_quota) or self.is_crowded

    def is_small(self, user: User) -> bool:
        return self.kept[user] <= SMALL_USER * self._cluster.capacity

    def growth(self, task: Task) -> int:
        """What running a task is expected to add to the bytes that are kept."""
        group = task.group
        is_many = self._small[group.session.principal, group.report.name] > MIB
        return _beyond_inputs(task, group.size) if group.size > INLINE_BYTES or is_many else 0

    def survey(self) -> None:
        """Counts again, unless the last count is still fresh."""
        cluster = self._cluster
        if cluster.now < self.next_survey:
            return
        self._spare = {}
        records = len(cluster.jobs) + SURVEYED_A_SLOT * cluster.slots
        self.kept, self._coming = kept_by_user(cluster), Counter()
        self._guessed, self._largest, self._small = Counter(), Counter(), Counter()
        lately = cluster.now - IDLE_SHARE * cluster.settings.full_timeout
        self._working = set()
        for job in cluster.jobs.values():
            user = job.session.principal
            if job.held:
                sizes = (group.size for group in job.groups.values())
                self._largest[user] = max(self._largest[user], 0, *sizes)
                records += len(job.groups)
                for name, group in job.groups.items() if user.kept_quota else ():
                    if group.size <= INLINE_BYTES:
                        self._small[user, name] += group.in_memory + group.spilled_bytes
            if job.active or job.ended > lately:
                self._working.add(user)
        records += len(cluster.requested_copies) + len(cluster.guest_copies)
        self.next_survey = cluster.now + SURVEY_SECONDS_A_RECORD * records
        self._count_coming_copies()
        earlier, self._guessed_since = self._guessed_since, {}
        for worker in cluster.workers.values():
            for task in worker.assigned.values():
                if task.state == RUNNING and not _is_unknown(task):
                    self._coming[task.group.session.principal] += self.growth(task)
                elif task.state == RUNNING:
                    # A guess lapses, since its task may be waiting for one that it holds back.
                    since = self._guessed_since[task] = earlier.get(task, cluster.now)
                    if cluster.now - since < cluster.settings.full_timeout:
                        self._guessed[task.group.session.principal] += self._guess(task)
        self._present = {each.principal for each in cluster.sessions.values()}
        self._free = cluster.capacity - self.kept.total() - self._coming.total()

    def _count_coming_copies(self) -> None:
        cluster, requested = self._cluster, self._cluster.requested_copies
        for result in cluster.results(requested):
            lacking = min(requested[result.key], len(cluster.workers)) - len(result.holders or ())
            if lacking > 0 and result.refs and (asker := _asker(cluster, result)).kept_quota:
                self._coming[asker] += lacking * result.size

    def take_copies(self, user: User, results: list[Result], count: int) -> str:
        """Counts what `count` copies of each would add, or says why there is no room for that."""
        requested, size = self._cluster.requested_copies, 0
        for result in results:
            counted = max(requested.get(result.key, 0), not result.literal or bool(result.holders))
            size += max(count - counted, 0) * result.size
        if not size or not (user.kept_quota or size + self._cluster.stored > self._crowd):
            return ""
        self.survey()
        if not self._has_room(user, size, 0):
            quota = f"its quota is {user.kept_quota / MIB:,.0f} MiB"
            return (
                f"{user.name} keeps {(self.kept[user] + self._coming[user]) / MIB:,.0f} MiB of "
                f"results, and these copies need {size / MIB:,.0f} MiB more, but "
                f"{quota if user.kept_quota else 'the rest is kept for other users'}: "
                "release futures"
            )
        self._coming[user] += size
        self._free -= size
        return ""

    def free_on(self, worker: Worker) -> int:
        """Once its window has run. Further copies count as free, as they are dropped first."""
        if worker not in self._spare:
            hot = (result for key, result in self._cluster.hot.items() if key in worker.held)
            self._spare[worker] = sum(r.size - r.size // max(len(r.holders or ()), 1) for r in hot)
        coming = sum(map(self.growth, worker.assigned.values()))
        return worker.capacity - worker.stored + self._spare[worker] - coming

    def forget_counted(self) -> None:
        self.next_survey = float("-inf")

    def admits(self, task: Task) -> bool:
        if task.made:  # a quota takes nothing that is kept, so what was lost may be made again
            return True
        if task.in_gang and self._is_too_wide(task):
            return False
        guessed = self._guessed[task.group.session.principal]
        if not _is_unknown(task):
            return not (size := self.growth(task)) or self._fits(task, size, guessed)
        if not (size := self._guess(task)) or self._fits(task, size, guessed):
            return True
        # One at a time finds out its size. Its inputs are excused, since it may reduce them.
        return not guessed and self._fits(task, 0, -sum(dep.size for dep in task.deps))

    def gang_ended(self, ranks: list[Task]) -> None:
        """Often only one rank returns much, so the smallest result is what each is known to."""
        self._gangs = {kind: each for kind, each in self._gangs.items() if each.holders}
        user, name = ranks[0].group.session.principal, ranks[0].group.report.name
        if name != "lambda":  # which says nothing of what the next one does
            self._gangs[user, name] = min((each.result for each in ranks), key=lambda r: r.size)

    def _is_too_wide(self, rank: Task) -> bool:
        """Ranks can't learn their sizes one at a time, so they go by a kept gang like theirs."""
        assert rank.options and rank.options.gang
        user = rank.group.session.principal
        like = self._gangs.get((user, rank.group.report.name))
        if like is None or not like.holders or like.size <= INLINE_BYTES:
            return False
        return 0 < user.kept_quota < self.kept[user] + (rank.options.gang[1] - 1) * like.size

    def is_guessing(self, user: User) -> bool:
        """Whether some of what is counted as on its way may turn out to be nothing."""
        return self._guessed[user] > 0

    def _guess(self, task: Task) -> int:
        user = task.group.session.principal
        size = self._largest[user] or user.kept_quota // max(self._cluster.slots, 1)
        return _beyond_inputs(task, size)

    def _fits(self, task: Task, size: int, other_bytes: int) -> bool:
        return self._has_room(task.group.session.principal, size, other_bytes, task.group.active)

    def _has_room(self, user: User, size: int, other_bytes: int, times: int = 1) -> bool:
        total = self.kept[user] + self._coming[user] + other_bytes + size
        free = self._free - other_bytes - size
        if user.kept_quota:
            return total <= user.kept_quota
        if total <= TIMES_FREE * free or self.is_small(user) or self._present <= {user}:
            return True
        # What is kept for others is lent while they are idle, but only to work that will then fit.
        lendable = self._free + self._coming[user]
        return self._working <= {user} and times * size <= lendable

    def count(self, task: Task) -> None:
        """It has been admitted, and is being sent."""
        if _is_unknown(task):
            self._guessed[task.group.session.principal] += self._guess(task)
        else:
            self._coming[task.group.session.principal] += (size := self.growth(task))
            self._free -= size

    def explain(self, task: Task) -> str:
        """Why there is no room for a task."""
        user, capacity = task.group.session.principal, self._cluster.capacity
        own, advice = f"{user.name} keeps {self.kept[user] / MIB:,.0f}", "release futures"
        if user.kept_quota and not self.admits(task):
            return f"{own} MiB of results, of a quota of {user.kept_quota / MIB:,.0f} MiB: {advice}"
        text = "the workers' memory is full, and their disks are full or at the spill limit. "
        text += f"Of {capacity / MIB:,.0f} MiB, {own}"
        largest, most = self.kept.most_common(1)[0]
        if largest is not user:
            text += f" and {largest.name} {most / MIB:,.0f}"
        if not self.admits(task):
            text += ", and the rest is kept for other users"
        return with_unclaimed(text, self._cluster.workers.values())
