"""Sets that their own members lead back to, and sets that fill much of a worker."""

import math
import random
import subprocess
import sys
import tracemalloc

import pytest

from slackwater.serialization import deserialize, meanings, native, records, serialize

SCRIPT = """
import dataclasses, enum, sys, typing
from slackwater.serialization import serialize

@dataclasses.dataclass(frozen=True)
class Cell:
    x: int
    def all(self): return ALL

class Pair(typing.NamedTuple):
    x: int
    y: object = 0
    def all(self): return ALL

class Base(enum.Enum):
    def all(self): return ALL
Named = Base("Named", [f"n{{n}}" for n in range({size} + 1)])

members = {{{member} for n in range({size} + 1)}}
members.pop()
ALL = {kind}(members)
sys.stdout.buffer.write(serialize(ALL).tobytes())
"""


@pytest.mark.parametrize(
    ("kind", "size"), [(set, 3), (set, 80), (set, 2000), (frozenset, 80), (frozenset, 2000)]
)
@pytest.mark.parametrize("member", ["Cell(n)", "Pair(n)", "Pair(n, None)", "Named(n + 1)"])
def test_a_set_that_its_members_class_names_is_whole(kind, member, size):
    script = SCRIPT.format(kind=kind.__name__, member=member, size=size)
    members = deserialize(memoryview(subprocess.check_output([sys.executable, "-c", script])))
    assert type(members) is kind and len(members) == size
    assert all(each in members and each.all() is members for each in members)
    assert frozenset(members) in {frozenset(list(members))}


def test_such_a_frozen_set_finds_its_members_when_it_is_left_to_pickle():
    test_a_set_that_its_members_class_names_is_whole(frozenset, "Cell(n)", 3)


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_large_set_needs_no_second_table(is_changed):
    members = set(range(200_000))
    if is_changed:
        members.remove(7)
    table = sys.getsizeof(members)
    tracemalloc.start()
    try:
        stored = serialize(members).tobytes()
        _, storing = tracemalloc.get_traced_memory()
        tracemalloc.reset_peak()
        again = deserialize(memoryview(stored))
        kept, loading = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert list(again) == list(members)
    assert storing < table and loading - kept < table


def random_sets(seed):
    draw = random.Random(seed)
    kinds = [int, str, float, lambda n: n << 70, lambda n: b"%d" % n, lambda n: n % 2 == 0]
    for _ in range(150):
        own = draw.sample(kinds, draw.randint(1, 2))
        size = draw.choice([0, 1, 2, 5, 32, 33, 400])
        made = {draw.choice(own)(draw.randrange(2000)) for _ in range(size)}
        for _ in range(draw.choice([0, len(made) // 2])):
            made.remove(draw.choice([*made])) if draw.random() < 0.8 else made.pop()
        yield made if draw.random() < 0.7 else frozenset(made)


@pytest.mark.parametrize("seed", range(3))
def test_sets_in_records_go_on_as_their_originals_would(seed):
    stored = serialize(originals := [*random_sets(seed)]).tobytes()
    assert records.write(originals) is not None
    for pair in zip(originals, deserialize(memoryview(stored)), strict=True):
        for each in pair if type(pair[0]) is set else ():
            each.update(range(0, 70, 7))
            each.pop()
        assert repr(pair[0]) == repr(pair[1]) and pair[0] == pair[1]


def test_a_set_is_listed_for_its_meaning_as_it_is_in_python():
    listed = native.unless_stable(meanings._members)
    for each in random_sets(1):
        for members in each, each | {None}, each | {math.nan}, each | {(None, 1)}:
            assert listed(members) == meanings._members(members)
