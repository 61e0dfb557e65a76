"""The client that tasks share with earlier tasks of the same session in their process."""

from __future__ import annotations

import os
from collections.abc import Iterator
from contextlib import contextmanager
from threading import Lock

from slackwater.client import defaults, locks
from slackwater.client.arguments import Timeout
from slackwater.client.client import Client, default_client
from slackwater.client.connection import Connection
from slackwater.protocol.tokens import ticket_of
from slackwater.task import worker

_lock = Lock()
_client: Client | None = None


def lend_client(task: worker.Task | None) -> Client:
    """Makes a client of the task's user the default, until the task ends.

    Between an actor's calls there is no task, and the client is that of the actor's maker.
    """
    global _client
    with _lock:
        if (current := defaults.current()) is not None:  # another of its threads came first
            return current  # type: ignore[no-any-return]
        access = task.ask_for_access() if task else worker.access_between_tasks()
        if _client is not None and not _serves(_client, access.token):
            # Otherwise it is open for as long as its futures, or the actor, refer to it.
            if not (_client.link.session.holds.keys_by_id() or worker.has_actor):
                Connection.close(_client)  # which blocks, even in a coroutine
            _client = None
        if _client is None:
            _client = Client(access.scheduler, token=access.token, set_as_default=False)
            _client.depth = access.depth + 1
        _client.parent = access.key
        if task is None:
            return _client
        defaults.add(_client)
        worker.renew_client = defaults.require
        if task.sets_up:  # its forks could not use the link
            task.at_end.append(_client.close)
        task.at_end.append(locks.release_abandoned)
        return _client


def _serves(client: Client, token: str) -> bool:
    link = client.link
    is_same = ticket_of(link.token) == ticket_of(token)  # the token may have been changed since
    return is_same and link.pid == os.getpid() and client.status != "closed"


@contextmanager
def worker_client(timeout: Timeout = None, separate_thread: bool = True) -> Iterator[Client]:
    """Gives a task a client of its own cluster, and gives up the task's slot meanwhile."""
    worker.get_worker()
    client = default_client()
    with worker.seceded(separate_thread):
        yield client
