"""Runs set-up once a worker, in a process from which the task processes then descend.

The base runs `client.run`, plugins and preloads, and keeps any threads that they start. It also
imports the large libraries that tasks do: with pandas, each task process would hold 100 MiB of its
own. After each step it is forked into a new template, which has no threads and is never busy, so
it can fork at any moment. If either dies, a fork of the other takes its place. A worker that has
needed no such step has neither.

Plugins are given to the base one at a time, and to task processes only once the base has lived
through them. So one that hangs or crashes does so in the base alone.
"""

from __future__ import annotations

from collections import Counter

from msgspec.structs import replace

from slackwater.core.worker.files import Code, Files
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.processes.tree import Tree
from slackwater.protocol.base import session_of
from slackwater.protocol.libraries import LIBRARIES, Import
from slackwater.protocol.slots import Context, Identity, Prepare, Prepared
from slackwater.protocol.tasks import Run

WORTH_SHARING = 32  # copies of libraries that take less than this fraction of memory are left alone
MOST_KEPT = 1.25  # a process that holds more times the template's size may have cached something
MOST_DEATHS = 2  # of the base while it sets one plugin up, or tears it down
WITHDRAWN_SECONDS = 2.0  # for which the set-up of a plugin that is no longer wanted may go on
LOST = (
    "what client.run had set up on this worker was lost, when the processes that kept it were "
    "ended. Call client.run again"
)


