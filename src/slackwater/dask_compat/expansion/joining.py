"""Chooses the steps of Dask's own that cost less to run than to schedule, and so join their users.

They are the edges of small blocks, and levels of a reduction of small values. The same functions
get the same arguments, and none is the user's. See journal/many-small-blocks.md.
"""

from __future__ import annotations

from collections.abc import Mapping
from functools import partial
from math import isnan, prod
from typing import Any

from dask.highlevelgraph import HighLevelGraph
from dask.layers import ArrayOverlapLayer

from slackwater.config.limits import KIB
from slackwater.dask_compat.expansion.patterns import Expander, name_of_pattern, overlap, reduction
from slackwater.dask_compat.expansion.reductions import Reduction

MANY_BLOCKS = 1_024  # fewer are soon scheduled anyway
SMALL_BLOCK = 256 * KIB  # takes about as long to copy as a task does to schedule
SMALL_IN_A_GRID = 32 * KIB  # where far more of a block's neighbours are on other machines
MOST_INPUTS = 16  # of joined levels

# Of numpy and Dask: those that combine blocks into a value of about the size that Dask states.
_COMBINERS = frozenset(
    {"sum", "prod", "min", "max", "any", "all", "nansum", "nanprod", "chunk_min", "chunk_max"}
    | {"_nanmin_skip", "_nanmax_skip", "mean_combine", "moment_combine", "arg_combine"}
)


def joined(graph: HighLevelGraph) -> dict[Any, Expander]:
    """By the name of each pattern whose tasks take in such steps."""
    found: dict[Any, Expander] = {}
    for layer in graph.layers.values():
        if type(layer) is ArrayOverlapLayer:
            is_grid = sum(count > 1 for count in layer.numblocks) > 1
            if _has_many_small(layer, SMALL_IN_A_GRID if is_grid else SMALL_BLOCK):
                found[name_of_pattern(layer)] = partial(overlap, cuts_edges=True)
        elif type(layer) is Reduction and (inner := _inner_levels(layer, graph.layers)):
            found[layer.name] = partial(reduction, inner=inner)
    return found


def _inner_levels(layer: Reduction, layers: Mapping[str, Any]) -> list[Reduction]:
    """Levels are joined from the widest on, which is the first of these."""
    below = layers.get(layer.source)
    if type(below) is not Reduction or len(below.kept_axes) < len(below.numblocks):
        return []
    if not (_is_combiner(below.function) and _has_many_small(below)):
        return []
    inner = [*_inner_levels(below, layers), below]
    inputs = prod(width for level in (*inner, layer) for width in level.widths.values())
    return inner if inputs <= MOST_INPUTS else []


def _has_many_small(layer: Any, limit: int = SMALL_BLOCK) -> bool:
    notes = layer.collection_annotations or {}
    if prod(layer.numblocks) < MANY_BLOCKS or "chunks" not in notes or notes["dtype"].hasobject:
        return False
    largest = prod(map(max, notes["chunks"])) * notes["dtype"].itemsize
    return largest < limit and not isnan(sum(map(sum, notes["chunks"])))


def _is_combiner(function: Any) -> bool:
    from dask.array.core import _concatenate2

    if type(function) is partial:
        return function.func is _concatenate2 or _is_combiner(function.func)
    if type(function).__module__ in ("toolz.functoolz", "cytoolz.functoolz"):
        is_composed = type(function).__name__ == "Compose"
        return is_composed and all(map(_is_combiner, (function.first, *function.funcs)))
    package = str(getattr(function, "__module__", "")).partition(".")[0]
    return package in ("numpy", "dask") and getattr(function, "__name__", "") in _COMBINERS
