"""Has the kernel kill other processes as this one ends, for when nothing is left to do that."""

from __future__ import annotations

import contextlib
import fcntl
import os
import signal
from collections.abc import Iterable, Iterator
from itertools import islice

from slackwater.runtime.measures import command_line, process_tree

MOST_TIES = 128  # each takes two descriptors


@contextlib.contextmanager
def tied(target: int) -> Iterator[None]:
    """`target` is a process, or minus a group, as for `kill`.

    Whichever end of a pipe is closed first, the owner of the other is signalled: see fcntl(2).
    """
    ends = os.pipe()
    try:
        with contextlib.suppress(ProcessLookupError):
            for end in ends:
                fcntl.fcntl(end, fcntl.F_SETOWN, target)
                fcntl.fcntl(end, fcntl.F_SETSIG, signal.SIGKILL)
                fcntl.fcntl(end, fcntl.F_SETFL, os.O_ASYNC)
        yield
    finally:
        for end in ends:
            fcntl.fcntl(end, fcntl.F_SETFL, 0)
        for end in ends:
            os.close(end)


class Ties:
    """Ties tasks' programs to their worker. Its guard would end them, but may be killed too."""

    def __init__(self) -> None:
        self._ties: dict[int, contextlib.ExitStack] = {}

    def follow(self, roots: Iterable[int]) -> None:
        found = dict.fromkeys(each for root in roots for each in _targets(root))
        wanted = set(islice(found, MOST_TIES))
        for target in self._ties.keys() - wanted:
            self._ties.pop(target).close()
        for target in wanted - self._ties.keys():
            with contextlib.suppress(OSError):  # for want of descriptors, until the next call
                (tie := contextlib.ExitStack()).enter_context(tied(target))
                self._ties[target] = tie


def _targets(root: int) -> Iterator[int]:
    """A group covers its later members too. But the root's has the trackers of `multiprocessing`,
    which must outlive it. The root is tied so that it can't act on the end of a program."""
    tree = [each for each in process_tree(root) if b".resource_tracker " not in command_line(each)]
    for pid in tree if tree[1:] else ():
        with contextlib.suppress(ProcessLookupError):
            group = os.getpgid(pid)
            yield -group if group != root and group in tree else pid
