"""Finds the data of one call that must be loaded together, because it has objects in common."""

from __future__ import annotations

from collections import Counter
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from contextvars import copy_context
from dataclasses import dataclass
from functools import partial
from itertools import chain, pairwise
from operator import attrgetter
from types import FunctionType, MethodType
from typing import Any

from dask.base import is_dask_collection
from dask.task_spec import Alias, DataNode, GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.templates import Template
from slackwater.graph import hazards
from slackwater.graph.batch import REDUCE_HANDLE, BuriedHandle, Handle
from slackwater.graph.nodes import (
    ATOMS,
    MEMO_ENTRIES,
    SUBGRAPH_ARGUMENTS,
    TRANSPARENT,
    holds_no_object,
    is_fused,
    is_plain,
)
from slackwater.serialization import gaps, links, loans, overlaps
from slackwater.serialization.links import Census
from slackwater.serialization.values import goes_by_name, serialize_among

MOST_LINKED = 1_000  # values that are sent apart, since that takes their number squared
_CONTAINERS = list, tuple, dict, set, frozenset
_HOLDERS = tuple, frozenset, FunctionType, MethodType, type(len)


def data_in(node: Any, constants: Mapping[Hashable, Any], found: list[Any]) -> list[Any]:
    """Adds a task's functions and arguments, with those of the tasks that are nested in it."""
    if (kind := type(node)) in TRANSPARENT:
        is_subgraph = is_fused(node)
        if not is_subgraph and type(node.func) is not Template:
            found.append(node.func)
        for each in (*node.args[SUBGRAPH_ARGUMENTS * is_subgraph :], *node.kwargs.values()):
            if type(each) not in ATOMS and (constants or type(each) is not TaskRef):
                data_in(each, constants, found)
    elif kind is DataNode:
        found.append(node.value)
    elif isinstance(node, Alias | TaskRef):
        found.append(constants.get(node.target if isinstance(node, Alias) else node.key))
    else:
        found.append(node)
    return found


@dataclass(slots=True)
class _Part:
    sent: Any  # an argument of `links.load`
    numbers: dict[int, int]  # of the objects in its table, by their ids
    before: _Part | None
    end: int  # of the numbers so far
    hosts: list[overlaps.Host]  # the arrays in its table and in earlier ones

    def number_of(self, id: int) -> int | None:
        part: _Part | None = self
        while part is not None and id not in part.numbers:
            part = part.before
        return None if part is None else part.numbers[id]


