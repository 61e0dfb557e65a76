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
from itertools import groupby, islice, pairwise
from math import prod
from operator import itemgetter
from typing import Any

import numpy as np
from dask.task_spec import Alias, DataNode, Task, TaskRef

from slackwater.dask_compat.expansion.folded import Each, folds, is_folded
from slackwater.dask_compat.expansion.sizes import ChunkBytes
from slackwater.dask_compat.private import slicing_functions
from slackwater.graph.edges import Edges, Numbers, compact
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


def inlined(
    topology: Topology, sizes: Sizes, chunks: Mapping[str, float], survey: Survey
) -> list[Change]:
    """The users of such slices, with those inside."""
    if "dask.array" not in sys.modules:
        return []
    if topology.reader.functions.keys().isdisjoint(map(id, slicing_functions())):
        return []
    if not (slices := _Slices(topology, sizes, chunks)).is_slice.any():
        return []
    inlining = _Inlining(topology, slices)
    inlining.choose_spread(survey)
    inlining.choose_largest(sizes)
    return list(inlining.changes())


class _Slices:
    """Finds the slices whose shapes are known. Its arrays are by node, and have blocks too."""

    def __init__(self, topology: Topology, sizes: Sizes, chunks: Mapping[str, float]) -> None:
        self._topology, count = topology, len(topology.nodes)
        self._shapes: dict[Shape, int] = {}  # numbered
        self._shape = np.full(count, -1, np.int32)
        self.is_slice = np.zeros(count, np.bool_)
        self.source = np.full(count, -1, np.int32)
        self.block = np.arange(count, dtype=np.int32)  # the first of its sources that is no slice
        self.size = np.zeros(count)
        edges, ids = topology.edges, set(map(id, slicing_functions()))
        edges = edges.where(edges.at_owners(edges.reversed().uses() == 1))
        made = np.bincount(edges.needed, edges.at_owners(sizes), count)
        edges = edges.where(~edges.at_needed(2 * made < sizes))  # as with the many halos
        may_be = topology.by_node(lambda node: id(getattr(node, "func", None)) in ids) > 0
        may_be[topology.outputs] = False
        edges = edges.where(edges.at_owners(may_be))
        self.source[edges.owners] = edges.needed
        self._measure(np.unique(edges.needed[self.source[edges.needed] < 0]), chunks)
        for _ in range(DEEPEST):
            is_next = edges.at_needed(self._shape >= 0)
            self._cut(edges.where(is_next))
            edges = edges.where(~is_next)

    def whole(self, nodes: Numbers) -> Sizes:
        """The bytes of their blocks."""
        return self.size[self.block[nodes]]

    def _measure(self, blocks: Numbers, chunks: Mapping[str, float]) -> None:
        topology = self._topology
        firsts = topology.firsts(blocks)
        ends = [*np.flatnonzero(np.diff(firsts, prepend=-1)).tolist(), len(blocks)]
        for start, stop in pairwise(ends):
            key = topology.keys[blocks[start]]
            array = chunks.get(key[0]) if type(key) is tuple and key else None
            if not isinstance(array, ChunkBytes):
                continue
            groups: Any = [(blocks[start], blocks[start])]
            if stop > start + 1 and len(key) == 1 + len(array.chunks):
                groups = _by_shape(
                    array, topology.layer_of(blocks[start:stop])[0], blocks[start:stop]
                )
            for one, alike in groups:
                if (shape := array.shape_of(topology.key(one))) and prod(shape) > 0:
                    self._shape[alike] = self._shapes.setdefault(shape, len(self._shapes))
                    self.size[alike] = prod(shape) * array.itemsize

    def _cut(self, edges: Edges) -> None:
        """Each of their owners slices a value whose shape is known."""
        shapes, nodes = list(self._shapes), edges.owners
        kinds = self._topology.firsts(nodes) * np.int64(len(shapes)) + self._shape[edges.needed]
        kinds, kind_of = np.unique(kinds, return_inverse=True)
        found = np.full((len(kinds), 2), -1.0)  # a shape's number, and its share of the source
        for at, kind in enumerate(kinds.tolist()):
            first, outer = divmod(kind, len(shapes))
            index = index_of(self._topology, first)
            shape = None if index is None else _sliced(shapes[outer], index)
            if shape is not None and 0 not in shape:
                number = self._shapes.setdefault(shape, len(self._shapes))
                found[at] = number, prod(shape) / prod(shapes[outer])
        self._shape[nodes], shares = found[kind_of].T
        self.is_slice[nodes] = shares > 0
        self.block[nodes], self.size[nodes] = (
            self.block[edges.needed],
            self.size[edges.needed] * shares,
        )


