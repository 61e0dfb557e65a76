"""Keeps signals from raising in a task, whose `with` blocks would then commit half its work."""

from __future__ import annotations

import contextlib
import ctypes
import os
import signal
import sys
import threading
from collections.abc import Iterator
from types import FrameType
from typing import Any

_STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1)

_displaced: set[int] = set()  # those of them that have a handler of user code's


def cancel_timers() -> None:
    """One that user code has left would stop somebody else's task."""
    for timer in signal.ITIMER_REAL, signal.ITIMER_VIRTUAL, signal.ITIMER_PROF:
        signal.setitimer(timer, 0)


@contextlib.contextmanager
def time_limit(seconds: float, words: str) -> Iterator[None]:
    """For what runs between tasks."""

    def expire(*_: object) -> None:
        raise TimeoutError(words)

    former = signal.signal(signal.SIGALRM, expire)
    signal.setitimer(signal.ITIMER_REAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, former or signal.SIG_DFL)


def leave_stopping_to_the_worker() -> None:
    """Uses handlers, not SIG_IGN, so that a task can still terminate its own children.

    Python's stands in for the gate's, which must run before the task can see a program end.
    """
    for number in _STOP_SIGNALS:
        signal.signal(number, _ignore)


def drop_tasks_handlers() -> None:
    """One that a task has left would run in the next."""
    if _displaced:
        leave_stopping_to_the_worker()


def watch_handlers() -> None:
    """Whoever sets a handler of a stop signal puts the gate's in front of it.

    But a task that handles SIGUSR1 has given it a meaning of its own, such as "save your work".
    """
    native: Any = sys.modules["_signal"]
    set_handler = native.signal

    def set_and_note(number: int, handler: Any) -> Any:
        former = set_handler(number, handler)
        is_its_own = number == signal.SIGUSR1 and handler is not _ignore
        if number in _STOP_SIGNALS and callable(handler) and not is_its_own:
            ctypes.PyDLL(None).slackwater_end_with_programs(number, handler is not _ignore)
        if handler is _ignore:
            _displaced.discard(number)
        elif number in _STOP_SIGNALS:
            _displaced.add(number)
        return former

    native.signal = set_and_note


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
