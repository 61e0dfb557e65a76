"""Chooses which unused result leaves memory next.

The least recently used goes first, unless it is likely to be needed before others. That is the
case for data that is read in order, where plain LRU evicts each part just before its use. Then
the newest that is already on disk goes, so each pass reads the same parts and writes none.
Failing that, the one that is needed last goes. Age says nothing of one whose user is still to come.
"""

from __future__ import annotations

from collections import OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field
from heapq import heapify, heappop, heappush

from slackwater.core.worker.effects import Copy
from slackwater.protocol.base import COUNTER_BITS, KEY_MASK

# A result that no task is known to want, and that has lain unused for this long, is taken to be
# abandoned. That is longer than the pause between the rounds of an iterative job.
ABANDONED_SECONDS = 30.0
REMEMBERED = 1_024  # sessions that keep nothing here
EARLY_GROUPS, EARLY_RESULTS = 16, 2_048  # the latest of those made with no known user, in each


def _distance(copy: Copy) -> int:
    """Keys run in rising order. A result with no known use is farther than any with one."""
    return copy.next_use or KEY_MASK + copy.key


def _needs_writing(copy: Copy) -> bool:
    """Whether it can't be let go without a write, and is not in constant use."""
    return copy.disk < 0 and not (copy.hot or copy.elsewhere)


@dataclass(slots=True)
class _Share:
    """One session's unused results, least recently used first."""

    copies: OrderedDict[int, Copy] = field(default_factory=OrderedDict)
    written: OrderedDict[int, Copy] = field(default_factory=OrderedDict)  # on disk too; not hot
    others: OrderedDict[int, Copy] = field(default_factory=OrderedDict)  # that may need no write
    unwritten: list[tuple[int, int]] = field(default_factory=list)  # a heap; entries go stale
    size: int = 0
    horizon: float = float("-inf")  # the latest last use of a result that was read back since
    gap: float = 0.0  # between two uses of such results

    def add(self, copy: Copy) -> None:
        self.copies[copy.key] = copy
        self.size += copy.size
        if _needs_writing(copy):
            heappush(self.unwritten, (-_distance(copy), copy.key))
            if len(self.unwritten) > 2 * len(self.copies):
                self.unwritten = [each for each in {*self.unwritten} if each[1] in self.copies]
                heapify(self.unwritten)
        elif copy.disk >= 0 and not copy.hot:
            self.written[copy.key] = copy
            return
        if copy.elsewhere or copy.was_kept or copy.disk >= 0:
            self.others[copy.key] = copy

    def farthest_unwritten(self) -> Copy | None:
        while self.unwritten:
            nearness, key = self.unwritten[0]
            copy = self.copies.get(key)
            if copy is not None and _needs_writing(copy) and nearness == -_distance(copy):
                return copy
            heappop(self.unwritten)
        return None

    def seems_abandoned(self, copy: Copy, now: float) -> bool:
        return not copy.next_use and now - copy.touched > max(ABANDONED_SECONDS, 2 * self.gap)


