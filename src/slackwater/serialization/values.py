"""Values as bytes.

A value is a header (version, flags, buffer count, the pickle's length, each buffer's length),
a pickle, and its out-of-band buffers, each aligned to 64 bytes with zeros. A bundle has no pickle,
and each of its buffers is a whole value. Nothing here imports numpy, and cloudpickle is imported
only once a value needs it.
"""

from __future__ import annotations

import ctypes
import functools
import pickle
import struct
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any, cast

from xxhash import xxh3_64, xxh3_64_intdigest

from slackwater.config.limits import KIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import (
    canonical,
    classes,
    gaps,
    masks,
    nans,
    native,
    numbers,
    overlaps,
    records,
    sets,
    tables,
)
from slackwater.serialization.fingerprints import can_be_pickled, digest_of
from slackwater.serialization.picklers import dump
from slackwater.serialization.picklers import goes_by_name as goes_by_name
from slackwater.serialization.picklers import in_former_way as in_former_way
from slackwater.serialization.storing import (
    IN_BAND_BYTES,
    WRITABLE,
    Storing,
    bytes_of,
    dtype_code,
    is_array,
    is_of_a_release,
)

VERSION = 1
ALIGNMENT = 64
SCALARS = tables.SCALARS

_HEADER = struct.Struct("<BBIQ")
_SORTED_SETS = 1  # a flag: the pickle holds sets or NaNs as persistent ids
_BUNDLE = 2  # a flag
_PLAIN_ARRAY = 4  # a flag: the value is one contiguous numpy array of numbers or text
_RECORDS = 8  # a flag: the pickle is followed by records, which count in its length
_NAMING = pickle.STACK_GLOBAL[0]  # a pickle with no such byte names no class
_ZEROS = memoryview(bytes(ALIGNMENT))
_LONG_TEXT = 1024 * KIB
_LONG_TABLE = 10_000


class Serialized:
    """A value's bytes, in parts that may be views of the value itself.

    Two runs of a task made the same value if their bytes are equal, or their `meaning` is and is
    not 0. Only a task's result is given one: see `meanings`.
    """

    __slots__ = ("has_sets", "is_canonical", "kinds", "meaning", "parts", "size")

    def __init__(self, parts: list[memoryview], size: int, is_canonical: bool = False) -> None:
        self.parts = parts
        self.is_canonical = is_canonical  # an equal value is sure to have the same bytes
        self.size = size
        self.meaning = 0
        self.has_sets = False
        self.kinds: Collection[type] = ()  # of the objects in it, but for built-in ones

    def checksum(self) -> int:
        if len(self.parts) == 1:
            return as_checksum(xxh3_64_intdigest(self.parts[0]))
        digest = xxh3_64()
        for part in self.parts:
            digest.update(part)
        return as_checksum(digest.intdigest())

    def tobytes(self) -> bytes:
        return b"".join(self.parts)


class Bundle(list[Any]):
    """Values that are serialised one by one. They come back as `Packed`."""


class Packed(Serialized):
    """A member of a bundle. Serialising it gives the bytes of the value that it stands for."""

    __slots__ = ()


class Streamed(Packed):
    """One that is too large for memory. Its parts are made as they are taken, and only once."""

    __slots__ = ("value",)
    value: Any  # which its maker may set, for a later step of the same task

    def __init__(self, parts: Iterator[memoryview], size: int, meaning: int) -> None:
        super().__init__(cast("list[memoryview]", parts), size)
        self.meaning = meaning


def serialize(
    value: Any, dense: bool = False, first: canonical.Reducer | None = None
) -> Serialized:
    """Views are made `dense` for a piece that is only to be copied into a whole.

    `first` is asked how to store each object within the value, before the usual reducers are.
    """
    kind: Any = type(value)
    is_scalar = kind in SCALARS and (kind not in (str, bytes) or len(value) < KIB)
    if (is_scalar and value == value) or native.needs_no_hooks(value) or goes_by_name(value):
        stream = pickle.dumps(value, 5)
        whole = _HEADER.pack(VERSION, 0, 0, len(stream)) + stream
        return Serialized([memoryview(whole)], len(whole), is_scalar)
    if kind.__module__ == "numpy" and (stored := _of_numbers(value)):
        return stored
    if kind is Packed:
        return Serialized(value.parts, value.size)
    if kind is Streamed:
        return cast("Streamed", value)
    if kind is Bundle:
        return _assemble(_BUNDLE, [], [serialize(member).parts for member in value])
    if kind is str and len(value) >= _LONG_TEXT and value.isascii():
        return _assemble(0, _pickled_in_place(value), [])
    is_table = kind is dict and len(value) >= _LONG_TABLE
    if is_table and (pieces := tables.pickled(value)) and not _has_nans(pieces):
        return _assemble(0, pieces, [])
    if first is None and not is_of_a_release() and (stored := _as_records(value, dense)):
        return stored
    return _pickled(value, dense, first)


