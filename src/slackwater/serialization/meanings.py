"""A digest of what a value is, by which two runs of a task are compared when their bytes differ.

Equal values are often pickled differently. Pickle notes which equal parts are one object, libraries
pickle their caches, Arrow keeps its chunks, and some bytes were never set. A *meaning* is a hash
that has none of that. Native code walks the value, and this module tells it each type's parts.

A library is imported here only when one of its objects is at hand.
"""

from __future__ import annotations

import copyreg
import functools
import io
import sys
from collections.abc import Iterator
from contextvars import ContextVar
from operator import methodcaller
from types import FunctionType
from typing import Any

from xxhash import xxh3_64, xxh3_64_digest, xxh3_64_intdigest

from slackwater.config.limits import MIB
from slackwater.protocol.base import as_checksum
from slackwater.serialization import (
    arrow,
    canonical,
    class_changes,
    frames,
    locks,
    masks,
    native,
    picklers,
    records,
    sets,
    storing,
    values,
    views,
)
from slackwater.serialization.native import IS_LEAF, Treatment

FOLLOWS_FROM_INPUTS = 1  # the meaning of what Slackwater's own code makes of its inputs alone
MOST_STEPS = 16  # for each stored byte, in hashing the members of sets one by one

_steps_left: ContextVar[int] = ContextVar("steps_left")
_items_of_tuple = vars(tuple)["__getnewargs__"]
_MOST_TYPES = 1024
_PIECE_BYTES = MIB
# Whether equal objects of these packages are one object depends on what their process did before.
_BY_VALUE = frozenset({"numpy", "pandas", "pyarrow", "dateutil", "pytz", "builtins"})


def serialize_result(value: Any, dense: bool = False) -> values.Serialized:
    """A task's result, with its meaning unless equal values always have equal bytes."""
    stored = class_changes.without_changes(lambda: values.serialize(value, dense))
    if not (stored.is_canonical or stored.meaning):
        stored.meaning = meaning_of(value, stored.size, stored.has_sets)
    return stored


def meaning_of(value: Any, size: int, has_sets: bool = False) -> int:
    """0 if the bytes will do, or nothing better can be had. `size` is about how many there are."""
    kind = type(value)
    if kind is values.Packed or kind is values.Streamed:
        return int(value.meaning)
    if kind in values.SCALARS or (kind.__module__ == "numpy" and _is_plain_numpy(value)):
        return 0
    if (former := storing.former_meaning.get()) is not None:
        return former(value, size, has_sets)
    token = _steps_left.set(MOST_STEPS * size + MIB)
    try:
        return as_checksum(_digest(value)[0])
    except Exception:
        return 0
    finally:
        _steps_left.reset(token)


def _is_plain_numpy(value: Any) -> bool:
    is_data = storing.is_array(type(value)) or isinstance(value, sys.modules["numpy"].generic)
    return is_data and storing.dtype_code(value.dtype) is not None


def _learn(kind: type) -> Treatment:
    if len(_treatments) >= _MOST_TYPES:
        _treatments.clear()
    treatment = _treatments[kind] = _treatment(kind)
    return treatment


_treatments: dict[type, Treatment] = {}
_digest = native.digester(_treatments, _learn)


def _treatment(kind: Any) -> Treatment:
    name = f"{kind.__module__}.{kind.__name__}"
    if name in _SIMPLE:
        return _SIMPLE[name]._replace(tag=xxh3_64_intdigest(name.encode()))
    if issubclass(kind, type | FunctionType):
        return Treatment(_definition)
    reducer, is_by_value = reducer_for(kind)
    flags = 0 if is_by_value or not kind.__dictoffset__ else native.HAS_IDENTITY
    if reducer is None and (plain := records.plain_kind(kind)):
        return Treatment(vars if plain == records.INSTANCE else _items_of_tuple, kind, flags)
    return Treatment(functools.partial(_reduced, reducer), None, flags)


def _reduced(reducer: canonical.Reducer | None, value: Any) -> Any:
    reduced = NotImplemented if reducer is None else reducer(value)
    if reduced is NotImplemented:
        registered = copyreg.dispatch_table.get(type(value))
        try:
            reduced = registered(value) if registered else value.__reduce_ex__(5)
        except TypeError:
            reduced = picklers.cloud_pickler().dispatch_table[type(value)](value)
    if isinstance(reduced, str):
        return getattr(value, "__module__", None), reduced
    return *reduced[:3], *(items and list(items) for items in reduced[3:5])


