"""Runs a write that keeps notes beside its target, under a name that is new each time."""

from __future__ import annotations

import secrets
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from dask.base import compute, get_scheduler
from dask.delayed import delayed

CLEARING_SECONDS = 10  # for which a failed write's error waits
latest_tokens: deque[str] = deque(maxlen=4)  # which have no say in a task's name


def new_token() -> str:
    latest_tokens.append(token := secrets.token_hex(12))
    return token


def call(function: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
    """A delayed call that is never taken for another, whatever `delayed_pure` is set to."""
    return delayed(function, pure=False)(*args, **kwargs)


def after(first: Any, token: Any) -> Any:
    """The token, once the first partition is there. Its steps may clear or make the folder."""
    return call(second, first, token)


def second(_: Any, token: str) -> str:
    return token


def lazily(build: Callable[[Any], list[Any]]) -> list[Any]:
    """A task draws the token, since this graph may be computed more than once."""
    return build(call(new_token))


def at_once(
    build: Callable[[Any], list[Any]], clear: Callable[[str], None], options: dict[str, Any]
) -> list[Any]:
    """Nobody can retry this if it fails, so a task then clears its notes away.

    `compute` raises only once the other steps have stopped, so they add no more.
    """
    token = new_token()
    try:
        return [*compute(*build(token), **options)]
    except BaseException:
        with suppress(Exception):
            client = get_scheduler(scheduler=options.get("scheduler")).__self__
            client.submit(clear, token).result(CLEARING_SECONDS)
        raise
