"""An array that is read in pieces gives blocks in one machine's order in memory."""

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater.dask_compat.batches import arrays

zarr = pytest.importorskip("zarr")


def test_several_quantiles_along_a_long_axis_keep_their_order(client, tmp_path, monkeypatch):
    monkeypatch.setattr(arrays, "LEAST_LARGE", 1000)
    monkeypatch.setattr(arrays, "slot_memory", lambda: 400_000)
    values = np.random.default_rng(0).normal(size=(64, 1001))
    stored = zarr.create_array(tmp_path, data=values, chunks=values.shape)

    def in_memorys_order():
        found = da.nanquantile(da.from_zarr(stored), [0.1, 0.9], axis=-1)
        return found.map_blocks(lambda block: block.ravel("K").reshape(block.shape), dtype=float)

    wanted = in_memorys_order().compute(scheduler="sync")
    with client.as_current(), dask.config.set(scheduler=client.get):
        assert np.array_equal(in_memorys_order().compute(), wanted)
