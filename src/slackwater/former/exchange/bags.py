"""A bag's items as pieces, and back: the same groups as Dask's "tasks" shuffle gives."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Callable, Iterable
from typing import Any

from dask.tokenize import tokenize

from slackwater.former.exchange.rows import Rows, chunks, chunks_of
from slackwater.serialization import deserialize, serialize

_EXACT = frozenset({str, int, bytes})  # equal keys of these types have the same token


def cut(items: Iterable[Any], grouper: Callable[[Any], Any], count: int) -> Rows:
    pieces: defaultdict[int, list[Any]] = defaultdict(list)
    known: dict[Any, list[Any]] = {}  # a token takes far longer than all the rest
    for item in items:
        is_exact = type(key := grouper(item)) in _EXACT
        if not is_exact or (piece := known.get(key)) is None:
            piece = pieces[int(tokenize(key), 16) % count]
            if is_exact:
                known[key] = piece
        piece.append(item)
    return chunks(pieces, (serialize(piece).tobytes() for piece in pieces.values()))


def join(runs: list[Rows], grouper: Callable[[Any], Any]) -> list[tuple[Any, list[Any]]]:
    groups: defaultdict[Any, list[Any]] = defaultdict(list)
    for chunk in chunks_of(runs):
        for item in deserialize(chunk, copy=True):
            groups[grouper(item)].append(item)
    return list(groups.items())
