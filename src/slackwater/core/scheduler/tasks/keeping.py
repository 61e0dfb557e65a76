"""Keeps results for as long as their tasks' records, so that those tasks never run again.

Nothing can tell for certain whether a task had an effect, but one that runs for its effect returns
little. So every small result is kept. A larger one is saved if its task was declared or seen to
write, which is its *mark*, and if its user has room.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import partial

from slackwater.config.limits import SMALL_SAVE_BYTES
from slackwater.core.scheduler.base.quota import Quota
from slackwater.core.scheduler.base.tuning import ALWAYS_KEPT_BYTES, LEAST_FILE_BYTES
from slackwater.core.scheduler.tasks.once import is_call
from slackwater.core.scheduler.tasks.precedence import Precedence
from slackwater.core.scheduler.tasks.saving import Saving
from slackwater.core.scheduler.tasks.traces import elders, fenced_submitter
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.facts import Fact, Facts, Trace
from slackwater.core.state.records import RUNNING, Result, Session, Task
from slackwater.protocol.changes import MOST_WROTE, UNSEEN_FILES, addition
from slackwater.protocol.tasks import ChildActed, Done, Erred

_COMMAND = addition()
_ANYTHING = UNSEEN_FILES + addition()


class Keeping:
    """A result that came in its report is journalled with its checksum, in the same write. Only
    what takes a declared writer's result waits for that. A larger one of a marked task is copied by
    `Saving`. A chain with a large result has its inner steps' small ones journalled."""

    def __init__(self, cluster: Cluster, facts: Facts, quota: Quota, saving: Saving) -> None:
        self._cluster = cluster
        self._facts = facts
        self._quota = quota
        self._saving = saving
        self.unwritten: set[Result] = set()  # whose takers wait until they are in the journal
        self._unsaved: set[Result] = set()  # those of them that go to a file instead
        self._unsaved_bytes = 0
        self.precedence = Precedence(cluster, facts)
        self._missed: list[Done] = []
        self.set_up_wrote: Callable[[Session, bytes], None] = lambda *_: None  # see Heritage
        self.on_acted: Callable[[Task], None] = lambda _: None  # likewise
        self.on_read: Callable[[Task, bytes], None] = lambda *_: None  # likewise
        self.on_unrecorded: Callable[[Session, bytes], None] = lambda *_: None  # likewise

    def keep(self, task: Task, done: Done) -> None:
        """Its checksum has just been accepted. Past ALWAYS_KEPT_BYTES, an unmarked one is kept
        only within its user's quota. Nothing is kept of a task that is `repeatable`."""
        result, data, options = task.result, done.data, task.options
        writes = options is not None and task.is_writer
        if done.read_later_output and (head := fenced_submitter(self._cluster, task)):
            self._cluster.built_on.add(head)  # see `Undoing.puts_off`
        if not task.batch.is_new:
            self.precedence.finished(task, done)
        may_be_marked = writes or task.has_effect or done.had_effect or done.left_files
        if done.read:
            self.on_read(task, done.read)
        if done.wrote:
            self._note_files(task, done.wrote)
            may_be_marked |= _COMMAND in done.wrote
        is_marked = (may_be_marked or task.key in self._cluster.traces) and self._note(task, done)
        if result.kept or (options is not None and options.repeatable):
            return
        if data is None or done.stays:
            if done.is_unique:
                self._save_unique(result)
            if done.progress and (is_marked or self._has_room(task, len(done.progress))):
                self._keep_progress(task, done.progress)
        elif is_marked or self._has_room(task, len(data)):
            self._facts.record_kept(result, data)
            if writes and not is_call(task):
                self._hold_up_takers(result)

    def _has_room(self, task: Task, size: int) -> bool:
        return size <= ALWAYS_KEPT_BYTES or self._quota.may_keep(task.batch.user, size)

    def _note(self, task: Task, done: Done) -> bool:
        """Journals what a run was declared or seen to do. True if its task is marked."""
        if task.is_incidental:
            return False
        traces = _traces_in(done, done.had_effect or task.is_writer)
        if done.data is None or done.stays:  # or else it is kept, and has no second run
            self._add_traces(task, traces)
        self._pass_up(task, traces)
        is_marked = bool((traces | self._cluster.traces.get(task.key, 0)) & Trace.EFFECT)
        if is_marked and not task.has_effect:
            self._cluster.history.has_effects |= task.options is not None and task.options.opens
            self._mark(task, done.size, done.data is None and not done.stays)
        elif task.has_effect and done.data is None:  # a second run, so the first was never saved
            self._save_again(task)
        return is_marked

    def acted(self, key: int) -> None:
        """It has yet to end."""
        if task := self._cluster.tasks.get(key):
            self._pass_up(task, Trace.EFFECT)
            self.on_acted(task)

    def erred(self, task: Task, erred: Erred) -> None:
        """Its elders may go on without it."""
        self._pass_up(task, _traces_in(erred, erred.left_files or erred.sent))
        self._note_files(task, erred.wrote)

    def _note_files(self, task: Task, wrote: bytes) -> None:
        """For a script's next run, which asks whether its own tasks have changed a file."""
        cluster = self._cluster
        if task.options is not None and task.options.sets_up:
            return self.set_up_wrote(task.group.session, wrote)
        line = (task, *elders(cluster, task)) if cluster.recorded else ()
        if not (recorded := [each for each in line if each.batch.key in cluster.recorded]):
            self.on_unrecorded(task.group.session, wrote)
        for each in recorded:
            known = cluster.wrote.get(each.key, b"")
            new = wrote if len(known) < MOST_WROTE else _ANYTHING
            if new not in known:
                self._facts.record(each.result, Fact.WROTE, new)

    def _pass_up(self, task: Task, traces: int) -> None:
        for elder in elders(self._cluster, task) if traces and not task.is_incidental else ():
            if traces & Trace.EFFECT and elder.state == RUNNING and elder.worker:
                self._cluster.tell(elder.worker, ChildActed(elder.key))
            if elder.result.is_at_scheduler or not self._add_traces(elder, traces):
                continue
            if elder.made and traces & Trace.EFFECT and not elder.has_effect:
                self._facts.record(elder.result, Fact.EFFECT, 0)
                self._save_again(elder)

    def _add_traces(self, task: Task, traces: int) -> bool:
        """False if none is new."""
        if new := traces & ~self._cluster.traces.get(task.key, 0):
            self._facts.record(task.result, Fact.TRACES, new)
        return bool(new)

    def _keep_progress(self, task: Task, progress: bytes) -> None:
        if progress != self._cluster.progress.get(task.key):
            self._facts.record(task.result, Fact.PROGRESS, progress)

    def _hold_up_takers(self, result: Result) -> None:
        self.unwritten.add(result)
        self._cluster.history.after_disk(partial(self.unwritten.discard, result))

    def has_futures(self, result: Result) -> None:
        """It has just ended. A second run would give other futures."""
        self._saving.has_futures(result)
        is_wanted = result.ready and result.watched and result.refs
        if is_wanted and not (result.is_at_scheduler or result.task.is_repeatable):
            self._save_unique(result)

    def _save_unique(self, result: Result) -> None:
        """Nothing is made from it until then, so that a loss is either harmless or made good."""
        if result in self._unsaved or result.stays or result.task.is_incidental:
            return
        if self._quota.has_slack(result.batch.user, self._unsaved_bytes + result.size):
            if result.key not in self._cluster.unique:
                self._facts.record(result, Fact.UNIQUE, 1)
            self._saving.secure(result)
        self._hold_up_until_saved(result)

    def _hold_up_until_saved(self, result: Result) -> None:
        ended = partial(self._save_ended, result, result.size)
        if result not in self._unsaved and self._saving.postpones(result, ended):
            self.unwritten.add(result)
            self._unsaved.add(result)
            self._unsaved_bytes += result.size

    def _save_ended(self, result: Result, size: int) -> None:
        self.unwritten.discard(result)
        self._unsaved.remove(result)
        self._unsaved_bytes -= size

    def when_inputs_are_saved(self, task: Task, go_on: Callable[[], object]) -> bool:
        """False if they are. It may be called back with some still to go."""
        dep = next((each for each in task.deps if each in self._unsaved), None)
        return dep is not None and self._saving.postpones(dep, go_on)

    def note_missed(self, reports: list[Done], was_given_up: bool = False) -> None:
        """Of runs that ended out of the scheduler's sight. Comes before their copies are judged."""
        find = self._cluster.tasks.get
        for done in (each for each in reports if each.uncovered):
            self._cluster.on_uncovered(done.key, done.uncovered)
        missed = [e for e in reports if not ((task := find(e.key)) and task.result.checksum)]
        self._missed += missed
        self.precedence.heard(missed, was_given_up)

    def catch_up(self) -> None:
        """Once all the copies that came with the missed results have been judged."""
        if not self._cluster.recovering:
            self.keep_accepted()
            self._missed = []
            self.precedence.forget_reports()

    def keep_accepted(self) -> None:
        """Keeps those of the missed results that have been accepted since."""
        missed, self._missed = self._missed, []
        for done in missed:
            task = self._cluster.tasks.get(done.key)
            if task is not None and task.result.checksum == done.checksum:
                self.keep(task, done)
            else:
                self._missed.append(done)

    def resume(self, marked: list[Task]) -> None:
        """After a restart, saves what the last scheduler had no time to."""
        for task in marked:
            self._save_again(task)
            if task.key in self._cluster.save_costs:
                self._saving.expect(task.result)

    def resume_unique(self, results: list[Result]) -> None:
        """The same, for those that a second run would not match."""
        for result in results:
            if not result.is_at_scheduler:
                self._save_unique(result)
                self._saving.expect(result)

    def _save_again(self, task: Task) -> None:
        result = task.result
        if task.has_effect and result.holders and not (result.kept or result.literal):
            self._mark(task, result.size, not (result.stays or self._saving.is_due(result)))

    def _mark(self, task: Task, size: int, needs_saving: bool) -> None:
        cost = max(size, LEAST_FILE_BYTES) - self._cluster.save_costs.get(task.key, 0)
        is_due = needs_saving and not task.is_repeatable
        # With no cost, it was given its room at an earlier try.
        is_saved = is_due and (cost <= 0 or self._may_save(task, size, cost))
        if is_saved and cost > 0:
            self._facts.record(task.result, Fact.EFFECT, cost)
        elif not task.has_effect:
            self._facts.record(task.result, Fact.EFFECT, 0)
        if is_saved:
            self._saving.secure(task.result)
            if size > SMALL_SAVE_BYTES:
                self._hold_up_until_saved(task.result)
        elif is_due:
            self._saving.give_up(task.result, size)

    def _may_save(self, task: Task, size: int, cost: int) -> bool:
        """Many large results whose effects were only seen are likely a reader's. Saving a few of
        those would cost time, and take the room of real writers."""
        user, group, quota = task.batch.user, task.group, self._quota
        if size <= SMALL_SAVE_BYTES:
            return quota.may_keep(user, cost)
        if not (task.is_writer or task.is_once):
            if task.key <= group.unsaved_until:
                return False
            cost *= group.active if task.active else group.live
        fits = quota.may_save(user, cost) and quota.has_slack(user, self._unsaved_bytes + cost)
        if not fits:
            group.unsaved_until = group.last_key
        return fits


def _traces_in(report: Done | Erred, had_effect: bool) -> int:
    seen = Trace.EFFECT * had_effect | Trace.FILES * report.left_files | Trace.SENT * report.sent
    return seen | Trace.COMMANDED * (not had_effect and _COMMAND in report.wrote)
