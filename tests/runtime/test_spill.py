"""The spill file and its catalogue, on a real disk."""

import asyncio
import errno
import os
import random
import threading
import time

import pytest
from xxhash import xxh3_64_intdigest

from slackwater.config.limits import MIB, PAGE
from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import DISK_FULL, Check, Copy
from slackwater.core.worker.extents import MOST_PACKED, Extents
from slackwater.protocol.base import as_checksum
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.spill.catalogue import MARK, Catalogue
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.spill.spill_runs import batches
from tests.core.node import Node


@pytest.fixture
def arena():
    arena = Arena(256 * MIB)
    yield arena
    arena.punch(0, arena.span)
    os.close(arena.descriptor)


def write_some(arena, spill, count):
    rng, memory, disk, contents = random.Random(0), Extents(arena.span), Extents(1 << 40), {}
    for key in range(count):
        data = rng.randbytes(rng.randint(1, rng.choice([100, MOST_PACKED, 5 * MOST_PACKED])))
        size, checksum = len(data), as_checksum(xxh3_64_intdigest(data))
        copy = Copy(key, size, checksum, offset=memory.pack(size), disk=disk.pack(size))
        arena.view(copy.offset, size)[:] = contents[copy] = data
    for work in [spill.write(batch) for batch in batches(list(contents), writing=True)]:
        assert not any(each.error for each in work.result())
    return contents


def test_packed_and_large_copies_come_back_whole(arena, tmp_path):
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path), slots=8), arena)
    contents = write_some(arena, spill, 1_000)
    arena.punch(0, arena.span)
    some = random.Random(1).sample(list(contents), 600)
    assert all(all(spill.read(batch).result()) for batch in batches(some, writing=False))
    assert all(arena.view(copy.offset, copy.size) == contents[copy] for copy in some)


@pytest.mark.parametrize("cap", [256 * MIB, 8192 * MIB])
def test_copies_that_are_moved_together_are_judged_apart(arena, tmp_path, cap):
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path), slots=2, memory_limit=cap), arena)
    contents = write_some(arena, spill, 600)
    large = [copy for copy in contents if copy.size > MOST_PACKED]
    damaged = random.Random(1).sample(large, 10)
    with spill.path.open("r+b") as file:
        assert all(os.pread(file.fileno(), e.size, e.disk) == contents[e] for e in contents)
        for copy in damaged:
            os.pwrite(file.fileno(), bytes([contents[copy][-1] ^ 1]), copy.disk + copy.size - 1)
        os.fsync(file.fileno())
    arena.punch(0, arena.span)
    for batch in batches(large, writing=False):
        for copy, is_intact in zip(batch, spill.read(batch).result(), strict=True):
            assert is_intact is (copy not in damaged)
            assert is_intact is (arena.view(copy.offset, copy.size) == contents[copy])


def in_a_row(arena, count, size=2 * MOST_PACKED):
    """Large copies that lie end to end, so that one call can move several."""
    copies = []
    for at in range(0, count * size, size):
        arena.view(at, size)[:] = data = random.Random(at).randbytes(size)
        copies.append(Copy(at, size, as_checksum(xxh3_64_intdigest(data)), offset=at, disk=at))
    return copies


def test_a_write_spares_the_copy_between_two_of_its_own(arena, tmp_path):
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path)), arena)
    first, middle, last = copies = in_a_row(arena, 3)
    for batch in [middle], [first, last]:
        assert not any(each.error for each in spill.write(batch).result())
    assert spill.read(copies).result() == [True] * 3


def test_a_write_that_fills_the_disk_fails_for_all_its_copies(arena, tmp_path, monkeypatch):
    spill, taken = SpillFile(WorkerSettings(spill_dir=str(tmp_path)), arena), iter([PAGE])
    monkeypatch.setattr(os, "pwrite", lambda *_: next(taken, 0))
    assert [each.error for each in spill.write(in_a_row(arena, 3)).result()] == [DISK_FULL] * 3


