"""Holds up a script's removal until the scheduler has recorded that its tasks' effects may be gone.

The driver does this on its own connection, so any thread or program of the script may be the one
that waits, whatever locks it holds.
"""

from __future__ import annotations

import os
import socket
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError
from contextlib import contextmanager, suppress
from pathlib import Path

from slackwater.client.errors import ClusterError
from slackwater.protocol.base import session_of
from slackwater.system.changes import SUBMITTED, Changes

MOST_ENTRY_BYTES = 1 << 16

Record = Callable[[int, list[int]], object]  # given the `place` and `sent` of an `Undone`


@contextmanager
def recording_removals(log: Path, record: Record) -> Iterator[None]:
    log.touch()
    inbox, folder = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM), os.open(log.parent, os.O_PATH)
    try:
        inbox.bind(f"/proc/self/fd/{folder}/{log.name}.socket")  # the path may be too long
    finally:
        os.close(folder)
    given = inbox, Changes(str(log)), record
    threading.Thread(target=_serve, args=given, name="slackwater-removals", daemon=True).start()
    try:
        yield
    finally:
        inbox.shutdown(socket.SHUT_RD)


def _serve(inbox: socket.socket, changes: Changes, record: Record) -> None:
    sent = dict[int, int]()  # the last key of each session
    submissions, recorded = 1, 0  # earlier runs count as one
    with inbox:
        while (message := socket.recv_fds(inbox, MOST_ENTRY_BYTES, 1))[0]:
            entry, replies, *_ = message
            if entry[0] == SUBMITTED:
                session = session_of(key := int(entry[1:]))
                sent[session] = max(key, sent.get(session, 0))
                submissions += 1
            for reply in replies:
                # After any of these the run is over. With no answer, the removal fails.
                with suppress(CancelledError, ClusterError, OSError), open(reply, "wb", 0) as pipe:
                    if recorded < submissions:
                        changes.read()
                        if changes.may_be_tasks_work(os.fsdecode(entry[1:])):
                            record(submissions, list(sent.values()))
                            recorded, sent = submissions, {}
                    pipe.write(b"y")
