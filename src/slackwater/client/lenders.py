"""Keeps alive the arguments whose finalisers might delete files, while tasks may need those."""

from __future__ import annotations

import weakref
from collections.abc import Iterable
from functools import partial
from typing import Any

from slackwater.client.futures import Future
from slackwater.client.holds import Lease

_owners: weakref.WeakKeyDictionary[Lease, list[Any]] = weakref.WeakKeyDictionary()


def keep(futures: Iterable[Future[Any]], own: list[Any], inputs: Iterable[Lease]) -> None:
    """A future keeps its `own` while it is held, and those of its `inputs` until it is done."""
    if not (own or _owners):
        return
    inherited = {id(each): each for lease in inputs for each in _owners.get(lease, ())}
    owners = [*own, *inherited.values()]
    for future in futures if owners else ():
        _owners[future.lease] = owners
        if inherited:  # a finaliser must not run on the link's thread
            done = partial(_keep_only, own, weakref.ref(future.lease))
            future.session.holds.watch(
                future.lease.hold, done, partial(future.client.call_back, done)
            )


def _keep_only(own: list[Any], reference: weakref.ref[Lease]) -> None:
    if (lease := reference()) is not None:
        _owners[lease] = own
