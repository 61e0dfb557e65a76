"""Sections of blocks in memory and on disk, against the blocks' own bytes."""

import asyncio
import random
import socket

import pytest
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Copy
from slackwater.core.worker.events import Doubted
from slackwater.core.worker.extents import Extents
from slackwater.exchange import rows, steps
from slackwater.net.blobs import announced_size
from slackwater.net.bulk import Threads
from slackwater.net.channel import wrap
from slackwater.protocol.base import as_checksum
from slackwater.protocol.exchanges import GetSections
from slackwater.runtime import sections
from slackwater.runtime.arena import Arena
from slackwater.runtime.spill import SpillFile


class Holder:
    def __init__(self, folder, seed):
        rng, space, self.arena = random.Random(seed), Extents(1 << 30), Arena(256 * MIB)
        spill = SpillFile(WorkerSettings(spill_dir=str(folder)), self.arena)
        self.blocks, self.copies, self.events = [], [], []
        self.sections = sections.Sections(
            256 * MIB, self.arena, spill, lambda key, _: self.copies[key], self.events.append, int
        )
        for key in range(30):
            items = [rng.randbytes(rng.randrange(rng.choice([99, 9_999, 599_999]))) for _ in "abc"]
            data = steps.divide(rows.chunks(rng.sample(range(4), 3), items), key, 4).tobytes()
            at, checksum = space.allocate(len(data)), as_checksum(xxh3_64_intdigest(data))
            copy = Copy(key, len(data), checksum, offset=at, disk=at, ready=True)
            self.arena.view(at, len(data))[:] = data
            self.sections.before_write(copy)
            spill.write([copy]).result()
            self.blocks.append(data)
            self.copies.append(copy)
            if key and rng.random() < 0.5:
                self.unload(copy)
        self.wanted = [(copy.key, copy.checksum) for copy in self.copies]

    def unload(self, copy):
        self.arena.view(copy.offset, copy.size)[:] = bytes(copy.size)
        copy.offset, copy.ready = -1, False

    async def copied(self, section):
        pieces, size = await self.sections.locate(section, self.wanted)
        await self.sections.copy(pieces, memoryview(got := bytearray(size)))
        return got

    async def served(self, section, checked):
        with socket.create_server(("127.0.0.1", 0)) as server:
            ours = await wrap(socket.create_connection(server.getsockname()))
            theirs = await wrap(server.accept()[0])
        ours.threads = theirs.threads = Threads(1)

        async def receive():
            await ours.receive_into(memoryview(got := bytearray(await announced_size(ours))))
            return got

        request = GetSections(section, self.wanted, checked=checked)
        try:
            return (await asyncio.gather(receive(), self.sections.serve(theirs, request)))[0]
        finally:
            ours.abort()
            theirs.abort()


@pytest.mark.parametrize("seed", range(3))
def test_sections_come_whole_though_blocks_leave_memory_meanwhile(tmp_path, monkeypatch, seed):
    holder, move, rng = Holder(tmp_path, seed), sections.move_ranges, random.Random(seed)

    def evict_and_move(ranges):
        for copy in holder.copies:
            if copy.ready and rng.random() < 0.05 * seed:
                holder.unload(copy)
        move(ranges)

    async def main():
        for section in range(4):
            expected = steps.section(holder.blocks, section)
            assert await holder.served(section, checked=section % 2 == 1) == expected
            assert await holder.copied(section) == expected

    monkeypatch.setattr("slackwater.net.bulk.THREADED_BYTES", MIB // 8 if seed else 99 * MIB)
    monkeypatch.setattr(sections, "move_ranges", evict_and_move)
    asyncio.run(main())


def test_a_holder_that_is_asked_to_check_finds_its_damaged_block(tmp_path):
    holder = Holder(tmp_path, 0)
    copy, end = holder.copies[0], sections.blocks.find(holder.blocks[0], 1)[1]
    holder.arena.view(copy.offset, copy.size)[end - 1] ^= 1
    with pytest.raises(OSError, match="checksum"):
        asyncio.run(holder.served(1, checked=True))
    assert Doubted(copy) in holder.events
