"""A task process's side of twins: see core/worker/processes/twins.py."""

from __future__ import annotations

import contextlib
from typing import TYPE_CHECKING

from slackwater.task import forking, staying

if TYPE_CHECKING:
    from slackwater.task.live.handles import Handle


class Originals:
    """Watches some of the results that stay in this process, from now on."""

    def __init__(self, keys: tuple[int, ...], is_new_fork: bool = False) -> None:
        from slackwater.task.live.watch import Watch  # few processes need it

        self._is_watched = False
        self._handles: list[Handle] = []
        with contextlib.suppress(Exception):  # as with a handle that has been closed
            values = tuple(staying.kept[key].value for key in keys)
            self._watch = watch = Watch(values, takes_handles=True)
            # Without a handle it stays for some other reason. A lock's copy would guard nothing.
            if watch.sees_all and watch.handles and not watch.has_lock():
                self._handles = watch.handles
                for handle in self._handles:
                    handle.start(is_new_fork)
                self._is_watched = True

    def are_unchanged(self) -> bool:
        with contextlib.suppress(Exception):
            if self._is_watched and self._watch.is_intact():
                return all(each.is_unchanged() for each in self._handles)
        return False

    def may_have_twins(self) -> bool:
        with contextlib.suppress(Exception):
            if self.are_unchanged() and all(each.get_ready() for each in self._handles):
                return forking.can_fork_after_tasks(rebuilt=("onnxruntime",))
        return False

    def stop(self) -> None:
        for handle in self._handles:
            with contextlib.suppress(Exception):
                handle.stop()
