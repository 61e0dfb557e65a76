"""Whether an exchange takes two hops, and where their tasks run: see journal/moving-bytes.md.

Sources form groups. Each is cut for a few teams, and a task for each group and team regroups its
pieces by output. That task runs near the group's sources, or else near the team's outputs.
"""

from __future__ import annotations

from collections.abc import Callable
from itertools import pairwise
from math import sqrt

from slackwater.exchange.blocks import MOST_PEERS

Team = tuple[int, int]  # its number, and how many there are
Survey = Callable[[], tuple[int, int]]  # gives the cluster's workers and machines

# One hop is faster until it passes this limit, or MOST_PEERS.
PIECES_A_MACHINE = 320_000  # past which small reads of its disk may take many seconds
FEW = 32  # with no more sources or outputs than this, a second hop can't make fewer pieces
REGROUPED = 2  # sources' worth of bytes in a block of the second hop
MOST_STRETCH = 6  # of the best number of teams, to give each machine one
SOURCES_A_WORKER = range(5, 13)  # of one group: more saves requests, but takes memory
LEAST_TEAMS = 4
PIECES_A_SOURCE = 64  # in the second hop; fewer would need larger groups, and gain little


def grid_for(sources: int, outputs: int, survey: Survey, is_placed: bool) -> Grid | None:
    """None for one hop. `is_placed` means that the sources must run where their inputs are."""
    pieces, least = sources * outputs, min(sources, outputs)
    if least <= FEW or (pieces <= PIECES_A_MACHINE and least <= MOST_PEERS):
        return None
    workers, machines = (max(each, 1) for each in survey())
    if pieces <= PIECES_A_MACHINE * machines and min(workers, least) <= MOST_PEERS:
        return None
    best = sqrt(outputs / REGROUPED)  # teams, for the fewest pieces in both hops together
    # Not at the senders if an output would need too many links, or a byte would cross two.
    if workers <= MOST_PEERS and (machines == 1 or not is_placed):
        enough = max(outputs / (REGROUPED * PIECES_A_SOURCE), LEAST_TEAMS)
        return AtSenders(round(min(best, enough)), workers)
    # The second hop stays inside a machine, or a worker, if those hold whole teams.
    unit = workers if workers <= best else machines
    teams = unit * max(round(best / unit), 1) if unit <= MOST_STRETCH * best else round(best)
    return AtReaders(sources, teams, workers)


class AtSenders:
    """One worker makes a group and regroups it, so a lost worker costs only its own sources."""

    places_outputs = False

    def __init__(self, teams: int, workers: int) -> None:
        self.teams, self._workers = teams, workers

    def groups(self, sources: int) -> list[range]:
        """As many for each worker."""
        count = min(
            self._workers * -(-sources // (REGROUPED * self.teams * self._workers)), sources
        )
        return [range(*ends) for ends in pairwise(sources * n // count for n in range(count + 1))]

    def makers(self, group: int, groups: int) -> list[Team]:
        return [self.regrouper(group, groups, 0)]

    def regrouper(self, group: int, groups: int, team: int) -> Team:
        """Each group has its own thin part of a worker, which stays whole if workers come or go."""
        (turn, worker), turns = divmod(group, self._workers), -(-groups // self._workers)
        return worker * turns + turn, self._workers * turns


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

    def groups(self, sources: int) -> list[range]:
        size = REGROUPED * self.teams
        return [range(sources)[at : at + size] for at in range(0, sources, size)]

    def makers(self, group: int, groups: int) -> list[Team]:
        """With fewer groups than turns, a group takes several of its member's turns."""
        stride = self._members * -(-groups // self._members)
        turns = range(group % self._turns, self._turns, stride)
        return [(turn * self._parts // self._turns, self._parts) for turn in turns]

    def regrouper(self, group: int, groups: int, team: int) -> Team:
        member = group % self._turns % self._members
        return team * self._members + member, self.teams * self._members


Grid = AtSenders | AtReaders
