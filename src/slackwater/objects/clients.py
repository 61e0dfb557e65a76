"""Tunes s3fs's clients for many requests at once, wherever the user has set nothing."""

from __future__ import annotations

import asyncio
import functools
import os
import random
import socket
import struct
from collections.abc import Callable, Coroutine, Iterable
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, TypeVar

from slackwater.objects import downloads
from slackwater.system import sources

CONNECTIONS = 32  # for each process; botocore's default is 10
BUSY = (429, 500, 502, 503, 504)
# botocore first waits for up to 1 s, and a read is as slow as the slowest of its requests.
FIRST_WAIT_SECONDS, MOST_ATTEMPTS = 0.02, 11  # 10 s in all, on average
# `struct linger`: on, for no time. Its fields are shorts on Windows.
_NO_LINGER = struct.pack("HH" if os.name == "nt" else "ii", 1, 0)

T = TypeVar("T")


@dataclass
class Unsigned:
    """Has a GET's range left out of its signature, so that the request serves for any other."""

    range: str | None
    signed: asyncio.Future[Any] | None  # which is given the request, as it is first sent


unsigned = ContextVar[Unsigned | None]("unsigned", default=None)


def install(s3fs: Any) -> None:
    """Changes `s3fs.core`."""
    kind = s3fs.S3FileSystem
    configure, connect = kind._prepare_config_kwargs, kind.set_session

    @functools.wraps(configure)
    def with_connections(fs: Any) -> dict[str, Any]:
        most = fs.storage_options.get("max_concurrency", CONNECTIONS)
        config = {"max_pool_connections": max(most, 10), **configure(fs)}
        if "http_session_cls" not in config:
            given = config.get("connector_args") or {}
            config["connector_args"] = {"socket_factory": _abortive_socket, **given}
        return config

    @functools.wraps(connect)
    async def connect_and_tune(fs: Any, *args: Any, **kwargs: Any) -> Any:
        client = await connect(fs, *args, **kwargs)
        if "_is_tuned" not in vars(client):
            client._is_tuned = True
            client.meta.events.register("before-send.s3.GetObject", _add_range)
            client.meta.events.register("after-call.s3.GetObject", downloads.note)
            client.meta.events.register("before-send.s3.PutObject", _send_with_body)
            if not _has_own_retries(fs, client):
                client.meta.events.register_first("needs-retry.s3", _back_off)
        return client

    kind._prepare_config_kwargs, kind.set_session = with_connections, connect_and_tune


def _abortive_socket(address: tuple[Any, ...]) -> socket.socket:
    """One that sends nothing once it is closed, as it is when its process is killed.

    By default the kernel keeps trying for minutes, and the request could replace a later run's.
    """
    made = socket.socket(*address[:3])
    made.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _NO_LINGER)
    return made


def _has_own_retries(fs: Any, client: Any) -> bool:
    has_mode = "AWS_RETRY_MODE" in os.environ or "retry_mode" in fs.session.get_scoped_config()
    return has_mode or "retries" in fs.config_kwargs or len(client.meta.config.retries) > 1


def _add_range(request: Any, **_: Any) -> None:
    if (asked := unsigned.get()) is not None:
        if asked.range:
            request.headers["Range"] = asked.range
        if asked.signed and not asked.signed.done():
            asked.signed.set_result(request)


def _send_with_body(request: Any, **_: Any) -> None:
    """SeaweedFS stores an empty object if a writer is killed once it has sent only its headers."""
    if sources.is_signing:
        request.headers.pop("Expect", None)


def _back_off(response: Any, attempts: int, **_: Any) -> float | None:
    is_busy = response is not None and response[0].status_code in BUSY
    return wait_after(attempts) if is_busy and attempts < MOST_ATTEMPTS else None


def wait_after(attempts: int) -> float:
    """Draws from the system, as a task may have seeded `random`."""
    return random.SystemRandom().uniform(0, FIRST_WAIT_SECONDS * 2 ** (attempts - 1))


async def together(coroutines: Iterable[Coroutine[Any, Any, T]]) -> list[T]:
    """Their results."""
    tasks = list[asyncio.Task[T]]()
    await in_group(lambda group: tasks.extend(map(group.create_task, coroutines)))
    return [each.result() for each in tasks]


async def in_group(start: Callable[[asyncio.TaskGroup], None]) -> None:
    """If one of its tasks fails, the others are stopped, and that error is raised as it is."""
    try:
        async with asyncio.TaskGroup() as group:
            return start(group)
    except BaseExceptionGroup as errors:
        first = errors.exceptions[0]
    raise first  # not while the group is handled: as its context, that would keep it from pickling
