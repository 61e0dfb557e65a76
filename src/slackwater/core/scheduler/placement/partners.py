"""Tells the workers that regroup a wide exchange whom they will read its outputs from.

They open those links meanwhile. At the barrier, every output would wait for the handshakes of its
slowest holder. It is only a forecast: see journal/fewer-links.md.
"""

from __future__ import annotations

from math import ceil, inf

from slackwater.core.state.cluster import Cluster
from slackwater.core.state.layout import Layout, Slots, part
from slackwater.core.state.records import Worker
from slackwater.exchange.blocks import MOST_PEERS
from slackwater.protocol.exchanges import Partners

AGAIN_SECONDS = 20.0  # well within the time for which a worker keeps an unused link


class Introductions:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._layout: Layout | None = None
        self._sites: list[Slots] = []
        self._places: dict[Worker, int] = {}  # of each one's last slot
        self._partners: dict[tuple[int, ...], Partners] = {}  # by the count of teams, and which
        self._told: dict[Worker, float] = {}

    def make(self, worker: Worker, layout: Layout, teams: int) -> None:
        """Follows `Grid.readers`, by which the slots take the teams in turn."""
        now = self._cluster.now
        if len(layout.sites) <= MOST_PEERS or now < self._told.get(worker, -inf) + AGAIN_SECONDS:
            return
        if layout is not self._layout:
            self._layout, self._partners = layout, {}
            self._sites = list({id(each): each for each in layout.sites.values()}.values())
            self._places = {each: at for at, each in enumerate(layout.slots)}
            self._told = {each: at for each, at in self._told.items() if each in self._places}
        self._told[worker], sites = now, self._sites
        if worker not in self._places or teams > ceil(len(layout.sites) / len(sites)):
            return  # it reads for several teams, or for none
        stop, parts = self._places[worker] + 1, len(sites) * teams
        ends = stop - layout.weights[worker] + 1, stop
        own = sorted({(end * parts - 1) // len(layout.slots) % teams for end in ends})
        if (key := (teams, *own)) not in self._partners:
            members = (each for team in own for site in sites for each in part(site, team, teams))
            addresses = list(dict.fromkeys(each.address for each in members))
            self._partners[key] = Partners(addresses[: 2 * MOST_PEERS])
        self._cluster.tell(worker, self._partners[key])