def _as_records(value: Any, dense: bool) -> Serialized | None:
    if (written := records.write(value)) is None:
        return None
    chunks: list[Any] = []

    def start() -> Storing:
        chunks.clear()
        written.met.clear()
        (output := Storing(chunks.append, dense, can_be_pickled)).met = written.met
        return output

    try:
        output = _dump_whole(written.rest, start)
    finally:
        written.met.clear()  # which is in a cycle
    if written.is_tangled:
        return None
    flags = _RECORDS | _SORTED_SETS * output.has_ids
    stream = [records.MARK, *chunks, written.data]
    result = _assemble(flags, stream, output.buffers)
    result.kinds = output.kinds.union(written.kinds) - {records.Records}
    return result


def _dump_whole(value: Any, start: Callable[[], Storing]) -> Storing:
    """Pickles it again if some of its arrays turn out to share memory."""

    def again() -> Storing:
        output = start()
        output.hosts, output.moves = hosts, moves
        return output

    if not (output := dump(value, start, True)).mends_pickles:
        return output
    arrays = [each for each in output.met_arrays if id(each) not in output.owners.arrays]
    moves = gaps.moves_of(arrays, hosts := overlaps.hosts_of(arrays))
    return dump(value, again, True) if hosts or moves else output


def serialize_among(
    value: Any, elsewhere: Callable[[int], int | None], first: canonical.Reducer | None = None
) -> Serialized:
    """An object whose id has a number `elsewhere` is left out, and that is its persistent id."""
    return _pickled(value, False, first, elsewhere)


def _pickled(
    value: Any,
    dense: bool = False,
    first: canonical.Reducer | None = None,
    elsewhere: Callable[[int], int | None] | None = None,
) -> Serialized:
    chunks: list[Any] = []

    def start() -> Storing:
        chunks.clear()
        (output := Storing(chunks.append, dense, can_be_pickled, first=first)).elsewhere = elsewhere
        return output

    looks_first = is_of_a_release()
    output = dump(value, start) if looks_first else _dump_whole(value, start)
    has_sets = sets.may_be_in(chunks)
    sort = output.has_ids or has_sets or _has_nans(chunks)
    if sort and looks_first:
        output.buffers.clear()
        output = dump(value, start, sort)
    result = _assemble(_SORTED_SETS if sort else 0, chunks, output.buffers)
    result.has_sets, result.kinds = has_sets, output.kinds
    if output.has_former_meaning:
        result.meaning = as_checksum(digest_of(value, sort, masks.former_meaning))
    return result


def _of_numbers(value: Any) -> Serialized | None:
    """A plain array or a NumPy number, all of whose bytes but its data follow from its type."""
    kind: Any = type(value)
    if not (is_array(kind) and value.flags.c_contiguous) and kind.__name__ not in numbers.NAMES:
        return None
    is_builtin = (dtype := value.dtype).isbuiltin == 1 and dtype.metadata is None
    if (code := _code_of_builtin(dtype) if is_builtin else dtype_code(dtype)) is None:
        return None
    if value.nbytes > IN_BAND_BYTES:
        head = _array_head(kind, code, value.shape)
        return Serialized([head, bytes_of(value)], len(head) + value.nbytes, True)
    stream = numbers.pickled(value, code)
    if sets.may_be_in([stream]) or nans.may_be_in([stream]):
        return None
    whole = _HEADER.pack(VERSION, 0, 0, len(stream)) + stream
    return Serialized([memoryview(whole)], len(whole), True)


def _has_nans(pickles: list[Any]) -> bool:
    return not in_former_way.get() and nans.may_be_in(pickles)


def deserialize(
    view: memoryview,
    *,
    copy: bool | Callable[[memoryview], Any] = False,
    unpickler: type[sets.Unpickler] | None = None,
) -> Any:
    """Rebuilds a value whose buffers are copies, or views of `view` that are writable if it is.

    `copy` may be a function that gives what is to stand for each buffer.
    """
    version, flags, count, length = _HEADER.unpack_from(view)
    if version != VERSION:
        raise ValueError(f"this result has format {version}, and only {VERSION} can be read")
    start = _HEADER.size + 8 * count
    end = start + length
    stream = view[start:end]
    buffers: list[Any] = []
    if count:
        take = copy if callable(copy) else bytearray if copy else memoryview
        for start, size in buffer_spans(view):
            end = start + size
            buffers.append(take(view[start:end]))
    if end > len(view):
        raise ValueError(f"this result is cut short: {len(view)} of {end} bytes")
    if flags & _BUNDLE:
        return [Packed([memoryview(buffer)], len(buffer)) for buffer in buffers]
    try:
        if unpickler or flags & (_SORTED_SETS | _RECORDS):
            return classes.loaded(functools.partial(_load, unpickler, flags, stream, buffers))
        if length <= numbers.LONGEST_PICKLE:
            short = stream.tobytes()
            if _NAMING not in short:
                return pickle.loads(short, buffers=buffers)
            if (value := numbers.loaded(short, buffers)) is not None:
                return value
        return classes.loaded(functools.partial(pickle.loads, stream, buffers=buffers))
    finally:
        buffers.clear()  # a module that was imported meanwhile may hold on to this frame


