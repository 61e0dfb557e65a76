"""Large results, which are moved into the arena in pieces."""

import builtins
import os
import weakref

import numpy as np
import pytest

from slackwater.bench.audit import read_counters
from slackwater.config.limits import GIB, MIB, PAGE
from slackwater.serialization import serialize
from slackwater.system import pages
from slackwater.system.copying import stream
from slackwater.system.linux import is_in_heap, memfd_create
from slackwater.task.data import filling
from slackwater.task.data.filling import fill
from slackwater.task.data.mapping import ArenaMap

WORDS = 8 * MIB + 3


def words(seed=0):
    """Outside the heap, in which earlier tests may have left room for it."""
    in_heap = []
    while is_in_heap((array := np.random.SFC64(seed).random_raw(WORDS)).ctypes.data):
        in_heap.append(array)
    return array


@pytest.fixture(scope="module")
def arena():
    descriptor = memfd_create("arena")
    os.ftruncate(descriptor, GIB)
    yield descriptor
    os.ftruncate(descriptor, 0)
    os.close(descriptor)


@pytest.fixture
def discarded(monkeypatch):
    sizes, discard = [], pages.discard_pages
    monkeypatch.setattr(pages, "discard_pages", lambda *a: (sizes.append(a[1]), discard(*a)))
    return sizes


def check(descriptor, result):
    expected, checksum, offset = result.tobytes(), result.checksum(), 3 * PAGE
    os.pwrite(descriptor, b"\xff" * (len(expected) + 2 * PAGE), offset - PAGE)
    assert fill(descriptor, offset, result) == checksum
    found = os.pread(descriptor, len(expected) + 2, offset - 1)
    assert found == b"\xff" + expected + b"\xff"


@pytest.mark.parametrize("helpers", [0, 3])
@pytest.mark.parametrize(
    "make",
    [
        lambda: words().tobytes(),
        lambda: "x" * 40 * MIB,
        lambda: np.array_split(words(), 5000),
        lambda: {"a": words(1), "b": "text", "c": words(2)[7:], "d": words(3)[::2]},
    ],
)
def test_the_bytes_and_checksum_are_those_of_the_value(arena, make, helpers, monkeypatch):
    monkeypatch.setattr(filling, "BYTES_A_HELPER", MIB)
    monkeypatch.setattr(filling, "usable_cores", lambda: helpers + 1)
    check(arena, serialize(make()))


def test_an_array_that_only_the_result_holds_gives_up_its_pages(arena, discarded):
    check(arena, serialize(words().reshape(-1, 1)))
    assert sum(discarded) > 63 * MIB


@pytest.mark.parametrize("hold", [lambda a: a, lambda a: a[-1:], memoryview, weakref.ref])
def test_an_array_that_is_held_elsewhere_is_left_alone(arena, discarded, hold):
    array = words()
    held, result = hold(array), serialize(array)
    del array
    check(arena, result)
    assert held is not None and not discarded


def test_an_array_that_is_twice_in_the_result_is_left_alone(arena, discarded):
    check(arena, serialize((lambda array: [array, array[5:]])(words())))
    assert not discarded


def test_pages_that_are_mapped_for_reading_do_not_count_again_as_they_are_filled(
    arena, monkeypatch
):
    def mapped():
        return read_counters("/proc/self/status", "RssShmem")["RssShmem"] << 10

    result, seen, unmap = serialize(words().tobytes()), [], pages.unmap_pages
    os.pwrite(arena, result.tobytes(), 0)
    ArenaMap(arena, GIB).read(0, result.size)[::PAGE].tobytes()
    before = mapped()
    monkeypatch.setattr(pages, "unmap_pages", lambda *a: (seen.append(mapped()), unmap(*a)))
    fill(arena, 0, result)
    assert before < max(seen) < before + 2 * pages.HUGE_PAGE


def test_a_task_keeps_what_it_cached(worker):
    def cached():
        return vars(builtins).setdefault("cache", np.arange(WORDS))

    for _ in range(2):
        assert (worker.run(cached) == np.arange(WORDS)).all()


def test_a_large_result_is_safe_from_later_tasks(worker):
    offset = worker.top
    worker.run(lambda: np.arange(WORDS), room=72 * MIB)
    worker.top = offset
    placed = worker.place(np.arange(WORDS), shared=True)
    worker.run(lambda array: array.fill(0), inputs=[placed])
    assert (worker.stored(placed) == np.arange(WORDS)).all()


def test_a_result_that_takes_threads_stays_within_the_allowance(worker):
    worker.most = GIB
    result = worker.run(lambda: np.arange(35 * MIB), grant=320 * MIB)
    assert (result == np.arange(35 * MIB)).all()
    assert not worker.waits


def test_streaming_copies_every_byte_and_no_other():
    rng = np.random.default_rng(0)
    source = rng.integers(1, 256, 1000, np.uint8)
    for start, at, size in rng.integers(0, [70, 70, 400], (500, 3)).tolist():
        target, expected = np.zeros((2, 500), np.uint8)
        expected[at : at + size] = source[start : start + size]
        stream(target.ctypes.data + at, source.data[start : start + size])
        assert (target == expected).all()
