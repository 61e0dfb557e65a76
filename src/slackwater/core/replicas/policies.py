"""The built-in policies. Each does a bounded amount of work in one cycle."""

from __future__ import annotations

from collections.abc import Iterator
from itertools import chain, cycle, islice, takewhile
from math import inf

from slackwater.config.limits import KIB, MIB
from slackwater.core.replicas.interface import Add, Move, Node, Policy, Result, Suggestion, View
from slackwater.core.replicas.tuning import (
    ASSUMED_DISK_RATE,
    COSTLY_SECONDS,
    FEW_SIBLINGS,
    GUARDED_AT_ONCE,
    HELD_AT_ONCE,
    HOT_RESULTS,
    MOST_NODES,
    SMALL_HELD_BYTES,
)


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
    if result.siblings > FEW_SIBLINGS or result.size <= KIB or result.block:
        return False
    return result.seconds > max(COSTLY_SECONDS, 20 * result.size / view.network_rate)


def _is_small_and_held(result: Result) -> bool:
    return result.held and result.size * result.siblings <= SMALL_HELD_BYTES


def _roomy(view: View, below: float) -> Iterator[Node]:
    yield from (n for n in takewhile(lambda n: n.load < below, view.emptiest()) if n.open)


class Spread(Policy):
    """Seeds every machine with a result that every worker is going to need."""

    def __init__(self) -> None:
        self._seeded: dict[Result, int] = {}

    def suggest(self, view: View) -> Iterator[Suggestion]:
        wanted = [each for each in islice(view.hot(), HOT_RESULTS) if each.size >= MIB]
        self._seeded = {each: self._seeded.get(each, 0) for each in wanted}
        for result in wanted if view.machines > 1 else ():
            if self._seeded[result] < view.machines and result.waiters >= 4 * view.workers:
                self._seeded[result] = view.machines
                return self._seed(result, view)  # the others get their turn in later cycles
        return iter(())

    @staticmethod
    def _seed(result: Result, view: View) -> Iterator[Suggestion]:
        nodes, reason = list(view.emptiest()), f"{result.waiters} tasks wait for it"
        reached = {node.machine for node in nodes if node.holds(result) or node.dropped(result)}
        for node in nodes:
            if node.open and node.machine not in reached:
                reached.add(node.machine)
                yield Add(result, node, reason)


class Safeguard(Policy):
    """Keeps hot and costly results on two machines, so that losing one costs little.

    So it does with small results that users hold. If one of those is lost, and comes out
    differently, nothing can take its place.
    """

    def __init__(self) -> None:
        self._guarded: dict[Result, None] = {}  # looked at in turn, since any may lose a copy
        self._held: dict[Result, None] = {}  # and not yet seen on two machines

    def suggest(self, view: View) -> Iterator[Suggestion]:
        return chain(self._copy_precious(view), self._copy_held(view))

    def _copy_held(self, view: View) -> Iterator[Suggestion]:
        self._held.update(dict.fromkeys(view.newly_held(SMALL_HELD_BYTES)))
        if not self._held:
            return
        able = (each for each in _roomy(view, below=inf) if not each.disk_full)
        roomy = list(islice(able, MOST_NODES)) if view.machines > 1 else []
        targets = cycle(roomy)
        for result in list(islice(self._held, HELD_AT_ONCE)):
            del self._held[result]
            if not (result.copies and result.held) or _on_several_machines(result):
                continue
            self._held[result] = None
            home = next(result.holders()).machine
            others = (each for each in islice(targets, len(roomy)) if each.machine != home)
            if not result.coming and (target := next(others, None)):
                reason = "a user holds it, and it is small and on one machine"
                yield Add(result, target, reason, to_disk=True)

    def _copy_precious(self, view: View) -> Iterator[Suggestion]:
        new = [each for each in view.changed(COSTLY_SECONDS) if _is_precious(each, view)]
        self._guarded.update(dict.fromkeys(new))
        in_turn = list(islice(self._guarded, GUARDED_AT_ONCE))
        for result in in_turn:
            del self._guarded[result]
        candidates = chain(new[-GUARDED_AT_ONCE:], in_turn, islice(view.hot(), HOT_RESULTS))
        precious = dict.fromkeys(e for e in candidates if e.copies and _is_precious(e, view))
        self._guarded.update(precious)
        unsafe = [each for each in precious if not (each.coming or _on_several_machines(each))]
        if view.machines < 2 or not unsafe:
            return
        targets: dict[str, Node] = {}  # the emptiest of each machine
        for node in (each for each in _roomy(view, below=inf) if not each.disk_full):
            targets.setdefault(node.machine, node)
            if len(targets) == min(MOST_NODES, view.machines):
                break
        for result in unsafe:
            home = next(result.holders()).machine
            able = (n for m, n in targets.items() if m != home and result.size < n.room)
            if target := next(able, None):
                del targets[target.machine]
                reason = "it is hot or costly, and on one machine only"
                yield Add(result, target, reason, to_disk=True)


