"""Reduces a Dask graph to numbered nodes and arrays of edges."""

from __future__ import annotations

from array import array
from collections.abc import Hashable, Mapping, Sequence
from typing import Any

import numpy as np
from dask.task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.private import execute_subgraph
from slackwater.graph import native
from slackwater.graph.batch import GraphError, Handle, MissingKey
from slackwater.graph.edges import Edges, Numbers, follow
from slackwater.graph.nodes import Reader, modernise

READ_AT_ONCE = 1 << 16  # nodes or references, after which other threads get the interpreter
_KNOWN = Task, TaskRef, GraphNode, execute_subgraph, "func", "args", "kwargs", "key"


class Topology:
    """The part of a graph that `wanted` needs.

    Aliases are looked through. Handles, and data that was not asked for, are `constants`: they
    are written into the tasks that use them, and take no part in the edges.
    """

    def __init__(
        self,
        graph: Mapping[Hashable, Any],
        wanted: Sequence[Hashable],
        known: Mapping[Hashable, Handle],
    ) -> None:
        self.keys = list(graph)
        self.nodes = list(graph.values())
        self.index = dict(zip(self.keys, range(len(self.keys)), strict=True))
        self.reader = Reader()
        self.constants: dict[int, Any] = {}
        self._aliases: dict[int, int] = {}
        self._absent: list[int] = []
        owners, needed = self._read(graph)
        outputs = [self._number(key) for key in wanted]
        size = len(self.keys)

        self.target = self._look_through_aliases(size)
        self.outputs: Numbers = self.target[outputs]
        edges = Edges(size, owners, self.target[needed]).distinct()
        self.live = self._reachable(edges)
        edges = edges.where(self.live[edges.owners])
        self.uses = edges.uses()
        self._find_absent(edges, known)

        for number in self.outputs.tolist():
            if not isinstance(self.constants.get(number), Handle):
                self.constants.pop(number, None)
        self.live[list(self.constants)] = False
        self.edges = edges.where(self.live[edges.needed])

    def _read(self, graph: Mapping[Hashable, Any]) -> tuple[Numbers, Numbers]:
        """Every reference, as its owner and what it names. Plain calls are read natively."""
        size, at = len(self.nodes), 0
        counts, parts = np.empty(size, np.int32), [np.empty(0, np.int32)]
        while at < size:
            start, part = at, np.empty(READ_AT_ONCE, np.int32)
            span = start, min(start + READ_AT_ONCE, size), counts, part, len(part)
            at = native.call("read_calls", self.nodes, self.index, _KNOWN, *span)
            parts.append(part[: counts[start:at].clip(0).sum()])
        others = np.flatnonzero(counts < 0).astype(np.int32)
        other_counts, needed = array("i"), array("i")
        for number in others.tolist():
            found = self._read_node(number, graph)
            other_counts.append(len(found))
            needed.extend(map(self._number, found))
        plain = np.repeat(np.arange(size, dtype=np.int32), counts.clip(0))
        owners = np.concatenate([plain, np.repeat(others, other_counts)])
        return owners, np.concatenate([*parts, np.asarray(needed)])

    def _read_node(self, number: int, graph: Mapping[Hashable, Any]) -> list[Hashable]:
        node = self.nodes[number]
        if not isinstance(node, GraphNode):
            node = modernise(node, graph)
            if not isinstance(node, GraphNode | TaskRef):
                node = DataNode(self.keys[number], node)
            self.nodes[number] = node
        found: list[Hashable] = []
        self.reader.references(node, found)
        if type(node) is DataNode:
            self.constants[number] = node.value
        elif isinstance(node, Alias | TaskRef):
            if found[0] == self.keys[number]:  # how Dask marks a key that lives elsewhere
                self._absent.append(number)
            else:
                self._aliases[number] = self._number(found[0])
            return []
        return found

    def _number(self, key: Hashable) -> int:
        if (number := self.index.get(key)) is None:
            number = self.index[key] = len(self.keys)
            self.keys.append(key)
            self.nodes.append(None)
            self._absent.append(number)
        return number

    def _look_through_aliases(self, size: int) -> Numbers:
        target = np.arange(size, dtype=np.int32)
        if self._aliases:
            target[list(self._aliases)] = list(self._aliases.values())
            target, _ = follow(target)
            for number in self._aliases:
                if (end := int(target[number])) in self._aliases:
                    raise GraphError(f"the graph has a cycle of aliases at {self.keys[end]!r}")
        return target

    def _reachable(self, edges: Edges) -> np.typing.NDArray[np.bool_]:
        live = edges.uses() > 0
        live[self.outputs] = True
        unused = ~live
        unused[[*self._aliases, *self.constants, *self._absent]] = False
        if not unused.any():  # the usual case: Dask has culled the graph already
            return live
        starts, needed = edges.by_owner()
        stack, seen = self.outputs.tolist(), bytearray(edges.size)
        while stack:
            if not seen[number := stack.pop()]:
                seen[number] = 1
                stack += needed[starts[number] : starts[number + 1]]
        return np.frombuffer(seen, dtype=np.bool_)

    def _find_absent(self, edges: Edges, known: Mapping[Hashable, Handle]) -> None:
        for number in self._absent:
            if not self.live[number]:
                continue
            key = self.keys[number]
            if (handle := known.get(key)) is None:
                users = edges.owners[edges.needed == number]
                reason = f"{self.keys[users[0]]!r} needs" if len(users) else "was asked for"
                raise MissingKey(f"the graph has no key {key!r}, which {reason}")
            self.constants[number] = handle
