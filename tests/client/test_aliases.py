"""An output that is only another name for something has a future of its own."""

import dask.array as da
import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import futures_of, wait


def frame():
    return dd.from_pandas(pd.DataFrame({"a": range(100)}), npartitions=4)


def test_each_repeated_partition_has_its_own_future(client):
    rare = frame()
    persisted = client.persist(dd.concat([rare, rare, rare]))
    assert sum(map(len, client.gather(futures_of(persisted)))) == 300


@pytest.mark.parametrize(
    ("make", "derive", "total"),
    [
        (frame, lambda table: dd.concat([table, frame() + 1]), lambda table: table.a.sum()),
        (lambda: da.arange(100, chunks=25), lambda array: array[:50], da.sum),
        (lambda: da.arange(100, chunks=25), lambda array: array, da.sum),
    ],
)
def test_cancelling_a_collection_spares_the_one_that_it_passes_on(client, make, derive, total):
    source = client.persist(make())
    wait(source, timeout=60)
    client.cancel(client.persist(derive(source)))
    assert client.compute(total(source)).result(60) == 4950


def test_cancelling_one_of_two_names_for_a_task_spares_the_other(client):
    first, second = client.get({"x": (abs, -1), "a": "x", "b": "x"}, ["a", "b"], sync=False)
    first.cancel()
    assert second.result(60) == 1


def test_cancelling_a_published_alias_spares_its_source(client):
    source = client.persist(da.arange(100, chunks=25))
    client.publish_dataset(first_half=client.persist(source[:50]))
    client.cancel(client.get_dataset("first_half"))
    client.unpublish_dataset("first_half")
    assert client.compute(source.sum()).result(60) == 4950
