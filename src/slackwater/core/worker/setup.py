"""Runs set-up once a worker, in a process from which the task processes then descend.

    base ── fork after each set-up ──▶ template ── fork ──▶ task processes

The base runs `client.run`, plugins and preloads, and keeps any threads that they start. The
template has no threads and is never busy, so it can fork at any moment. If either dies, a fork
of the other takes its place. A worker that has had no set-up has neither.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING

from slackwater.core.worker.files import Code, Files
from slackwater.core.worker.parents import Parents
from slackwater.protocol.slots import Context, Identity

if TYPE_CHECKING:
    from slackwater.core.worker.slots import Slot


class SetUp:
    """`changed` is called when every process that runs tasks must be replaced."""

    def __init__(self, parents: Parents, files: Files, changed: Callable[[], None]) -> None:
        self.identity = Identity()
        self.preloads: tuple[str, ...] = ()
        self.imports: tuple[str, ...] = ()  # preloads that the worker chose itself
        self.template: Slot | None = None
        self.base: Slot | None = None
        self._parents = parents
        self._files = files
        self._changed = changed
        self._working = False  # the base is running set-up
        self._spoilt = False  # and a fork of it would not work
        self._held_before = 0  # by the base, when that began
        self._tried: tuple[str, ...] = ()  # the plugins that the base has been given
        self._new: set[str] = set()  # those of them that it is setting up
        self._apart: set[str] = set()  # plugins that each task process sets up for itself
        self._repeats: tuple[bytes, ...] = ()  # and calls that each makes for itself

    def context(self, slot: Slot, code: Code) -> Context:
        plugins = self._plugins()
        if slot is not self.base:
            return Context(self.identity, code, plugins, self._repeats)
        return Context(self.identity, code, tuple(p for p in plugins if p not in self._apart))

    def idle_base(self) -> Slot | None:
        if self.base is None:
            self.base = self._parents.start(self.template)
        return self.base if self.base.is_idle else None

    @property
    def is_behind(self) -> bool:
        """Whether tasks should wait for the base to set up a plugin, or to tear one down."""
        return bool(self._new) or self._plugins() != self._tried

    def began(self) -> None:
        """The base was given an order, and with it the present plugins."""
        plugins = self._plugins()
        self._working, self._spoilt = True, False
        self._held_before = self.base.held if self.base else 0
        self._new, self._tried = set(plugins) ^ set(self._tried), plugins

    def spoilt(self, repeat: bytes) -> None:
        self._spoilt = True
        if repeat:
            self._repeats += (repeat,)

    def rested(self, parent: Slot) -> None:
        if parent is not self.base or not self._working:
            return
        if self._spoilt:
            self.lost(parent)
        else:
            if self.template is not None:  # its forks keep what the base has freed, until they end
                freed = min(max(parent.peak, self._held_before) - parent.held, self._held_before)
                self.template.memory.record(self.template.allowance + max(freed, 0))
            self._parents.end(self.template)
            self.template = self._parents.start(parent)
        self._working, self._new = False, set()
        self._changed()

    def lost(self, parent: Slot) -> None:
        if parent is self.base:
            was_up = parent.retired is None  # or else another would fail to start in the same way
            self._parents.end(parent)
            self.base = self._parents.start(self.template) if self.template and was_up else None
            self._apart |= self._new | set(self._plugins()).difference(self._tried)
            self._tried = self._plugins()
            self._working, self._new = False, set()
        elif parent is self.template:
            self._parents.end(parent)
            self.template = self._parents.start(self.base) if self.base else None

    def _plugins(self) -> tuple[str, ...]:
        return self.preloads + self.imports + self._files.plugins
