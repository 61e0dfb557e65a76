"""Packed results, in memory and in the spill file, as the worker and its tasks read them."""

import asyncio
import contextlib
import itertools
import math
import os
from types import SimpleNamespace

import numpy as np
import pytest
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB, PAGE
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Check, Copy, Pack
from slackwater.core.worker.events import Shrinks
from slackwater.core.worker.extents import whole_pages
from slackwater.protocol.base import as_checksum
from slackwater.protocol.slots import Placed
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.rates import Rate
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.thrift import Thrift
from slackwater.serialization import serialize
from slackwater.system import packing
from slackwater.task.data import outputs

RANDOM = np.random.default_rng(0)
CODES, NOISE = RANDOM.integers(0, 64, 500_001), RANDOM.integers(0, 1 << 63, 300_001)
VALUES = {"codes": CODES, "noise": NOISE, "mixed": np.concatenate([NOISE, CODES])}
WORDS = b"the quick brown fox jumps over a lazy dog while seven wizards box in the rain".split()
VALUES["text"] = np.frombuffer(b" ".join(RANDOM.choice(WORDS, 400_000)), "u1")
AT, ROOM_AT = 3 * PAGE, 32 * MIB


class Spilled:
    def __init__(self, folder, value, index_digest=0, room=0):
        self.arena, self.folder = Arena(256 * MIB), str(folder)
        self.file = SpillFile(WorkerSettings(spill_dir=self.folder), self.arena)
        self.file.find_leftovers()
        self.data = b"".join(serialize(value).parts)
        checksum = as_checksum(xxh3_64_intdigest(self.data))
        self.copy = Copy(1, len(self.data), checksum, offset=0, disk=AT, index_digest=index_digest)
        self.arena.view(0, len(self.data))[:] = self.data
        self.file.rate.add(MIB, 1000.0)
        (self.outcome,) = self.file.write([self.copy]).result()
        if isinstance(self.outcome, Shrinks):
            (self.outcome,) = self.file.pack(Pack(self.copy, ROOM_AT, room)).result()
        assert not self.outcome.error
        self.copy.packed_size = self.outcome.packed_size
        self.copy.packed = ROOM_AT if self.outcome.is_kept else -1
        self.arena.punch(0, ROOM_AT)
        self.share = (self.file.path.stat().st_size - AT) / len(self.data)

    def reads_back(self):
        (intact,) = self.file.read([self.copy]).result()
        assert self.file.check(Check(self.copy, -1, AT)).result() == (True, intact)
        return intact and self.arena.view(0, len(self.data)) == self.data


@pytest.mark.parametrize(
    ("kind", "share"), [("codes", 0.1), ("noise", 1.0), ("mixed", 0.44), ("text", 0.45)]
)
@pytest.mark.parametrize("room", [0, 16 * PAGE])
def test_with_too_little_room_it_is_packed_on_disk_for_every_reader(tmp_path, kind, share, room):
    spilled = Spilled(tmp_path, VALUES[kind], room=room)
    copy = spilled.copy

    async def stream():
        return b"".join([bytes(piece) async for piece in spilled.file.stream(copy)])

    assert spilled.share == pytest.approx(share, abs=0.05)
    assert spilled.reads_back()
    assert asyncio.run(stream()) == spilled.data
    in_task = outputs.SpillFile(f"/proc/{os.getpid()}/fd/{spilled.file.descriptor}")
    assert np.array_equal(in_task.load(Placed(1, copy.checksum, copy.size, AT)), VALUES[kind])


def test_with_room_it_reaches_the_disk_only_when_it_is_flushed(tmp_path):
    spilled = Spilled(tmp_path, CODES, room=MIB)
    assert spilled.file.path.stat().st_size == 0 and spilled.reads_back()
    assert not spilled.file.flush(spilled.copy).result()[0].error
    spilled.copy.packed = -1
    spilled.arena.punch(0, spilled.arena.span)
    assert spilled.reads_back()


def test_it_is_unpacked_even_if_its_neighbour_is_read_with_it(tmp_path):
    spilled = Spilled(tmp_path, CODES[:150_000])
    spilled.file._buffer_size = 8 * MIB  # as under a large cap
    packed, end = spilled.copy, whole_pages(spilled.copy.size)
    spilled.arena.view(end, MIB // 2)[:] = data = NOISE.tobytes()[: MIB // 2]
    plain = Copy(2, len(data), as_checksum(xxh3_64_intdigest(data)), offset=end, disk=AT + end)
    assert packed.packed_size and not spilled.file.write([plain]).result()[0].error
    assert spilled.file.read([packed, plain]).result() == [True, True]


def test_a_block_stays_plain(tmp_path):
    assert Spilled(tmp_path, CODES, index_digest=5).share >= 1


def test_one_whose_samples_mislead_is_written_plain_within_its_space(tmp_path, monkeypatch):
    monkeypatch.setattr(packing.Packer, "estimate", lambda *_: MIB)
    spilled = Spilled(tmp_path, NOISE)
    assert 1 <= spilled.share < 1 + PAGE / len(spilled.data)
    assert spilled.reads_back()


@pytest.mark.parametrize("at", [0, 20, 30, PAGE, PAGE + 3, PAGE + 4, MIB // 4])
def test_a_changed_byte_is_found_wherever_it_is(tmp_path, at):
    spilled = Spilled(tmp_path, CODES)
    with open(spilled.file.path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, AT + at)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 0x55]), AT + at)
    assert not spilled.reads_back()


