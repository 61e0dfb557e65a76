"""Keeps signals from raising in a task, whose `with` blocks would then commit half its work."""

from __future__ import annotations

import ctypes
import os
import signal
import threading
from types import FrameType

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


def cancel_timers() -> None:
    """One that user code has left would stop somebody else's task."""
    for timer in signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF:
        signal.setitimer(timer, 0)


def leave_stopping_to_the_worker() -> None:
    """Uses handlers, not SIG_IGN, so that a task can still terminate its own children.

    Python's stands in for the gate's, which must run before the task can see a program end.
    """
    for number in _STOP_SIGNALS:
        signal.signal(number, _ignore)
        ctypes.PyDLL(None).slackwater_end_with_programs(number)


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
