"""Columns that travel in fewer bytes, by means that cost about as much as copying those would.

Each source chooses for itself, from its own values alone, and each piece says how it is to be read.
So the pieces of a column still make one run, however they differ. See journal/column-encodings.md.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from slackwater.exchange.native import call
from slackwater.exchange.rows import (
    Column,
    Division,
    Fixed,
    Narrowed,
    Outgoing,
    Spans,
    Text,
    Words,
    require,
    words,
)

SAMPLED = 2048  # rows, from which an encoding is chosen
LEAST_ROWS = 4096  # of a source, to be worth choosing for
LEAST_IN_A_PIECE = 32  # rows on average, since each piece has its own rule or table
LEAST_SAVED = 2  # bytes a row
LEAST_TEXT = 5  # bytes in an average row, or in a prefix
SCALES = 1, 100, 10_000, 1_000_000  # of floats that are decimals
MOST_SEEN_ONCE = 0.1  # of a sample's rows, for a dictionary to be tried
MOST_FOR_TABLES = 0.25  # of a column's bytes, in all its pieces together

_DICTIONARY, _PREFIX, _PACKED = range(3)  # ways, as in encodings.c
# Fractions at uneven steps, which keep time with no pattern in the rows.
_SPREAD = np.sort(np.arange(SAMPLED) * (5**0.5 - 1) / 2 % 1)
_SYMBOLS = 16  # in an alphabet
_NAT, _NAN = -(2**63), int(np.array(np.nan).view(np.int64))


def encoded(column: Column) -> Column:
    """The same column, as a kind that is encoded when it is cut."""
    if type(column) is Text:
        return EncodedText(column.offsets, column.data)
    if type(column) is Fixed and column.values.ndim == 1:
        if column.values.dtype == bool:
            return Flags(column.values)
        if column.values.itemsize == 8:
            return EncodedWords(column.values)
    return column


class Flags(Fixed):
    """Such as whether each row is missing. A source sends none if none is set."""

    __slots__ = ()

    def cut(self, division: Division) -> list[Outgoing]:
        return super().cut(division) if self.values.any() else [division.nothing()]

    def _width(self, parts: Spans) -> int:
        return 1

    def _copy(self, parts: Spans, whole: NDArray[Any]) -> None:
        require(len(whole) == self._counts.sum())
        if (is_sent := parts.lengths == self._counts).all():
            parts.end_to_end(whole)
            return
        whole[:] = 0
        if parts.lengths.any():
            whole.view(np.uint8)[is_sent.repeat(self._counts)] = parts.end_to_end()


class EncodedWords(Narrowed):
    """Times, far-off or evenly spaced integers, and decimals, as small integers and a rule."""

    __slots__ = ("_rules",)
    BUFFERS = 2
    _rules: Spans

    def cut(self, division: Division) -> list[Outgoing]:
        values = self.values.view(np.int64)
        rule = _rule_for(values[_sampled(division)]) if _is_long(division) else None
        if rule is None or (codes := _codes(values, rule)) is None:
            return [division.fixed(values, narrowed=True), division.nothing()]
        return [division.fixed(codes, narrowed=True), division.heads(division.tiled(rule))]

    @classmethod
    def join(cls, counts: Words, buffers: Sequence[Spans]) -> EncodedWords:
        column = cls(buffers[0], counts)
        column._rules = buffers[1]
        return column

    def _copy(self, parts: Spans, whole: NDArray[Any]) -> None:
        super()._copy(parts, whole)
        counts, rules = self._counts, self._rules
        call("decode_words", len(counts), whole, counts, rules.data, rules.starts, rules.lengths)


class EncodedText(Text):
    """Its buffers are a number for each row, the rows' tails, and a table.

    A row is one of the table's entries, by its number. Or the number is its length, and it is the
    only entry and then a tail, packed if it has few symbols. With no table, it is its tail.
    """

    __slots__ = ()
    BUFFERS = 3

    def cut(self, division: Division) -> list[Outgoing]:
        lengths, data = self.checked()
        found = None
        if _is_long(division) and self.offsets[-1] - self.offsets[0] >= LEAST_TEXT * len(lengths):
            sample = _as_arrow(self.offsets, data).take(_sampled(division))
            found = self._by_dictionary(division, sample) or self._by_prefix(
                division, sample, lengths, data
            )
        if found is None:
            plain = division.spans(data, self.offsets[:-1], lengths)
            return [division.fixed(lengths, narrowed=True), plain, division.nothing()]
        numbers, tails, table = found
        tables = division.tiled(table)
        tables[:, :8] = division.tally(lengths)[division.rows > 0, None].view(np.uint8)
        return [division.fixed(numbers, narrowed=True), tails, division.heads(tables)]

    def _by_dictionary(self, division: Division, sample: Any) -> tuple[Any, Outgoing, Any] | None:
        most = self._most_in_table(division)
        distinct, counts = sample.value_counts().flatten()
        if (counts.to_numpy() == 1).sum() > MOST_SEEN_ONCE * len(sample) or distinct.nbytes > most:
            return None
        whole = _as_arrow(self.offsets, self.data).dictionary_encode()
        if whole.dictionary.nbytes > most:
            return None
        table = _table(_DICTIONARY, *_of_arrow(whole.dictionary))
        return words(whole.indices.to_numpy()), division.nothing(), table

    def _by_prefix(
        self, division: Division, sample: Any, lengths: Words, data: Any
    ) -> tuple[Any, Outgoing, Any] | None:
        offsets, count, first = words(self.offsets), len(lengths), self.offsets[0]
        prefix = call("common_prefix", count, offsets, data, first)
        prefix = min(prefix, self._most_in_table(division))
        entry = words([0, prefix]), data[first : first + prefix]
        if len(alphabet := _alphabet(*_of_arrow(sample), prefix)) <= _SYMBOLS:
            places = np.full(256, _SYMBOLS, np.uint8)
            places[alphabet] = range(len(alphabet))
            starts = np.empty(count + 1, np.int64)
            packed = np.empty((offsets[-1] - first + count) // 2, np.uint8)
            if call("pack_tails", count, offsets, data, prefix, places, packed, starts):
                tails = division.spans(packed, starts[:-1], np.diff(starts))
                return lengths, tails, _table(_PACKED, *entry, alphabet.tobytes())
        if prefix < LEAST_TEXT:
            return None
        tails = division.spans(data[prefix:], offsets[:-1], np.maximum(lengths - prefix, 0))
        return lengths, tails, _table(_PREFIX, *entry)

    def _most_in_table(self, division: Division) -> int:
        size = self.offsets[-1] - self.offsets[0]
        return int(MOST_FOR_TABLES * size / np.count_nonzero(division.rows))

    @classmethod
    def join(cls, counts: Words, buffers: Sequence[Spans]) -> EncodedText:
        numbers, tails, tables = buffers
        ends, offsets = np.cumsum(cls.plain_sizes(buffers)), np.zeros(counts.sum() + 1, np.int64)
        numbers.widened(counts, offsets[1:])
        data = np.empty(ends[-1], np.uint8)
        places = tables.starts, tables.lengths, tails.starts, tails.lengths
        pieces = words(np.column_stack([counts, ends, *places]))
        require(call("decode_text", len(counts), pieces, tails.data, offsets[1:], data))
        return cls(offsets, data)

    @staticmethod
    def plain_sizes(buffers: Sequence[Spans]) -> Words:
        """Of each piece's text."""
        _, tails, tables = buffers
        sizes, has_table = tails.lengths.copy(), tables.lengths > 0
        sizes[has_table] = Spans(tables.data, tables.starts, 8 * has_table).end_to_end().view("i8")
        return sizes


