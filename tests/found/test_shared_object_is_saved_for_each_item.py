"""Items of a bag's generator that refer to one large object must not each take its room."""

import dataclasses
import tracemalloc
from functools import partial

import dask.bag as db
import numpy as np
import pytest

from slackwater.config.limits import MIB
from slackwater.dask_compat.partitions import copied
from slackwater.serialization import deserialize, serialize


@pytest.mark.parametrize("slots", [False, True])
def test_items_may_share_a_large_table(fleet, slots):
    client = fleet.start(1)

    @dataclasses.dataclass(slots=slots)
    class Row:
        table: np.ndarray
        number: int

    def rows(numbers):
        table = np.ones(1_000_000)
        for number in numbers:
            yield Row(table, number)

    bag = db.from_sequence(range(100), npartitions=2).map_partitions(rows)
    assert client.compute(bag.repartition(1).count()).result(60) == 100


@dataclasses.dataclass(slots=True, frozen=True)
class Frozen:
    table: object
    number: int

    def method(self):
        return self.number


class Slotted:
    __slots__ = ("__hidden", "number", "table")


class WithOwnPickle:
    def __init__(self, table, number):
        self.table, self.number = table, number

    def __reduce__(self):
        return WithOwnPickle, (self.table, self.number)


KINDS = {
    "frozen": Frozen,
    "method": lambda table, number: Frozen(table, number).method,
    "partial": lambda table, number: partial(Frozen, table, number=number),
    "own pickle": WithOwnPickle,
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_shared_table_is_kept_once(kind):
    table = np.ones(MIB // 8)
    tracemalloc.start()
    try:
        items = copied(KINDS[kind](table, number) for number in range(100))
        assert tracemalloc.get_traced_memory()[1] < 20 * MIB
    finally:
        tracemalloc.stop()
    assert len(list(items)) == 100


def test_changes_to_slots_are_replayed():
    def rows():
        row = Slotted()
        row.table = []
        for number in range(4):
            row.table.append(number)
            if number % 2:
                del row.number
            else:
                row.number = number
            yield row

    def seen(items):
        return [(getattr(each, "number", None), list(each.table)) for each in items]

    stored = serialize(copied(rows())).tobytes()
    assert seen(deserialize(memoryview(bytearray(stored)))) == seen(rows())