@pytest.mark.parametrize("verb", ["write", "read"])
def test_the_disk_takes_no_range_until_unfreed_pages_are_counted(arena, tmp_path, verb):
    spill, copies = SpillFile(WorkerSettings(spill_dir=str(tmp_path)), arena), in_a_row(arena, 1)
    spill.write(copies).result()
    arena.unfreed.add(0)
    arena.is_counted.wait = arena.take_unfreed  # as the worker's next step would
    getattr(spill, verb)(copies).result()
    assert not arena.unfreed


@pytest.mark.parametrize("for_a_peer", [False, True])
def test_a_disk_that_slows_after_its_last_write_is_measured_by_its_reads(
    arena, tmp_path, monkeypatch, for_a_peer
):
    spill, size = SpillFile(WorkerSettings(spill_dir=str(tmp_path)), arena), 4 * MIB
    arena.view(0, size)[:] = data = random.Random(0).randbytes(size)
    copy = Copy(1, size, as_checksum(xxh3_64_intdigest(data)), offset=0, disk=0)
    assert not spill.write([copy]).result()[0].error
    written, preadv = spill.rate.value, os.preadv

    def slowly(*arguments):
        time.sleep((read := preadv(*arguments)) / (3 * MIB))
        return read

    async def stream():
        return b"".join([bytes(piece) async for piece in spill.stream(copy)]) == data

    monkeypatch.setattr(os, "preadv", slowly)
    assert asyncio.run(stream()) if for_a_peer else spill.read([copy]).result() == [True]
    assert written != spill.rate.value < 8 * MIB


def test_a_peer_is_served_while_the_workers_own_reads_queue(arena, tmp_path, monkeypatch):
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path), slots=1), arena)
    contents = write_some(arena, spill, 60)
    wanted, *own = [copy for copy in contents if copy.size > MOST_PACKED]
    served, preadv = threading.Event(), os.preadv

    def held_up(descriptor, buffers, position):
        if position != wanted.disk:
            served.wait()
        return preadv(descriptor, buffers, position)

    async def stream():
        async with asyncio.timeout(30):
            return b"".join([bytes(piece) async for piece in spill.stream(wanted)])

    monkeypatch.setattr(os, "preadv", held_up)
    reads = [spill.read([copy]) for copy in own]
    try:
        assert asyncio.run(stream()) == contents[wanted]
    finally:
        served.set()
    assert all(each.result() == [True] for each in reads)


def test_a_check_finds_one_changed_byte_in_either_place(arena, tmp_path):
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path)), arena)
    for copy, data in write_some(arena, spill, 12).items():
        check, wrong = Check(copy, copy.offset, copy.disk), bytes([data[-1] ^ 1])
        assert spill.check(check).result() == (True, True)
        with open(spill.path, "r+b") as file:
            file.seek(copy.disk + copy.size - 1)
            file.write(wrong)
        assert spill.check(check).result() == (True, False)
        arena.view(copy.offset + copy.size - 1, 1)[:] = wrong
        assert spill.check(check).result() == (False, False)


def write_catalogue(path):
    catalogue = Catalogue(path)
    catalogue.load()
    for key in range(1, 5):
        catalogue.add(Copy(key, 100, 7, 8, index_digest=1 << 63), 4096 * key, scheduler=9)
    catalogue.remove(4096 * 2)
    catalogue.add(Copy(5, 100, 7), 0, scheduler=9)
    catalogue.close(keep=True)


def test_a_catalogue_lists_what_is_left_newest_first_start_after_start(tmp_path):
    write_catalogue(path := tmp_path / "catalogue")
    for _ in range(2):
        found = Catalogue(path).load()
        assert [copy.key for copy in found] == [5, 4, 3, 1]
    first = found[-1]
    assert (first.disk, first.basis, first.recorded_by, first.index_digest) == (4096, 8, 9, 1 << 63)


def test_a_damaged_row_costs_only_its_own_copy(tmp_path):
    write_catalogue(path := tmp_path / "catalogue")
    content = bytearray(path.read_bytes())
    content[100] ^= 1
    path.write_bytes(content[:-3])
    assert [copy.key for copy in Catalogue(path).load()] == [5, 3]


