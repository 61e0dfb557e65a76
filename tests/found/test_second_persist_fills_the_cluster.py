"""Libraries persist what they are given, whether or not it has been persisted already."""

import dask.array as da

from slackwater import wait


def test_persisting_a_persisted_array_takes_no_more_room(fleet):
    fleet.start(workers=1)
    with fleet.client(set_as_default=True) as client:
        first = da.random.default_rng(1).random(400_000, chunks=100_000).persist()
        second = first.persist()
        wait([first, second], timeout=60)
        assert sum(map(len, client.has_what().values())) == first.npartitions
