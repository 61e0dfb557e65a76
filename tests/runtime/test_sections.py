"""Sections of blocks in memory and on disk, against the blocks' own bytes."""

import asyncio
import contextlib
import random
import socket
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.msgpack import Decoder
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Copy, Gather
from slackwater.core.worker.events import Doubted
from slackwater.core.worker.extents import Extents
from slackwater.exchange import rows, steps
from slackwater.net.blobs import announced_size, send_slowly
from slackwater.net.bulk import Threads
from slackwater.net.certificate import make_certificate
from slackwater.net.channel import wrap
from slackwater.net.links import Pool
from slackwater.net.listener import listen
from slackwater.protocol.base import as_checksum
from slackwater.protocol.exchanges import GetSections, Stretch
from slackwater.protocol.store import Errand, Object, Proxy, Unserved
from slackwater.runtime.porter import Porter
from slackwater.runtime.porter_process import FOLDER, PART_BYTES
from slackwater.runtime.scheduler.relay import Relay
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.thrift import LinkThrift
from slackwater.runtime.worker.transfer import sections
from slackwater.runtime.worker.transfer.packed_sections import as_stretch, receive_stretches
from slackwater.runtime.worker.transfer.routes import Routes
from slackwater.runtime.worker.transfer.shuffle import Gathering
from slackwater.runtime.worker.transfer.stored_blocks import StoredBlocks
from slackwater.system.packing import NARROWED, Garbled, Series


