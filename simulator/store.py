"""A store that may be slow, fail, rot or be emptied, and checks what is deleted from it."""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING

from simulator.clock import Pipe, Process, Violation
from slackwater.core.worker import events
from slackwater.core.worker.effects import Copy
from slackwater.protocol.store import COPY_GONE, Deposit, Deposited, Errand, Object

if TYPE_CHECKING:
    from simulator.worker import Worker
    from simulator.world import World

URL = "s3://simulated"
RATE, LATENCY = 400e6, 0.02
Answer = Callable[[str, bool], None]  # as in StoreAnswered


class Store:
    def __init__(self, world: World) -> None:
        self.objects: dict[str, bool] = {}  # and whether each is whole
        self.pipe = Pipe(world.clock, RATE)
        self.outages = 0
        self._harmed: set[str] = set()  # these were whole, and so may rightly be trusted
        self._stamps: dict[int, int] = {}
        self._world = world

    def fail(self, seconds: float) -> None:
        self._count_outage(1)
        self._world.after(seconds, self._count_outage, -1)

    def slow(self, factor: float, seconds: float) -> None:
        self.pipe.slowdowns.append(factor)
        self._world.after(seconds, self.pipe.slowdowns.remove, factor)

    def harm(self, share: float, removes: bool) -> None:
        self._world.faults += 1
        for name in [each for each in self.objects if self._world.random.random() < share]:
            if self.objects[name]:
                self._harmed.add(name)
            self.objects[name] = False
            if removes:
                del self.objects[name]

    def stands_in(self, stored: Object | None) -> bool:
        return stored is not None and (self.objects.get(stored.name) or stored.name in self._harmed)

    def has_bytes(self, key: int, checksum: int) -> bool:
        start = f"{key:016x}-{checksum:016x}-"
        return any(is_whole for name, is_whole in self.objects.items() if name.startswith(start))

    def run(self, process: Process, errand: Errand, answer: Answer) -> None:
        """It takes effect at its end, so that of a frozen process does so late."""
        size = errand.object.size if errand.object and errand.verb != "delete" else 0
        if errand.object and errand.verb == "write" and not self.outages:
            self.objects.setdefault(errand.object.name, False)
        process.after(LATENCY + self.pipe.carry(size), self._end, errand, answer)

    def _end(self, errand: Errand, answer: Answer) -> None:
        verb, stored, stamp = errand.verb, errand.object, errand.stamp
        if self.outages:
            return answer("it is down", False)
        if stamp and verb == "stamp":
            self._stamps[stamp.folder] = stamp.value
        elif stamp and self._stamps.get(stamp.folder, 0) > stamp.value:
            return answer("it has a later stamp", True)
        elif stored and verb == "write":
            self.objects[stored.name] = True
        elif stored and verb == "delete":
            self._delete(stored)
        elif stored and not self.objects.get(stored.name):
            return answer("an object is missing or damaged", True)
        answer("", False)

    def _delete(self, stored: Object) -> None:
        rows = self._world.scheduler.machine.cluster.objects.rows.values()
        if any(each.object == stored and not each.is_doomed for each in rows):
            raise Violation(f"promise 1: {stored} was deleted while it was on record")
        self.objects.pop(stored.name, None)
        self._harmed.discard(stored.name)

    def _count_outage(self, change: int) -> None:
        self._world.faults += 1
        self.outages += change


class Depositing:
    """One Deposit, as `runtime.worker.transfer.depositing` carries it out."""

    def __init__(self, worker: Worker, order: Deposit) -> None:
        self._worker, self._order = worker, order
        if order.may_be_there:
            self._run("check", lambda error, differs: self._ask() if differs else self._end(error))
        else:
            self._ask()

    def lent(self, copy: Copy | None) -> None:
        if copy is None:
            return self._end(COPY_GONE)

        def written(error: str, is_damaged: bool = False) -> None:
            self._worker.report(events.Sent(copy, is_damaged))
            if error:
                return self._end(error)
            self._run("check", lambda error, _: self._end(error))

        if copy.ready or self._worker.is_intact_on_disk(copy):
            self._run("write", written)
        else:
            self._worker.after(LATENCY, written, "its own copy is damaged", True)

    def _ask(self) -> None:
        stored = self._order.object
        self._worker.report(events.Requested(self, stored.key, stored.checksum, False))

    def _run(self, verb: str, answer: Answer) -> None:
        self._worker.world.store.run(self._worker, Errand(verb, self._order.object), answer)

    def _end(self, error: str) -> None:
        if self._worker.socket is not None:
            self._worker.socket.send(
                [Deposited(self._order.number, self._order.object.name, error)]
            )
