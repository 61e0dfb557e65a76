"""Bags give one machine's items."""

import contextvars
import dataclasses
import io
import itertools
import math
import pickle
import sqlite3
import tracemalloc
from functools import partial
from xml.dom import minidom

import dask
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask import delayed

from slackwater import get_worker
from slackwater.config.limits import MIB
from slackwater.dask_compat.partitions import copied
from slackwater.serialization import deserialize, in_former_way, serialize

# NumPy's and pandas's missing value is one object, which a dict or a set finds by identity.


COUNTS = {
    "frequencies": lambda bag: bag.frequencies().pluck(1),
    "distinct": lambda bag: bag.distinct().map(str),
    "groupby": lambda bag: bag.groupby(lambda x: x, shuffle="tasks").pluck(1).map(len),
}


def nans_for_gaps(part):
    return [each if isinstance(each, str) else np.nan for each in part]


@pytest.mark.parametrize("count", COUNTS)
@pytest.mark.parametrize("other", ["b", None])
def test_missing_values_are_counted_as_on_one_machine(client, count, other):
    names = dd.from_pandas(pd.Series(["a", other] * 20), npartitions=4)
    counted = COUNTS[count](names.to_bag().map_partitions(nans_for_gaps))
    here = sorted(counted.compute(scheduler="sync"))
    assert len(here) == 2
    assert sorted(counted.compute(scheduler=client.get)) == here


@pytest.mark.parametrize("nan", [np.nan, math.nan], ids=["numpy", "math"])
def test_it_is_one_object_however_it_travels(client, nan):
    def same(value):
        return value

    assert client.submit(same, nan, pure=False).result() is nan
    assert nan in client.submit(same, (1, nan), pure=False).result()
    assert nan in client.submit(same, {1, nan}, pure=False).result()
    assert client.submit(same, dict.fromkeys([*range(20_000), nan], 1), pure=False).result()[nan]


def test_a_task_of_an_old_state_folder_stores_it_as_before():
    context = contextvars.copy_context()
    context.run(in_former_way.set, True)
    for value in np.nan, [np.nan]:
        assert context.run(serialize, value).tobytes()[14:] == pickle.dumps(value, 5)


# An iterator that a bag's function takes as an argument is not a partition.


@pytest.mark.parametrize("is_chained", [False, True])
def test_an_endless_iterator_is_not_listed(fleet, is_chained):
    client = fleet.start(1)
    labels = delayed(itertools.repeat)(delayed(str)("x") if is_chained else "x")
    bag = db.from_sequence(range(4), npartitions=2)
    pairs = bag.map_partitions(lambda part, labels: list(zip(part, labels, strict=False)), labels)
    assert client.compute(pairs).result(20) == pairs.compute(scheduler="sync")


@pytest.mark.parametrize("is_cursor", [False, True])
def test_a_cursor_keeps_its_methods(fleet, is_cursor):
    def connect():
        connection = sqlite3.connect(":memory:", check_same_thread=False)
        return connection.cursor() if is_cursor else connection

    client = fleet.start(1)
    rows = db.from_sequence(range(4), npartitions=2).map(
        lambda n, database: database.execute("select ?", (n,)).fetchone(), delayed(connect)()
    )
    assert client.compute(rows).result(60) == [(0,), (1,), (2,), (3,)]


def test_a_reduction_that_yields_can_be_fetched(fleet):
    """The last step of a bag's reduction is a generator."""

    def joined(parts):
        for part in parts:
            yield from part

    fleet.start(workers=1)
    with fleet.client(set_as_default=True):
        assert list(db.range(8, npartitions=2).reduction(list, joined).compute()) == [*range(8)]


@pytest.mark.parametrize("count", [10, 3000])
def test_a_documents_elements_pass_to_the_next_task(fleet, count):
    """A generator's items may all refer to one large structure of objects with slots."""

    def elements(_):
        text = "".join(f'<b i="{at}">t</b>' for at in range(count))
        yield from minidom.parseString(f"<a>{text}</a>").getElementsByTagName("b")

    bag = db.from_sequence([0]).map_partitions(elements)
    total = bag.map(lambda each, k: int(each.getAttribute("i")) * k, delayed(abs)(1)).sum()
    assert fleet.start(1, cap="1GiB").compute(total).result(30) == sum(range(count))


@pytest.mark.parametrize("partitions", [2, 1])
def test_a_bag_of_spawned_generators_can_be_reduced_twice(fleet, partitions):
    """A collection that gives each generator to one task can be computed any number of times."""
    client = fleet.start(1)
    generators = np.random.default_rng(0).spawn(2)
    draws = db.from_sequence(generators, npartitions=partitions).map(lambda each: each.random())
    expected = [each.random() for each in np.random.default_rng(0).spawn(2)]
    assert client.compute(draws.min()).result(60) == min(expected)
    assert client.compute(draws.max()).result(60) == max(expected)


def text_buffers(_):
    buffer = io.StringIO()
    for index in range(4):
        buffer.seek(0)
        buffer.write(str(index))
        yield buffer


def records(_):
    block = np.zeros(1, [("a", int)])
    for index in range(4):
        block["a"] = index
        yield block[0]


class Model:
    def __call__(self):
        return self.weight


def models(_):
    model = Model()
    for model.weight in range(4):
        yield model


def views(_):
    table = {}
    for index in range(4):
        table[index] = None
        yield table.keys()


def lists(_):
    row = [None]
    for row[0] in range(4):
        yield row


@pytest.mark.parametrize(
    ("items", "look"),
    [
        (lists, lambda each: each[0]),
        (text_buffers, lambda each: int(each.getvalue())),
        (records, lambda each: int(each["a"])),
        (models, lambda each: each()),
        (views, max),
    ],
    ids=["list", "text buffer", "record", "callable", "view of a dict"],
)
def test_each_item_is_seen_as_it_was_yielded(fleet, items, look):
    """A partition's generator changes one object and yields it again, and its user looks at
    once."""
    fleet.start(workers=1, cap="512MiB")
    with fleet.client(set_as_default=True):
        bag = db.range(1, npartitions=1).map_partitions(items)
        seen = bag.map(lambda item, _: look(item), db.range(4, npartitions=1))
        assert seen.compute() == seen.compute(scheduler="sync") == [0, 1, 2, 3]


# Items of a bag's generator that refer to one large object must not each take its room.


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


def test_a_delayed_partition_streams_into_its_only_user(fleet):
    """A partition that is larger than the cap is a generator, and one task reads it as it
    comes."""

    def blocks(_):
        for index in range(100):
            yield np.full(500_000, float(index))

    fleet.start(workers=1, cap="256MiB")
    with fleet.client(set_as_default=True):
        (part,) = db.range(1, npartitions=1).map_partitions(blocks).to_delayed()
        assert delayed(lambda part: sum(1 for _ in part))(part).compute() == 100


def test_delayed_partitions_run_where_their_bag_was_told_to(fleet):
    """Without optimisation, Dask keeps a bag's annotations in its delayed partitions."""
    fleet.start(workers=2)
    with fleet.client(set_as_default=True):
        for name in ("w0", "w1"):
            with dask.annotate(workers=[name]):
                bag = db.range(8, npartitions=8).map(lambda _: get_worker().name)
            parts = bag.to_delayed(optimize_graph=False)
            assert dask.compute(*parts, optimize_graph=False) == ([name],) * 8
