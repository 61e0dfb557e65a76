"""Keeps two versions of one result from ever meeting in what users get.

A result's *generation* is its checksum. A lost result may be recomputed as other bytes. Unless they
have the same meaning, all that was made from the old generation is redone. If a user has, holds
or has written from any of that, the new generation is refused instead. No new generation is a
reason to delete a result that is held: see `Generations._dispute`.
"""

from __future__ import annotations

from collections.abc import Collection

from slackwater.core.scheduler.tasks.descent import (
    DISPUTED,
    derived_from,
    diverged,
    is_disputed,
    is_for_its_only_taker,
    is_known_too_late,
    too_late,
)
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.scheduler.tasks.withheld import Withheld
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts
from slackwater.core.state.records import Result, Task
from slackwater.protocol.base import Output, basis_of

_CHECKSUM = int(Fact.CHECKSUM)


def made_from_current_inputs(task: Task, basis: int) -> bool:
    checksums = []
    for dep in task.deps:
        if (checksum := dep.checksum) <= 0:
            return False
        checksums.append(checksum)
    return basis == basis_of(checksums)


def _is_held(task: Task) -> bool:
    """An exchange's results are only ways to read its blocks, so they hold those."""
    exchanges = (each for each in task.result.dependents or () if each.exchange is not None)
    results = (result for each in (task, *exchanges) for result in each.results)
    return bool(task.result.checksum) and any(result.holds for result in results)


def _stands(task: Task) -> bool:
    """Whether it is held and has a copy on record, though that may be out of reach for now."""
    return bool(task.result.ready or task.result.holder_count) and _is_held(task)


