"""python -m slackwater.task LINK_FD ARENA_FD ARENA_BYTES SPILL_PATH FILES_DIR WORKER_PID"""

from __future__ import annotations

import contextlib
import os
import resource
import signal
import sys

from slackwater.task import libc
from slackwater.task.slot import Slot

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def _leave_stopping_to_the_worker() -> None:
    """Uses handlers, not SIG_IGN, so that a task can still terminate its own children."""

    def restore() -> None:
        for number in _STOP_SIGNALS:
            signal.signal(number, signal.SIG_DFL)

    for number in _STOP_SIGNALS:
        signal.signal(number, lambda *_: None)
        signal.siginterrupt(number, False)
    os.register_at_fork(after_in_child=restore)


def _keep_from_children(*descriptors: int) -> None:
    """A forked child must not answer for the task, store a result or hold the link open."""

    def replace() -> None:
        with open(os.devnull, "r+b", buffering=0) as nothing:
            for descriptor in descriptors:
                os.dup2(nothing.fileno(), descriptor, inheritable=False)

    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    os.register_at_fork(after_in_child=replace)


def _add_uploads_to_path(folder: str) -> None:
    folder = os.path.abspath(folder)
    archives = []
    with contextlib.suppress(FileNotFoundError):
        archives = [name for name in os.listdir(folder) if name.endswith((".zip", ".egg", ".whl"))]
    sys.path[:0] = [folder, *(os.path.join(folder, name) for name in sorted(archives))]


def main(link: str, arena: str, arena_bytes: str, spill_path: str, files: str, worker: str) -> None:
    _leave_stopping_to_the_worker()
    libc.die_with_parent()
    if os.getppid() != int(worker):
        return
    libc.adopt_orphans()  # so that all that a task starts stays in the watchdog's sight
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    _keep_from_children(int(link), int(arena))
    _add_uploads_to_path(files)
    del sys.argv[1:]  # user code that parses its arguments should find none
    Slot(int(link), int(arena), int(arena_bytes), spill_path, files).serve()


if __name__ == "__main__":
    main(*sys.argv[1:])
