"""Plans a graph's declared exchanges for a cluster.

There a meeting and its sections are one task with several results, so the scheduler's records grow
with sources plus outputs.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Mapping, Sequence
from functools import cache
from itertools import pairwise
from typing import Any

import numpy as np
from dask.task_spec import Alias, GraphNode, Task, TaskRef

from slackwater.dask_compat.expansion.folded import (
    Each,
    is_folded,
    item,
    keys_between,
    length,
    take_layers,
)
from slackwater.dask_compat.expansion.frames import Irregular
from slackwater.exchange import steps
from slackwater.exchange.declaring import Meeting, Section
from slackwater.graph.crops import Crops
from slackwater.graph.edges import Numbers
from slackwater.graph.grids import Grid, Place, grid_for
from slackwater.graph.grids import Survey as Survey
from slackwater.graph.topology import Topology

MOST_INLINED = 4  # tasks between a section and a task that takes two exchanges' outputs


class Plan:
    """Rewrites a graph's declared exchanges as the cluster runs them, into `graph` and `layers`.

    A folded layer is rewritten whole, as if it were one task.
    """

    def __init__(
        self, topology: Topology, survey: Survey, stands_apart: Callable[[int], bool]
    ) -> None:
        """Raises Irregular if a layer would have to be taken apart."""
        self.graph = topology.graph() | topology.layers
        self.teams: dict[Hashable, Any] = {}  # the Place of a source, or of a section's user
        self._topology, self._stands_apart, self._groups = topology, stands_apart, 0
        self._starts, self._users = topology.edges.reversed().by_owner()
        self._input_counts = topology.edges.reversed().uses()
        self._is_shared = topology.edges.uses() > 1
        self._is_shared[topology.outputs] = True
        self._is_shared[topology.firsts(np.flatnonzero(self._is_shared))] = True
        meetings = of_kind(topology, Meeting)
        for tasks in map(Crops(topology).narrowed, meetings):
            self.graph |= tasks
        if len(meetings) > 1:
            self._inline_merge_sides(meetings)
        self._shared: dict[int, Grid] = {}  # by the number of outputs, laid out for the largest
        survey = cache(survey)
        for meeting in sorted(meetings, key=lambda each: -self._input_counts[each]):
            self._plan_hops(meeting, survey)
        self.layers = take_layers(self.graph)

    def _users_of(self, number: int) -> Sequence[int]:
        return self._users[self._starts[number] : self._starts[number + 1]]

    def _sections(self, meeting: int) -> Iterable[tuple[int, int]]:
        """Each, or one row for each layer of them, with how many it stands for."""
        users = np.asarray(self._users_of(meeting))
        firsts = self._topology.firsts(users)
        _, places, counts = np.unique(firsts, return_index=True, return_counts=True)
        return zip(users[places].tolist(), counts.tolist(), strict=True)

    def _inline_merge_sides(self, meetings: list[int]) -> None:
        """A merge then builds its two input frames itself, and they never become results."""
        keys, graph = self._topology.keys, self.graph
        paths: defaultdict[Hashable, list[tuple[int, list[int]]]] = defaultdict(list)
        rows: dict[Hashable, int] = {}
        for meeting in meetings:
            for section, count in self._sections(meeting):
                if path := self._path_to_merge(section):
                    paths[user := keys[path[-1]]].append((meeting, path))
                    rows[user] = count
        pairs = {user: frozenset(meeting for meeting, _ in each) for user, each in paths.items()}
        counts = Counter[frozenset[int]]()
        for user, pair in pairs.items():
            counts[pair] += rows[user]
        for user, sides in paths.items():
            # A few such tasks, as in a sum over two bands, would keep one exchange for the other.
            fewest = min(len(self._users_of(meeting)) for meeting in pairs[user])
            if len(sides) == len(pairs[user]) == 2 and 2 * counts[pairs[user]] >= fewest:
                for _, path in sides:
                    for inner, outer in pairwise(path):
                        nested = {keys[inner]: graph.pop(keys[inner])}
                        graph[keys[outer]] = graph[keys[outer]].substitute(nested)

    def _path_to_merge(self, number: int) -> list[int] | None:
        """The tasks after a section, if they lead in a line to one that has other inputs."""
        topology = self._topology
        path: list[int] = []
        keys, is_regular = topology.keys, True
        while len(path) <= MOST_INLINED and not self._is_shared[topology.firsts(number)]:
            (user,) = self._users_of(number)
            if not _takes_once(self.graph[keys[user]], keys[number]):
                has_row = topology.is_row(user) or topology.is_row(number)
                if not (has_row and _takes_once(topology.task(user), topology.key(number))):
                    break
                is_regular = False
            is_regular &= topology.is_row(user) == topology.is_row(number)
            if self._input_counts[user] > 1 and path:  # a section's own user may take a survey
                if not is_regular:
                    raise Irregular
                return [*path, user]
            if self._stands_apart(number := user):
                break
            path.append(number)
        return None

    def _plan_hops(self, number: int, survey: Survey) -> None:
        """Wraps each source in `divide`, and adds a second hop if that is better."""
        topology, graph = self._topology, self.graph
        count, *blocks = topology.nodes[number].args
        keys = [each.key for each in blocks]
        sources = sum(map(length, keys))
        by_source: dict[Any, Hashable]
        if is_folded(keys[0]):
            by_source = {Each(range(sources)): keys[0]}
        else:
            targets = topology.target[[topology.number(key) for key in keys]].tolist()
            by_source = dict(enumerate(topology.keys[each] for each in targets))
        grid = grid_for(sources, count, survey)
        outputs = count - topology.nodes[number].kwargs.get("noted", 0)
        if grid is not None:  # both sides of a merge use the same links, though one has a survey
            alike = (self._shared.get(each) for each in (outputs, outputs - 1, outputs + 1))
            grid = self._shared[outputs] = next(filter(None, alike), grid)
        for source, key in by_source.items():
            graph[key] = Task(
                key, steps.divide, graph[key], source, count, grid.teams if grid else 0
            )
        if grid is not None:
            groups = list(grid.groups(sources, outputs, self._groups))
            self._groups += len(groups)
            places = [made for members, made in groups for _ in members]
            self.teams |= {key: item(places, source) for source, key in by_source.items()}
            self._add_hop(number, groups, grid)

    def _add_hop(self, number: int, groups: list[tuple[range, Place]], grid: Grid) -> None:
        """Replaces a meeting by one for each group of sources, and one for each team."""
        topology, graph, teams = self._topology, self.graph, grid.teams
        meeting = graph.pop(topology.keys[number])
        (name, index), (count, *sources) = meeting.key, meeting.args
        within, may_mix = -(-count // teams), meeting.kwargs.get("may_mix")
        for group, (members, _) in enumerate(groups):
            first = name, index, "from", group
            graph[first] = Meeting(first, steps.meet, teams, *_among(sources, members))
        # A row for each group and team. Those of a team with no wanted output are culled.
        groups_of, teams_of = map(Each, np.divmod(np.arange(len(groups) * teams), teams))
        section = self._section(
            (f"team-{name}", index, groups_of, teams_of), (name, index, "from", groups_of), teams_of
        )
        self.teams[section.key] = Each(
            [
                Place((team, teams), made.source_group, regroups=True)
                for _, made in groups
                for team in range(teams)
            ]
        )
        key = f"regroup-{name}", index, groups_of, teams_of
        graph[key] = Task(key, steps.regroup, section, within, may_mix)
        places = [Place((team, teams)) for team in range(teams)]
        for team, place in enumerate(places):
            second = name, index, "for", team
            blocks: Any = *key[:2], Each(range(len(groups))), team
            graph[second] = Meeting(second, steps.meet, within, TaskRef(blocks))
            self.teams[second] = place
        outputs = {each: topology.nodes[each].args[1] for each, _ in self._sections(number)}
        wanted = {n for e in outputs.values() for n in (e.values if type(e) is Each else [e])}
        of_rows = sorted(wanted.difference(range(count - meeting.kwargs.get("noted", 0), count)))
        readers = [places[output % teams] for output in range(count)]
        for output, place in zip(of_rows, grid.readers(of_rows), strict=True):
            readers[output] = place
        for each, output in outputs.items():
            team = output % teams
            section = self._section(
                topology.keys[each], (name, index, "for", team), output // teams
            )
            if grid.members > 1:
                self.teams[section.key] = item(readers, output)

    def _section(self, key: Any, meeting: Any, number: Any) -> TaskRef:
        self.graph[key] = Section(key, steps.section, TaskRef(meeting), number)
        return TaskRef(key)


def _among(sources: list[TaskRef], members: range) -> list[TaskRef]:
    if is_folded(key := sources[0].key):
        return [TaskRef(keys_between(key, members))]
    return sources[members.start : members.stop]


def _takes_once(node: Any, key: Hashable) -> bool:
    """Whether a plain task has this input as one of its arguments, and nowhere else."""
    if type(node) is not Task:
        return False
    takers = [
        each
        for each in (*node.args, *node.kwargs.values())
        if (type(each) is TaskRef and each.key == key)
        or (isinstance(each, GraphNode) and key in each.dependencies)
    ]
    return len(takers) == 1 and type(takers[0]) in (TaskRef, Alias)


def of_kind(topology: Topology, kind: type) -> list[int]:
    nodes, others = topology.nodes, topology.others
    return [each for each in others[topology.live[others]].tolist() if type(nodes[each]) is kind]


class Layout:
    """Where a planned graph's meetings and sections go among its scheduled tasks."""

    def __init__(self, topology: Topology, teams: Mapping[Hashable, Any]) -> None:
        self._topology = topology
        self.meetings = of_kind(topology, Meeting)
        self.sections = of_kind(topology, Section)
        self.teams: dict[int, Place] = {}
        for key, places in teams.items():
            if type(places) is Each:
                self.teams.update(zip(topology.numbers(key).tolist(), places.values, strict=True))
            else:
                self.teams[topology.number(key)] = places
        is_meeting = np.zeros(len(topology.keys), np.bool_)
        is_meeting[self.meetings] = True
        edges = topology.edges
        self._blocks = (
            edges.where(edges.at_owners(is_meeting)).by_owner() if self.meetings else ((), ())
        )

    def blocks_of(self, meeting: int) -> Sequence[int]:
        starts, blocks = self._blocks
        return blocks[starts[meeting] : starts[meeting + 1]]

    def apart(self, kinds: Numbers | None) -> Numbers | None:
        """Kinds for fusion, with which meetings and sections join no chain."""
        if not self.meetings:
            return kinds
        kinds = np.zeros(len(self._topology.keys), np.int32) if kinds is None else kinds.copy()
        kinds[self.meetings], kinds[self.sections] = -1, -2
        return kinds

    def reorder(self, last_nodes: Numbers) -> Numbers:
        """Puts each meeting's sections right after it, and then the tasks that regroup them.

        The blocks of one group are then let go before many more are made.
        """
        if not self.meetings:
            return last_nodes
        topology = self._topology
        place = np.zeros(len(topology.keys), np.int64)
        place[last_nodes] = 3 * np.arange(len(last_nodes))
        regroups = np.flatnonzero(
            topology.by_node(lambda node: getattr(node, "func", None) is steps.regroup)
        )
        for followers in (self.sections, regroups):
            edges = topology.edges.where(np.isin(topology.edges.owners, followers))
            place[edges.owners] = place[edges.needed] + 1
        return last_nodes[np.argsort(place[last_nodes], kind="stable")]
