"""Eager drops, written as a user's policies, to measure against the built-in drops on demand.

PYTHONPATH=benchmarks SLACKWATER_POLICIES=default,policies:WhenDemandEnds slackwater bench waves
"""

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
