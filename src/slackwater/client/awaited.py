"""A short result that the client wants for itself, but does not wait for."""

from __future__ import annotations

import weakref
from contextlib import suppress
from functools import partial
from typing import Any


class Awaited:
    """Is fetched once it is ready, so the cluster need not keep it, or what it was made from."""

    def __init__(self, future: Any) -> None:
        self.held = future  # and then its result, which is a string
        # Held weakly, so that its task ends if this is dropped.
        fetch = partial(future.client.call_back, _fetch, weakref.ref(self))
        future.session.holds.watch(future.lease.hold, None, fetch)

    def __reduce__(self) -> Any:
        held = self.held
        return (str if type(held) is str else Awaited), (held,)

    def __bool__(self) -> bool:
        """Whether it has not failed."""
        held = self.held
        return type(held) is str or held.status in ("pending", "finished")

    def __str__(self) -> str:
        """Waits for it. It is empty if it has failed."""
        if type(held := self.held) is not str:
            with suppress(Exception):
                self.held = held._result()
        return self.held if type(self.held) is str else ""


def _fetch(reference: weakref.ref[Awaited]) -> None:
    str(reference())
