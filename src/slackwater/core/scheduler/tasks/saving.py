"""Saves a result in the state folder when that costs less than keeping its lineage there.

A result's *lineage* is the tasks and arguments that are kept only so that it could be made again.
In a loop that grows without end. A saved result becomes a literal, and its lineage is forgotten.
So does one with futures in it, since a second run would give others, and one that `Keeping` wants.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from itertools import chain
from math import inf

from slackwater.config.limits import MAX_ITEM_BYTES, PAGE, SMALL_SAVE_BYTES
from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.base.chores import Chore
from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.scheduler.base.tuning import (
    FAILED_SAVE_SECONDS,
    LEAST_LINEAGE,
    LEAST_ROUNDS,
    LEAST_SAVE_BYTES,
    LONG_LINEAGE,
    LOOP_BYTES,
    MOST_STREAMS,
    SAVE_BUFFER_BYTES,
    SAVING_BYTES,
    SECOND_TRY_SECONDS,
    SURVEY_REST_A_TASK,
    SURVEY_REST_SECONDS,
    TASK_BYTES,
    TIMES_RESULT,
)
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Begun, Fact, Facts
from slackwater.core.state.keymap import KeyMap
from slackwater.core.state.records import FORGOTTEN, Result, Session
from slackwater.core.state.users import User


@dataclass(slots=True, eq=False)
class _Bundle:
    """Results whose lineages overlap, so that none of it can go until all are saved."""

    results: list[Result]
    cost: int = 0
    tasks: int = 0
    once_held: int = 0  # results that a client had futures of, as of a loop's earlier rounds
    merged_into: _Bundle | None = None

    def whole(self) -> _Bundle:
        bundle = self
        while bundle.merged_into is not None:
            bundle = bundle.merged_into
        return bundle

    def merge(self, other: _Bundle) -> _Bundle:
        small, large = sorted((self, other), key=lambda each: len(each.results))
        large.results += small.results
        large.cost += small.cost
        large.tasks += small.tasks
        large.once_held += small.once_held
        small.merged_into = large
        return large

    @property
    def size(self) -> int:
        return sum(max(result.size, PAGE) for result in self.results)


@dataclass(slots=True)
class _Survey:
    """One pass through the lineages of a session's results."""

    has_room: bool  # so the large results that were saved for their side effects may as well stay
    bundles: list[_Bundle] = field(default_factory=list)
    visited: KeyMap[_Bundle] = field(default_factory=KeyMap)  # tasks
    steps: int = 0

    def walk(self, root: Result) -> Chore:
        bundle, stack = _Bundle([root]), list(root.task.deps)
        self.bundles.append(bundle)
        while stack:
            before = self.steps // chores.TASKS_AT_ONCE
            steps, cost, met = self._walk_some(stack, bundle)
            self.steps += steps
            bundle.cost += cost
            for earlier in met:
                if earlier.whole() is not bundle:
                    bundle = bundle.merge(earlier.whole())
            if self.steps // chores.TASKS_AT_ONCE > before:
                yield

    def _walk_some(
        self, stack: list[Result], bundle: _Bundle
    ) -> tuple[int, int, dict[_Bundle, None]]:
        """One slice. Returns its steps, the cost of the tasks first seen, and others' bundles."""
        steps, cost, met = 0, 0, dict[_Bundle, None]()
        while stack and steps < chores.TASKS_AT_ONCE:
            steps += 1
            result = stack.pop()
            task = result.task
            if result.refs or result.holds or task.state == FORGOTTEN:
                continue  # it stays anyway
            if (earlier := self.visited.get(task.key)) is not None:
                met[earlier] = None
            else:
                self.visited[task.key] = bundle
                size = result.size if result.literal else len(task.payload)
                is_free = (
                    self.has_room and task.has_effect and result.literal and size > SMALL_SAVE_BYTES
                )
                cost += TASK_BYTES + size * (not is_free)
                bundle.tasks += 1
                bundle.once_held += result.watched
                stack += task.deps
        return steps, cost, met

    def worth_saving(self, user: User, quota: Quota) -> list[Result]:
        """For the bytes that they would free, or in a long loop, for the tasks. The larger a
        loop's results, the longer it must be, so that its saves cost each task about the same."""
        whole = [each for each in self.bundles if each.merged_into is None]
        least = _least_lineage(user)
        chosen = [each for each in whole if each.cost > max(least, TIMES_RESULT * each.size)]
        loops = [each for each in whole if each.once_held > LEAST_ROUNDS * len(each.results)]
        tasks, size = sum(each.tasks for each in loops), sum(each.size for each in loops)
        is_long = tasks > LONG_LINEAGE * max(size / LOOP_BYTES, 1)
        if size <= LOOP_BYTES:
            fits = size <= (user.state_quota // 4 or inf)
        else:
            fits = quota.has_slack(user, size)
        if is_long and fits:
            chosen += loops
        return [result for each in chosen for result in each.results]


@dataclass(slots=True, eq=False)
class _Line:
    """Results that wait to be copied. Large ones have their own, so neither holds up the other."""

    room: int = SAVING_BYTES  # for more to be copied now
    waiting: deque[Result] = field(default_factory=deque)


class Saving:
    """Chooses the results to save. The driver copies those that `take_due` lists, and reports each
    to `copied`. Only the fact that is journalled after that lets a lineage go.
    """

    def __init__(self, cluster: Cluster, facts: Facts, lifecycle: Lifecycle, quota: Quota) -> None:
        self._quota = quota
        self._cluster = cluster
        self._facts = facts
        self._lifecycle = lifecycle
        self.changed: dict[Session, Result | None] = {}  # with its latest result to have finished
        self._resting: dict[Session, float] = {}  # until when
        self._with_futures: dict[Result, None] = {}  # that have just ended
        self._unique: set[Result] = set()  # that are held, and whose tasks must not run again
        self._awaited: dict[Result, list[Callable[[], object]]] = {}  # of those
        self._small, self._large = _Line(), _Line()
        self._held: set[Result] = set()  # chosen, or being copied
        self._copying: dict[int, tuple[int, _Line, int]] = {}  # checksums and room taken, by key
        self._failed: set[Result] = set()  # unique ones, which get one more try
        self._second_tries: deque[tuple[float, Result]] = deque()  # and when
        self._away: dict[Result, None] = {}  # unique ones that were lost before they were saved
        self._given_up: dict[Result, tuple[float, float]] = {}  # the next try, and the wait for it
        self._strays: set[int] = set()  # keys whose files came too late to be used

    def has_futures(self, result: Result) -> None:
        self._with_futures[result] = None

    def secure(self, result: Result) -> None:
        """Its copies stay until it has been saved."""
        if not result.holders:
            return
        if result not in self._held:
            self._take(result)
        self._unique.add(result)
        self._away.pop(result, None)

    def offer(self, result: Result) -> bool:
        """Saves it if it can, while nobody waits for that."""
        if result in self._held or result.kept or not self._can_be_saved(result):
            return False
        self._take(result)
        return True

    def expect(self, result: Result) -> None:
        """An earlier scheduler was to save it, and its holder may yet come back."""
        if not (result.holders or result.is_at_scheduler):
            self._away[result] = None

    def lost(self, result: Result) -> None:
        """Its last copy is gone, and it is not to be made again for this alone."""
        if result in self._held:
            self._let_go(result)

    def found(self, keys: Iterable[int]) -> None:
        """A worker is back with these, which would go at once if nothing else needs them."""
        if self._away:
            for result in self._cluster.results(list(keys)):
                self._is_unique(result)

    def give_up(self, result: Result, size: int) -> None:
        """If a small one is lost, it fails rather than send again. A large one may be a reader's,
        and Dask's writers send nothing twice."""
        task, is_small = result.task, size <= SMALL_SAVE_BYTES
        if task.has_effect and is_small and not (task.is_writer or task.is_repeatable):
            self._facts.record(result, Fact.BEGUN, Begun.UNSAVED)

    def is_due(self, result: Result) -> bool:
        """Whether it is yet to be saved, and can't be had from a second run."""
        return result in self._with_futures or self._is_unique(result)

    def is_owed(self, result: Result) -> bool:
        """Whether it was to be saved, though it may be lost now."""
        return result in self._unique or result in self._away

    def _is_unique(self, result: Result) -> bool:
        if result in self._away and self._can_be_saved(result):  # it is back, by whatever way
            self.secure(result)
        return result in self._unique

    def postpones(self, result: Result, attempt: Callable[[], object]) -> bool:
        """Whether a loss would still do harm. If so, `attempt` is called later."""
        if is_unsafe := self._is_unique(result):
            self._awaited.setdefault(result, []).append(attempt)
        return is_unsafe

    def tick(self) -> None:
        now = self._cluster.now
        while self._second_tries and self._second_tries[0][0] <= now:
            self._queue(self._second_tries.popleft()[1])
        self._take_up_again()
        with_futures, self._with_futures = self._with_futures, {}
        self._choose([each for each in with_futures if each.size <= MAX_ITEM_BYTES])
        self._unique |= self._held.intersection(with_futures)
        for session in [each for each in self.changed if self._resting.get(each, 0.0) <= now]:
            latest = self.changed.pop(session)
            is_large = session.principal.stored > _least_lineage(session.principal)
            if is_large or session.tasks > LONG_LINEAGE:
                self._resting[session] = float("inf")
                self._lifecycle.chores.start(self._survey(session, latest))
        self._resting = {session: until for session, until in self._resting.items() if until > now}
        for key in [key for key in self._strays if self._cluster.result(key) is None]:
            self._strays.remove(key)
            self._cluster.history.dead_literals.append(key)

    def _take_up_again(self) -> None:
        cluster = self._cluster
        for owed in self._away, self._given_up:
            for result in [e for e in owed if e.is_at_scheduler or cluster.result(e.key) is not e]:
                del owed[result]
        for result in list(filter(self._can_be_saved, self._away)):
            self.secure(result)
        for result, (when, wait) in self._given_up.items():
            if when <= cluster.now and result not in self._held and self._can_be_saved(result):
                self._given_up[result] = cluster.now + 2 * wait, 2 * wait
                self._take(result)

    def take_due(self) -> list[tuple[int, int]]:
        """The keys and checksums of results to copy into the state folder now."""
        due = []
        for line in self._small, self._large:
            while line.waiting and line.room > 0 and not self._cluster.history.error:
                result = line.waiting.popleft()
                if result not in self._held or result.key in self._copying:  # it was lost since
                    continue
                if self._can_be_saved(result):
                    due.append((result.key, result.checksum))
                    taken = _room_for(result.size)
                    self._copying[result.key] = result.checksum, line, taken
                    line.room -= taken
                else:
                    self._let_go(result)
        return due

    def copied(self, key: int, whole: bool) -> Result | None:
        """Returns the result if its copy counts. The caller then commits Fact.SAVED."""
        result, (checksum, line, taken) = self._cluster.result(key), self._copying.pop(key)
        line.room += taken
        if result is None or result not in self._held:
            self._strays.add(key)
            return None
        counts = whole and result.checksum == checksum and self._can_be_saved(result)
        if counts:  # a restart that lacks the fact deletes the file
            self._lifecycle.linger(result)
        if counts and (result.task.has_effect or result in self._unique):  # its user waits for it
            result.batch.made_in = self._cluster.history.taken + 1
        if counts or result not in self._unique:
            self._let_go(result)
        elif self._cluster.history.error:  # which uses up no try
            self._queue(result)
        elif result in self._failed:
            if result.ready:  # so its user is about to hear of it
                self.give_up(result, result.size)
                wait = FAILED_SAVE_SECONDS
                self._given_up[result] = self._cluster.now + wait, wait
            self._let_go(result)
        else:
            self._failed.add(result)
            self._second_tries.append((self._cluster.now + SECOND_TRY_SECONDS, result))
        if not counts:
            self._strays.add(key)
            self.changed.setdefault(session := result.group.session)
            self._resting[session] = self._cluster.now + FAILED_SAVE_SECONDS
            return None
        self._strays.discard(key)
        for dep in result.task.deps:  # it can no longer be redone from another generation of these
            self._facts.deliver(dep)
        return result

    def _survey(self, session: Session, latest: Result | None) -> Chore:
        """A loop that submits ahead holds no finished result, but `latest` is one that it held."""
        most_of_it = self._cluster.settings.saved_per_user * 3 // 4
        survey = _Survey(self._quota.may_save(session.principal, most_of_it or 1))
        newest = [latest] if latest is not None and latest.key not in session.held else []
        for page in chain([newest], session.held.pages()):
            for result in page:
                is_own = result.group.session is session
                if is_own and result.task.deps and self._is_candidate(result):
                    yield from survey.walk(result)
            if (steps := survey.steps + len(page)) > chores.TASKS_AT_ONCE:
                yield
            survey.steps = steps
        self._choose(survey.worth_saving(session.principal, self._quota))
        rest = SURVEY_REST_SECONDS + SURVEY_REST_A_TASK * survey.steps
        self._resting[session] = self._cluster.now + rest

    def _choose(self, results: list[Result]) -> None:
        for result in filter(self._is_candidate, results):
            self._take(result)

    def _take(self, result: Result) -> None:
        self._lifecycle.hold(result)
        self._held.add(result)
        result.awaits_save = True
        self._queue(result)

    def _queue(self, result: Result) -> None:
        (self._large if result.size > SMALL_SAVE_BYTES else self._small).waiting.append(result)

    def _is_candidate(self, result: Result) -> bool:
        wanted = result.watched and result.refs > 0 and not result.task.is_incidental
        return wanted and result not in self._held and self._can_be_saved(result)

    def _can_be_saved(self, result: Result) -> bool:
        task = result.task
        plain = task.exchange is None and not (
            result.stays or result.cancelled or result.is_shelved
        )
        return result.ready and not result.literal and plain

    def _let_go(self, result: Result) -> None:
        if result in self._unique and not result.ready:
            self._away[result] = None
        self._held.remove(result)
        result.awaits_save = False
        self._unique.discard(result)
        self._failed.discard(result)
        self._lifecycle.let_go(result)
        for attempt in self._awaited.pop(result, ()):
            attempt()


def _room_for(size: int) -> int:
    is_streamed = size > SAVE_BUFFER_BYTES
    return SAVING_BYTES // MOST_STREAMS if is_streamed else max(size, LEAST_SAVE_BYTES)


def _least_lineage(user: User) -> int:
    return min(LEAST_LINEAGE, user.state_quota // 4 or LEAST_LINEAGE)
