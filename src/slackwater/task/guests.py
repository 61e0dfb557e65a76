"""Runs a task's steps in a thread of its waiting elder's process, where a tied plugin is.

The task is that *host's guest*. It has a process of its own as any task does, which loads its
inputs and stores its result, and sends only each step to the host. The gate can't tell threads
apart, so each of the two counts as having done all that the other has.
"""

from __future__ import annotations

import contextlib
import os
import pickle
import select
import socket
import struct
import threading
import time
from typing import Any

import xxhash

from slackwater import program
from slackwater.serialization import (
    describe_exception,
    deserialize,
    pack_exception,
    serialize,
    unpack_exception,
)
from slackwater.serialization.values import Bundle, Packed, Streamed
from slackwater.system import writes
from slackwater.task import worker

LINGER_SECONDS = 30.0  # for which a host that has ended waits for idle guests: they may wait for it
OUTSTAYED = (
    "A plugin with no scope had this task's children run in its process. When it ended, one of "
    "them went on waiting, or ran on after it was cancelled, so that process was ended too. "
    "Declare that plugin's `scope`"
)
_LOOK_SECONDS = 0.1
_PIECE_BYTES = 1 << 20
_TIED = (
    "A plugin with no scope had this task run in the process of the one that waited for it, {}. "
    "Declare that plugin's `scope`"
)
_CREDENTIALS = struct.Struct("3i")  # a process, its user and its group


