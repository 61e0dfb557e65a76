"""What a worker tells each scheduler that it meets, and what it remembers of earlier ones."""

from __future__ import annotations

from collections.abc import Iterator
from itertools import islice

from slackwater.config.settings import WorkerSettings
from slackwater.core.worker.effects import Copy, Punch, Uncatalogue
from slackwater.core.worker.events import Connected, Found
from slackwater.core.worker.extents import MOST_PACKED, whole_pages
from slackwater.core.worker.files import Files
from slackwater.core.worker.holdings import COPY_BOOKKEEPING
from slackwater.core.worker.ledger import Ledger
from slackwater.core.worker.processes.tree import FRESH_PROCESS
from slackwater.core.worker.recorders import Recorders
from slackwater.core.worker.store import Store
from slackwater.core.worker.tasks import Tasks
from slackwater.protocol import workers as link
from slackwater.protocol.base import superseded
from slackwater.protocol.coordination import HeldLocks
from slackwater.protocol.stamps import Stamps

INVENTORY_PAGE = 8_192  # copies; a page is 300 KiB, and only one is held at a time
MOST_RECORDERS = 16
BEQUEST_PAGE = 256


def most_listed(ledger: Ledger) -> int:
    """Of the copies that it finds on disk, if its cap is smaller than it was."""
    return ledger.usable // 2 // COPY_BOOKKEEPING


def most_held(ledger: Ledger, settings: WorkerSettings) -> int:
    """With more copies than this beside one task process, it would be paused."""
    return int(ledger.usable * settings.pause_at - FRESH_PROCESS) // COPY_BOOKKEEPING


