"""Values as bytes.

A value is a header (version, flags, buffer count, the pickle's length, each buffer's length),
a pickle, and its out-of-band buffers, each aligned to 64 bytes with zeros. A bundle has no pickle,
and each of its buffers is a whole value. Nothing here imports numpy, and cloudpickle is imported
only once a value needs it.
"""

from __future__ import annotations

import ctypes
import functools
import math
import pickle
import struct
from collections.abc import Callable, Collection
from contextvars import ContextVar
from typing import Any

from xxhash import xxh3_64, xxh3_64_intdigest

from slackwater.config.limits import KIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import (
    attributes,
    canonical,
    cells,
    classes,
    fields,
    gaps,
    masks,
    nans,
    native,
    numbers,
    overlaps,
    owners,
    records,
    sentinels,
    set_tables,
    sets,
    tables,
    views,
)
from slackwater.serialization.picklers import Output, dump
from slackwater.serialization.picklers import goes_by_name as goes_by_name
from slackwater.serialization.picklers import in_former_way as in_former_way

VERSION = 1
ALIGNMENT = 64
SCALARS = tables.SCALARS

# Set for a task from state folders 1 to 4, which have meanings of another kind: see `former`.
former_meaning: ContextVar[Callable[[Any, int, bool], int] | None] = ContextVar(
    "former_meaning", default=None
)
# Set too for one that 0.1 finished, which stored arrays in full, and left the rest to pickle.
in_first_way = ContextVar("in_first_way", default=False)

_HEADER = struct.Struct("<BBIQ")
_SORTED_SETS = 1  # a flag: the pickle holds sets or NaNs as persistent ids
_BUNDLE = 2  # a flag
_PLAIN_ARRAY = 4  # a flag: the value is one contiguous numpy array of numbers or text
_RECORDS = 8  # a flag: the pickle is followed by records, which count in its length
_NAMING = pickle.STACK_GLOBAL[0]  # a pickle with no such byte names no class
_ZEROS = memoryview(bytes(ALIGNMENT))
_IN_BAND_BYTES = 256  # a smaller array isn't worth its padding
_LONG_RUN = 64 * KIB
_LONG_TEXT = 1024 * KIB
_LONG_TABLE = 10_000
_WRITABLE = bytearray()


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

    def start() -> _Storing:
        chunks.clear()
        written.met.clear()
        (output := _Storing(chunks.append, dense)).met = written.met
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


def _dump_whole(value: Any, start: Callable[[], _Storing]) -> _Storing:
    """Pickles it again if some of its arrays turn out to share memory."""

    def again() -> _Storing:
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

    def start() -> _Storing:
        chunks.clear()
        (output := _Storing(chunks.append, dense, first=first)).elsewhere = elsewhere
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
        result.meaning = as_checksum(_digest(value, sort, masks.former_meaning))
    return result


def _of_numbers(value: Any) -> Serialized | None:
    """A plain array or a NumPy number, all of whose bytes but its data follow from its type."""
    kind: Any = type(value)
    if not (is_array(kind) and value.flags.c_contiguous) and kind.__name__ not in numbers.NAMES:
        return None
    is_builtin = (dtype := value.dtype).isbuiltin == 1 and dtype.metadata is None
    if (code := _code_of_builtin(dtype) if is_builtin else dtype_code(dtype)) is None:
        return None
    if value.nbytes > _IN_BAND_BYTES:
        head = _array_head(kind, code, value.shape)
        return Serialized([head, _bytes_of(value)], len(head) + value.nbytes, True)
    stream = numbers.pickled(value, code)
    if sets.may_be_in([stream]) or nans.may_be_in([stream]):
        return None
    whole = _HEADER.pack(VERSION, 0, 0, len(stream)) + stream
    return Serialized([memoryview(whole)], len(whole), True)


def is_of_a_release() -> bool:
    """Whether the running task is from state folders 1 to 4, which have its result's checksum."""
    return in_former_way.get() or former_meaning.get() is not None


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
    stream = pickle.dumps(pickle.PickleBuffer(_WRITABLE), 5, buffer_callback=lambda _: False)
    head = _HEADER.pack(VERSION, _PLAIN_ARRAY, 1, len(stream)) + struct.pack("<Q", size) + stream
    return head.ljust(ALIGNMENT, b"\0")


def pickle_bytes(view: memoryview) -> int:
    """How much of a serialised value `deserialize` has to parse, as opposed to point at."""
    length: int = _HEADER.unpack_from(view)[3]
    return length


