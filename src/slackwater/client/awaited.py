"""A short result that the client wants for itself, but does not wait for."""

from __future__ import annotations

import weakref
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from typing import Any

from slackwater.client.session.holds import Hold


class Awaited:
    """Is fetched once it is ready, so the cluster need not keep it, or what it was made from."""

    def __init__(self, future: Any) -> None:
        self.held = future  # and then its result, which is a string
        # Held weakly, so that its task ends if this is dropped.
        fetch = partial(future.client.call_back, _fetch, weakref.ref(self))
        future.session.holds.watch(future.lease.hold, None, fetch)

    def follow(self, futures: Iterable[Any]) -> None:
        """It counts as failed, and its task is let go, if one of these is cancelled first."""
        reference = weakref.ref(self)
        for future in futures:
            hold = future.lease.hold
            future.session.holds.watch(hold, None, partial(_drop_if_cancelled, reference, hold))

    def __reduce__(self) -> Any:
        held = self.held
        return (str if type(held) is str else Awaited), (held,)

    def __bool__(self) -> bool:
        """Whether it has not failed."""
        held = self.held
        return bool(held) if type(held) is str else held.status in ("pending", "finished")

    def __str__(self) -> str:
        """Waits for it. It is empty if it has failed."""
        if type(held := self.held) is not str:
            with suppress(Exception):
                self.held = held._result()
        return self.held if type(self.held) is str else ""


def _drop_if_cancelled(reference: weakref.ref[Awaited], hold: Hold) -> None:
    awaited = reference()
    if hold.status == "cancelled" and awaited and type(awaited.held) is not str:
        awaited.held = ""


def _fetch(reference: weakref.ref[Awaited]) -> None:
    str(reference())
