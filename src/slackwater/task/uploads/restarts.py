"""After an edit and `restart`, a client's tasks and calls import the user's own modules afresh.

Set-up's modules are in the processes' parent, which other clients share. So they are only taken
out of `sys.modules` for that client. Those that its calls of `run` go on to import replace the old
ones for everyone, and a task that relied on an old one fails as it imports that.
"""

from __future__ import annotations

import importlib
import sys
import time
from collections.abc import Callable
from types import ModuleType
from typing import NamedTuple

from slackwater import program
from slackwater.protocol.base import session_of
from slackwater.protocol.slots import Execute
from slackwater.system import module_copies
from slackwater.system.module_copies import Loaded, is_pips
from slackwater.task.uploads.reloads import parts_of

_IN_USE = (
    "{} has been edited since set-up imported it, and a plugin or a preload may have kept "
    "something in it. Upload it, or restart the workers"
)
_RUN_AGAIN = (
    "another client has edited a module, and has called restart and run since. So {} has lost "
    "what this client's set-up left there. Call client.run again"
)
_RENEWED = (
    "{} has changed since this task was submitted, as another client has edited a module, and "
    "has called restart and run. Submit the job again"
)

_Files = dict[str, Loaded]  # by path


class _View(NamedTuple):
    """The top-level modules that a task must not find as set-up left them."""

    fresh: frozenset[str] = frozenset()  # it imports them itself
    lost: frozenset[str] = frozenset()  # replaced since its client's last call
    renewed: frozenset[str] = frozenset()  # replaced since its submission


class Restarts:
    def __init__(
        self,
        loaded: dict[str, _Files],
        callers: dict[int, set[str]],
        is_outdated: Callable[[str, Loaded], bool],
    ) -> None:
        """`loaded` is by top-level module. `callers` has those that each session's call saw."""
        self._loaded, self._callers, self._is_outdated = loaded, callers, is_outdated
        self._stale: set[str] = set()  # older than an edit, of which they may hold something
        self._fresh: dict[int, set[str]] = {}  # by each restart that a call has followed
        self._lost: dict[int, set[str]] = {}  # by session
        self._renewed: dict[str, tuple[float, int]] = {}  # when, and for which restart
        self._aside: dict[str, tuple[dict[str, ModuleType], _Files]] = {}
        self._view = self._next = _View()
        self._restart, self._session, self._is_set_up = 0, 0, False  # of the latest task
        self._edited = ""  # a file that set-up has in a version from before that restart
        self._judged: object = None  # the submission for which that was found
        self._has_served = False

    def after_fork(self) -> None:
        self._has_served, self._judged = False, None

    def choose(self, order: Execute, restart: int, own: _Files) -> bool:
        """False if this process has served another view. It has not inherited the `own` files."""
        self._restart, self._session = restart, session_of(order.key)
        self._is_set_up = order.sets_up
        if (submission := (restart, order.submitted, module_copies.edition)) != self._judged:
            known = self._of_set_up({})  # a plugin's own process has inherited none
            tops = self._fresh.get(restart, known) if restart else ()
            files = (each for top in tops for each in known.get(top, {}).items())
            edited = (at for at, it in files if at.endswith(".py") and self._is_outdated(at, it))
            self._judged, self._edited = submission, next(edited, "")
        due = self._of_set_up({} if order.sets_up else own) if self._edited else self._stale
        self._next = _View(frozenset(self._fresh.get(restart, due) if restart else ()))
        if not order.sets_up:
            renewed = self._renewed.items()
            self._next = self._next._replace(
                lost=frozenset(self._lost.get(self._session, ())),
                renewed=frozenset(
                    e for e, (at, by) in renewed if order.submitted < at and by != restart
                ),
            )
        return not (self.changes_view and self._has_served)

    @property
    def changes_view(self) -> bool:
        return self._next != self._view

    def enter(self, has_plugins: bool, own: _Files) -> str:
        """Says why the task can't run."""
        if has_plugins and self._edited:
            return _IN_USE.format(self._edited)
        if self._is_set_up and self._restart and self._restart not in self._fresh:
            self._stale |= self._next.fresh
            self._fresh[self._restart] = set(self._next.fresh)
        if self.changes_view:
            self._put_back(own)
            view = self._view = self._next
            for top in view.lost.union(view.renewed, () if has_plugins else view.fresh):
                modules = {each: sys.modules.pop(each) for each in parts_of(top)}
                self._aside[top] = modules, self._loaded.pop(top, {})
                for path in self._aside[top][1]:
                    module_copies.running.pop(path, None)
            importlib.invalidate_caches()
            program.forget_functions()
        self._has_served = not self._is_set_up
        return ""

    def check(self, top: str) -> None:
        """Comes before each import of one of the user's own modules."""
        if top in self._view.lost:
            raise RuntimeError(_RUN_AGAIN.format(top))
        if top in self._view.renewed:
            raise RuntimeError(_RENEWED.format(top))

    def end_set_up(self, own: _Files) -> None:
        """What it has imported afresh stays."""
        replaced = {each for each in self._view.fresh & self._aside.keys() if each in sys.modules}
        for top in replaced:
            del self._aside[top]
            self._renewed[top] = time.monotonic(), self._restart
        for each in (self._stale, *self._fresh.values()):
            each -= replaced
        for session, seen in self._callers.items():
            if session != self._session and (lost := seen & replaced):
                self._lost.setdefault(session, set()).update(lost)
        self._put_back(own)
        self._judged = None

    def note_call(self, session: int) -> None:
        self._lost.pop(session, None)

    def _put_back(self, own: _Files) -> None:
        for top, (modules, files) in self._aside.items():
            for each in parts_of(top):
                del sys.modules[each]
            for path in self._loaded.get(top, {}).keys() - files.keys():
                own.pop(path, None)
            own.update({path: files[path] for path in own.keys() & files.keys()})
            sys.modules.update(modules)
            self._loaded[top] = files
            module_copies.running.update({path: each.digest for path, each in files.items()})
        if self._aside:
            program.forget_functions()
        self._aside, self._view = {}, _View()

    def _of_set_up(self, own: _Files) -> dict[str, _Files]:
        """Without what pip has installed, which may not bear a second import."""
        tops = {top: files for top, (_, files) in self._aside.items()}
        for top, files in self._loaded.items():
            path, first = next(iter(files.items()), ("", None))
            is_imported = first and top in sys.modules and top != "__main__" and path not in own
            if first and is_imported and not is_pips(first.name, path):
                tops.setdefault(top, files)
        return tops