def test_a_catalogue_whose_first_row_was_never_written_lists_the_others(tmp_path):
    write_catalogue(path := tmp_path / "catalogue")
    path.write_bytes(path.read_bytes().replace(MARK, bytes(len(MARK))))
    assert [copy.key for copy in Catalogue(path).load()] == [5, 4, 3, 1]


def test_rows_that_the_disk_refused_are_written_later(tmp_path, monkeypatch):
    catalogue, refused = Catalogue(path := tmp_path / "catalogue"), threading.Event()
    catalogue.load()

    def refuse(*_):
        monkeypatch.undo()
        refused.set()
        raise OSError(errno.ENOSPC, "full")

    monkeypatch.setattr(os, "pwrite", refuse)
    for key in range(1, 4):
        catalogue.add(Copy(key, 100, 7), 4096 * key, scheduler=9)
    catalogue.flush()
    assert refused.wait(60)
    catalogue.close(keep=True)
    assert [copy.key for copy in Catalogue(path).load()] == [3, 2, 1]


def test_a_catalogue_of_another_version_lists_nothing(tmp_path):
    write_catalogue(path := tmp_path / "catalogue")
    path.write_bytes(path.read_bytes().replace(MARK, MARK[:-1] + b"3"))
    assert Catalogue(path).load() == []


@pytest.mark.parametrize("most", [1, 7, 30, 59])
def test_copies_that_there_is_no_room_to_list_keep_their_rows_and_their_space(tmp_path, most):
    disk, sizes = Extents(1 << 30), random.Random(most).choices([200, 3000, 50_000], k=60)
    copies = [Copy(key, size, 7, disk=disk.pack(size)) for key, size in enumerate(sizes, 1)]
    catalogue = Catalogue(path := tmp_path / "catalogue")
    catalogue.load()
    for copy in random.Random(most).sample(copies, len(copies)):
        catalogue.add(copy, copy.disk, scheduler=1)
    catalogue.close(keep=True)

    listed = (catalogue := Catalogue(path)).load(most)
    store = Node(listed, catalogue.unlisted).store
    assert len(store.copies) == most
    others = [copy for copy in copies if copy.key not in store.copies]
    for copy in listed:
        catalogue.remove(copy.disk)
        store.delete(copy)
    assert catalogue
    for key in range(100, 400):
        at = store.disk.allocate(PAGE)
        assert not any(at - copy.size < copy.disk < at + PAGE for copy in others)
        catalogue.add(Copy(key, PAGE, 7), at, scheduler=1)
    catalogue.close(keep=True)
    assert {c.key for c in Catalogue(path).load()} == {*range(100, 400), *(c.key for c in others)}


def test_all_is_listed_unless_the_cap_has_shrunk(arena, tmp_path):
    def start(cap):
        spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path), memory_limit=cap * MIB), arena)
        return spill, len(spill.find_leftovers(most=3).copies)

    spill, _ = start(256)
    for key in range(10):
        spill.catalogue.add(Copy(key, PAGE, 7), key * PAGE, scheduler=1)
    for cap, expected in (256, 10), (128, 3), (128, 3), (512, 10), (256, 3):
        spill.close()
        os.close(spill.descriptor)
        spill, listed = start(cap)
        assert listed == expected


def test_all_is_listed_from_a_folder_that_notes_no_cap(tmp_path):
    catalogue = Catalogue(path := tmp_path / "catalogue")
    catalogue.load()
    for key in range(10):
        catalogue.add(Copy(key, PAGE, 7), key * PAGE, scheduler=1)
    catalogue.close(keep=True)
    assert len(Catalogue(path).load_within(128 * MIB, most=5, most_held=9)) == 5
    assert len(Catalogue(path).load_within(256 * MIB, most=9, most_held=10)) == 10


def test_a_removed_file_with_only_cancellations_has_lost_no_results(arena, tmp_path):
    spill = SpillFile(WorkerSettings(spill_dir=str(tmp_path)), arena)
    spill.catalogue.recorders = spill.catalogue.recorders.with_cancelled({1: 1})
    spill.path.unlink()
    assert spill.close()
