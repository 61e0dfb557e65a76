"""Sums up the notes of neighbouring sources, so that no task has to take all of a wide shuffle's.

Dask's steps ask only which groups have rows for a node, and not which sources. So what is left
grows with the partitions, and not with sources times outputs. See journal/wide-surveys.md.
"""

from __future__ import annotations

import io
import pickle
import zlib
from collections.abc import Iterable
from dataclasses import dataclass
from itertools import pairwise
from typing import Any

import numpy as np

from slackwater.exchange import orders
from slackwater.exchange.columns import is_inferred, same_dtype
from slackwater.exchange.notes import Note, Outline, Route
from slackwater.exchange.rows import Numbers, Rows, notes_of
from slackwater.exchange.tallies import Tally

MOST_NOTES = 1_024  # for one task, unless one partition has more sources

# By level and group, a label of each kind that it has, and the reach of each. Sources are level -1.
Samples = dict[tuple[int, int], tuple[Any, list[bytes]]]


@dataclass(slots=True)
class NoteSummary:
    forms: list[bytes]
    form_of: Numbers  # by source
    has_rows: Any  # likewise
    reaches: list[Tally]  # for each level that the notes have, from 1
    reached: bytes  # the reach of all its rows
    outlines: list[Outline | None]  # by source
    is_any_spaced: bool
    index_types: set[str]
    samples: Samples | None  # None if some source has none
    orders: orders.Summary | None  # None if an earlier release's source says nothing of them


def spans(route: Route, bounds: list[int]) -> list[range]:
    """The partitions that each task sums up: whole groups, of the highest level that fits."""
    size, starts = route.splits ** _summed_level(route), [0]
    for start in range(size, route.partitions, size):
        if bounds[min(start + size, route.partitions)] - bounds[starts[-1]] > MOST_NOTES:
            starts.append(start)
    return [range(*ends) for ends in pairwise([*starts, route.partitions])]


def summarise(runs: list[Rows], route: Route, bounds: list[int], first: int) -> NoteSummary:
    """`bounds` has the first source of each partition from number `first`, and of the next."""
    notes: list[Note] = []
    said: list[orders.Order] = []
    for file in map(io.BytesIO, notes_of(runs)):
        notes.append(pickle.load(file))
        if rest := file.read():
            said.append(pickle.loads(rest))
    own = [slice(start - bounds[0], stop - bounds[0]) for start, stop in pairwise(bounds)]
    # Dask drops empty sources, but for the first of all.
    used = [note for source, note in enumerate(notes, bounds[0]) if note.rows or not source]
    forms = {form: at for at, form in enumerate(dict.fromkeys(note.form for note in notes))}
    by_partition = [[note.reach for note in notes[each]] for each in own]
    return NoteSummary(
        list(forms),
        np.array([forms[note.form] for note in notes]),
        np.array([note.rows > 0 for note in notes]),
        tally_reaches(by_partition, route, first),
        union(note.reach for note in notes),
        [note.outline for note in notes],
        any(note.outline and note.outline.spaced is not None for note in used),
        {str(note.samples.dtype) for note in used if note.samples is not None},
        _samples(notes, route, bounds, first),
        orders.summarise([said[e] for e in own], route, first) if len(said) == len(notes) else None,
    )


def tally_reaches(partitions: list[list[bytes]], route: Route, first: int) -> list[Tally]:
    """For each level from 1, which groups of the level before have rows for each node."""
    tallies, joined = [], dict(enumerate(map(union, partitions), first))
    for level in range(1, route.levels):
        groups = range(min(joined), max(joined) + 1)
        rows = ((group, route.nodes(reach, level)) for group, reach in joined.items())
        width = route.splits**level if level < route.stages else route.partitions
        tallies.append(Tally.of(groups, width, rows))
        parents: dict[int, list[bytes]] = {}
        for group, reach in joined.items():
            parents.setdefault(group // route.splits, []).append(reach)
        joined = {group: union(reaches) for group, reaches in parents.items()}
    return tallies


def union(reaches: Iterable[bytes]) -> bytes:
    first, *others = reaches
    if not others:
        return first
    bits = unpacked(first).copy()
    for reach in others:
        bits |= unpacked(reach)
    return zlib.compress(bits.data, 1)


def unpacked(reach: bytes) -> Any:
    return np.frombuffer(zlib.decompress(reach), np.uint8)


def _summed_level(route: Route) -> int:
    return max(level for level in range(route.stages + 1) if route.splits**level <= MOST_NOTES)


def _samples(notes: list[Note], route: Route, bounds: list[int], first: int) -> Samples | None:
    """A group whose indexes have one plain type casts no label, so it counts as one source."""
    if any(note.samples is None for note in notes):
        return None
    samples: Samples = {}
    size = route.splits ** (level := _summed_level(route))
    for group, (start, stop) in enumerate(pairwise([*bounds[:-1:size], bounds[-1]]), first // size):
        own = notes[start - bounds[0] : stop - bounds[0]]
        dtype = own[0].samples.dtype
        if is_inferred(own[0].samples) or not all(same_dtype(e.samples.dtype, dtype) for e in own):
            for source, note in enumerate(own, start):
                samples[-1, source] = note.samples, note.sample_reaches or [note.reach]
            continue
        labels, reaches = own[0].samples[:0], dict[bool, list[bytes]]()
        for note in own:
            for at, is_missing in enumerate(note.samples.isna().tolist()):
                if is_missing not in reaches:
                    labels = labels.append(note.samples[at : at + 1])
                reaches.setdefault(is_missing, []).append(note.sample_reaches[at])
        samples[level, group] = labels, [*map(union, reaches.values())] or [own[0].reach]
    return samples
