"""What random programs run as users' own functions."""

import os

import dask
import fsspec
import numpy as np
import pandas as pd

# A task's changes to its input are private on a cluster. One machine must copy to give that.
COPIES = "RANDOM_PROGRAMS_COPY"


class Tied:
    """A plugin with a teardown and no scope."""

    def setup(self, worker):
        self.rows = []

    def teardown(self, worker):
        self.rows.clear()


def overwrite(part):
    """Writes the last row over the first ones, in place."""
    part = part.copy(deep=False) if COPIES in os.environ else part
    for at in range(part.shape[1] if len(part) else 0):
        if part.dtypes.iloc[at].name not in ("object", "category"):  # Arrow's codes are read-only
            part.iloc[:3, at] = part.iloc[-1, at]
    return part


def overwrite_block(block):
    block = block.copy(order="K") if COPIES in os.environ else block
    block[...] = block[::-1] if block.ndim else block
    return block


def numbered(part, partition_info=None):
    """Shows where partitions begin, and which they are told that they are."""
    number = (partition_info or {}).get("number", -1)
    return part.assign(place=np.arange(len(part)) + number * 10**7)


def looked_at(part):
    """What a function can see of a partition, other than its values."""
    index = part.index
    seen = [type(index).__name__, index.dtype, index.names, len(part), *part.dtypes.items()]
    return pd.Series([repr(seen)], dtype=object)


def joined(part, other, key):
    return part.merge(other, on=key, how="left", suffixes=("", "_own"))


def placed(block, block_info=None):
    return block + (sum(block_info[0]["chunk-location"]) if block_info else 0)


def gathered(collection):
    """By way of a future, if there is a cluster."""
    client = getattr(dask.base.get_scheduler(), "__self__", None)
    return client.compute(collection).result() if client else collection.compute()


def batches(collection):
    """A frame's partitions, or an array's rows of blocks."""
    if client := getattr(dask.base.get_scheduler(), "__self__", None):
        return list(client.iter_batches(collection))
    if not hasattr(collection, "blocks"):
        return list(dask.compute(*collection.to_delayed()))
    kept = collection.persist()
    return [kept.blocks[at].compute() for at in range(kept.numblocks[0])]


def files(path, storage):
    """The bytes of each file at or under a path."""
    system, root = fsspec.url_to_fs(path, **storage or {})
    system.invalidate_cache()
    found = {name[len(root) :]: system.cat_file(name) for name in sorted(system.find(root))}
    # A gzip header has the time.
    return {name: data[8:] if name.endswith(".gz") else data for name, data in found.items()}