class DropOnDemand(Policy):
    """Drops a copy only when its space is needed, and only if that is cheaper than spilling."""

    def offered(self, view: View, result: Result, node: Node) -> str | None:
        if node.disk_full:
            return "its space is needed and the disk is full"
        is_guarded = _is_precious(result, view) or _is_small_and_held(result)
        several = view.machines > 1 and is_guarded and _on_several_machines(result)
        if several and not _on_several_machines(result, without=node):
            return None
        # A hot result that will be back is better written once, and then only read.
        returning = node.dropped(result)
        disk_rate = node.disk_rate or (ASSUMED_DISK_RATE if returning else 0.0)
        if result.hot and (returning or result.waiters) and view.network_rate < disk_rate / 2:
            return None
        if not result.waiters:
            return "its space is needed and no task waits for it"
        return "its space is needed, and fetching it again is cheaper than spilling it"


class Relieve(Policy):
    """Moves results from a worker that is about to spill to idle ones with memory to spare.

    From a worker whose disk is slow, it moves them to any other, which may spill them instead.
    """

    FULL, RELIEVED, ROOMY = 0.85, 0.75, 0.5
    SPARED = 0.65  # so that its tasks fit without the disk
    NEWEST = 64  # of a node's results, that may move
    LEAST_SIZE = 64 * KIB
    MOST_MOVES = 500

    def __init__(self) -> None:
        self._turn = 0

    def suggest(self, view: View) -> Iterator[Suggestion]:
        return islice(chain(self._off_slow_disks(view), self._moves(view)), self.MOST_MOVES)

    def _off_slow_disks(self, view: View) -> Iterator[Suggestion]:
        targets = cycle(node for node in _roomy(view, inf) if not node.disk_slow)  # sorts lazily
        for node in (each for each in view.slow() if each.disk_slow):
            excess = (node.load - self.SPARED) * node.room
            for result in node.results(self.NEWEST, self.LEAST_SIZE):
                if excess <= 0:
                    break
                if not (result.hot or result.copies > 1 or result.block):
                    excess -= result.size
                    if not result.coming and (target := next(targets, None)):
                        yield Move(result, node, target, f"the disk of {node.name} is slow")

    def _moves(self, view: View) -> Iterator[Suggestion]:
        targets = (node for node in _roomy(view, self.ROOMY) if node.idle)
        if not (sources := self._sources(view)) or (target := next(targets, None)) is None:
            return
        spare = (self.RELIEVED - target.load) * target.room
        for node in sources:
            excess, reason = (
                (node.load - self.RELIEVED) * node.room,
                f"{node.name} is about to spill",
            )
            # The two newest are likely to be the inputs of its next tasks.
            for result in list(node.results(self.NEWEST, self.LEAST_SIZE))[:1:-1]:
                if excess <= 0:
                    break
                if result.hot or result.copies > 1 or result.block:
                    continue
                excess -= result.size
                if result.coming or result.size > node.room // 4:
                    continue
                if result.size > spare:
                    if (target := next(targets, None)) is None:
                        return
                    spare = (self.RELIEVED - target.load) * target.room
                spare -= result.size
                yield Move(result, node, target, reason)

    def _sources(self, view: View) -> list[Node]:
        """Takes them in turn, so that those with nothing to move can't hide the rest."""
        full = takewhile(lambda node: node.load >= self.FULL, view.fullest())
        # Spilling costs a write and a read; moving costs one copy.
        slow = [node for node in full if node.disk_rate / 2 <= view.network_rate or not node.open]
        first = self._turn if len(slow) > max(self._turn, MOST_NODES) else 0
        self._turn = first + MOST_NODES
        return slow[first : self._turn]


BUILT_IN: dict[str, type[Policy]] = {
    "spread": Spread,
    "safeguard": Safeguard,
    "drop": DropOnDemand,
    "relieve": Relieve,
}
