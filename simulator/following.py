"""Broadcasts: copies that are passed on while they arrive.

Bytes move in runs of many pieces. A run can be passed on once its first piece has come, as it can
in a real worker, so each hop is late by one piece and one delay. Its last piece waits for the
sender's checksum.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import TYPE_CHECKING

from simulator.clock import Violation
from simulator.transfers import Transfer
from slackwater.config.limits import STALL_SECONDS
from slackwater.core.worker import events
from slackwater.core.worker.effects import Busy, Copy
from slackwater.core.worker.following import ALIVE_SECONDS, Lag
from slackwater.protocol.store import IN_STORE, Errand, Object
from slackwater.protocol.transfers import PIECE_BYTES

if TYPE_CHECKING:
    from simulator.worker import Worker

RUN_SECONDS = 0.09  # of a link's bytes


def arrival_of(worker: Worker, copy: Copy) -> Arrival:
    known = worker.world.arrivals.get(worker, {})
    known = worker.world.arrivals[worker] = {c: known[c] for c in known if c.busy >= Busy.LOCATING}
    return known.get(copy) or known.setdefault(copy, Arrival(worker, copy))


def fetch(worker: Worker, copy: Copy, address: str | None, done: Callable[[bool], None]) -> None:
    if copy.source is not None or address is None:
        arrival_of(worker, copy).follow(address, done)
    elif address.startswith(IN_STORE):
        stored = Object(address.removeprefix(IN_STORE), copy.key, copy.size, copy.checksum)
        worker.world.store.run(worker, Errand("read", stored), lambda error, _: done(not error))
    else:
        Transfer(worker.world, worker, worker.host, copy.key, copy.checksum, done).start(address)


class Arrival:
    """The start of a copy, as far as it has come."""

    def __init__(self, worker: Worker, copy: Copy) -> None:
        self.worker, self.copy = worker, copy
        self.arrived = self.round = 0
        self.garbled = False
        self.lag = Lag(copy.size)
        self.transfer: Transfer | None = None
        self.waiting: list[Stream] = []

    def follow(self, address: str | None, done: Callable[[bool], None]) -> None:
        worker, copy = self.worker, self.copy

        def ended(intact: bool) -> None:
            if self.transfer is transfer:
                self.transfer = None
                is_garbled = intact and self.garbled and bool(address)
                if is_garbled:
                    self.begin_afresh()
                done(intact and not is_garbled)
                self.wake()

        if self.transfer is not None:
            self.transfer.over = True
        kind = Stream if address else Transfer  # the scheduler's bytes are counted as a whole
        self.transfer = transfer = kind(
            worker.world, worker, worker.host, copy.key, copy.checksum, ended
        )
        if address is None:
            transfer.end(False, 0.0)
            return
        if isinstance(transfer, Stream):
            transfer.into, transfer.sent_to = self, self.arrived
            if copy.source and copy.source.rate:
                self.lag.begin(self.arrived)
                worker.after(self.lag.window, self._watch, transfer, copy.source.rate)
        transfer.start(address)

    def begin_afresh(self) -> None:
        self.arrived, self.garbled = 0, False
        self.round += 1

    def wake(self) -> None:
        waiting, self.waiting = self.waiting, []
        for stream in waiting:
            stream.flow()

    def _watch(self, stream: Stream, rate: float) -> None:
        if self.transfer is stream:
            theirs = stream.theirs if stream.is_heard else stream.said
            stream.said = theirs if stream.is_heard else None
            if self.lag.lags(self.arrived, theirs, rate):
                self.worker.report(events.Lagging(self.copy, silent=theirs is None))
            self.worker.after(self.lag.window, self._watch, stream, rate)


class Stream(Transfer):
    """One Follow. Its steps belong to no process, since each needs both ends to be running."""

    into: Arrival
    sent_to: int
    sender: Worker | None = None
    said: int | None = None  # at the last look, if it was still being heard then
    _polled = False

    @property
    def theirs(self) -> int:
        copy = self._source.copy
        return self._source.arrived if copy.busy >= Busy.LOCATING else copy.size

    @property
    def is_heard(self) -> bool:
        return self.sender is not None and self._reaches(self.sender)

    def lent(self, sender: Worker, copy: Copy | None) -> None:
        if copy is None:
            self.sent(sender, False)
            return
        self.sender, self._source = sender, arrival_of(sender, copy)
        self._round, self._from_disk = self._source.round, not copy.ready and copy.disk >= 0
        self._offset = copy.offset
        self._garbles = self.world.garbled > 0 and self.world.random.random() < self.world.garbled
        if self._from_disk and self.sent_to:
            self.world.after(sender.host.disk.carry(self.sent_to), self.flow)
        else:
            self.into.lag.heard(self.theirs)
            self.world.after(0.0, self.flow)

    def flow(self) -> None:
        world, sender, source = self.world, self.sender, self._source
        assert sender is not None
        copy = source.copy
        if not self._from_disk and sender.alive and copy.offset != self._offset:
            raise Violation(f"{sender.name} reused space that key {copy.key} was passed on from")
        if self.over or not self._reaches(sender):
            sender.after(0.0, sender.report, events.Sent(copy, damaged=False))
            refused = not sender.alive and world.addresses.get(sender.address) is not sender
            self.end(False, world.network.delay() if refused else STALL_SECONDS)
            return
        if not (copy.ready or self._from_disk or copy.busy >= Busy.LOCATING):
            sender.after(0.0, self._finish, sender, False)
            return
        if source.round != self._round:
            self._round, self.sent_to = source.round, 0
            self.into.begin_afresh()
        pipes = self.pipes(sender.host) + [sender.host.disk] * self._from_disk
        rate = min(pipe.rate / max(pipe.slowdowns) for pipe in pipes)
        last = copy.size - min(PIECE_BYTES, copy.size)
        run = max(int(min(rate, self.host.inward.rate) * RUN_SECONDS), PIECE_BYTES)
        size = min(min(self.theirs, last) - self.sent_to, run)
        if size > 0:
            self.sent_to += size
            if sender.host is not self.host:
                sender.count_sent(size)
            seconds = max(pipe.carry(size) for pipe in pipes)
            first = seconds - max(size - PIECE_BYTES, 0) / rate + world.network.delay()
            garbled = self._garbles or (source.garbled and not copy.ready)
            world.after(first, self._arrive, self.sent_to, self.into.round, garbled)
            world.after(seconds, self.flow)
        elif self.theirs == copy.size:
            seconds = max(pipe.carry(copy.size - last) for pipe in pipes)
            sender.after(seconds, self._finish, sender, True)
        else:
            source.waiting.append(self)
            if not self._polled:
                self._polled = True
                world.after(ALIVE_SECONDS, self._poll)

    def _poll(self) -> None:
        self._polled = False
        if self in self._source.waiting:
            self._source.waiting.remove(self)
            self.flow()

    def _arrive(self, end: int, of_round: int, garbled: bool) -> None:
        into = self.into
        if into.transfer is self and of_round == into.round and end > into.arrived:
            into.arrived = end
            into.garbled |= garbled
            into.wake()

    def _finish(self, sender: Worker, is_whole: bool) -> None:
        copy = self._source.copy
        intact = is_whole and (not self._from_disk or sender.is_intact_on_disk(copy))
        if intact and not (
            self._from_disk or sender.arena.holds(self._offset, self.key, self.checksum)
        ):
            raise Violation(f"{sender.name} finished passing on key {self.key} without having it")
        if is_whole and self.into.transfer is self:
            self.into.garbled |= self._garbles or not intact
        sender.report(events.Sent(copy, damaged=is_whole and not intact))
        self.sent(sender, intact)