def _by_shape(array: ChunkBytes, key: Any, blocks: Numbers) -> Iterator[tuple[int, Numbers]]:
    """The blocks of a folded key that have each shape, after one of them."""
    kinds = np.zeros(len(blocks), np.int64)
    for lengths, index in zip(array.chunks, key[1:], strict=True):
        if type(index) is Each:
            distinct, kind_of = np.unique(lengths, return_inverse=True)
            kinds = kinds * len(distinct) + kind_of[index.numbers()]
    order = np.argsort(kinds, kind="stable")
    for alike in np.split(blocks[order], np.flatnonzero(np.diff(kinds[order])) + 1):
        yield alike[0], alike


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
    def __init__(self, topology: Topology, slices: _Slices) -> None:
        self._topology, self._slices, self._edges = topology, slices, topology.edges
        self._uses, self._inputs = self._edges.uses(), self._edges.reversed().uses()
        self._sources = compact(slices.source)
        # Rows of a user, a slice that it takes itself, and the stored result which that is of.
        self._chosen = np.empty((0, 3), np.int32)

    def choose_spread(self, survey: Survey) -> None:
        slices, edges, count = self._slices, self._edges, self._edges.size
        is_taken = edges.at_needed(slices.is_slice & (self._uses <= MOST_REPEATS))
        edges = edges.where(is_taken & ~edges.at_owners(slices.is_slice))
        blocks, taken = edges.at_needed(slices.block), np.flatnonzero(edges.uses())
        times = (
            np.bincount(slices.block[taken], slices.size[taken], count)[blocks]
            / slices.size[blocks]
        )
        is_spread = times >= SPREAD
        is_cheap = np.bincount(blocks, minlength=count)[blocks] <= MOST_MOVED * times
        if (is_spread & ~is_cheap).any():
            is_cheap |= survey()[0] <= MOST_MOVED * times
        edges = edges.where(is_spread & is_cheap)
        turns = _turns(edges.owners)
        for turn in range(min(turns.max(initial=-1) + 1, MOST_INPUTS)):
            own = edges.where(turns == turn)
            self._choose(own, own.at_needed(slices.block))

    def choose_largest(self, sizes: Sizes) -> None:
        slices, edges = self._slices, self._edges
        is_most = (
            slices.is_slice & (self._uses == 1) & (2 * slices.size >= slices.size[slices.block])
        )
        has_one = (edges.where(edges.at_needed(is_most)).reversed().uses() > 0) & (self._inputs > 1)
        has_one[self._chosen[:, 0]] = False
        edges = edges.where(edges.at_owners(has_one))
        size = edges.at_needed(np.where(slices.is_slice, slices.size, sizes))
        order = np.argsort(-np.nan_to_num(size, nan=np.inf), kind="stable")  # the unknown first
        edges = Edges(edges.size, edges.owners[order], edges.needed[order])
        edges = edges.where((_turns(edges.owners) == 0) & edges.at_needed(is_most))
        self._choose(edges, edges.at_needed(slices.source))

    def _choose(self, edges: Edges, stored: Numbers) -> None:
        """A task may change its inputs, so no two of them are to be views of one block.

        It needs all of its blocks in memory at once, so only one may be far larger than its slice.
        No user has two of these edges.
        """
        slices, users, nodes = self._slices, edges.owners, edges.needed
        is_task = self._topology.by_node(lambda node: type(node) is Task) > 0
        may = is_task[users] & (self._inputs[users] <= MOST_INPUTS)
        inner = slices.source[nodes]
        while (between := inner != stored).any():
            may &= ~between | (self._uses[inner] <= MOST_REPEATS)
            inner = np.where(between, slices.source[inner], inner)
        earlier, _, earlier_stored = self._chosen.T
        may &= ~np.isin(users, earlier) | (2 * slices.size[nodes] >= slices.whole(nodes))
        wanted = np.full(edges.size, -1, np.int32)
        wanted[users] = stored
        for owners, taken in ((self._edges.owners, self._edges.needed), (earlier, earlier_stored)):
            may &= ~np.isin(users, owners[wanted[owners] == taken])
        self._chosen = np.concatenate([self._chosen, np.stack([users, nodes, stored], 1)[may]])

    def changes(self) -> Iterator[Change]:
        """Slices that have no user left are culled with the rest.

        Rows of one layer that take their slices from the same layers stay folded.
        """
        topology = self._topology
        alike: defaultdict[Any, list[list[int]]] = defaultdict(list)
        firsts = compact(topology.firsts(np.arange(len(topology.nodes))))
        chosen = self._chosen[np.argsort(self._chosen[:, 0])].T.copy()
        for user, group in groupby(zip(*map(compact, chosen), strict=True), itemgetter(0)):
            own = {node: stored for _, node, stored in group}
            paths = [
                (place, self._path(node, own[node]))
                for place, node in enumerate(topology.references_of(user))
                if node in own
            ]
            numbers = [user, *(each for _, path in paths for each in path)]
            places = tuple([(place, len(path)) for place, path in paths])
            alike[places, tuple(map(firsts.__getitem__, numbers))].append(numbers)
        for (places, _), rows in alike.items():
            if folds(len(rows)) and all(map(topology.is_row, rows[0])):
                columns = np.array(rows, np.int32).T
                yield columns[0], *_with_inside(places, map(topology.layer_of, columns))
                continue
            for row in rows:
                tasks = ((topology.key(each), topology.task(each)) for each in row)
                yield row[0], *_with_inside(places, tasks)

    def _path(self, node: int, stored: int) -> list[int]:
        return [] if node == stored else [node, *self._path(self._sources[node], stored)]


def _with_inside(places: Any, tasks: Iterator[tuple[Any, Task]]) -> tuple[Any, Task]:
    """The first of `tasks` with the others inside. For some of its references, by their order,
    `places` says how many of those follow, each of which slices the next."""
    key, user = next(tasks)
    keys: list[Hashable] = []
    Reader().references(user, keys)
    nested: dict[Any, Any] = {}
    for place, depth in places:
        *outer, (_, inner) = islice(tasks, depth)
        for _, each in reversed(outer):
            inner = Task(each.key, each.func, inner, each.args[1])
        nested[keys[place]] = inner
    return key, user.substitute(nested)


def _turns(users: Numbers) -> Numbers:
    """For each, how many before it are the same."""
    order = np.argsort(users, kind="stable")
    turns = np.empty(len(users), np.int32)
    turns[order] = np.arange(len(users)) - np.searchsorted(users[order], users[order])
    return turns
