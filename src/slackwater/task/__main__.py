"""python -m slackwater.task LINK_FD GATE ARENA_FD ARENA_BYTES SPILL FILES_DIR BOARD WORKER_PID"""

from __future__ import annotations

import os
import resource
import sys
from functools import partial

from slackwater.exchange import grouping
from slackwater.serialization import class_changes, locks
from slackwater.system import library_options
from slackwater.system.imports import after_import
from slackwater.system.kinship import adopt_orphans, die_with_parent
from slackwater.task import worker as this_worker
from slackwater.task.process import enums, thread_ids, worker_locks
from slackwater.task.process.stopping import (
    leave_stopping_to_the_worker,
    let_forks_obey_stop_signals,
    watch_handlers,
)
from slackwater.task.slot import Slot


def _keep_from_children(*descriptors: int) -> None:
    """A forked child must not answer for the task, store a result or hold the link open."""

    def replace() -> None:
        with open(os.devnull, "r+b", buffering=0) as nothing:
            for descriptor in descriptors:
                os.dup2(nothing.fileno(), descriptor, inheritable=False)

    for descriptor in descriptors:
        os.set_inheritable(descriptor, False)
    os.register_at_fork(after_in_child=replace)


def _lowered(descriptor: str) -> int:
    """A busy worker's may have the number that `code` reserves."""
    lowest = os.dup(int(descriptor))
    os.close(int(descriptor))
    return lowest


def main(
    link: str,
    gate: str,
    arena: str,
    arena_bytes: str,
    spill_path: str,
    files: str,
    board: str,
    worker: str,
) -> None:
    thread_ids.install()
    worker_locks.common_file = board
    watch_handlers()
    leave_stopping_to_the_worker()
    let_forks_obey_stop_signals()
    die_with_parent()
    if os.getppid() != int(worker):
        return
    adopt_orphans()  # so that all that a task starts stays in sight
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    own_link, own_arena = _lowered(link), _lowered(arena)
    _keep_from_children(own_link, own_arena)
    for name in locks.MODULES:
        after_import(
            name, partial(locks.share_with_cluster, in_task=lambda: bool(this_worker.task))
        )
    after_import("cloudpickle.cloudpickle", enums.restore_on_load)
    grouping.install()
    library_options.apply_on_import()
    class_changes.begin_task(0)
    del sys.argv[1:]  # user code that parses its arguments should find none
    Slot(own_link, gate, own_arena, int(arena_bytes), spill_path, files, board).serve()


if __name__ == "__main__":
    main(*sys.argv[1:])
