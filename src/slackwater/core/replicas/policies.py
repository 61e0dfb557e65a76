"""The built-in policies. Each does a bounded amount of work in one cycle."""

from __future__ import annotations

from collections import Counter, OrderedDict, deque
from collections.abc import Iterator
from itertools import chain, cycle, islice, takewhile
from math import inf
from operator import attrgetter

from slackwater.config.limits import KIB, MIB
from slackwater.core.replicas.interface import (
    Add,
    Checkpoint,
    Drop,
    Move,
    Node,
    Policy,
    Result,
    Store,
    Suggestion,
    View,
)
from slackwater.core.replicas.tuning import (
    ASSUMED_DISK_RATE,
    COPYING_SECONDS,
    COSTLY_SECONDS,
    FEW_SIBLINGS,
    GUARDED_AT_ONCE,
    HOT_RESULTS,
    LEAST_RISK,
    MOST_NODES,
    READ_BLOCKS_ROOM,
    ROOM_MARGIN,
    SMALL_HELD_BYTES,
    UNREAD_BLOCKS_ROOM,
)


def _in_several_domains(result: Result, without: Node | None = None) -> bool:
    first = None
    for holder in result.holders():
        if holder != without and not holder.silent:
            first = first or holder.domain
            if holder.domain != first:
                return True
    return False


def _stake(result: Result, view: View) -> str | None:
    """Why its loss would cost more than a second copy, if it would."""
    if result.held and result.size * result.siblings <= SMALL_HELD_BYTES:
        return "a user holds it, and it is small and may not come out the same again"
    if result.size <= KIB:
        return None
    if result.hot:
        return "it is hot, and on one machine only"
    is_few = result.siblings <= FEW_SIBLINGS and not result.block
    if is_few and result.seconds > max(COSTLY_SECONDS, 20 * result.size / view.network_rate):
        return f"it took {result.seconds:,.0f} s to make, and is on one machine only"
    return _block_stake(result, view) or result.checkpoint


def _block_stake(block: Result, view: View) -> str | None:
    """These copies may double a job's traffic, so the first loss is put down to chance."""
    if not (view.losses > 1 and (blocks := view.exposure_of(block))):
        return None
    losses = min(view.loss_rate * blocks.age, view.losses - 1)
    if losses * blocks.redo_seconds < blocks.copy_seconds:
        return None
    return "it is a block, and the losses to be expected while it is needed would cost more"


def _room_for(block: Result, view: View) -> float:
    """The bytes that the cluster may yet take, before such blocks' second copies must go."""
    share = READ_BLOCKS_ROOM if block.being_read else UNREAD_BLOCKS_ROOM
    return share * view.heard_capacity - view.stored


def _copies_ahead(node: Node, view: View) -> float:
    """The bytes that it may be asked for at once. More would only wait, or be lost with it."""
    return COPYING_SECONDS * min(node.disk_rate or ASSUMED_DISK_RATE, view.network_rate)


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
            if node.open and node.machine not in reached and node.may_use(result):
                reached.add(node.machine)
                yield Add(result, node, reason)


