"""The client that tasks share with earlier tasks of the same session in their process."""

from __future__ import annotations

import os
from collections.abc import Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager
from functools import partial
from threading import Lock

from slackwater.client import coordination, defaults
from slackwater.client.arguments import Timeout
from slackwater.client.client import Client, default_client
from slackwater.client.connection import Connection
from slackwater.client.session import UNNUMBERED, pieces
from slackwater.protocol.clients import Abandon
from slackwater.task import worker

_lock = Lock()
_client: Client | None = None


def lend_client(task: worker.Task) -> Client:
    """Makes a client of the task's user the default, until the task ends."""
    global _client
    with _lock:
        if (current := defaults.current()) is not None:  # another of its threads came first
            return current  # type: ignore[no-any-return]
        access = task.ask_for_access()
        if _client is not None and not _serves(_client, access.token):
            if not _client.link.session.holds.keys_by_id():  # or else its futures keep it open
                Connection.close(_client)  # which blocks, even in a coroutine
            _client = None
        if _client is None:
            _client = Client(access.scheduler, token=access.token, set_as_default=False)
            _client.depth = access.depth + 1
        _client.parent = access.key
        defaults.add(_client)
        if task.sets_up:  # its forks could not use the link
            task.at_end.append(_client.close)
        task.cancel_children = partial(_cancel_from, _client, _client.session.next_id)
        task.at_end.append(coordination.release_abandoned)
        return _client


def _cancel_from(client: Client, first_id: int) -> None:
    """Only releasing them would let those that have started run on, and their own children.

    Those that were fired and forgotten, or that a name or another client holds, are spared.
    """
    session = client.link.session
    own = range(first_id, session.next_id)
    leases = [session.holds.with_id(id) for id in session.holds.keys_by_id() if id in own]
    pending = [each.hold.id for each in leases if each and each.hold.status == "pending"]
    session.holds.disown(pending, CancelledError("the task that submitted it was cancelled"))
    for piece in pieces(sorted(pending, reverse=True)):  # each before its inputs
        session.commit(Abandon(UNNUMBERED, piece))


def _serves(client: Client, token: str) -> bool:
    link = client.link
    return link.token == token and link.pid == os.getpid() and client.status != "closed"


@contextmanager
def worker_client(timeout: Timeout = None, separate_thread: bool = True) -> Iterator[Client]:
    """Gives a task a client of its own cluster, and gives up the task's slot meanwhile."""
    worker.get_worker()
    client = default_client()
    with worker.seceded(separate_thread):
        yield client
