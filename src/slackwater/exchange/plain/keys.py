"""As keys.c, sorting.c and sums.c."""

from __future__ import annotations

import bisect
from collections.abc import Callable
from typing import Any

import numpy as np

from slackwater.exchange.plain.memory import WORD, items_at, texts_at

_WIDTH = 5
_BUCKET = np.dtype([("words", "i8", _WIDTH), ("groups", "u4", _WIDTH), ("offered", "u4")])
_ALL_BITS = (1 << 64) - 1
_GOLDEN = 0x9E3779B97F4A7C15


def _mixed(word: Any) -> Any:
    """Of an integer, or of an array of unsigned words."""
    word = word & _ALL_BITS
    word = (word ^ word >> 32) * _GOLDEN & _ALL_BITS
    word = (word ^ word >> 29) * 0xBF58476D1CE4E5B9 & _ALL_BITS
    return word ^ word >> 32


class _Buckets:
    def __init__(self, buckets: Any, size: int, distinct: int = 0) -> None:
        table = items_at(buckets, size, _BUCKET)
        self._words, self._groups, self._offered = (table[name] for name in _BUCKET.names or ())
        self._size, self.distinct = size, distinct

    def find(self, word: int) -> int:
        """Its group, or -1."""
        at = _mixed(word) * self._size >> 64
        while word not in (words := self._words[at, : self._offered[at]].tolist()):
            if self._offered[at] <= _WIDTH:
                return -1
            at = (at + 1) % self._size
        return int(self._groups[at, words.index(word)]) - 1

    def add(self, word: int) -> int:
        if (group := self.find(word)) >= 0:
            return group
        at = _mixed(word) * self._size >> 64
        while (slot := self._offered[at]) >= _WIDTH:
            self._offered[at] += 1
            at = (at + 1) % self._size
        self._offered[at] += 1
        self.distinct += 1
        self._words[at, slot], self._groups[at, slot] = word, self.distinct
        return self.distinct - 1


def fill_buckets(count: int, words: Any, buckets: Any, size: int, groups: Any) -> int:
    table = _Buckets(buckets, size)
    groups[:] = list(map(table.add, items_at(words, count).tolist()))
    return table.distinct


def number_words(count: int, words: Any, buckets: Any, size: int, *rest: Any) -> int:
    groups, known, distinct, most = rest
    table, row, words = _Buckets(buckets, size, int(distinct[0])), 0, items_at(words, count)
    while row < count and table.distinct < most:
        known[table.distinct] = words[row]
        groups[row], row = table.add(int(words[row])), row + 1
    distinct[0] = table.distinct
    return row


def number_range(count: int, words: Any, _: int, __: Any, groups: Any, known: Any) -> int:
    found: dict[int, int] = {}
    groups[:] = [found.setdefault(each, len(found)) for each in items_at(words, count).tolist()]
    known[: len(found)] = list(found)
    return len(found)


def find_words(count: int, words: Any, buckets: Any, size: int, groups: Any) -> None:
    groups[:] = list(map(_Buckets(buckets, size).find, items_at(words, count).tolist()))


def _filtered(count: int, hashes: Any, words: Any, size: int) -> tuple[Any, Any, Any]:
    """The filter, and each hash's place and bits there."""
    hashes = items_at(hashes, count, np.uint32).astype(np.uint64)
    bits = [1 << (hashes * _GOLDEN >> shift & 63) for shift in range(40, 64, 6)]
    return items_at(words, size, np.uint64), hashes * size >> 32, np.bitwise_or.reduce(bits)


def fill_filter(*arguments: Any) -> None:
    np.bitwise_or.at(*_filtered(*arguments))


def test_filter(count: int, hashes: Any, words: Any, size: int, passes: Any) -> None:
    words, places, bits = _filtered(count, hashes, words, size)
    passes[:] = words[places] & bits == bits


def pass_spare(_: int, labels: Any, spare: Any, passes: Any) -> None:
    for row, label in enumerate(labels.tolist()):
        if spare[label] and not passes[row]:
            spare[label] -= 1
            passes[row] = 1


def hash_words(count: int, words: Any, hashes: Any) -> None:
    hashes = items_at(hashes, count, np.uint64)
    hashes[:] = _mixed(hashes) + items_at(words, count, np.uint64)


def _number(data: bytes) -> int:
    return int.from_bytes(data, "little")


def _hashed(text: bytes, start: int) -> int:
    whole, length = _mixed(start + len(text) + 1), len(text)
    for at in range(0, length - WORD, WORD):
        whole = _mixed(whole + _number(text[at : at + WORD]))
    if length >= WORD or not length:
        last = _number(text[-WORD:])
    elif length >= WORD // 2:
        last = _number(text[-4:] + text[:4])
    else:
        last = text[0] << 16 | text[length // 2] << 8 | text[-1]
    return int(whole + last & _ALL_BITS)


def hash_text(count: int, offsets: Any, text: Any, hashes: Any) -> None:
    hashes = items_at(hashes, count, np.uint64)
    hashes[:] = list(map(_hashed, texts_at(count, offsets, text), hashes.tolist()))


def confirm_text(count: int, offsets: Any, text: Any, places: Any, known: Any, groups: Any) -> None:
    theirs = texts_at(int(groups.max(initial=-1)) + 1, places, known)
    for row, own in enumerate(texts_at(count, offsets, text)):
        if groups[row] >= 0 and theirs[groups[row]] != own:
            groups[row] = -1


def sip_text(count: int, offsets: Any, text: Any, key: Any, hashes: Any) -> None:
    from pandas.util import hash_array

    texts = np.array(texts_at(count, offsets, text), object)
    stirred = hash_array(texts, hash_key=key.tobytes().decode(), categorize=False)
    hashes[:] = _unstirred(stirred)


def _unstirred(words: Any) -> Any:
    """pandas ends with SplitMix64's last steps, which the caller takes for itself."""
    for shift, factor in (31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 1):
        words = (words ^ words >> shift ^ words >> 2 * shift) * pow(factor, -1, 1 << 64)
    return words


def sort_text(_: int, rows: Any, offsets: Any, text: Any, descends: int, __: Any) -> None:
    texts = texts_at(len(offsets) - 1, offsets, text)
    rows[:] = sorted(rows.tolist(), key=texts.__getitem__, reverse=bool(descends))


def search_text(count: int, offsets: Any, text: Any, *rest: Any) -> None:
    *theirs, is_right, places = rest
    known, search = texts_at(*theirs), bisect.bisect_right if is_right else bisect.bisect_left
    places[:] = [search(known, each) for each in texts_at(count, offsets, text)]


def sum_int64(_: int, groups: Any, values: Any, __: int, totals: Any) -> None:
    np.add.at(totals[:, 0], groups + 1, values)


def sum_float64(_: int, groups: Any, values: Any, __: int, totals: Any) -> None:
    with np.errstate(all="ignore"):
        for group, value in zip(groups.tolist(), values, strict=True):
            if value == value:
                total, error = totals[group + 1]
                whole = total + (part := value - error)
                totals[group + 1] = whole, whole - total - part


def sum_float32(*arguments: Any) -> None:
    sum_float64(*arguments)  # whose numbers keep their arrays' type


LOOPS: list[Callable[..., int | None]] = [
    *(fill_buckets, number_words, number_range, find_words, fill_filter, test_filter, pass_spare),
    *(hash_words, hash_text, confirm_text, sip_text, sort_text, search_text),
    *(sum_int64, sum_float64, sum_float32),
]
