"""How tasks are stopped: only by the worker, and so that their `finally` and `with` blocks run."""

from __future__ import annotations

import os
import signal
from types import FrameType

from slackwater import program
from slackwater.protocol.slots import INTERRUPT_SIGNAL

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)
# An exception in these could leave half a message on the link, or half of a package imported.
_DELICATE = (
    *(os.path.join(os.path.dirname(__file__), name) for name in ("link.", "console.")),
    "<frozen importlib.",
)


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
        while frame and not self.stopped and not frame.f_code.co_filename.startswith(_DELICATE):
            if frame.f_code is program.Step.run.__code__:
                self.stopped = True
                raise TaskCancelled
            frame = frame.f_back


def leave_stopping_to_the_worker() -> None:
    """Uses handlers, not SIG_IGN, so that a task can still terminate its own children."""
    for number in _STOP_SIGNALS:
        signal.signal(number, lambda *_: None)
        signal.siginterrupt(number, False)


def obey_stop_signals() -> None:
    for number in _STOP_SIGNALS:
        signal.signal(number, signal.SIG_DFL)
