"""Has the kernel kill other processes as this one ends, for when nothing is left to do that."""

from __future__ import annotations

import contextlib
import fcntl
import os
import select
import signal
import socket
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
    """Ties tasks' programs to their worker. Its guard would end them, but may be killed too.

    A task process's own group is tied from its start. The leader of a new group connects to
    `address` at once, and is killed when that connection breaks: see the gate's family.c.
    `follow` finds those whose parents have no gate, and those that have closed the connection.
    """

    def __init__(self) -> None:
        self._ties: dict[int, contextlib.ExitStack] = {}
        self._listener = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        self._listener.bind("")  # to a name that the kernel picks, outside the file system
        self._listener.listen(socket.SOMAXCONN)
        self._connections: dict[int, socket.socket] = {}
        self._ended = select.poll()
        self.address: bytes = self._listener.getsockname()[1:]

    def close(self) -> None:
        self.follow(())
        for each in (self._listener, *self._connections.values()):
            each.close()

    def _make_room_to_connect(self) -> None:
        """A connection holds whether or not it has been accepted."""
        with contextlib.suppress(OSError):
            while True:
                for descriptor, _ in self._ended.poll(0):
                    self._ended.unregister(descriptor)
                    self._connections.pop(descriptor).close()
                if len(self._connections) == MOST_TIES:
                    return
                connection, _ = self._listener.accept()
                self._connections[connection.fileno()] = connection
                self._ended.register(connection, select.POLLHUP)

    def follow(self, roots: Iterable[int]) -> None:
        self._make_room_to_connect()
        found = dict.fromkeys(each for root in roots for each in _targets(root))
        wanted = set(islice(found, MOST_TIES))
        for target in self._ties.keys() - wanted:
            self._ties.pop(target).close()
        for target in wanted - self._ties.keys():
            with contextlib.suppress(OSError):  # for want of descriptors, until the next call
                (tie := contextlib.ExitStack()).enter_context(tied(target))
                self._ties[target] = tie


def _targets(root: int) -> Iterator[int]:
    """A group covers its later members too. The trackers of `multiprocessing` must live on."""
    tree = [each for each in process_tree(root) if b".resource_tracker " not in command_line(each)]
    for pid in tree:
        with contextlib.suppress(ProcessLookupError):
            if (group := os.getpgid(pid)) != root:
                yield -group if group in tree else pid
