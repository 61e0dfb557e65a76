"""An array indexed by a list, as in xarray's group-bys, whose tasks are not written until read.

Dask plans it for one line of blocks along the axis. Every other line has the same tasks.
"""

from __future__ import annotations

from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from dask.task_spec import DataNode, Task, TaskRef
from numpy.typing import NDArray

from slackwater.dask_compat.diverting import by_name
from slackwater.dask_compat.exchanges.switch import is_on
from slackwater.dask_compat.expansion.folded import Each, Graph, Unfolding, folds, with_arguments


@dataclass(eq=False, repr=False)
class Take(Unfolding):
    name: str
    source: str
    axis: int
    numblocks: tuple[int, ...]
    line: Graph  # Dask's tasks for the blocks whose other indexes are 0

    def __len__(self) -> int:
        shared = sum(type(each) is DataNode for each in self.line.values())
        lines = prod(self.numblocks) // self.numblocks[self.axis]
        return shared + (len(self.line) - shared) * lines

    def folded(self) -> Graph:
        return self.expand(np.indices(self.numblocks).reshape(len(self.numblocks), -1))

    def expand(self, blocks: NDArray[np.int64]) -> Graph:
        """A layer for each task of the line that these blocks need."""
        made: Graph = {}
        blocks = blocks[:, np.argsort(blocks[self.axis], kind="stable")]
        for group in np.split(blocks, np.flatnonzero(np.diff(blocks[self.axis])) + 1, axis=1):
            first = [0] * len(group)
            first[self.axis] = int(group[self.axis, 0])
            self._add((self.name, *first), list(map(Each, np.delete(group, self.axis, 0))), made)
        return made

    def _add(self, key: Any, others: list[Each], made: Graph) -> Any:
        """Returns the key that stands for this one in the lines with those other indexes."""

        def moved(node: Any) -> Any:
            if type(node) is TaskRef:
                return TaskRef(self._add(node.key, others, made))
            if not isinstance(node, Task):
                return node
            return with_arguments(node, None, list(map(moved, node.args)), node.kwargs)

        if type(key) is not tuple:  # an index, which all lines share
            made[key] = self.line[key]
            return key
        if key[0] in (self.name, self.source):
            own = key[0], *others[: self.axis], int(key[1 + self.axis]), *others[self.axis :]
        else:
            own = *key, *others
        if key[0] != self.source:
            task = made[own] = moved(self.line[key])
            task.key = own
        return own


def shuffle(original: Any, *args: Any, **kwargs: Any) -> Any:
    given = by_name(original, args, kwargs)
    chunks, axis = given["chunks"], given["axis"]
    is_valid = 0 <= axis < len(chunks)
    if not (is_valid and folds(prod(map(len, chunks)) // len(chunks[axis])) and is_on()):
        return original(**given)
    one = tuple(each if at == axis else each[:1] for at, each in enumerate(chunks))
    taken, line = original(**given | {"chunks": one})
    chunks = *chunks[:axis], taken[axis], *chunks[axis + 1 :]
    counts = tuple(map(len, chunks))
    return chunks, Take(given["out_name"], given["in_name"], axis, counts, line) if line else line
