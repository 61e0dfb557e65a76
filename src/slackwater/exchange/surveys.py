"""Finds what an output of one exchange needs, to get the types that Dask's steps would give it.

Each of Dask's concatenations also has rows for other outputs, which can change its types, its
blocks and its kind of index. So one task makes a `Survey` of the sources' notes. Nearly always the
sources are alike, and all that matters is whether an output's rows were ever concatenated.
Otherwise each output follows Dask's concatenations: see `following`.
"""

from __future__ import annotations

import pickle
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import orders, sharing, summaries
from slackwater.exchange.columns import empty_frame, same_dtype
from slackwater.exchange.notes import Outline, Route
from slackwater.exchange.rows import Numbers, Rows
from slackwater.exchange.summaries import NoteSummary, Samples
from slackwater.exchange.tallies import Tally, total
from slackwater.serialization import in_former_way, meaning_of

Pieces = list[tuple[Any, Numbers]]  # an output's frames, with their rows' sources


@dataclass(slots=True)
class Sources:
    """How they differ."""

    bounds: Numbers  # each partition's first
    forms: list[bytes]
    form_of: Numbers  # by source
    # By level and node, a bit for each group of the level before: whether it has rows there.
    inputs: list[Numbers]
    reached: bytes  # by any row
    outlines: list[Outline | None]  # by source; none unless some index is evenly spaced
    samples: Samples  # none if all indexes have one plain type
    is_cast_once: bool  # whether the types and values are the same, in whatever steps they meet


@dataclass(slots=True)
class Differences:
    """As the surveys that 0.5 stored have them."""

    bounds: list[int]
    forms: list[bytes]
    form_of: Numbers
    reaches: Numbers  # a row of bits for each source
    outlines: list[Outline | None]
    samples: list[tuple[Any, Numbers]]  # by source

    def as_sources(self, route: Route) -> Sources:
        reaches = [zlib.compress(row) for row in self.reaches]
        partitions = [reaches[start:stop] for start, stop in pairwise(self.bounds)]
        tallies = [[each] for each in summaries.tally_reaches(partitions, route, 0)]
        inputs = list(map(_packed, _inputs(self.reaches[:, 0] >= 128, tallies)))
        samples = {
            (-1, source): (labels, [zlib.compress(row) for row in rows])
            for source, (labels, rows) in enumerate(self.samples)
        }
        found = np.array(self.bounds), self.forms, self.form_of, inputs, summaries.union(reaches)
        return Sources(*found, self.outlines, samples, is_cast_once=False)


@dataclass(slots=True)
class Survey:
    route: Route
    lone: dict[int, set[int]]  # by source, the nodes of the last level that it reaches alone
    differences: Sources | Differences | None  # None if Dask's steps only put rows end to end

    def in_rows(self, output: int, sources: Callable[[], Numbers]) -> set[int] | None:
        """The places of the output's floats that lie row by row. None leaves that to its pieces.

        `sources` gives those of all its rows, in order.
        """
        return None

    def on_arrival(self, pieces: Pieces, output: int) -> Pieces:
        """An output's only piece has other blocks if Dask joined it to others' rows on the way."""
        filled = [(frame, sources) for frame, sources in pieces if len(frame)]
        if len(filled) != 1 or not len(filled[0][1]):
            return pieces
        frame, sources = filled[0]
        if self.route.node_of(output, self.route.levels - 1) in self.lone.get(int(sources[0]), ()):
            return pieces
        return [(concat([frame, frame.iloc[:0]]).set_axis(frame.index), sources)]


@dataclass(slots=True)
class SurveyOfOrders(Survey):
    """Some floats lie row by row. The surveys that earlier releases stored have no such field."""

    orders: orders.LastStep | orders.Orders

    def in_rows(self, output: int, sources: Callable[[], Numbers]) -> set[int]:
        return self.orders.of(output, sources)


def survey(runs: list[Rows], route: Route, bounds: list[int], *form: Any) -> Survey:
    """Of a shuffle whose notes all go to one task."""
    return combine([summaries.summarise(runs, route, bounds, 0)], route, bounds, *form)


def combine(
    parts: list[NoteSummary],
    route: Route,
    bounds: list[int],
    meta: Any = None,
    with_index: bool = True,
) -> Survey:
    """The tasks that earlier releases stored give no `meta`."""
    has_rows = np.concatenate([part.has_rows for part in parts])
    inputs = _inputs(has_rows, zip(*(part.reaches for part in parts), strict=True))
    found = route, _lone(inputs, route, bounds)
    differences = _differences(parts, inputs, route, bounds, meta, with_index)
    said = [part.orders for part in parts if part.orders is not None]
    last_step = orders.follow(said, route, bounds) if len(said) == len(parts) else None
    if last_step is None:
        return Survey(*found, differences)
    return SurveyOfOrders(*found, differences, last_step)


def _inputs(has_rows: Any, tallies: Iterable[Iterable[Tally]]) -> list[Any]:
    """By level, whether each group of the level before has rows for each node."""
    return [has_rows[:, None], *(total(list(parts)) > 0 for parts in tallies)]