class _Channel:
    """Between two processes of one user."""

    def __init__(self, connection: socket.socket) -> None:
        peer = connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, _CREDENTIALS.size)
        if _CREDENTIALS.unpack(peer)[1] != os.geteuid():
            connection.close()
            raise ConnectionRefusedError("it is another user's")
        # As a file, so that its use is not taken for a command to a server.
        self._connection, self._file = connection, open(connection.fileno(), "rb", closefd=False)  # noqa: SIM115
        self._lock = threading.Lock()

    def send(self, *message: object) -> None:
        with self._lock:
            pickle.dump(message, self, 5)  # which copies no large buffer

    def write(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            rest = rest[os.write(self._connection.fileno(), rest[:_PIECE_BYTES]) :]

    def receive(self) -> Any:
        try:
            return pickle.load(self._file)
        except (EOFError, pickle.UnpicklingError) as error:
            raise ConnectionError from error

    def has_hung_up(self) -> bool:
        poller = select.poll()
        poller.register(self._connection, select.POLLRDHUP)
        return bool(poller.poll(0))

    def close(self) -> None:
        self._file.close()
        self._connection.close()


class Host:
    """Takes guests until `close`."""

    def __init__(self, key: int) -> None:
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(_address(key))
        self._listener.listen(socket.SOMAXCONN)
        self._changed = threading.Condition()
        self._guests: dict[int, Guest] = {}  # by their keys
        self._is_open, self._turn = True, threading.Lock()
        self._usher = threading.Thread(target=self._accept, name="slackwater-host", daemon=True)
        self._usher.start()

    def close(self) -> bool:
        """Waits for guests while any works. If some remain, it returns True, and the process must
        end: a thread can't be stopped, and would have the next task's variables and marks."""
        idle = 0.0
        with worker.seceded(bool(self._guests)), self._changed:
            while self._guests and idle < LINGER_SECONDS:
                if not self._changed.wait(_LOOK_SECONDS):
                    works = any(each.is_working() for each in self._guests.values())
                    idle = max(idle - _LOOK_SECONDS, 0) if works else idle + _LOOK_SECONDS
            self._is_open, is_outstayed = False, bool(self._guests)
        self._listener.shutdown(socket.SHUT_RDWR)
        self._usher.join()
        self._listener.close()
        return is_outstayed

    def _accept(self) -> None:
        while self._is_open:
            try:
                channel = _Channel(self._listener.accept()[0])
            except OSError:  # it is closing, or is out of descriptors
                time.sleep(0.01 * self._is_open)
            else:
                threading.Thread(target=self._serve, args=[channel], daemon=True).start()

    def _serve(self, channel: _Channel) -> None:
        with contextlib.closing(channel), contextlib.suppress(OSError):
            key, depth, payload = channel.receive()
            with self._changed:
                self._changed.wait_for(lambda: key not in self._guests)  # an earlier run's thread
                if not self._is_open:
                    return
                guest = self._guests[key] = Guest(key, depth, channel, self._turn)
            try:
                channel.send()
                guest.run(payload)
            finally:
                with self._changed:
                    del self._guests[key]
                    self._changed.notify_all()


class Guest:
    """The host's end. Steps begin one at a time, as tasks there do.

    One that waits gives up its turn. It then goes on even without one, as it may hold a lock.
    """

    def __init__(self, key: int, depth: int, channel: _Channel, turn: threading.Lock) -> None:
        self.key, self.depth, self.step = key, depth, ""
        self.has_seceded = False
        self._channel, self._turn = channel, turn
        self._waiters, self._has_turn, self._is_in_step = 0, False, False

    def is_working(self) -> bool:
        """On a step that is still wanted."""
        return self._is_in_step and not self._waiters and not self._channel.has_hung_up()

    def run(self, payload: bytes) -> None:
        """Until its own process hangs up, which by then has any futures in the result."""
        worker.guest.set(self)
        steps, carried = program.steps_in(payload), None
        for at, fields in enumerate(steps, 1):
            (given,) = self._channel.receive()
            self._has_turn = self._is_in_step = self._turn.acquire()
            try:
                step = program.Step(*fields)
                self.step = step.name
                carried = step.evaluate(carried, {n: _loaded(*given.pop(n)) for n in [*given]})
                outcome: Any = "returned", _packed(carried if at == len(steps) else None)
            except BaseException as error:
                outcome = "raised", (pack_exception(error), describe_exception(error))
            self._is_in_step = False
            self._give_up_turn()
            page: Any = writes.page
            self._channel.send(*outcome, (page.files_left, page.has_appended, page.has_sent))
            del outcome
        self._channel.receive()

    def count_waiters(self, seceded: int, blocked: int = 0) -> None:
        self._waiters += seceded + blocked
        with contextlib.suppress(OSError):  # it was cancelled, and an error would unwind it
            self._channel.send("waits", seceded)
        if self._waiters:
            self._give_up_turn()
        elif not self._has_turn:
            self._has_turn = self._turn.acquire(blocking=False)

    def _give_up_turn(self) -> None:
        if self._has_turn:
            self._has_turn = False
            self._turn.release()

    def declare_intent(self, target: str, digest: int) -> bool:
        self._channel.send("intends", target, digest)
        return bool(self._channel.receive()[0])


class Visit:
    """The end in the guest's own process. Raises ConnectionError if its host has ended."""

    def __init__(self, task: worker.Task, host: int, payload: bytes) -> None:
        self._task = task
        with contextlib.ExitStack() as unless_open:
            connection = unless_open.enter_context(socket.socket(socket.AF_UNIX))
            connection.connect(_address(host))
            self._channel = unless_open.enter_context(contextlib.closing(_Channel(connection)))
            self._channel.send(task.key, task.ask_for_access().depth, payload)
            self._channel.receive()
            self.close = unless_open.pop_all().close

    def run_step(self, values: dict[int, Any]) -> Any:
        """Any result but the last step's stays with the host."""
        given = {at: _packed(value) for at, value in values.items()}
        writes.will_have_effect()
        try:
            with worker.blocked():  # so the host's need of memory does not wait for this to end
                self._channel.send(given)
                del given
                message = self._await_outcome()
        except ConnectionError:
            why = f"which was lost, or had ended and left it waiting for {LINGER_SECONDS:g} s"
            raise RuntimeError(_TIED.format(why)) from None
        page: Any = writes.page
        kind, outcome, (page.files_left, page.has_appended, page.has_sent) = message
        if kind == "raised":
            raise unpack_exception(*outcome)
        return _loaded(*outcome)

    def _await_outcome(self) -> Any:
        while True:
            match message := self._channel.receive():
                case "waits", seceded:
                    self._task.count_waiters(seceded)
                case "intends", target, digest:
                    self._channel.send(self._task.declare_intent(target, digest))
                case _:
                    return message


def _address(key: int) -> bytes:
    """Outside the file system, where a socket's path must be short."""
    digest = xxhash.xxh3_128_hexdigest(os.fsencode(f"{worker.folder.path} {key}"))
    return f"\0slackwater-{digest}".encode()


def _packed(value: Any) -> tuple[type | None, bytearray, int]:
    """What is already bytes, such as a shuffle's block, must come out as the same kind."""
    kind = type(value) if type(value) in (Packed, Streamed, Bundle) else None
    if type(value) is list and value and type(value[0]) is Packed:  # a bundle that was loaded
        value = Bundle(value)
    try:
        stored = serialize(value)
    except Exception as error:
        raise RuntimeError(_TIED.format("so what it takes and gives must be picklable")) from error
    data = bytearray()
    for part in stored.parts:
        data += part
    return kind, data, stored.meaning


def _loaded(kind: type | None, data: bytearray, meaning: int) -> Any:
    view = memoryview(data)
    if kind is Packed:
        return Packed([view], len(view))
    if kind is Streamed:
        return Streamed(iter([view]), len(view), meaning)
    return Bundle(deserialize(view)) if kind is Bundle else deserialize(view)
