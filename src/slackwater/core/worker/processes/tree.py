"""Starts and ends processes, and keeps each charged for as long as its pages are in use."""

from __future__ import annotations

from itertools import count

from slackwater.config.limits import MIB
from slackwater.core.worker.effects import End, Start, Tell
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.processes.process import Process, State
from slackwater.protocol.memory import ToGate
from slackwater.protocol.slots import Execute, ToSlot

FRESH_PROCESS = 18 * MIB  # reserved while a task process starts
FRESH_FORK = 4 * MIB  # the pages that a fork copies as it starts


class Tree:
    """A fork is charged only for its own pages, so a process stays charged while it has forks."""

    def __init__(self, ledger: Ledger) -> None:
        self.leaves: list[Process] = []  # the task processes
        self.parents: list[Process] = []  # the images and the base
        self.ending: list[Process] = []
        self.by_index: dict[int, Process] = {}  # all that are charged
        self._ledger = ledger
        self._emit = ledger.effects.append
        self._indices = count()

    def start(self, origin: Process | None, among: list[Process]) -> Process:
        """Forks `origin` once it has carried out its earlier orders, or starts a new Python."""
        size = size_at_start(origin)
        new = Process(next(self._indices), origin, size, ledger=self._ledger)
        new.charge(size)  # it can't be asked to wait
        new.held, new.inherited = size, origin.allowance if origin else 0
        among.append(new)
        self.by_index[new.index] = new
        self._emit(Start(new.index, origin.index if origin else None))
        return new

    def tell(self, process: Process, message: ToSlot | Execute | ToGate) -> None:
        self._emit(Tell(process.index, message))

    def order(self, process: Process, message: ToSlot) -> None:
        """Gives an order that ends in Idle."""
        process.move(State.BUSY)
        self.tell(process, message)

    def end(self, process: Process) -> None:
        process.move(State.ENDING)
        (self.parents if process in self.parents else self.leaves).remove(process)
        self.ending.append(process)
        process.task = process.need = process.request = None
        self._emit(End(process.index))

    def ended(self, process: Process) -> None:
        process.move(State.GONE)
        self.ending.remove(process)
        for each in process.lineage():
            if each.state is not State.GONE:
                break
            shared = [fork.inherited for fork in self.by_index.values() if fork.origin is each]
            each.charge(min(each.allowance, max(shared, default=0)))
            each.held = each.allowance
            if not shared:
                del self.by_index[each.index]

    def charge_for_freed(self, process: Process, size: int) -> None:
        """Its forks keep this much that its origin has freed."""
        process.charge(process.allowance + size)
        for fork in self.by_index.values():
            fork.inherited += size if fork.origin is process else 0


def size_at_start(origin: Process | None) -> int:
    return FRESH_FORK if origin else FRESH_PROCESS
