"""An array that is made again in smaller chunks has the operands that it was first given."""

import dask.array as da
import zarr


def test_a_list_that_is_changed_later_does_not_change_a_product(client, tmp_path):
    path, weights = str(tmp_path / "ones"), [2.0] * 4
    zarr.create_array(path, shape=(2400, 2000, 4), dtype="f8", chunks=(100, 2000, 4), fill_value=1)
    with client.as_current():
        product = da.from_zarr(path, chunks=-1) * weights
        weights[0] = 3.0
        assert da.median(product, axis=0)[0, 0].compute() == 2
