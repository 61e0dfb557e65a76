"""The hidden folders in which files are written before they take their places."""

from __future__ import annotations

import hashlib
import os
import re
from collections.abc import Callable
from contextlib import suppress
from typing import Any

DRAFT = "draft-"  # begins the name of a whole file there
_HOME = re.compile(r"(^|/)\.slackwater-[0-9a-f]{16}(/|$)")


def home_of(path: str) -> str:
    """The hidden folder for what is on its way to a file. Unlike a file, `*` skips it."""
    folder, name = os.path.split(path)
    digest = hashlib.blake2b(os.fsencode(name), digest_size=8).hexdigest()
    return os.path.join(folder, f".slackwater-{digest}")


def is_in_a_home(path: str) -> bool:
    return _HOME.search(path) is not None


def create_in(home: str, create: Callable[[], Any]) -> Any:
    """Whoever finds a home empty removes it, at any moment."""
    while True:
        with suppress(FileExistsError):
            os.mkdir(home)
        with suppress(FileNotFoundError):
            return create()


def leave(home: str) -> None:
    with suppress(OSError):
        os.rmdir(home)
