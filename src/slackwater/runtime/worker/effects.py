"""Carries out what a worker's state machine asks of its memory, its disk and its peers."""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from functools import partial
from typing import Any

from slackwater.core.worker import effects, events
from slackwater.core.worker.extents import MOST_PACKED
from slackwater.protocol.exchanges import MeasureSections
from slackwater.protocol.store import IN_STORE
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.pleas import Pleas
from slackwater.runtime.worker.slots import SlotDriver
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.spill.spill_runs import batches
from slackwater.runtime.worker.transfer.depositing import Depositing
from slackwater.runtime.worker.transfer.peers import Peers
from slackwater.runtime.worker.transfer.sections import Sections
from slackwater.runtime.worker.transfer.shuffle import Gathering

log = logging.getLogger(__name__)

EventsOf = Callable[[Any], Iterable[events.Event]]


class Performer:
    """Gives each effect to the part that it is for, in order."""

    def __init__(
        self,
        arena: Arena,
        spill: SpillFile,
        slots: SlotDriver,
        sections: Sections,
        gathering: Gathering,
        peers: Peers,
        pleas: Pleas,
        depositing: Depositing,
        step: Callable[[], None],
        on_exit: Callable[[effects.Exit], None],
    ) -> None:
        self.done: deque[tuple[Future[Any], EventsOf]] = deque()  # by threads, and unreported
        self._arena, self._spill, self._slots = arena, spill, slots
        self._sections, self._gathering = sections, gathering
        self._peers, self._pleas, self._depositing = peers, pleas, depositing
        self._step, self._exit = step, on_exit
        self._loop = asyncio.get_running_loop()

    def perform(self, asked: list[effects.Effect]) -> None:
        arena, spill = self._arena, self._spill
        writes, reads = [], []  # these start last, so every punch still comes before them
        for effect in asked:
            match effect:
                case effects.Tell() | effects.Offer():  # the commonest
                    self._slots.perform(effect)
                case effects.Write():
                    self._sections.before_write(effect.copy)
                    writes.append(effect.copy)
                case effects.Pack():
                    arena.claim(effect.offset, effect.room)
                    self._when_done(spill.pack(effect), iter)
                case effects.Flush():
                    self._when_done(spill.flush(effect.copy), iter)
                case effects.Read():
                    if effect.copy.size > MOST_PACKED:
                        arena.claim(effect.copy.offset, effect.copy.size)
                    reads.append(effect.copy)
                case effects.Fetch(copy, str(at)) if at.startswith(IN_STORE) and not copy.source:
                    self._prepare(copy)
                    self._depositing.fetch(copy, at)
                case effects.Fetch(copy, address) if copy.source and copy.size > MOST_PACKED:
                    arena.claim(copy.offset, copy.size)  # its pages are made as its pieces come
                    self._peers.fetch(copy, address)
                case effects.Fetch():
                    self._prepare(effect.copy)
                    self._peers.fetch(effect.copy, effect.address)
                case effects.Send():
                    self._peers.lent(effect)
                case effects.Call():
                    self._pleas.call(effect)
                case effects.Punch():
                    (spill if effect.on_disk else arena).punch(effect.offset, effect.size)
                case effects.Warm():
                    (spill if effect.on_disk else arena).make_ahead(effect.offset, effect.size)
                case effects.Detach():
                    arena.separate(effect.start, effect.end)
                case effects.Check():
                    self._when_done(spill.check(effect), partial(_checked, effect.copy))
                case effects.Fill(source, offset, size):
                    data = arena.view(source, size) if isinstance(source, int) else source
                    arena.await_cutting(offset, size)
                    arena.view(offset, size)[:] = data
                case effects.Catalogue():
                    spill.catalogue.add(effect.copy, effect.disk, effect.scheduler)
                case effects.Uncatalogue():
                    spill.catalogue.remove(effect.disk)
                case effects.Stranded(results, seconds):
                    text = "stopping, and waiting up to %.0f s for a worker to take %d results"
                    log.warning(text, seconds, results)
                case effects.Exit():
                    self._exit(effect)
                case effects.Redirect():
                    self._gathering.redirect(effect)
                case effects.Gather():
                    self._prepare(effect.copy)
                    self._gathering.start(effect)
                case MeasureSections():
                    self._sections.measure(effect)
                case _:
                    self._slots.perform(effect)
        for batch in batches(writes, writing=True) if writes else ():
            self._when_done(spill.write(batch), iter)
        for batch in batches(reads, writing=False) if reads else ():
            self._when_done(spill.read(batch), partial(map, events.Loaded, batch))

    def _prepare(self, copy: effects.Copy) -> None:
        """Readies a copy's space to be filled. A packed one shares pages that are in use."""
        if copy.size > MOST_PACKED and copy.offset >= 0:
            self._arena.warm(copy.offset, copy.size)

    def _when_done(self, work: Future[Any], events_of: EventsOf) -> None:
        """Reports the outcome of a thread's work, with the next step if one is sure to follow."""

        def step() -> None:
            if self.done:
                self._step()

        def wake(_: object) -> None:
            if work.cancelled():  # the worker is stopping
                return
            self.done.append((work, events_of))
            if not self._slots.pacing.is_gathering:
                with contextlib.suppress(RuntimeError):  # the worker has stopped meanwhile
                    self._loop.call_soon_threadsafe(step)

        work.add_done_callback(wake)


def _checked(copy: effects.Copy, intact: tuple[bool, bool | None]) -> list[events.Event]:
    return [events.Checked(copy, *intact)]