def test_a_worker_reads_what_an_earlier_one_packed(tmp_path):
    spilled = Spilled(tmp_path, CODES)
    spilled.file.catalogue.add(spilled.copy, AT, 1)
    spilled.file.close()
    os.close(spilled.file.descriptor)
    spilled.file = SpillFile(WorkerSettings(spill_dir=spilled.folder), spilled.arena)
    (spilled.copy,) = spilled.file.find_leftovers().copies
    spilled.copy.offset = 0
    assert spilled.reads_back()


def random_column(rng):
    count, kind = rng.integers(1, 6_000), rng.choice(["i1", "i2", "i4", "i8"])
    numbers = rng.integers(-(2**63), 2**63, count) >> rng.integers(64) << rng.choice([0, 0, 3, 40])
    floats = np.round(rng.normal(size=count) * 10.0 ** rng.integers(18), rng.integers(8))
    odd = rng.choice([np.nan, -0.0, np.inf, 5e-324, 2.0**53], count)
    columns = [
        (numbers + rng.integers(2**63)).astype(kind),
        numbers.cumsum().astype(kind),
        floats.astype(rng.choice(["f4", "f8"])),
        np.where(rng.random(count) < rng.choice([0.001, 1]), odd, np.abs(floats)),
        rng.choice([b"north", b"south", b"east"], count),
    ]
    return columns[rng.integers(len(columns))].tobytes() + bytes(int(rng.choice([0, 0, 0, 3])))


@pytest.mark.parametrize("worth", [0.0, 1.0])
def test_any_bytes_come_back_and_a_garbled_piece_stays_within_its_bounds(worth):
    rng, packer, narrowed = np.random.default_rng(1), packing.Packer(), 0
    for _ in range(1_500):
        plain = b"".join(random_column(rng) for _ in range(rng.integers(1, 4)))
        tag, piece = packer.pack(memoryview(plain), worth)
        narrowed += tag >= packing.NARROWED
        fenced = memoryview(bytearray(len(plain) + 2 * PAGE))
        packing.unpack(tag, piece, fenced[PAGE:-PAGE])
        assert fenced[PAGE:-PAGE].tobytes() == plain and packing.length_of(tag) == len(piece)
        garbled = bytearray(piece)
        garbled[rng.integers(min(len(piece), 6))] = rng.integers(70)
        with contextlib.suppress(packing.Garbled):
            packing.unpack(tag, memoryview(garbled), fenced[PAGE:-PAGE])
        assert fenced[:PAGE].tobytes() == fenced[-PAGE:].tobytes() == bytes(PAGE)
    assert narrowed > 300


@pytest.mark.parametrize(
    ("mib_a_second", "mib_lately", "packed"),
    [(2_000, 1, []), (500, 100_000, ["codes"]), (5, 100_000, ["codes", "text"])],
)
def test_the_busier_and_slower_the_disk_the_more_is_packed(
    monkeypatch, mib_a_second, mib_lately, packed
):
    (disk := Rate()).add(mib_a_second * MIB, 1.0)
    thrift = Thrift(disk, cores=1)
    # Narrowing a piece takes 50 microseconds, and LZ4 a thousand.
    times = itertools.accumulate(itertools.cycle([0, 50e-6, 0, 1e-3]))
    monkeypatch.setattr(packing, "time", SimpleNamespace(thread_time=times.__next__))
    for _ in range(100):
        thrift.packer.pack(VALUES["text"][: packing.PIECE_BYTES].data, 1.0)
    thrift.note(mib_lately * MIB)
    kinds = ["codes", "text", "noise"]
    assert [each for each in kinds if thrift.estimate(VALUES[each].view("u1").data)] == packed


@pytest.mark.parametrize("seed", range(6))
def test_pieces_are_the_same_together_as_one_by_one(seed):
    rng, packer, buffer = np.random.default_rng(seed), packing.Packer(), bytearray(2 * MIB)
    kinds = rng.choice(list(VALUES), 12)
    data = memoryview(b"".join(VALUES[kind].tobytes()[: rng.integers(MIB) & -8] for kind in kinds))
    data = data[: len(data) - seed]
    packed = b"".join(map(bytes, packer.parts(data, math.inf)))
    starts = range(0, len(data), packing.PIECE_BYTES)
    alone = (packer.pack(data[at:][: packing.PIECE_BYTES], math.inf) for at in starts)
    assert packed == b"".join(tag.to_bytes(4, "little") + piece for tag, piece in alone)

    def read(offset, size):
        some = packed[offset - PAGE :][: min(size, rng.integers(1, len(buffer)))]
        buffer[: len(some)] = some
        return memoryview(buffer)[: len(some)]

    for whole in None, memoryview(bytearray(len(data))):
        pieces = packing.read_packed(len(data), len(packed), read, whole)
        assert b"".join(map(bytes, pieces)) == data
