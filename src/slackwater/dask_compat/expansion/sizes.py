"""What Dask's layers tell of the sizes of their results, before anything runs."""

from __future__ import annotations

from collections.abc import Iterator
from math import prod
from typing import Any

from dask.layers import ArrayOverlapLayer

from slackwater.dask_compat.expansion.reductions import Reduction
from slackwater.dask_compat.private import Expr, HLGExpr


class ChunkBytes(float):
    """The bytes in an array's mean chunk, with what gives those of each."""

    chunks: tuple[tuple[int, ...], ...]
    itemsize: int

    def shape_of(self, key: Any) -> tuple[int, ...] | None:
        try:
            return tuple(axis[at] for axis, at in zip(self.chunks, key[1:], strict=True))
        except (IndexError, TypeError, ValueError):  # it is no block, though it has their name
            return None


class SizedTasks(dict[Any, Any]):
    """Tasks whose layers are gone, with what `chunk_bytes` found there."""

    chunk_bytes: dict[str, float]


def layered_parts(expr: Any) -> Iterator[Any]:
    stack, seen = [expr], set()
    while stack:
        part = stack.pop()
        if isinstance(part, Expr) and id(part) not in seen:
            seen.add(id(part))
            if isinstance(part, HLGExpr):
                yield part
            else:
                stack += part.operands


def can_be_folded(expr: Any) -> bool:
    """Not if a user's own optimiser might read the layers that Dask's has given."""
    optimisers = (part.low_level_optimizer for part in layered_parts(expr))
    modules = (getattr(each, "__module__", "") for each in optimisers if each is not None)
    return all(str(each).startswith(("dask.", "slackwater.")) for each in modules)


def chunk_bytes(expr: Any) -> dict[str, float]:
    """The bytes in the mean chunk of each array in an expression, by the array's name."""
    found: dict[str, float] = {}
    reduced: dict[str, float] = {}
    for part in layered_parts(expr):
        for name, layer in part.hlg.layers.items():
            notes = layer.collection_annotations or {}
            found |= getattr(vars(layer).get("mapping"), "chunk_bytes", {})
            if "chunks" not in notes or notes["dtype"].hasobject:
                continue
            shape = [sum(axis) / len(axis) for axis in notes["chunks"]]
            found[name] = size = ChunkBytes(prod(shape) * notes["dtype"].itemsize)
            size.chunks, size.itemsize = notes["chunks"], notes["dtype"].itemsize
            if isinstance(layer, ArrayOverlapLayer):
                depths = {at: max(d) if type(d) is tuple else d for at, d in layer.axes.items()}
                widest = max((d / shape[at] for at, d in depths.items() if shape[at]), default=0)
                found[f"getitem-{layer.token}"] = size * widest
            elif isinstance(layer, Reduction):  # Dask notes its source's chunks before they shrink
                reduced[layer.source] = float(size)
    return found | reduced
