"""The layers whose tasks follow from their keys, so that only those that are needed are made."""

from __future__ import annotations

import operator
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from functools import partial
from itertools import groupby, product, repeat
from math import prod
from typing import Any

from dask._task_spec import List, parse_input
from dask.blockwise import BlockIndex, Blockwise, _get_coord_mapping, blockwise_token
from dask.layers import ArrayBlockIdDep, ArrayChunkShapeDep, ArrayOverlapLayer, ArraySliceDep
from dask.task_spec import DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.reductions import Reduction
from slackwater.dask_compat.expansion.templates import Column, Graph, Template, blank, make_tasks

Keys = Sequence[tuple[Any, ...]]
Need = Callable[[Hashable, Iterable[Hashable]], None]  # is told of keys, and of their name if known
Expander = Callable[[Any, Keys, Need, Graph], None]  # adds a layer's tasks to the graph

_ONLY_NUMBERS = frozenset({ArrayChunkShapeDep, ArraySliceDep})
_OWN_PLACE = frozenset({ArrayBlockIdDep, BlockIndex})


def name_of_pattern(layer: Any) -> str | None:
    """The name in its keys, if `expand` knows the layer."""
    if type(layer) is Blockwise and not layer.output_blocks:
        return layer.output
    if type(layer) is Reduction:
        return layer.name
    return f"overlap-{layer.token}" if type(layer) is ArrayOverlapLayer else None


def expand(layer: Any, keys: Keys, need: Need, made: Graph) -> None:
    _EXPANDERS[type(layer)](layer, keys, need, made)


def _blockwise(layer: Any, keys: Keys, need: Need, made: Graph) -> None:
    filled = _fill(layer, keys, need)
    if filled is None:  # its arguments hold tasks of their own
        own = dict(layer._cull({key[1:] for key in keys}))
        need(None, [key for task in own.values() for key in task.dependencies])
        made |= own
        return
    task, columns = filled
    shared = sorted(task.dependencies - columns.keys(), key=str)
    need(None, shared)
    columns |= {key: Column(repeat(TaskRef(key))) for key in shared}
    if (plain := _as_plain_call(task, columns)) is not None:
        make_tasks(made, keys, task.func, plain, task.kwargs)
    else:
        make_tasks(made, keys, Template.of(task, [*columns]), [*columns.values()])


def _fill(layer: Any, keys: Keys, need: Need) -> tuple[Task, dict[Any, Column]] | None:
    """The layer's task with a blank for all that differs among blocks, and what fills each."""
    from dask.array.core import concatenate_axes

    maps, joined_axes, fixed = _get_coord_mapping(
        layer.dims, layer.output_indices, layer.numblocks, layer.indices, layer.concatenate
    )
    # For each index: a tuple over the keys, a list of the blocks that a task joins, or 0.
    places = (*_places(keys), *fixed)
    columns: dict[Any, Column] = {}

    def block(name: str, place: list[Any]) -> TaskRef:
        need(name, inputs := _zipped(len(keys), name, *place))
        return _add(columns, Column.of_keys(inputs))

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
            values = None if axes else _values(layer.io_deps[source], _zipped(len(keys), *place))
            if values is None:
                return None
            fills[token] = _add(columns, Column(values))
        elif axes and layer.concatenate:
            fills[token] = Task(
                token, concatenate_axes, _nested(partial(block, source), place), axes
            )
        else:
            fills[token] = _nested(partial(block, source), place)
    return layer.task.substitute(fills), columns


def _add(columns: dict[Any, Column], column: Column) -> TaskRef:
    columns[(reference := blank(len(columns))).key] = column
    return reference


def _nested(block: Callable[[list[Any]], TaskRef], place: list[Any]) -> Any:
    """Lists of `block(place)`, with a level for each index that is a list."""
    for axis, along in enumerate(place):
        if type(along) is list:
            return List(*(_nested(block, [*place[:axis], at, *place[axis + 1 :]]) for at in along))
    return block(place)


def _zipped(count: int, *parts: Any) -> Keys:
    """A tuple has a value for each of `count` keys, and anything else is the same for all."""
    columns = [part if type(part) is tuple else repeat(part, count) for part in parts]
    return list(zip(*columns, strict=True)) if parts else [()] * count


def _values(source: Any, places: Keys) -> Sequence[Any] | None:
    if type(source) in _OWN_PLACE:
        return places
    values = list(map(source.get, places, places))
    if type(source) in _ONLY_NUMBERS:
        return values
    return None if any(isinstance(parse_input(each), GraphNode) for each in values) else values


def _as_plain_call(task: Task, columns: dict[Any, Column]) -> list[Column] | None:
    """Its arguments, if it needs no template. A getter stays one, to be fused with slices."""
    from dask.array.optimization import GETTERS

    is_getter = any(task.func is getter for getter in GETTERS)
    if type(task) is not Task or task.has_subgraph() or (task.kwargs and not is_getter):
        return None
    if Task(None, task.func, **task.kwargs).dependencies:
        return None
    unused, plain = dict(columns), []
    for argument in task.args:
        if type(argument) is TaskRef and argument.key in unused:
            plain.append(unused.pop(argument.key))
        elif type(argument) is DataNode:
            is_data = not is_getter and not isinstance(argument.value, GraphNode | TaskRef)
            plain.append(Column(repeat(argument.value if is_data else argument)))
        else:
            return None
    return plain


