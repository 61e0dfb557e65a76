"""`who_has` answers for each future that it is given."""

import dask.array as da

from slackwater import futures_of, wait


def test_who_has_lists_both_a_persisted_array_and_its_second_persist(fleet):
    client = fleet.start(1)
    first = client.persist(da.arange(8, chunks=4) + 1)
    futures = futures_of([first, client.persist(first)])
    wait(futures, 60)
    assert set(client.who_has(futures)) == {future.key for future in futures}
