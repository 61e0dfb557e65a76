"""A bundle in a spill file gives way to its members, and only once they are all on disk."""

import asyncio
from random import Random
from types import SimpleNamespace

import pytest
from core.node import Node

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import Check, Copy, TakeApart, Uncatalogue
from slackwater.core.worker.events import Checked
from slackwater.protocol import workers as link
from slackwater.runtime import unbundling
from slackwater.runtime.spill import Damaged, Unreadable
from slackwater.serialization import Bundle, Packed, serialize

KEY = 100
VALUES = {
    KEY + at: serialize(Random(at).randbytes(size))
    for at, size in {0: 9, 1: 3 * MIB, 3: 70_000}.items()
}
PACKED = {key: Packed(value.parts, value.size) for key, value in VALUES.items()}
BUNDLE = serialize(Bundle(PACKED.get(KEY + at, Packed([], 0)) for at in range(4)))


class Disk:
    """Each pass over the bundle ends in the next of `reads`, and so for each write."""

    def __init__(self, reads, writes):
        self.bytes = bytearray(BUNDLE.tobytes()).ljust(16 * MIB)
        self._reads, self._writes = iter(reads), iter(writes)
        self.catalogue = SimpleNamespace(written=lambda: asyncio.sleep(0))

    async def stream(self, copy):
        error = next(self._reads, None)
        for at in range(0, copy.size, 100_000):
            if error and at > MIB:
                raise error
            yield memoryview(self.bytes[at : min(at + 100_000, copy.size)])

    async def write_from(self, buffer, size, position):
        if not (error := next(self._writes, "")):
            self.bytes[position : position + size] = buffer[:size]
        return error


async def taken_apart(node, disk):
    unbundler = unbundling.Unbundler(disk, node.machine.unbundling, node.tell)
    node.tell(*(Checked(each.copy, True, True) for each in node.take(Check)))
    node.tell(link.Unbundle(KEY, node.store.copies[KEY].number))
    while not (answers := node.take(link.Unbundled)):
        assert Uncatalogue(0) not in node.take(Uncatalogue)
        for order in node.take(TakeApart):
            unbundler.start(order)
        await asyncio.sleep(0)
    return answers[0].members


def run(reads, writes, monkeypatch):
    monkeypatch.setattr(unbundling, "RETRY_SECONDS", 0)
    node, disk = Node([Copy(KEY, BUNDLE.size, BUNDLE.checksum(), disk=0)]), Disk(reads, writes)
    return node, disk, asyncio.run(asyncio.wait_for(taken_apart(node, disk), 60))


@pytest.mark.parametrize("writes", [[], ["", "", "the disk is full"]])
@pytest.mark.parametrize("reads", [[], [Unreadable()], [None, Unreadable()]])
def test_every_member_is_stored_whatever_the_disk_refuses_at_first(reads, writes, monkeypatch):
    node, disk, members = run(reads, writes, monkeypatch)
    assert {e.key: e.checksum for e in members} == {k: v.checksum() for k, v in VALUES.items()}
    for key, value in VALUES.items():
        copy = node.store.copies[key]
        assert disk.bytes[copy.disk : copy.disk + copy.size] == value.tobytes()
    assert node.store.disk.used < BUNDLE.size + MIB


@pytest.mark.parametrize("reads", [[Damaged()], [None, Damaged()]])
def test_a_damaged_bundle_gives_nothing(reads, monkeypatch):
    node, _, members = run(reads, [], monkeypatch)
    assert not (members or node.store.copies or node.store.disk.used)
