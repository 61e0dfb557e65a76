"""Starts, forks and ends task processes."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import signal
import socket
import struct
import subprocess
import sys
import time
from collections.abc import Awaitable, Callable, Container
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from msgspec.msgpack import Decoder

from slackwater.net.channel import Channel, wrap
from slackwater.protocol.live import Hold, Stale
from slackwater.protocol.memory import NeedMemory
from slackwater.protocol.plugins import Applied
from slackwater.protocol.slots import (
    TEARDOWN_SECONDS,
    UNORDERED,
    Close,
    Closed,
    Fork,
    FromSlot,
    Rested,
    Take,
    ToSlot,
)
from slackwater.runtime.measures import command_line, has_changed_open_file, process_tree
from slackwater.runtime.worker.gate import Gate
from slackwater.runtime.worker.ties import tied
from slackwater.system.kinship import adopt_orphans
from slackwater.system.linux import pidfd_open

log = logging.getLogger(__name__)
T = TypeVar("T")

RETRY_SECONDS = 0.5  # after a process could not be started
CLEAN_UP_SECONDS = 0.3  # for the trackers that a dead task process leaves in its group
ENDING_SECONDS = 2.0  # for what has been killed to give up its memory
STARVING_SECONDS = 3.0  # for which one that is closing waits for memory that nothing is freeing
_PROGRAM = (sys.executable, "-m", "slackwater.task")
_FROM_SLOT: Decoder[FromSlot] = Decoder(FromSlot)
_CREDENTIALS = struct.Struct("iII")  # SO_PEERCRED: process, user, group


@dataclass(frozen=True, slots=True)
class Command:
    """How to start a task process that has no parent."""

    arguments: list[str]
    arena: int
    environment: dict[str, str]


@dataclass(frozen=True, slots=True)
class _Started:
    pid: int
    link: socket.socket
    wait: Callable[[], int]  # for its exit code


class TaskProcess:
    """Reports nothing after `kill`, but for its teardowns.

    Orders are carried out in the order given, and may be given before the process is up.
    """

    def __init__(
        self,
        index: int,
        origin: Command | TaskProcess,
        said: Callable[[int, FromSlot | NeedMemory], None],
        died: Callable[[int, int], None],
        gate: Gate,
    ) -> None:
        self.index = index
        self.gate = gate
        self.pid = 0
        self.named_after = 0  # its folders are, and this is its pid even once it has ended
        self.messages = 0  # that it has sent, but for the UNORDERED
        self._killed = self.is_closing = False
        self._in_task = False
        self._starving_since = 0.0
        self._channel: Channel | None = None
        self._held: list[ToSlot] = []
        self._said = said
        self._died = died
        if isinstance(origin, TaskProcess):
            starting = origin._fork(gate.path)
        else:
            starting = self._execute(origin)
        self.life = asyncio.create_task(self._live(starting))

    @property
    def is_up(self) -> bool:
        return bool(self.pid and self._channel and not self._killed)

    def tell(self, message: ToSlot) -> None:
        if self._channel is None or (self._in_task and isinstance(message, Fork | Close)):
            self._held.append(message)
        else:
            if type(message) in (Take, Hold):
                self._in_task = isinstance(message, Take)
            self._channel.send(message)

    def kill(self) -> None:
        self._killed = True
        self._end_tree()

    @property
    def is_between_tasks(self) -> bool:
        return self.is_up and not self._in_task

    def is_writing(self, began: float) -> bool:
        """Whether its task, or a program of that task's, has a file half written."""
        return self._in_task and self.pid > 0 and has_changed_open_file(self.pid, began)

    async def finish_task(self, seconds: float) -> None:
        """Waits for the end of its task, for at most so long."""
        deadline = time.monotonic() + seconds
        while self._in_task and not self.life.done() and time.monotonic() < deadline:
            await asyncio.wait([self.life], timeout=0.01)

    async def close(self, order: Close) -> None:
        """Ends it once it has carried this out, or at once if it is in a task."""
        self.silence()
        self.is_closing = True
        self.tell(order)
        if not self._in_task:
            await asyncio.wait([self.life], timeout=TEARDOWN_SECONDS)
        self._end_tree()

    def starve(self, is_in_vain: bool) -> None:
        """It is closing, and has been refused memory. Tasks may be waiting for its own."""
        now = time.monotonic()
        self._starving_since = (self._starving_since or now) if is_in_vain else 0.0
        if is_in_vain and now > self._starving_since + STARVING_SECONDS:
            log.warning("killed an idle task process that had no memory to close its files")
            self._end_tree()

    def silence(self) -> None:
        self._killed = True

    def _end_tree(self) -> None:
        """All are stopped first, or one would take another's end for the end of its input.

        Spares multiprocessing's trackers, which remove shared memory that the dead left.
        """
        doomed = []
        for pid in process_tree(self.pid) if self.pid else ():
            if pid == self.pid or b".resource_tracker " not in command_line(pid):
                _signal(pid, signal.SIGSTOP)
                doomed.append(pid)
        for pid in doomed:
            _signal(pid, signal.SIGKILL)

    def _send_held(self) -> None:
        held, self._held = self._held, []
        for message in held:
            self.tell(message)

    def _hear(self, message: FromSlot) -> None:
        self.messages += type(message) not in UNORDERED
        if type(message) in (Rested, Stale):
            self._in_task = False
            if self._held:
                self._send_held()
        if type(message) is Closed:
            self._end_tree()
        elif not self._killed or isinstance(message, Applied):
            self._said(self.index, message)

    def _hear_gate(self) -> None:
        need = self.gate.need()
        if need and (self.is_up or self.is_closing):
            self._said(self.index, need)

    async def _execute(self, command: Command) -> _Started | None:
        return await _persist(lambda: None if self._killed else self._spawn(command))

    def _spawn(self, command: Command) -> _Started:
        ours, theirs = socket.socketpair()
        with theirs, contextlib.ExitStack() as on_failure:
            on_failure.push(ours)
            child = subprocess.Popen(
                [*_PROGRAM, str(theirs.fileno()), self.gate.path, *command.arguments],
                stdin=subprocess.DEVNULL,
                pass_fds=(theirs.fileno(), command.arena),
                env=command.environment,
                process_group=0,
            )
            on_failure.pop_all()
        return _Started(child.pid, ours, child.wait)

    def _fork(self, gate: str) -> Awaitable[_Started | None]:
        """Orders a fork now. The outcome is None if this process ends before it has made one."""
        adopt_orphans()
        listener = socket.socket(socket.AF_UNIX)
        listener.setblocking(False)
        listener.bind("")  # to a name that the kernel picks, outside the file system
        listener.listen()
        self.tell(Fork(listener.getsockname(), gate))
        return _meet_fork(listener, self.life)

    async def _live(self, starting: Awaitable[_Started | None]) -> None:
        started, code = await starting, -int(signal.SIGKILL)
        if started is not None:
            self.pid = self.named_after = started.pid
            handle = await _persist(partial(pidfd_open, started.pid))
            if self._killed:
                self._end_tree()
            with contextlib.ExitStack() as tie:  # its programs share its group
                await _persist(lambda: tie.enter_context(tied(-started.pid)))
                code = await self._attend(started, handle)
        if not (self.messages or self._killed):  # its successor would start at once
            await asyncio.sleep(RETRY_SECONDS if started else RETRY_SECONDS / 10)
        self.gate.close()
        if not self._killed:
            self._died(self.index, code)

    async def _attend(self, started: _Started, handle: int) -> int:
        """Passes on what the process says until it has ended, and returns its exit code."""
        self._channel = channel = await wrap(started.link)
        self._send_held()
        # Its own children may keep the link open, so its end is watched apart from the link.
        loop, exited = asyncio.get_running_loop(), asyncio.Event()
        loop.add_reader(handle, exited.set)
        loop.add_reader(self.gate.bell, self._hear_gate)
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
        code = started.wait()
        self._hear_gate()  # a process that was spared can have the room of those that have ended
        await _end_family(started.pid, self.gate)
        loop.remove_reader(self.gate.bell)
        await pumping
        return code


