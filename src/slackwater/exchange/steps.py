"""The functions that an exchange's tasks call. Stored tasks name them, so they must not move.

With two hops, output j travels first to team j % teams, and is section j // teams there.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np

from slackwater.exchange import blocks
from slackwater.exchange.pieces import from_sections, pieces_of, to_block
from slackwater.exchange.rows import NOTES, ORIGIN, Fixed, MixedOrigins, Origins, Rows, chunks
from slackwater.serialization import FOLLOWS_FROM_INPUTS, Packed

Divider = Callable[[int, int, int], Packed]  # in place of rows that are too large for memory


def divide(rows: Rows | Divider, source: int, count: int, teams: int = 0) -> Packed:
    """Makes one source's block: for `count` outputs, or for the teams that they belong to."""
    if not isinstance(rows, Rows):
        return rows(source, count, teams)
    labels, rows.source = rows.labels, source
    if rows.count and not 0 <= labels.min() <= labels.max() < count:
        raise ValueError(f"a row is meant for an output that is not one of the {count}")
    runs = [rows]
    if rows.note:
        runs.append(note := chunks([count - 1 - rows.note_place], [rows.note]))
        note.source, note.layout = NOTES + source, b"note"
    sections = [run.labels for run in runs]
    for at, run in enumerate(runs if teams else ()):
        within, sections[at] = np.divmod(run.labels.astype(np.uint32), np.uint32(teams))
        run.columns.append(Fixed(within.astype(np.min_scalar_type(-(-count // teams)))))
    return _block(runs, sections, teams or count, rows.meaning)


def regroup(
    sections: Any, count: int, may_mix: Callable[[list[bytes]], bool] | None = None
) -> Packed:
    """Makes a block for a team's `count` outputs, from its section of some sources' blocks.

    `may_mix` says of the sources' layouts whether each may make just one piece.
    """
    pieces = pieces_of(sections)
    is_mixed = may_mix is not None and may_mix(pieces.layouts())
    runs, kind = (pieces.runs_by_layout(), MixedOrigins) if is_mixed else (pieces.runs(), Origins)
    labels = [run.columns.pop() for run in runs]
    for run in runs:
        offsets = (run.pieces[0] - run.source).astype(ORIGIN)
        run.columns.append(kind(np.repeat(offsets, run.pieces[1])))
    sections = [each.values for each in labels if isinstance(each, Fixed)]
    return _block(runs, sections, count, FOLLOWS_FROM_INPUTS)


def join(function: Callable[..., Any], sections: Any, *arguments: Any, **keywords: Any) -> Any:
    """Concatenates one output's pieces. This is not a relational join."""
    return function(from_sections(sections), *arguments, **keywords)


def meet(count: int, *cut: Rows, **notes: object) -> list[bytes]:
    """What an exchange task stands for, when one of Dask's own schedulers runs the graph."""
    return [divide(rows, source, count).tobytes() for source, rows in enumerate(cut)]


def section(met: list[bytes], number: int) -> bytes:
    """What one result of an exchange task stands for, likewise."""
    return b"".join(block[slice(*blocks.find(block, number)[:2])] for block in met)


def _block(runs: list[Rows], sections: list[Any], count: int, meaning: int) -> Packed:
    block = to_block(runs, sections, count)
    packed = Packed([block.data], len(block))
    packed.meaning = meaning
    return packed
