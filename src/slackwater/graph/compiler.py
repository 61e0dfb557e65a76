"""Compiles a Dask graph: checks, fuses and orders it at once, then encodes it batch by batch."""

from __future__ import annotations

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from ctypes import addressof
from typing import Any

import numpy as np
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import DataNode
from dask.utils import ensure_dict
from msgspec.structs import replace

from slackwater.config.limits import MAX_SESSION_TASKS
from slackwater.dask_compat.expansion.folded import Each, Graph, task_at, unfolded
from slackwater.dask_compat.expansion.frames import Irregular
from slackwater.dask_compat.expansion.sizes import chunk_bytes, layered_parts
from slackwater.dask_compat.marks import mark_in
from slackwater.dask_compat.private import HLGExpr
from slackwater.exchange.declaring import Meeting
from slackwater.graph import aliases, bags, deals, hazards, slices, tables, transposes
from slackwater.graph.annotations import SUPPORTED, assign_options
from slackwater.graph.batch import Batch, BuriedHandle, GraphError, Handle, Reserve, note_value
from slackwater.graph.edges import Edges, Numbers, compact
from slackwater.graph.encoding import (
    EncodedStep,
    Encoder,
    Resolve,
    Scope,
    unpicklable,
)
from slackwater.graph.exchanges import Layout, Plan, Survey, of_kind
from slackwater.graph.expressions import Annotations, first_output, materialise
from slackwater.graph.filling import Filler
from slackwater.graph.fusion import fuse
from slackwater.graph.gathering import Gathering
from slackwater.graph.grids import FEW, Place, Team
from slackwater.graph.groups import group_of
from slackwater.graph.layers import Layers
from slackwater.graph.marks import assign_marks, is_marked, lifetimes
from slackwater.graph.moulds import BLANK, OrderedChains, blank_node
from slackwater.graph.nodes import name_of
from slackwater.graph.ordering import Cycle, Sizes, just_in_time, order
from slackwater.graph.procedures import procedures
from slackwater.graph.sizes import node_bytes
from slackwater.graph.targets import targets_of
from slackwater.graph.topology import Topology
from slackwater.program import CALL, CARRIED, Expression
from slackwater.protocol.clients import Options, TaskSpec
from slackwater.serialization import loans, serialize
from slackwater.system.collector import collector_paused

_CARRIED = (CARRIED,)
_INSIDE_CHAIN, _FIRST_CONSTANT = -1, -2  # in place of a cluster key. Constants count down by node
MOST_BLOCKS = 1_000_000  # of one exchange: what is said about each must fit in one frame
SHOWN_CYCLE_KEYS = 10


