"""Reduces a Dask graph to numbered nodes and arrays of edges."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import chain, compress, pairwise
from typing import Any

import numpy as np
from dask.task_spec import Alias, DataNode, GraphNode, TaskRef
from numpy.typing import NDArray

from slackwater.dask_compat.expansion import folded
from slackwater.dask_compat.expansion.folded import Graph
from slackwater.dask_compat.expansion.rows import Rows
from slackwater.dask_compat.legacy import modern_argument, modernise
from slackwater.exchange.declaring import Meeting
from slackwater.graph import native
from slackwater.graph.batch import GraphError, Handle, MissingKey
from slackwater.graph.edges import Edges, Numbers, compact, follow, pick
from slackwater.graph.nodes import Reader, is_plain_call

READ_AT_ONCE = 1 << 12  # nodes, after which other threads get the interpreter

Change = tuple[Any, Hashable, Any]  # a node's number or some rows', their key, and their new task


class Topology:
    """The part of a graph that `wanted` needs.

    Aliases are looked through. Handles, and data that was not asked for, are `constants`: they
    are written into the tasks that use them, and take no part in the edges.

    Each row of the folded `layers` is a node too, but `keys` and `nodes` have only its layer's key
    and task. `key` and `task` make its own. With layers, no node of `graph` may be a legacy tuple.
    """

    def __init__(
        self,
        graph: Mapping[Hashable, Any],
        wanted: Sequence[Hashable],
        known: Mapping[Hashable, Handle],
        layers: Graph | None = None,
    ) -> None:
        self.layers = layers = layers or {}
        self._rows, self._asked_for = Rows(graph, layers), (wanted, known)
        self.keys = list(graph)
        self.nodes = list(graph.values())
        self._given = len(self.keys)  # then come the layers' rows, and the keys that are absent
        self.spans = [range(*each) for each in pairwise(self._rows.bounds)]  # by layer
        for (key, task), span in zip(layers.items(), self.spans, strict=True):
            self.keys += [key] * len(span)
            self.nodes += [task] * len(span)
        self._added: dict[Hashable, int] = {}
        self._table = np.zeros(2 << (2 * self._given).bit_length(), np.int32)
        self._index = None if native.library() else {k: at for at, k in enumerate(graph)}
        for at in range(0, self._given if self._index is None else 0, READ_AT_ONCE):
            self._in_table("add_keys", at, min(at + READ_AT_ONCE, self._given))
        self.reader = Reader()
        self._counts: dict[int, int] = {}  # see `references_of`
        self.constants: dict[int, Any] = {}
        self._aliases: dict[int, Hashable] = {}
        self._absent: list[int] = []
        self._gathering: list[int] = []  # meetings that name many rows in one argument
        owners, needed = self._read(graph)
        if layers:
            owners, needed = self._with_layers(owners, needed)
        self.asked = self._numbers(list(wanted))
        aliased = self._numbers(list(self._aliases.values()))
        size, self.aliases = len(self.keys), list(self._aliases)
        del self._table, self._index  # memory that is used again is far cheaper than new pages
        self.rows = np.zeros(size if layers else 0, np.int32)  # by node: its place in its layer
        for span in self.spans:
            self.rows[span.start : span.stop] = np.arange(len(span))

        self.target = self._look_through_aliases(size, aliased)
        self.outputs: Numbers = self.target[self.asked]
        # Of each node, in argument order.
        self.references = pick(self.target, needed) if self._aliases else needed
        edges = Edges(size, owners, self.references).distinct(are_together=True)
        del owners, needed
        self.live = _reachable(edges, self.outputs)
        edges = edges.where(edges.at_owners(self.live))
        self.uses = edges.uses()
        self._find_absent(edges, known)

        for number in self.outputs.tolist():
            if not isinstance(self.constants.get(number), Handle):
                self.constants.pop(number, None)
        self.live[list(self.constants)] = False
        self.edges = edges.where(edges.at_needed(self.live))

    @cached_property
    def index(self) -> dict[Hashable, int]:
        """The number of each key that is no row's. A graph of plain calls does without it."""
        return dict(zip(self.keys, range(self._given), strict=False)) | self._added

    def number(self, key: Hashable) -> int:
        """-1 if it has none."""
        return number if (number := self._rows.find(key)) >= 0 else self.index.get(key, -1)

    def numbers(self, key: Hashable) -> Numbers:
        """Of the rows of a folded key."""
        return self._rows.find_all(key)

    def is_row(self, number: int) -> bool:
        return self._given <= number < self._rows.bounds[-1]

    def key(self, number: int) -> Hashable:
        key: Hashable = self.keys[number]
        return folded.key_at(key, int(self.rows[number])) if self.is_row(number) else key

    def task(self, number: int) -> Any:
        node = self.nodes[number]
        return folded.task_at(node, int(self.rows[number])) if self.is_row(number) else node

    def graph(self) -> Graph:
        """Its tasks that are no rows."""
        return dict(zip(self.keys[: self._given], self.nodes, strict=False))

    def changed(self, changes: Iterable[Change]) -> Topology:
        """With other tasks for some of its nodes."""
        graph, layers = self.graph(), Graph()
        is_changed = np.zeros(len(self.nodes), np.bool_)
        for numbers, key, task in changes:
            is_changed[numbers] = True
            (layers if folded.is_folded(key) else graph)[key] = task
        for (key, task), span in zip(self.layers.items(), self.spans, strict=True):
            if len(rest := np.flatnonzero(~is_changed[span.start : span.stop])):
                is_whole = len(rest) == len(span)
                layers.update([(key, task) if is_whole else folded.rows_of(key, task, rest)])
        return Topology(graph, *self._asked_for, layers)

    def references_of(self, number: int) -> Sequence[int]:
        """The nodes that it refers to, in the order of a `Reader`."""
        keys: list[Hashable] = []
        if (start := self.starts[number]) < 0:
            self.reader.references(self.task(number), keys)
            return compact(self.target[list(map(self.number, keys))])
        if id(node := self.nodes[number]) not in self._counts:
            self.reader.references(node, keys)
            self._counts[id(node)] = len(keys)
        return self.references.data[start : start + self._counts[id(node)]]

    def layer_of(self, numbers: Numbers) -> tuple[Any, Any]:
        """The key and task of a layer of these rows, which are all in one layer now."""
        return folded.rows_of(self.keys[numbers[0]], self.nodes[numbers[0]], self.rows[numbers])

    def entries(self) -> Iterator[tuple[int, Any]]:
        """Each task and each layer, with its number or its first row's."""
        yield from zip(range(self._given), self.nodes, strict=False)
        yield from ((span.start, self.nodes[span.start]) for span in self.spans)

    def firsts(self, numbers: Any) -> Any:
        """The numbers that `entries` has for these nodes."""
        return numbers - self.rows[numbers] if self.layers else numbers

    def by_node(self, function: Callable[[Any], int]) -> Numbers:
        """Calls it once for each live task, and once for all the rows of a layer."""
        found = np.zeros(len(self.nodes), np.int32)
        live = np.flatnonzero(self.live[: self._given]).tolist()
        found[live] = [function(self.nodes[number]) for number in live]
        for span in self.spans:
            found[span.start : span.stop] = function(self.nodes[span.start])
        found[~self.live] = 0
        return found

    def needed_by(self, ends: Numbers) -> NDArray[np.bool_]:
        """By node, whether it is one of them or leads to one."""
        return _reachable(self.edges, np.unique(ends))

    def data_by_key(self) -> dict[Hashable, Any]:
        """The constants that are no handles, under their aliases too."""
        data = {at: each for at, each in self.constants.items() if not isinstance(each, Handle)}
        targets = ((at, int(self.target[at])) for at in chain(data, self.aliases if data else ()))
        return {self.keys[at]: data[target] for at, target in targets if target in data}

    @property
    def functions(self) -> list[Any]:
        """The distinct ones that the graph calls."""
        return list(self.reader.functions.values())

    def clear(self) -> None:
        """Freeing a million tasks at once would stop other threads for half a second."""
        while self.nodes:
            del self.nodes[-READ_AT_ONCE:], self.keys[-READ_AT_ONCE:]

    def _read(self, graph: Mapping[Hashable, Any]) -> tuple[Numbers, Numbers]:
        """Every reference, as its owner and what it names. Plain calls are read natively."""
        size, functions = self._given, list[Any]()
        counts, needed = np.empty(size, np.int32), bytearray()

        def modern(number: int) -> Any:
            node = modernise(self.nodes[number], graph)
            is_node = isinstance(node, GraphNode | TaskRef)
            return node if is_node else DataNode(self.keys[number], node)

        for at in range(0, size, READ_AT_ONCE):
            wanted: list[Hashable] = []
            stop = min(at + READ_AT_ONCE, size)
            given = self.keys, self.nodes, at, stop, graph, modern_argument, modern
            count = native.call("read_calls", *given, counts, needed, wanted, functions)
            if wanted:
                native.call("fill_in", needed, count, self._numbers(wanted))
        self.reader.functions.update(zip(map(id, functions), functions, strict=True))
        self.others = np.flatnonzero(counts < 0).astype(np.int32)  # nodes that are no plain calls
        counts[self.others] = 0
        # Where a plain call's references begin, and -1 for any other node.
        self.starts = np.cumsum(counts, dtype=np.int32) - counts
        self.starts[self.others] = -1
        found = list(map(self._read_node, self.others.tolist()))
        plain = len(needed) // 4
        needed += self._numbers(list(chain.from_iterable(found))).data
        owners = np.empty(len(needed) // 4, np.int32)
        native.call("repeat_each", size, counts, owners)
        lengths = np.fromiter(map(len, found), np.intp, len(found))
        owners[plain:] = np.repeat(self.others, lengths)
        return owners, np.frombuffer(needed, np.int32)

    def _with_layers(self, owners: Numbers, needed: Numbers) -> tuple[Numbers, Numbers]:
        """Adds the references of all rows, ahead of the others. A layer's task is read once."""
        parts, starts, others, count = [], [self.starts], [self.others], 0
        for task, span in zip(self.layers.values(), self.spans, strict=True):
            keys: list[Hashable] = []
            self.reader.references(task, keys)
            rows = np.arange(span.start, span.stop, dtype=np.int32)
            table = np.empty((len(rows), len(keys)), np.int32)
            for place, key in enumerate(keys):
                table[:, place] = self._all_numbers(key)
            if is_plain_call(task):
                starts.append(count + (rows - span.start) * len(keys))
            else:
                starts.append(np.full(len(rows), -1, np.int32))
                others.append(rows)
            parts.append((rows.repeat(len(keys)), table.ravel()))
            count += table.size
        parts.append((owners, needed))
        self.starts[self.starts >= 0] += count
        for number in self._gathering:
            blocks = np.concatenate([self._all_numbers(e.key) for e in self.nodes[number].args[1:]])
            parts.append((np.full(len(blocks), number, np.int32), blocks))
        self.starts, self.others = np.concatenate(starts), np.concatenate(others)
        owners, needed = map(np.concatenate, zip(*parts, strict=True))
        return owners, needed

    def _all_numbers(self, key: Hashable) -> Numbers:
        """As `_numbers`, for the rows that one key names."""
        if not folded.is_folded(key):
            return self._numbers([key])
        numbers = self._rows.find_all(key)
        if (others := numbers < 0).any():
            numbers[others] = self._numbers(list(compress(folded.keys_in(key), others.tolist())))
        return numbers

    def _read_node(self, number: int) -> list[Hashable]:
        node = self.nodes[number]
        found: list[Hashable] = []
        self.reader.references(node, found)
        if type(node) is DataNode:
            self.constants[number] = node.value
        elif isinstance(node, Alias | TaskRef):
            if found[0] == self.keys[number]:  # how Dask marks a key that lives elsewhere
                self._absent.append(number)
            else:
                self._aliases[number] = found[0]
            return []
        elif type(node) is Meeting and self.layers and any(map(folded.is_folded, found)):
            self._gathering.append(number)
            return []
        return found

    def _numbers(self, keys: list[Hashable]) -> Numbers:
        """A key that the graph lacks gets a new number."""
        numbers = np.empty(len(keys), np.int32)
        if self._index is None:
            self._in_table("find_keys", keys, len(keys), numbers)
        else:
            numbers[:] = [self._index.get(key, -1) for key in keys]
        if self.layers:
            rest = np.flatnonzero(numbers < 0)
            numbers[rest] = [self._rows.find(keys[at]) for at in rest.tolist()]
        for at in np.flatnonzero(numbers < 0).tolist():
            number = numbers[at] = self._added.setdefault(keys[at], len(self.keys))
            if number == len(self.keys):
                self.keys.append(keys[at])
                self.nodes.append(None)
                self._absent.append(number)
        return numbers

    def _in_table(self, function: str, *arguments: Any) -> None:
        native.call(function, self._table, len(self._table) // 2 - 1, self.keys, *arguments)

    def _look_through_aliases(self, size: int, aliased: Numbers) -> Numbers:
        target = np.arange(size, dtype=np.int32)
        if self._aliases:
            target[self.aliases] = aliased
            target, _ = follow(target)
            for number in self._aliases:
                if (end := int(target[number])) in self._aliases:
                    raise GraphError(f"the graph has a cycle of aliases at {self.keys[end]!r}")
        return target

    def _find_absent(self, edges: Edges, known: Mapping[Hashable, Handle]) -> None:
        for number in self._absent:
            if not self.live[number]:
                continue
            key = self.keys[number]
            if (handle := known.get(key)) is None:
                users = edges.owners[edges.needed == number]
                reason = f"{self.key(users[0])!r} needs" if len(users) else "was asked for"
                raise MissingKey(f"the graph has no key {key!r}, which {reason}")
            self.constants[number] = handle


def _reachable(edges: Edges, ends: Numbers) -> NDArray[np.bool_]:
    count, live = len(edges.owners), np.zeros(edges.size, np.bool_)
    given = len(ends), ends, count, edges.owners, edges.needed
    scratch = np.full(edges.size, count, np.int32), np.empty(edges.size, np.int32)
    native.call("mark_needed", *given, *scratch, live)
    return live
