"""Which of a frame's columns of numbers share one of pandas' blocks.

pandas adds sorted groups in one way if their whole block has no NaN, and in another if it has. So
the last digits of a column's totals depend on the columns beside it. Integers keep their blocks
when they become floats, and short ones are widened a block at a time. See journal/skew.md.
"""

from __future__ import annotations

import json
from collections import defaultdict
from collections.abc import Hashable, Iterable
from typing import Any

import numpy as np
import pandas as pd

from slackwater.system.linux import trim_heap

LARGE_COLUMN = 1 << 20  # bytes
Groups = list[list[int]]  # the places of each block's columns, if it has several


def groups_of(frame: Any) -> Groups:
    blocks = (each for each in frame._mgr.blocks if isinstance(each.dtype, np.dtype))
    places = (each.mgr_locs.as_array.tolist() for each in blocks if each.dtype.kind in "fiu")
    return sorted(sorted(each) for each in places if len(each) > 1)


def concatenated(groups: Groups, dtypes: Iterable[Any]) -> Groups:
    """Dask's `concat` keeps only neighbours together, once it has set the categories aside."""
    ranks = np.cumsum([not isinstance(each, pd.CategoricalDtype) for each in dtypes])
    return _grouped(
        ((group[0], ranks[place] - at), place) for group in groups for at, place in enumerate(group)
    )


def common(one: Groups, other: Groups) -> Groups:
    """The columns that are together in both."""
    firsts = {place: group[0] for group in other for place in group}
    return _grouped(
        ((group[0], firsts.get(place, place)), place) for group in one for place in group
    )


def frame_of(columns: dict[int, Any], groups: Groups) -> Any:
    """Empties `columns`, so that no more than one of them is there twice."""
    places, blocks = list(columns), []
    for group in groups:
        block = np.empty((len(group), len(columns[group[0]])), columns[group[0]].dtype)
        for at, place in enumerate(group):
            block[at] = columns.pop(place)
            if block[at].nbytes > LARGE_COLUMN:
                trim_heap()  # or malloc would keep the memory of them all
        blocks.append(pd.DataFrame(block.T, columns=group, copy=False))
    rest = [pd.DataFrame(columns, copy=False)] if columns or not blocks else []
    return pd.concat(blocks + rest, axis=1)[places] if blocks else rest[0]


def with_groups(form: bytes, groups: Groups) -> bytes:
    """As a layout. No form starts with a bracket."""
    return json.dumps(groups, separators=(",", ":")).encode() + b"\n" + form if groups else form


def read(layout: bytes) -> tuple[bytes, Groups]:
    if not layout.startswith(b"["):
        return layout, []
    groups, _, form = layout.partition(b"\n")
    return form, json.loads(groups)


def _grouped(labelled: Iterable[tuple[Hashable, int]]) -> Groups:
    groups = defaultdict(list)
    for label, place in labelled:
        groups[label].append(place)
    return [each for each in groups.values() if len(each) > 1]
