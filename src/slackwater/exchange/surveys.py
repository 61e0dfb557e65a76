"""Gives an output of one exchange the types that several of Dask's steps would have given it.

Each of Dask's concatenations also has rows for other outputs, which can change its types, its
blocks and its kind of index. So one task makes a `Survey` of the sources' notes. Nearly always the
sources are alike, and all that matters is whether an output's rows were ever concatenated.
Otherwise each output repeats Dask's concatenations on its own rows, with stand-ins for the rest.

A node's *group* numbers it among those of its level that lead to one output.
"""

from __future__ import annotations

import io
import pickle
import zlib
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import cache
from itertools import pairwise, starmap
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import orders, sharing
from slackwater.exchange.notes import Note, Outline, Route, is_spaced, unspaced
from slackwater.exchange.rows import Numbers, Rows, notes_of
from slackwater.serialization import in_former_way, meaning_of

Pieces = list[tuple[Any, Numbers]]  # an output's frames, with their rows' sources


@dataclass(slots=True)
class Differences:
    """Among the sources."""

    bounds: list[int]  # each partition's first source
    forms: list[bytes]
    form_of: Numbers  # by source
    reaches: Numbers  # a row of bits for each source
    outlines: list[Outline | None]  # by source; none unless some index is evenly spaced
    samples: list[tuple[Any, Numbers]]  # by source; none if all indexes have one plain type


@dataclass(slots=True)
class Survey:
    route: Route
    lone: dict[int, set[int]]  # by source, the nodes of the last level that it reaches alone
    differences: Differences | None  # None if Dask's steps only put rows end to end

    def in_rows(self, output: int) -> set[int] | None:
        """The places of the output's floats that lie row by row. None leaves that to its pieces."""
        return None

    def on_arrival(self, pieces: Pieces, output: int) -> Pieces:
        """An output's only piece has other blocks if Dask joined it to others' rows on the way."""
        filled = [(frame, sources) for frame, sources in pieces if len(frame)]
        if len(filled) != 1 or not len(filled[0][1]):
            return pieces
        frame, sources = filled[0]
        node = output % self.route.partitions % self.route.splits ** (self.route.levels - 1)
        if node in self.lone.get(int(sources[0]), ()):
            return pieces
        return [(_concat([frame, frame.iloc[:0]]).set_axis(frame.index), sources)]


@dataclass(slots=True)
class SurveyOfOrders(Survey):
    """Some floats lie row by row. The surveys that earlier releases stored have no such field."""

    orders: orders.Orders

    def in_rows(self, output: int) -> set[int]:
        return self.orders.of(output)


def survey(runs: list[Rows], route: Route, bounds: list[int]) -> Survey:
    notes: list[Note] = []
    said: list[orders.Order] = []
    for file in map(io.BytesIO, notes_of(runs)):
        notes.append(pickle.load(file))
        if rest := file.read():
            said.append(pickle.loads(rest))
    found = route, _lone(notes, route, bounds), _differences(notes, route, bounds)
    followed = orders.follow(said, route, bounds) if len(said) == len(notes) else None
    return Survey(*found) if followed is None else SurveyOfOrders(*found, followed)


def _lone(notes: list[Note], route: Route, bounds: list[int]) -> dict[int, set[int]]:
    """A level at a time, keeps each source's nodes that have no other's rows and follow its own."""
    lone = {source: {0} for source in range(len(notes))}
    for level in range(route.levels):
        width, earlier, lone = route.splits**level, lone, {}
        before = route.splits ** max(level - 1, 0)
        for sources in starmap(range, pairwise([*bounds[:-1:width], bounds[-1]])):
            if not (candidates := [each for each in sources if each in earlier]):
                continue
            has_one = sum(route.nodes(notes[each].reach, level) for each in sources) == 1
            for source in candidates if np.any(has_one) else ():
                nodes = np.flatnonzero(has_one & route.nodes(notes[source].reach, level)).tolist()
                if kept := {node for node in nodes if node % before in earlier[source]}:
                    lone[source] = kept
    return lone


def _differences(notes: list[Note], route: Route, bounds: list[int]) -> Differences | None:
    used = [notes[0], *(note for note in notes if note.rows)]  # Dask drops other empty sources
    is_any_spaced = any(note.outline and note.outline.spaced is not None for note in used)
    types = {str(note.samples.dtype) for note in used if note.samples is not None}
    is_mixed = (len(types) > 1 or "object" in types) and all(n.samples is not None for n in notes)
    first_like = _first_alike([*dict.fromkeys(note.form for note in notes)])
    forms = {first_like[note.form] for note in used}
    if len(forms) == 1 and not (is_any_spaced or is_mixed or _has_leftovers(route, notes)):
        return None
    numbers = {form: at for at, form in enumerate(dict.fromkeys(first_like.values()))}
    return Differences(
        bounds,
        list(numbers),
        np.array([numbers[first_like[note.form]] for note in notes]),
        _bits(note.reach for note in notes),
        [note.outline for note in notes if is_any_spaced],
        [(note.samples, _bits(note.sample_reaches or [note.reach])) for note in notes if is_mixed],
    )


