"""Keeps the lock that `from_array(lock=True)` makes to one process."""

from __future__ import annotations

from functools import partial
from typing import Any

from slackwater.serialization.locks import for_one_process


def install(core: Any) -> None:
    """It guards an object of which each process has its own copy."""
    core.SerializableLock = partial(for_one_process, core.SerializableLock)
