"""Dataframes as rows, and back: the same outputs as Dask's "tasks" shuffle gives.

A source travels as flat columns only if that is known to change nothing. Any other is split as Dask
splits it, and its pieces are pickled. Pieces that are not all of one flat form are joined by Dask's
own `concat`. Where one exchange stands for several of Dask's steps, `surveys` does the rest.
"""

from __future__ import annotations

import pickle
from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import columns, notes, orders, sharing, surveys
from slackwater.exchange.chunks import TAKE_KEEPS_CHUNKS, is_arrows_float, rechunk
from slackwater.exchange.dictionaries import Dictionaries, add_codes, without_categories
from slackwater.exchange.encodings import encoded
from slackwater.exchange.following import Following
from slackwater.exchange.pieces import pieces_of
from slackwater.exchange.rows import Numbers, Rows, chunks, chunks_of, pickled
from slackwater.serialization import deserialize, in_former_way, meaning_of, serialize

KEPT, DROPPED = -1, 0  # what becomes of the index
PICKLED = b"pickled"  # as a layout
_CELL_BYTES = 64  # about the most that a usual one takes


def cut(
    frame: Any,
    by: str,
    meta: Any,
    index: int,
    piece: int = 0,
    only: list[int] | None = None,
    blanks: int = 0,
    route: notes.Route | None = None,
    note_place: int = 0,
) -> Rows:
    """The column `by` has each row's output. It is not sent, since the join can tell it.

    `index` is KEPT, DROPPED, or a number of pieces. This source is then part of `piece`, and the
    rows of each piece of an output are numbered from 0. Only rows for the outputs `only` are sent.
    The first `blanks` outputs get a piece even if it is empty. With a `route`, a note is added.
    """
    frame, meta = _with_pieces(frame, index, piece), _with_pieces(meta, index, 0)
    # NumPy asks a series for attributes, which has pandas hash all of an index of text.
    labels, with_index = np.asarray(frame[by].values), index != DROPPED
    is_flat = columns.is_flat(frame, with_index)
    layout = _layout(frame, meta, with_index) if is_flat or route else b""
    if not is_flat or (index == KEPT and route is None and _stays_spaced(frame.index, labels)):
        sent = frame if with_index else frame.reset_index(drop=True)
        if route is not None:  # the survey decides whether it stays evenly spaced
            sent = sent.set_axis(notes.unspaced(sent.index))
        rows = _pickled(sent, labels, only, blanks)
    else:
        sent = frame if only is None else frame[np.isin(labels, only)]
        rows = Rows(len(sent), columns.flatten(sent, by, with_index), np.asarray(sent[by].values))
        rows.layout = _with_order(layout, frame, labels)
    if route is not None:
        rows.note, rows.note_place = note_of(frame, by, index, route, layout), note_place
    return _with_meaning(rows, frame)


def layout_of(frame: Any, meta: Any, index: int) -> bytes:
    """Of a flat source that has this one's form and blocks, and no floats row by row."""
    return _layout(_with_pieces(frame, index, 0), _with_pieces(meta, index, 0), index != DROPPED)


def note_of(frame: Any, by: str, index: int, route: notes.Route, layout: bytes) -> bytes:
    labels = np.asarray(frame[by].values)
    note = notes.write(route, layout, labels, frame.index if index == KEPT else None)
    if in_former_way.get():
        return note
    return note + pickle.dumps(orders.of_source(route, frame, labels), 5)


def cut_by_digit(
    frame: Any, by: str, meta: Any, index: int, piece: int, modulus: int, step: int, base: int
) -> Rows:
    """For one stage of several. The column `by` is sent."""
    frame, meta = _with_pieces(frame, index, piece), _with_pieces(meta, index, 0)
    labels = np.asarray(frame[by].values, np.intp) % modulus // step % base
    if not columns.is_flat(frame, True) or _stays_spaced(frame.index, labels):
        return _with_meaning(_pickled(frame, labels, None, 0 if piece else base), frame)
    layout = _with_order(_layout(frame, meta, True), frame, labels)
    rows = Rows(len(frame), columns.flatten(frame, None, True), labels, layout)
    return _with_meaning(rows, frame)


def cut_encoded(*arguments: Any) -> Rows:
    """The tasks that releases stored name `cut`, since their blocks must keep their bytes."""
    return _encoded(cut(*arguments))


def cut_encoded_by_digit(*arguments: Any) -> Rows:
    return _encoded(cut_by_digit(*arguments))


