"""Whether an exchange takes two hops, and where their tasks run: see journal/sites.md.

Sources form groups. Each is cut for a few teams, and a task for each group and team regroups its
pieces by output. A group is made and regrouped at one site, which the scheduler chooses.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from math import sqrt
from typing import NamedTuple

from msgspec.structs import replace

from slackwater.exchange.blocks import MOST_PEERS
from slackwater.exchange.sites import sites_of
from slackwater.protocol.clients import Options

Team = tuple[int, int]  # its number, and how many there are
Survey = Callable[[], tuple[int, int]]  # gives the cluster's workers and machines

# One hop is faster until it passes this limit, or MOST_PEERS.
PIECES_A_MACHINE = 320_000  # past which small reads of its disk may take many seconds
FEW = 32  # with no more sources or outputs than this, a second hop can't make fewer pieces
REGROUPED = 2  # sources' worth of bytes in a block of the second hop
# With so many sources the scheduler's time for regroupings counts, so a block may be larger. It is
# then at most half an output, as its task holds it twice. See journal/fewer-links.md.
MANY_SOURCES, MOST_REGROUPED = 16_000, 4
LEAST_TEAMS = 4
# A group that outgrows its site's memory is written twice. So it is only as large as brings the
# second hop's pieces down to one of these.
PIECES_A_SOURCE, PIECES_OF_THE_LIMIT = 64, 1 / 2
EVEN_SHARE = 8  # outputs of each team at a site, with which one more makes little difference


class Place(NamedTuple):
    """Where a task runs: see `Options`."""

    team: Team
    source_group: int = 0
    regroups: bool = False
    sites: int = 1  # that `team` tells apart, each with as many teams

    def added_to(self, options: Options | None) -> Options:
        team, group, regroups, _ = self
        return replace(options or Options(), team=team, source_group=group, regroups=regroups)

    def then(self, source: Place) -> Place:
        """For one task that takes this output and makes the next exchange's source.

        It is in its output's team at its group's site, so both hops use the same links.
        """
        return self.at_site(*source.team)

    def at_site(self, site: int, sites: int) -> Place:
        teams = self.team[1] // self.sites
        return Place((site * teams + self.team[0] % teams, sites * teams), sites=sites)


def grid_for(sources: int, outputs: int, survey: Survey) -> Grid | None:
    """None for one hop."""
    pieces, least = sources * outputs, min(sources, outputs)
    if least <= FEW or (pieces <= PIECES_A_MACHINE and least <= MOST_PEERS):
        return None
    workers, machines = (max(each, 1) for each in survey())
    if pieces <= PIECES_A_MACHINE * machines and min(workers, least) <= MOST_PEERS:
        return None
    sites = len(sites_of([range(at, workers, machines) for at in range(machines)]))
    members = round(workers / sites)
    best = sqrt(outputs / REGROUPED)  # teams, for the fewest pieces in both hops together
    harmless = max(PIECES_A_SOURCE * sources, PIECES_OF_THE_LIMIT * PIECES_A_MACHINE * machines)
    teams = min(best, max(pieces / (REGROUPED * harmless), LEAST_TEAMS))
    return Grid(min(members * max(round(teams / members), 1), outputs), sites, members)


class Grid(NamedTuple):
    teams: int  # as many for each member of a site
    sites: int
    members: int = 1  # workers at each site

    def readers(self, outputs: Sequence[int]) -> list[Place]:
        """Each is read in its team, so that a reader needs only one link to each site.

        Neighbours are read at one site, where a later exchange will group them. But a member of
        several teams has neighbouring ones, and with few outputs it would get too many of those.
        """
        teams = [Place((team, self.teams)) for team in range(self.teams)]
        if self.teams > self.members and len(outputs) < EVEN_SHARE * self.sites * self.teams:
            return [teams[each % self.teams] for each in outputs]
        places: list[Place] = []
        ends = pairwise(len(outputs) * at // self.sites for at in range(self.sites + 1))
        for site, (start, stop) in enumerate(ends):
            there = [each.at_site(site, self.sites) for each in teams]
            places += (there[each % self.teams] for each in outputs[start:stop])
        return places

    def groups(self, sources: int, outputs: int, taken: int) -> Iterator[tuple[range, Place]]:
        """Each one's sources, and their place. Numbers up to `taken` are other groups'."""
        most = min(sources // (2 * outputs), MOST_REGROUPED) if sources >= MANY_SOURCES else 0
        rounds = -(-sources // (max(most, REGROUPED) * self.teams * self.sites))
        count = min(rounds * self.sites, sources)
        ends = pairwise(sources * at // count for at in range(count + 1))
        for group, (start, stop) in enumerate(ends, taken + 1):
            yield range(start, stop), Place((group % self.sites, self.sites), group)
