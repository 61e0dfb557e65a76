"""Keeps a rechunk from sending what later slices leave out: see journal/crops.md.

An exchange's *crop* is the least box that holds all that is sliced from its outputs. Every piece
is still sent, since it may give its block a type, but only with what lies in the crop. A block
keeps its shape, with zeros for the rest, so a slice is the same view or copy as without a crop.
"""

from __future__ import annotations

from collections.abc import Hashable, Iterator, Sequence
from itertools import product
from typing import Any

import numpy as np
from dask.task_spec import Task

from slackwater.exchange import arrays, casts, steps
from slackwater.graph.slices import index_of
from slackwater.graph.topology import Topology


class Crops:
    def __init__(self, topology: Topology) -> None:
        self._topology = topology
        self._starts, self._all_users = topology.edges.reversed().by_owner()
        self._outputs = set(topology.outputs.tolist())

    def narrowed(self, meeting: int) -> dict[Hashable, Task]:
        """The cuts and joins of an exchange, with its crop. Nothing if it has none."""
        topology = self._topology
        node = topology.nodes[meeting]
        rulers: Sequence[arrays.Ruler] = node.kwargs.get("rulers", ())
        if not rulers:
            return {}
        origins: dict[int, Sequence[int]] = {}  # of each task's own coordinates
        used, wholes = list[arrays.Crop](), list[arrays.Crop]()
        places = list(product(*(ruler.outputs for ruler in rulers)))
        for section in self._users(meeting):
            if (number := topology.nodes[section].args[1]) == len(places):
                continue  # the sources' notes
            join, *others = self._users(section) or (section,)
            if others or not self._calls(join, steps.join):
                return {}
            origins[join] = [first for _, _, first in places[number]]
            wholes.append(tuple((start, stop) for start, stop, _ in places[number]))
            used += self._used(join, wholes[-1])
        if not used or (crop := _around(used)) == _around(wholes):
            return {}
        for source, origin in zip(
            node.args[1:], product(*(r.sources for r in rulers)), strict=True
        ):
            cut = int(topology.target[topology.number(source.key)])
            if not self._calls(cut, arrays.cut, casts.cut) or len(self._users(cut)) > 1:
                return {}
            origins[cut] = origin
        return {
            topology.keys[each]: _within(topology.nodes[each], crop, origin)
            for each, origin in origins.items()
        }

    def _users(self, node: int) -> Sequence[int]:
        return self._all_users[self._starts[node] : self._starts[node + 1]]

    def _calls(self, node: int, *functions: Any) -> bool:
        task = self._topology.nodes[node]
        return type(task) is Task and any(task.func is each for each in functions)

    def _used(self, block: int, whole: arrays.Crop) -> Iterator[arrays.Crop]:
        if block in self._outputs:
            yield whole
        for user in self._users(block):
            if self._calls(user, casts.sew):
                seams = self._topology.nodes[user].args[2]
                for box in self._used(user, whole):  # no exchange can check another's pieces
                    yield tuple((whole if seam[1:] else box)[at] for at, seam in enumerate(seams))
            else:
                yield _picked(whole, index_of(self._topology, user) or ())


def _picked(whole: arrays.Crop, index: tuple[Any, ...]) -> arrays.Crop:
    """The least box that holds all that an index takes of a block."""
    picks = [each for each in index if each is not None]
    box = list(whole)
    for axis, (pick, (start, stop)) in enumerate(zip(picks, whole, strict=False)):
        if type(pick) is slice:
            taken = range(start, stop)[pick]
            ends = [taken[0], taken[-1]] if taken else [start]
        elif type(pick) is int or isinstance(pick, np.integer | np.ndarray):
            if (numbers := np.asarray(pick)).dtype.kind not in "iu" or not numbers.size:
                return whole
            if numbers.min() < 0:
                continue
            ends = [start + int(numbers.min()), start + int(numbers.max())]
        else:
            return whole
        box[axis] = min(ends), max(ends) + 1
    return tuple(box)


def _around(boxes: list[arrays.Crop]) -> arrays.Crop:
    axes = zip(*boxes, strict=True)
    return tuple((min(start for start, _ in axis), max(stop for _, stop in axis)) for axis in axes)


def _within(task: Task, crop: arrays.Crop, origin: Sequence[int]) -> Task:
    own = tuple((start - at, stop - at) for (start, stop), at in zip(crop, origin, strict=True))
    return Task(task.key, task.func, *task.args, crop=own)
