"""Tells an upgrade of a team's workers from the arrival of another team's."""

from __future__ import annotations

from slackwater.core.state.history import History
from slackwater.core.state.stored import Shelf, StoredUpgrades
from slackwater.protocol.environments import differing, is_upgrade

REMEMBERED_NAMES = 4_096  # of workers in one environment
REMEMBERED_ENVIRONMENTS = 64


class Upgrades:
    """It is an upgrade if a worker comes back under its name, with later versions than it had, and
    is the first to have those."""

    def __init__(self, history: History) -> None:
        self.stored = StoredUpgrades({}, {})
        self._history = history
        self._is_unwritten = False

    def joined(self, name: str, environment: str) -> None:
        names = self.stored.names
        if not environment or name in names.get(environment, ()):
            return
        if is_new := environment not in names:
            for former, its in names.items():
                if (
                    name in its
                    and differing(former, environment)
                    and is_upgrade(former, environment)
                ):
                    self.stored.earlier[environment] = former
        for its in (each for each in names.values() if name in each):
            its.remove(name)
        names[environment] = [*names.pop(environment, ()), name][-REMEMBERED_NAMES:]
        if len(names) > REMEMBERED_ENVIRONMENTS:
            del names[next(iter(names))]
        self._is_unwritten = True
        if is_new:
            self.write()

    def write(self) -> None:
        if self._is_unwritten:
            self._is_unwritten = False
            self._history.replace(Shelf.UPGRADES, 0, self.stored)

    def current(self) -> list[str]:
        """The environments that have had workers, but for those whose workers were all upgraded."""
        upgraded = self.stored.earlier.values()
        return [each for each, names in self.stored.names.items() if names or each not in upgraded]

    def line_of(self, environment: str) -> list[str]:
        """It, and all that it was upgraded from."""
        line, earlier = [environment], self.stored.earlier
        while line[-1] in earlier and earlier[line[-1]] not in line:
            line.append(earlier[line[-1]])
        return line

    def inherits(self, environment: str, client: str) -> bool:
        """Whether its workers match a client, or did before an upgrade."""
        return not all(differing(client, each) for each in self.line_of(environment))
