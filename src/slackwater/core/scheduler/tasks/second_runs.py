"""All that is special about a task that has run before, or may have. No first run comes here."""

from __future__ import annotations

from collections.abc import Callable

from slackwater.core.scheduler.base import chores
from slackwater.core.scheduler.placement import Placements
from slackwater.core.scheduler.placement.constraints import is_alike
from slackwater.core.scheduler.tasks.absences import THE_STORE
from slackwater.core.scheduler.tasks.descent import is_for_its_only_taker, too_late
from slackwater.core.scheduler.tasks.failures import Failures
from slackwater.core.scheduler.tasks.generations import Generations
from slackwater.core.scheduler.tasks.lifecycle import Lifecycle
from slackwater.core.scheduler.tasks.offspring import Offspring
from slackwater.core.scheduler.tasks.rescue import calls_off
from slackwater.core.scheduler.tasks.restored import Restored
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.scheduler.tasks.spare_runs import SpareRuns
from slackwater.core.scheduler.tasks.traces import fence_of, fenced_submitter, sends
from slackwater.core.scheduler.tasks.transitions import Transitions
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Trace
from slackwater.core.state.records import (
    QUEUED,
    RESERVING,
    RUNNING,
    WAITING,
    Group,
    Task,
    Wait,
    Worker,
)
from slackwater.protocol.base import Cause, Failure, Fence, Output
from slackwater.protocol.tasks import Done, Returned

MOST_WARNINGS = 10  # of one group's repeated sends, while it has tasks to do