def cut_with_codes(
    cutter: Callable[..., Rows], places: tuple[int, ...], frame: Any, by: str, meta: Any, *more: Any
) -> Rows:
    """For a frame whose categories in those places are unknown: see `dictionaries`."""
    blanked, arrays = without_categories(frame, meta, places)
    if not arrays or (rows := cutter(blanked, by, meta, *more)).layout == PICKLED:
        return cutter(frame, by, meta, *more)
    sent = slice(None) if rows.count == len(frame) else np.isin(frame[by].values, rows.labels)
    _, piece, *_ = more
    add_codes(rows, arrays, sent, is_first=not piece)
    return _with_meaning(rows, frame)


def may_mix(layouts: list[bytes]) -> bool:
    """Whether sources differ in form. Their outputs then sort their rows, and can't be sliced."""
    if PICKLED in layouts:
        return False
    forms = dict.fromkeys(map(sharing.without_in_rows, layouts))
    return len(set(surveys.first_alike(list(forms)).values())) > 1


def output_of(
    section: Any,
    by: str | None,
    meta: Any,
    index: int,
    output: int,
    survey: surveys.Survey | None,
    dictionaries: Dictionaries | None = None,
    firsts: tuple[int, ...] = (),
) -> Any:
    """`firsts` has the first source of each of Dask's pieces, if it has floats of Arrow's."""
    pieces = pieces_of(section)
    is_sorted_later = survey is not None and survey.differences is not None
    runs = pieces.runs_by_layout() if is_sorted_later else pieces.runs()
    route = survey and survey.route
    is_taken = route and route.is_cut_again and not (TAKE_KEEPS_CHUNKS and route.is_alone(output))
    is_in_pieces = firsts and not is_taken
    seams = np.unique(sources_of(runs).searchsorted(firsts)).tolist() if is_in_pieces else []
    whole = join(runs, by, meta, index, output, survey, dictionaries=dictionaries)
    return rechunk(whole, seams, is_arrows_float) if firsts else whole


def sources_of(runs: list[Rows]) -> Numbers:
    """Each row's, sorted."""
    return np.sort(_unsorted_sources(runs))


def join(
    runs: list[Rows],
    by: str | None,
    meta: Any,
    index: int,
    output: int,
    survey: surveys.Survey | None = None,
    is_slice: bool = False,
    in_rows: set[int] | None = None,
    dictionaries: Dictionaries | None = None,
) -> Any:
    """The runs are an output's, or if it `is_slice`, some of its several pieces'.

    A slice is given `in_rows`, if the survey has them for the whole.
    """
    meta, with_index = _with_pieces(meta, index, 0), index != DROPPED
    is_followed = survey is not None and survey.differences is not None
    is_mixed = any(run.is_mixed for run in runs)
    if in_rows is None and survey is not None:
        in_rows = survey.in_rows(output, partial(sources_of, runs))
    in_rows = _in_rows(runs, is_slice) if in_rows is None else in_rows

    def opened(run: Rows) -> Iterator[tuple[Any, Numbers]]:
        """Frames, each with its rows' sources unless it is joined from several and not followed."""
        if run.layout != PICKLED:
            is_joined = is_slice or _has_several_sources(run)
            sources = run.sources() if is_followed or not is_joined else np.zeros(0, np.intp)
            own = sharing.in_rows_of(run.layout) if in_rows is None or run.count == 1 else in_rows
            rebuild = partial(columns.rebuild, run, by, meta, with_index, output, is_joined, own)
            for frame in dictionaries.rebuild(run, rebuild) if dictionaries else [rebuild()]:
                yield frame, sources
            return
        for chunk, source in zip(chunks_of([run]), run.sources(), strict=True):
            frame = deserialize(chunk, copy=True)
            yield frame, np.full(len(frame), source)

    pieces = [piece for run in runs for piece in opened(run)]
    if survey is not None:
        pieces = survey.on_arrival(pieces, output)
    if survey is None or not is_followed:
        whole = surveys.concatenate([frame for frame, _ in pieces] or [meta])
        if is_mixed:  # as forms that were made again may now look alike
            whole = whole.take(np.argsort(_unsorted_sources(runs), kind="stable"))
    else:
        empty = partial(columns.empty_frame, meta=meta, with_index=with_index)
        following = Following(survey, pieces, output, empty)
        whole = following.frame()
        if following.is_leftover():
            return whole.set_axis(pd.Index([], np.int64))
    if in_rows is not None and len(whole) > 1:
        whole = sharing.laid(whole, in_rows)
    if index != KEPT:
        whole.index = pd.RangeIndex(len(whole)) if index == DROPPED else _numbered(whole.index)
    return whole


def even_edges(rows: int, count: int) -> Numbers:
    return np.linspace(0, rows, count + 1).astype(int)


def cut_evenly(frame: Any, count: int) -> Rows:
    ends = pairwise(even_edges(len(frame), count))
    return pickled(range(count), (frame.iloc[start:end] for start, end in ends))