def is_plain_data(view: memoryview) -> bool:
    """An array or a bundle: loading and indexing it runs no code that might write to it."""
    return bool(_HEADER.unpack_from(view)[1] & (_PLAIN_ARRAY | _BUNDLE))


def fingerprint(value: Any) -> int | None:
    """Changes if the value does, within one process. None if the value can't be pickled."""
    try:
        return _digest(value)
    except Exception:
        return None


def _can_be_pickled(value: Any) -> bool:
    return fingerprint(value) is not None


def _digest(value: Any, sort: bool = False, masked: canonical.Reducer | None = None) -> int:
    digest = xxh3_64()

    def start() -> _Storing:
        digest.reset()
        (output := _Storing(digest.update, False, masked)).mends_pickles = False
        return output

    for buffer in dump(value, start, sort).buffers:
        for part in buffer:
            digest.update(part)
    return digest.intdigest()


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


def is_array(kind: type) -> bool:
    return kind.__name__ == "ndarray" and kind.__module__ == "numpy"


def _bytes_of(array: Any) -> memoryview:
    """An array's bytes in C order, even if its type (datetime64) has no buffer format."""
    return memoryview(array.ravel().view("B"))


def _runs_of(array: Any) -> list[memoryview]:
    """Its bytes in C order. Long runs of them, as in a trimmed block, are not copied."""
    run = array
    while run.ndim > 1 and not run.flags.c_contiguous:
        run = run[0]
    if run is array or not run.flags.c_contiguous or run.nbytes < _LONG_RUN:
        return [_bytes_of(array)]
    return [part for each in array for part in _runs_of(each)]


def _strides_of_a_copy(array: Any) -> list[int]:
    return [array.itemsize * math.prod(array.shape[axis + 1 :]) for axis in range(array.ndim)]


def dtype_code(dtype: Any) -> str | None:
    """A short string that says all there is to say about a dtype without padding, if one does."""
    plain = dtype.kind in "biufcmMSU" and type(dtype).__module__ == "numpy.dtypes"
    plain = plain and dtype.itemsize and not canonical.is_padded(dtype)
    return dtype.str if plain and dtype.metadata is None and dtype.names is None else None


_code_of_builtin = functools.cache(dtype_code)  # not for pickle, which would note each repeat


@functools.lru_cache(maxsize=256)
def _array_head(ndarray: Any, code: str, shape: tuple[int, ...]) -> memoryview:
    """Everything before a plain array's data, which depends only on its dtype and shape."""
    template = canonical.Call(ndarray, (shape, code, pickle.PickleBuffer(_WRITABLE)))
    stream = pickle.dumps(template, 5, buffer_callback=lambda _: False)
    size = ndarray((), code).itemsize
    for length in shape:
        size *= length
    head = _HEADER.pack(VERSION, _PLAIN_ARRAY, 1, len(stream)) + struct.pack("<Q", size) + stream
    return memoryview(head + bytes(-len(head) % ALIGNMENT))


