"""The least that a task process needs of a worker, with a record of what was said."""

import contextlib
import itertools
import os
import pickle
import select
import signal
import socket
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import cloudpickle
import msgspec
import xxhash

from slackwater import program
from slackwater.bench.audit import is_in_parents_memory
from slackwater.config.limits import GIB, INLINE_BYTES, MIB, PAGE
from slackwater.protocol.base import Output, as_checksum
from slackwater.protocol.live import Loaded
from slackwater.protocol.slots import (
    UNORDERED,
    Execute,
    FromSlot,
    Granted,
    Idle,
    NeedInputs,
    NeedOutput,
    Placed,
    Raised,
    Raising,
    Rested,
    Result,
    Shrink,
)
from slackwater.runtime.measures import process_tree
from slackwater.runtime.worker.board import SharedBoard
from slackwater.runtime.worker.gate import Gate
from slackwater.serialization import deserialize, serialize, unpack_exception
from slackwater.system.linux import memfd_create
from slackwater.task.environment import task_environment

ARENA_BYTES = 16 * GIB
CAP = GIB
CARRIED = (program.CARRIED,)


def step(function, *arguments, name="step"):
    """An argument is CARRIED, or the position of an input."""
    positions = [argument for argument in arguments if argument is not CARRIED]
    parts = [each if each is CARRIED else (program.INPUT, each) for each in arguments]
    return name, positions, (program.CALL, (), (program.CACHED, pickled(function)), *parts)


def pickled(function):
    """By value, because the task process can't import the tests."""
    module = sys.modules[function.__module__]
    if not hasattr(module, "pytest"):
        return serialize(function).tobytes()
    cloudpickle.register_pickle_by_value(module)
    try:
        return serialize(function).tobytes()
    finally:
        cloudpickle.unregister_pickle_by_value(module)