def open_piece(runs: list[Rows]) -> Any:
    return deserialize(next(chunks_of(runs)), copy=True)


def _encoded(rows: Rows) -> Rows:
    rows.columns = list(map(encoded, rows.columns))
    return rows


def _unsorted_sources(runs: list[Rows]) -> Numbers:
    sources: list[Numbers] = [np.zeros(0, np.intp)]
    for run in runs:
        rows = [len(deserialize(each)) for each in chunks_of([run])] if run.layout == PICKLED else 1
        sources.append(run.sources().repeat(rows))
    return np.concatenate(sources)


def _with_meaning(rows: Rows, frame: Any) -> Rows:
    """Layouts, notes and objects are pickles, and a column may have bytes that were never set."""
    rows.meaning = meaning_of(frame, _CELL_BYTES * (frame.size + len(frame)), _has_sets(frame))
    return rows


def _has_sets(frame: Any) -> bool:
    """Whether its first row has a set, whose order may be by address."""
    objects = (each.values for each in frame._mgr.blocks if each.dtype == object)
    return any(isinstance(cell, set | frozenset) for each in objects for cell in each[:, :1].flat)


def _layout(frame: Any, meta: Any, with_index: bool) -> bytes:
    return sharing.with_groups(columns.layout_of(frame, meta, with_index), sharing.groups_of(frame))


def _with_order(layout: bytes, frame: Any, labels: Numbers) -> bytes:
    """Notes leave this out, since sources that differ only in it are still put end to end."""
    if in_former_way.get() or not (len(frame) == 1 or sharing.by_rows(frame)):
        return layout
    if len(frame) > 1 and (labels[1:] >= labels[:-1]).all():  # pandas has no rows to move
        return sharing.with_in_rows(layout, sharing.by_rows(frame))
    return sharing.with_in_rows(layout, sharing.by_rows_once_taken(frame))


def _in_rows(runs: list[Rows], is_slice: bool) -> set[int] | None:
    """The floats that are to lie row by row, after one step. None: as each piece does.

    NumPy joins pieces in that way if all of those with several rows lie so, and there is one.
    """
    flat = [run for run in runs if run.layout != PICKLED]
    is_mixed = len(flat) < len(runs) and any(run.count > 1 for run in flat)
    if not is_mixed and not any(sharing.in_rows_of(run.layout) for run in flat):
        return None
    says = [sharing.in_rows_of(run.layout) for run in flat if not np.diff(run.sources()).all()]
    if not all(says):
        return set()
    rows = sum(run.count for run in flat)
    for frame in map(deserialize, chunks_of(run for run in runs if run.layout == PICKLED)):
        says += [sharing.by_rows(frame)] * (len(frame) > 1)
        rows += len(frame)
    if says:
        return set.intersection(*says)
    return set() if rows > 1 and not is_slice else None


def _has_several_sources(run: Rows) -> bool:
    """A regrouped piece can have the rows of several, and a large source has several pieces."""
    sources, counts = run.pieces
    return bool(run.count and (np.ptp(sources[counts > 0]) or np.ptp(run.sources())))


def _with_pieces(frame: Any, index: int, piece: int) -> Any:
    """Where rows will be numbered by piece, their piece travels as their index."""
    if index in (KEPT, DROPPED):
        return frame
    return frame.set_axis(pd.Index(np.full(len(frame), piece, np.min_scalar_type(index))))


def _numbered(pieces: Any) -> Any:
    starts = np.flatnonzero(np.diff(np.asarray(pieces), prepend=np.array([-1])))
    if len(starts) <= 1:
        return pd.RangeIndex(len(pieces))
    lengths = np.diff(starts, append=len(pieces))
    return pd.Index(np.arange(len(pieces)) - np.repeat(starts, lengths))


def _stays_spaced(index: Any, labels: Any) -> bool:
    """A range stays one, and times keep their `freq`, if sorting keeps or reverses their order."""
    if not notes.is_spaced(index):
        return False
    return bool((labels[1:] >= labels[:-1]).all() or (labels[1:] < labels[:-1]).all())


def _pickled(frame: Any, labels: Any, only: list[int] | None, blanks: int) -> Rows:
    taken, labels = surveys.sort_rows(frame, labels)
    outputs = np.union1d(labels, np.arange(blanks)).astype(np.intp)
    outputs = outputs if only is None else np.intersect1d(outputs, only)
    ends = zip(labels.searchsorted(outputs), labels.searchsorted(outputs, "right"), strict=True)
    pieces = (serialize(taken.iloc[start:end], dense=True).tobytes() for start, end in ends)
    rows = chunks(outputs, pieces)
    rows.layout = PICKLED
    return rows
