"""Runs Dask's slices and takes of an array's blocks inside the tasks that use them.

A slice that is its user's only input joins its chain anyway. Any other is stored, which costs
more than taking it. But a user that takes its own slice needs the whole block, so that is done
only where the block costs about as little to move and keep as the slices would:

- a block that is *spread*, as a climatology is over the years, so its slices outweigh it;
- a slice that is most of its block, and is its user's largest input.
"""

from __future__ import annotations

import sys
from collections import defaultdict
from collections.abc import Hashable, Iterator, Mapping
from dataclasses import dataclass
from itertools import islice
from math import prod
from typing import Any

import numpy as np
from dask.task_spec import Alias, DataNode, Task, TaskRef

from slackwater.dask_compat.expansion.folded import folds, is_folded
from slackwater.dask_compat.expansion.sizes import ChunkBytes
from slackwater.dask_compat.private import slicing_functions
from slackwater.graph.edges import compact
from slackwater.graph.grids import Survey
from slackwater.graph.nodes import Reader
from slackwater.graph.ordering import Sizes
from slackwater.graph.topology import Change, Topology

SPREAD = 4  # times a block's bytes, at least, are sliced from it
MOST_MOVED = 2  # times the slices' bytes, if every user had to fetch the whole block
MOST_REPEATS = 4  # users of a slice of a spread block, each of which then takes it
DEEPEST = 4  # slices of slices
MOST_INPUTS = 16  # of a user

Shape = tuple[int, ...]


@dataclass(slots=True)
class _Slice:
    source: int
    block: int  # the first of its sources that is no slice
    shape: Shape
    size: float
    whole: float  # the block's bytes


def inlined(
    topology: Topology, sizes: Sizes, chunks: Mapping[str, float], survey: Survey
) -> list[Change]:
    """The users of such slices, with those inside."""
    if "dask.array" not in sys.modules or not (slices := _Finder(topology, sizes, chunks).found):
        return []
    inlining = _Inlining(topology, slices)
    inlining.choose_spread(survey)
    inlining.choose_largest(sizes)
    return list(inlining.changes())


class _Finder:
    """Finds the slices whose shapes are known."""

    def __init__(self, topology: Topology, sizes: Sizes, chunks: Mapping[str, float]) -> None:
        self._topology, self._chunks = topology, chunks
        self.found: dict[int, _Slice] = {}
        self._latest: tuple[Any, Shape | None, float] = None, None, 0
        if topology.reader.functions.keys().isdisjoint(ids := set(map(id, slicing_functions()))):
            return
        edges = topology.edges
        edges = edges.where(edges.reversed().uses()[edges.owners] == 1)
        whole = sizes[edges.needed]
        made = np.bincount(edges.needed, sizes[edges.owners], edges.size)[edges.needed]
        edges = edges.where(~(2 * made < whole))  # as with halos, of which there are many
        self._sources = {
            node: source
            for node, source in zip(edges.owners.tolist(), edges.needed.tolist(), strict=True)
            if id(getattr(topology.nodes[node], "func", None)) in ids
        }
        for node in topology.outputs.tolist():
            self._sources.pop(node, None)
        for node in self._sources:
            self._find(node, DEEPEST)

    def _find(self, node: int, depth: int) -> _Slice | None:
        if not depth:
            return None
        if (source := self._sources[node]) in self._sources:
            outer = self._find(source, depth - 1)
        else:
            outer = self._block(source)
        if outer is None:
            return None
        if (cut := (id(self._topology.nodes[node]), outer.shape)) != self._latest[0]:
            index = index_of(self._topology, node)  # the next rows of its layer have it too
            shape = None if index is None else _sliced(outer.shape, index)
            self._latest = cut, shape, 0 if shape is None else prod(shape) / prod(outer.shape)
        _, shape, share = self._latest
        if shape is None or not share:
            return None
        found = self.found[node] = _Slice(
            source, outer.block, shape, outer.size * share, outer.whole
        )
        return found

    def _block(self, node: int) -> _Slice | None:
        key: Any = self._topology.key(node)
        array = self._chunks.get(key[0]) if type(key) is tuple and key else None
        if not isinstance(array, ChunkBytes) or not (shape := array.shape_of(key)):
            return None
        size = prod(shape) * array.itemsize
        return _Slice(node, node, shape, size, size) if size > 0 else None


def index_of(topology: Topology, node: int) -> tuple[Any, ...] | None:
    """None unless it is one of Dask's slices or takes of a block."""
    task, (getitem, take) = topology.nodes[node], slicing_functions()
    if type(task) is not Task or task.kwargs or len(task.args) != 2:
        return None
    block, index = task.args
    if type(index) is TaskRef and not is_folded(index.key):
        index = topology.constants.get(topology.number(index.key))
    elif type(index) is DataNode:
        index = index.value
    if type(block) not in (TaskRef, Alias) or type(index) is not tuple:
        return None
    return index[1] if task.func is take else index if task.func is getitem else None


