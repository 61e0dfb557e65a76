"""Pickles that hold a value and nothing else: no padding, addresses or rest of a larger buffer.

Bytes that a computation never set differ from run to run, which would make a recomputed result
look like a different one. Where no user can see them they are zeroed. Where one can, as under a
numpy mask, they are stored as they are and only left out of the value's meaning: see `meanings`.

A library is imported here only when one of its objects is at hand.
"""

from __future__ import annotations

import ctypes
import functools
import importlib
import pickle
from collections.abc import Callable
from typing import Any

from slackwater.serialization import generators, hdf5, masks
from slackwater.serialization.fields import reduce_exception
from slackwater.serialization.locks import reduce_lock

Reducer = Callable[[Any], Any]  # as `Pickler.reducer_override`

MOST_IN_CHUNK = 2**31 - 1  # bytes of Arrow text whose offsets have 32 bits

_X87_MANTISSA_BITS = 63
_X87_BYTES = 10  # of the 12 or 16 that such a long double takes
_TREE_NODE_WORDS = 9  # in SciPy's ckdtreenode
_TREE_NODE_POINTERS = slice(5, 7)  # SciPy sets them again as it loads a tree
_SLICE_SLACK_BYTES = 256  # Arrow rounds its buffers up


class Call:
    """Pickles as a call."""

    def __init__(self, *call: Any) -> None:
        self._call = call

    def __reduce__(self) -> Any:
        return self._call


def names_of(kind: type) -> set[tuple[str, str]]:
    """The package and name of a class and of each of its bases."""
    return {(str(base.__module__).partition(".")[0], base.__name__) for base in kind.__mro__}


@functools.lru_cache(maxsize=1024)
def reducer_for(kind: type) -> Reducer | None:
    """How to store an object of this type. None: as usual."""
    names = names_of(kind)
    return next((reducer for name, reducer in _STORED.items() if name in names), None)


def is_padded(dtype: Any) -> bool:
    return dtype.char in "gGV" and not dtype.hasobject and _byte_mask(dtype) is not None


def without_padding(data: Any, dtype: Any) -> Any:
    """A copy of the bytes of some items of a padded `dtype`, as a flat array."""
    import numpy as np

    return (np.frombuffer(data, "B").reshape(-1, dtype.itemsize) & _byte_mask(dtype)).ravel()


@functools.lru_cache(maxsize=256)
def _byte_mask(dtype: Any) -> Any:
    """0xFF for each byte of an item that holds part of its value. None if they all do."""
    import numpy as np

    mask = np.zeros(dtype.itemsize, "B")

    def mark(part: Any, start: int) -> None:
        if part.names is not None:
            for field, offset, *_ in part.fields.values():
                mark(field, start + offset)
        elif part.subdtype is not None:
            for at in range(start, start + part.itemsize, part.base.itemsize or 1):
                mark(part.base, at)
        elif part.char in "gG" and np.finfo(np.longdouble).nmant == _X87_MANTISSA_BITS:
            numbers = mask[start : start + part.itemsize].reshape(-1, np.dtype("g").itemsize)
            numbers[:, slice(_X87_BYTES) if part.isnative else slice(-_X87_BYTES, None)] = 0xFF
        else:
            mask[start : start + part.itemsize] = 0xFF

    mark(dtype, 0)
    return None if mask.all() else mask


def _numpy_scalar(value: Any) -> Any:
    if not is_padded(value.dtype):
        return NotImplemented
    rebuild, (dtype, data) = value.__reduce__()
    return rebuild, (dtype, without_padding(data, dtype).tobytes())


def _array_subclass(array: Any) -> Any:
    if not is_padded(array.dtype):
        return NotImplemented
    import numpy as np

    copy = array.copy(order="A")
    items = np.asarray(copy).ravel(order="K").view("B")
    items[:] = without_padding(items, array.dtype)
    return copy.__reduce_ex__(5)


def _kd_tree(tree: Any) -> Any:
    rebuild, arguments, state, *rest = tree.__reduce_ex__(5)
    if type(state) is not tuple or state[0].nbytes != 8 * _TREE_NODE_WORDS * tree.size:
        return NotImplemented  # a subclass with a state of its own
    nodes = state[0].copy()
    words = nodes.view("i8").reshape(-1, _TREE_NODE_WORDS)
    words[:, _TREE_NODE_POINTERS] = 0
    words[words[:, 0] == -1, 2] = words[words[:, 0] == -1, 7:] = 0  # a leaf's split and children
    return rebuild, arguments, (nodes, *state[1:]), *rest


