"""Starts and ends task processes."""

from __future__ import annotations

import asyncio
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable

from msgspec.msgpack import Decoder

from slackwater.net.channel import Channel, wrap
from slackwater.protocol.slots import FromSlot, ToSlot
from slackwater.runtime.measures import command_line, process_tree
from slackwater.system.linux import pidfd_open

CLEAN_UP_SECONDS = 0.3  # for what a dead task process leaves in its group
_FROM_SLOT: Decoder[FromSlot] = Decoder(FromSlot)


def _signal(target: int, number: int) -> bool:
    """False if there is nobody left to take it."""
    try:
        os.kill(target, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


async def _end_group(group: int) -> None:
    deadline = time.monotonic() + CLEAN_UP_SECONDS
    while _signal(-group, 0) and time.monotonic() < deadline:
        await asyncio.sleep(0.01)
    _signal(-group, signal.SIGKILL)


class TaskProcess:
    """Starts once its predecessor's memory is gone. After `kill`, it reports nothing."""

    def __init__(
        self,
        arguments: list[str],
        arena: int,
        environment: dict[str, str],
        predecessor: TaskProcess | None,
        said: Callable[[FromSlot], None],
        died: Callable[[int], None],
    ) -> None:
        self.pid = 0
        self.has_spoken = False
        self._killed = False
        self._channel: Channel | None = None
        self._said = said
        self._died = died
        self.life = asyncio.create_task(self._live(arguments, arena, environment, predecessor))

    def tell(self, message: ToSlot) -> None:
        assert self._channel is not None
        self._channel.send(message)

    def send_signal(self, number: int) -> None:
        if self.pid:
            _signal(self.pid, number)

    def kill(self) -> None:
        self._killed = True
        self._end_tree()

    def _end_tree(self) -> None:
        """Spares multiprocessing's trackers, which remove shared memory that the dead left."""
        if self.pid:
            tree = list(process_tree(self.pid))
            _signal(-self.pid, signal.SIGTERM)  # a crashed process's orphans; trackers ignore it
            for pid in tree:
                if pid == self.pid or b".resource_tracker " not in command_line(pid):
                    _signal(pid, signal.SIGKILL)

    def _hear(self, message: FromSlot) -> None:
        self.has_spoken = True
        if not self._killed:
            self._said(message)

    async def _live(
        self,
        arguments: list[str],
        arena: int,
        environment: dict[str, str],
        predecessor: TaskProcess | None,
    ) -> None:
        if predecessor is not None:
            await predecessor.life
            del predecessor
        if self._killed:
            return
        ours, theirs = socket.socketpair()
        with theirs:
            child = subprocess.Popen(
                [sys.executable, "-m", "slackwater.task", str(theirs.fileno()), *arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=(theirs.fileno(), arena),
                env=environment,
                process_group=0,
            )
        self.pid = child.pid
        self._channel = channel = await wrap(ours)
        # Its own children may keep the link open, so its end is watched apart from the link.
        loop, handle, exited = asyncio.get_running_loop(), pidfd_open(child.pid), asyncio.Event()
        loop.add_reader(handle, exited.set)
        pumping = asyncio.create_task(channel.pump(_FROM_SLOT, self._hear))
        exiting = asyncio.create_task(exited.wait())
        await asyncio.wait([pumping, exiting], return_when=asyncio.FIRST_COMPLETED)
        await asyncio.wait([exiting], timeout=1)
        self._end_tree()
        await exiting
        loop.remove_reader(handle)
        os.close(handle)
        channel.abort()
        self.pid = 0
        code = child.wait()
        await _end_group(child.pid)
        await pumping
        if not self._killed:
            self._died(code)
