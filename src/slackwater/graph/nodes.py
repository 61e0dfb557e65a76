"""Reads Dask's task classes: legacy tuples, references in argument order, and fused subgraphs."""

from __future__ import annotations

from collections.abc import Hashable
from dataclasses import dataclass
from typing import Any

from dask.task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.private import Dict, List, Set, Tuple, execute_subgraph
from slackwater.graph.batch import GraphError, Handle

ATOMS = frozenset({int, float, bool, complex, type(None)})
INERT = ATOMS | {str, tuple, slice}  # as a task's arguments, these are never looked into
TRANSPARENT = frozenset({Task, List, Tuple, Set, Dict})  # these only call `func` on `args`
SUBGRAPH_ARGUMENTS = 3  # a fused task's graph, output key and input keys precede its inputs
MEMO_ENTRIES = 4_096  # a memo keyed by identity starts afresh at this size
MAX_NAME_LENGTH = 1_000
SHORT_TEXT = 256
FEW_ITEMS = 8


def name_of(key: Hashable) -> str:
    name = key if type(key) is str else str(key)
    if len(name) > MAX_NAME_LENGTH or not name.isascii():
        return name[:MAX_NAME_LENGTH].encode(errors="backslashreplace").decode()
    return name


def holds_no_object(value: Any) -> bool:
    """Whether it is a flat container, array or frame, which can share no part with another."""
    kind = type(value)
    if kind is dict or kind is list:
        items = (*value, *value.values()) if kind is dict and len(value) <= FEW_ITEMS else value
        return len(value) <= FEW_ITEMS and all(map(is_plain, items))
    name = str(kind.__module__).partition(".")[0], kind.__name__
    if name == ("numpy", "ndarray"):
        return not value.dtype.hasobject
    if name == ("pandas", "Series"):
        return value.dtype.name != "object" and not value.attrs
    is_frame = name == ("pandas", "DataFrame") and not value.attrs
    return is_frame and all(each.name != "object" for each in set(value.dtypes))


def is_plain(value: Any, nested: bool = False) -> bool:
    """Small and immutable, like most indexes, shapes and names: it can be written as it is."""
    kind = type(value)
    if kind is str:
        return len(value) <= SHORT_TEXT
    if kind is slice:
        return ATOMS.issuperset(map(type, (value.start, value.stop, value.step)))
    if kind is tuple and not nested and len(value) <= FEW_ITEMS:
        return all(type(item) in ATOMS or is_plain(item, nested=True) for item in value)
    return kind in ATOMS


def qualified_name(function: Any) -> str:
    return f"{getattr(function, '__module__', '')}.{getattr(function, '__name__', '')}"


def is_fused(task: Task) -> bool:
    return task.func is execute_subgraph


def is_plain_call(node: Any) -> bool:
    """Whether the encoder meets its references in the order in which a `Reader` finds them."""
    if type(node) not in TRANSPARENT or is_fused(node):
        return False
    inner = (each for each in (*node.args, *node.kwargs.values()) if isinstance(each, GraphNode))
    return all(type(each) in (Alias, DataNode) or is_plain_call(each) for each in inner)


@dataclass(slots=True)
class Layout:
    """How to run a fused task's inner graph."""

    graph: dict[Hashable, Any]
    order: dict[Hashable, list[Hashable]]  # each key with those it refers to; the output is last
    inputs: dict[Hashable, int]  # the outer argument for each outside key, in order of first use


class Reader:
    """Finds what nodes refer to, in argument order, never in hash order."""

    def __init__(self) -> None:
        self.met_handle = False
        self.functions: dict[int, Any] = {}  # of the tasks that it has read, by identity
        self._layouts: dict[tuple[int, Hashable, int], tuple[Layout, Task]] = {}

    def references(self, node: Any, found: list[Hashable]) -> None:
        kind = type(node)
        if kind is TaskRef:
            found.append(node.key)
        elif kind in TRANSPARENT:
            self.functions[id(node.func)] = node.func
            if is_fused(node):
                layout = self.layout(node)
                arguments = [node.args[position] for position in layout.inputs.values()]
            else:
                arguments = [*node.args, *node.kwargs.values()]
            for argument in arguments:
                if (kind := type(argument)) is TaskRef:
                    found.append(argument.key)
                elif kind not in INERT:
                    self.references(argument, found)
        elif kind is Alias:
            found.append(node.target)
        elif kind is DataNode:
            self.met_handle |= isinstance(node.value, Handle)
        elif isinstance(node, TaskRef):
            found.append(node.key)
        else:
            self.met_handle |= isinstance(node, Handle)
            if isinstance(node, GraphNode):
                found += sorted(node.dependencies, key=str)

    def layout(self, fused: Task) -> Layout:
        graph, output, inputs = fused.args[:SUBGRAPH_ARGUMENTS]
        identity = (id(graph), output, id(inputs))
        if (entry := self._layouts.get(identity)) is None:
            if len(self._layouts) >= MEMO_ENTRIES:
                self._layouts.clear()
            entry = self._layouts[identity] = (self.lay_out(graph, output, inputs), fused)
        return entry[0]

    def lay_out(self, graph: dict[Hashable, Any], output: Hashable, inputs: Any) -> Layout:
        outside = {key: position for position, key in enumerate(inputs, SUBGRAPH_ARGUMENTS)}
        layout = Layout(graph, {}, {})
        opened: dict[Hashable, list[Hashable]] = {}
        stack = [(output, False)]
        while stack:
            key, finished = stack.pop()
            if finished:
                layout.order[key] = opened[key]
            elif key in outside:
                layout.inputs.setdefault(key, outside[key])
            elif key not in opened:
                if key not in graph:
                    raise GraphError(f"a fused task needs the key {key!r}, which it does not have")
                self.references(graph[key], opened.setdefault(key, []))
                stack.append((key, True))
                stack += [(needed, False) for needed in reversed(opened[key])]
            elif key not in layout.order:
                raise GraphError(f"the graph has a cycle through the fused key {key!r}")
        return layout