class Safeguard(Policy):
    """Keeps a result in two domains where losing it would cost more than the copy.

    A hot or costly one is worth that alone. Others are worth it together, as a checkpoint that cuts
    their lineage short. In the limit, one that a user holds may not be made again at any price.
    """

    def __init__(self) -> None:
        # Not yet seen in two domains: by client, and by whether they are parts of a collection.
        self._unsafe = OrderedDict[tuple[int, bool], OrderedDict[Result, None]]()
        self._doubled: dict[Result, Node] = {}  # for a checkpoint, which may be over

    def suggest(self, view: View) -> Iterator[Suggestion]:
        return chain(self._spares(view), self._copies(view), islice(self._checkpoints(view), 1))

    def _spares(self, view: View) -> Iterator[Suggestion]:
        """Second copies go well before disks are full, as each drop takes a read."""
        freed = 0
        for result, node in list(islice(self._doubled.items(), GUARDED_AT_ONCE)):
            del self._doubled[result]
            if not node.holds(result):
                continue
            self._doubled[result] = node
            if result.copies < 2 or not (node.disk_full or not view.has_room):
                continue
            if not (_stake(result, view) or node.needs(result)):
                yield Drop(result, node, "its checkpoint is over, and space is running short")
            elif result.block and _room_for(result, view) + freed < 0:
                freed += result.size
                reason = "it is a block, and space is running short"
                can_wait = view.has_store and not (result.stored or node.disk_full)
                # Making lost blocks again takes room on every worker, and the oldest have least.
                fullest = max(result.holders(), key=attrgetter("fullness"))
                drop = Drop(result, node if node.disk_full else fullest, reason)
                yield Store(result, reason) if can_wait else drop

    def _checkpoints(self, view: View) -> Iterator[Suggestion]:
        """Young's rule: one is due when the loss expected since the last has reached its cost."""
        for each in view.exposures():
            risk = max(min(view.loss_rate * each.age / 2, view.losses), LEAST_RISK)
            if risk * each.redo_seconds >= each.copy_seconds:
                yield Checkpoint(
                    each,
                    f"it is in a checkpoint: a lost machine would cost {each.redo_seconds:,.1f} s "
                    f"of work, {risk:.2f} times over, and the copies {each.copy_seconds:,.2f} s",
                )

    def _copies(self, view: View) -> Iterator[Suggestion]:
        new = chain(
            islice(view.hot(), HOT_RESULTS),
            (each for each in view.changed(COSTLY_SECONDS) if _stake(each, view)),
            view.newly_held(SMALL_HELD_BYTES),
            view.newly_checkpointed(),
            (each for each in view.alone() if not each.block and _stake(each, view)),
            (e for e in view.new_blocks() if _block_stake(e, view)) if view.losses > 1 else (),
        )
        for result in new:
            if (kind := (result.client, result.siblings > FEW_SIBLINGS)) not in self._unsafe:
                self._unsafe[kind] = OrderedDict()
            self._unsafe[kind][result] = None
        roomy: deque[Node] | None = None
        asked = Counter[Node]()  # bytes, in this cycle
        for queue, result in self._in_turn():
            is_alone = result.copies and not (_in_several_domains(result) or result.stored)
            if not (is_alone and (reason := _stake(result, view))):
                del queue[result]
                continue
            queue.move_to_end(result)
            home = next((each.domain for each in result.holders() if not each.silent), None)
            if result.coming or home is None or view.domains < 2:
                continue
            if result.block and _room_for(result, view) < ROOM_MARGIN * view.capacity:
                yield Store(result, reason)
                continue
            roomy = self._targets(view) if roomy is None else roomy
            for _ in range(len(roomy)):
                roomy.rotate(-1)
                if (node := roomy[-1]).domain != home and result.size < node.room:
                    if result.checkpoint or result.block:
                        self._doubled[result] = node
                    yield Add(result, node, reason, to_disk=True)
                    asked[node] += result.size
                    if node.asked + asked[node] >= _copies_ahead(node, view):
                        roomy.pop()
                    break

    def _in_turn(self) -> list[tuple[OrderedDict[Result, None], Result]]:
        """One from each queue, round and round. They stay queued, as this may be interrupted."""
        for kind in [kind for kind, queue in self._unsafe.items() if not queue]:
            del self._unsafe[kind]
        turns = deque((kind, iter(queue)) for kind, queue in self._unsafe.items())
        taken: list[tuple[OrderedDict[Result, None], Result]] = []
        while turns and len(taken) < GUARDED_AT_ONCE:
            kind, rest = turn = turns.popleft()
            if (result := next(rest, None)) is not None:
                taken.append((self._unsafe[kind], result))
                self._unsafe.move_to_end(kind)
                turns.append(turn)
        return taken

    @staticmethod
    def _targets(view: View) -> deque[Node]:
        """The emptiest, in two domains at least."""
        found = deque[Node]()
        for node in _roomy(view, below=inf):
            if node.disk_full or node.asked >= _copies_ahead(node, view):
                continue
            if len(found) < MOST_NODES or node.domain != found[0].domain:
                found.append(node)
            if len(found) > MOST_NODES:
                break
        return found


class DropOnDemand(Policy):
    """Drops a copy only when its space is needed, and only if that is cheaper than spilling."""

    def offered(self, view: View, result: Result, node: Node) -> str | None:
        if node.disk_full:
            return "its space is needed and the disk is full"
        several = view.domains > 1 and _stake(result, view) and _in_several_domains(result)
        if several and not _in_several_domains(result, without=node):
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
        if (target := next(targets, None)) is None or not (sources := self._sources(view)):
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
