"""`dask.optimize` keeps a frame's rows."""

import dask
import dask.dataframe as dd


def test_a_shuffled_frame_that_went_through_a_bag_keeps_its_rows(default):
    rows = dd.from_dict({"k": range(120), "x": [1.5] * 120}, npartitions=4).shuffle("k")
    (optimised,) = dask.optimize(rows.to_bag().to_dataframe(meta=rows._meta))
    assert len(optimised.compute()) == 120


def test_a_frame_whose_step_sorts_last_keeps_its_values(default):
    total = dd.from_dict({"k": range(12)}, npartitions=3).k - 1
    (found,) = dask.optimize({"rows": total, "plain": 2})
    assert list(found["rows"].compute()) == list(range(-1, 11))
    assert found["plain"] == 2
