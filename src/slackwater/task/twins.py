"""A task process's side of twins: see core/worker/processes/twins.py."""

from __future__ import annotations

import contextlib

from slackwater.task import forking, staying


class Originals:
    """Watches some of the results that stay in this process, from now on."""

    def __init__(self, keys: tuple[int, ...], is_new_fork: bool = False) -> None:
        from slackwater.task.live.watch import Watch  # few processes need it

        self._is_watched = False
        with contextlib.suppress(Exception):  # as with a handle that has been closed
            values = tuple(staying.kept[key].value for key in keys)
            self._made_at = min(staying.kept[key].made_at for key in keys)
            self._watch = Watch(values, takes_handles=True)
            if is_new_fork and not self._get_ready():
                return
            for handle in self._watch.handles if is_new_fork else ():
                handle.after_fork()
            self._states = [each.state() for each in self._watch.handles]
            # Without a handle it stays for some other reason. A lock's copy would guard nothing.
            self._is_watched = (
                self._watch.sees_all and bool(self._states) and not self._watch.has_lock()
            )

    def are_unchanged(self) -> bool:
        with contextlib.suppress(Exception):
            if self._is_watched and self._watch.is_intact():
                return self._states == [each.state() for each in self._watch.handles]
        return False

    def may_have_twins(self) -> bool:
        with contextlib.suppress(Exception):
            if self.are_unchanged() and self._get_ready():
                return forking.can_fork_after_tasks(rebuilt=("onnxruntime",))
        return False

    def _get_ready(self) -> bool:
        handles = self._watch.handles
        return all(each.get_ready(self._made_at, handles) for each in handles)
