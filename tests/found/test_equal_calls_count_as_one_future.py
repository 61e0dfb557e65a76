"""Equal calls share a result, but each `submit` gives a future of its own, as on Dask."""

import pytest

from slackwater import as_completed, wait

ITEMS = pytest.mark.parametrize("items", [[1, 2, 3], [1, 2, 1]])


@ITEMS
def test_wait_gives_back_every_future(fleet, items):
    client = fleet.start(1)
    done, _ = wait([client.submit(abs, each) for each in items], 60)
    assert sum(future.result(60) for future in done) == sum(items)


@ITEMS
def test_a_dict_of_futures_has_every_call(fleet, items):
    client = fleet.start(1)
    rows = {client.submit(abs, each): row for row, each in enumerate(items)}
    assert sorted(rows[future] for future in as_completed(rows, timeout=60)) == [0, 1, 2]
