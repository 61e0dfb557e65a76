"""A file on a shared disk that tells workers and clients a scheduler's address and token."""

from __future__ import annotations

import contextlib
import json
import os
import time
from collections.abc import Iterator
from math import inf
from pathlib import Path

from slackwater.config.settings import SettingError
from slackwater.net.tokens import write_privately

POLL_SECONDS = 0.1


def write(path: str | os.PathLike[str], address: str, token: str) -> None:
    place = Path(path).expanduser().absolute()
    try:
        place.parent.mkdir(parents=True, exist_ok=True)
        write_privately(place, json.dumps({"format": 1, "address": address, "token": token}))
    except OSError as error:
        raise SettingError(f"can't write the scheduler file {place}: {error.strerror}") from None


@contextlib.contextmanager
def written(path: str, address: str, token: str) -> Iterator[None]:
    write(path, address, token)
    try:
        yield
    finally:
        with contextlib.suppress(TimeoutError, SettingError):
            if read(path, 0)[0] == address:  # or a later scheduler has written it
                Path(path).expanduser().unlink(missing_ok=True)


def read(path: str | os.PathLike[str], timeout: float = inf) -> tuple[str, str]:
    """Waits for the file, and returns the address and the token."""
    place, deadline = Path(path).expanduser(), time.monotonic() + timeout
    while not place.exists():
        if time.monotonic() >= deadline:
            raise TimeoutError(f"no scheduler wrote {place} within {timeout:g} s")
        time.sleep(POLL_SECONDS)
    try:
        found = json.loads(place.read_text())
        return str(found["address"]), str(found["token"])
    except (OSError, ValueError, KeyError, TypeError) as error:
        raise SettingError(f"{place} is not a Slackwater scheduler's file: {error!r}") from None