def compile_graph(
    graph: Any,
    keys: Sequence[Hashable],
    reserve: Reserve,
    options: Options | None = None,
    annotations: Mapping[str, Any] | None = None,
    known: Mapping[Hashable, Handle] | None = None,
    gather: bool = False,
    survey: Survey = lambda: (1, 1),
    room: deals.Room = lambda: (0, 0),
) -> Compiled:
    """Compiles what `keys` need of a mapping, or of the expression that a collection gives.

    `annotations` apply to every task. `known` has the handles for keys that the graph uses but
    lacks. With `gather`, the outputs may be a collection's parts, whose values
    `Compiled.gathering` joins. `survey` and `room` are called only if a large exchange or parts
    must be planned. Raises GraphError.
    """
    with collector_paused(len(graph) if isinstance(graph, dict) else 0):
        if isinstance(graph, HighLevelGraph):
            graph = HLGExpr(dsk=graph, output_keys=list(keys))
        by_key: Annotations = {}
        layers: Graph = {}
        varies = any(map(callable, (annotations or {}).values()))
        chunks: dict[str, float] = {}
        namesake = keys[0] if keys else "empty"
        is_collection = not isinstance(graph, Mapping)
        is_layered = is_collection and any(True for _ in layered_parts(graph))
        is_partition = bags.partitions_of(graph)
        if is_collection:
            namesake = first_output(graph) or namesake
            chunks = chunk_bytes(graph)
            graph, layers, by_key = materialise(graph, keys, may_fold=not varies)
        gathering = Gathering(graph, keys) if gather and is_collection else None
        keys = keys if gathering is None else gathering.keys
        known = {} if known is None else known
        topology, teams = Topology(ensure_dict(graph), keys, known, layers), {}
        if not gather and (own := aliases.own_tasks(topology, keys)):
            topology = Topology({**graph, **own}, keys, known, layers)
        stands_apart = _stands_apart(topology, varies, by_key)
        if is_layered and (inlined := transposes.inlined(topology, stands_apart)):
            topology = topology.changed(inlined)
        sized, sizes = topology, node_bytes(topology, chunks) if chunks else None
        if sizes is not None and not (by_key or varies):
            inlined = slices.inlined(topology, sizes, chunks, survey)
            topology = topology.changed(inlined) if inlined else topology
        if of_kind(topology, Meeting):
            try:
                plan = Plan(topology, survey, _stands_apart(topology, varies, by_key))
            except Irregular:
                topology = Topology(unfolded(topology.graph(), topology.layers), keys, known)
                plan = Plan(topology, survey, _stands_apart(topology, varies, by_key))
            topology, teams = Topology(plan.graph, keys, known, plan.layers), plan.teams
        choices, kinds = assign_options(topology, options, annotations or {}, by_key)
        choices, kinds, writers = assign_marks(topology, mark_in(annotations or {}), choices, kinds)
        name, layout = group_of(namesake), Layout(topology, teams)
        if chunks and topology is not sized:
            sizes = node_bytes(topology, chunks)
        return Compiled(
            name,
            topology,
            keys,
            choices,
            kinds,
            writers,
            reserve,
            gathering,
            layout,
            sizes,
            is_layered,
            is_partition,
            survey,
            room,
        )


def _stands_apart(topology: Topology, varies: bool, by_key: Annotations) -> Callable[[int], bool]:
    """Whether a node has options of its own, which it would lose inside another task."""
    annotated = {key for name in SUPPORTED for key in by_key.get(name, ())}
    return lambda at: varies or topology.keys[at] in annotated or is_marked(topology.nodes[at])


def _sources(topology: Topology, last_nodes: Numbers, first_key: int) -> Any:
    """By node: the cluster key of its result, if it has one."""
    sources = np.full(len(topology.live), _INSIDE_CHAIN, np.int64)
    sources[last_nodes] = np.arange(len(last_nodes)) + first_key
    for number, value in topology.constants.items():
        sources[number] = value.id if isinstance(value, Handle) else _FIRST_CONSTANT - number
    sources[topology.aliases] = sources[topology.target[topology.aliases]]
    return sources


