"""Where the chunks of Arrow's columns end.

Arrow adds floats chunk by chunk, and ends a Parquet file's pages by chunks. A concatenation's
chunks are its parts.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from itertools import pairwise
from typing import Any

import pandas as pd

TAKE_KEEPS_CHUNKS = int(pd.__version__.partition(".")[0]) >= 3  # if it moves no row


def is_arrows_float(dtype: Any) -> bool:
    return isinstance(dtype, pd.ArrowDtype) and dtype.kind == "f"


def has_arrows_floats(meta: Any) -> bool:
    return any(map(is_arrows_float, meta.dtypes if meta.ndim == 2 else [meta.dtype]))


def rechunk(
    frame: Any, seams: Iterable[int], is_chosen: Callable[[Any], bool] = lambda _: True
) -> Any:
    """In place, for its columns of the chosen types. A chunk begins at each of the `seams`."""
    import pyarrow as pa

    edges = [0, *(each for each in seams if 0 < each < len(frame)), len(frame)]
    for block in frame._mgr.blocks if len(frame) else ():
        if isinstance(block.values, pd.arrays.ArrowExtensionArray) and is_chosen(block.dtype):
            values = pa.table({"": block.values.__arrow_array__()})
            runs = (values[start:stop].combine_chunks()[0] for start, stop in pairwise(edges))
            chunks = pa.chunked_array([chunk for each in runs for chunk in each.chunks])
            block.values = block.dtype.__from_arrow__(chunks)
    return frame