class SetUp:
    def __init__(self, tree: Tree, files: Files, ledger: Ledger) -> None:
        self.identity = Identity()
        self.preloads: tuple[str, ...] = ()
        self.template: Process | None = None
        self.base: Process | None = None
        self.epoch = 0  # the set-ups so far
        self.tears_down = False  # a plugin has had a teardown
        self.settled: tuple[str, ...] = ()  # the plugins that the base has been through
        self._own_epoch: dict[int, int] = {}  # that of each user's latest
        self._tree = tree
        self._files = files
        self._ledger = ledger
        self._step: Import | Context | None = None  # that the base is taking
        self._spoilt = False  # a fork of it would not work afterwards
        self._held_before = 0  # by the base, when that began
        self._giving: tuple[str, ...] = ()  # the plugins that are settled after that step
        self._withdrawn_at: float | None = None  # one of them
        self._deaths: Counter[str] = Counter()
        self._given_up: set[str] = set()  # those that were settled after too many
        self._apart: set[str] = set()  # plugins that each task process sets up for itself
        self._repeats: tuple[bytes, ...] = ()  # and calls that each makes for itself
        self._environment: dict[bytes, bytes | None] = {}  # all that set-up has changed
        self._callers: set[int] = set()  # the sessions whose calls the base has made
        self._calling: int | None = None  # the one whose call it is finishing
        self._bereft: set[int] = set()  # and those whose calls were lost with it
        self._wanted: dict[str, None] = {}  # libraries that tasks have imported, in order
        self._shared: set[str] = set()  # those that the base has been given
        self._lacks: list[str] = []  # and is to be given

    @property
    def is_importing(self) -> bool:
        return isinstance(self._step, Import) or bool(self._lacks and not self._step)

    @property
    def _plugins(self) -> tuple[str, ...]:
        return self.preloads + self._files.plugins

    def context(self, process: Process, run: Run) -> Context:
        code, refusal = self._files.usable(run)
        if process is self.base:
            return replace(self._base_context(code, self.settled), refusal=refusal)
        needs = tuple(each for each in self.settled if self._files.is_for(each, run.user))
        environment = self._environment if process.epoch != self.epoch else {}
        refusal = LOST if session_of(run.key) in self._bereft else refusal
        plugins, broken = self.settled, self._broken()
        return Context(
            self.identity, code, plugins, self._repeats, needs, broken, environment, refusal
        )

    def has_own(self, process: Process, user: int) -> bool:
        """Whether it has inherited all of this user's set-up."""
        return process.epoch >= self._own_epoch.get(user, 0)

    def idle_base(self) -> Process | None:
        self.base = self.base or self._fork(self.template)
        return self.base if self.base.is_idle else None

    def holds_up_tasks(self) -> bool:
        return any(map(self._files.is_awaited, set(self._plugins) ^ set(self.settled)))

    def catch_up(self) -> bool:
        """Gives the base its next step. True while it is behind with the plugins."""
        plugins = self._plugins
        is_behind = plugins != self.settled
        if (is_behind or self._lacks) and (base := self.idle_base()):
            if not is_behind:
                self._step, self._held_before = Import(self._lacks), base.held
                self._lacks = []
                self._tree.order(base, self._step)
            elif (code := self._files.for_plugins()) is not None:
                missing = [each for each in plugins if each not in self.settled]
                self._given_up.difference_update(missing[:1])  # it has been registered anew
                giving = tuple(each for each in plugins if each not in missing[1:])
                base.context = self._base_context(code, giving)
                self._tree.order(base, Prepare(base.context))
                self.began(base.context)
                self._giving = giving
        return is_behind

    def tick(self, now: float) -> None:
        """Ends a base that is stuck in the set-up of a plugin that has been withdrawn."""
        if not (self._step and set(self._giving).difference(self.settled, self._plugins)):
            self._withdrawn_at = None
        elif self._withdrawn_at is None:
            self._withdrawn_at = now
        elif self.base and now > self._withdrawn_at + WITHDRAWN_SECONDS:
            self._giving = self.settled  # so that none is blamed
            self.end(self.base)
        self.catch_up()

    def began(self, context: Context) -> None:
        self._step, self._held_before = context, self.base.held if self.base else 0
        self._giving = self.settled

    def prepared(self, report: Prepared) -> None:
        self._spoilt = not report.is_forkable
        if report.has_called and self.base and self.base.task:
            self._bereft.discard(session := session_of(self.base.task.run.key))
            self._calling = None if self._spoilt else session
        self._repeats += (report.repeat,) if report.repeat else ()
        self._environment = self._environment | report.environment
        self.tears_down |= report.tears_down

    def finished(self, base: Process, user: int | None) -> None:
        """The base is idle. `user` is the one whose call it has just made."""
        if isinstance(self._step, Context):
            self.epoch += 1
            if self._spoilt:
                self._apart.update(set(self._giving).difference(self.settled))
            for each in set(self._giving) ^ set(self.settled):
                self._given_up.update([each] if self._deaths.pop(each, 0) >= MOST_DEATHS else [])
            self.settled = self._giving
        if user is not None:
            self._own_epoch[user] = self.epoch
        if self._calling is not None:
            self._callers.add(self._calling)
        if self._spoilt:
            self.end(base)
        elif self._step:
            if self.template is not None:
                freed = min(max(base.peak, self._held_before) - base.held, self._held_before)
                self._tree.charge_for_freed(self.template, max(freed, 0))
                self._tree.end(self.template)
            self.template = self._fork(base)
        self._step = self._calling = None

    def end(self, process: Process) -> None:
        """Gives up the base or the template."""
        self._tree.end(process)
        if process is self.template:
            self.template = self._fork(self.base) if self.base else None
        else:
            # If it never came up, another would fail to start in the same way.
            self.base = self._fork(self.template) if self.template and process.was_up else None
            if isinstance(self._step, Context):
                self._deaths.update(set(self._giving) ^ set(self.settled))
            self._step, self._spoilt, self._lacks, self._calling = None, False, [], None
        if self._callers and not (self.base or self.template):
            self._bereft, self._callers = self._bereft | self._callers, set()

    def note_import(self, module: str) -> None:
        """By a task. The libraries are shared once the slots' copies would be large."""
        self._wanted[module] = None
        size, usable = sum(map(LIBRARIES.__getitem__, self._wanted)), self._ledger.usable
        spared = self.identity.slots - 1  # copies; but for a moment there is one more
        if size < usable * min(spared / 8, 1 / 3) and size * spared > usable // WORTH_SHARING:
            self.share(list(self._wanted))

    def share(self, modules: list[str]) -> None:
        """Each is tried once, whether or not it can be imported."""
        self._lacks += [each for each in modules if each not in self._shared]
        self._shared.update(modules)
        self.catch_up()

    def has_only_copies(self, process: Process) -> bool:
        """Whether it holds little but libraries that a new fork would share."""
        if not (process.has_imported and self.template) or process.origin is self.template:
            return False
        shared = sum(each.held for each in self.template.lineage())
        return not self.is_importing and process.held < MOST_KEPT * shared

    def evict(self) -> bool:
        """Ends the base and the template. False if they are not there only for libraries."""
        parents = list(filter(None, (self.template, self.base)))
        if self.epoch or isinstance(self._step, Context) or not parents:
            return False
        for each in parents:
            self._tree.end(each)
        self.template = self.base = self._step = None
        self._wanted, self._shared, self._lacks = {}, set(), []
        return True

    def _base_context(self, code: Code, plugins: tuple[str, ...]) -> Context:
        plugins = tuple(each for each in plugins if each not in self._apart)
        return Context(self.identity, code, plugins, broken=self._broken())

    def _broken(self) -> tuple[str, ...]:
        fatal = {each for each, deaths in self._deaths.items() if deaths >= MOST_DEATHS}
        return tuple(sorted(fatal | self._given_up))

    def _fork(self, origin: Process | None) -> Process:
        return self._tree.start(origin, self._tree.parents)
