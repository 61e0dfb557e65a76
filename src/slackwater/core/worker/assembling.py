"""A worker's side of exchanges: where their blocks are, and questions about its own blocks."""

from __future__ import annotations

from slackwater.core.worker.effects import Busy, Copy, Gather, Redirect
from slackwater.core.worker.events import Received
from slackwater.core.worker.slots import Slots
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol import exchanges
from slackwater.protocol.exchanges import NOWHERE
from slackwater.protocol.workers import Source


class Assembling:
    """What it knows holds for one link to the scheduler only.

    A gather that has all but some lost blocks *stalls* until the next directory. Those may have to
    be made on this very worker, so it keeps no slot and no memory from any other task.
    """

    def __init__(self, store: Store, slots: Slots, tasks: Tasks) -> None:
        self._directories: dict[int, exchanges.Holders] = {}
        self._store = store
        self._slots = slots
        self._tasks = tasks
        self._orders: dict[Copy, exchanges.Assemble] = {}  # under way, or stalled
        self._reported: set[int] = set()  # the runs that the scheduler knows to be stalled
        self._measuring: set[tuple[int, int]] = set()  # exchanges and rounds
        # Between machines, links would idle unless many outputs were gathered at once.
        self._is_local = True

    def handle(self, event: object) -> None:
        if isinstance(event, exchanges.MeasureSections | exchanges.Assemble):
            self._store.is_exchanging = self._is_local
        match event:
            case exchanges.Assemble():
                self._gather(event)
            case exchanges.Directory(exchange):
                self._follow(exchange, event.after(self._directories.get(exchange, [])))
            case exchanges.MeasureSections():
                self._measuring.add((event.exchange, event.round))
                self._store.effects.append(event)
            case exchanges.SectionSizes(exchange, round) if (exchange, round) in self._measuring:
                self._measuring.remove((exchange, round))
                self._store.outbox.append(event)

    def received(self, event: Received) -> None:
        store, copy = self._store, event.copy
        order = self._orders.pop(copy, None)
        if event.disk_error:
            store.disk.failed(event.disk_error, store.now)
            store.delete(copy)
        if order and event.address == NOWHERE and store.has(copy) and copy.key in store.uses:
            copy.busy = Busy.LOCATING
            if self._directories[order.exchange][-1][0] == NOWHERE:
                store.stall(copy)
                self._orders[copy] = order
            else:
                self._gather(order)
        else:
            store.fetched(copy, event.address, event.intact)

    def advance(self, must_leave: bool) -> None:
        """Called while any gather is stalled. Their tasks go back if they `must_leave`."""
        store = self._store
        stepping = (slot.task for slot in self._slots.all if slot.task and slot.next_inputs)
        in_slots = {each.key for task in stepping for each in task.awaited}
        for key, copy in list(store.stalled.items()):
            if must_leave or key in in_slots or not store.has(copy):
                del store.stalled[key]
                self._tasks.source(Source(key, None))
        self._orders = {copy: order for copy, order in self._orders.items() if copy.busy}
        runs = [task.run for task in self._slots.queue if store.is_stalled(task.stored)]
        if keys := [run.key for run in runs if run.number not in self._reported]:
            store.outbox.append(exchanges.Stalled(keys))
        self._reported = {run.number for run in runs}

    def disconnected(self) -> None:
        self._directories.clear()
        self._orders.clear()
        self._measuring.clear()

    def _gather(self, order: exchanges.Assemble) -> None:
        store = self._store
        if (copy := store.assemble(order.key)) is None:
            return
        store.stalled.pop(order.key, None)
        if holders := self._directories.get(order.exchange):
            self._orders[copy] = order
            store.effects.append(Gather(copy, order.section, holders))
        else:
            store.fetched(copy, "", intact=False)

    def _follow(self, exchange: int, holders: exchanges.Holders) -> None:
        """No gather outlasts an empty directory, as the next may list other blocks."""
        if (former := self._directories.get(exchange, [])) == holders:
            return
        if holders:
            self._directories[exchange] = holders
            self._is_local = len({at.rpartition(":")[0] for at, _ in holders if at != NOWHERE}) == 1
        else:
            del self._directories[exchange]
        if former:
            self._store.effects.append(Redirect(former, holders))
        for copy, order in [each for each in self._orders.items() if each[1].exchange == exchange]:
            if not holders:
                del self._orders[copy]
            if copy.busy is Busy.LOCATING:
                self._gather(order)
