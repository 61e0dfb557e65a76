"""A partition that is larger than the cap is a generator, and one task reads it as it comes."""

import dask.bag as db
import numpy as np
from dask import delayed


def test_a_delayed_partition_streams_into_its_only_user(fleet):
    def blocks(_):
        for index in range(100):
            yield np.full(500_000, float(index))

    fleet.start(workers=1, cap="256MiB")
    with fleet.client(set_as_default=True):
        (part,) = db.range(1, npartitions=1).map_partitions(blocks).to_delayed()
        assert delayed(lambda part: sum(1 for _ in part))(part).compute() == 100