def reap_orphans(known: Container[int]) -> None:
    """A worker that adopts forks also adopts what their tasks leave behind."""
    with contextlib.suppress(ChildProcessError):
        while ended := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            if ended.si_pid in known:
                return
            os.waitpid(ended.si_pid, 0)


async def _persist(action: Callable[[], T]) -> T:
    """Outlasts a lack of processes, memory or descriptors, or the swap of an environment."""
    while True:
        try:
            return action()
        except OSError as error:
            log.warning("can't start a task process, and will try again: %s", error)
        await asyncio.sleep(RETRY_SECONDS)


async def _meet_fork(listener: socket.socket, parent: asyncio.Task[None]) -> _Started | None:
    loop = asyncio.get_running_loop()
    with listener:
        while True:
            accepting = asyncio.ensure_future(loop.sock_accept(listener))
            await asyncio.wait([accepting, parent], return_when=asyncio.FIRST_COMPLETED)
            if accepting.cancel():
                await asyncio.wait([accepting])
                return None
            if isinstance(accepting.exception(), OSError):  # the fork exits as this closes
                return None
            link = accepting.result()[0]
            peer = link.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
            if _CREDENTIALS.unpack(peer)[1] == os.geteuid():
                break
            link.close()
    with contextlib.suppress(OSError):
        if pid := int.from_bytes(await loop.sock_recv(link, 4), "little"):
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)  # it is still ours
            return _Started(pid, link, partial(_exit_code, pid))
    link.close()
    return None


def _exit_code(pid: int) -> int:
    return os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])


def _signal(target: int, number: int) -> bool:
    """False if there is nobody left to take it."""
    try:
        os.kill(target, number)
    except (ProcessLookupError, PermissionError):
        return False
    return True


async def _end_family(group: int, gate: Gate) -> None:
    """Kills a crashed process's orphans, and then waits for its trackers."""
    deadline = time.monotonic() + ENDING_SECONDS
    while gate.end_family() and time.monotonic() < deadline:
        await asyncio.sleep(0.01)
    deadline = time.monotonic() + CLEAN_UP_SECONDS
    while _signal(-group, 0) and time.monotonic() < deadline:
        await asyncio.sleep(0.01)
        with contextlib.suppress(ChildProcessError):
            while os.waitpid(-group, os.WNOHANG)[0]:
                pass
    _signal(-group, signal.SIGKILL)
