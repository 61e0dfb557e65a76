"""How slow a worker is, as `speeds` finds it."""

from __future__ import annotations

from typing import NamedTuple


class Slowness(NamedTuple):
    """How many times as long things take on a worker as on most. 1 where that is not notable."""

    tasks: float
    disk: float
    link: float
    fullness: float = 1.0  # above 1 if its disk is far fuller than most; only in `Worker.spared`

    def __str__(self) -> str:
        words = "its tasks take", "using its disk takes", "copying over its link takes"
        times = self._replace(link=1.0) if self.disk > 1 else self  # a slow disk slows copies too
        kinds = zip(words, times[:3], strict=True)
        slow = (f"{what} {n:.0f} times as long" for what, n in kinds if n > 1)
        return f"{' and '.join(slow)} as elsewhere"
