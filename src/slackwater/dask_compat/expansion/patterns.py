"""The layers whose tasks follow from their keys, so that only those that are needed are made."""

from __future__ import annotations

import operator
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from itertools import product, repeat
from typing import Any

from dask._task_spec import List, parse_input
from dask.blockwise import BlockIndex, Blockwise, _get_coord_mapping, blockwise_token
from dask.layers import ArrayBlockIdDep, ArrayChunkShapeDep, ArrayOverlapLayer, ArraySliceDep
from dask.task_spec import DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.templates import Column, Graph, Template, blank, make_tasks

Keys = Sequence[tuple[Any, ...]]
Need = Callable[[Hashable, Iterable[Hashable]], None]  # is told of keys, and of their name if known

_ONLY_NUMBERS = frozenset({ArrayChunkShapeDep, ArraySliceDep})
_OWN_PLACE = frozenset({ArrayBlockIdDep, BlockIndex})


def name_of_pattern(layer: Any) -> str | None:
    """The name in its keys, if `expand` knows the layer."""
    if type(layer) is Blockwise and not layer.output_blocks:
        return layer.output
    return f"overlap-{layer.token}" if type(layer) is ArrayOverlapLayer else None


def expand(layer: Any, keys: Keys, need: Need) -> Graph:
    return (_blockwise if type(layer) is Blockwise else _overlap)(layer, keys, need)


def _blockwise(layer: Any, keys: Keys, need: Need) -> Graph:
    filled = _fill(layer, keys, need)
    if filled is None:  # its arguments hold tasks of their own
        made = dict(layer._cull({key[1:] for key in keys}))
        need(None, [key for task in made.values() for key in task.dependencies])
        return made
    task, columns = filled
    shared = sorted(task.dependencies - columns.keys(), key=str)
    need(None, shared)
    columns |= {key: Column(repeat(TaskRef(key)), repeat(key)) for key in shared}
    if (plain := _as_plain_call(task, columns)) is not None:
        return make_tasks(keys, task.func, plain, task.kwargs)
    return make_tasks(keys, Template.of(task, [*columns]), [*columns.values()])


def _fill(layer: Any, keys: Keys, need: Need) -> tuple[Task, dict[Any, Column]] | None:
    """The layer's task with a blank for all that differs among blocks, and what fills each."""
    from dask.array.core import concatenate_axes

    maps, joined_axes, fixed = _get_coord_mapping(
        layer.dims, layer.output_indices, layer.numblocks, layer.indices, layer.concatenate
    )
    # For each index: a tuple over the keys, a list of the blocks that a task joins, or 0.
    places = (*(tuple(map(operator.itemgetter(at), keys)) for at in range(1, len(keys[0]))), *fixed)
    columns: dict[Any, Column] = {}

    def add(column: Column) -> TaskRef:
        columns[(reference := blank(len(columns))).key] = column
        return reference

    def blocks(name: str, place: list[Any]) -> Any:
        for axis, along in enumerate(place):
            if type(along) is list:
                return List(
                    *(blocks(name, [*place[:axis], at, *place[axis + 1 :]]) for at in along)
                )
        need(name, inputs := _zipped(len(keys), name, *place))
        return add(Column.of_keys(inputs))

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
            fills[token] = add(Column(values))
        elif axes and layer.concatenate:
            fills[token] = Task(token, concatenate_axes, blocks(source, place), axes)
        else:
            fills[token] = blocks(source, place)
    return layer.task.substitute(fills), columns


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


def _overlap(layer: Any, keys: Keys, need: Need) -> Graph:
    """Blocks with the same neighbours are made together. Edges have Dask's keys, such as 2.1."""
    from dask.array.core import concatenate_shaped

    depths = [layer.axes.get(axis, 0) for axis in range(len(layer.numblocks))]
    depths = [depth if isinstance(depth, tuple) else (depth, depth) for depth in depths]
    sides = [
        [_SIDES[bool(before and at > 0)][bool(after and at < count - 1)] for at in range(count)]
        for (before, after), count in zip(depths, layer.numblocks, strict=True)
    ]
    alike = defaultdict(list)
    for key in keys:
        alike[tuple(map(operator.getitem, sides, key[1:]))].append(key)
    made: Graph = {}
    for steps_by_axis, blocks in alike.items():
        _, *place = zip(*blocks, strict=True)
        columns = []
        for steps in product(*steps_by_axis):
            need(layer.name, inputs := _moved(layer.name, place, steps, 1))
            if any(steps):
                index = tuple(
                    slice(None)
                    if not step
                    else slice(0, after)
                    if step > 0
                    else slice(-before, None)
                    for step, (before, after) in zip(steps, depths, strict=True)
                )
                arguments = Column.of_keys(inputs), Column(repeat(index))
                inputs = _moved(f"getitem-{layer.token}", place, steps, 0.9)
                made |= make_tasks(inputs, operator.getitem, arguments)
            columns.append(Column.of_keys(inputs))
        blanks = [blank(number) for number in range(len(columns))]
        task = Task(None, concatenate_shaped, List(*blanks), tuple(map(len, steps_by_axis)))
        made |= make_tasks(blocks, Template.of(task, [each.key for each in blanks]), columns)
    return made


_SIDES: Any = ((0,), (0, 1)), ((-1, 0), (-1, 0, 1))  # by whether there is an edge before, and after


def _moved(name: str, place: list[Any], steps: Sequence[int], length: float) -> Keys:
    moved = [
        map(operator.add, along, repeat(step * length)) if step else along
        for along, step in zip(place, steps, strict=True)
    ]
    return list(zip(repeat(name), *moved, strict=False))