class Tangles:
    """Remembers what it has found of the values that many calls of one submission take."""

    def __init__(self) -> None:
        self._censuses: dict[int, tuple[Census, Any]] = {}
        self._parts: dict[tuple[Census, ...], _Part] = {}
        self._made: dict[Hashable, list[Census]] = {}  # see `_once`

    def find(self, data: Iterable[Any]) -> tuple[list[Any], list[Any]]:
        """The values that share objects, largest first, and the others that are given twice."""
        given = list(filter(_may_share, data))
        if len(given) < 2:
            return [], []
        given = self._with_rebuilt_opened(given, set())
        distinct, uses = {id(each): each for each in given}, Counter(map(id, given))
        linked = self._sharing(list(distinct.values()))
        for each in linked:
            distinct.pop(id(each), None)
        twice = (each for number, each in distinct.items() if uses[number] > 1)
        return linked, list(filter(self._holds_object, twice))

    def as_one(self, linked: list[Any]) -> list[Any] | None:
        """One value to send in their place, if they can't be sent as `parts`."""
        censuses = list(map(self._census, linked))
        is_whole = len(linked) > MOST_LINKED or any(each.has_futures for each in censuses)
        return [each.value for each in censuses] if is_whole else None

    def with_data_inside(self, node: Any) -> Any:
        """Moves a fused task's arguments into its steps, if they share objects with their data."""
        if type(node) is not Task or not is_fused(node):
            return node
        graph, output, keys, *arguments = node.args
        given = {k: e for k, e in zip(keys, arguments, strict=True) if type(e) is DataNode}
        moved = {}
        for name, step in graph.items() if given else ():
            own = {key: given[key] for key in step.dependencies & given.keys()}
            data = data_in(step, {}, [each.value for each in own.values()])
            if own and (linked := set(map(id, self.find(data)[0]))):
                moved[name] = step.substitute(
                    {k: e for k, e in own.items() if id(e.value) in linked}
                )
        return Task(node.key, node.func, graph | moved, output, keys, *arguments) if moved else node

    def parts(self, linked: list[Any], owners: list[Any]) -> list[Any]:
        """The arguments for `links.load`. `owners` is as for `loans.lend`."""
        sent, before = [], None
        key: tuple[Census, ...] = ()
        for census in map(self._census, linked):
            key += (census,)
            before = self._parts.pop(key, None) or _part(census, before, owners)
            _remember(self._parts, key, before)
            sent.append(before.sent)
        return sent

    def _with_rebuilt_opened(self, values: list[Any], opened: set[int]) -> list[Any]:
        """A container that holds a future is sent item by item. It comes after its items."""
        found = []
        for each in values:
            if id(each) not in opened and self._is_rebuilt(each):
                opened.add(id(each))
                items = [*each, *each.values()] if isinstance(each, dict) else each
                found += self._with_rebuilt_opened(list(filter(_may_share, items)), opened)
            found.append(each)
        return found

    def _holds_object(self, value: Any) -> bool:
        return bool(_has_identity(value) or self._census(value).objects or self._is_rebuilt(value))

    def _is_rebuilt(self, value: Any) -> bool:
        is_container = isinstance(value, _CONTAINERS) and not holds_no_object(value)
        return is_container and not self._census(value).size

    def _sharing(self, values: list[Any]) -> list[Any]:
        values = [v for v in values if type(v) is not FunctionType or self._census(v).objects]
        if len(values) < 2 or (all(map(_is_flat, values)) and not _have_one_owner(values)):
            return []
        censuses = {self._census(each): each for each in values}
        unions = list(self._unions(holders := _holders(list(censuses))))
        alike = _of_like_sizes(holders + unions)
        groups = self._once(alike, _groups(alike)) if alike else []
        censuses |= {each: each.value for each in unions + groups}
        *others, most = sorted(censuses, key=lambda each: len(each.objects))  # which is not walked
        uses = Counter(chain.from_iterable(each.ids for each in others))
        common = {number for number, count in uses.items() if count > 1 or number in most.ids}
        viewing = _with_views(holders + unions)
        sharing = (each for each in censuses if each in viewing or not common.isdisjoint(each.ids))
        return [censuses[each] for each in sorted(sharing, key=lambda each: -each.size)]

    def _unions(self, holders: list[Census]) -> Iterator[Census]:
        """One more value for arrays that overlap in part, which is loaded first and holds them all.

        The others are then sent with it, so a large one is not, for the sake of each small one.
        """
        homes = {id(array): each for each in holders for array in each.arrays}
        arrays = [array for each in holders for array in each.arrays if array.flags.forc]
        for stretch in overlaps.stretches(arrays):
            if not (size := _size_before(stretch, homes)):
                continue
            if (union := overlaps.union_of(stretch)).nbytes > max(e.nbytes for e in stretch):
                key = union.ctypes.data, union.nbytes, size
                yield from self._once(key, [Census(union, [union], size)])

    def _once(self, key: Hashable, extras: Iterable[Census]) -> list[Census]:
        """The same censuses for all the calls that need such values."""
        made = self._made.pop(key) if key in self._made else list(extras)
        _remember(self._made, key, made)
        for each in made:
            _remember(self._censuses, id(each.value), (each, each.value))
        return made

    def _census(self, value: Any) -> Census:
        if (entry := self._censuses.pop(id(value), None)) is None:
            sent = hazards.guarded(value)
            try:
                entry = _census_of(sent), value
            except Exception:  # it is rebuilt, or the encoder will say what is wrong with it
                entry = Census(sent, [], 0), value
        _remember(self._censuses, id(value), entry)
        return entry[0]


def _is_sent_with_futures(value: Any) -> bool:
    """Whether the futures in it stay futures. A container's become their results."""
    return not (isinstance(value, _CONTAINERS) or ignores_futures(value))


def ignores_futures(value: Any) -> bool:
    """xarray's last step carries the whole Dataset along, and never looks at its data."""
    return type(value) is MethodType and is_dask_collection(value.__self__)


