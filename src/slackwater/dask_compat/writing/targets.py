"""Has a write wait until no earlier writer of its target can still commit.

A target is a real path on a disk, a bucket and a key, or a table's name. It has no server, since
one may have two names, and a needless wait is harmless. See journal/later-writes-wait.md.
"""

from __future__ import annotations

import logging
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any

from slackwater.dask_compat.writing.drafts import beneath, is_disk
from slackwater.protocol.base import Fence
from slackwater.system import writes
from slackwater.task import worker
from slackwater.task.worker import seceded

SILENT_SECONDS, SECONDS_A_MESSAGE = 3.0, 60.0  # of a wait. Clients are heard every 2 s
STOPPING_SECONDS = 10.0  # for which a failed write's error waits for its other writers
LEAST_PAUSE_SECONDS, MOST_PAUSE_SECONDS = 0.005, 0.25  # between a task's questions

log = logging.getLogger(__name__)
_writing = list[None]()  # one for each call of `writing_in_task` that is going on
_named = set[int]()  # the task, if one of those has named a target


def path_in(fs: Any, path: Any) -> tuple[Any, str]:
    """Without its protocol, and behind any cache. A path on a disk is absolute."""
    fs, path = beneath(fs, os.fspath(path))
    if is_disk(fs):
        return fs, os.path.abspath(os.path.expanduser(path.removeprefix("file://")))
    return fs, fs._strip_protocol(path).rstrip("/")


def target_of(fs: Any, path: Any) -> str:
    fs, name = path_in(fs, path)
    return os.path.realpath(name) if is_disk(fs) else name


def await_earlier_writers(client: Any, targets: Sequence[str], job: int | None = None) -> None:
    """Those that were stopped, are not wanted, or have lost their client, if only for a time."""
    if targets and (left := _ask(client, targets, SILENT_SECONDS, job=job)):
        with seceded():  # they may need this task's slot
            while left:
                _tell_of_wait(targets, left)
                left = _ask(client, targets, SECONDS_A_MESSAGE, announced=left, job=job)


@contextmanager
def sending_write(client: Any, targets: Sequence[str], job: int) -> Iterator[None]:
    """Waits likewise. The job then counts as a writer there, even before any of it has arrived."""
    try:
        await_earlier_writers(client, targets, job)
        yield
    finally:
        with suppress(Exception):  # its session has ended
            if targets:
                client.session.pose("writers_ended", {"job": job})


@contextmanager
def writing_in_task() -> Iterator[None]:
    """Around what may call `name_as_the_tasks`."""
    _writing.append(None)
    try:
        yield
    finally:
        _writing.pop()
        if not _writing and (task := worker.task) and task.key in _named:
            _named.clear()
            task.name_targets([], 0.0, [])


def is_in_task() -> bool:
    """One whose writes are made, and which the scheduler may give up."""
    by = writes.author()
    return bool(worker.task and not worker.task.sets_up and by and by.fence != Fence.REPLAY)


def name_as_the_tasks(targets: list[str]) -> None:
    """`await_earlier_writers` for a write that is to run in this process."""
    if not (targets and (task := worker.task)):
        return
    answer, due = task.name_targets(targets, 0.0, []), time.monotonic() + SILENT_SECONDS
    pause, announced = LEAST_PAUSE_SECONDS, list[str]()
    with seceded(bool(answer.left)):
        while answer.left:
            if time.monotonic() > due:
                _tell_of_wait(targets, answer.left)
                announced = [*{*announced, *answer.left}]
                due += SECONDS_A_MESSAGE
            time.sleep(pause := min(2 * pause, MOST_PAUSE_SECONDS))
            answer = task.name_targets(targets, answer.since, announced)
    if answer.refusal:
        raise RuntimeError(answer.refusal)
    _named.add(task.key)


def _tell_of_wait(targets: Sequence[str], left: list[str]) -> None:
    log.warning("The write to %s waits for %s", targets[0], "; and for ".join(left))


def await_own_writers(client: Any, targets: Sequence[str]) -> None:
    """After a failure, so that the program may tidy up by itself. The next write waits anyway."""
    with suppress(Exception):
        if targets:
            _ask(client, targets, STOPPING_SECONDS, STOPPING_SECONDS)


def _ask(
    client: Any,
    targets: Sequence[str],
    seconds: float,
    timeout: float | None = None,
    announced: Sequence[str] = (),
    job: int | None = None,
) -> Any:
    question = {"targets": list(targets), "seconds": seconds, "parent": client.parent}
    more = {"announced": list(announced), "job": job}
    return client.session.ask("writers_ended", question | more, timeout)