def _definition(value: Any) -> Any:
    """Of a class or a function."""
    reduced = NotImplemented
    if not picklers.is_found_by_name(value):
        reduced = picklers.cloud_pickler()(io.BytesIO()).reduce_as_usual(value)
    if reduced is NotImplemented:
        return value.__module__, value.__qualname__
    if len(reduced) < 3 or not isinstance(value, type):
        return reduced[:3]
    # A class that goes by value has a random name for cloudpickle's own use, and pickle's cache.
    attributes = {name: each for name, each in reduced[2][0].items() if name != "__slotnames__"}
    return value.__name__, value.__bases__, attributes


def _method(method: Any) -> Any:
    name = getattr(method, "__name__", "")
    is_own = getattr(method.__self__, name, None) == method
    return method.__self__, name if is_own else method.__func__


def _members(members: Any) -> list[Any]:
    """Objects that hash by their address are in another order in each process.

    So each is hashed alone, with any such sets within it as they come.
    """
    try:
        return sets.sorted_if_unstable(members) or list(members)
    except TypeError:
        left, digests = _steps_left.get(), []
    _steps_left.set(0)
    for each in members:
        if left <= 0:
            return list(members)
        digest, steps = _digest(each)
        digests.append(digest)
        left -= steps
    _steps_left.set(left)
    return [sorted(digests)]


def _array(array: Any) -> Any:
    dtype, items, places = layout_of(array)
    if array.dtype.hasobject:
        return array.shape, dtype, places, items.flat if dtype.kind == "O" else items.tolist()
    if type(dtype) is str and items.nbytes <= _PIECE_BYTES // 16:
        return array.shape, dtype, places, items.tobytes()
    digest = xxh3_64()
    for data in data_of(items):
        digest.update(data)
    return array.shape, dtype, places, digest.digest()


def layout_of(array: Any) -> tuple[Any, Any, Any]:
    """Its type, its items, and their places in it if it is a view."""
    dtype = storing.dtype_code(array.dtype) or array.dtype
    if array.ndim > 1 and array.size and not array.flags.c_contiguous and views.has_core(array):
        return dtype, *views.core_of(array)
    return dtype, array, None


def data_of(array: Any) -> Iterator[Any]:
    """The bytes of its items, with no padding."""
    is_padded = canonical.is_padded(array.dtype)
    for piece in _pieces(array) if array.nbytes else ():
        data = piece.view("B")
        yield canonical.without_padding(data, array.dtype) if is_padded else data