def overlap(layer: Any, keys: Keys, need: Need, made: Graph, cuts_edges: bool = False) -> None:
    """Blocks with the same neighbours are made together.

    Unless each task `cuts_edges` from its neighbours, those have Dask's keys, such as 2.1.
    """
    from dask.array.core import concatenate_shaped

    depths = [layer.axes.get(axis, 0) for axis in range(len(layer.numblocks))]
    depths = [depth if isinstance(depth, tuple) else (depth, depth) for depth in depths]

    def sides(axis: int, at: int) -> tuple[int, ...]:
        (before, after), last = depths[axis], layer.numblocks[axis] - 1
        return (-1,) * bool(before and at > 0) + (0,) + (1,) * bool(after and at < last)

    for steps_by_axis, blocks in _alike(keys, layer.numblocks, sides).items():
        place = _places(blocks)
        columns: dict[Any, Column] = {}
        parts: list[Any] = []
        for steps in product(*steps_by_axis):
            need(layer.name, inputs := _moved(layer.name, place, steps, 1))
            index = tuple(
                slice(None) if not step else slice(0, after) if step > 0 else slice(-before, None)
                for step, (before, after) in zip(steps, depths, strict=True)
            )
            if any(steps) and not cuts_edges:
                arguments = Column.of_keys(inputs), Column(repeat(index))
                inputs = _moved(f"getitem-{layer.token}", place, steps, 0.9)
                make_tasks(made, inputs, operator.getitem, arguments)
            parts.append(_add(columns, Column.of_keys(inputs)))
            if any(steps) and cuts_edges:
                parts[-1] = Task(None, operator.getitem, parts[-1], index)
        task = Task(None, concatenate_shaped, List(*parts), tuple(map(len, steps_by_axis)))
        make_tasks(made, blocks, Template.of(task, columns), [*columns.values()])


def reduction(
    layer: Reduction, keys: Keys, need: Need, made: Graph, inner: Sequence[Reduction] = ()
) -> None:
    """Each task also runs its part of the `inner` levels, which drop no axis."""
    levels = [*inner, layer]
    source, numblocks = levels[0].source, levels[0].numblocks

    def span(axis: int, depth: int = len(levels)) -> int:
        """How many of the source's blocks the first levels make into one."""
        return prod(level.widths.get(axis, 1) for level in levels[:depth])

    spans = [span(axis) for axis in layer.kept_axes]

    def width(kept: int, at: int) -> int:
        return min(spans[kept], numblocks[layer.kept_axes[kept]] - at * spans[kept])

    def block(columns: dict[Any, Column], starts: list[Any], steps: list[int]) -> TaskRef:
        need(source, inputs := _moved(source, starts, steps, 1))
        return _add(columns, Column.of_keys(inputs))

    def tree(leaf: Any, counts: list[int], depth: int, place: list[int]) -> Any:
        if not depth:
            return leaf(place)
        level, steps = levels[depth - 1], list[Any](place)
        for axis, wide in level.widths.items():
            below = range(-(-counts[axis] // span(axis, depth - 1)))
            steps[axis] = [*below[place[axis] * wide :][:wide]]
        return Task(None, level.function, _nested(partial(tree, leaf, counts, depth - 1), steps))

    for widths, blocks in _alike(keys, layer.counts(), width).items():
        counts = list(numblocks)
        starts: list[Any] = [(0,) * len(blocks)] * len(counts)
        for axis, count, along in zip(layer.kept_axes, widths, _places(blocks), strict=True):
            counts[axis] = count
            starts[axis] = tuple(map(operator.mul, along, repeat(span(axis))))
        columns: dict[Any, Column] = {}
        task = tree(partial(block, columns, starts), counts, len(levels), [0] * len(counts))
        make_tasks(made, blocks, Template.of(task, columns), [*columns.values()])


def _places(keys: Keys) -> list[Any]:
    """For each index, a tuple over the keys."""
    return [tuple(map(operator.itemgetter(at), keys)) for at in range(1, len(keys[0]))]


def _alike(
    keys: Keys, counts: Sequence[int], kind: Callable[[int, int], Any]
) -> dict[tuple[Any, ...], Keys]:
    """Groups keys by the `kind(axis, at)` of each index, which differs only at the ends."""
    kinds = [
        map({0: kind(n, 0), count - 1: kind(n, count - 1)}.get, ats, repeat(kind(n, 1)))
        for n, (count, ats) in enumerate(zip(counts, _places(keys), strict=True))
    ]
    groups: defaultdict[Any, list[Any]] = defaultdict(list)
    start = 0
    for its_kinds, run in groupby(zip(*kinds, strict=True) if kinds else [()]):
        groups[its_kinds] += keys[start : (start := start + len(list(run)))]
    return dict(groups)


def _moved(name: str, place: list[Any], steps: Sequence[int], length: float) -> Keys:
    moved = [
        map(operator.add, along, repeat(step * length)) if step else along
        for along, step in zip(place, steps, strict=True)
    ]
    return list(zip(repeat(name), *moved, strict=False))


_EXPANDERS: dict[type, Expander] = {
    Blockwise: _blockwise,
    ArrayOverlapLayer: overlap,
    Reduction: reduction,
}