def shared_memory(pids):
    """The pages of the files in /dev/shm that they have open."""
    sizes = {}
    for pid in pids:
        with contextlib.suppress(OSError):
            for entry in os.scandir(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    if os.readlink(entry.path).startswith("/dev/shm/"):
                        sizes[entry.stat().st_ino] = 512 * entry.stat().st_blocks
    return sum(sizes.values())


class Died(Exception):
    pass


class CannotFit(Exception):
    pass


class FakeWorker:
    def __init__(self, folder, most=200 * MIB):
        self.most, self.denied = most, False
        self.files = Path(folder, "files")
        self.files.mkdir(exist_ok=True)
        self.spill = Path(folder, "spill")
        self.spill.touch()
        self.arena = memfd_create("slackwater-arena")
        os.ftruncate(self.arena, ARENA_BYTES)
        self.top = PAGE
        self.keys = itertools.count(1)
        self.link, theirs = socket.socketpair()
        self.decoder = msgspec.msgpack.Decoder(FromSlot)
        self.gate = Gate(CAP, 32 * MIB, self.arena)
        self.gate.renew(until=1e9)
        self.heard, self.waits, self.overshoot = [], [], 0
        descriptors = [theirs.fileno(), self.arena]
        arguments = [descriptors[0], self.gate.path, self.arena, ARENA_BYTES, self.spill]
        self.board = SharedBoard(CAP)
        self.board.join(0)
        arguments += [self.files, self.board.path, os.getpid()]
        self.process = subprocess.Popen(
            [sys.executable, "-m", "slackwater.task", *map(str, arguments)],
            pass_fds=descriptors,
            env=task_environment({**os.environ, "PYTHONPATH": str(self.files)}, 256 * MIB),
        )
        theirs.close()
        self.receive()

    @property
    def usage(self):
        return SimpleNamespace(resident=self.held)

    def close(self):
        tree = list(process_tree(self.process.pid))  # first, or its children would be orphans
        self.link.close()
        for pid in tree:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        self.process.wait()
        self.gate.close()
        self.board.close()
        os.close(self.arena)

    def send(self, message):
        if isinstance(message, Execute):
            message = self.board.deal(0, message)
        body = msgspec.msgpack.encode(message)
        self.link.sendall(len(body).to_bytes(4, "little") + body)

    def receive(self):
        """Meanwhile it grants what is asked for, and not a byte more, up to `most`."""
        while self.link not in (
            ready := select.select([self.link, self.gate.bell], [], [], 0.002)[0]
        ):
            self.overshoot = max(self.overshoot, self.held_by_tree() - self.gate.limit)
            if ready and (need := self.gate.need()):
                self._grant(need)
        header = self.link.recv(4, socket.MSG_WAITALL)
        if not header:
            raise Died(self.process.wait())
        body = self.link.recv(int.from_bytes(header, "little"), socket.MSG_WAITALL)
        if isinstance(message := self.decoder.decode(body), UNORDERED):
            return self.receive()
        if isinstance(message, Idle | Rested):
            self.held = self.gate.lower().size
        return self.board.outcome(message) if isinstance(message, Rested) else message

    def reserve(self, size):
        offset, self.top = self.top, self.top + size + -size % PAGE
        return offset

    def place(self, value, **flags):
        packed = serialize(value)
        placed = Placed(next(self.keys), packed.checksum(), packed.size, 0, **flags)
        if packed.size <= INLINE_BYTES:
            placed.data = packed.tobytes()
        else:
            placed.offset = self.reserve(packed.size)
            os.pwrite(self.arena, packed.tobytes(), placed.offset)
        return placed

    def stored(self, placed):
        return deserialize(memoryview(os.pread(self.arena, placed.size, placed.offset)))

    def shrink(self):
        self.send(Shrink())
        self.receive()

    def held_by_tree(self):
        """As measured from outside, with a page that several processes share counted once."""
        pids, total = list(process_tree(self.process.pid)), 0
        for pid in itertools.filterfalse(is_in_parents_memory, pids):
            with contextlib.suppress(OSError, IndexError):
                file, field = ("smaps_rollup", "Pss_Anon:") if pids[1:] else ("status", "RssAnon:")
                total += (
                    int(Path(f"/proc/{pid}/{file}").read_text().split(field)[1].split()[0]) << 10
                )
        return total + shared_memory(pids)

    def run(self, *steps, inputs=(), grant=4 * MIB, room=0, to_disk=False, staged=False, **order):
        """Returns the value or the exception. The last message is in `end`."""
        steps = [step(each, *range(len(inputs))) if callable(each) else each for each in steps]
        allowance = self.held + grant
        self.heard, self.waits, self.overshoot, self.denied = [], [], 0, False
        self.gate.begin_task(allowance)
        source, offset = self.arena, self.reserve(room)
        placed = None if staged else list(inputs)
        self.send(Execute(7, pickle.dumps(steps), placed, allowance, offset, room, **order))
        stage = self.reserve(32 * MIB) if staged else 0
        while not isinstance(message := self.receive(), Result | Raised):
            self.heard.append(message)
            if isinstance(message, NeedInputs):
                moved = self._move([inputs[position] for position in message.positions], stage)
                self.send(Granted(moved))
            elif isinstance(message, Loaded | Raising):
                self.send(Granted())
            elif isinstance(message, NeedOutput):
                offset = self.reserve(message.size)
                source = self.spill if to_disk else source
                self.send(Granted([], offset, to_disk))
        self.end = message
        if isinstance(message, Raised):
            return unpack_exception(message.failure.exception, message.failure.text)
        if message.data is not None:
            data = message.data
        elif source == self.spill:
            data = self.spill.read_bytes()[offset : offset + message.size]
        else:
            data = os.pread(self.arena, message.size, offset)
        assert as_checksum(xxhash.xxh3_64_intdigest(data)) == message.checksum
        return deserialize(memoryview(data))

    def needs(self, kind):
        return [message for message in self.heard if isinstance(message, kind)]

    def printed(self, stream):
        return [message.text for message in self.needs(Output) if message.stream == stream]

    def _grant(self, need):
        self.waits.append(need)
        if need.wanted <= self.most:
            self.gate.allow(max(need.wanted + MIB, self.gate.limit), self.denied, need.exposed)
        elif self.denied:
            raise CannotFit(need.wanted)
        else:
            self.denied = True
            self.gate.allow(self.gate.limit, denied=True)

    def _move(self, inputs, offset):
        """Puts each step's inputs over the last one's."""
        moved = []
        for placed in inputs:
            os.pwrite(self.arena, os.pread(self.arena, placed.size, placed.offset), offset)
            moved.append(msgspec.structs.replace(placed, offset=offset))
            offset += placed.size + -placed.size % PAGE
        return moved