def _is_long(division: Division) -> bool:
    least = max(LEAST_ROWS, LEAST_IN_A_PIECE * int(np.count_nonzero(division.rows)))
    return len(division.sections) >= least


def _sampled(division: Division) -> Words:
    return words(_SPREAD * len(division.sections))


def _width(values: Words) -> int:
    return call("narrowest", len(values), values, values.strides[0])


def _codes(values: Words, rule: Words) -> Words | None:
    codes = np.empty(len(values), np.int64)
    is_exact = call("encode_words", len(values), values, values.strides[0], rule, codes)
    return codes if is_exact else None


def _rule_for(sample: Words) -> Words | None:
    """As in encodings.c: a base, a step, a scale, and the missing word."""
    if (most := _width(sample) - LEAST_SAVED) < 1:
        return None
    rules = [words([0, 0, scale, _NAN]) for scale in SCALES]
    if len(present := sample[sample != _NAT]) and int(present.max()) - int(present.min()) < 2**62:
        above = present - present.min()
        step = int(np.gcd.reduce(above)) or 1
        rules.append(words([present.min() + above.max() // step // 2 * step, step, 0, _NAT]))
    tried = ((rule, _codes(sample, rule)) for rule in rules)
    fitting = (rule for rule, codes in tried if codes is not None and _width(codes) <= most)
    return next(fitting, None)


def _alphabet(offsets: Words, data: Any, prefix: int) -> Any:
    """The bytes in some rows' tails. All digits count if one does, since a sample may lack some."""
    places = np.arange(len(data)) - offsets[:-1].repeat(np.diff(offsets))
    is_seen = np.bincount(data[places >= prefix], minlength=256) > 0
    digits = slice(ord("0"), ord("9") + 1)
    is_seen[digits] = is_seen[digits].any()
    return np.flatnonzero(is_seen).astype(np.uint8)


def _table(way: int, offsets: Words, entries: Any, alphabet: bytes = b"") -> Any:
    """As in encodings.c. Its first word is left for each piece's plain size."""
    parts: Any = words([0, way, len(offsets) - 1]), alphabet.ljust(_SYMBOLS), offsets, entries
    return np.frombuffer(b"".join(map(bytes, parts)), np.uint8)


def _as_arrow(offsets: Words, data: Any) -> Any:
    import pyarrow as pa

    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(data)]
    return pa.Array.from_buffers(pa.large_binary(), len(offsets) - 1, buffers)


def _of_arrow(array: Any) -> tuple[Words, Any]:
    """Of a new array, which starts where its buffers do."""
    _, offsets, data = array.buffers()
    ends = np.frombuffer(offsets, np.int64, len(array) + 1)
    return ends, np.frombuffer(data or b"", np.uint8, ends[-1])