class Generations:
    """Decides whether a new result may be taken, and undoes what came from the one it replaces."""

    def __init__(
        self,
        cluster: Cluster,
        facts: Facts,
        states: Transitions,
        lifecycle: Lifecycle,
        failures: Failures,
    ) -> None:
        self._cluster = cluster
        self._facts = facts
        self._states = states
        self._lifecycle = lifecycle
        self._failures = failures
        self.withheld = Withheld(facts, states, failures)
        self._replaced: dict[Result, bool] = {}  # lately; true if it is held for that
        self.undone_ahead = 0  # tasks, for the result that is being judged: see `Undoing`

    def may_replace(self, task: Task, checksum: int, meaning: int) -> bool:
        """Whether `accept` would have to look at all that was made from the former result."""
        result = task.result
        if result.checksum in (0, checksum) or self.is_equal(result, meaning):
            return False
        built_on = self._cluster.built_on
        return not (is_for_its_only_taker(result) or is_known_too_late(built_on, result))

    def is_equal(self, result: Result, meaning: int) -> bool:
        """Whether other bytes, which have this meaning, are the same value."""
        return meaning != 0 and meaning == self._meaning(result)

    def undo(self, tasks: Collection[Task]) -> None:
        for result in (each for task in tasks for each in task.results):
            if result.checksum:
                self._facts.record(result, _CHECKSUM, 0)
        for task in tasks:
            self._lifecycle.undo(task)

    def accept(self, task: Task, checksum: int, meaning: int = 0, wrote: bool = False) -> bool:
        """Judges a result made from current inputs. If False, the task has been dealt with."""
        result = task.result
        if result.checksum != checksum:
            if not result.checksum:
                pass
            elif self.is_equal(result, meaning):
                self._take_as_equal(result)
            elif is_for_its_only_taker(result):
                if not self._meaning(result):  # the equal checksums are listed under one
                    self._facts.record(result, Fact.MEANING, checksum)
                self._take_as_equal(result)
            elif self._is_too_late(result):
                self.refuse(task, wrote)
                return False
            elif not (task.needed or wrote):  # so nothing is given up for it
                self._lifecycle.requeue(task)
                return False
            else:
                self._replace(result)
            self._facts.record(result, _CHECKSUM, checksum)
        self.learn_meaning(result, meaning)
        return True

    def learn_meaning(self, result: Result, meaning: int) -> None:
        if meaning and meaning != self._meaning(result):
            self._facts.record(result, Fact.MEANING, meaning)

    def refuse(self, task: Task, wrote: bool) -> None:
        """Its second run differed, and does not count. If that run `wrote`, the original may
        disagree with what is written, as may all that came from it and that no user has read.

        It left the first run's files alone, and may only have sent a query, so held results stand.
        So does what came from it only by way of those, as new tasks may take them too.
        """
        if wrote:
            standing = dict.fromkeys(filter(_stands, derived_from([task.result], is_disputed)))
            rest = derived_from([task.result], lambda each: each in standing or is_disputed(each))
            self._dispute([task, *(e for e in rest if e.made and not e.result.delivered)])
            text = (
                f"UserWarning: {task.name} has side effects, and came out differently when it ran "
                "again. The results that you hold are from its first run, but anything that it "
                "wrote may be from the second"
            )
            for session in dict.fromkeys(each.group.session for each in standing):
                self._cluster.reply(session, Output(task.key, "warning", text))
        self._failures.fail(task, diverged())

    def _dispute(self, tasks: list[Task], stop: bool = False) -> None:
        """Another version has got out, so none of these may be used. The held ones are kept."""
        for task in tasks:
            self._states.recall(task, stop=stop)
            if _is_held(task):
                for result in task.results:
                    self.withheld.add(result)
            else:
                self._failures.condemn(task, diverged())
                self._facts.record(task.result, _CHECKSUM, DISPUTED)

    def finish_exchange(self, task: Task, sizes: list[int]) -> None:
        """A running exchange's results are ready, with these sizes and no holders."""
        self.learn_exchange(task)
        for result, size in zip(task.results, sizes, strict=True):
            result.size = size
        self._states.finish(task)

    def learn(self, task: Task, checksum: int, basis: int, meaning: int) -> None:
        """Fills in checksums that a restart missed, if they come from the current inputs."""
        if not task.result.checksum and made_from_current_inputs(task, basis):
            self._facts.record(task.result, _CHECKSUM, checksum)
            if meaning:
                self._facts.record(task.result, Fact.MEANING, meaning)

    def name(self, task: Task, stand_in: int, checksum: int) -> bool:
        """Learns a checksum that an upgrade could only give a stand-in for: see `former.tiles`."""
        if is_meant := task.result.checksum == stand_in > 0:
            self._facts.record(task.result, _CHECKSUM, checksum)
        return is_meant

    def learn_exchange(self, task: Task) -> None:
        """An exchange only rearranges bytes, so its checksums follow from those of its inputs."""
        if task.deps and all(dep.checksum for dep in task.deps):
            basis = basis_of(dep.checksum for dep in task.deps)
            for index, result in enumerate(task.results):
                if result.checksum != (checksum := basis_of([basis, index]) or 1):
                    self._facts.record(result, _CHECKSUM, checksum)

    def seen_as(self, result: Result, checksum: int) -> None:
        """A user has seen this generation of a result, whatever the record says."""
        known = self._cluster.meanings.get(result.key)
        if not result.checksum:
            self._facts.record(result, _CHECKSUM, checksum)
        elif checksum != result.checksum and not (known and checksum in known.checksums):
            self._dispute([result.task, *derived_from([result], is_disputed)], stop=True)
        self._facts.deliver(result)

    def spare(self, finished: list[Result], cancelled: list[Result]) -> None:
        """A user saw these finish, so what lies between them and the cancelled ones was made."""
        unrecorded: set[Task] = set()
        stack = [each.task for each in finished]
        while stack:
            if not (task := stack.pop()).made and task not in unrecorded:
                unrecorded.add(task)
                stack += (dep.task for dep in task.deps)
        for result in cancelled if unrecorded else ():
            stack += [result.task, *(result.dependents or ())]
        while stack:
            if (task := stack.pop()) in unrecorded and not task.made:
                self._facts.record(task.result, Fact.MADE, 1)
                stack += (user for each in task.results for user in each.dependents or ())

    def count_finished(self, finished: list[Result]) -> None:
        """A user saw these finish, so their jobs count them and all that they were made from."""
        stack = [each.task for each in finished]
        while stack:
            task = stack.pop()
            if not (task.result.checksum or task.key in task.group.job.finished_once):
                self._facts.record(task.result, Fact.SEEN, 1)
                stack += (dep.task for dep in task.deps)

    def tick(self) -> None:
        """Lets replaced results go once their client has no work left."""
        self.withheld.tick()
        sessions = {result.group.session for result in self._replaced}
        busy = {each for each in sessions if any(job.active for job in each.jobs.values())}
        for result in [each for each in self._replaced if each.group.session not in busy]:
            if self._replaced.pop(result):
                self._lifecycle.let_go(result)

    def _is_too_late(self, result: Result) -> bool:
        return bool(too_late(self._cluster.built_on, [result]))

    def _meaning(self, result: Result) -> int:
        known = self._cluster.meanings.get(result.key)
        return known.digest if known else 0

    def _take_as_equal(self, result: Result) -> None:
        """What was made from its earlier bytes stands. Copies of those can no longer be used."""
        self._cluster.strike_all(result)
        self._facts.record(result, Fact.EQUIVALENT, result.checksum)

    def _replace(self, result: Result) -> None:
        """Undoes all that came from a result's earlier bytes."""
        derived = derived_from([result])
        count = len(derived) + self.undone_ahead
        reason = f"it came out differently, so {count} tasks made from it are redone"
        self._cluster.note("recompute", result, None, reason)
        self._cluster.strike_all(result)
        self._keep_if_replaced_before(result)
        self._facts.record(result, _CHECKSUM, 0)
        self.undo(derived)
        for task in derived:
            self._lifecycle.activate(task.result)

    def _keep_if_replaced_before(self, result: Result) -> None:
        """Redone tasks need their other inputs again. If those are random too, and are let go
        each time, they would undo each other's users for ever."""
        if result not in self._replaced:
            self._replaced[result] = False
        elif not self._replaced[result] and result.cancelled is None:
            self._replaced[result] = True
            self._lifecycle.hold(result)
