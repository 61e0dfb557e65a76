"""The layers whose tasks follow from their keys, so that the needed ones can be folded."""

from __future__ import annotations

import operator
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import product
from math import prod
from typing import Any

import numpy as np
from dask._task_spec import List, parse_input
from dask.blockwise import BlockIndex, Blockwise, _get_coord_mapping, blockwise_token
from dask.highlevelgraph import MaterializedLayer
from dask.layers import (
    ArrayBlockIdDep,
    ArrayChunkShapeDep,
    ArrayOverlapLayer,
    ArraySliceDep,
    ArrayValuesDep,
)
from dask.task_spec import DataNode, GraphNode, Task, TaskRef
from numpy.typing import NDArray

from slackwater.dask_compat.expansion.folded import Computed, Each, Graph, keys_in, unfolded
from slackwater.dask_compat.expansion.reductions import Reduction
from slackwater.dask_compat.expansion.takes import Take
from slackwater.dask_compat.expansion.templates import Template, blank, make_task

Blocks = NDArray[np.int64]  # a row for each axis, and a column for each block
Expander = Callable[[Any, Blocks], Graph]  # gives a layer's tasks for those blocks
Arguments = dict[Any, Any]  # a template's, by their blanks

_ONLY_NUMBERS = frozenset({ArrayChunkShapeDep, ArraySliceDep})
_OWN_PLACE = frozenset({ArrayBlockIdDep, BlockIndex})


def name_of_pattern(layer: Any) -> str | None:
    """The name in its keys, if `expand` knows the layer."""
    if type(layer) is Blockwise and not layer.output_blocks:
        return layer.output
    if type(layer) is Reduction:
        return layer.name
    if type(layer) is MaterializedLayer and type(layer.mapping) is Take:
        return layer.mapping.name
    return f"overlap-{layer.token}" if type(layer) is ArrayOverlapLayer else None


def expand(layer: Any, blocks: Blocks) -> Graph:
    return _EXPANDERS[type(layer)](layer, blocks)


def _blockwise(layer: Any, blocks: Blocks) -> Graph:
    key = layer.output, *map(Each, blocks)
    filled = _fill(layer, key, blocks.shape[1])
    if filled is None:  # its arguments hold tasks of their own
        return dict(layer._cull({each[1:] for each in keys_in(key)}))
    task, given = filled
    shared = sorted(task.dependencies - given.keys(), key=str)
    given |= {each: TaskRef(each) for each in shared}
    if (plain := _as_plain_call(task, given)) is not None:
        made = {key: make_task(key, task.func, plain, task.kwargs)}
    else:
        made = _filling(key, task, given)
    are_dasks = {*_ONLY_NUMBERS, *_OWN_PLACE, ArrayValuesDep} >= {
        *map(type, layer.io_deps.values())
    }
    return made if are_dasks and len(blocks) else unfolded({}, made)


def _filling(key: Any, task: Task, given: Arguments) -> Graph:
    return {key: make_task(key, Template.of(task, given), tuple(given.values()))}


def _fill(layer: Any, key: Any, count: int) -> tuple[Task, Arguments] | None:
    """The layer's task with a blank for all that differs among blocks, and what fills each."""
    from dask.array.core import concatenate_axes

    maps, joined_axes, fixed = _get_coord_mapping(
        layer.dims, layer.output_indices, layer.numblocks, layer.indices, layer.concatenate
    )
    # For each index: a column, a list of the blocks that a task joins, or 0.
    places = (*key[1:], *fixed)
    given: Arguments = {}

    def block(name: str, place: list[Any]) -> TaskRef:
        return _add(given, TaskRef((name, *place)))

    fills = {}
    for number, (source, indexes) in enumerate(layer.indices):
        if (token := blockwise_token(number)) not in layer.task.dependencies:
            continue
        if indexes is None:
            is_node = isinstance(source, GraphNode | TaskRef)
            fills[token] = source if is_node else DataNode(None, source)
            continue
        place, axes = [places[at] for at in maps[number]], joined_axes[number]
        if source in layer.io_deps:
            values = None if axes else _values(layer.io_deps[source], tuple(place), count)
            if values is None:
                return None
            fills[token] = _add(given, Each(values))
        elif axes and layer.concatenate:
            fills[token] = Task(
                token, concatenate_axes, _nested(partial(block, source), place), axes
            )
        else:
            fills[token] = _nested(partial(block, source), place)
    return layer.task.substitute(fills), given


def _add(given: Arguments, argument: Any) -> TaskRef:
    given[(reference := blank(len(given))).key] = argument
    return reference


def _nested(block: Callable[[list[Any]], TaskRef], place: list[Any]) -> Any:
    """Lists of `block(place)`, with a level for each index that is a list."""
    for axis, along in enumerate(place):
        if type(along) is list:
            return List(*(_nested(block, [*place[:axis], at, *place[axis + 1 :]]) for at in along))
    return block(place)


def _values(source: Any, place: tuple[Any, ...], count: int) -> Sequence[Any] | None:
    if type(source) in _OWN_PLACE:
        return Computed(tuple, place, count)
    values = Computed(lambda each: source.get(each, each), place, count)
    if type(source) in _ONLY_NUMBERS:
        return values
    listed = list(values)
    return None if any(isinstance(parse_input(each), GraphNode) for each in listed) else listed


