"""A hash index of a table's keys, made only of arrays, so tasks map it and load nothing.

Stored indexes name this module. A change to the layout of buckets, or to a hash, needs a new class.
"""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np
import pandas as pd
from pandas._libs.lib import is_range_indexer
from pandas.api.extensions import ExtensionArray

from slackwater.exchange.keys import Part, UnlikeKeysError, Words, converted, kind_of
from slackwater.exchange.native import call

LEFT, RIGHT = 0, 1
Pairs = tuple[Any, Any]  # the left's rows and the right's. None stands for each row once
BUCKET_BYTES = 64
WORDS_A_BUCKET = 3  # on average, of the five that it can hold
FEW_KEYS = 2048
MOST_SPREAD = 3  # times as many numbers as rows, for each number to have a place of its own
MOST_ROWS = 2**31  # so that two rows' numbers fit in a word
IN_CACHE = 1 << 12  # buckets. Up to this many have one word each, so that hardly any is full


@dataclass(slots=True, frozen=True)
class Index:
    """The table's rows that have equal keys are a group. Groups are in order of their first rows.

    A bucket holds lone keys that fit in a word, and otherwise hashes, which no two groups share.
    """

    kinds: list[Any]  # of each key
    has_nulls: list[bool]
    buckets: Any
    known: list[Part]  # each group's keys, if the buckets hold hashes
    rows: Any = None  # those of each group in turn, or None if each group is one row
    starts: Any = None  # of each group among them, and their end
    most_matches: int = 1

    @classmethod
    def of(cls, keys: list[Any]) -> Index:
        if not 0 < len(keys[0]) < MOST_ROWS:
            raise UnlikeKeysError
        kinds = list(map(kind_of, keys))
        columns = list(map(converted, keys, kinds))
        has_nulls = [nulls is not None for _, nulls in columns]
        parts = _parts(columns, has_nulls)
        words, known = _words(parts), [] if _is_one_word(parts) else parts
        buckets, groups, count = _filled(words)
        if count == len(words):
            return cls(kinds, has_nulls, buckets, known)
        rows = in_order(groups, np.arange(len(groups)))[1].astype(np.uint32)
        sizes = np.bincount(groups)
        starts = np.concatenate([[0], np.cumsum(sizes)])
        firsts = rows[starts[:-1]]
        known = [each.take(firsts) for each in known]
        if known and _confirmed(groups.astype(np.intp), parts, known).min() < 0:
            raise UnlikeKeysError  # two keys have one hash
        if 2 * count < len(words):
            buckets = _filled(words[firsts])[0]
        return cls(kinds, has_nulls, buckets, known, rows, starts, int(sizes.max()))

    def groups(self, keys: list[Any]) -> Any:
        """The group that has each row's keys, or -1."""
        if not len(keys[0]):
            return np.empty(0, np.intp)
        columns = list(map(converted, keys, self.kinds))
        parts = _parts(columns, self.has_nulls)
        words = _words(parts)
        groups = np.empty(len(words), np.intp)
        call("find_words", len(words), words, self.buckets, len(self.buckets), groups)
        for (_, nulls), can_match in zip(columns, self.has_nulls, strict=True):
            if nulls is not None and not can_match:
                groups[nulls] = -1
        return _confirmed(groups, parts, self.known) if self.known else groups

    def matches(self, keys: list[Any]) -> Any:
        """How many of the table's rows each row matches."""
        return self._sizes(self.groups(keys))

    def pairs(self, keys: list[Any], how: str, table: int, length: int) -> Pairs | None:
        """As pandas finds them, if the table is that side of a merge, and has that many rows."""
        own, theirs = self._matching(keys, "left" if how == "right" else how)
        pairs, lengths = (own, theirs), (len(keys[0]), length)
        if table == LEFT:
            pairs, lengths = pairs[::-1], lengths[::-1]
            if how == "inner":
                pairs = in_order(theirs, np.arange(len(keys[0])) if own is None else own)
        left, right = map(_unless_all, pairs, lengths)
        if how == "inner" and left is not None and len(left) == lengths[0]:
            return None  # pandas 2 disorders an inner merge that drops as many rows as it repeats
        return left, right

    def _matching(self, keys: list[Any], how: str) -> tuple[Any, Any]:
        """The rows that match, in order, and the table's. None stands for each row once.

        "left" pairs a row that has no match with -1, and "leftsemi" gives only the first match.
        """
        groups = self.groups(keys)
        if self.rows is None or how == "leftsemi":
            own = None
            if how != "left" and not (found := groups >= 0).all():
                groups = groups[own := np.flatnonzero(found)]
            if self.rows is not None:
                groups = self.rows[self.starts[groups]].astype(np.intp)
            return own, groups
        sizes = np.maximum(self._sizes(groups), int(how == "left"))
        own = np.repeat(np.arange(len(groups)), sizes)
        places = (self.starts[groups] - np.cumsum(sizes) + sizes)[own]
        places += np.arange(len(own))
        theirs = self.rows.take(places, mode="clip").astype(np.intp)
        if how == "left":
            theirs[(groups < 0)[own]] = -1
        return own, theirs

    def _sizes(self, groups: Any) -> Any:
        if self.rows is None:
            return (groups >= 0).astype(np.intp)
        return np.where(groups < 0, 0, self.starts[groups + 1] - self.starts[groups])


