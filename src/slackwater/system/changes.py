"""What a script that may be restarted, and the gate in it, tell its driver: see client/changes.py.

An entry is a letter, and then a path or other text.
"""

from __future__ import annotations

import ctypes
import os
from functools import cache

# Changes. Each waits for the driver's consent. An empty path stands for anything.
NEW, WRITTEN, APPENDED, REMOVED = b"NWAR"
EMPTYING = ord("E")  # comes before changes that leave nothing of that file, folder or table
ADDING = ord("D")  # with a folder that `to_parquet` is to add files to
LISTING = ord("L")  # with a folder that it is about to list
SUBMITTING = ord("T")  # so that what it has cleared is on record before the tasks
UNCLEAR = ord("M")  # a change that may or may not clear what was there
CONNECTING = ord("P")  # with the process, which may be a program that clears a bucket or a table
BLIND = ord("B")  # with a program that it is starting, of which the gate will see nothing
# Until the next CLEARING, what goes from that folder is older than the script.
CLEARING, SUBMITTED, CAUGHT_UP = b"CSU"
START_OVER, GIVE_UP = b"OG"  # with the reason. These are never answered


def tell_driver(kind: int, text: str = "") -> None:
    entry, waits = bytes([kind]) + os.fsencode(text), kind not in (CLEARING, SUBMITTED, CAUGHT_UP)
    if error := _gate().slackwater_tell_driver(entry, waits):
        raise OSError(error, f"this script's driver did not answer: {os.strerror(error)}")


@cache
def _gate() -> ctypes.CDLL:
    return ctypes.CDLL(None)


def log_write(log: str, kind: int, name: str, version: str = "") -> None:
    """For client/recall/inputs.py. A file needs no version, as it can be read."""
    with open(log, "ab", buffering=0) as file:
        file.write(bytes([kind]) + os.fsencode(f"{version} {name}\0"))
