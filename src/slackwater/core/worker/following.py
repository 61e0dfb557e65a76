"""Tells when a receiver in a broadcast is held up by its own link, and not by one further up."""

from __future__ import annotations

# Doubled by each silence, so that a dead link ends in a failed fetch, and by each move that a
# complaint brings, so that moving never keeps a fetch from ending.
WINDOW_SECONDS = 0.3
OPENING_WINDOWS = 2  # that a new sender has beyond one, as a busy machine is slow to take a link
ALIVE_SECONDS = 0.1  # between the signs of life of a sender that has nothing to send
SHARE = 0.7  # of the sender's pace, below which a receiver lags
LEAST_BEHIND_SECONDS = 0.1  # of a link's bytes; any less may just be on its way


class Lag:
    """Compares a receiver's progress with its sender's. A driver calls `lags` every `window`."""

    def __init__(self, size: int) -> None:
        self.window = WINDOW_SECONDS
        self._size = size
        self._ours = 0
        self._has_lagged = False
        self._opening = 0
        self._theirs: int | None = None

    def begin(self, ours: int) -> None:
        """It has a new sender."""
        self.window *= 1 + self._has_lagged
        self._ours, self._theirs, self._has_lagged = ours, None, False
        self._opening = OPENING_WINDOWS

    def heard(self, theirs: int) -> None:
        self._opening = 0
        if self._theirs is None:
            self._theirs = theirs

    def lags(self, ours: int, theirs: int | None, rate: float) -> bool:
        """`theirs` is None if the sender was silent. `rate` is what to expect of a whole copy."""
        if theirs is None and self._opening:
            self._opening -= 1
            return False
        lags = True
        if theirs is not None:
            gained = theirs - (self._theirs or 0)
            expected = rate * self.window if theirs == self._size else gained
            is_behind = theirs - ours > rate * LEAST_BEHIND_SECONDS
            lags = is_behind and ours - self._ours < SHARE * expected
        self._ours, self._theirs = ours, theirs
        self._has_lagged |= lags and theirs is not None
        if theirs is None:
            self.window *= 2
        return lags
