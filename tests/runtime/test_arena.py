import ctypes
import os
import random

import pytest

from slackwater.config.limits import KIB, MIB, PAGE
from slackwater.core.worker.extents import Extents, whole_pages
from slackwater.runtime.arena import Arena


@pytest.fixture
def arena():
    arena = Arena(256 * MIB)
    yield arena
    arena.punch(0, arena.span)
    os.close(arena.descriptor)


@pytest.fixture
def pin(arena):
    """Has the kernel hold on to a page, as it does while the disk uses it."""
    reader, writer = os.pipe()

    def pin(offset):
        address = ctypes.addressof(ctypes.c_char.from_buffer(arena.view(offset, 1)))
        assert ctypes.CDLL(None).vmsplice(writer, (ctypes.c_size_t * 2)(address, 1), 1, 0) == 1

    yield pin
    os.close(reader)
    os.close(writer)


def fill(arena, offset, size, byte=1):
    arena.warm(offset, size)
    arena.view(offset, size)[:] = bytes([byte]) * size
    for *_, work in arena._warming:
        assert work.cancelled() or work.exception() is None


def test_a_small_result_leaves_while_its_neighbour_is_being_spilled(arena, pin):
    fill(arena, 0, 64 * MIB)
    for index in range(4):
        fill(arena, index * 64 * KIB, 64 * KIB)
    pin(3 * 64 * KIB)
    before = arena.resident
    arena.punch(2 * 64 * KIB, 64 * KIB)
    assert arena.resident == before - 64 * KIB


def test_unused_output_space_leaves_while_the_result_is_being_spilled(arena, pin):
    fill(arena, 0, 64 * MIB)
    arena.separate(3 * MIB + PAGE, 64 * MIB)
    pin(3 * MIB)
    arena.punch(3 * MIB + PAGE, 61 * MIB - PAGE)
    assert arena.resident == 3 * MIB + PAGE


@pytest.mark.parametrize("seed", range(3))
def test_results_stay_whole_and_memory_is_never_above_the_ledgers(arena, seed):
    rng, extents, live = random.Random(seed), Extents(arena.span), {}
    for turn in range(1, 70):
        if len(live) > 5:
            offset = rng.choice(list(live))
            size, byte = live.pop(offset)
            assert arena.view(offset, size).tobytes() == bytes([byte]) * size
            extents.free(offset, size)
        size = rng.randrange(1, rng.choice([64 * KIB, 3 * MIB, 100 * MIB]))
        offset = extents.allocate(size)
        fill(arena, offset, size, turn)
        arena.claim(offset, size)
        kept = rng.choice([size, rng.randint(1, size)])
        arena.separate(offset + whole_pages(kept), offset + whole_pages(size))
        extents.free(offset + whole_pages(kept), whole_pages(size) - whole_pages(kept))
        live[offset] = kept, turn
        for extent in extents.cool(rng.choice([0, 0, rng.randrange(8 * MIB)])):
            arena.punch(*extent)
        assert arena.resident <= extents.used + extents.warm
