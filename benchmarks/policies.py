"""The other sides of the built-in policies' trade-offs, written as a user's policies.

SLACKWATER_POLICIES=default,benchmarks.policies:WhenDemandEnds python -m benchmarks.compare waves
"""

from copy import copy
from math import inf

from slackwater.core.replicas.policies import Relieve
from slackwater.policy import Drop, Policy


class WhenUnused(Policy):
    """Drops a copy of a hot result as soon as no task on its node takes it."""

    def suggest(self, view):
        for result in view.hot():
            for node in list(result.holders())[1:]:
                if not node.needs(result):
                    yield Drop(result, node, "no task here takes it")


class WhenDemandEnds(Policy):
    """Drops all copies of a hot result but one as soon as no task anywhere waits for it."""

    def suggest(self, view):
        for result in view.hot():
            if not result.waiters:
                for node in list(result.holders())[1:]:
                    yield Drop(result, node, "no task waits for it")


class AlwaysMove(Relieve):
    """Moves results to idle nodes however slow the links are."""

    def suggest(self, view):
        view = copy(view)
        view.network_rate = inf
        return super().suggest(view)
