"""Changes to what goes by name: datasets, files, users' tokens, variables, events and queues.

A state folder can't tell by itself that it is an old copy. So every such change gets a stamp,
which workers remember, and a name whose stamp the folder lacks stops giving its old value.
"""

from __future__ import annotations

from functools import partial
from itertools import islice

from msgspec.structs import replace

from slackwater.core.scheduler.durable import Durable
from slackwater.core.state.cluster import Cluster
from slackwater.core.state.records import Session, Worker
from slackwater.core.state.stored import Shelf, StoredDataset, StoredFile, StoredFolder, StoredUser
from slackwater.core.state.users import User, number_of
from slackwater.protocol.clients import FORMAT_1_FILES, Publish, UploadFile
from slackwater.protocol.stamps import REMEMBERED_NAMES, Stamps

REMEMBERED_INSTANCES = 64
WITNESS_SECONDS = 0.5  # after a start, in which any live worker has called
# Variables, events and queues share this many stamps, so that they can't crowd out the others.
ITEM_STAMPS = REMEMBERED_NAMES // 2
# They change often, so a few workers hear of each change, and the others at intervals.
FIRST_WITNESSES = 4
RETELL_SECONDS = 2.0
OLD_FOLDER = "the scheduler was started from an older copy of its state folder"
_OUTDATED_MODULE = f"raise ImportError(__name__ + ' must be uploaded again: {OLD_FOLDER}')".encode()


