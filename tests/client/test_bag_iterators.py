"""A partition that is an iterator gives the next task what it would on one machine."""

import io
import itertools
from types import SimpleNamespace

import dask
import dask.bag as db
import numpy as np
import pandas as pd
import pytest


def filled_later(numbers):
    for number in numbers:
        if number % 5 == 0:
            session = []
            yield session
        session.append(number)


def cleared(numbers):
    batch = []
    for number in numbers:
        batch.append(number)
        if len(batch) == 2:
            yield number, {"batch": batch}
            batch.clear()


def reusing(make, change):
    def generate(numbers):
        item = make()
        for number in numbers:
            change(item, number)
            yield item

    return generate


GENERATORS = {
    "filled later": filled_later,
    "cleared": cleared,
    "an array": reusing(lambda: np.zeros(2), np.ndarray.fill),
    "an instance": reusing(SimpleNamespace, lambda item, n: setattr(item, "n", n)),
    "a frame": reusing(lambda: pd.DataFrame({"n": [0]}), lambda item, n: item.__setitem__("n", n)),
    "a view": lambda numbers: ({number: 0}.keys() for number in numbers),
}
CONSUMERS = {
    "one at a time": lambda *parts: [repr(item) for part in parts for item in part],
    "all at once": lambda *parts: list(map(repr, [item for part in parts for item in part])),
}


def on_both(client, compute):
    with dask.config.set(scheduler="sync"):
        expected = compute()
    with client.as_current():
        assert compute() == expected


@pytest.mark.parametrize("consumer", CONSUMERS)
@pytest.mark.parametrize("generator", GENERATORS)
def test_items_that_change_after_they_are_yielded(client, generator, consumer):
    def compute():
        left, right = (db.range(n, 2).map_partitions(GENERATORS[generator]) for n in (20, 10))
        return db.map_partitions(CONSUMERS[consumer], left, right).compute()

    on_both(client, compute)


def test_items_go_on_sharing_a_large_value(client):
    def with_table(rows):
        table = np.zeros(200_000)
        return ((row, table) for row in rows)

    rows = db.range(2_000, 2).map_partitions(with_table).repartition(1)
    on_both(client, rows.pluck(0).sum().compute)


def test_a_file_in_memory_is_not_taken_for_a_partition(client):
    def render(totals):
        (report := io.StringIO()).writelines(f"{total}\n" for total in totals)
        return report

    def compute():
        reports = db.range(10, 2).reduction(sum, render), dask.delayed(render)([1, 2])
        return [report.getvalue() for report in dask.compute(*reports)]

    on_both(client, compute)


def test_partitions_that_are_taken_as_delayed_values_can_move(client):
    with client.as_current():
        parts = db.range(4, 2).map_partitions(lambda part: (2 * n for n in part)).to_delayed()
        assert list(map(list, dask.compute(*parts))) == [[0, 2], [4, 6]]


def groups(numbers):
    yield from itertools.groupby((each for each in numbers), lambda each: each // 3)


def batches(numbers):
    for first in (rest := iter(numbers)):
        yield first, itertools.chain([first], itertools.islice(rest, 2))


def expressions(numbers):
    for number in numbers:
        yield number, (number * each for each in range(3))


def closures(numbers):
    for number in numbers:
        yield number, lambda: [number]  # noqa: B023


def opened(items, most=None):
    for key, inner in items:
        yield key, list(itertools.islice(inner() if callable(inner) else inner, most))


READERS = {
    "whole": lambda items, _: list(opened(items)),
    "in part": lambda items, _: list(opened(items, 2)),
    "too late": lambda items, _: list(opened(list(items))),
}


@pytest.mark.parametrize("reader", READERS)
@pytest.mark.parametrize("generator", [groups, batches, expressions, closures])
def test_items_that_depend_on_their_partitions_progress(client, generator, reader):
    bag = db.range(20, 2).map_partitions(generator)
    on_both(client, bag.map_partitions(READERS[reader], dask.delayed(int)("2")).compute)


def test_groups_can_be_repartitioned(client):
    bag = db.range(20, 2).map_partitions(groups).repartition(1)
    on_both(client, bag.map_partitions(opened).compute)
