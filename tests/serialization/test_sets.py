"""Sets that their own members lead back to, and sets that fill much of a worker."""

import subprocess
import sys
import tracemalloc

import pytest

from slackwater.serialization import deserialize, serialize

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