class Names:
    def __init__(self, cluster: Cluster, durable: Durable) -> None:
        self.last_write = 0  # the number of the write that has the latest change
        self._cluster = cluster
        self._durable = durable
        self._on_disk = Stamps()  # workers must hear of nothing that a crash could undo
        self._instance = 0
        self._last_inherited = 0  # the row of the last item that an earlier scheduler wrote
        self._untold, self._told_at = Stamps(), cluster.now

    @property
    def awaits_witnesses(self) -> bool:
        """Whether a worker may be about to show that the state folder is an old one."""
        cluster = self._cluster
        just_started = cluster.now - cluster.started <= WITNESS_SECONDS
        return cluster.recovering or (just_started and not cluster.workers)

    @property
    def doubts_items(self) -> bool:
        return bool(self._last_inherited) and self.awaits_witnesses

    def lead(self, instance: int) -> None:
        folder = self._durable.folder
        self._instance, self._on_disk = instance, folder.stamps
        self._last_inherited = max(self._durable.shared.items, default=0)
        instances = [*folder.instances[-REMEMBERED_INSTANCES:], instance]
        self._durable.commit(Shelf.FOLDER, 0, StoredFolder(instances, folder.stamps))

    def publish(self, session: Session, change: Publish) -> None:
        if former := self._durable.datasets.get(change.name):
            self._durable.commit(Shelf.DATASET, former[0], None)
        dataset = StoredDataset(0, change.name, change.keys, change.description, user=session.user)
        self._durable.commit(Shelf.DATASET, self._stamp(Shelf.DATASET, change.name), dataset)

    def unpublish(self, name: str) -> None:
        if name in self._durable.datasets:
            self._stamp(Shelf.DATASET, name)
            self._durable.commit(Shelf.DATASET, self._durable.datasets[name][0], None)

    def upload(self, session: Session, change: UploadFile) -> None:
        file = StoredFile(0, change.name, change.content, session.number, session.user)
        self._durable.commit(Shelf.FILE, self._stamp(Shelf.FILE, change.name), file)

    def set_user(self, user: User, stored: StoredUser) -> None:
        if stored.ticket != user.ticket:
            self._stamp(Shelf.USER, user.name)
        self._durable.commit(Shelf.USER, user.number, stored)

    def items_changed(self, name: str) -> None:
        self._stamp(Shelf.ITEM, name, FIRST_WITNESSES)

    def cycle(self) -> None:
        if self._untold.latest and self._cluster.now - self._told_at >= RETELL_SECONDS:
            untold, self._untold, self._told_at = self._untold, Stamps(), self._cluster.now
            self._announce(untold, self._on_disk, None)

    def strangers(self, met: list[int]) -> list[int]:
        """Those of these schedulers whose work this state folder may lack."""
        return [each for each in met if each not in self._durable.folder.instances]

    def introduce(self, worker: Worker) -> None:
        files = self._durable.files
        for version in sorted(files.versions):
            self._cluster.tell(worker, files.message(version))
        if self._on_disk.latest:
            self._cluster.tell(worker, self._on_disk)

    def compare(self, remembered: Stamps) -> None:
        """Withdraws whatever a worker knows to have changed since this folder last did."""
        durable, known = self._durable, self._durable.folder.stamps
        if remembered == known:
            return
        news = {
            name: stamp
            for name, stamp in remembered.latest.items()
            if stamp > known.latest.get(name, known.forgotten)
        }
        if not news:
            return
        too_old_to_tell = remembered.forgotten > self._latest_stamp()

        def has_changed(shelf: Shelf, name: str) -> bool:
            return too_old_to_tell or _digest(shelf, name) in news

        self._note(Stamps(news, remembered.forgotten), [self._instance])
        outdated = [name for name in durable.datasets if has_changed(Shelf.DATASET, name)]
        for row, dataset in [durable.datasets[name] for name in outdated]:
            durable.commit(Shelf.DATASET, row, replace(dataset, outdated=True))
        for row, item in list(durable.shared.items.items()):
            if row <= self._last_inherited and has_changed(Shelf.ITEM, item.name):
                durable.commit(Shelf.ITEM, row, replace(item, outdated=True))
        owners = {(file.name, file.user) for file in durable.files.versions.values()}
        for name, owner in sorted(owners):
            if has_changed(Shelf.FILE, name):
                content = _OUTDATED_MODULE if name.endswith(".py") else b""
                durable.commit(
                    Shelf.FILE, self._next_stamp(), StoredFile(0, name, content, 0, owner)
                )
        for user in list(durable.tickets.values()):
            if has_changed(Shelf.USER, user.name):
                revoked = StoredUser(user.name, 0, user.weight, user.state_quota, user.kept_quota)
                durable.commit(Shelf.USER, user.number, revoked)
        text = (
            f"the state folder lacks the latest changes to {len(news)} names that workers remember"
        )
        self._cluster.note("old-folder", None, None, text)

    def _latest_stamp(self) -> int:
        return max(self._durable.folder.stamps.latest.values(), default=0)

    def _next_stamp(self) -> int:
        """The time in microseconds, so that no old folder hands out a stamp for a second time."""
        used = max(self._latest_stamp(), self._durable.files.newest, FORMAT_1_FILES)
        return max(int(self._cluster.now * 1e6), used + 1)

    def _stamp(self, shelf: Shelf, name: str, witnesses: int | None = None) -> int:
        stamp = self._next_stamp()
        self._note(Stamps({_digest(shelf, name): stamp}), self._durable.folder.instances, witnesses)
        return stamp

    def _note(self, news: Stamps, instances: list[int], witnesses: int | None = None) -> None:
        known = self._durable.folder.stamps
        stamps = Stamps(dict(known.latest), known.forgotten)
        stamps.merge(news)
        self._durable.commit(Shelf.FOLDER, 0, StoredFolder(instances, stamps))
        self.last_write = self._cluster.history.taken + 1
        self._cluster.history.after_disk(partial(self._announce, news, stamps, witnesses))

    def _announce(self, news: Stamps, stamps: Stamps, witnesses: int | None) -> None:
        self._on_disk = stamps
        if witnesses is not None and len(self._cluster.workers) > witnesses:
            self._untold.merge(news)
        for worker in islice(self._cluster.workers.values(), witnesses):
            self._cluster.tell(worker, news)


def _digest(shelf: Shelf, name: str) -> int:
    digest = number_of(f"{shelf.value} {name}")
    return digest % ITEM_STAMPS if shelf is Shelf.ITEM else digest