def _packed(inputs: Any) -> Numbers:
    return np.ascontiguousarray(np.packbits(inputs, axis=0).T)


def _lone(inputs: list[Any], route: Route, bounds: list[int]) -> dict[int, set[int]]:
    """A level at a time, keeps the source of each node that has one input, which has one source."""
    sources = np.arange(bounds[-1], dtype=np.int32)[:, None]  # by group and node; or else -1
    for level, has_rows in enumerate(inputs):
        starts = np.arange(0, len(has_rows), route.splits) if level else bounds[:-1]
        earlier = sources[:, np.arange(has_rows.shape[1]) % sources.shape[1]]
        is_lone = np.add.reduceat(has_rows, starts, dtype=np.int32) == 1
        sources = np.where(
            is_lone, np.maximum.reduceat(np.where(has_rows, earlier, -1), starts), -1
        )
    lone: dict[int, set[int]] = {}
    for group, node in np.argwhere(sources >= 0).tolist():
        lone.setdefault(int(sources[group, node]), set()).add(node)
    return lone


def _differences(
    parts: list[NoteSummary],
    inputs: list[Any],
    route: Route,
    bounds: list[int],
    meta: Any,
    with_index: bool,
) -> Sources | None:
    first_like = first_alike([*dict.fromkeys(form for part in parts for form in part.forms)])
    numbers = {form: at for at, form in enumerate(dict.fromkeys(first_like.values()))}
    form_of = np.concatenate(
        [np.array([numbers[first_like[e]] for e in part.forms])[part.form_of] for part in parts]
    ).astype(np.min_scalar_type(len(numbers)))
    forms = list(numbers)
    used = [forms[at] for at in np.union1d(form_of[:1], form_of[inputs[0][:, 0]])]
    is_any_spaced = any(part.is_any_spaced for part in parts)
    types = set[str]().union(*(part.index_types for part in parts))
    is_mixed = (len(types) > 1 or "object" in types) and all(p.samples is not None for p in parts)
    reached = summaries.union(part.reached for part in parts)
    if len(used) == 1 and not (is_any_spaced or is_mixed or _has_leftovers(route, reached)):
        return None
    empties = (empty_frame(each, meta, with_index) for each in used)
    return Sources(
        np.array(bounds),
        forms,
        form_of,
        list(map(_packed, inputs)),
        reached,
        [outline for part in parts for outline in part.outlines] if is_any_spaced else [],
        {at: e for part in parts for at, e in (part.samples or {}).items()} if is_mixed else {},
        len(used) == 1 or (meta is not None and not is_mixed and _is_cast_once(list(empties))),
    )


def _is_cast_once(frames: list[Any]) -> bool:
    """Whether each column has at most two types, whose common one then stays, in any order."""
    first = frames[0]
    for each in frames:
        is_alike = type(each) is pd.DataFrame and each.columns.identical(first.columns)
        if not (is_alike and same_dtype(each.index.dtype, first.index.dtype)):
            return False
    for place, dtypes in enumerate(zip(*(each.dtypes for each in frames), strict=True)):
        others = [at for at, each in enumerate(dtypes) if not same_dtype(each, dtypes[0])]
        if not others:
            continue
        one, other = (frames[at].iloc[:, [place]] for at in (0, others[0]))
        has_categories = any(isinstance(each, pd.CategoricalDtype) for each in dtypes)
        if has_categories or not all(same_dtype(dtypes[at], dtypes[others[0]]) for at in others):
            return False
        common = concat([one, other])
        pairs = [other, one], [one, common], [common, one], [other, common], [common, other]
        if not all(same_dtype(concat(e).dtypes.iloc[0], common.dtypes.iloc[0]) for e in pairs):
            return False
    return True


def _has_leftovers(route: Route, reached: bytes) -> bool:
    """Whether `Following.is_leftover` can be true, which needs an empty output."""
    return route.is_cut_again and route.ignores_index and not route.outputs_of(reached).all()


def first_alike(forms: list[bytes]) -> dict[bytes, bytes]:
    """For each form, the first that is equal. Their pickles vary with their processes' pasts."""
    if len(forms) == 1 or in_former_way.get():
        return {form: form for form in forms}
    firsts: dict[object, bytes] = {}
    return {form: firsts.setdefault(_meaning(form) or form, form) for form in forms}


def _meaning(layout: bytes) -> int:
    form, groups = sharing.read(layout)
    if not form:
        return 0
    empty, levels = pickle.loads(form)
    blocks = [block.mgr_locs.as_array for block in empty._mgr.blocks]
    return meaning_of([empty, levels, blocks, groups], len(form))


def concatenate(frames: list[Any]) -> Any:
    """As Dask's shuffle does: empty frames count only if there is nothing else."""
    return concat([frame for frame in frames if len(frame)] or frames[:1])


def sort_rows(frame: Any, labels: Numbers) -> tuple[Any, Numbers]:
    """As Dask does before it slices a frame into pieces."""
    order = np.argsort(labels, kind="stable")
    return frame.take(order), labels[order]


def concat(frames: list[Any]) -> Any:
    if len(frames) == 1:
        return frames[0]
    from dask.dataframe.dispatch import concat

    return concat(frames, uniform=True)
