"""Makes an array in smaller chunks from the start, if its own are too large for a worker.

That is done for a step which gives the same values from any chunks: a rechunk, or a choice among
the values along an axis, such as a median. Sums are left alone, as their order would change.
"""

from __future__ import annotations

import inspect
import math
import weakref
from collections.abc import Callable, Iterable
from contextvars import ContextVar
from functools import partial
from itertools import accumulate, pairwise
from typing import Any

import numpy as np
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize

from slackwater.config.limits import MIB
from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import is_on, slot_memory
from slackwater.dask_compat.twins import stands_for

_DASKS_LONGEST_AXIS = 1000  # along which it finds a `nanquantile` without NumPy's
LEAST_LARGE = 32 * MIB  # no worker finds a smaller chunk too large
MOST_WHOLE = 1 / 3  # of a slot's memory
PIECE = 1 / 16  # likewise
_CHOICES = "quantile", "median", "argmin", "argmax"  # whose results are in C order

Chunks = tuple[tuple[int, ...], ...]
Remake = Callable[[Chunks], Any]  # gives an array's values in chunks that divide its own

_remakes: dict[int, Remake] = {}  # by the id of an array's last layer, which its copies share
_is_remaking = ContextVar("is_remaking", default=False)  # when only values count


def install(package: Any) -> None:
    """With query planning, arrays are expressions, and have no layers."""
    if package.array_expr_enabled():
        return
    for function, remake in (
        (package.from_array, _read),
        (package.concatenate, _concatenated),
        (package.transpose, _transposed),
        (package.core.elemwise, _by_element),
        (package.Array.astype, _by_element),
    ):
        divert(function, partial(_noting, remake))
    divert(package.rechunk, _rechunk)
    for name in (prefix + each for each in _CHOICES for prefix in ("", "nan")):
        divert(getattr(package.reductions, name), _choice)


def _largest(chunks: Chunks, dtype: Any) -> float:
    return float(math.prod(map(max, chunks)) * dtype.itemsize)


def _noting(remake: Any, original: Any, /, *args: Any, **kwargs: Any) -> Any:
    made = original(*args, **kwargs)
    if hasattr(made, "dask") and _largest(made.chunks, made.dtype) > LEAST_LARGE:
        given = (e for each in args for e in (each if isinstance(each, list | tuple) else [each]))
        is_new = made.name not in [each.name for each in given if type(each) is type(made)]
        layer = made.dask.layers.get(made.name)
        if is_new and layer is not None and (found := remake(original, *args, **kwargs)):
            _remakes[id(layer)] = found
            weakref.finalize(layer, _remakes.pop, id(layer), None)
    return made


def _as_it_is(value: Any) -> Any:
    """Its user may assign to it later. Dask's own arrays are copied without their values."""
    if isinstance(value, list | tuple):
        return (list if isinstance(value, list) else tuple)(map(_as_it_is, value))
    is_array = hasattr(value, "shape") and hasattr(value, "copy") and not isinstance(value, type)
    return value.copy() if is_array else value


def _read(original: Any, *args: Any, **kwargs: Any) -> Remake | None:
    """An array that is in memory already is one argument, however it is cut."""
    given = inspect.signature(original).bind(*args, **kwargs).arguments
    if isinstance(given["x"], np.ndarray | list | tuple):
        return None
    name, given["x"] = given.get("name"), _as_it_is(given["x"])

    def remake(chunks: Chunks) -> Any:
        own = f"{name}-{tokenize(chunks)}" if type(name) is str else name
        return original(**given | {"chunks": chunks, "name": own})

    return remake


def _concatenated(original: Any, seq: Any, axis: Any = 0, **kwargs: Any) -> Remake | None:
    def remake(chunks: Chunks) -> Any:
        ends, parts = list(accumulate(chunks[axis])), []
        for each, stop in zip(seq, accumulate(each.shape[axis] for each in seq), strict=True):
            own = list(chunks)
            span = np.searchsorted(ends, [stop - each.shape[axis], stop], "right")
            own[axis] = chunks[axis][slice(*span)]
            parts.append(each.rechunk(tuple(own)))
        return original(parts, axis, **kwargs)

    are_lazy = isinstance(seq, list | tuple) and all(hasattr(each, "dask") for each in seq)
    if not (are_lazy and axis is not None and all(each.size for each in seq)):
        return None
    seq = list(map(_as_it_is, seq))
    return remake


def _transposed(original: Any, a: Any, axes: Any = None) -> Remake:
    a, axes = _as_it_is(a), _as_it_is(axes)
    order = np.argsort(np.arange(a.ndim)[list(axes) if axes else slice(None, None, -1)])
    return lambda chunks: original(a.rechunk(tuple(chunks[each] for each in order)), axes)


def _by_element(original: Any, *args: Any, **kwargs: Any) -> Remake | None:
    def cut(value: Any, chunks: Chunks) -> Any:
        if not hasattr(value, "dask") or not getattr(value, "ndim", 0):
            return value
        pairs = zip(value.shape, chunks[-value.ndim :], strict=True)
        return value.rechunk(tuple((1,) if length == 1 else each for length, each in pairs))

    if kwargs.get("out") is not None or kwargs.get("where", True) is not True or kwargs.get("name"):
        return None
    args = tuple(map(_as_it_is, args))
    return lambda chunks: original(*(cut(each, chunks) for each in args), **kwargs)


