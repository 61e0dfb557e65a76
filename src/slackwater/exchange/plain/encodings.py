"""As encodings.c."""

from __future__ import annotations

import os
import struct
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

from slackwater.exchange.plain.memory import WORD, bytes_at, items_at, texts_at

_RULE_BYTES = 4 * WORD
_TABLE = struct.Struct("=3q16s")  # a plain size, a way, the number of entries, and an alphabet
_DICTIONARY, _PREFIX, _PACKED = range(3)
_SYMBOLS = 16


def _words_of(codes: Any, rule: Any) -> Any:
    base, step, scale, missing = rule
    numbers = codes - (codes > 0)
    words = (numbers / scale).view(np.int64) if scale else base + step * numbers
    return np.where(codes, words, missing)


def encode_words(count: int, source: Any, stride: int, given: Any, to: Any) -> int:
    words, rule, codes = (
        items_at(source, count, stride=stride),
        items_at(given, 4),
        items_at(to, count),
    )
    base, step, scale, missing = rule
    numbers = words - base
    if scale:
        with np.errstate(all="ignore"):
            values = words.view(np.float64) * scale + np.copysign(0.5, words.view(np.float64))
            numbers = np.where(abs(values) < 2.0**62, values, 0).astype(np.int64)
    elif step > 1:
        numbers = np.where(numbers < 0, -(-numbers // step), numbers // step)  # towards zero
    codes[:] = np.where(words == missing, 0, numbers + (numbers >= 0))
    return int(np.array_equal(_words_of(codes, rule), words))


def decode_words(_: int, words: Any, rows: Any, base: Any, starts: Any, lengths: Any) -> None:
    pieces = np.split(items_at(words, rows.sum()), np.cumsum(rows)[:-1])
    for piece, start, length in zip(pieces, starts, lengths, strict=False):
        if length == _RULE_BYTES:
            piece[:] = _words_of(piece, bytes_at(base, start, length).view(np.int64))


def common_prefix(count: int, offsets: Any, text: Any, first: int) -> int:
    rows = list(filter(None, texts_at(count, offsets, text)))
    return len(os.path.commonprefix(rows)) if rows else int(offsets[count] - first)  # noqa: RUF071


def pack_tails(
    count: int, offsets: Any, text: Any, prefix: int, places: Any, packed: Any, starts: Any
) -> int:
    starts[0] = at = 0
    for row, whole in enumerate(texts_at(count, offsets, text), 1):
        symbols = places[np.frombuffer(whole[prefix:], np.uint8)]
        if (symbols >= _SYMBOLS).any():
            return 0
        pairs = symbols[::2].copy()
        pairs[: len(symbols) // 2] |= symbols[1::2] << 4
        packed[at : (at := at + len(pairs))] = pairs
        starts[row] = at
    return 1


def _decoded(base: Any, place: int, numbers: list[int], tails: bytes) -> Iterator[bytes]:
    _, way, count, alphabet = _TABLE.unpack(bytes_at(base, place, _TABLE.size))
    offsets = bytes_at(base, place + _TABLE.size, WORD * (count + 1)).view(np.int64)
    entries = texts_at(count, offsets, bytes_at(base, place + _TABLE.size + offsets.nbytes, 0))
    if way == _PACKED:
        tails = bytes(alphabet[each >> shift & 15] for each in tails for shift in (0, 4))
    at = 0
    for number in numbers:
        if way == _DICTIONARY:
            yield entries[number]
        elif number:
            length = number - len(entries[0])
            yield entries[0] + tails[at : at + length]
            at += length + length % 2 * (way == _PACKED)
        else:
            yield b""


def decode_text(_: int, pieces: Any, base: Any, ends: Any, text: Any) -> int:
    at = 0
    for rows, limit, table, has_table, start, length in pieces.reshape(-1, 6).tolist():
        own, ends = ends[:rows], ends[rows:]
        data = bytes_at(base, start, length).tobytes()
        if has_table:
            texts = list(_decoded(base, table, own.tolist(), data))
            own[:], data = list(map(len, texts)), b"".join(texts)
        if not own.sum() == len(data) == limit - at:
            return 0
        own[:], text[at:limit] = at + np.cumsum(own), np.frombuffer(data, np.uint8)
        at = limit
    return 1


LOOPS: list[Callable[..., int | None]] = [
    *(encode_words, decode_words, common_prefix, pack_tails, decode_text)
]
