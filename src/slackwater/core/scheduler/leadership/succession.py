"""Which scheduler may lead, and when the leader may acknowledge a write.

etcd holds a lease, which names the leader, and a mark: the head of the latest write that may
have been acknowledged. Only the lease's holder can move the mark, and it does so before it
acknowledges. Only a scheduler whose journal has the marked write may take the lease. So nothing
acknowledged is ever lost, whatever the clocks say and however old a disk is.

etcd may itself go back to a backup. So each folder also notes the latest mark, and does not
follow a leader that lacks that write. Nor does it lead on etcd's word alone: see `election`.
"""

from __future__ import annotations

from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from slackwater.core.scheduler.leadership.ancestry import (
    ACKNOWLEDGED,
    EARLIER,
    EPOCH_BITS,
    LATEST,
    Ancestry,
    appending,
    replacing,
)
from slackwater.core.state.stored import Head, Row
from slackwater.protocol.views import Standbys

BEAT_SECONDS = 0.25  # between renewals, looks at etcd, and signs of life on a standby's link
LEASE_SECONDS = 3  # etcd's least is 2; a takeover takes this long, and up to twice with etcd's own
UNRENEWED_SECONDS = 7.0  # then a leader gives up; etcd extends leases when it elects its own
SILENT_BEATS = 12  # from a standby, before writes stop waiting for it
LOST_BEATS = 120  # and before its link is given up, so that it must catch up from the start
SLOW_BEATS = 20  # for which a write waits for a standby that is heard
STUCK_BEATS = 24  # for which a standby could store what the leader can't; clients wait for 40
NEARLY_WRITES = 50  # behind, from where a standby is waited for, or it might never catch up
GRACE_SECONDS = 2.0  # for a leader that is still heard to take its lease again
COLD_SECONDS = 0.5  # a vacancy is first left to standbys, which have no journal to read
FOUNDING_SECONDS = 2.0  # and a new cluster to a state folder that has something in it
GIVEN_UP = (1 << 63) - 1  # the epoch in the mark of a name that its cluster has left


class Step(Enum):
    WAIT = auto()
    CAMPAIGN = auto()
    FOLLOW = auto()
    BEHIND = auto()  # no one leads, and this one must not
    FOREIGN = auto()  # following would overwrite another cluster's data


@dataclass(slots=True)
class Seen:
    """What etcd holds."""

    leader: str  # its address, or ""
    mark: Head | None  # None until the cluster's first write
    revision: int = 0  # of the mark; a campaign fails if that has changed


def next_step(folder: Ancestry, has_data: bool, warm: bool, seen: Seen, vacant_for: float) -> Step:
    """For a scheduler that does not lead. It is `warm` if it has been replaying the leader."""
    if seen.mark is None:
        founds = not seen.leader and (has_data or vacant_for >= FOUNDING_SECONDS)
        return Step.CAMPAIGN if founds else Step.WAIT
    if folder.head.cluster != seen.mark.cluster and has_data:
        return Step.FOREIGN
    if seen.leader:
        return Step.FOLLOW
    if not folder.has(seen.mark):
        return Step.BEHIND
    etcd_is_old = folder.acknowledged > seen.mark  # so an old folder might lead, unless this does
    if etcd_is_old or vacant_for >= (0 if warm else COLD_SECONDS):
        return Step.CAMPAIGN
    return Step.WAIT


@dataclass(slots=True)
class _Standby:
    address: str
    brought: int = 0  # the last of this term's writes that its folder had when it joined
    stored: int = 0
    room: int = 0  # bytes
    silent_beats: int = 0
    awaited: bool = False  # by every mark
    gone: bool = False  # its link has closed
    missed_at: float = inf  # when it was found to be gone, or silent for too long

    @property
    def is_heard(self) -> bool:
        return self.awaited and not self.gone and self.missed_at == inf