def _first_alike(forms: list[bytes]) -> dict[bytes, bytes]:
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
    return _concat([frame for frame in frames if len(frame)] or frames[:1])


def sort_rows(frame: Any, labels: Numbers) -> tuple[Any, Numbers]:
    """As Dask does before it slices a frame into pieces."""
    order = np.argsort(labels, kind="stable")
    return frame.take(order), labels[order]


class Replay:
    """The nodes that lead to one output. A source is a node of level -1."""

    def __init__(self, survey: Survey, pieces: Pieces, output: int, empty: Callable[[bytes], Any]):
        """`empty` makes an empty frame of a form."""
        assert survey.differences is not None
        self._found, self._route, self._output = survey.differences, survey.route, output
        self._empty = cache(empty)
        self._pieces = [(frame, sources) for frame, sources in pieces if len(frame)]
        self._firsts = np.array([sources[0] for _, sources in self._pieces], np.intp)
        self._sources = np.concatenate([self._firsts[:0], *(each for _, each in self._pieces)])
        self._bits = self._route.bits(output)
        # By level, whether each source has rows in its node. The last is for the output itself.
        self._reaches = [_any(self._found.reaches, bits) for bits in self._bits]
        self._reaches.append(np.bincount(self._sources, minlength=len(self._found.form_of)) > 0)

    def frame(self) -> Any:
        top = self._route.stages
        whole = self._rows(top, 0).copy(deep=False)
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
        later = self._bits[-1][self._output // route.partitions :]
        return not _any(self._found.reaches, later).any() and len(self._inputs(route.stages, 0)) > 1

    def _rows(self, level: int, group: int) -> Any:
        """The output's rows in a node, with the node's types. Empty frames stand in for others."""
        start, stop = self._span(level, group)
        forms = self._found.form_of[start:stop]
        if (forms != forms[0]).any():
            return _concat([self._rows(level - 1, each) for each in self._inputs(level, group)])
        first, last = self._firsts.searchsorted([start, stop])
        frames = [
            frame.iloc[slice(*sources.searchsorted([start, stop]))]
            for frame, sources in self._pieces[max(first - 1, 0) : last]
        ]
        return concatenate([self._empty(self._found.forms[forms[0]]), *frames])

    def _labels(self, level: int, group: int) -> Any:
        """The index of what a node passes on, whose type pandas may infer from its values.

        Samples stand in for other outputs' rows. Each row has the number of levels that it passes.
        """
        if level >= 0:
            node = _concat([self._labels(level - 1, each) for each in self._inputs(level, group)])
        else:
            own, (samples, reaches) = self._rows(level, group).index, self._found.samples[group]
            passed = np.sum([_any(reaches, bits) for bits in self._bits], axis=0)[: len(samples)]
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
            made = _concat(pieces)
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
        return _concat(pieces)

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
        start, stop = self._span(level, group)
        groups = start + np.flatnonzero(self._reaches[level][start:stop])
        groups = groups if len(groups) else np.array([start])
        if level > 0:
            partitions = np.searchsorted(self._found.bounds, groups, "right") - 1
            groups = np.unique(partitions // self._route.splits ** (level - 1))
        return [int(each) for each in groups]


def _has_leftovers(route: Route, notes: list[Note]) -> bool:
    """Whether `Replay.is_leftover` can be true, which needs an empty output."""
    if not (route.is_cut_again and route.ignores_index):
        return False
    reached = np.zeros(1, np.uint8)
    for note in notes:
        reached = reached | _bits([note.reach])[0]
    return not np.unpackbits(reached)[route.bits(0)[-1][0] :][: route.outputs].all()


def _bits(reaches: Iterable[bytes]) -> Numbers:
    return np.stack([np.frombuffer(zlib.decompress(each), np.uint8) for each in reaches])


def _any(rows: Numbers, bits: Numbers) -> Any:
    """Whether each row has any of these bits set."""
    return (rows[:, bits // 8] & (128 >> bits % 8)).any(axis=1)


def _piece(frame: Any, labels: Numbers, label: int) -> Any:
    taken, labels = sort_rows(frame, labels)
    return taken.iloc[slice(*labels.searchsorted([label, label + 1]))]


def _concat(frames: list[Any]) -> Any:
    if len(frames) == 1:
        return frames[0]
    from dask.dataframe.dispatch import concat

    return concat(frames, uniform=True)