class Compiled:
    """A graph that is known to be sound. A task's cluster key follows its place in the order."""

    def __init__(
        self,
        name: str,
        topology: Topology,
        keys: Sequence[Hashable],
        choices: list[Options | None],
        kinds: Numbers | None,
        writers: dict[int, bool],
        reserve: Reserve,
        gathering: Gathering | None,
        exchanges: Layout,
        sizes: Sizes | None,
        is_layered: bool,
        is_partition: bags.IsPartition | None,
        survey: Survey,
        room: deals.Room,
    ) -> None:
        self.steps = int(topology.live.sum())
        self.name, self.gathering = name, gathering
        self._is_partition = is_partition
        self.existing: dict[Hashable, Handle] = {}
        if self.steps > MAX_SESSION_TASKS:
            raise GraphError(
                f"the graph has {self.steps:,} tasks; the limit is {MAX_SESSION_TASKS:,}"
            )
        self._topology, self._reserve, self._layers = topology, reserve, Layers()
        self._blocks_of = exchanges.blocks_of
        self._choices, self._kinds = choices, None if kinds is None else compact(kinds)
        self._lifetimes = lifetimes(topology)
        self.is_cached = bool(self._lifetimes) or any(each and each.cache for each in choices)
        hazards.refuse_disk_shuffle(topology)

        def is_block(number: int) -> bool:
            return is_layered and type(topology.keys[number]) is tuple

        apart = exchanges.apart(kinds)
        alone = np.array([bool(each and (each.retries or each.once)) for each in choices])
        alone = alone.repeat(len(topology.live)) if kinds is None else alone[kinds]
        self._writers, self.targets = writers, targets_of(topology, writers, choices, kinds)
        effects = np.array([*self._writers, *self._lifetimes, *procedures(topology)], np.int32)
        ends = np.concatenate([topology.outputs, effects, tables.stage_ends(topology)])
        chains = fuse(topology.edges, topology.live, ends, apart, is_block, alone)
        computed = topology.outputs[topology.live[topology.outputs]]
        sizes = None if sizes is None else sizes[chains.last]
        outputs = chains.chain[computed]
        for number in exchanges.meetings:  # any other task takes many inputs in packs
            _refuse_many_blocks(topology.keys[number], len(exchanges.blocks_of(number)))
        try:
            sequence = order(chains.edges, outputs, sizes)
        except Cycle as cycle:
            raise self._cycle_error(chains.last[cycle.members].tolist(), chains.previous) from None
        self._homes: dict[int, Team] = {}  # by node
        is_section = np.isin(chains.last, exchanges.sections)
        if sizes is not None:
            homes = deals.homes(chains.edges, sequence, sizes, is_section, survey, room)
            self._homes = {int(chains.last[chain]): team for chain, team in homes.items()}
        if exchanges.meetings:  # blocks are taken to be done with once the last section is used
            sequence = just_in_time(chains.edges, sequence, is_section)
        last_nodes = exchanges.reorder(chains.last[sequence])
        self._last_nodes = compact(last_nodes)
        self._starts = compact(topology.starts)
        self._next_reference = -1  # of a plain call, which are resolved in order with no look-up
        self._previous = compact(chains.previous)
        self._references = compact(topology.references)
        place = np.full(len(topology.live), -1, np.int32)
        place[last_nodes] = np.arange(len(sequence), dtype=np.int32)
        places = compact(place)

        self._outputs: dict[int, list[Hashable]] = {}
        for key, number in zip(keys, topology.outputs.tolist(), strict=True):
            if number in topology.constants:
                self.existing[key] = topology.constants[number]
            else:
                self._outputs.setdefault(places[number], []).append(key)

        edges = chains.edges.renumbered(len(sequence), place[chains.last])
        self._uses = compact(edges.uses())
        self._last_user = np.full(edges.size, -1, dtype=np.int32)
        np.maximum.at(self._last_user, edges.needed, edges.owners)
        self._last_user[list(self._outputs)] = -1  # the client holds these itself
        self._first_key = first = reserve(len(sequence))
        self._teams: dict[int, Place] = {}
        if exchanges.teams:
            placed = place[topology.target[list(exchanges.teams)]].tolist()
            pairs = zip(placed, exchanges.teams.values(), strict=True)
            self._teams = {first + at: team for at, team in pairs if at >= 0}
        apart_by = self._kinds, self._writers, self._lifetimes, self._homes, self._teams
        self._are_alike = not any(apart_by)
        self._sources = memoryview(_sources(topology, last_nodes, first))
        by_node = self._previous, self._starts, self._references, topology.rows, self._sources
        arrays = map(_address, (self._last_nodes, self._uses, *by_node))
        self._chains = OrderedChains(topology.keys, topology.nodes, choices[0], first, *arrays)
        self._address = addressof(self._chains)

    def batches(self) -> Iterator[Batch]:
        """If a task can't be pickled, this raises, and the caller must release what it holds."""
        filler = Filler(self._reserve)
        encoder = Encoder(filler, self._topology.reader, self._topology.data_by_key())
        resolve = self._resolver(encoder)
        total, first = len(self._last_nodes), self._first_key
        places = np.arange(total, dtype=np.int32)
        by_last_user, ends = Edges(total + 1, self._last_user + 1, places).sorted()
        start = 0
        while start < total:
            with collector_paused():
                stop = start
                while stop < total and not filler.full:
                    stop += self._encode(stop, encoder, resolve)
                held = np.flatnonzero(self._last_user[start:stop] >= stop)
                ended = by_last_user.needed[ends[start + 1] : ends[stop + 1]].astype(np.int64)
                filler.batch.hold += (held + (first + start)).tolist()
                filler.batch.release += (ended[ended < start] + first).tolist()
                batches = filler.flush(last=stop == total)
            yield from batches
            start = stop

    def drop_graph(self) -> None:
        """After the last batch, so that its tasks are freed while the cluster works."""
        topology = self._topology
        del self._topology, self._blocks_of
        topology.clear()

    def _resolver(self, encoder: Encoder, is_blank: bool = False) -> Resolve:
        topology, sources, references = self._topology, self._sources, self._references

        def resolve(scope: Scope, key: Hashable) -> Expression:
            if (at := self._next_reference) < 0:
                number = topology.number(key)
            else:
                number, self._next_reference = references[at], at + 1
            if (source := sources[number]) >= 0:
                return scope.take(~source if is_blank else source)
            if source == _INSIDE_CHAIN:
                return _CARRIED
            number = _FIRST_CONSTANT - source
            name, uses = name_of(topology.keys[number]), int(topology.uses[number])
            return encoder.value(topology.constants[number], scope, name, uses)

        return resolve

    def _encode(self, place: int, encoder: Encoder, resolve: Resolve) -> int:
        """Encodes a task, or casts a run of them. Returns how many places they take."""
        last, stop = self._last_nodes[place], len(self._last_nodes)
        # A bag's partition takes a further step, and a shape doesn't show which tasks make one.
        if self._is_partition:
            stop = place if self._is_partition(self._topology.keys[last]) else place + 1
        cast, shape = encoder.cast(self._address, place, stop) if place < stop else ([], None)
        tasks: Sequence[TaskSpec | None] = cast
        if cast and not self._are_alike:
            for at, each in enumerate(cast, place):
                each.options = self._options(at, each.deps)
        elif type(self._topology.nodes[last]) is Meeting:
            return 1 + self._encode_exchange(place, encoder)
        elif not cast:
            tasks = [self._encode_chain(place, encoder, resolve)]
            if shape is not None and encoder.moulds.is_due(shape):
                self._make_mould(place, encoder, shape)
        for at in filter(self._outputs.__contains__, range(place, place + len(tasks))):
            names = self._outputs[at]
            encoder.filler.batch.outputs.update(dict.fromkeys(names, self._first_key + at))
            if task := tasks[at - place]:  # so that `explain` knows it by its future's key
                task.name = name_of(names[0])
        return len(tasks)

    def _encode_chain(self, place: int, encoder: Encoder, resolve: Resolve) -> TaskSpec | None:
        """None if it is a literal."""
        key, nodes, keys = self._first_key + place, self._topology.nodes, self._topology.keys
        members = self._members(self._last_nodes[place], self._previous)
        group = self._layers.group_of([keys[number] for number in members])
        if type(node := nodes[members[0]]) is DataNode:
            name = name_of(keys[members[0]])
            try:
                data = loans.lend(node.value, serialize(node.value), encoder.filler.batch.owners)
                encoder.filler.add_literal(key, name, group, data, self._uses[place], 1)
                note_value(key, node.value)
                return None
            except BuriedHandle:
                pass
            except Exception as error:
                raise unpicklable(name, error) from error
        steps = self._steps(place, members, encoder, scope := Scope(resolve))
        options = self._options(place, scope.positions)
        return encoder.add_task(key, group, steps, scope, self._uses[place], options)

    def _make_mould(self, place: int, encoder: Encoder, shape: bytes) -> None:
        topology = self._topology
        nodes, keys = topology.nodes, topology.keys
        members = self._members(self._last_nodes[place], self._previous)
        scope, blanks = Scope(self._resolver(encoder, is_blank=True)), list[EncodedStep]()
        for number in members:
            self._next_reference, node = self._starts[number], nodes[number]
            if topology.is_row(number):
                node = task_at(node, int(topology.rows[number]), lambda _: BLANK)
            expression = encoder.step(topology.key(number), blank_node(node), scope)
            blanks.append((BLANK, tuple(scope.used), expression))
            scope.used.clear()
        group = self._layers.group_of([keys[number] for number in members])
        encoder.add_mould(shape, group, blanks, scope, [nodes[number] for number in members])

    def _options(self, place: int, inputs: Iterable[int]) -> Options | None:
        last = self._last_nodes[place]
        options = self._choices[self._kinds[last] if self._kinds else 0]
        if last in self._writers:
            options = replace(options or Options(), writes=True, opens=self._writers[last])
        if last in self._lifetimes:
            options = replace(options or Options(), cache=self._lifetimes[last])
        if team := self._homes.get(last):
            options = replace(options or Options(), team=team)
        elif self._teams:
            taken = next(filter(None, map(self._teams.get, inputs)), None)
            made = self._teams.get(self._first_key + place)
            if where := taken.then(made) if taken and made else taken or made:
                options = where.added_to(options)
        return options

    def _steps(
        self, place: int, members: list[int], encoder: Encoder, scope: Scope
    ) -> list[EncodedStep]:
        topology, used = self._topology, scope.used
        steps: list[EncodedStep] = []
        for number in members:
            key, node = topology.key(number), topology.task(number)
            name, self._next_reference = name_of(key), self._starts[number]
            is_bags = self._is_partition is not None and self._is_partition(key)
            try:  # fusing renames a bag's tasks, so their keys tell nothing
                expression = encoder.step(None if is_bags else key, node, scope)
            except Exception as error:
                raise unpicklable(name, error) from error
            if is_bags and number == members[-1]:
                keep = bags.listed if place in self._outputs else bags.copied
                expression = CALL, (), encoder.value(keep, scope), expression
            steps.append((name, tuple(used), expression))
            used.clear()
        return steps

    def _encode_exchange(self, place: int, encoder: Encoder) -> int:
        """A meeting and the sections that follow it are one task. Returns how many those are."""
        nodes, rows, number = self._topology.nodes, self._topology.rows, self._last_nodes[place]
        meeting, blocks = nodes[number], [self._sources[each] for each in self._blocks_of(number)]
        following = self._last_nodes[place + 1 : place + 1 + self._uses[place]]
        wanted = ((each, nodes[each].args[1]) for each in following)
        sections = [at.values[rows[each]] if type(at) is Each else at for each, at in wanted]
        key, name = self._first_key + place + 1, name_of(meeting.key)
        team = where.team if (where := self._teams.get(self._first_key + place)) else None
        encoder.filler.add_exchange(key, name, group_of(meeting.key), blocks, sections, team)
        return len(sections)

    @staticmethod
    def _members(number: int, previous: Any) -> list[int]:
        members = [number]
        while (number := previous[number]) >= 0:
            members.append(number)
        members.reverse()
        return members

    def _cycle_error(self, lasts: list[int], previous: Numbers) -> GraphError:
        numbers = [n for last in lasts for n in reversed(self._members(last, previous))]
        names = [repr(self._topology.key(n)) for n in numbers[:SHOWN_CYCLE_KEYS]]
        names.append(names[0] if len(numbers) <= SHOWN_CYCLE_KEYS else "...")
        return GraphError(f"the graph has a cycle: {' needs '.join(names)}")


def _address(numbers: Any) -> int | None:
    return np.asarray(numbers).ctypes.data if len(numbers) else None


def _refuse_many_blocks(meeting: Hashable, blocks: int) -> None:
    if blocks > MOST_BLOCKS:
        raise GraphError(
            f"{name_of(meeting)} shuffles {blocks:,} partitions in one step; the limit is "
            f"{MOST_BLOCKS:,}, so ask for more than {FEW} outputs"
        )
