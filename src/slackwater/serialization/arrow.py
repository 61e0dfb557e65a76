"""A digest of Arrow values, whatever their chunks, offsets, padding and bytes under nulls."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

from xxhash import xxh3_64

_PIECE_ROWS = 1 << 16
_PIECE_BYTES = 1 << 20


def digest_of(chunks: Iterable[Any]) -> list[tuple[str, int]]:
    """Each part of the values, such as their lengths, runs on from chunk to chunk in one hash."""
    digests: dict[str, Any] = defaultdict(xxh3_64)
    for chunk in chunks:
        for name, data in _in_pieces(chunk, ""):
            if len(data):
                digests[name].update(data)
    return sorted((name, digest.intdigest()) for name, digest in digests.items())


def _in_pieces(array: Any, name: str) -> Iterator[tuple[str, Any]]:
    """Leaving out the nulls makes a copy, so it is done a little at a time."""
    size = max(array.get_total_buffer_size(), 1)
    if (words := getattr(array, "dictionary", None)) is not None:  # which are written out
        size += len(array) * words.get_total_buffer_size() // max(len(words), 1)
    rows = min(max(len(array) * _PIECE_BYTES // size, 256), _PIECE_ROWS)
    for start in range(0, len(array), rows):
        yield from _parts(array.slice(start, rows), name)


def _parts(array: Any, name: str) -> Iterator[tuple[str, Any]]:
    import numpy as np
    import pyarrow as pa

    kind, types = array.type, pa.types
    if isinstance(kind, pa.BaseExtensionType):
        yield from _parts(array.storage, name)
        return
    if types.is_dictionary(kind):
        yield from _parts(array.dictionary_decode(), name)
        yield from _parts(array.indices, name + "i")
        return
    if types.is_string_view(kind) or types.is_binary_view(kind):
        array = array.cast(kind := pa.large_binary())
    if array.null_count or types.is_nested(kind) or types.is_run_end_encoded(kind):
        yield name + "?", array.is_valid().to_numpy(zero_copy_only=False)
    else:
        yield name + "?", b"\1" * len(array)
    if not len(array := array.drop_null() if array.null_count else array):
        return
    start, stop = array.offset, array.offset + len(array)
    if types.is_boolean(kind):
        yield name, array.to_numpy(zero_copy_only=False)
    elif types.is_primitive(kind) or types.is_decimal(kind) or types.is_fixed_size_binary(kind):
        yield name, memoryview(array.buffers()[1])[start * kind.byte_width : stop * kind.byte_width]
    elif kind in (pa.string(), pa.binary(), pa.large_string(), pa.large_binary()):
        _, offsets, data = array.buffers()
        width = "i4" if kind in (pa.string(), pa.binary()) else "i8"
        edges = np.frombuffer(offsets, width, stop + 1)[start:]
        yield name + "#", edges[1:] - edges[:-1]
        yield name, memoryview(data or b"")[edges[0] : edges[-1]]
    elif types.is_struct(kind):
        for at, field in enumerate(array.flatten()):
            yield from _parts(field, f"{name}.{at}.")
    elif types.is_list(kind) or types.is_large_list(kind) or types.is_fixed_size_list(kind):
        yield name + "#", array.value_lengths().to_numpy()
        yield from _in_pieces(array.flatten(), name + "[")
    else:
        yield name, "".join(f"{each!r}," for each in array.to_pylist()).encode()
