"""Drops rows that can match nothing before they are shuffled for a merge. Stored tasks name it.

A *sieve* is a Bloom filter of the keys of the merge's other side: see journal/sieves.md.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd

from slackwater.exchange import sharing
from slackwater.exchange.keys import UnlikeKeysError, Words, keys_of, roughly
from slackwater.exchange.native import call

KEYS_A_WORD = 6  # with which about one row in 60 passes wrongly
SAMPLED = 2048  # rows
MOST_PASSING = 0.75  # of those: more are sent sooner than they are copied
SPARE_ROWS = 2


@dataclass(slots=True, frozen=True)
class Hashes:
    families: list[str]  # of the keys
    values: Any


@dataclass(slots=True, frozen=True)
class Sieve:
    families: list[str]
    words: Any

    def passes(self, keys: list[Any]) -> Any:
        """For each row, False only if no row of the other side has its keys."""
        if (hashes := _hashes(keys)).families != self.families:
            raise UnlikeKeysError
        passes = np.empty(len(hashes.values), bool)
        call("test_filter", len(passes), hashes.values, self.words, len(self.words), passes)
        return passes


def hashes_of(frame: Any, labels: Any, most_rows: int) -> Hashes | None:
    """Of one of the small side's partitions. None if there can be no sieve."""
    if type(frame) is not pd.DataFrame or len(frame) > most_rows:
        return None
    try:
        return _hashes(keys_of(frame, labels))
    except UnlikeKeysError:
        return None


def sieve_of(*parts: Any) -> Sieve | None:
    if any(each is None or each.families != parts[0].families for each in parts):
        return None
    words = np.zeros(sum(len(each.values) for each in parts) // KEYS_A_WORD + 1, np.uint64)
    for each in parts:
        call("fill_filter", len(each.values), each.values, words, len(words))
    return Sieve(parts[0].families, words)


def sifted(frame: Any, sieve: Sieve | None, labels: Any, by: str, outputs: int) -> Any:
    """The column `by` has each row's output.

    The types and layout of a merge follow from which sources send an output no row, one or more,
    and from whether it drops any. So each output still gets a few rows that it will drop.
    """
    if not sieve or type(frame) is not pd.DataFrame or frame.empty or sharing.by_rows(frame):
        return frame
    try:
        keys, step = keys_of(frame, labels), len(frame) // SAMPLED + 1
        if sieve.passes([each[::step] for each in keys]).mean() > MOST_PASSING:
            return frame
        passes = sieve.passes(keys)
    except UnlikeKeysError:
        return frame
    spare = np.full(outputs, SPARE_ROWS, np.uint8)
    call("pass_spare", len(passes), np.asarray(frame[by].values, np.uint32, "C"), spare, passes)
    return frame if passes.all() else frame.take(np.flatnonzero(passes))


def _hashes(keys: list[Any]) -> Hashes:
    families, parts = zip(*map(roughly, keys), strict=True)
    hashes = np.zeros(len(parts[0]), np.uint64)
    for part in parts:
        part.mix_into(hashes)
    Words(hashes).mix_into(hashes)  # so that every bit of the last key counts
    return Hashes(list(families), hashes.astype(np.uint32))