class _Storing(Output):
    def __init__(
        self,
        write: Callable[[Any], object],
        dense: bool,
        masked: canonical.Reducer | None = None,
        first: canonical.Reducer | None = None,
    ) -> None:
        self._write, self._first = write, first
        self.buffers: list[list[memoryview]] = []  # each in parts
        self.has_former_meaning = False
        self.kinds: set[type] = set()
        self._is_former, self._dense, self._masked = in_former_way.get(), dense, masked
        self.names_nans = not self._is_former
        self._is_first = self._is_former and in_first_way.get()
        self._arrays: dict[int, list[memoryview]] = {}  # by the id of the buffer that stands in
        # See `attributes`, `overlaps` and `owners`.
        self.mends_pickles = not (is_of_a_release() or views.keeps_fewer.get())
        self.owners = owners.Owners()
        self.met_arrays: list[Any] = []
        self.hosts: list[overlaps.Host] = []
        self.moves: gaps.Moves = {}
        self._cores: set[int] = set()  # the ids of the arrays that stand in for views

    def write(self, data: Any) -> None:
        self._write(data)

    def stand_in(self, members: Any) -> tuple[Any, ...] | None:
        if self._is_former or not sets.have_own_hashes(members):
            return super().stand_in(members)
        table = set_tables.table_of(members)
        return table and (list(members), table)

    def take(self, buffer: pickle.PickleBuffer) -> None:
        self.buffers.append(self._arrays.pop(id(buffer), []) or [buffer.raw()])

    def reduce(self, value: Any, usual: canonical.Reducer) -> Any:
        if self._first is not None and (reduced := self._first(value)) is not NotImplemented:
            return reduced
        kind: Any = type(value)
        if kind is object:
            return sentinels.reduce(value)
        self.kinds.add(kind)
        if self.mends_pickles and (name := sentinels.name_in_dataclasses(value)):
            return name
        is_error = self.mends_pickles and issubclass(kind, BaseException)
        if is_error and (reduced := fields.without_init(value)) is not NotImplemented:
            return reduced
        reducer = self._reduce_array if is_array(kind) else canonical.reducer_for(kind)
        if self._is_first and not is_array(kind):
            reducer = None
        if self._is_former and reducer is masks.reduce:
            self.has_former_meaning, reducer = True, self._masked
        if self._is_former and reducer is canonical.reduce_block:
            reducer = None
        role = owners.role_of(kind) if self.mends_pickles else None
        if role and (reduced := self.owners.reduce(value, role)) is not NotImplemented:
            return reduced
        lacks_attributes = self.mends_pickles and attributes.are_left_out(kind)
        if reducer is None and self._first is None and not (role or lacks_attributes):
            self.leave_to_pickle(kind)
        reduced = NotImplemented if reducer is None else reducer(value)
        if lacks_attributes:
            reduced = attributes.added_to(reduced, value, _can_be_pickled)
        return usual(value) if reduced is NotImplemented else reduced

    def _buffer_of(self, parts: list[memoryview]) -> pickle.PickleBuffer:
        """Pickle marks read-only buffers as such, so it is shown a writable stand-in."""
        self._arrays[id(buffer := pickle.PickleBuffer(_WRITABLE))] = parts
        return buffer

    def _spaced(self, rows: Any) -> canonical.Call | None:
        code, gap = dtype_code(rows.dtype), _ZEROS[: rows.itemsize]
        if code is None or len(runs := _runs_of(rows)) < len(rows):
            return None
        data = self._buffer_of([*(part for run in runs for part in (run, gap)), gap])
        return canonical.Call(type(rows), ((rows.size + len(rows) + 1,), code, data, 0, None))

    def _reduce_view(self, array: Any) -> Any:
        reduced = NotImplemented
        if not (self._is_former or self._dense or array.flags.c_contiguous):
            reduced = views.reduce_view(array, self._spaced)
        if reduced is NotImplemented and array.nbytes > _IN_BAND_BYTES and not all(array.strides):
            reduced = NotImplemented if self._is_first else views.reduce_broadcast(array)
        if reduced is not NotImplemented:
            self._cores.add(id(views.core_in(reduced)))
        return reduced

    def _reduce_shared(self, array: Any) -> Any:
        if self._dense or id(array) in self._cores or id(array) in self.owners.arrays:
            return NotImplemented
        self.met_arrays.append(array)
        if not (self.hosts or self.moves):
            return NotImplemented
        dtype = dtype_code(array.dtype) or array.dtype
        return gaps.reduce(array, dtype, self.moves) or overlaps.reduce(array, dtype, self.hosts)

    def _reduce_array(self, array: Any) -> Any:
        for reducer in (self._reduce_shared, self._reduce_view):
            if (reduced := reducer(array)) is not NotImplemented:
                return reduced
        if array.dtype.hasobject and not is_of_a_release():
            return cells.reduce(array)
        if array.dtype.hasobject or not array.dtype.itemsize:
            return NotImplemented
        dense, strides = array, None
        if not array.flags.c_contiguous:
            # Keeping the axes' order in memory keeps sums of floats the same to the last bit.
            axes = list(range(array.ndim))
            # An axis that was added with None has no stride, but repeats nothing.
            if all(array.strides if self._is_former else array.squeeze().strides):
                axes.sort(key=lambda axis: -abs(array.strides[axis]))
            dense = array.transpose(axes)
            steps = dense.strides if dense.flags.c_contiguous else _strides_of_a_copy(dense)
            strides = tuple(steps[axes.index(axis)] for axis in range(array.ndim))
        if canonical.is_padded(array.dtype):
            dense = canonical.without_padding(_bytes_of(dense), array.dtype)
        data: Any
        if array.nbytes <= _IN_BAND_BYTES:
            data = bytearray(dense.tobytes())
        else:
            data = self._buffer_of(_runs_of(dense))
        dtype = dtype_code(array.dtype) or array.dtype
        return type(array), (array.shape, dtype, data, 0, strides)