def _pieces(array: Any) -> Iterator[Any]:
    """Its items in order, in short flat arrays with no gaps."""
    count = max(_PIECE_BYTES // array.itemsize, 1)
    if array.ndim < 2 or array.flags.c_contiguous:
        flat = array.reshape(-1)
        return (flat[at : at + count].ravel() for at in range(0, len(flat), count))
    if (rows := count // array[0].size) == 0:
        return (piece for row in array for piece in _pieces(row))
    return (array[at : at + rows].ravel() for at in range(0, len(array), rows))


@functools.lru_cache(maxsize=_MOST_TYPES)
def reducer_for(kind: type) -> tuple[canonical.Reducer | None, bool]:
    """How to reduce an object of this type, and whether its identity is of no account."""
    names = canonical.names_of(kind)
    reducer = next((reducer for name, reducer in _REDUCERS.items() if name in names), None)
    is_by_value = str(kind.__module__).partition(".")[0] in _BY_VALUE
    return reducer or canonical.reducer_for(kind), is_by_value


def _masked_array(array: Any) -> Any:
    import numpy as np

    if masks.reduce(array) is NotImplemented:
        return NotImplemented
    view = array.view()  # asking for the fill value sets it
    shown = np.asarray(view if array.dtype.hasobject else view.filled(np.zeros((), array.dtype)))
    own = {name: each for name, each in vars(array).items() if not name.startswith("_")}
    return tuple, (type(array), shown, array.mask, view.fill_value, array.hardmask, own)


def _random_state(state: Any) -> Any:
    """An object that was given no seed refers to its process's generator."""
    is_global = state is sys.modules["numpy.random"].mtrand._rand
    return (tuple, ("numpy.random",)) if is_global else NotImplemented


def _spline(spline: Any) -> Any:
    """FITPACK fills only the first part of its arrays, and two of them are its working space."""
    state = dict(vars(spline))
    knots, coefficients, degree = state["_eval_args"]
    state["_eval_args"] = knots, coefficients[: len(knots) - degree - 1], degree
    state["_data"] = [each for at, each in enumerate(state["_data"]) if at not in (8, 9, 11, 12)]
    return tuple, (type(spline), state)


def _task_state(state: Any) -> Any:
    """Prefect wraps each task's value in a record of when it ran, and under which ids."""
    is_record = ("prefect", "ResultRecord") in canonical.names_of(type(state.data))
    value = state.data.result if is_record else state.data
    return tuple, (state.type.value, state.message, value)


def _vectorizer(model: Any) -> Any:
    """It keeps the address of its stop words, so as to check them only once."""
    state = {name: each for name, each in model.__getstate__().items() if name != "_stop_words_id"}
    return tuple, (type(model), state)


def _file_manager(manager: Any) -> Any:
    """It has a random name in its process's cache of open files."""
    if type(state := manager.__getstate__()) is not tuple:
        return NotImplemented
    return tuple, (type(manager), [each for each in state if each is not manager._manager_id])


def _lock(lock: Any) -> Any:
    """A library's own has a random name in each process."""
    return (tuple, (type(lock),)) if locks.guards_one_process(lock) else NotImplemented


_SIMPLE = {
    "builtins.int": Treatment(hex),  # of over 64 bits
    "builtins.str": Treatment(methodcaller("encode", errors="surrogatepass")),
    "builtins.bytearray": Treatment(xxh3_64_digest),
    "builtins.set": Treatment(native.unless_stable(_members)),
    "builtins.frozenset": Treatment(native.unless_stable(_members)),
    "builtins.method": Treatment(_method),
    "pickle.PickleBuffer": Treatment(lambda buffer: xxh3_64_digest(buffer.raw())),
    "decimal.Decimal": Treatment(str, flags=IS_LEAF),
    "datetime.date": Treatment(methodcaller("toordinal"), flags=IS_LEAF),
    "datetime.datetime": Treatment(methodcaller("__reduce_ex__", 5), flags=IS_LEAF),
    "datetime.timedelta": Treatment(methodcaller("__reduce__"), flags=IS_LEAF),
    "numpy.float64": Treatment(float, flags=IS_LEAF),
    "numpy.int64": Treatment(int, flags=IS_LEAF),
    "numpy.ndarray": Treatment(_array),
    "numpy.flatiter": Treatment(iter, flags=native.IS_ITERATOR),
}
_REDUCERS: dict[tuple[str, str], canonical.Reducer] = {
    ("numpy", "MaskedArray"): _masked_array,
    ("numpy", "RandomState"): _random_state,
    **frames.REDUCERS,
    ("prefect", "State"): _task_state,
    ("pyarrow", "Array"): lambda array: (tuple, (array.type, arrow.digest_of([array]))),
    ("pyarrow", "ChunkedArray"): lambda a: (list, (a.type, arrow.digest_of(a.iterchunks()))),
    ("scipy", "UnivariateSpline"): _spline,
    ("sklearn", "CountVectorizer"): _vectorizer,
    ("sklearn", "HashingVectorizer"): _vectorizer,
    ("xarray", "CachingFileManager"): _file_manager,
    ("xarray", "SerializableLock"): _lock,
    ("slackwater", "Packed"): lambda packed: (int, (packed.meaning or packed.checksum(),)),
    ("slackwater", "Timing"): lambda _: (float, ()),
    # It holds pickles, whose bytes may make equal sources look unlike. Both views are right.
    ("slackwater", "Survey"): lambda _: (int, (FOLLOWS_FROM_INPUTS,)),
    ("slackwater", "WholePart"): lambda _: (int, (FOLLOWS_FROM_INPUTS,)),
    ("slackwater", "NoteSummary"): lambda _: (int, (FOLLOWS_FROM_INPUTS,)),
}
