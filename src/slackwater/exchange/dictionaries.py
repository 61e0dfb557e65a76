"""Sends categories as codes. Each source's own go once, to one task, which unites them.

Dask gives an output the categories of the sources that sent it rows, in their order. Nearly always
that is all of them, so outputs share one dictionary. See journal/shared-dictionaries.md.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import columns
from slackwater.exchange.rows import NOTES, Codes, Numbers, Rows, Words, notes_of, offsets_of, words
from slackwater.serialization import deserialize, serialize


def without_categories(frame: Any, meta: Any, places: tuple[int, ...]) -> tuple[Any, list[Any]]:
    """The frame with blank columns of `meta`'s types in those places, and the arrays that it had.

    It is left as it is, with no arrays, unless pandas would only append their categories.
    """
    if type(frame) is not pd.DataFrame or not frame.columns.identical(meta.columns):
        return frame, []
    arrays = [frame.iloc[:, at].array for at in places]
    if not all(map(_is_plain, arrays)):
        return frame, []
    frame, blank = frame.copy(deep=False), np.full(len(frame), -1, np.int8)
    for at in places:
        frame.isetitem(at, pd.Categorical.from_codes(blank, dtype=meta.dtypes.iloc[at]))
    return frame, arrays


def add_codes(rows: Rows, arrays: list[Any], sent: Any, is_first: bool) -> None:
    """Of the rows that are `sent`. The categories are the note, if an output needs them."""
    rows.columns += [Codes(words(each.codes[sent])) for each in arrays]
    if rows.count or is_first:
        rows.note = serialize([each.categories for each in arrays], dense=True).tobytes()


def _is_plain(array: Any) -> bool:
    if type(array) is not pd.Categorical or array.ordered:
        return False
    index = array.categories
    if index.dtype.kind in "fc" and columns.has_negative_zero(index):
        return False  # which would be united with another source's zero
    return type(index) is pd.Index and index.name is None and not columns.is_inferred(index)


@dataclass(slots=True)
class Dictionary:
    """The categories of one column, in the sources whose own have one type."""

    categories: Any
    sources: Words
    starts: Words  # of each source's own in `places`, and their end
    places: Numbers  # of those among the `categories`

    @classmethod
    def of(cls, own: dict[int, Any]) -> Dictionary:
        first, *others = own.values()
        places, categories = first.append(others).factorize()
        starts = offsets_of(list(map(len, own.values())))
        return cls(categories, words(list(own)), starts, places.astype(np.int32))

    def categorical(self, codes: Words, sources: Numbers, rows: Numbers) -> Any:
        """Of runs of `rows` from these sources, each with its source's own codes."""
        found = self.sources.searchsorted(sources)
        categories, is_known = self.categories, codes >= 0
        codes[is_known] = self.places[(self.starts[found].repeat(rows) + codes)[is_known]]
        if len(distinct := np.unique(found)) < len(self.sources):
            own = [self.places[self.starts[at] : self.starts[at + 1]] for at in distinct]
            used = pd.Index(pd.unique(np.concatenate(own)))
            categories, codes = categories.take(used), used.get_indexer(codes)
        dtype = pd.CategoricalDtype._from_fastpath(
            categories, ordered=False
        )  # known to be distinct
        return pd.Categorical.from_codes(codes, dtype=dtype, validate=False)


@dataclass(slots=True)
class Dictionaries:
    by_place: dict[int, list[Dictionary]]  # for each column, one for each type

    def rebuild(self, run: Rows, rebuild: Callable[[], Any]) -> Iterator[Any]:
        """`rebuild` makes a frame of the run, once that has lost its codes.

        That is cut where the type of its categories changes, so that Dask's `concat` sees it.
        """
        if not (run.columns and type(run.columns[-1]) is Codes):
            yield rebuild()
            return
        coded: list[Any] = run.columns[-len(self.by_place) :]
        del run.columns[-len(self.by_place) :]
        whole, (sources, rows) = rebuild(), _runs_of(run)
        kinds = np.array([_kinds_of(sources, each) for each in self.by_place.values()])
        ends, changes = offsets_of(rows), np.flatnonzero(np.diff(kinds).any(axis=0)) + 1
        for start, stop in pairwise([0, *changes, len(sources)]):
            span, own = slice(ends[start], ends[stop]), (sources[start:stop], rows[start:stop])
            frame = whole.iloc[span] if len(changes) else whole
            for place, kind, column in zip(self.by_place, kinds[:, start], coded, strict=True):
                codes = column.view(np.int64)[span]
                frame.isetitem(place, self.by_place[place][kind].categorical(codes, *own))
            yield frame


def _kinds_of(sources: Numbers, dictionaries: list[Dictionary]) -> Any:
    """The place of the one that has each source."""
    return np.argmax([np.isin(sources, each.sources) for each in dictionaries], axis=0)


def unite(runs: list[Rows], places: tuple[int, ...]) -> Dictionaries:
    sources = (source % NOTES for run in runs if run.source >= NOTES for source in run.sources())
    by_type: dict[int, dict[Any, dict[int, Any]]] = {place: {} for place in places}
    for source, note in zip(sources, notes_of(runs), strict=True):
        for place, categories in zip(places, deserialize(note, copy=True), strict=True):
            by_type[place].setdefault(categories.dtype, {})[source] = categories
    return Dictionaries({at: list(map(Dictionary.of, e.values())) for at, e in by_type.items()})


def _runs_of(run: Rows) -> tuple[Numbers, Numbers]:
    """The sources that have rows, and how many. With no rows, Dask takes the first's types."""
    if not run.count:
        return words([run.source]), words([0])
    sources = run.sources()
    starts = np.flatnonzero(np.diff(sources, prepend=-1))
    return sources[starts], np.diff(starts, append=len(sources))
