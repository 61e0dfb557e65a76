"""Marks the locks that Dask makes for `lock=True`, which need not lock the whole cluster."""

from __future__ import annotations

from functools import partial
from typing import Any

from slackwater.serialization.locks import for_one_process

FOR_STORE = "store-"  # begins the token of a lock that only the writes of one `store` take


def install(core: Any) -> None:
    """`from_array` guards an object of which each process has its own copy."""
    kind, original = core.SerializableLock, core.get_scheduler_lock

    def lock_for_store(*args: Any, **kwargs: Any) -> Any:
        lock = original(*args, **kwargs)
        return kind(f"{FOR_STORE}{lock.token}") if type(lock) is kind else lock

    core.SerializableLock, core.get_scheduler_lock = partial(for_one_process, kind), lock_for_store
