"""Keeps alive the arguments and results whose finalisers might delete files that are in use."""

from __future__ import annotations

import weakref
from collections.abc import Iterable
from functools import partial
from typing import Any

from slackwater.client.session.holds import Lease
from slackwater.client.session.state import Session

_owners: weakref.WeakKeyDictionary[Lease, list[Any]] = weakref.WeakKeyDictionary()


def keep(futures: Iterable[Any], own: list[Any], inputs: Iterable[Lease]) -> None:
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


def hold(session: Session, key: int, copies: list[Any]) -> None:
    """Holds a result for as long as any of the objects that were fetched from it is alive."""
    lease = session.holds.with_id(key) or session.want([(f"fetched-{key}", key)])[0]
    for each in copies:
        if type(each).__weakrefoffset__:
            weakref.finalize(each, id, lease).atexit = False


def _keep_only(own: list[Any], reference: weakref.ref[Lease]) -> None:
    if (lease := reference()) is not None:
        _owners[lease] = own
