"""Without optimisation, Dask keeps a bag's annotations in its delayed partitions."""

import dask
import dask.bag as db

from slackwater import get_worker


def test_delayed_partitions_run_where_their_bag_was_told_to(fleet):
    fleet.start(workers=2)
    with fleet.client(set_as_default=True):
        for name in ("w0", "w1"):
            with dask.annotate(workers=[name]):
                bag = db.range(8, npartitions=8).map(lambda _: get_worker().name)
            parts = bag.to_delayed(optimize_graph=False)
            assert dask.compute(*parts, optimize_graph=False) == ([name],) * 8
