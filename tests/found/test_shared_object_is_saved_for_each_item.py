"""Items of a bag's generator that refer to one large object must not each take its room."""

import dataclasses

import dask.bag as db
import numpy as np
import pytest

too_large = pytest.mark.xfail(strict=True, reason="each item is pickled with all that it refers to")


@pytest.mark.parametrize("slots", [False, pytest.param(True, marks=too_large)])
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