class Enrolment:
    """Offers everything that the worker holds on each new link, what it found on disk included."""

    def __init__(self, settings: WorkerSettings, store: Store, tasks: Tasks, files: Files) -> None:
        self.stamps, self.held_locks = Stamps(), HeldLocks()
        self.noted = Recorders()
        self._handed_over: set[Copy] = set()  # on this link
        self._settings = settings
        self._store = store
        self._tasks = tasks
        self._files = files
        self._schedulers: list[int] = []  # the instances that it has worked for, in order
        self._recorders: list[int] = []  # those that recorded what it holds, the latest last

    def restore(self, found: Found) -> list[Copy]:
        """Takes what an earlier worker left in the spill file, newest first. Returns those taken.

        The catalogue may be behind the file, so copies can overlap, and a key can come twice. Those
        that a smaller cap has no room to list stay in the file, for a later start.
        """
        store, end, self.noted = self._store, 0, found.recorders
        self._tasks.reports.inherit(found.reports)
        for copy in found.copies:
            copy.recorded_by = self.noted.heirs.get(copy.recorded_by, copy.recorded_by)
        newest = {copy.key: copy for copy in reversed(found.copies)}
        taken: list[Copy] = []
        for copy in sorted(found.copies, key=lambda each: each.disk):
            first = newest[copy.key]
            is_rival = first.checksum != copy.checksum and first.recorded_by != copy.recorded_by
            if copy.disk < end or not (first is copy or is_rival):
                store.effects.append(Uncatalogue(copy.disk))
                continue
            end = copy.disk + (whole_pages(copy.size) if copy.size > MOST_PACKED else copy.size)
            if (rival := store.copies.get(copy.key)) is not None:  # of another state folder
                store.displace(rival)
            store.insert(copy)
            store.number(copy)
            taken.append(copy)
        kept = [(copy.disk, copy.size) for copy in taken]
        for start, stop in sorted(found.unlisted):
            if (start := max(start, end)) >= stop:
                continue
            if in_shared_page := whole_pages(start) - start:
                kept.append((start, in_shared_page))
            if (end := whole_pages(stop)) > (start := whole_pages(start)):
                kept.append((start, end - start))
        store.disk.restore(kept)
        if (rest := found.file_size - whole_pages(end)) > 0:
            store.effects.append(Punch(whole_pages(end), rest, on_disk=True))
        self._recorders = sorted({copy.recorded_by for copy in taken} - {0})[-MOST_RECORDERS:]
        return taken

    def greeting(
        self, link_up: Connected, health: link.Health, jury: int
    ) -> Iterator[link.Inventory | link.Register]:
        running, reports = self._tasks.assigned, self._tasks.reports
        self._tasks.printing.connected(link_up.process)
        self._store.outbox += (erred := reports.erred)
        reports.connected()
        inventory, settings = self._store.inventory(), self._settings
        page = list(islice(inventory, INVENTORY_PAGE))
        while following := list(islice(inventory, INVENTORY_PAGE)):
            yield link.Inventory(page)
            page = following
        yield link.Register(
            settings.name or link_up.address,
            link_up.address,
            link_up.process,
            settings.slots,
            settings.memory_limit,
            link_up.versions,
            superseded(self._schedulers),
            page,
            list(running),
            health,
            [(e.key, e.checksum, e.basis, e.meaning) for e in reversed(reports.finished)],
            self.stamps,
            self._recorders,
            settings.resource_amounts,
            [key for key, task in running.items() if task.has_seceded],
            set_aside=[(copy.key, copy.checksum) for copy in self._store.aside],
            held_locks=self.held_locks,
            plugins=self._files.remembered(),
            heard=self.noted.stamps,
            drew=[(each.key, each.drew) for each in reports.finished if each.drew],
            reports=[
                e
                for e in reports.finished
                if e.had_effect
                or e.left_files
                or e.wrote
                or e.data
                or e.progress
                or e.is_unique
                or e.uncovered
            ],
            runs=[task.run.number for task in running.values()],
            begun=list(self._tasks.endings.begun),
            jury=jury,
            erred=[(each.key, each.run) for each in erred],
            scripts_ended=reports.scripts_ended,
            cancelled=self.noted.cancelled,
            zone=settings.zone.strip(),
        )

    def welcomed(self, welcome: link.WorkerWelcome) -> None:
        """From here on, freeing a copy that a stranger recorded only makes it unclaimed."""
        store, strangers = self._store, welcome.strangers
        self._handed_over.clear()
        self._files.keep_plugins(welcome.plugins)
        if welcome.instance not in self._schedulers:
            self._schedulers.append(welcome.instance)
            store.eviction.forget_owners()  # it numbers its users afresh
        if strangers or self._recorders != [store.scheduler]:
            for copy in store.copies.values():
                recorder = copy.recorded_by or store.scheduler
                copy.recorded_by = recorder if recorder in strangers else 0
        store.scheduler = welcome.instance
        known = [each for each in self._recorders if each not in strangers]
        self.noted = self.noted.succeeded(known, welcome.instance)
        earlier = [each for each in self._recorders if each in strangers]
        self._recorders = [*earlier[: MOST_RECORDERS - 1], welcome.instance]

    def heard(self, stamps: Stamps) -> None:
        self.stamps.merge(stamps)
        self.noted = self.noted.heard(self._store.scheduler, stamps.newest)
        if stamps.cancelled:
            self.noted = self.noted.with_cancelled(stamps.cancelled)

    def bequeath(self) -> None:
        """Those that are listed go to the back, as they may be unable to move."""
        store = self._store
        left = (each for each in store.unclaimed if each not in self._handed_over)
        listed = list(islice(left, BEQUEST_PAGE))
        page = link.Bequest([], bool(listed))
        for copy in listed:
            store.unclaimed.discard(copy)
            store.unclaimed.add(copy)
            if not copy.stays:
                facts = copy.true_key, copy.size, copy.checksum
                origin = copy.recorded_by, self.noted.stamps.get(copy.recorded_by, 0)
                page.copies.append(link.Acquire(*facts, False, True, *origin))
        store.outbox.append(page)

    def expect(self, recorder: int, stamp: int) -> None:
        """Another worker's unclaimed copy is coming."""
        if stamp > self.noted.stamps.get(recorder, 0):
            self.noted = self.noted.heard(recorder, stamp)
        if recorder not in self._recorders:
            self._recorders.insert(0, recorder)

    def handed_over(self, news: link.Inherited) -> None:
        """It is kept here too, since its heir may belong to another cluster."""
        if (copy := self._store.find(news.key, news.checksum)) is not None:
            self._handed_over.add(copy)

    def delete_unclaimed(self) -> None:
        """An operator vouches for the state folder, so what it frees later is deleted too."""
        store = self._store
        for copy in store.copies.values():
            copy.recorded_by = 0
        for copy in list(store.unclaimed):
            store.unclaimed.discard(copy)
            store.rest(copy)
        self._recorders = [store.scheduler]
