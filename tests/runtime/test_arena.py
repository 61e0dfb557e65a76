import ctypes
import os
import random

import pytest

from slackwater.config.limits import GIB, HUGE_PAGE, KIB, MIB, PAGE
from slackwater.core.worker.disk import Disk
from slackwater.core.worker.effects import Punch
from slackwater.core.worker.events import Unfreed
from slackwater.core.worker.extents import Extents, whole_pages
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.warming import Warming
from slackwater.runtime.worker.arena import Arena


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


class Warmed:
    """An arena under a ledger, whose pages are made ahead."""

    def __init__(self, arena, shares):
        self.arena, arena.slack = arena, 4 * HUGE_PAGE * shares
        self.ledger = Ledger(GIB // 8, 0, [])
        self.warming = Warming(self.ledger, Disk(0, []))

    def step(self):
        self.warming.punch_again(Unfreed(self.arena.take_unfreed()))
        self.warming.advance(0)
        while self.ledger.effects:
            effect = self.ledger.effects.pop(0)
            act = self.arena.punch if isinstance(effect, Punch) else self.arena.make_ahead
            act(effect.offset, effect.size)
        for *_, work in self.arena._warming:
            assert work.cancelled() or work.exception() is None

    def put(self, size, byte=1):
        offset = self.ledger.reserve_pages(size)
        self.step()
        fill(self.arena, offset, size, byte)
        return offset

    def give_back(self):
        self.ledger.settle(spare=self.ledger.cap)
        self.step()


@pytest.mark.parametrize("shares", [False, True])
def test_what_the_disk_keeps_from_being_freed_is_counted_and_freed_later(arena, shares):
    node, (reader, writer) = Warmed(arena, shares), os.pipe()
    offsets = [node.put(HUGE_PAGE // 4) for _ in range(80)]
    page = max(each for each in offsets[:-4] if not each % HUGE_PAGE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(arena.view(page, 1)))
    assert ctypes.CDLL(None).vmsplice(writer, (ctypes.c_size_t * 2)(address, 1), 1, 0) == 1
    node.ledger.arena.free(page + HUGE_PAGE // 2, HUGE_PAGE // 2)
    node.give_back()
    assert arena.unfreed <= ({page} if shares else set())
    assert arena.resident == node.ledger.arena.used + HUGE_PAGE // 2 * len(arena.unfreed)
    reused = node.put(HUGE_PAGE // 4, byte=7)
    assert reused == page + HUGE_PAGE // 2
    os.close(reader)
    os.close(writer)
    node.give_back()
    assert not arena.unfreed
    assert arena.is_counted.is_set()
    assert arena.resident == node.ledger.arena.used
    assert set(arena.view(reused, HUGE_PAGE // 4)) == {7}


@pytest.mark.parametrize("shares", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_making_pages_ahead_changes_no_result_and_stays_within_the_ledger(arena, shares, seed):
    rng, node, live, was_ahead = random.Random(seed), Warmed(arena, shares), {}, False
    extents = node.ledger.arena
    for turn in range(1, 150):
        size = rng.randrange(1, rng.choice([64 * KIB, MIB, MIB, 5 * MIB]))
        live[node.put(size, turn)] = size, turn
        was_ahead |= turn <= 40 and arena.resident > extents.used
        if turn > 40:
            size, byte = live.pop(offset := rng.choice(list(live)))
            assert arena.view(offset, size).tobytes() == bytes([byte]) * size
            extents.free(offset, size)
        if rng.random() < 0.05:
            node.give_back()
        assert arena.resident <= extents.used + extents.warm + HUGE_PAGE * len(arena.unfreed)
        assert node.ledger.untouched >= 0


@pytest.mark.parametrize("shares", [False, True])
def test_no_pages_are_made_ahead_past_the_cap(arena, shares):
    node = Warmed(arena, shares)
    while node.ledger.available >= MIB:
        node.put(MIB)
        assert node.ledger.untouched >= 0
    assert arena.resident <= node.ledger.cap