def _in_pieces(x: Any, axes: Iterable[int], wanted: Chunks | None = None) -> Any:
    """It is cut along the first of these axes, where the `wanted` chunks are if that is enough."""
    layer = x.dask.layers.get(x.name)
    if (remake := _remakes.get(id(layer))) is None or not is_on():
        return x
    memory, chunks = slot_memory(), list(x.chunks)
    if not memory or _largest(x.chunks, x.dtype) < MOST_WHOLE * memory:
        return x
    for axis in axes:
        if wanted and _largest(tuple(chunks), x.dtype) > PIECE * memory:
            edges = {0, *accumulate(chunks[axis]), *accumulate(wanted[axis])}
            chunks[axis] = tuple(stop - start for start, stop in pairwise(sorted(edges)))
        if (excess := _largest(tuple(chunks), x.dtype) / (PIECE * memory)) > 1:
            most = max(int(max(chunks[axis]) / excess), 1)
            lengths = (min(most, n - at) for n in chunks[axis] for at in range(0, n, most))
            chunks[axis] = tuple(lengths)
    token = _is_remaking.set(True)
    try:
        return x if tuple(chunks) == x.chunks else remake(tuple(chunks))
    finally:
        _is_remaking.reset(token)


def _rechunk(original: Any, x: Any, *args: Any, **kwargs: Any) -> Any:
    made = _noting(lambda *_, **__: x.copy().rechunk, original, x, *args, **kwargs)
    if not _remakes or not 2 * _largest(made.chunks, x.dtype) <= _largest(x.chunks, x.dtype):
        return made
    given = inspect.signature(original).bind(x, *args, **kwargs).arguments
    limits = given.get("threshold"), given.get("block_size_limit")
    if not (_is_remaking.get() or _gives_c_order(x, made.chunks, *limits)):
        return made
    pieces = _in_pieces(x, range(x.ndim), made.chunks)
    return made if pieces is x else _in_place_of(made, pieces)


def _gives_c_order(x: Any, chunks: Chunks, *limits: Any) -> bool:
    """Later sums show a block's order in memory. Dask copies a slice of half a chunk or less.

    Any other slice keeps its chunk's order, which is not known.
    """
    from dask.array.rechunk import plan_rechunk

    is_in_order = False
    for old, new in pairwise([x.chunks, *plan_rechunk(x.chunks, chunks, x.itemsize, *limits)]):
        shares = [_shares(*each) for each in zip(old, new, strict=True)]
        is_only_joined = all(each.min() == 1 for each in shares)
        is_copied = math.prod(each.max() for each in shares) <= 1 / 2
        is_in_order = is_copied or (is_in_order and is_only_joined)
    return is_in_order


def _shares(old: tuple[int, ...], new: tuple[int, ...]) -> Any:
    """Of its old chunk, that each slice along one axis has."""
    ends = np.cumsum(old)
    edges = np.union1d(np.append(ends, 0), np.cumsum(new))
    return np.diff(edges) / np.array(old)[ends.searchsorted(edges[1:])]


def in_c_order(block: Any) -> Any:
    """Stored tasks name this function."""
    is_unlike = isinstance(block, np.ndarray) and not block.flags.c_contiguous
    return block.copy(order="C") if is_unlike else block


def _choice(original: Any, a: Any, *args: Any, **kwargs: Any) -> Any:
    made = original(a, *args, **kwargs)
    if not (_remakes and hasattr(a, "dask")):
        return made
    given = inspect.signature(original).bind(a, *args, **kwargs).arguments
    if given.get("axis") is None or not given.get("out") is given.get("weights") is None:
        return made
    others = np.delete(np.arange(a.ndim), given["axis"]).tolist()
    if original.__name__ == "nanquantile" and not _is_in_c_order(a, others, given):
        return made  # later sums would show the difference
    pieces = _in_pieces(a, others)
    return made if pieces is a else _in_place_of(made, original(pieces, *args, **kwargs))


def _is_in_c_order(a: Any, other_axes: list[int], given: dict[str, Any]) -> bool:
    """Whether `nanquantile`'s blocks are. NumPy's are not, if there are several quantiles."""
    is_short = other_axes == [*range(a.ndim - 1)] and a.shape[-1] <= _DASKS_LONGEST_AXIS
    is_dasks = is_short and given.get("method", "linear") == "linear" and np.ndim(given["q"]) == 1
    return is_dasks or not np.ndim(given["q"])


def _in_place_of(made: Any, equal: Any) -> Any:
    """With its chunks and its name, which seeds the sampling of a later sort."""
    equal = equal.rechunk(made.chunks)
    keys = (((made.name, *at), (equal.name, *at)) for at in np.ndindex(*made.numblocks))
    layer: dict[Any, Any] = {key: Task(key, in_c_order, TaskRef(other)) for key, other in keys}
    graph = HighLevelGraph.from_collections(made.name, layer, dependencies=[equal])
    return stands_for(type(made)(graph, made.name, made.chunks, meta=made), lambda: made)