class Eviction:
    """Orders unused results. Takes from the user who keeps the most here for their weight, and
    from that user's session that keeps the most."""

    def __init__(self) -> None:
        self._shares: dict[int, _Share] = {}
        # Each session's user, their weight, and the key of its latest task here.
        self._owners: dict[int, tuple[int, float, int]] = {}
        self._early: dict[int, deque[int]] = {}  # keys, by group
        self._now = 0.0

    def likely_spares(self) -> Iterator[Copy]:
        """All that may be able to go without a write. Those that need no one's leave come first."""
        for share in self._shares.values():
            yield from share.written.values()
        for share in self._shares.values():
            yield from share.others.values()

    def owned(self, key: int, user: int, weight: float) -> None:
        """Says whose a key's session is. Until then, a session counts as a user of its own."""
        owners, session = self._owners, key >> COUNTER_BITS
        if session not in owners and len(owners) > len(self._shares) + REMEMBERED:
            self._owners = {each: owners[each] for each in self._shares if each in owners}
        self._owners[session] = user, weight, key

    def forget_owners(self) -> None:
        self._owners.clear()

    def add(self, copy: Copy) -> None:
        if (share := self._shares.get(owner := copy.key >> COUNTER_BITS)) is None:
            share = self._shares[owner] = _Share()
        if copy.key not in share.copies:
            share.add(copy)
            self._now = max(self._now, copy.touched)

    def made_early(self, group: int, key: int) -> None:
        """Notes a result that no task is known to want, perhaps as its graph is still arriving."""
        keys = self._early[group] = self._early.pop(group, deque(maxlen=EARLY_RESULTS))
        keys.append(key)
        if len(self._early) > EARLY_GROUPS:
            del self._early[next(iter(self._early))]

    def foresee(self, group: int, sibling: Copy, copies: dict[int, Copy]) -> None:
        """Takes a group's early results to wait as long for their users as a later one does.

        They would otherwise all go to disk before any other, though they are needed first.
        """
        for key in self._early.pop(group, ()):
            if (copy := copies.get(key)) is not None and not copy.next_use:
                copy.next_use = key + max(sibling.next_use - sibling.key, 1)
                if (share := self._shares.get(key >> COUNTER_BITS)) and key in share.copies:
                    heappush(share.unwritten, (-_distance(copy), key))

    def discard(self, copy: Copy) -> None:
        """A copy is wanted again, or has been deleted."""
        key = copy.key
        if (share := self._shares.get(owner := key >> COUNTER_BITS)) is None:
            return
        if share.copies.get(key) is copy:
            del share.copies[key]
            share.written.pop(key, None)
            share.others.pop(key, None)
            share.size -= copy.size
            if not share.copies:
                del self._shares[owner]
        elif copy.offset < 0 and copy.disk >= 0 and copy.number:
            self._is_missed(share, copy)

    def _is_missed(self, share: _Share, copy: Copy) -> None:
        """It must be read back, so whatever has lain unused for longer had less right to stay."""
        if copy.touched and not copy.hot:
            share.horizon = max(share.horizon, copy.touched)
            share.gap = max(0.9 * share.gap, self._now - copy.touched)

    def kept_with(self, copy: Copy) -> int:
        """The bytes of its session's unused results, of which it is one."""
        return self._shares[copy.key >> COUNTER_BITS].size

    def worth_writing(self) -> Copy | None:
        share = self._largest_share()
        return share.farthest_unwritten() if share else None

    def choose(self, now: float) -> Copy | None:
        if (share := self._largest_share()) is None:
            return None
        copies = share.copies
        victim = next(iter(copies.values()))
        is_stale = victim.touched < share.horizon  # others have been used twice since
        if victim.hot or (is_stale and not self._is_awaited(victim)):
            return victim
        if written := share.written.values():
            newest = next(reversed(written))
            return next(iter(written)) if newest.is_new else newest  # its user may be on its way
        if share.seems_abandoned(victim, now):
            return victim
        others = next(reversed(copies.values())), share.farthest_unwritten()
        return max([victim, *(each for each in others if each and not each.hot)], key=_distance)

    def _is_awaited(self, copy: Copy) -> bool:
        owner = self._owners.get(copy.key >> COUNTER_BITS)
        return owner is not None and copy.next_use > owner[2]

    def _largest_share(self) -> _Share | None:
        if len(self._shares) < 2:
            return next(iter(self._shares.values()), None)
        kept: dict[int, float] = {}
        largest: dict[int, _Share] = {}
        for session, share in self._shares.items():
            user, weight, _ = self._owners.get(session) or (~session, 1.0, 0)
            kept[user] = kept.get(user, 0.0) + share.size / weight
            if share.size > largest.setdefault(user, share).size:
                largest[user] = share
        return largest[max(kept, key=kept.__getitem__)]
