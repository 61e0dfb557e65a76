"""The last step of a bag's reduction is a generator."""

import dask.bag as db


def test_a_reduction_that_yields_can_be_fetched(fleet):
    def joined(parts):
        for part in parts:
            yield from part

    fleet.start(workers=1)
    with fleet.client(set_as_default=True):
        assert list(db.range(8, npartitions=2).reduction(list, joined).compute()) == [*range(8)]
