"""Whether an exchange takes two hops, and where their tasks run: see journal/moving-bytes.md.

Sources form groups. Each is cut for a few teams, and a task for each group and team regroups its
pieces by output. That task runs near the group's sources, or else near the team's outputs.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator
from itertools import pairwise
from math import sqrt
from typing import NamedTuple

from slackwater.exchange.blocks import MOST_PEERS

Team = tuple[int, int]  # its number, and how many there are
Place = tuple[Team, tuple[int, int, int] | None]  # a task's `Options.team` and `Options.site`
Survey = Callable[[], tuple[int, int]]  # gives the cluster's workers and machines

# One hop is faster until it passes this limit, or MOST_PEERS.
PIECES_A_MACHINE = 320_000  # past which small reads of its disk may take many seconds
FEW = 32  # with no more sources or outputs than this, a second hop can't make fewer pieces
REGROUPED = 2  # sources' worth of bytes in a block of the second hop
MOST_STRETCH = (
    6  # of the best number of teams, to give each of a site's workers, or each machine, one
)
SOURCES_A_WORKER = range(5, 13)  # of one group: more saves requests, but takes memory
LEAST_TEAMS = 4
PIECES_A_SOURCE = 64  # in the second hop; fewer would need larger groups, and gain little


class Group(NamedTuple):
    sources: range
    makers: list[Place]  # which take its sources in turn
    regroupers: list[Place]  # by team


def grid_for(sources: int, outputs: int, survey: Survey, is_placed: bool) -> Grid | None:
    """None for one hop. `is_placed` means that the sources must run where their inputs are."""
    pieces, least = sources * outputs, min(sources, outputs)
    if least <= FEW or (pieces <= PIECES_A_MACHINE and least <= MOST_PEERS):
        return None
    workers, machines = (max(each, 1) for each in survey())
    if pieces <= PIECES_A_MACHINE * machines and min(workers, least) <= MOST_PEERS:
        return None
    best = sqrt(outputs / REGROUPED)  # teams, for the fewest pieces in both hops together
    if is_placed and machines > 1:  # a group lies on many machines, so a byte would cross twice
        # The second hop stays inside a machine, or a worker, if those hold whole teams.
        return AtReaders(sources, _whole(best, workers if workers <= best else machines), workers)
    if workers <= MOST_PEERS:
        enough = max(outputs / (REGROUPED * PIECES_A_SOURCE), LEAST_TEAMS)
        return AtSenders(round(min(best, enough)), workers)
    span = -(-machines // MOST_PEERS)
    return AtSenders(_whole(best, workers // -(-machines // span)), workers, machines, span)


def _whole(teams: float, unit: int) -> int:
    """A near multiple of the unit, if there is one."""
    return unit * max(round(teams / unit), 1) if unit <= MOST_STRETCH * teams else round(teams)


class AtSenders:
    """A group is made and regrouped at one site, so a loss costs only that site's sources.

    An output is read from one worker of each site. So a site is a worker if there are few, and
    otherwise a `span` of machines, which is one unless they too are many. The scheduler chooses
    each group's site.
    """

    def __init__(self, teams: int, workers: int, machines: int = 1, span: int = 0) -> None:
        self.teams, self._workers, self._span = teams, workers, span
        self._sites = -(-machines // span) if span else workers
        self.places_outputs = span > 0  # so that a reader needs one link to each site

    def groups(self, sources: int, first: int) -> Iterator[Group]:
        """As many for each site. They are numbered from `first`."""
        members = max(self._workers // self._sites, 1)
        each = -(-sources // (REGROUPED * self.teams * self._sites))
        count = min(each * self._sites, -(-sources // members))
        rounds = -(-sources // (self._workers * SOURCES_A_WORKER[-1]))
        parts = max(-(-each // rounds), members * SOURCES_A_WORKER[0] * count // sources)
        edges = pairwise(sources * n // count for n in range(count + 1))
        for number, ends in enumerate(edges, first):
            site = number, self._span, parts
            regroupers: list[Place] = [((team, self.teams), site) for team in range(self.teams)]
            yield Group(range(*ends), [((0, 1), site)], regroupers)


class AtReaders:
    """Each team regroups its own pieces, so a lost machine needs a part of every source again.

    A few workers make a group, and each member of a team always asks the same makers. So it needs
    few links and keeps them: opening one costs as much as ten requests.
    """

    places_outputs = True

    def __init__(self, sources: int, teams: int, workers: int) -> None:
        self.teams, size = teams, REGROUPED * teams
        rounds = -(-sources // (workers * SOURCES_A_WORKER[-1]))
        self._turns = -(-sources // (size * rounds))
        self._parts = max(self._turns, workers * SOURCES_A_WORKER[0] // size)
        self._members = max(min(workers // teams, self._turns), 1)

    def groups(self, sources: int, first: int) -> Iterator[Group]:
        """With fewer groups than turns, a group takes several of its member's turns."""
        size, members, parts = REGROUPED * self.teams, self._members, self._parts
        starts = range(0, sources, size)
        stride, count = members * -(-len(starts) // members), self.teams * members
        for group, start in enumerate(starts):
            turns = range(group % self._turns, self._turns, stride)
            yield Group(
                range(sources)[start : start + size],
                [((turn * parts // self._turns, parts), None) for turn in turns],
                [((at, count), None) for at in range(turns[0] % members, count, members)],
            )


Grid = AtSenders | AtReaders
