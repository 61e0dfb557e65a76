"""When published names last changed. Workers remember this, so an old state folder is noticed."""

from __future__ import annotations

from heapq import nsmallest

from slackwater.protocol.base import Message

REMEMBERED_NAMES = 256  # 5 KiB in each worker's greeting
# Variables, events and queues have a table of their own, so that they can't crowd out the rest.
REMEMBERED_ITEMS = 128
SHARED_STAMPS = 128  # of the names; an item that leaves its table shares one of these, for good
REMEMBERED_STARTS = 64
REMEMBERED_CANCELLATIONS = 64
OTHER_FOLDERS = 4


def latest_cancellations(ours: dict[int, int], theirs: dict[int, int]) -> dict[int, int]:
    both = sorted([*ours.items(), *theirs.items()], key=lambda each: each[1])
    return dict(list(dict(both).items())[-REMEMBERED_CANCELLATIONS:])


class Stamps(Message):
    """Stamps rise with each change, across restarts too. Merging in any order gives the same."""

    latest: dict[int, int] = {}  # by the digest of a name
    forgotten: int = 0  # the highest stamp that has been left out for room
    items: dict[int, int] = {}  # as `latest`
    # The folder's first scheduler and its latest ones, in order: each instance, and the newest
    # stamp that it found there. A message without these only adds to the last one.
    starts: list[tuple[int, int]] = []
    others: list[Stamps] = []  # on a worker: what it heard from folders that had more than this one
    # The version that each name has now, so that forgetting a change casts no doubt on the rest.
    # A folder knows its own, so only workers keep these.
    current: dict[int, int] = {}
    cancelled: dict[int, int] = {}  # as `latest`, of jobs. Workers note these in spill folders too

    @property
    def newest(self) -> int:
        return max([0, *self.latest.values(), *self.items.values()])

    def copy(self) -> Stamps:
        tables = dict(self.latest), self.forgotten, dict(self.items)
        return Stamps(*tables, list(self.starts), [], dict(self.current), self.cancelled)

    def started(self, instance: int) -> None:
        self.starts.append((instance, self.newest))
        del self.starts[1:-REMEMBERED_STARTS]

    def merge(self, other: Stamps) -> None:
        if other.starts:
            kept = [each for each in (self.copy(), *self.others) if not each._goes_on_in(other)]
            self.latest, self.forgotten, self.items, self.current = {}, 0, {}, {}
            self.cancelled = {}
            self.starts, self.others = list(other.starts), kept[:OTHER_FOLDERS]
        for name in other.latest:
            self.current.pop(name, None)
        self.current.update(other.current)
        if other.cancelled:
            self.cancelled = latest_cancellations(self.cancelled, other.cancelled)
        latest, items = self.latest, self.items
        for ours, theirs in ((latest, other.latest), (items, other.items)):
            for name, stamp in theirs.items():
                ours[name] = max(stamp, ours.get(name, 0))
        for name in nsmallest(len(items) - REMEMBERED_ITEMS, items, key=items.__getitem__):
            shared = name % SHARED_STAMPS
            latest[shared] = max(items.pop(name), latest.get(shared, 0))
        self.forgotten = max(self.forgotten, other.forgotten)
        names = [name for name in latest if name >= SHARED_STAMPS]
        for name in nsmallest(len(latest) - REMEMBERED_NAMES, names, key=latest.__getitem__):
            self.forgotten = max(self.forgotten, latest.pop(name))

    def ahead_of(self, folder: Stamps) -> Stamps:
        """The changes that a folder lacks because it is an old copy of the one that had these.

        There are none if the two are unrelated, or if it is this one that began as the old copy.
        """
        ours, theirs = self.ends(), folder.ends()
        shared = [instance for instance in ours if instance in theirs]
        if not shared or ours[shared[-1]] < theirs[shared[-1]]:
            return Stamps()
        return self.since(folder, theirs[shared[-1]])

    def since(self, folder: Stamps, stamp: int) -> Stamps:
        """The changes after that stamp, of which the folder has no record."""

        def known(name: int) -> int:
            forgotten = folder.forgotten if name >= SHARED_STAMPS else 0
            return max(stamp, folder.latest.get(name, forgotten))

        latest = {name: at for name, at in self.latest.items() if at > known(name)}
        items = {
            name: at
            for name, at in self.items.items()
            if at > max(known(name % SHARED_STAMPS), folder.items.get(name, 0))
        }
        return Stamps(latest, self.forgotten, items)

    def _goes_on_in(self, folder: Stamps) -> bool:
        """An old copy notes the stamps that it lacks, so having them all is not enough."""
        return not self.newest or (
            not self.since(folder, 0).newest
            and (not self.starts or folder.ends().get(self.starts[-1][0], 0) >= self.newest)
        )

    def ends(self) -> dict[int, int]:
        """For each scheduler, the newest stamp that the next one found."""
        ends = [*(found for _, found in self.starts[1:]), self.newest]
        return {instance: end for (instance, _), end in zip(self.starts, ends, strict=False)}
