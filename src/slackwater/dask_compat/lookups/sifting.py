"""Finds the merges of two shuffles whose large side may be worth passing through a sieve."""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Iterator
from functools import cached_property
from itertools import chain
from typing import Any, ClassVar

from dask.dataframe.dask_expr._expr import Expr, Fused, Projection
from dask.dataframe.dask_expr._merge import BlockwiseMerge
from dask.dataframe.dask_expr._shuffle import SimpleShuffle
from dask.task_spec import Task, TaskRef
from dask.tokenize import tokenize
from pandas import __version__ as pandas_version

from slackwater.config.limits import MIB
from slackwater.dask_compat.exchanges import switch
from slackwater.dask_compat.exchanges.indexes import are_columns
from slackwater.dask_compat.expansion.folded import item
from slackwater.dask_compat.expansion.frames import uniform
from slackwater.dask_compat.lookups import sieves
from slackwater.dask_compat.lookups.exprs import Constant, changed, new

LEAST_RATIO = 4  # of the sides' partitions
LEAST_UNSIFTED = 16  # partitions: with fewer takers of an input, `graph.fusion` ends their chains
CAP_A_KEY = 24  # bytes, so that the task which takes all the hashes needs a sixth of a cap
LEAST_CAP = 256 * MIB  # which is assumed while there are no workers
# Before, the order of an inner merge depended on the rows that it dropped, and `concat` on values.
IS_EXACT = tuple(map(int, pandas_version.split(".")[:2])) >= (3, 1)
_DROPPED = {"inner": (0, 1), "leftsemi": (0,), "left": (1,), "right": (0,)}  # sides, if unmatched

Layer = dict[Any, Any]
Files = list[list[Any]]


class Sieve(Constant):
    """Its second partition is None. So is its first past `most_keys`, on whichever worker."""

    _parameters: ClassVar[list[str]] = ["frame", "labels", "most_keys"]

    @cached_property
    def _name(self) -> str:
        return f"sieve-{tokenize(self.frame._name, *self.operands[1:])}"

    def _layer(self) -> Layer:
        return self._of(self.frame.__dask_keys__())

    def by_file(self, files: Files) -> tuple[Layer, Files]:
        """If each of the frame's partitions is left in parts, with these keys."""
        return self._of(list(chain.from_iterable(files))), []

    def _of(self, keys: list[Any]) -> Layer:
        name, given = self._name, (self.labels, self.most_keys // len(keys))
        parts = [
            Task((f"hashes-{name}", *k[1:]), sieves.hashes_of, TaskRef(k), *given) for k in keys
        ]
        sieve = Task((name, 0), sieves.sieve_of, *(each.ref() for each in parts))
        return {each.key: each for each in (*parts, sieve, Task((name, 1), type(None)))}


class Sifted(Expr):
    """The last few partitions are not, so that slots have work while the sieve is being made."""

    _parameters: ClassVar[list[str]] = ["frame", "sieve", "arguments", "unsifted"]

    @cached_property
    def _name(self) -> str:
        return f"sifted-{tokenize(self.frame._name, self.sieve._name, *self.operands[2:])}"

    @cached_property
    def _meta(self) -> Any:
        return self.frame._meta

    @cached_property
    def _sieves(self) -> list[int]:
        return [0] * (self.npartitions - self.unsifted) + [1] * int(self.unsifted)

    def _divisions(self) -> Any:
        return self.frame.divisions

    @uniform
    def _task(self, name: Any, index: Any) -> Task:
        sieve = TaskRef((self.sieve._name, item(self._sieves, index)))
        return Task(name, sieves.sifted, TaskRef((self.frame._name, index)), sieve, *self.arguments)

    def by_file(self, files: Files) -> tuple[Layer, Files]:
        """As for a sieve, with the keys of its own parts."""
        keys, layer = list(chain.from_iterable(files)), {}
        for at, key in enumerate(keys):
            own, sieve = (
                (self._name, *key[1:]),
                (self.sieve._name, int(len(keys) - at <= self.unsifted)),
            )
            layer[own] = Task(own, sieves.sifted, TaskRef(key), TaskRef(sieve), *self.arguments)
        return layer, [[(self._name, *key[1:]) for key in each] for each in files]


def sifted_sides(top: Any) -> dict[str, Any]:
    """By the name of a merge's side, what takes its place. That has fewer rows, and other keys."""
    exprs = {each._name: each for expr in top.walk() for each in _members(expr)}
    merges = [each for each in exprs.values() if type(each) is BlockwiseMerge and IS_EXACT]
    if not (found := list(filter(None, map(_large_and_small, merges)))):
        return {}
    users = defaultdict(list)
    for expr in exprs.values():
        for each in expr.dependencies():
            users[each._name].append(expr)
    unsifted = max(switch.slots(), LEAST_UNSIFTED)
    return {
        large._name: _sifted(large, labels, sieve, unsifted)
        for large, labels, sieve in found
        if len(users[large._name]) == len(users[large.frame._name]) == 1
        and large.npartitions >= 2 * unsifted
    }


def _members(expr: Any) -> Iterator[Any]:
    if type(expr) is Fused:
        yield from (each for member in expr.exprs for each in _members(member))
    else:
        yield expr


def _large_and_small(merge: Any) -> tuple[Any, Any, Any] | None:
    """The large side, its keys, and a sieve of the other's."""
    sides, on = (merge.left, merge.right), (merge.left_on, merge.right_on)
    if merge.left_index or merge.right_index or not all(map(_is_shuffled, sides, on)):
        return None
    for at in _DROPPED.get(merge.how, ()):
        large, small = sides[at].frame.frame, sides[1 - at].frame.frame
        is_large = merge.npartitions == large.npartitions >= LEAST_RATIO * small.npartitions
        if is_large and large.npartitions >= 2 * LEAST_UNSIFTED and _are_apart(large, small):
            most_keys = max(switch.worker_memory(), LEAST_CAP) // CAP_A_KEY
            return sides[at], on[at], new(Sieve, small, on[1 - at], most_keys)
    return None


def _is_shuffled(side: Any, labels: Any) -> bool:
    is_projection = type(side) is Projection and are_columns(labels, side)
    return is_projection and isinstance(side.frame, SimpleShuffle) and not side.frame._filtered


def _are_apart(large: Any, small: Any) -> bool:
    """If they had a source in common, all of that would be stored until the sieve was made."""
    sources = {each._name for each in small.walk() if each.npartitions > 1}
    return not any(each._name in sources for each in large.walk())


def _sifted(side: Any, labels: Any, sieve: Any, unsifted: int) -> Any:
    shuffle = side.frame
    arguments = [labels, shuffle.partitioning_index, shuffle.npartitions_out]
    return _with_frame(
        side, _with_frame(shuffle, new(Sifted, shuffle.frame, sieve, arguments, unsifted))
    )


def _with_frame(expr: Any, frame: Any) -> Any:
    name = f"{expr._name.rpartition('-')[0]}-{tokenize(expr._name, frame._name)}"
    return changed(expr, [frame, *expr.operands[1:]], _name=name)
