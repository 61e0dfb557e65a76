"""Keeps the orders for a task process that can't be started yet, as for a lack of descriptors."""

from __future__ import annotations

import logging
from collections.abc import Callable

from slackwater.core.worker.effects import Cull, End, Start, Tell

log = logging.getLogger(__name__)

ToProcess = Start | Tell | End | Cull


class Backlog:
    """Its parent's later orders wait too, since it must be a fork of the parent as that is now."""

    def __init__(self, carry_out: Callable[[ToProcess], None]) -> None:
        self.effects: list[ToProcess] = []
        self._carry_out = carry_out
        self._waiting: set[int] = set()
        self._last_error = ""

    def perform(self, effect: ToProcess) -> None:
        concerned = {effect.slot}
        if isinstance(effect, Start) and effect.parent is not None:
            concerned.add(effect.parent)
        if concerned & self._waiting or not self._try(effect):
            self._waiting |= concerned
            self.effects.append(effect)

    def try_again(self) -> None:
        effects, self.effects, self._waiting = self.effects, [], set()
        for effect in effects:
            self.perform(effect)
        if not self.effects:
            self._last_error = ""

    def _try(self, effect: ToProcess) -> bool:
        try:
            self._carry_out(effect)
        except OSError as error:
            if not isinstance(effect, Start):
                raise
            if str(error) != self._last_error:
                log.warning("can't start a task process, and will try again: %s", error)
            self._last_error = str(error)
            return False
        return True
