"""The two parts of Dask's fusion of tasks that `graph.fusion` doesn't make up for."""

from __future__ import annotations

from collections import Counter
from collections.abc import Container, Hashable, Sequence
from itertools import chain, repeat
from operator import attrgetter
from typing import Any

from dask._task_spec import fuse_linear_task_spec
from dask.blockwise import Blockwise
from dask.core import reverse_dict
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.folded import Graph, is_folded, keys_in, length, unfold


def fuse_slices(tasks: Graph, wanted: Sequence[Hashable]) -> None:
    """A slice of a block that is read from a file then reads only that slice."""
    from dask.array.optimization import GETTERS, _optimize_slices

    functions = set(map(id, GETTERS))
    if functions.isdisjoint(map(id, map(getattr, tasks.values(), repeat("func"), repeat(None)))):
        return

    def find() -> Graph:
        return {k: t for k, t in tasks.items() if type(t) is Task and id(t.func) in functions}

    getters = find()
    names = set(map(_name_in, getters))
    links = {(_name_in(k), _name_in(each)) for k, t in getters.items() for each in t.dependencies}
    linked = {name for link in links if link[1] in names for name in link}
    if layers := [key for key in getters if _name_in(key) in linked and is_folded(key)]:
        unfold(tasks, layers)
        getters = find()
    pairs = [
        (key, each) for key, t in getters.items() for each in t.dependencies if each in getters
    ]
    if not pairs:
        return
    uses = _uses(tasks, wanted, linked)
    pairs = [(key, source) for key, source in pairs if uses[source] == 1]
    chains = {key: tasks.pop(key) for key in dict.fromkeys(chain.from_iterable(pairs))}
    chains = {key: task.substitute({}, key=key) for key, task in chains.items()}
    ends = chains.keys() - {source for _, source in pairs}
    tasks |= _optimize_slices(fuse_linear_task_spec(chains, ends))


def fuse_roots(graph: HighLevelGraph, tasks: Graph, wanted: Sequence[Hashable]) -> None:
    """In `x + y` of two random arrays, each task makes its own two blocks, as in Dask."""
    layers, needs = graph.layers, graph.dependencies
    users = reverse_dict(needs)
    names = {
        layer.output
        for name, layer in layers.items()
        if type(layer) is Blockwise
        and len(needs[name]) > 1
        and all(not needs.get(root) and len(users[root]) == 1 for root in needs[name])
    }
    if not names:
        return
    roots = {root for name in names for root in needs.get(name, ())}
    uses = _uses(tasks, wanted, roots)
    if all(
        count > 1 for key, count in uses.items() if _name_in(key) in roots and not is_folded(key)
    ):
        return
    unfold(tasks, (key for key in tasks if _name_in(key) in names | roots and is_folded(key)))

    def is_own_root(argument: Any) -> bool:
        is_own = type(argument) is TaskRef and uses[argument.key] == 1
        return is_own and type(root := tasks.get(argument.key)) is Task and not root.dependencies

    for key in [key for key in tasks if type(key) is tuple and _name_in(key) in names]:
        if _takes_each_once(task := tasks[key]):
            arguments = [tasks.pop(each.key) if is_own_root(each) else each for each in task.args]
            tasks[key] = Task(key, task.func, *arguments)


def _takes_each_once(task: Any) -> bool:
    if type(task) is not Task or task.kwargs or any(isinstance(a, GraphNode) for a in task.args):
        return False
    return sum(type(each) is TaskRef for each in task.args) == len(task.dependencies)


def _uses(
    tasks: Graph, wanted: Sequence[Hashable], names: Container[Hashable]
) -> Counter[Hashable]:
    """The uses by folded layers are counted only for keys with these names."""
    uses = Counter(chain(wanted, *map(attrgetter("dependencies"), tasks.values())))
    for key in filter(is_folded, tasks):
        for each in tasks[key].dependencies:
            if _name_in(each) in names:
                uses.update(keys_in(each) if is_folded(each) else [each] * (length(key) > 1))
    return uses


def _name_in(key: Any) -> Any:
    return key[0] if type(key) is tuple and key else key
