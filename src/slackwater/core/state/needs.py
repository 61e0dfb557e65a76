"""What a group's tasks have needed of memory. See journal/uneven-tasks.md."""

from __future__ import annotations

from bisect import bisect_right
from dataclasses import dataclass

RECENT = 32  # tasks whose needs are remembered
FEW = 8  # fewer than one task in this many are not planned for
ALIKE = 1.5  # needs within this factor count as one
LONG_SECONDS = 3.0  # a task that waited so long for another's memory might be started again


@dataclass(slots=True)
class Needs:
    """A task starts if the `usual` need fits, and one that needs more waits while it runs.

    That is cheap beside short tasks, so it is what the lighter ones need. Beside long tasks it can
    end in a second start, so it also covers all but a few of those.
    """

    most: int = 0  # a decaying maximum
    longest: int = 0  # seconds, for which one that needed half of that has run
    whole: int = 0  # what one needed, with its inputs, that was too much for its worker
    _recent: tuple[int, ...] = ()
    _of_long: tuple[int, ...] = ()  # the same, but 0 for a short task
    _usual: int | None = 0  # None until it is next asked for: many tasks end in one turn

    @property
    def usual(self) -> int:
        if self._usual is None:
            needs, few = sorted(self._recent), len(self._recent) // FEW
            planned = max(needs[few], sorted(self._of_long)[-1 - few])
            self._usual = needs[bisect_right(needs, ALIKE * planned) - 1]
        return self._usual

    def outgrew(self, scratch: int, whole: int) -> None:
        self.whole = whole
        if scratch:
            self.learn(scratch, 0.0)

    def learn(self, need: int, seconds: float) -> None:
        self._recent = need, *self._recent[: RECENT - 1]
        self._of_long = need if seconds > LONG_SECONDS else 0, *self._of_long[: RECENT - 1]
        self.most = max(need, self.most * 255 // 256)
        if 2 * need >= self.most:
            self.longest = max(self.longest, int(seconds))
        self._usual = None
