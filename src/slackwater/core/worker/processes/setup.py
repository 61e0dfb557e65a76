"""Runs set-up once a worker, in a process from which the task processes then descend.

The base runs `client.run`, plugins and preloads, and keeps any threads that they start. It also
imports the large libraries that tasks do: with pandas, each task process would hold 100 MiB of its
own. After each step it is forked into a new template, which has no threads and is never busy, so
it can fork at any moment. If either dies, a fork of the other takes its place. A worker that has
needed no such step has neither.
"""

from __future__ import annotations

from slackwater.core.worker.files import Code, Files
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.processes.process import Process
from slackwater.core.worker.processes.tree import Tree
from slackwater.protocol.libraries import LIBRARIES, Import
from slackwater.protocol.slots import Context, Identity, Prepare

WORTH_SHARING = 32  # copies of libraries that take less than this fraction of memory are left alone
MOST_KEPT = 1.25  # a process that holds more times the template's size may have cached something


class SetUp:
    def __init__(self, tree: Tree, files: Files, ledger: Ledger) -> None:
        self.identity = Identity()
        self.preloads: tuple[str, ...] = ()
        self.template: Process | None = None
        self.base: Process | None = None
        self.epoch = 0  # the set-ups so far
        self._own_epoch: dict[int, int] = {}  # that of each user's latest
        self._tree = tree
        self._files = files
        self._ledger = ledger
        self._step: Import | Context | None = None  # that the base is taking
        self._spoilt = False  # a fork of it would not work afterwards
        self._held_before = 0  # by the base, when that began
        self._tried: tuple[str, ...] = ()  # the plugins that the base has been given
        self._new: set[str] = set()  # those of them that it is setting up
        self._apart: set[str] = set()  # plugins that each task process sets up for itself
        self._repeats: tuple[bytes, ...] = ()  # and calls that each makes for itself
        self._wanted: dict[str, None] = {}  # libraries that tasks have imported, in order
        self._shared: set[str] = set()  # those that the base has been given
        self._lacks: list[str] = []  # and is to be given

    @property
    def is_importing(self) -> bool:
        return isinstance(self._step, Import) or bool(self._lacks and not self._step)

    def context(self, process: Process, code: Code) -> Context:
        plugins = self.preloads + self._files.plugins
        if process is not self.base:
            return Context(self.identity, code, plugins, self._repeats)
        return Context(self.identity, code, tuple(p for p in plugins if p not in self._apart))

    def has_own(self, process: Process, user: int) -> bool:
        """Whether it has inherited all of this user's set-up."""
        return process.epoch >= self._own_epoch.get(user, 0)

    def idle_base(self) -> Process | None:
        self.base = self.base or self._fork(self.template)
        return self.base if self.base.is_idle else None

    def catch_up(self) -> bool:
        """Gives the base its next step. True while tasks must wait for a change of plugins."""
        is_behind = bool(self._new) or self.preloads + self._files.plugins != self._tried
        if (is_behind or self._lacks) and (base := self.idle_base()):
            if is_behind:
                base.context = self.context(base, self._files.newest_code())
                self._tree.order(base, Prepare(base.context))
                self.began(base.context)
            else:
                self._step, self._held_before = Import(self._lacks), base.held
                self._lacks = []
                self._tree.order(base, self._step)
        return is_behind

    def began(self, context: Context) -> None:
        """The base was given set-up, and with it the present plugins."""
        plugins = self.preloads + self._files.plugins
        self._step, self._held_before = context, self.base.held if self.base else 0
        self._new, self._tried = set(plugins) ^ set(self._tried), plugins

    def spoilt(self, repeat: bytes) -> None:
        self._spoilt = True
        self._repeats += (repeat,) if repeat else ()

    def finished(self, base: Process, user: int | None) -> None:
        """The base is idle. `user` is the one whose call it has just made."""
        if isinstance(self._step, Context):
            self.epoch += 1
        if user is not None:
            self._own_epoch[user] = self.epoch
        if self._spoilt:
            self.end(base)
        elif self._step:
            if self.template is not None:
                freed = min(max(base.peak, self._held_before) - base.held, self._held_before)
                self._tree.charge_for_freed(self.template, max(freed, 0))
                self._tree.end(self.template)
            self.template = self._fork(base)
        self._step, self._new = None, set()

    def end(self, process: Process) -> None:
        """Gives up the base or the template."""
        self._tree.end(process)
        if process is self.template:
            self.template = self._fork(self.base) if self.base else None
            return
        # If it never came up, another would fail to start in the same way.
        self.base = self._fork(self.template) if self.template and process.was_up else None
        plugins = self.preloads + self._files.plugins
        self._apart |= self._new | set(plugins).difference(self._tried)
        self._tried, self._new, self._lacks = plugins, set(), []
        self._step, self._spoilt = None, False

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

    def _fork(self, origin: Process | None) -> Process:
        return self._tree.start(origin, self._tree.parents)