class SecondRuns:
    say: Callable[[Output], None]  # see Printing

    def __init__(
        self,
        cluster: Cluster,
        states: Transitions,
        lifecycle: Lifecycle,
        failures: Failures,
        generations: Generations,
        saving: Saving,
        placements: Placements,
    ) -> None:
        self._cluster = cluster
        self._states = states
        self._lifecycle = lifecycle
        self._failures = failures
        self._generations = generations
        self._saving = saving
        self._reruns = states.reruns
        self._warnings: dict[Group, int] = {}
        self.restored = Restored(cluster, states.waits)
        self.offspring = Offspring(cluster, states, lifecycle)
        self.spares = SpareRuns(cluster, states, lifecycle, placements)
        self._unreviewed: list[int] = []

    def cycle(self) -> None:
        """A task that may not run again needs no free slot to be told so."""
        cluster = self._cluster
        self.spares.cycle()
        self._warnings = {group: count for group, count in self._warnings.items() if group.active}
        self._unreviewed = keys = self._unreviewed or [*cluster.begun, *cluster.remaking]
        some = [keys.pop() for _ in keys[: chores.TASKS_AT_ONCE]]
        for task in filter(None, map(cluster.tasks.get, some)):
            is_ready = task.state == QUEUED or (task.state == RESERVING and not task.in_gang)
            if is_ready and task.is_once and self._objection(task) and self._is_past_hope(task):
                self.admits(task, None)

    def _is_past_hope(self, task: Task) -> bool:
        """While no worker is up, any may bring its result back from disk. None brings an actor."""
        cluster = self._cluster
        if task.is_actor and not cluster.recovering:
            return True
        return any(each.open and is_alike(task, each) for each in cluster.workers.values())

    def admits(self, task: Task, worker: Worker | None) -> bool:
        """Whether a ready task may be sent to this worker. If not, it has been dealt with."""
        cluster, reruns = self._cluster, self._reruns
        self._states.waits.add_if_inherited(task.key)
        if task.made:
            self.offspring.doubt(task)
        # While its earlier run may yet go on, that needs its children.
        if task.key in cluster.offspring and task.key not in cluster.waits:
            self.offspring.stop(task)
        if task.state not in (QUEUED, RESERVING):
            return False
        self.restored.hold_back(task)
        if task.key not in cluster.waits and reruns.puts_off(task):
            self._states.waits.add(task.key, Wait.NEEDLESS)
        is_at_hand = (worker is not None and task.key in worker.held) or reruns.has_original(task)
        if not is_at_hand and self._may_soon_be_saved(task):
            self._states.waits.rest(task)
        if task.key in cluster.waits:
            self._states.set_aside(task, WAITING)
        elif calls_off(cluster, task) or (is_at_hand and not reruns.is_unfinished(task)):
            self._states.finish(task)
        elif failure := self._objection(task):
            self._failures.fail(task, failure)
        elif task.has_effect and not task.is_repeatable and self._is_in_failing_store(task):
            self._failures.await_original(task)
        else:
            return True
        return False

    def warn(self, task: Task) -> None:
        """It is being sent again."""
        count = self._warnings.get(task.group, 0) + 1
        if count > MOST_WARNINGS or not sends(self._cluster, task):
            return
        self._warnings[task.group] = count
        text = (
            f"{task.name} had finished, but its result was not saved, so it runs again. It may "
            "repeat what it did through a program or a request. Annotate it repeatable if that is "
            "harmless, or once to have it fail instead"
        )
        text += ". No more of its group will be named" * (count == MOST_WARNINGS)
        self._cluster.warnings.append(text)
        self.say(Output(task.key, "warning", f"RuntimeWarning: {text}"))

    def stopped(self, task: Task, failure: Failure) -> None:
        """The fence has killed it. A run that submitted it might wait for its signal for ever."""
        head = None if task.made else fenced_submitter(self._cluster, task)
        if head is not None and head.state == RUNNING:
            self._states.recall(head, stop=True)
            self._failures.fail(head, Failure(Cause.LOST, failure.text))

    def forgoes_replay(self, task: Task) -> bool:
        """For a replay that has failed. Any task that ended before format 7 may have left files,
        but one whose result or input stays can't be replayed. It gets one plain run."""
        traces = self._cluster.traces
        commanded = traces.get(task.key, 0) & Trace.COMMANDED
        known = traces.get(task.key, 0) - commanded
        is_doubt = known == Trace.UNSEEN or known & ~Trace.UNSEEN == Trace.FILES | Trace.SENT
        if is_doubt := is_doubt and not task.has_effect:
            traces[task.key] = known & Trace.SENT | commanded
        return is_doubt

    def accepts(self, task: Task, done: Done) -> bool:
        """Whether the result of a second run counts. If not, its task has been dealt with."""
        wrote = self._wrote(task, done.had_effect)
        differs = done.checksum != task.result.checksum
        if differs and self._reruns.has_original(task) and not wrote:
            self._states.finish(task)
            return False
        is_other = differs and not self._generations.is_equal(task.result, done.meaning)
        if is_other and self.spares.abandons(task):
            return False
        return self._generations.accept(task, done.checksum, done.meaning, wrote)

    def returned(self, task: Task, returned: Returned) -> None:
        """Its worker has given it back."""
        result = task.result
        if returned.made and result.holders:
            if returned.made != result.checksum and self._wrote(task, returned.had_effect):
                return self._generations.refuse(task, wrote=True)
            return self._states.finish(task)
        if not (returned.crashes or returned.made):
            self._reruns.handed_back(task)
        if self._reruns.is_spared(task):
            self._states.finish(task)
        else:
            self._lifecycle.requeue(task)

    def _objection(self, task: Task) -> Failure | None:
        if self.restored.is_barred(task):
            return self._states.once.objection(task)
        if failure := self._states.once.children.objection(task):
            return failure
        result = task.result
        any_will_do = task.is_repeatable or is_for_its_only_taker(result)
        built_on = self._cluster.built_on
        if result.stays and result.checksum and not any_will_do and too_late(built_on, [result]):
            text = (
                "was lost. It can't be pickled, and tasks have used it, so another would not be "
                "the same. If any will do, as with a model or a connection, mark the task that "
                "makes it repeatable"
            )
            return Failure(Cause.DIVERGED, text)
        return None

    def _may_soon_be_saved(self, task: Task) -> bool:
        """Whether its holder's link has only just broken, which is no cause to repeat an effect."""
        if not (task.has_effect and self._saving.is_owed(task.result)):
            return False
        absence, cluster = self._failures.absences.holder(task.result), self._cluster
        since = cluster.now - cluster.settings.worker_timeout
        return absence is not None and absence.is_peer and absence.left_at > since

    def _is_in_failing_store(self, task: Task) -> bool:
        return self._failures.absences.is_set_aside(THE_STORE, task.result)

    def _wrote(self, task: Task, was_seen_to: bool) -> bool:
        """Whether its second run may have changed anything. A replay's writes are left out."""
        if was_seen_to and fence_of(self._cluster, task) not in (Fence.NONE, Fence.REPLAY):
            return True
        return task.has_effect and sends(self._cluster, task)