def pairs_between(left: list[Any], right: list[Any], how: str) -> Pairs | None:
    """Given the keys of a merge that has no index yet. None if pandas is to find them."""
    sides = left, right
    if not all(_is_column(each) and 0 < len(each) < MOST_ROWS for each in (*left, *right)):
        return None
    table = LEFT if how == "right" or (how == "inner" and len(left[0]) < len(right[0])) else RIGHT
    if len(left) == 1 and _is_quick_in_pandas(sides[table][0], sides[1 - table][0], how):
        return None
    try:
        return Index.of(sides[table]).pairs(sides[1 - table], how, table, len(sides[table][0]))
    except UnlikeKeysError:
        return None


def _is_column(values: Any) -> bool:
    return (type(values) is np.ndarray or isinstance(values, ExtensionArray)) and values.ndim == 1


def _is_quick_in_pandas(table: Any, other: Any, how: str) -> bool:
    """It hashes a few numbers within the cache, walks two sorted sides, and knows a range."""
    if not all(_are_numbers(each.dtype) for each in (table, other)):
        return False
    if _sampled(table) < FEW_KEYS:
        return True
    if not pd.Index(table, copy=False).is_monotonic_increasing:
        return False
    if table.dtype.kind == "i" and how != "inner" and np.ptp(np.diff(table)) == 0:
        return True
    return bool(pd.Index(other, copy=False).is_monotonic_increasing)


def _sampled(keys: Any) -> int:
    """How many are distinct among about four times `FEW_KEYS` of them."""
    return len(pd.unique(keys[:: len(keys) // (4 * FEW_KEYS + 1) + 1]))


def _are_numbers(dtype: Any) -> bool:
    return isinstance(dtype, np.dtype | pd.DatetimeTZDtype) and dtype.kind in "iumM"


def _unless_all(rows: Any, count: int) -> Any:
    return None if rows is None or is_range_indexer(rows, count) else rows


def in_order(first: Any, second: Any) -> tuple[Any, Any]:
    """Sorts pairs of rows' numbers as single words, many times faster than a stable `argsort`."""
    both = first.astype(np.int64) << 32
    both |= second
    both.sort()
    return both >> 32, both & 0xFFFFFFFF


def _parts(columns: list[tuple[Part, Any]], has_nulls: list[bool]) -> list[Part]:
    """Where the table has nulls, whether a key is null counts as one more key."""
    parts = [part for part, _ in columns]
    for (part, nulls), is_nullable in zip(columns, has_nulls, strict=True):
        if is_nullable:
            parts.append(Words(np.zeros(len(part), "i8") if nulls is None else nulls.astype("i8")))
    return parts


def _is_one_word(parts: list[Part]) -> bool:
    return len(parts) == 1 and type(parts[0]) is Words


def _words(parts: list[Any]) -> Any:
    if _is_one_word(parts):
        return parts[0].values
    hashes = np.zeros(len(parts[0]), np.int64)
    for part in parts:
        part.mix_into(hashes)
    return hashes


def _filled(words: Any, room: int = 0) -> tuple[Any, Any, int]:
    """The buckets, each word's group, and how many groups there are. `room` is in words."""
    room = room or len(words)
    size = max(room // WORDS_A_BUCKET, min(room, IN_CACHE))
    memory, groups = np.zeros((size + 1) * BUCKET_BYTES, np.uint8), np.empty(len(words), np.uint32)
    aligned = memory[-memory.ctypes.data % BUCKET_BYTES :][: size * BUCKET_BYTES]
    count = call("fill_buckets", len(words), words, aligned, size, groups)
    return aligned.reshape(size, BUCKET_BYTES), groups, count


def numbered(words: Any) -> tuple[Any, Any] | None:
    """Each word's group, and the groups' words. None if pandas finds those sooner."""
    if (span := int(words.max()) - (least := int(words.min())) + 1) > MOST_SPREAD * len(words):
        return None if _sampled(words) < 3 * FEW_KEYS else numbered_in_buckets(words)
    groups, known = np.empty(len(words), np.intp), np.empty(min(span, len(words)), np.int64)
    places = np.zeros(span, np.uint32)
    return groups, known[
        : call("number_range", len(words), words, least, places, groups, known)
    ].copy()


def are_repeats(groups: Any) -> Any:
    """For each row, whether an earlier one is of its group. Groups are numbered as they come."""
    repeats = np.zeros(len(groups), bool)
    np.less_equal(groups[1:], np.maximum.accumulate(groups[:-1]), out=repeats[1:])
    return repeats


def numbered_in_buckets(words: Any) -> tuple[Any, Any]:
    """They grow as they fill, so as to stay in a cache."""
    groups, known = np.empty(len(words), np.intp), np.empty(0, np.int64)
    count, at, room = np.zeros(1, np.uint32), 0, IN_CACHE * WORDS_A_BUCKET
    while at < len(words):
        buckets = _filled(known, room)[0]
        known = np.concatenate([known, np.empty(room - len(known), np.int64)])
        rest = len(words) - at, words[at:], buckets, len(buckets), groups[at:]
        at += call("number_words", *rest, known, count, room)
        room = min(room * _growth(room, at), room + len(words) - at)
    return groups, known[: count[0]].copy()


def _growth(distinct: int, rows: int) -> int:
    """Of d equally likely words, so many rows repeat about rows² / 2d."""
    return max(min(rows**2 // (2 * (rows - distinct) + 1) * 5 // 4 // distinct + 1, 128), 2)


def _confirmed(groups: Any, parts: list[Part], known: list[Part]) -> Any:
    for part, theirs in zip(parts, known, strict=True):
        part.confirm(theirs, groups)
    return groups