class Term:
    """One scheduler's time as leader. A write is confirmed once it is on this disk, on that of
    every standby in step, and then marked in etcd, and that mark is noted on this disk."""

    def __init__(self, folder: Ancestry, chance: int, cluster: int, now: float) -> None:
        """`chance` is random. `folder` is kept up to date from now on."""
        self.folder = folder
        self._epoch, self._cluster = folder.head.epoch + 1 + chance % (1 << EPOCH_BITS), cluster
        self._standbys: dict[Hashable, _Standby] = {}
        self._stored = self._marking = self._marked = self._noted = 0
        self._stuck_beats = self._full_beats = 0
        self._renewed = now
        self._stored_by_beat = deque([0] * SLOW_BEATS, SLOW_BEATS)

    def head(self, number: int) -> Head:
        return Head(self._epoch, number, self._cluster)

    def with_head(self, number: int, rows: list[Row]) -> list[Row]:
        added = replacing(LATEST, self.head(number))
        if self.folder.head.epoch != self._epoch:
            added += appending(EARLIER, self.folder.head)
        self.folder.apply(added)
        return rows + added

    def stored(self, number: int) -> None:
        self._stored, self._stuck_beats = number, 0

    def joined(self, link: Hashable, address: str, head: Head) -> None:
        self._standbys[link] = _Standby(address, head.position if head.epoch == self._epoch else 0)

    def brought_mark(self, link: Hashable) -> bool:
        """Whether it came with every write that may have been acknowledged."""
        return self._standbys[link].brought >= max(self._marking, 1)

    def is_left_behind(self, link: Hashable) -> bool:
        """For its silence, until it is heard again."""
        return self._renewed >= self._standbys[link].missed_at

    def heard(self, link: Hashable, stored: int, room: int = 0) -> None:
        if standby := self._standbys.get(link):
            standby.room = room
            standby.stored, standby.silent_beats, standby.missed_at = stored, 0, inf
            overdue = self._stored_by_beat[0]
            standby.awaited = stored >= max(self._marking - NEARLY_WRITES, overdue, 1)

    def left(self, link: Hashable) -> None:
        if standby := self._standbys.get(link):
            standby.gone = True

    def beat(self, now: float, wants: int = 0) -> list[Hashable]:
        """Returns the links to close. Beats are counted, so the leader's stalls blame no one.

        A standby is left behind only once etcd has answered a later renewal. Until then it may be
        the leader that hears nothing, and a mark of its own would let no one succeed it.
        `wants` is the room that a standby must have for its disk to be better than this one.
        """
        self._stored_by_beat.append(self._stored)
        for link, standby in list(self._standbys.items()):
            standby.silent_beats += 1
            if standby.gone or standby.silent_beats > SILENT_BEATS:
                standby.missed_at = min(standby.missed_at, now)
            standby.awaited &= self._renewed < standby.missed_at
            if standby.gone and not standby.awaited:
                del self._standbys[link]
        ahead = any(
            each.stored > self._stored and each.is_heard for each in self._standbys.values()
        )
        self._stuck_beats = self._stuck_beats + 1 if ahead else 0
        better = wants and any(
            each.room >= wants and max(each.stored, each.brought) >= self._marking
            for each in self._standbys.values()
            if each.missed_at == inf
        )
        self._full_beats = self._full_beats + 1 if better else 0
        return [link for link, each in self._standbys.items() if each.silent_beats > LOST_BEATS]

    def next_mark(self) -> Head | None:
        """What to put in etcd now, if anything. One at a time, until it is `marked`."""
        safe = min([self._stored, *(s.stored for s in self._standbys.values() if s.awaited)])
        if self._marking > self._marked or safe <= self._marked:
            return None
        self._marking = safe
        return self.head(safe)

    def marked(self) -> list[Row]:
        """Returns the rows to store before the mark is `noted`."""
        self._marked = self._marking
        return replacing(ACKNOWLEDGED, self.head(self._marked))

    def noted(self, number: int) -> None:
        self._noted = number

    def renewed(self, asked_at: float) -> None:
        self._renewed = max(self._renewed, asked_at)

    def confirmed(self, now: float) -> int:
        """The latest write that may be acknowledged; none while a successor may have begun."""
        return self._noted if self.is_certain(now) else 0

    def is_certain(self, now: float) -> bool:
        """Whether the lease can't have run out."""
        return now < self._renewed + LEASE_SECONDS

    def is_over(self, now: float) -> bool:
        return now > self._renewed + UNRENEWED_SECONDS

    def may_resume(self, seen: Seen, now: float) -> bool:
        """Its lease has gone, perhaps early: a member of etcd that thaws revokes those that it
        takes for expired. But nobody else has acknowledged anything, and etcd has not gone back."""
        is_own = seen.mark in (self.head(self._marked), self.head(self._marking))
        return is_own and not (seen.leader or self.is_over(now))

    def is_outrun(self) -> bool:
        return max(self._stuck_beats, self._full_beats) > STUCK_BEATS

    def view(self) -> Standbys:
        view = Standbys([], [])
        for each in self._standbys.values():
            if not each.gone:
                in_step = each.is_heard and each.stored >= self._marking
                (view.in_step if in_step else view.behind).append(each.address)
        return view
