"""What a script that may be restarted, and the gate in it, tell its driver: see client/changes.py.

An entry is a letter, and then a path or other text.
"""

from __future__ import annotations

import ctypes
import os
import socket
from collections.abc import Iterator
from contextlib import suppress
from functools import cache

MOST_ENTRY_BYTES = 1 << 16

# Changes. Each waits for the driver's consent. An empty path stands for anything.
NEW, WRITTEN, APPENDED, REMOVED = b"NWAR"
REMOVING = ord("r")  # a removal that is left out if the answer is no
ABSENT = ord("X")  # a removal of what is not there
EMPTYING = ord("E")  # comes before changes that leave nothing of that file, folder or table
READING = ord("I")  # with what it is about to read. The answer is no once that doesn't matter
QUERYING = ord("J")  # likewise, with a table. Its answer decides whether the run resumes
ANSWERED = ord("Q")  # only in the log: a query, with the version of its answer
ADDING = ord("D")  # with a folder that `to_parquet` is to add files to
LISTING = ord("L")  # with a folder that it is about to list
SUBMITTING = ord("T")  # so that what it has cleared is on record before the tasks
WENT = ord("Z")  # likewise, once a folder has been removed
SENDING = ord("G")  # tasks that no earlier run has finished
MAKING = ord("K")  # with a folder that is there already. It counts as made if the answer is no
UNCLEAR = ord("M")  # a change that may or may not clear what was there
CONNECTING = ord("P")  # with the process, which may be a program that clears a bucket or a table
BLIND = ord("B")  # with a program that it is starting, of which the gate will see nothing
# Until the next CLEARING, what goes from that folder is older than the script.
CLEARING, SUBMITTED, CAUGHT_UP = b"CSU"
START_OVER = ord("O")  # with the reason. It is never answered


def tell_driver(kind: int, text: str = "") -> bool:
    """Returns its answer."""
    entry, waits = bytes([kind]) + os.fsencode(text), kind not in (CLEARING, SUBMITTED)
    if (error := _gate().slackwater_tell_driver(entry, waits)) > 0:
        raise OSError(error, f"this script's driver did not answer: {os.strerror(error)}")
    return not error


@cache
def _gate() -> ctypes.CDLL:
    return ctypes.CDLL(None)


def listening_at(log: str) -> socket.socket:
    inbox = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    folder = os.open(os.path.dirname(log), os.O_PATH)
    try:
        inbox.bind(f"/proc/self/fd/{folder}/{os.path.basename(log)}.socket")  # or it is too long
    finally:
        os.close(folder)
    return inbox


def entries_at(inbox: socket.socket) -> Iterator[tuple[int, str, list[int]]]:
    """Until it is shut down. Each has the pipe for its answer, if it waits for one."""
    while (message := socket.recv_fds(inbox, MOST_ENTRY_BYTES, 1))[0]:
        yield message[0][0], os.fsdecode(message[0][1:]), message[1]


def answer(pipe: int, is_yes: bool) -> None:
    with suppress(OSError), open(pipe, "wb", 0) as file:
        file.write(b"y" if is_yes else b"n")


def log_write(log: str, kind: int, name: str, version: str = "") -> None:
    """For client/recall/notes.py. A file needs no version, as it can be read."""
    with open(log, "ab", buffering=0) as file:
        file.write(bytes([kind]) + os.fsencode(f"{version} {name}\0"))
