"""`dask.optimize` keeps a frame's rows."""

import dask
import dask.dataframe as dd
import pytest


@pytest.mark.xfail(strict=True, reason="journal/bugs/optimize-returns-a-shuffles-blocks.md")
def test_a_shuffled_frame_that_went_through_a_bag_keeps_its_rows(default):
    rows = dd.from_dict({"k": range(120), "x": [1.5] * 120}, npartitions=4).shuffle("k")
    (optimised,) = dask.optimize(rows.to_bag().to_dataframe(meta=rows._meta))
    assert len(optimised.compute()) == 120
