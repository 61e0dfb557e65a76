"""Lets a cancelled task unwind, so that its `finally` and `with` blocks run."""

from __future__ import annotations

import os
import signal
from types import FrameType

from slackwater import program
from slackwater.protocol.slots import INTERRUPT_SIGNAL

_OURS = os.path.dirname(__file__)


class TaskCancelled(BaseException):
    """Not a KeyboardInterrupt, which some libraries answer by returning what they have so far."""


class Stopper:
    """Raises TaskCancelled at most once a task, and only in the user's own code.

    The worker repeats its signal, so one that comes at a bad moment is simply ignored.
    """

    def __init__(self) -> None:
        self.stopped = False
        signal.signal(INTERRUPT_SIGNAL, self._interrupt)

    def _interrupt(self, number: int, frame: FrameType | None) -> None:
        while frame and not self.stopped and not frame.f_code.co_filename.startswith(_OURS):
            if frame.f_code is program.Step.run.__code__:
                self.stopped = True
                raise TaskCancelled
            frame = frame.f_back