def numbers(rng, size):
    return np.random.default_rng(rng.getrandbits(32)).integers(999, size=size // 8).tobytes()


def text(rng, size):
    return b"".join(rng.choices([rng.randbytes(29) for _ in range(9)], k=size // 29))


def mixed(rng, size):
    return rng.choice([numbers, text, random.Random.randbytes])(rng, size)


async def linked():
    with socket.create_server(("127.0.0.1", 0)) as server:
        ours = await wrap(socket.create_connection(server.getsockname()))
        return ours, await wrap(server.accept()[0])


class Holder:
    def __init__(self, folder, seed, fill=random.Random.randbytes):
        rng, space, self.arena = random.Random(seed), Extents(1 << 30), Arena(256 * MIB)
        spill = SpillFile(WorkerSettings(spill_dir=str(folder)), self.arena)
        self.blocks, self.copies, self.events, self.crossed = [], [], [], []
        self.stored = StoredBlocks(lambda: self.porter, self.events.append)
        self.sections = sections.Sections(
            *(256 * MIB, self.arena, spill, lambda key, _: self.copies[key], self.events.append),
            *(int, self.stored),
        )
        for key in range(30):
            items = [fill(rng, rng.randrange(rng.choice([99, 9_999, 599_999]))) for _ in "abc"]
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

    async def store(self, folder, keys):
        """Only the store has these from now on."""
        self.porter, objects = Porter(str(folder), 2), []
        await self.porter.do(Errand("create"))
        for key in keys:
            copy, self.copies[key], data = self.copies[key], None, self.blocks[key]
            objects.append(Object(f"o{key}", key, copy.size, copy.checksum))
            for part, at in enumerate(range(0, len(data), PART_BYTES)):
                (folder / FOLDER / f"o{key}.{part}").write_bytes(data[at : at + PART_BYTES])
        self.stored.told(Proxy(1, objects))

    async def copied(self, section):
        pieces, size = await self.sections.locate(section, self.wanted)
        await self.sections.copy(pieces, memoryview(got := bytearray(size)))
        return got

    async def served(self, section, checked, worth=0.0):
        ours, theirs = await linked()
        ours.threads = theirs.threads = Threads(1)

        async def receive():
            view = memoryview(got := bytearray(await announced_size(ours)))
            if worth:
                arriving = sections.blocks.Arriving(view)
                (thrift := LinkThrift(1)).note = self.crossed.append
                await receive_stretches(ours, view, arriving.seen, thrift)
                assert arriving.is_intact
            else:
                await ours.receive_into(view)
            return got

        request = GetSections(section, self.wanted, checked=checked, worth=worth)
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


def some_large(rng, size):
    """So that some sections lie across two parts of an object."""
    return rng.randbytes(size * 8 if size > 400_000 else size)


def test_sections_of_blocks_in_the_store_come_whole_among_the_others(tmp_path):
    holder = Holder(tmp_path, 0, some_large)

    async def check(section):
        expected = steps.section(holder.blocks, section)
        served = await holder.served(section, checked=section % 2 == 1, worth=section // 2)
        for got in served, await holder.copied(section):
            assert sorted(contents_of(got)) == sorted(contents_of(expected))

    async def main():
        keys = [key for key, data in enumerate(holder.blocks) if key % 2 or len(data) > PART_BYTES]
        await holder.store(tmp_path / "store", keys)
        with contextlib.closing(holder.porter):
            await asyncio.gather(*map(check, range(4)))
        holder.stored.told(Proxy(1, []))
        with pytest.raises(sections.Gone):
            await holder.copied(0)

    assert max(map(len, holder.blocks)) > PART_BYTES
    asyncio.run(main())


def contents_of(gathered):
    return (bytes(each) for each, _ in sections.blocks.contents(memoryview(gathered)))


@pytest.mark.parametrize("harm", ["index", "section", "missing", "short"])
def test_a_damaged_block_in_the_store_is_reported_and_never_served(tmp_path, harm):
    holder, file = Holder(tmp_path, 0), tmp_path / "store" / FOLDER / "o1.0"

    async def read_all():
        for section in range(4):
            await holder.copied(section)

    async def main():
        await holder.store(tmp_path / "store", [1])
        with contextlib.closing(holder.porter):
            if harm != "index":  # which is vouched for at the first read
                await read_all()
            data = bytearray(file.read_bytes())
            data[20 if harm == "index" else -1] ^= 1
            file.write_bytes(data[:-1] if harm == "short" else data)
            if harm == "missing":
                file.unlink()
            with pytest.raises(OSError, match="an object is"):
                await read_all()

    asyncio.run(main())
    assert [each.keys for each in holder.events if isinstance(each, Unserved)] == [[1]]


@pytest.mark.parametrize("seed", range(3))
def test_packed_sections_are_the_plain_ones(tmp_path, monkeypatch, seed):
    monkeypatch.setattr("slackwater.system.packing.TRIED_EVERY", seed * MIB // 2)
    holder = Holder(tmp_path, seed, mixed)

    async def main():
        for section, worth in enumerate([1.0, 1e-8, 1e-9, 1e-15]):
            expected = steps.section(holder.blocks, section)
            assert await holder.served(section, section % 2 == 1, worth) == expected
            assert await holder.served(section, False) == expected
        holder.wanted = []
        assert await holder.served(0, False, 1.0) == b""

    asyncio.run(main())


@pytest.mark.parametrize(
    ("fill", "worth", "shrinks"),
    [(numbers, 1.0, True), (text, 1.0, True), (numbers, 1e-15, False), (text, 1e-15, False)],
)
def test_sections_are_packed_only_where_that_pays(tmp_path, fill, worth, shrinks):
    holder = Holder(tmp_path, 0, fill)
    size = len(asyncio.run(holder.served(1, False, worth)))
    assert sum(holder.crossed) < size / 2 if shrinks else sum(holder.crossed) > size * 0.8


@pytest.mark.parametrize(
    "stretch",
    [
        Stretch(0, []),
        Stretch(101, []),
        Stretch(100, [(99, 99)]),
        Stretch(100, [(50, 60), (50, 40)]),
        Stretch(100, [(100, 0)]),
        Stretch(100, [(100, 50)]),
        Stretch(100, [(100, NARROWED + 50)]),
    ],
)
def test_a_garbled_stretch_breaks_off_its_request(stretch):
    async def main():
        ours, theirs = await linked()
        theirs.send(stretch)
        theirs.write(b"\xff" * 101)
        try:
            await receive_stretches(ours, memoryview(bytearray(100)), int, LinkThrift(1))
        finally:
            ours.abort()
            theirs.abort()

    with pytest.raises(Garbled):
        asyncio.run(main())


@pytest.mark.parametrize("route", ["near", "far", "broken once", "relayed"])
def test_only_a_direct_link_to_another_machine_is_packed(tmp_path, monkeypatch, route):
    monkeypatch.setattr("slackwater.net.handshake.is_local", lambda _: route == "near")
    holder, arena, worths = Holder(tmp_path, 0, numbers), Arena(64 * MIB), []
    expected, head = steps.section(holder.blocks, 1), sections.blocks.GATHERED_HEAD
    breaks, encode = {"broken once": 1, "relayed": 2}.get(route, 0), sections.as_stretch
    relay = Relay.__new__(Relay)
    relay._machine, relay._pool = SimpleNamespace(is_worker=bool), Pool("token", 0)

    async def encode_or_break(channel, *arguments):
        if len(worths) <= breaks and channel.reused:
            raise ConnectionError("after one stretch")
        channel.reused = True
        return await encode(channel, *arguments)

    async def hold(channel, _):
        channel.threads, request = Threads(1), await channel.receive(Decoder(GetSections))
        worths.append(request.worth > 0)
        await holder.sections.serve(channel, request)

    async def pass_on(channel, _):
        await relay._send_sections(channel, await channel.receive(Decoder(GetSections)))

    async def main():
        ends = [
            await listen("127.0.0.1", 0, "token", h, max_connections=9) for h in (hold, pass_on)
        ]
        for each in ends:
            each.use_certificate(make_certificate())
        address, leader = (f"tcp://127.0.0.1:{each.port}" for each in ends)
        ended, schedulers = asyncio.Future(), SimpleNamespace(leader=leader)
        parts = Threads(1), schedulers, "token", ended.set_result, Routes("token", None, None)
        gathering = Gathering(0, 1, arena, None, None, *parts)
        copy = Copy(99, head + len(expected), 0, offset=0)
        gathering.start(Gather(copy, 1, [(address, holder.wanted)]))
        try:
            assert (await ended).intact
        finally:
            for each in ends:
                each.close()

    monkeypatch.setattr(sections, "as_stretch", encode_or_break)
    asyncio.run(main())
    assert arena.view(head, len(expected)) == expected
    assert worths == [True] * breaks + [route in ("far", "broken once")]


def test_a_slow_disk_shows_life_between_stretches_and_is_not_taken_for_a_slow_link():
    got, thrift, timed = bytearray(2 * MIB), LinkThrift(1), []

    async def main():
        (ours, theirs), first_came = await linked(), asyncio.Event()

        async def disk():
            yield memoryview(b"a" * MIB)
            await first_came.wait()
            timed.append(thrift.arriving.seconds)
            heard = ours.last_heard
            while ours.last_heard == heard and not ours.closed:
                await asyncio.sleep(0.05)
            timed.append(thrift.arriving.seconds)
            yield memoryview(b"b" * MIB)

        async def receive():
            assert await announced_size(ours) == len(got)
            await receive_stretches(ours, memoryview(got), lambda _: first_came.set(), thrift)

        encode = partial(as_stretch, theirs, Series(), 1.0)
        await asyncio.gather(receive(), send_slowly(theirs, len(got), disk(), encode))
        ours.abort()
        theirs.abort()

    asyncio.run(main())
    assert got == b"a" * MIB + b"b" * MIB
    assert timed[0] == timed[1] > 0


def test_the_slower_and_busier_the_links_the_more_a_byte_is_worth(monkeypatch):
    clock = SimpleNamespace(monotonic=lambda: clock.now, now=0.0)
    monkeypatch.setattr("slackwater.runtime.worker.thrift.time", clock)
    monkeypatch.setattr("slackwater.runtime.worker.rates.time", clock)
    thrift = LinkThrift(cores=4)

    def worth_of_a_mib(seconds, idle):
        for _ in range(9_000):
            with thrift.arriving, thrift.arriving:
                clock.now += seconds
                thrift.note(MIB)
            clock.now += idle
        return thrift.worth * MIB

    assert worth_of_a_mib(0.01, idle=0) == pytest.approx(0.04, 0.01)
    assert worth_of_a_mib(0.01, idle=0.09) == pytest.approx(0.01, 0.01)
    assert worth_of_a_mib(0.002, idle=0) == pytest.approx(0.008, 0.01)


def test_a_holder_that_is_asked_to_check_finds_its_damaged_block(tmp_path):
    holder = Holder(tmp_path, 0)
    copy, end = holder.copies[0], sections.blocks.find(holder.blocks[0], 1)[1]
    holder.arena.view(copy.offset, copy.size)[end - 1] ^= 1
    with pytest.raises(OSError, match="checksum"):
        asyncio.run(holder.served(1, checked=True))
    assert Doubted(copy) in holder.events
