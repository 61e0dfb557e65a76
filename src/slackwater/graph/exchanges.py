"""Plans a graph's declared exchanges for a cluster.

There a meeting and its sections are one task with several results, so the scheduler's records grow
with sources plus outputs.
"""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Mapping, Sequence
from functools import cache
from typing import Any

import numpy as np
from dask.task_spec import Alias, GraphNode, Task, TaskRef

from slackwater.exchange import steps
from slackwater.exchange.declaring import Meeting, Section
from slackwater.graph.crops import Crops
from slackwater.graph.edges import Numbers
from slackwater.graph.grids import Grid, Place, grid_for
from slackwater.graph.grids import Survey as Survey
from slackwater.graph.topology import Topology

MOST_INLINED = 4  # tasks between a section and a task that takes two exchanges' outputs


class Plan:
    """Rewrites a graph's declared exchanges as the cluster runs them. `graph` is the result."""

    def __init__(
        self, topology: Topology, survey: Survey, stands_apart: Callable[[int], bool]
    ) -> None:
        self.graph = {
            key: node
            for key, node in zip(topology.keys, topology.nodes, strict=True)
            if node is not None
        }
        self.teams: dict[Hashable, Place] = {}  # where a source, or a section's user, should run
        self._topology, self._stands_apart = topology, stands_apart
        self._starts, self._users = topology.edges.reversed().by_owner()
        self._input_counts = topology.edges.reversed().uses()
        self._is_output = np.isin(np.arange(len(topology.keys)), topology.outputs)
        meetings = of_kind(topology, Meeting)
        for tasks in map(Crops(topology).narrowed, meetings):
            self.graph |= tasks
        self._inline_merge_sides(meetings)
        self._shared: dict[int, Grid] = {}  # by the number of outputs, laid out for the largest
        survey = cache(survey)
        for meeting in sorted(meetings, key=lambda each: -len(topology.nodes[each].args)):
            self._plan_hops(meeting, survey)

    def _users_of(self, number: int) -> Sequence[int]:
        return self._users[self._starts[number] : self._starts[number + 1]]

    def _inline_merge_sides(self, meetings: list[int]) -> None:
        """A merge then builds its two input frames itself, and they never become results."""
        keys, graph = self._topology.keys, self.graph
        paths: defaultdict[int, list[tuple[int, list[int]]]] = defaultdict(list)
        for meeting in meetings:
            for number in self._users_of(meeting):
                path: list[int] = []
                while len(path) <= MOST_INLINED and not self._is_output[number]:
                    users = self._users_of(number)
                    if len(users) != 1 or not _takes_once(graph[keys[users[0]]], keys[number]):
                        break
                    # The section's own user may also take a survey.
                    if self._input_counts[number := users[0]] > 1 and path:
                        paths[number].append((meeting, path))
                        break
                    if self._stands_apart(number):
                        break
                    path.append(number)
        pairs = {user: frozenset(meeting for meeting, _ in each) for user, each in paths.items()}
        counts = Counter(pairs.values())
        for user, sides in paths.items():
            # A few such tasks, as in a sum over two bands, would keep one exchange for the other.
            fewest = min(len(self._users_of(meeting)) for meeting in pairs[user])
            if len(sides) == len(pairs[user]) == 2 and 2 * counts[pairs[user]] >= fewest:
                for _, path in sides:
                    for inner, outer in zip(path, [*path[1:], user], strict=False):
                        nested = {keys[inner]: graph.pop(keys[inner])}
                        graph[keys[outer]] = graph[keys[outer]].substitute(nested)

    def _plan_hops(self, number: int, survey: Survey) -> None:
        """Wraps each source in `divide`, and adds a second hop if that is better."""
        topology, graph = self._topology, self.graph
        count, *sources = topology.nodes[number].args
        keys = [topology.keys[topology.target[topology.index[each.key]]] for each in sources]
        grid = grid_for(len(sources), count, survey)
        if grid is not None:  # both sides of a merge use the same links, though one has a survey
            outputs = count - topology.nodes[number].kwargs.get("noted", 0)
            alike = (self._shared.get(each) for each in (outputs, outputs - 1, outputs + 1))
            grid = self._shared[outputs] = next(filter(None, alike), grid)
        for source, key in enumerate(keys):
            graph[key] = Task(
                key, steps.divide, graph[key], source, count, grid.teams if grid else 0
            )
        if grid is not None:
            self._add_hop(number, keys, grid)

    def _add_hop(self, number: int, keys: list[Hashable], grid: Grid) -> None:
        """Replaces a meeting by one for each group of sources, and one for each team."""
        topology, graph, teams = self._topology, self.graph, grid.teams
        meeting = graph.pop(topology.keys[number])
        (name, index), (count, *sources) = meeting.key, meeting.args
        wanted = {each: topology.nodes[each].args[1] for each in self._users_of(number)}
        regrouped: dict[int, list[TaskRef]] = {output % teams: [] for output in wanted.values()}
        within, may_mix = -(-count // teams), meeting.kwargs.get("may_mix")
        for members, made in grid.groups(len(sources), len(self.teams)):
            start, stop = members.start, members.stop
            self.teams.update(dict.fromkeys(keys[start:stop], made))
            first = name, index, "from", start
            graph[first] = Meeting(first, steps.meet, teams, *sources[start:stop])
            for team, blocks in regrouped.items():
                section = self._section((f"team-{name}", index, start, team), first, team)
                self.teams[section.key] = Place((team, teams), made.source_group, regroups=True)
                key = f"regroup-{name}", index, start, team
                graph[key] = Task(key, steps.regroup, section, within, may_mix)
                blocks.append(TaskRef(key))
        for team, blocks in regrouped.items():
            second = name, index, "for", team
            graph[second] = Meeting(second, steps.meet, within, *blocks)
            self.teams[second] = Place((team, teams))
        for each, output in wanted.items():
            place, team = divmod(output, teams)
            section = self._section(topology.keys[each], (name, index, "for", team), place)
            if grid.members > 1:  # so that a reader needs only one link to each site
                self.teams[section.key] = self.teams[name, index, "for", team]

    def _section(self, key: Any, meeting: Any, number: int) -> TaskRef:
        self.graph[key] = Section(key, steps.section, TaskRef(meeting), number)
        return TaskRef(key)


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

    def __init__(self, topology: Topology, teams: Mapping[Hashable, Place]) -> None:
        self._topology = topology
        self.meetings = of_kind(topology, Meeting)
        self.sections = of_kind(topology, Section)
        self.teams = {topology.index[key]: team for key, team in teams.items()}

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
        regroups = [
            each
            for each in last_nodes.tolist()
            if getattr(topology.nodes[each], "func", None) is steps.regroup
        ]
        for followers in (self.sections, regroups):
            edges = topology.edges.where(np.isin(topology.edges.owners, followers))
            place[edges.owners] = place[edges.needed] + 1
        return last_nodes[np.argsort(place[last_nodes], kind="stable")]