def _sliced(shape: Shape, index: tuple[Any, ...]) -> Shape | None:
    """None for an index that could move an axis."""
    lengths, axes = [], list(shape[::-1])
    picks = [each for each in index if each is not None and type(each) is not slice]
    for each in index:
        if each is None:
            lengths.append(1)
        elif not axes:
            return None
        elif type(each) is slice:
            lengths.append(len(range(axes.pop())[each]))
        elif isinstance(each, int | np.integer):
            axes.pop()
        elif len(picks) == 1 and type(each) is np.ndarray and each.dtype.kind in "iu":
            axes.pop()
            lengths += each.shape
        else:
            return None
    return *lengths, *axes[::-1]


class _Inlining:
    def __init__(self, topology: Topology, slices: dict[int, _Slice]) -> None:
        self._topology, self._slices = topology, slices
        self._user_starts, self._all_users = topology.edges.reversed().by_owner()
        self._starts, self._all_inputs = topology.edges.by_owner()
        # For each user: the slices that it takes itself, and the stored result that each is of.
        self.chosen: defaultdict[int, dict[int, int]] = defaultdict(dict)

    def _users(self, node: int) -> Any:
        return self._all_users[self._user_starts[node] : self._user_starts[node + 1]]

    def _inputs(self, node: int) -> Any:
        return self._all_inputs[self._starts[node] : self._starts[node + 1]]

    def choose_spread(self, survey: Survey) -> None:
        uses: defaultdict[int, list[tuple[int, int]]] = defaultdict(list)
        for node, each in self._slices.items():
            if len(users := self._users(node)) <= MOST_REPEATS:
                uses[each.block] += [(user, node) for user in users if user not in self._slices]
        for block, pairs in uses.items():
            taken = [self._slices[node] for node in {node for _, node in pairs}]
            if not taken or (total := sum(each.size for each in taken)) < SPREAD * taken[0].whole:
                continue
            most_copies = MOST_MOVED * total / taken[0].whole
            if len(pairs) <= most_copies or survey()[0] <= most_copies:
                for user, node in pairs:
                    self._choose(user, node, block)

    def choose_largest(self, sizes: Sizes) -> None:
        def size_of(node: int) -> float:
            return self._slices[node].size if node in self._slices else float(sizes[node])

        def is_most(node: int) -> bool:
            return len(self._users(node)) == 1 and 2 * size_of(node) >= self._slices[node].whole

        for user in dict.fromkeys(self._users(node)[0] for node in filter(is_most, self._slices)):
            if len(inputs := self._inputs(user)) < 2 or user in self.chosen:
                continue
            largest = inputs[int(np.argmax(list(map(size_of, inputs))))]  # or one of unknown size
            if largest in self._slices and is_most(largest):
                self._choose(user, largest, self._slices[largest].source)

    def _choose(self, user: int, node: int, stored: int) -> None:
        """A task may change its inputs, so no two of them are to be views of one block.

        It needs all of its blocks in memory at once, so only one may be far larger than its slice.
        """
        inner = self._slices[node].source
        while inner != stored:
            if len(self._users(inner)) > MOST_REPEATS:
                return
            inner = self._slices[inner].source
        inputs, others = self._inputs(user), self.chosen.get(user, {}).values()
        if type(self._topology.nodes[user]) is not Task or len(inputs) > MOST_INPUTS:
            return
        fits = not others or 2 * self._slices[node].size >= self._slices[node].whole
        if fits and stored not in inputs and stored not in others:
            self.chosen[user][node] = stored

    def changes(self) -> Iterator[Change]:
        """Slices that have no user left are culled with the rest.

        Rows of one layer that take their slices from the same layers stay folded.
        """
        topology = self._topology
        alike: defaultdict[Hashable, list[list[int]]] = defaultdict(list)
        firsts = compact(topology.firsts(np.arange(len(topology.nodes))))
        for user, own in self.chosen.items():
            paths = [
                (place, self._path(node, own[node]))
                for place, node in enumerate(topology.references_of(user))
                if node in own
            ]
            numbers = [user, *(each for _, path in paths for each in path)]
            shape = (
                *((place, len(path)) for place, path in paths),
                *map(firsts.__getitem__, numbers),
            )
            alike[shape[: len(paths)], shape].append(numbers)
        for (places, _), rows in alike.items():
            if folds(len(rows)) and all(map(topology.is_row, rows[0])):
                numbers = np.array(rows, np.int32).T
                yield numbers[0], *_with_inside(places, map(topology.layer_of, numbers))
                continue
            for row in rows:
                yield (
                    row[0],
                    *_with_inside(places, ((topology.key(n), topology.task(n)) for n in row)),
                )

    def _path(self, node: int, stored: int) -> list[int]:
        return [] if node == stored else [node, *self._path(self._slices[node].source, stored)]


def _with_inside(places: Any, tasks: Iterator[tuple[Any, Task]]) -> tuple[Any, Task]:
    """The first of `tasks` with the others inside. For some of its references, by their order,
    `places` says how many of those follow, each of which slices the next."""
    key, user = next(tasks)
    keys: list[Hashable] = []
    Reader().references(user, keys)
    nested = {}
    for place, depth in places:
        *outer, (_, inner) = islice(tasks, depth)
        for _, each in reversed(outer):
            inner = Task(each.key, each.func, inner, each.args[1])
        nested[keys[place]] = inner
    return key, user.substitute(nested)