def _load(unpickler: Any, flags: int, stream: memoryview, buffers: list[Any]) -> Any:
    unpickler = unpickler or sets.Unpickler
    if flags & _RECORDS:
        return records.read(unpickler(stream[len(records.MARK) :], buffers).load(), stream)
    return unpickler(stream, buffers).load()


def buffer_spans(head: memoryview) -> list[tuple[int, int]]:
    """The start and size of each buffer in the serialised value that begins with these bytes."""
    _, _, count, length = _HEADER.unpack_from(head)
    spans, end = [], _HEADER.size + 8 * count + length
    for size in struct.unpack_from(f"<{count}Q", head, _HEADER.size):
        spans.append((start := end + -end % ALIGNMENT, size))
        end = start + size
    return spans


def buffer_head(size: int) -> bytes:
    """The ALIGNMENT bytes that make the `size` bytes after them a value: a buffer of them."""
    stream = pickle.dumps(pickle.PickleBuffer(WRITABLE), 5, buffer_callback=lambda _: False)
    head = _HEADER.pack(VERSION, _PLAIN_ARRAY, 1, len(stream)) + struct.pack("<Q", size) + stream
    return head.ljust(ALIGNMENT, b"\0")


def streamed_bundle(sizes: list[int], members: Iterable[memoryview], meaning: int) -> Streamed:
    """Of values that are serialised already, and have these sizes."""
    head = _HEADER.pack(VERSION, _BUNDLE, len(sizes), 0) + struct.pack(f"<{len(sizes)}Q", *sizes)
    spans = buffer_spans(memoryview(head))

    def parts() -> Iterator[memoryview]:
        yield memoryview(head)
        end = len(head)
        for (start, size), member in zip(spans, members, strict=True):
            yield from filter(None, (_ZEROS[: start - end], member))
            end = start + size

    return Streamed(parts(), sum(spans[-1]), meaning)


def pickle_bytes(view: memoryview) -> int:
    """How much of a serialised value `deserialize` has to parse, as opposed to point at."""
    length: int = _HEADER.unpack_from(view)[3]
    return length


def is_plain_data(view: memoryview) -> bool:
    """An array or a bundle: loading and indexing it runs no code that might write to it."""
    return bool(_HEADER.unpack_from(view)[1] & (_PLAIN_ARRAY | _BUNDLE))


def _assemble(flags: int, chunks: list[Any], buffers: list[list[memoryview]]) -> Serialized:
    """Each buffer is given in parts."""
    parts = [memoryview(chunk).cast("B") for chunk in chunks]
    size = sum(map(len, parts))
    header = _HEADER.pack(VERSION, flags, len(buffers), size)
    lengths = [sum(map(len, buffer)) for buffer in buffers]
    if buffers:
        header += struct.pack(f"<{len(buffers)}Q", *lengths)
    parts.insert(0, memoryview(header))
    size += len(header)
    for buffer, length in zip(buffers, lengths, strict=True):
        padding = -size % ALIGNMENT
        if padding:
            parts.append(_ZEROS[:padding])
        parts += buffer
        size += padding + length
    return Serialized(parts, size)


def _pickled_in_place(text: str) -> list[Any]:
    """Pickle would copy it. An ASCII string's own memory is already its UTF-8."""
    find = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.py_object)(
        ("PyUnicode_AsUTF8", ctypes.pythonapi)
    )
    characters: Any = (ctypes.c_ubyte * len(text)).from_address(find(text))
    characters.owner = text
    head = pickle.PROTO + b"\5" + pickle.BINUNICODE8 + struct.pack("<Q", len(text))
    return [head, memoryview(characters).toreadonly(), pickle.STOP]


_code_of_builtin = functools.cache(dtype_code)  # not for pickle, which would note each repeat


@functools.lru_cache(maxsize=256)
def _array_head(ndarray: Any, code: str, shape: tuple[int, ...]) -> memoryview:
    """Everything before a plain array's data, which depends only on its dtype and shape."""
    template = canonical.Call(ndarray, (shape, code, pickle.PickleBuffer(WRITABLE)))
    stream = pickle.dumps(template, 5, buffer_callback=lambda _: False)
    size = ndarray((), code).itemsize
    for length in shape:
        size *= length
    head = _HEADER.pack(VERSION, _PLAIN_ARRAY, 1, len(stream)) + struct.pack("<Q", size) + stream
    return memoryview(head + bytes(-len(head) % ALIGNMENT))
