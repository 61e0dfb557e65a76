"""Finds the results that are only cut into pieces, as in a shuffle or a rechunk.

Dask's shuffles split a partition into a dict of pieces, and give each piece a task that selects
it. Every such task would unpickle the whole dict. Here the pieces are stored as a bundle, each
serialised alone, so a selector only passes bytes on. Its result is the same as before.
"""

from __future__ import annotations

import operator
from collections.abc import Sequence
from types import FunctionType
from typing import Any

import numpy as np
from dask.task_spec import Alias, Task, TaskRef

from slackwater import program
from slackwater.dask_compat.private import Dict, List
from slackwater.graph.edges import Numbers
from slackwater.graph.nodes import is_fused, qualified_name
from slackwater.graph.topology import Topology

# Only Dask's own selectors: a user's look-up may raise, and that must not fail its siblings.
_SHUFFLE_NAMES = ("split-", "repartition", "shuffle-split-")  # the last is a bag's
_GROUP_GET = "dask.dataframe.shuffle.shuffle_group_get"
_ARRAY_NAMES = ("rechunk-split-", "shuffle-split-")
_CUT, _JOIN = "dask.array.chunk.getitem", "dask.array.core.concatenate_shaped"


def find_divided(topology: Topology, previous: Numbers) -> set[int]:
    """Also rewrites shuffles' nodes, changing no edge. `previous` is the step before each node."""
    edges, nodes, keys = topology.edges, topology.nodes, topology.keys
    uses = edges.uses()
    uses[topology.outputs] = 0
    sole_input = edges.reversed().uses()[edges.owners] == 1
    shared = (uses > 1) & (edges.where(sole_input).uses() == uses)
    divided: set[int] = set()
    if not shared.any():
        return divided
    starts, users = edges.where(shared[edges.needed]).reversed().by_owner()
    carried_on = np.zeros(edges.size, dtype=np.bool_)
    carried_on[previous[previous >= 0]] = True
    for source in np.flatnonzero(shared).tolist():
        selectors = users[starts[source] : starts[source + 1]]
        if all(_selects_from_shuffle(keys[number], nodes[number]) for number in selectors):
            _bundle(topology, source, selectors, carried_on)
        elif not all(_cuts_array(keys[number], nodes[number]) for number in selectors):
            continue
        if not carried_on[selectors].any():  # or they may be real work, worth spreading
            divided.add(source)
    return divided


def only_reads(node: Any, is_last: bool) -> bool:
    """Whether a step only cuts, joins or takes a piece, and so needs no copy of its inputs."""
    if type(node) is not Task:
        return False
    function = node.func
    name = function.__name__ if type(function) is FunctionType else ""
    if function is operator.getitem or (name == "getitem" and qualified_name(function) == _CUT):
        # Its result may be a view, which a next step could change.
        return is_last and _is_direct(node.args)
    if name == "concatenate_shaped" and qualified_name(function) == _JOIN:
        pieces = node.args[0]
        return type(pieces) is List and len(pieces.args) > 1 and _is_direct(pieces.args)
    return function is program.open_piece


def _is_direct(arguments: Sequence[Any]) -> bool:
    """Whether no other call, which might change an input, is nested in them."""
    return not any(isinstance(argument, Task) for argument in arguments)


def _bundle(topology: Topology, source: int, selectors: Sequence[int], carried_on: Any) -> None:
    nodes, keys = topology.nodes, topology.keys
    select = nodes[selectors[0]].func
    if any(nodes[number].func is not select for number in selectors):
        return
    default: tuple[Any, ...] = ({},) if select is dict.get else ()
    selections = [(nodes[number].args[1], *default) for number in selectors]
    nodes[source] = Task(keys[source], program.split, nodes[source], select, selections)
    for position, number in enumerate(selectors):
        take = program.open_piece if carried_on[number] else operator.getitem
        nodes[number] = Task(keys[number], take, nodes[number].args[0], position)


def _selects_from_shuffle(key: Any, node: Any) -> bool:
    if type(node) is not Task or node.kwargs or len(node.args) < 2:
        return False
    whole, index, *rest = node.args
    if type(whole) not in (TaskRef, Alias) or not isinstance(index, int | np.integer):
        return False
    if node.func is dict.get:
        return _is_named(key, _SHUFFLE_NAMES) and len(rest) == 1 and _is_empty_dict(rest[0])
    if node.func is operator.getitem:
        return _is_named(key, _SHUFFLE_NAMES) and not rest
    return qualified_name(node.func) == _GROUP_GET and not rest


def _cuts_array(key: Any, node: Any) -> bool:
    return _is_named(key, _ARRAY_NAMES) and type(node) is Task and not is_fused(node)


def _is_empty_dict(node: Any) -> bool:
    if isinstance(node, Task):
        return node.kwargs.get("constructor") is Dict.constructor and not node.args
    return type(node) is dict and not node


def _is_named(key: Any, prefixes: tuple[str, ...]) -> bool:
    return type(key) is tuple and len(key) > 1 and str(key[0]).startswith(prefixes)
