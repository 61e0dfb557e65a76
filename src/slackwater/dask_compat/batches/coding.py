"""Frames as an exchange's sections, which are shorter than pickles and are dealt with no sort."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np

from slackwater.dask_compat.batches import sizes
from slackwater.exchange import blocks, columns, sharing
from slackwater.exchange.encodings import encoded
from slackwater.exchange.pieces import from_sections, to_block
from slackwater.exchange.rows import Fixed, Numbers, Rows, words

LEAST = 1 / 5  # of a batch, for a frame to be worth the few milliseconds that coding any takes


class Coder:
    """Only the coder that made a section can open it. An index comes back with no spacing."""

    def __init__(self, with_index: bool = True) -> None:
        self._with_index = with_index
        self._form: Any = None  # of its first frame

    def takes(self, frame: Any) -> bool:
        """Objects are left to one pickle, in which they stay shared."""
        if frame.ndim != 2 or not frame.size or sizes.bytes_of(frame) < LEAST * sizes.batch_bytes():
            return False
        if not columns.is_flat(frame, self._with_index):
            return False
        types = [*frame.dtypes, *[frame.index.dtype] * self._with_index]
        return not any(e == np.dtype("O") or getattr(e, "storage", "") == "python" for e in types)

    def sections(
        self, frame: Any, buckets: Numbers | None = None, numbers: Numbers | None = None
    ) -> Iterator[tuple[int, Any]]:
        """Each bucket that has rows, with their bytes. A row may have a number as well."""
        self._form = frame.take([]) if self._form is None else self._form
        buckets = np.zeros(len(frame), np.uint32) if buckets is None else buckets
        flat = columns.flatten(frame, None, self._with_index)
        flat += [] if numbers is None else [Fixed(words(numbers))]
        form = columns.layout_of(frame, self._form, self._with_index)
        layout = sharing.with_groups(form, sharing.groups_of(frame))
        rows = Rows(len(frame), list(map(encoded, flat)), buckets, layout, source=1)
        block = to_block([rows], [buckets], count := int(buckets.max()) + 1)
        for bucket in range(count):
            start, end, _ = blocks.find(block.data, bucket)
            if start < end:
                yield bucket, block[start:end]

    def opened(self, sections: list[Any], has_numbers: bool = False) -> Iterator[tuple[Any, Any]]:
        """A frame for each run of them that has the same types, with its rows' numbers."""
        for run in from_sections(np.concatenate(sections) if sections[1:] else sections[0]):
            last: Any = run.columns.pop() if has_numbers else None
            numbers = last and last.view(np.int64)
            yield columns.rebuild(run, None, self._form, self._with_index, 0, False, ()), numbers
