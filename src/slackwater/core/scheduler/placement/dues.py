"""Says how many slots each party is due, and which is furthest below that.

The users of one party share windows, as among them it is fair to count tasks. Parties share slots.
journal/fair-slots.md has the figures.
"""

from __future__ import annotations

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping
from math import inf
from typing import NamedTuple

from slackwater.core.scheduler.placement.pool import Pool
from slackwater.core.scheduler.placement.shares import Party, UserShare
from slackwater.core.scheduler.placement.tuning import (
    MOST_LEAD_SECONDS,
    MOST_OWED_SECONDS,
    OVERDUE_SECONDS,
)

ROUNDING = 1e-9

# Claims, the strongest first. Past half of its due, a party takes no slot that another is due.
# One that is tied to some workers does, since the other can have its due elsewhere. A party that
# has just its least must have a slot elsewhere first, and is MOVING until then.
BELOW_LEAST, TIED, MOVING, BELOW_HALF, KEEPING, BELOW_DUE, BY_TURNS, BEYOND_DUE = range(8)

Rank = tuple[int, float, float]


class Want(NamedTuple):
    weight: float
    least: float
    most: float


def level_of(wants: Iterable[Want], slots: float) -> float:
    """The slots for each unit of weight that use up all, with everyone held to their bounds."""
    steps, taken = [], 0.0
    for weight, least, most in wants:
        steps += [(least / weight, weight), (most / weight, -weight)]
        taken += least
    level = rising = 0.0
    for step, change in sorted(steps):
        if taken + rising * (step - level) > slots + ROUNDING:
            return level + (slots - taken) / rising if taken < slots else level
        taken += rising * (step - level)
        level, rising = step, rising + change
    return inf


class Dues:
    def __init__(self, pool: Pool) -> None:
        self._pool = pool
        self.level = inf
        self.held = 0  # by all parties
        self.keepers: list[Party] = []  # whose least number of slots is being kept for them
        self.price = 0.0  # seconds of a slot that it costs a worker to change parties

    def rations(self, wants: Mapping[UserShare, Want]) -> dict[UserShare, float]:
        """The slots that users can fill with their shares of the resources that are too few."""
        rivals = defaultdict[str, dict[UserShare, Want]](dict)
        for user, want in wants.items():
            for name, amount in user.needs.items():
                if amount > 0:
                    rivals[name][user] = Want(*(amount * each for each in want))
        rations: dict[UserShare, float] = {}
        for name, theirs in rivals.items():
            offered = sum(each.resources.get(name, 0.0) for each in self._pool.workers)
            level = level_of(theirs.values(), offered)
            for user in theirs:
                ration = max(level * user.weight, wants[user].least)
                rations[user] = min(ration, rations.get(user, inf))
        return rations

    def usable(self, wants: Mapping[Party, Want]) -> float:
        """The slots to share out, which are all but those that stand idle for a least."""
        idle = sum(it.least - (wants[it].least if it in wants else 0) for it in self.keepers)
        taken, slots = sum(each.least for each in wants.values()), self._pool.slots
        return max(slots - idle, min(taken + 1, slots))

    def due(self, party: Party) -> float:
        return min(max(self.level * party.weight, party.least), party.most, party.ration)

    def is_overdue(self, party: Party) -> bool:
        """It has long had no slot. So the dues can't all be met, or not where its tasks can run."""
        return party.held <= 0 and party.owed > OVERDUE_SECONDS + self.price

    def rank(self, party: Party, held: int, is_seated: bool) -> Rank:
        """The claim to one more slot than `held`. The lowest wins.

        Whole slots go by what each holds now, so no debt ever costs more than one. A fraction of a
        slot is had by turns, and comes to a party once it is owed about a task's time. A turn that
        is overdue counts as a whole slot.
        """
        kept = party.moving_to
        if kept and held + 1 == party.least and len(kept.assigned) < kept.slots:
            return MOVING, 0.0, -party.owed
        if (held := max(held, 0)) < party.least:
            return BELOW_LEAST, held / party.least, -party.owed
        if party.is_in_the_way and held == party.least:
            return MOVING, 0.0, -party.owed
        due = self.due(party)
        if held + 1 <= due + ROUNDING:
            kind = BELOW_HALF if 2 * held < due else KEEPING if is_seated else BELOW_DUE
            return TIED if party.is_tied else kind, held / party.weight, -party.owed
        if held + ROUNDING < due:
            lead = 0.0 if is_seated else min(party.seconds, MOST_LEAD_SECONDS) + self.price
            if not held and self.is_overdue(party):
                return TIED if party.is_tied else BELOW_HALF, 0.0, -party.owed
            return BY_TURNS, (lead - party.owed) / (due - held), 0.0
        return BEYOND_DUE, (held + 0.5) / party.weight, -party.owed

    def room(self, party: Party) -> float:
        """How many more slots it may take, even if they are idle."""
        room = party.most - party.held
        if others := [each for each in self.keepers if each is not party]:
            rest = max(self._pool.slots - sum(each.least for each in others), 1)
            rest -= self.held - sum(each.held for each in others)
            room = min(room, max(rest, party.least - party.held))
        return room

    def charge(self, parties: Collection[Party], unserved: set[Party], elapsed: float) -> None:
        """Those that could use more than their due vie for slots, and others that are `unserved`
        for something else, such as one worker. Each kind's accounts add up to nothing."""
        short = {it: due for it in parties if (due := self.due(it)) < it.wanted or not self.level}
        rest = {each: each.weight for each in parties if each in unserved and each not in short}
        for parts in short, rest:
            each_part = sum(each.held for each in parts) / (sum(parts.values()) or 1.0)
            for party, part in parts.items():
                owed = party.owed + (part * each_part - party.held) * elapsed
                party.owed = min(max(owed, -MOST_OWED_SECONDS), MOST_OWED_SECONDS)
