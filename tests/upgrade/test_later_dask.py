"""Tasks that were stored under an earlier Dask."""

import numpy as np
from toolz import functoolz


class OnesOfDask2026:
    """As `da.ones` was pickled while that function of Dask's was curried."""

    def __reduce__(self):
        name = "dask.array.wrap:_broadcast_trick_inner"
        return functoolz._restore_curry, (functoolz.curry, name, (np.ones_like,), {}, {}, False)


def test_a_block_of_ones_is_made_again(client):
    block = client.submit(lambda ones: ones((3,)), OnesOfDask2026(), pure=False)
    assert block.result(60).tolist() == [1, 1, 1]
