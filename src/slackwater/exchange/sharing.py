"""Which of a frame's columns share one of pandas' blocks.

pandas adds sorted groups in one way if their whole block has no NaN, and in another if it has. So
the last digits of a column's totals depend on the columns beside it. Other types keep their blocks
when they become floats, and short integers are widened a block at a time. See journal/skew.md.
"""

from __future__ import annotations

import json
from collections import defaultdict
from collections.abc import Container, Hashable, Iterable
from typing import Any

import numpy as np
import pandas as pd
from pandas._libs.internals import BlockPlacement
from pandas.core.internals.managers import BlockManager

Groups = list[list[int]]  # the places of each block's columns, if it has several
_IN_ROWS = b"by rows"


def groups_of(frame: Any) -> Groups:
    blocks = (each for each in frame._mgr.blocks if isinstance(each.dtype, np.dtype))
    places = (each.mgr_locs.as_array.tolist() for each in blocks)
    return sorted(sorted(each) for each in places if len(each) > 1)


def by_rows(frame: Any) -> set[int]:
    """The places of floats whose block has each row in one piece. NumPy adds those another way."""
    blocks = (each for each in frame._mgr.blocks if isinstance(each.dtype, np.dtype))
    return {
        place
        for each in blocks
        if each.dtype.kind in "fc" and each.ndim == 2 and min(each.shape) > 1
        if abs(each.values.strides[0]) < abs(each.values.strides[1])
        for place in each.mgr_locs.as_array.tolist()
    }


def by_rows_once_taken(frame: Any) -> set[int]:
    """pandas takes rows into a block like their own only if that has no gaps, or has one row."""
    frame = frame.copy(deep=False)
    frame.index = pd.RangeIndex(len(frame))  # its own may have a step that `take` can't multiply
    return by_rows(frame.take([0, 0]))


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


class Blocks:
    """A frame that is filled a column at a time. Its columns' labels are their places."""

    def __init__(
        self,
        groups: Groups,
        dtypes: list[Any],
        rows: int,
        empty: Any = np.empty,
        in_rows: Container[int] = (),
    ) -> None:
        """`in_rows` is as `by_rows` gives it."""

        def block_for(group: list[int]) -> Any:
            shape, dtype = (len(group), rows), dtypes[group[0]]
            return empty(shape[::-1], dtype).T if group[0] in in_rows else empty(shape, dtype)

        self._blocks = [(each, block_for(each)) for each in groups]
        self._others: dict[int, Any] = {}
        self._places = list(range(len(dtypes)))
        # Where the columns that share a block go. They can be written there directly.
        self.shared = {
            place: block[at] for group, block in self._blocks for at, place in enumerate(group)
        }

    def put(self, place: int, values: Any) -> None:
        if place in self.shared:
            self.shared[place][:] = values
        elif isinstance(values, np.ndarray) and values.dtype.hasobject:
            # Left to itself, pandas would look through objects for strings or dates.
            self._others[place] = pd.Series(values, dtype=object, copy=False)
        else:
            self._others[place] = values

    def frame(self) -> Any:
        """It is made of these very blocks. pandas 2 would copy them to join or order frames."""
        frames = [
            pd.DataFrame(block.T, columns=group, dtype=block.dtype, copy=False)
            for group, block in self._blocks
        ]
        if self._others or not frames:
            frames.append(pd.DataFrame(self._others, copy=False))
        if not self._blocks:
            return frames[0]
        blocks = []
        for frame in frames:
            for block in frame._mgr.blocks:
                block.mgr_locs = BlockPlacement(
                    frame.columns.to_numpy(np.intp)[block.mgr_locs.indexer]
                )
                blocks.append(block)
        blocks.sort(key=lambda each: each.mgr_locs.as_array[0])
        axes = [pd.RangeIndex(len(self._places)), frames[0].index]
        return pd.DataFrame._from_mgr(BlockManager(tuple(blocks), axes), axes)


def regrouped(frame: Any, groups: Groups, in_rows: Container[int] = ()) -> Any:
    """The same columns in these blocks, as far as their types agree."""
    dtypes = list(frame.dtypes)
    alike = _grouped((each, at) for at, each in enumerate(dtypes) if isinstance(each, np.dtype))
    blocks = Blocks(common(groups, alike), dtypes, len(frame), in_rows=in_rows)
    for place, (_, column) in enumerate(frame.items()):
        blocks.put(place, column.reset_index(drop=True))
    made = blocks.frame()
    made.index, made.columns = frame.index, frame.columns  # pandas 2's `set_axis` joins blocks
    return made.__finalize__(frame)


def laid(frame: Any, in_rows: set[int]) -> Any:
    """With these floats row by row, as far as they share blocks, and no others."""
    floats = {at for at, each in enumerate(frame.dtypes) if getattr(each, "kind", "O") in "fc"}
    groups = groups_of(frame)
    wanted = {place for group in groups if group[0] in in_rows & floats for place in group}
    return frame if by_rows(frame) == wanted else regrouped(frame, groups, wanted)


def arranged(value: Any, groups: Groups, in_rows: set[int]) -> Any:
    """A frame in these blocks, with these floats row by row. A series stays as it is."""
    if value.ndim == 1:
        return value
    return laid(value, in_rows) if groups_of(value) == groups else regrouped(value, groups, in_rows)


def with_groups(form: bytes, groups: Groups) -> bytes:
    """As a layout. No form starts with a bracket."""
    return json.dumps(groups, separators=(",", ":")).encode() + b"\n" + form if groups else form


def with_in_rows(layout: bytes, in_rows: set[int]) -> bytes:
    """Goes in front of the groups, which such a layout always has."""
    return _IN_ROWS + with_groups(layout, [sorted(in_rows)]) if in_rows else layout


def in_rows_of(layout: bytes) -> set[int]:
    return set(read(layout[len(_IN_ROWS) :])[1][0]) if layout.startswith(_IN_ROWS) else set()


def without_in_rows(layout: bytes) -> bytes:
    return layout.partition(b"\n")[2] if layout.startswith(_IN_ROWS) else layout


def read(layout: bytes) -> tuple[bytes, Groups]:
    if not (layout := without_in_rows(layout)).startswith(b"["):
        return layout, []
    groups, _, form = layout.partition(b"\n")
    return form, json.loads(groups)


def _grouped(labelled: Iterable[tuple[Hashable, int]]) -> Groups:
    groups = defaultdict(list)
    for label, place in labelled:
        groups[label].append(place)
    return [each for each in groups.values() if len(each) > 1]