def _as_plain_call(task: Task, given: Arguments) -> tuple[Any, ...] | None:
    """Its arguments, if it needs no template. A getter stays one, to be fused with slices."""
    from dask.array.optimization import GETTERS

    is_getter = any(task.func is getter for getter in GETTERS)
    if type(task) is not Task or task.has_subgraph() or (task.kwargs and not is_getter):
        return None
    if Task(None, task.func, **task.kwargs).dependencies:
        return None
    unused, plain = dict(given), []
    for argument in task.args:
        if type(argument) is TaskRef and argument.key in unused:
            plain.append(unused.pop(argument.key))
        elif type(argument) is DataNode:
            is_data = not is_getter and not isinstance(argument.value, GraphNode | TaskRef)
            plain.append(argument.value if is_data else argument)
        else:
            return None
    return tuple(plain)


def overlap(layer: Any, blocks: Blocks, cuts_edges: bool = False) -> Graph:
    """Blocks with the same neighbours are one layer.

    Unless each task `cuts_edges` from its neighbours, an edge has its user's place and a number.
    """
    from dask.array.core import concatenate_shaped

    depths = [layer.axes.get(axis, 0) for axis in range(len(layer.numblocks))]
    depths = [depth if isinstance(depth, tuple) else (depth, depth) for depth in depths]

    def sides(axis: int, at: int) -> tuple[int, ...]:
        (before, after), last = depths[axis], layer.numblocks[axis] - 1
        return (-1,) * bool(before and at > 0) + (0,) + (1,) * bool(after and at < last)

    made: Graph = {}
    for steps_by_axis, place in _alike(blocks, layer.numblocks, sides):
        given: Arguments = {}
        parts: list[Any] = []
        for number, steps in enumerate(product(*steps_by_axis)):
            source = _moved(layer.name, place, steps)
            index = tuple(
                slice(None) if not step else slice(0, after) if step > 0 else slice(-before, None)
                for step, (before, after) in zip(steps, depths, strict=True)
            )
            if any(steps) and not cuts_edges:
                edge: Any = f"getitem-{layer.token}", *place, number
                made[edge] = make_task(edge, operator.getitem, (source, index))
                source = TaskRef(edge)
            parts.append(_add(given, source))
            if any(steps) and cuts_edges:
                parts[-1] = Task(None, operator.getitem, parts[-1], index)
        task = Task(None, concatenate_shaped, List(*parts), tuple(map(len, steps_by_axis)))
        made |= _filling((name_of_pattern(layer), *place), task, given)
    return made


def reduction(layer: Reduction, blocks: Blocks, inner: Sequence[Reduction] = ()) -> Graph:
    """Each task also runs its part of the `inner` levels, which drop no axis."""
    levels = [*inner, layer]
    source, numblocks = levels[0].source, levels[0].numblocks

    def span(axis: int, depth: int = len(levels)) -> int:
        """How many of the source's blocks the first levels make into one."""
        return prod(level.widths.get(axis, 1) for level in levels[:depth])

    spans = [span(axis) for axis in layer.kept_axes]

    def width(kept: int, at: int) -> int:
        return min(spans[kept], numblocks[layer.kept_axes[kept]] - at * spans[kept])

    def block(given: Arguments, starts: list[Any], steps: list[int]) -> TaskRef:
        return _add(given, _moved(source, starts, steps))

    def tree(leaf: Any, counts: list[int], depth: int, place: list[int]) -> Any:
        if not depth:
            return leaf(place)
        level, steps = levels[depth - 1], list[Any](place)
        for axis, wide in level.widths.items():
            below = range(-(-counts[axis] // span(axis, depth - 1)))
            steps[axis] = [*below[place[axis] * wide :][:wide]]
        return Task(None, level.function, _nested(partial(tree, leaf, counts, depth - 1), steps))

    made: Graph = {}
    for widths, place in _alike(blocks, layer.counts(), width):
        counts = list(numblocks)
        starts: list[Any] = [0] * len(counts)
        for axis, count, along in zip(layer.kept_axes, widths, place, strict=True):
            counts[axis], starts[axis] = count, along * span(axis)
        given: Arguments = {}
        task = tree(partial(block, given, starts), counts, len(levels), [0] * len(counts))
        made |= _filling((layer.name, *place), task, given)
    return made


def _alike(
    blocks: Blocks, counts: Sequence[int], kind: Callable[[int, int], Any]
) -> Iterator[tuple[tuple[Any, ...], list[Any]]]:
    """Groups blocks by the `kind(axis, at)` of each index, which differs only at the ends.

    Each group comes with its place: a column for each axis or, if it is one block, a number.
    """
    codes = np.zeros(blocks.shape[1], np.int64)
    for axis, (count, along) in enumerate(zip(counts, blocks, strict=True)):
        for end in (0, count - 1) if count > 1 else ():
            if kind(axis, end) != kind(axis, 1 if count > 2 else 0):
                codes[along == end] += (1 + bool(end)) * 3**axis
    for code in dict.fromkeys(codes.tolist()):
        group = blocks[:, codes == code]
        first = group[:, 0].tolist()
        place = list(map(Each, group)) if group.shape[1] > 1 else first
        yield tuple(map(kind, range(len(counts)), first)), place


def _moved(name: str, place: list[Any], steps: Sequence[int]) -> TaskRef:
    return TaskRef((name, *map(operator.add, place, steps)))


_EXPANDERS: dict[type, Expander] = {
    Blockwise: _blockwise,
    ArrayOverlapLayer: overlap,
    Reduction: reduction,
    MaterializedLayer: lambda layer, blocks: layer.mapping.expand(blocks),
}