def _census_of(value: Any) -> Census:
    try:
        return links.census(value)
    except BuriedHandle:
        if not _is_sent_with_futures(value):
            raise
    context = copy_context()
    context.run(REDUCE_HANDLE.set, lambda _: (int, ()))
    found = context.run(links.census, value)
    objects = [each for each in found.objects if not isinstance(each, Handle)]
    return Census(value, objects, found.size, has_futures=True)


def _remember(memo: dict[Any, Any], key: Any, entry: Any) -> None:
    memo[key] = entry
    if len(memo) > MEMO_ENTRIES:
        for oldest in list(memo)[: MEMO_ENTRIES // 2]:
            del memo[oldest]


def _groups(holders: Collection[Census]) -> Iterator[Census]:
    """As `_unions`, for arrays with gaps. Each value is a list, which `gaps` keeps together."""
    homes = {id(array): each for each in holders for array in each.arrays}
    arrays = list({id(array): array for each in holders for array in each.arrays}.values())
    for group in gaps.groups(arrays, overlaps.whole_hosts(arrays)):
        if size := _size_before(group, homes):
            yield Census(group, group, size)


def _of_like_sizes(censuses: list[Census]) -> tuple[Census, ...]:
    """Those whose size is near some other's."""
    pairs = pairwise(sorted(censuses, key=attrgetter("size")))
    near = (pair for pair in pairs if pair[1].size <= overlaps.MOST_GROWTH * pair[0].size)
    return tuple(dict.fromkeys(chain.from_iterable(near)))


def _size_before(arrays: list[Any], homes: dict[int, Census]) -> int:
    """One that sorts before the values that hold them. 0 unless they are several and alike."""
    sizes = [each.size for each in {homes[id(array)] for array in arrays}]
    are_alike = len(sizes) > 1 and max(sizes) <= overlaps.MOST_GROWTH * min(sizes)
    return max(sizes) + 1 if are_alike else 0


def _part(census: Census, before: _Part | None, owners: list[Any]) -> _Part:
    table = [each for each in census.lasting if not before or before.number_of(id(each)) is None]
    start = before.end if before else 0
    numbers = {id(each): number for number, each in enumerate(table, start)}
    hosts = before.hosts if before else []
    own = overlaps.whole_hosts([each for each in table if not overlaps.host_of(each, hosts)])
    table += chain.from_iterable(map(overlaps.anchors_of, own))
    sent: Any = census.value, table
    if before is not None:
        as_view = partial(overlaps.reduce_guest, before.hosts) if before.hosts else None
        write = partial(serialize_among, elsewhere=before.number_of, first=as_view)
        sent = loans.lend(sent, write(sent), owners, write).tobytes()
    hosts = sorted([*hosts, *own], key=attrgetter("start"))
    return _Part(sent, numbers, before, start + len(table), hosts)


def _is_flat(value: Any) -> bool:
    return holds_no_object(value) and not links.labels_in(value)


def _have_one_owner(objects: Iterable[Any]) -> bool:
    """Whether two of them are arrays that use one object's memory."""
    owners = [id(each) for each in map(overlaps.owner_of, objects) if each is not None]
    return len(set(owners)) < len(owners)


def _holders(censuses: list[Census]) -> list[Census]:
    """Those with an array that uses the same object's memory as another's does."""
    if len(holders := [each for each in censuses if each.arrays]) < 2:
        return []
    uses = Counter(chain.from_iterable(each.owners for each in holders))
    return [each for each in holders if any(uses[owner] > 1 for owner in each.owners)]


def _with_views(holders: list[Census]) -> set[Census]:
    """Those that hold an array of which another holds a view, and those others."""
    found: set[Census] = set()
    homes = {id(array): each for each in holders for array in each.arrays}
    hosts = overlaps.whole_hosts([array for each in holders for array in each.arrays])
    for each in holders:
        for array in each.arrays:
            if (host := overlaps.host_of(array, hosts)) and homes[id(host.array)] is not each:
                found |= {each, homes[id(host.array)]}
    return found


def _has_identity(value: Any) -> bool:
    kind: type = type(value)
    return links.has_identity(kind)


def _may_share(value: Any) -> bool:
    if isinstance(value, _HOLDERS):
        return not (is_plain(value) or goes_by_name(value))
    if not _has_identity(value):
        return type(value) not in ATOMS and bool(links.labels_in(value))
    return not isinstance(value, Handle | GraphNode | TaskRef)
