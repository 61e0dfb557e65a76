"""The functions that an exchange's tasks call.

With two hops, output j travels first to team j % teams, and is section j // teams there.
"""

from __future__ import annotations

from array import array
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from xxhash import xxh3_64

from slackwater.config.limits import INLINE_BYTES
from slackwater.exchange import blocks
from slackwater.exchange.blocks import FRAME, HEAD, MARK, Bytes
from slackwater.former.exchange.rows import Fixed, Rows, from_pieces, to_pieces
from slackwater.serialization import Packed


def divide(rows: Rows, source: int, count: int, teams: int = 0) -> Packed:
    """Makes one source's block: for `count` outputs, or for the teams that they belong to."""
    labels, rows.source = rows.labels, source
    if rows.count and not 0 <= labels.min() <= labels.max() < count:
        raise ValueError(f"a row is meant for an output that is not one of the {count}")
    if teams:
        within, labels = np.divmod(labels.astype(np.uint32), np.uint32(teams))
        rows.columns.append(Fixed(within.astype(np.min_scalar_type(-(-count // teams)))))
    return _block([rows], [labels], teams or count)


def regroup(sections: Any, count: int) -> Packed:
    """Makes a block for a team's `count` outputs, from its section of some sources' blocks."""
    runs = _read(sections)
    labels = [run.columns.pop() for run in runs]
    return _block(runs, [each.values for each in labels if isinstance(each, Fixed)], count)


def join(function: Callable[..., Any], sections: Any, *arguments: Any) -> Any:
    """Concatenates one output's pieces. This is not a relational join."""
    return function(_read(sections), *arguments)


def _read(sections: Any) -> list[Rows]:
    return from_pieces(view for view, _ in blocks.contents(memoryview(sections)))


def _block(runs: list[Rows], labels: list[Any], count: int) -> Packed:
    sections: list[list[blocks.Bytes]] = [[] for _ in range(count)]
    for run, each in zip(runs, labels, strict=True):
        # The first source's empty pieces are sent, so that an empty output has its dtypes.
        pieces = to_pieces(run, each, count, empty_too=run.source == 0)
        for parts, piece in zip(sections, pieces, strict=True):
            parts += piece
    laid_out = _lay_out(sections)
    return Packed(laid_out, sum(map(len, laid_out)))


def _lay_out(sections: Iterable[Sequence[Bytes]]) -> list[memoryview]:
    """A block's parts, from each section's. The sections' bytes are not copied."""
    ends, checksums, end = array("Q"), array("Q"), 0
    body: list[Bytes] = []
    for parts in sections:
        checksum = 0
        if parts:
            digest, size = xxh3_64(), sum(map(len, parts))
            for part in parts:
                digest.update(part)
            checksum = digest.intdigest()
            body.append(FRAME.pack(size, checksum))
            body += parts
            end += FRAME.size + size
        ends.append(end)
        checksums.append(checksum)
    head = HEAD.pack(MARK, len(ends)) + ends.tobytes() + checksums.tobytes()
    # A smaller result would travel inside messages, and need no holder to serve it.
    padding = bytes(max(INLINE_BYTES + 1 - len(head) - end, 0))
    return [memoryview(part) for part in (head, *body, padding) if len(part)]
