"""An iterator that a bag's function takes as an argument is not a partition."""

import itertools
import sqlite3

import dask.bag as db
import pytest
from dask import delayed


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
