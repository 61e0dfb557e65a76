"""A level of an array's tree reduction, whose tasks are not written until someone reads them."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from functools import cached_property
from itertools import product
from math import prod
from typing import Any

from dask.highlevelgraph import HighLevelGraph, Layer, MaterializedLayer

from slackwater.dask_compat.diverting import by_name
from slackwater.dask_compat.exchanges.switch import is_on


@dataclass(eq=False, repr=False)
class Reduction(MaterializedLayer):
    """Each task gives `function` up to `widths[axis]` blocks along each axis that is reduced."""

    name: str
    function: Callable[..., Any]
    source: str
    numblocks: tuple[int, ...]  # the source's
    widths: dict[int, int]
    kept_axes: list[int]  # any other axis is reduced to one block, and dropped

    def __post_init__(self) -> None:
        Layer.__init__(self)

    def __len__(self) -> int:
        return prod(self.counts())

    def counts(self) -> list[int]:
        return [-(-self.numblocks[axis] // self.widths.get(axis, 1)) for axis in self.kept_axes]

    def blocks_along(self, axis: int, at: int) -> range:
        width = self.widths.get(axis, 1)
        return range(at * width, min((at + 1) * width, self.numblocks[axis]))

    @cached_property
    def mapping(self) -> dict[Any, Any]:  # type: ignore[override]
        """The very tasks that Dask writes."""

        def inputs(key: tuple[Any, ...], place: dict[int, int]) -> Any:
            if (axis := len(key) - 1) == len(self.numblocks):
                return key
            nested = [
                inputs((*key, at), place) for at in self.blocks_along(axis, place.get(axis, 0))
            ]
            return nested if axis in self.widths else nested[0]

        return {
            (self.name, *place): (
                self.function,
                inputs((self.source,), dict(zip(self.kept_axes, place, strict=True))),
            )
            for place in product(*map(range, self.counts()))
        }


def partial_reduce(original: Any, *args: Any, **kwargs: Any) -> Any:
    """Dask still chooses the name and the type, by reducing one block."""
    from dask.array.core import Array

    given = by_name(original, args, kwargs)
    x, keeps = given["x"], given.get("keepdims", False)
    widths = {axis: n for axis, n in given["split_every"].items() if axis in range(x.ndim)}
    ends = keeps or all(x.numblocks[axis] <= width for axis, width in widths.items())
    if not (widths and ends and type(x) is Array and is_on()):
        return original(**given)
    first = tuple(chunks[:1] for chunks in x.chunks)
    like = original(**given | {"x": Array({}, x.name, first, meta=x._meta)})
    kept = [axis for axis in range(x.ndim) if keeps or axis not in widths]
    layer = Reduction(like.name, given["func"], x.name, x.numblocks, widths, kept)
    chunks = [
        (1,) * count if axis in widths else x.chunks[axis]
        for axis, count in zip(kept, layer.counts(), strict=True)
    ]
    graph = HighLevelGraph.from_collections(like.name, layer, dependencies=[x])
    return Array(graph, like.name, chunks, meta=like._meta)
