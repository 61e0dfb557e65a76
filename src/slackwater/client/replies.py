"""What a user's thread waits on. Ctrl-C can't leave these locked, which would stop the link."""

from __future__ import annotations

import threading
from concurrent.futures import Future
from operator import attrgetter
from typing import Any, TypeVar

T = TypeVar("T")


class Condition(threading.Condition):
    """Its `with` is its lock's own, so no Python code runs there for a signal to interrupt."""

    __enter__: Any = property(attrgetter("_lock.__enter__"))
    __exit__: Any = property(attrgetter("_lock.__exit__"))


def new_reply() -> Future[T]:
    reply: Future[T] = Future()
    reply._condition = Condition()
    return reply
