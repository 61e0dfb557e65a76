"""The built-in policies."""

from __future__ import annotations

from collections.abc import Iterator
from itertools import islice

from slackwater.core.replicas.interface import Add, Move, Node, Policy, Result, Suggestion, View
from slackwater.limits import KIB, MIB

HOT_RESULTS = 32  # looked at in one cycle


def _on_several_machines(result: Result, without: Node | None = None) -> bool:
    first = None
    for holder in result.holders():
        if holder != without:
            first = first or holder.machine
            if holder.machine != first:
                return True
    return False


def _is_precious(result: Result, view: View) -> bool:
    """Hot, or one of a few results that took far longer to make than to copy."""
    if result.hot:
        return result.size > KIB
    copying = result.size / view.network_rate
    return result.seconds > max(2.0, 20 * copying) and result.siblings <= 16 and result.size > KIB


class Spread(Policy):
    """Seeds every machine with a result that every worker is going to need."""

    def __init__(self) -> None:
        self._seeded: dict[Result, int] = {}

    def suggest(self, view: View) -> Iterator[Suggestion]:
        wanted = [each for each in islice(view.hot(), HOT_RESULTS) if each.size >= MIB]
        self._seeded = {each: self._seeded.get(each, 0) for each in wanted}
        wanted = [each for each in wanted if self._seeded[each] != view.machines > 1]
        nodes = view.nodes() if wanted else []
        for result in wanted:
            if result.waiters < 4 * len(nodes):
                continue
            self._seeded[result] = view.machines
            reached = {node.machine for node in nodes if node.holds(result)}
            for node in sorted(nodes, key=lambda node: node.load):
                if node.open and node.machine not in reached:
                    reached.add(node.machine)
                    yield Add(result, node, f"{result.waiters} tasks wait for it")


class Safeguard(Policy):
    """Keeps hot and costly results on two machines, so that losing one costs little."""

    def __init__(self) -> None:
        self._unsafe: dict[Result, None] = {}

    def suggest(self, view: View) -> Iterator[Suggestion]:
        if view.machines < 2:
            return
        precious = [each for each in view.changed() if _is_precious(each, view)]
        candidates = [*self._unsafe, *precious, *islice(view.hot(), HOT_RESULTS)]
        self._unsafe = dict.fromkeys(
            each
            for each in candidates[-4 * HOT_RESULTS :]
            if each.copies and _is_precious(each, view) and not _on_several_machines(each)
        )
        if not self._unsafe:
            return
        roomy = sorted((n for n in view.nodes() if n.open and n.load < 0.7), key=lambda n: n.load)
        for result in self._unsafe:
            home = next(result.holders()).machine
            target = next((node for node in roomy if node.machine != home), None)
            if target and not result.coming and result.size < (0.8 - target.load) * target.room:
                roomy.remove(target)
                yield Add(result, target, "it is hot or costly, and on one machine only")


class DropOnDemand(Policy):
    """Drops a copy only when its space is needed, and only if that is cheaper than spilling."""

    def offered(self, view: View, result: Result, node: Node) -> str | None:
        if node.disk_full:
            return "its space is needed and the disk is full"
        several = view.machines > 1 and _is_precious(result, view) and _on_several_machines(result)
        if several and not _on_several_machines(result, without=node):
            return None
        if not result.waiters:
            return "its space is needed and no task waits for it"
        if not result.hot or view.network_rate > node.disk_rate / 2:
            return "its space is needed, and fetching it again is cheaper than spilling it"
        return None


class Relieve(Policy):
    """Moves results from a worker that is about to spill to idle ones with memory to spare."""

    FULL, RELIEVED, ROOMY = 0.85, 0.75, 0.5

    def suggest(self, view: View) -> Iterator[Suggestion]:
        nodes = view.nodes()
        roomy = [node for node in nodes if node.idle and node.open and node.load < self.ROOMY]
        if not roomy:
            return
        roomy.sort(key=lambda node: -node.load)
        spare = int((self.RELIEVED - roomy[-1].load) * roomy[-1].room)
        for node in nodes:
            # Spilling costs a write and a read; moving costs one copy.
            if node.load < self.FULL or (node.disk_rate / 2 > view.network_rate and node.open):
                continue
            excess = int((node.load - self.RELIEVED) * node.room)
            for result in list(islice(node.results(), 64))[:1:-1]:
                if result.hot or result.copies > 1 or result.size < 64 * KIB or excess <= 0:
                    continue
                excess -= result.size
                if result.coming or result.size > node.room // 4:
                    continue
                if result.size > spare:
                    roomy.pop()
                    if not roomy:
                        return
                    spare = int((self.RELIEVED - roomy[-1].load) * roomy[-1].room)
                spare -= result.size
                yield Move(result, node, roomy[-1], f"{node.name} is about to spill")


BUILT_IN: dict[str, type[Policy]] = {
    "spread": Spread,
    "safeguard": Safeguard,
    "drop": DropOnDemand,
    "relieve": Relieve,
}
