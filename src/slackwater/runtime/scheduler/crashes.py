"""Remembers, in the state folder, what made this scheduler raise."""

from __future__ import annotations

import contextlib
import logging
import time
from collections.abc import Iterator
from pathlib import Path

import msgspec

from slackwater.core.scheduler.leadership.culprits import culprit_of

log = logging.getLogger(__name__)

# A second failure counts only this soon after the start. A job that gets further is making
# progress between restarts, and failing it would lose more than they do.
SOON_SECONDS = 60.0
REMEMBERED = 64
_NAME = "crashes-1"  # the number is the format's version


class _Crashes(msgspec.Struct):
    suspected: list[str] = []
    refused: list[str] = []


@contextlib.contextmanager
def noting_crashes(folder: str) -> Iterator[list[str]]:
    """Gives the requests, jobs and workers to refuse, and notes the one behind an exception."""
    path, began, crashes = Path(folder).expanduser() / _NAME, time.monotonic(), _Crashes()
    with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):  # it is soon learnt again
        crashes = msgspec.json.decode(path.read_bytes(), type=_Crashes)
    try:
        yield crashes.refused
    except Exception as error:
        if culprit := culprit_of(error):
            again = culprit in crashes.suspected and time.monotonic() - began < SOON_SECONDS
            names = crashes.refused if again else crashes.suspected
            names[:] = [*names, culprit][-REMEMBERED:]
            log.error("it failed on %s%s", culprit, ", which it will now refuse" if again else "")
            with contextlib.suppress(OSError):  # a full disk must not hide the error
                path.write_bytes(msgspec.json.encode(crashes))
        raise
