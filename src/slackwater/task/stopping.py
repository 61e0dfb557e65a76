"""How tasks are stopped: only by the worker, and so that their `finally` and `with` blocks run."""

from __future__ import annotations

import os
import signal
import threading
from types import FrameType
from typing import ClassVar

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

    current: ClassVar[Stopper | None] = None  # set only in task processes

    def __init__(self) -> None:
        self.stopped = False
        Stopper.current = self
        signal.signal(INTERRUPT_SIGNAL, self._interrupt)

    def after_user_code(self) -> None:
        """A timer that it left would stop somebody else's task."""
        for timer in signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF:
            signal.setitimer(timer, 0)

    def _interrupt(self, number: int, frame: FrameType | None) -> None:
        while frame and not self.stopped and not frame.f_code.co_filename.startswith(_DELICATE):
            if frame.f_code is program.Step.run.__code__:
                self.stopped = True
                raise TaskCancelled
            frame = frame.f_back


def stop_other_thread() -> None:
    """The signal stops only a task's main thread. Others call this before they take anything."""
    is_main = threading.current_thread() is threading.main_thread()
    if Stopper.current and Stopper.current.stopped and not is_main:
        raise TaskCancelled


def leave_stopping_to_the_worker() -> None:
    """Uses handlers, not SIG_IGN, so that a task can still terminate its own children."""
    for number in _STOP_SIGNALS:
        signal.signal(number, _ignore)
        signal.siginterrupt(number, False)


def let_forks_obey_stop_signals() -> None:
    """The signals are blocked across a fork, or one sent to a newborn would meet our handler."""
    thread = threading.local()

    def block() -> None:
        thread.blocked = signal.pthread_sigmask(signal.SIG_BLOCK, _STOP_SIGNALS)

    def unblock() -> None:
        signal.pthread_sigmask(signal.SIG_SETMASK, thread.blocked)

    def obey() -> None:
        for number in _STOP_SIGNALS:
            if signal.getsignal(number) is _ignore:  # a handler of the task's own is inherited
                signal.signal(number, signal.SIG_DFL)
        unblock()

    os.register_at_fork(before=block, after_in_parent=unblock, after_in_child=obey)


def _ignore(number: int, frame: FrameType | None) -> None:
    pass
