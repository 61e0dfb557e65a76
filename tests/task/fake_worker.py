"""The least that a task process needs of a worker, with a record of what was said."""

import itertools
import os
import pickle
import socket
import subprocess
import sys
from pathlib import Path

import cloudpickle
import msgspec
import xxhash

from slackwater import program
from slackwater.config.limits import GIB, INLINE_BYTES, MIB, PAGE
from slackwater.protocol.base import Output, as_checksum
from slackwater.protocol.slots import (
    Execute,
    FromSlot,
    Granted,
    NeedInputs,
    NeedMemory,
    NeedOutput,
    Placed,
    Raised,
    Result,
    Shrink,
)
from slackwater.serialization import deserialize, serialize, unpack_exception
from slackwater.system.linux import memfd_create
from slackwater.task.environment import task_environment

ARENA_BYTES = 16 * GIB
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


class Died(Exception):
    pass


class FakeWorker:
    def __init__(self, folder, most=200 * MIB):
        self.most = most
        self.files = Path(folder, "files")
        self.files.mkdir(exist_ok=True)
        self.spill = Path(folder, "spill")
        self.spill.touch()
        self.arena = memfd_create("arena")
        os.ftruncate(self.arena, ARENA_BYTES)
        self.top = PAGE
        self.keys = itertools.count(1)
        self.link, theirs = socket.socketpair()
        self.reader = self.link.makefile("rb")
        self.decoder = msgspec.msgpack.Decoder(FromSlot)
        arguments = [theirs.fileno(), self.arena, ARENA_BYTES, self.spill, self.files, os.getpid()]
        self.process = subprocess.Popen(
            [sys.executable, "-m", "slackwater.task", *map(str, arguments)],
            pass_fds=arguments[:2],
            env=task_environment({**os.environ, "PYTHONPATH": str(self.files)}, 256 * MIB),
        )
        theirs.close()
        self.usage = self.receive().usage

    def close(self):
        self.reader.close()
        self.link.close()
        self.process.kill()
        self.process.wait()
        os.close(self.arena)

    def send(self, message):
        body = msgspec.msgpack.encode(message)
        self.link.sendall(len(body).to_bytes(4, "little") + body)

    def receive(self):
        header = self.reader.read(4)
        if not header:
            raise Died(self.process.wait())
        return self.decoder.decode(self.reader.read(int.from_bytes(header, "little")))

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
        self.usage = self.receive().usage

    def anonymous_bytes(self):
        status = Path(f"/proc/{self.process.pid}/status").read_text()
        return int(status.split("RssAnon:")[1].split()[0]) << 10

    def run(self, *steps, inputs=(), grant=4 * MIB, room=0, to_disk=False, staged=False):
        """Returns the value or the exception. The last message is in `end`."""
        steps = [step(each, *range(len(inputs))) if callable(each) else each for each in steps]
        self.allowance = min(self.usage.resident - self.usage.reusable + grant, self.most)
        self.allowance = max(self.allowance, self.usage.resident)
        self.heard, self.overshoot = [], 0
        source, offset = self.arena, self.reserve(room)
        placed = None if staged else list(inputs)
        self.send(Execute(7, pickle.dumps(steps), placed, self.allowance, offset, room))
        stage = self.reserve(32 * MIB) if staged else 0
        while not isinstance(message := self.receive(), Result | Raised):
            self.heard.append(message)
            self.overshoot = max(self.overshoot, self.anonymous_bytes() - self.allowance)
            if isinstance(message, NeedMemory):
                self.send(Granted(self._raise_allowance(message)))
            elif isinstance(message, NeedInputs):
                moved = self._move([inputs[position] for position in message.positions], stage)
                self.send(Granted(self.allowance, moved))
            elif isinstance(message, NeedOutput):
                offset = self.reserve(message.size)
                source = self.spill if to_disk else source
                self.send(Granted(self.allowance, [], offset, to_disk))
        self.end, self.usage = message, message.usage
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

    def needs(self, kind=NeedMemory):
        return [message for message in self.heard if isinstance(message, kind)]

    def printed(self, stream):
        return [message.text for message in self.needs(Output) if message.stream == stream]

    def _raise_allowance(self, need):
        wanted = need.usage.resident + need.wanted + MIB
        if need.unguarded:
            wanted = self.most
        elif need.failed and wanted <= self.most:
            wanted = max(wanted, min(self.allowance * 3 // 2, self.most))
        elif need.failed:
            return self.allowance
        self.allowance = max(self.allowance, min(wanted, self.most))
        return self.allowance

    def _move(self, inputs, offset):
        """Puts each step's inputs over the last one's."""
        moved = []
        for placed in inputs:
            os.pwrite(self.arena, os.pread(self.arena, placed.size, placed.offset), offset)
            moved.append(msgspec.structs.replace(placed, offset=offset))
            offset += placed.size + -placed.size % PAGE
        return moved
