"""New chunks that straddle two old ones don't tie the exchanges on either side together."""

import random

import dask
import dask.array as da
import numpy as np
import pytest

from slackwater.dask_compat.exchanges import declaring
from slackwater.exchange.declaring import Meeting

TYPES = [["f8"], ["O"], ["mask"], ["f8", "i8"], ["f8", "f8", "f4"], ["f8", "f4", "mask"]]


def test_each_block_is_cut_once():
    with declaring():
        graph = da.ones((12, 93), chunks=(1, 31)).rechunk((12, 2)).dask
    assert [len(node.dependencies) for node in graph.values() if type(node) is Meeting] == [12] * 3


@pytest.mark.parametrize("seed", range(12))
def test_sewn_chunks_are_dasks_own(seed, machine):
    pick, types = random.Random(seed), TYPES[seed % len(TYPES)]
    old, new = (1, 29, pick.choice([13, 26])), (pick.choice([3, 6]), 3, 2)
    limit = 600 if seed // len(TYPES) else None  # with which Dask takes several steps

    def cast(block, block_id=None):
        kind = random.Random(f"{seed} {block_id}").choice(types)
        return np.ma.masked_less(block % 5, 1) if kind == "mask" else (block / 7).astype(kind)

    def blocks():
        x = da.from_array(np.arange(6 * 58 * 26).reshape(6, 58, 26), old)
        x = x.map_blocks(cast, meta=np.empty((0, 0, 0))).rechunk(new, 1, limit, method="tasks")
        return x.dask, [key for plane in x.__dask_keys__() for row in plane for key in row]

    expected = dask.get(*blocks())
    with declaring():
        graph, keys = blocks()
    assert any(key[0].startswith("rechunk-seam") for key in graph if type(key) is tuple)
    for mine, dasks in zip(machine.get(graph, keys), expected, strict=True):
        assert (type(mine), mine.dtype, mine.tolist()) == (type(dasks), dasks.dtype, dasks.tolist())
