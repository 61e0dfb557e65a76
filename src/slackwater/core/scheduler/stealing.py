"""Stands in for the former class, until the machine calls `Placement.steal` itself."""

from __future__ import annotations

from slackwater.core.scheduler.placement import Placement
from slackwater.core.state.cluster import Cluster


class Stealing:
    def __init__(self, cluster: Cluster, placement: Placement) -> None:
        self.balance, self.returned = placement.steal, placement.requeue