def _nullable_column(column: Any) -> Any:
    if not column._mask.any() or not column._data[column._mask].any():
        return NotImplemented
    data = column._data.copy()
    data[column._mask] = 0
    return type(column)(data, column._mask).__reduce_ex__(5)


def reduce_block(block: Any) -> Any:
    """pandas would copy floats that have gaps column by column, which changes their totals."""
    is_floats = type(block.values).__module__ == "numpy" and block.values.dtype.kind in "fc"
    return block.__reduce__() if is_floats else NotImplemented


def _arrow_column(column: Any) -> Any:
    """pandas would join its chunks into one. Floats are added chunk by chunk."""
    values, kind = column.__arrow_array__(), str(getattr(column.dtype, "pyarrow_dtype", ""))
    is_huge = kind in ("string", "binary") and values.get_total_buffer_size() > MOST_IN_CHUNK
    is_added = column.dtype.kind == "f" and values.num_chunks > 1
    return (type(column), (values,)) if is_huge or is_added else NotImplemented


def _arrow_array(array: Any) -> Any:
    """Arrow pickles all the buffers that a slice points into."""
    import pyarrow as pa

    try:
        if array.get_total_buffer_size() <= array.nbytes * 9 // 8 + _SLICE_SLACK_BYTES:
            return NotImplemented
        return pa.concat_arrays([array]).__reduce_ex__(5)
    except (pa.ArrowNotImplementedError, pa.ArrowTypeError):  # a type that it can't measure
        return NotImplemented


def bytes_of_storage(storage: Any) -> Any:
    """A buffer over a torch storage on the CPU. `Tensor.numpy` would stop it from being resized."""
    buffer: Any = (ctypes.c_ubyte * storage.nbytes()).from_address(storage.data_ptr())
    buffer.owner = storage
    return buffer


def _torch_storage(storage: Any) -> Any:
    """Torch would copy it twice, and name it by its address."""
    whole = getattr(storage, "_untyped_storage", storage)
    if whole.device.type == "meta":
        return NotImplemented
    data = pickle.PickleBuffer(bytes_of_storage(whole.cpu())) if whole.nbytes() else b""
    return load_torch_storage, (data, getattr(storage, "dtype", None), whole.device)


def load_torch_storage(data: Any, dtype: Any, device: Any) -> Any:
    """Stored results name this function."""
    torch: Any = importlib.import_module("torch")
    whole = torch.UntypedStorage(len(data))
    if len(data):
        memoryview(bytes_of_storage(whole)).cast("B")[:] = data
    typed = dtype or torch.uint8  # as torch's own loader gives it
    return torch.TypedStorage(wrap_storage=whole.to(device=device), dtype=typed, _internal=True)


def _local_store(field: str, store: Any) -> Any:
    """Another process has another working folder."""
    if (path := getattr(store, field)).is_absolute():
        return NotImplemented
    make, arguments, state, *_ = store.__reduce_ex__(5)
    return make, arguments, state | {field: path.absolute()}


_STORED: dict[tuple[str, str], Reducer] = {
    ("dask", "SerializableLock"): reduce_lock,
    ("xarray", "SerializableLock"): reduce_lock,
    ("builtins", "BaseException"): reduce_exception,
    ("h5py", "HLObject"): hdf5.reduce,
    ("numpy", "longdouble"): _numpy_scalar,
    ("numpy", "clongdouble"): _numpy_scalar,
    ("numpy", "void"): _numpy_scalar,
    ("numpy", "MaskedArray"): masks.reduce,
    ("numpy", "ndarray"): _array_subclass,
    ("numpy", "BitGenerator"): generators.reduce,
    ("random", "Random"): generators.reduce,
    ("pandas", "Block"): reduce_block,
    ("pandas", "BaseMaskedArray"): _nullable_column,
    ("pandas", "ArrowExtensionArray"): _arrow_column,
    ("pyarrow", "Array"): _arrow_array,
    ("scipy", "cKDTree"): _kd_tree,
    ("zarr", "LocalStore"): functools.partial(_local_store, "root"),
    ("zarr", "ZipStore"): functools.partial(_local_store, "path"),
    ("torch", "TypedStorage"): _torch_storage,
    ("torch", "UntypedStorage"): _torch_storage,
}
