"""Gives an output what Dask's concatenations would make of sources that differ.

Usually a column has at most two types, and one concatenation does. Otherwise the output repeats
all of Dask's on its own rows, with stand-ins for the rest. See `notes` for nodes and groups.
"""

from __future__ import annotations

from collections.abc import Callable
from functools import cache, cached_property
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange.notes import is_spaced, unspaced
from slackwater.exchange.rows import Numbers
from slackwater.exchange.summaries import unpacked
from slackwater.exchange.surveys import (
    Differences,
    Pieces,
    Survey,
    concat,
    concatenate,
    sort_rows,
)


class Following:
    """The nodes that lead to one output. A source is a node of level -1."""

    def __init__(self, survey: Survey, pieces: Pieces, output: int, empty: Callable[[bytes], Any]):
        """Each piece is in the order of its sources. `empty` makes an empty frame of a form."""
        found, route = survey.differences, survey.route
        assert found is not None
        self._found = found = found.as_sources(route) if isinstance(found, Differences) else found
        self._route, self._output, self._empty = route, output, cache(empty)
        self._pieces = [(frame, sources) for frame, sources in pieces if len(frame)]
        sources = np.concatenate([np.zeros(0, np.intp), *(each for _, each in self._pieces)])
        is_sorted = all(one[-1] <= other[0] for (_, one), (_, other) in pairwise(self._pieces))
        self._order = None if is_sorted else np.argsort(sources, kind="stable")
        self._sources = sources if self._order is None else sources[self._order]
        # By level, whether each group of the level before has rows in the output's node.
        self._has_rows: list[Any] = []
        for level in range(route.stages + 1):
            firsts = found.bounds[: -1 : route.splits ** (level - 1)] if level else found.form_of
            if level < route.levels:
                bits = found.inputs[level][route.node_of(output, level)]
                self._has_rows.append(np.unpackbits(bits, count=len(firsts)) > 0)
            else:
                ends = np.append(self._sources.searchsorted(firsts), len(sources))
                self._has_rows.append(np.diff(ends) > 0)

    def frame(self) -> Any:
        top = self._route.stages
        whole = self._at_once() if self._found.is_cast_once else self._rows(top, 0)
        whole = whole.copy(deep=False)
        index = unspaced(self._labels(top, 0).index if self._found.samples else whole.index)
        whole.index = self._spaced(index) if self._found.outlines else index
        return whole

    def is_leftover(self) -> bool:
        """Whether the output is the empty slice that Dask keeps of a node with several pieces.

        Dask gives that to outputs past the node's last row, and does not number its rows afresh.
        """
        route = self._route
        if not (route.is_cut_again and route.ignores_index):
            return False
        later = route.outputs_of(self._found.reached)[self._output :: route.partitions]
        return not later.any() and len(self._inputs(route.stages, 0)) > 1

    def _at_once(self) -> Any:
        """The output's rows, with the types of all that they meet on the way."""
        empties = [self._empty(self._found.forms[each]) for each in self._forms_met()]
        frames = [frame for frame, _ in self._pieces]
        whole = concat(frames + empties) if len(empties) > 1 else concatenate(empties + frames)
        return whole if self._order is None else whole.take(self._order)

    def _forms_met(self) -> Numbers:
        """Of the sources that `_inputs` leads to."""
        bounds, splits, is_met = self._found.bounds, self._route.splits, np.ones(1, bool)
        for level, has_rows in reversed(list(enumerate(self._has_rows))):
            starts = np.arange(0, len(has_rows), splits) if level else bounds[:-1]
            is_input = has_rows.copy()
            is_input[starts] |= ~np.logical_or.reduceat(has_rows, starts)
            is_met = is_input & is_met.repeat(np.diff(starts, append=len(has_rows)))
        return np.flatnonzero(np.bincount(self._found.form_of[is_met]))

    @cached_property
    def _sorted_pieces(self) -> tuple[Pieces, Numbers]:
        """Cut up so that their rows are in order end to end, and each one's first source."""
        pieces = self._pieces
        if self._order is not None:
            starts = np.cumsum([0, *(len(frame) for frame, _ in pieces)])
            owners, pieces = starts.searchsorted(self._order, "right") - 1, []
            for start, stop in pairwise(np.flatnonzero(np.diff(owners, prepend=-1, append=-1))):
                (frame, sources), first = self._pieces[owners[start]], self._order[start]
                rows = slice(first := first - starts[owners[start]], first + stop - start)
                pieces.append((frame.iloc[rows], sources[rows]))
        return pieces, np.array([sources[0] for _, sources in pieces], np.intp)

    def _rows(self, level: int, group: int) -> Any:
        """The output's rows in a node, with the node's types. Empty frames stand in for others."""
        start, stop = self._span(level, group)
        forms = self._found.form_of[start:stop]
        if (forms != forms[0]).any():
            return concat([self._rows(level - 1, each) for each in self._inputs(level, group)])
        pieces, firsts = self._sorted_pieces
        first, last = firsts.searchsorted([start, stop])
        frames = [
            frame.iloc[slice(*sources.searchsorted([start, stop]))]
            for frame, sources in pieces[max(first - 1, 0) : last]
        ]
        return concatenate([self._empty(self._found.forms[forms[0]]), *frames])

    def _labels(self, level: int, group: int) -> Any:
        """The index of what a node passes on, whose type pandas may infer from its values.

        Samples stand in for other outputs' rows. Each row has the number of levels that it passes.
        """
        if (sampled := self._found.samples.get((level, group))) is None:
            node = concat([self._labels(level - 1, each) for each in self._inputs(level, group)])
        else:
            own, (samples, reaches) = self._rows(level, group).index, sampled
            rows, levels = np.stack(list(map(unpacked, reaches))), self._route.bits(self._output)
            passed = np.sum([_any(rows, bits) for bits in levels], axis=0)[: len(samples)]
            values = pd.concat([pd.Series(each.array, dtype=own.dtype) for each in (own, samples)])
            index = pd.Index(values, dtype=own.dtype, tupleize_cols=False).rename(own.name)
            node = pd.DataFrame({"passed": np.append(np.full(len(own), np.inf), passed)}, index)
        return node[node["passed"].to_numpy() > level + 1]

    def _spaced(self, index: Any) -> Any:
        """The output's index as a range, or with a `freq`, if Dask would have left it so."""
        top, kind = self._route.stages, index.dtype.kind
        if kind not in "iMm" or (kind == "i" and len(set(np.diff(index[:16]))) > 1):
            return index
        if self._route.is_cut_again:
            if (made := self._node(top, 0)) is None:
                return index
            is_cut = (made["to"] >= self._output).any()
            made = _piece(made, made["to"].to_numpy(), self._output) if is_cut else made.iloc[:0]
        else:
            pieces = []
            for group in self._inputs(top, 0):
                piece = self._passed_on(top, group)
                rows = slice(*self._sources.searchsorted(self._span(top - 1, group)))
                pieces.append(pd.DataFrame(index=index[rows] if piece is None else piece.index))
            made = concat(pieces)
        is_better = is_spaced(made.index) and made.index.dtype == index.dtype
        return made.index.rename(index.name) if is_better else index

    def _node(self, level: int, group: int) -> Any:
        """A node's outline. None if one of its sources has none."""
        if level < 0:
            outline = self._found.outlines[group]
            return outline and outline.frame()
        pieces = []
        for each in self._inputs(level, group):
            if (piece := self._passed_on(level, each)) is None:
                return None
            pieces.append(piece)
        return concat(pieces)

    def _passed_on(self, level: int, group: int) -> Any:
        """The outline of the piece that a node of `level` takes from its input `group`."""
        node, route = self._node(level - 1, group), self._route
        if node is None or level == 0:
            return node
        labels, output = node["to"].to_numpy(), self._output
        if route.stages > 1:
            step = route.splits ** (level - 1)
            labels = labels % route.partitions // step % route.splits
            output = output % route.partitions // step % route.splits
        return _piece(node, labels, output)

    def _span(self, level: int, group: int) -> tuple[int, int]:
        """The sources that lead to a node."""
        if level < 0:
            return group, group + 1
        width, bounds = self._route.splits**level, self._found.bounds
        return bounds[group * width], bounds[min((group + 1) * width, self._route.partitions)]

    def _inputs(self, level: int, group: int) -> list[int]:
        """The groups of the level before that give a node rows; the first, if none does."""
        splits = self._route.splits
        start, stop = (group * splits, (group + 1) * splits) if level else self._span(0, group)
        return (start + np.flatnonzero(self._has_rows[level][start:stop])).tolist() or [int(start)]


def _any(rows: Numbers, bits: Numbers) -> Any:
    """Whether each row has any of these bits set."""
    return (rows[:, bits // 8] & (128 >> bits % 8)).any(axis=1)


def _piece(frame: Any, labels: Numbers, label: int) -> Any:
    taken, labels = sort_rows(frame, labels)
    return taken.iloc[slice(*labels.searchsorted([label, label + 1]))]
