"""Answers an orchestrator's probes, in plain HTTP. It takes no token, and tells only its state."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, closing, suppress
from http import HTTPStatus

from slackwater.net.listener import bind
from slackwater.runtime.serving import cannot_listen

MOST_CALLERS, MOST_BYTES, SECONDS = 16, 4_096, 5.0

Obstacle = Callable[[], str]  # why it is not ready, or ""


def _reply(request: bytes, obstacle: Obstacle) -> bytes:
    status, text = HTTPStatus.NOT_FOUND, "ask for /health or /ready"
    match request.partition(b"?")[0].split()[:2]:
        case [b"GET", b"/ready"] if why := obstacle():
            status, text = HTTPStatus.SERVICE_UNAVAILABLE, why
        case [b"GET", b"/health" | b"/ready"]:
            status, text = HTTPStatus.OK, "ok"
    head = f"HTTP/1.0 {status.value} {status.phrase}\r\nContent-Length: {len(text) + 1}"
    return f"{head}\r\n\r\n{text}\n".encode()


@asynccontextmanager
async def answering_probes(host: str, port: int, obstacle: Obstacle) -> AsyncIterator[None]:
    """An answer to /health shows that the event loop turns. With a port of 0 it does nothing."""
    callers: dict[asyncio.StreamWriter, None] = {}

    async def answer(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        callers[writer] = None
        if len(callers) > MOST_CALLERS:  # so that idle connections never keep a probe out
            del callers[oldest := next(iter(callers))]
            oldest.close()
        with closing(writer), suppress(OSError, EOFError, asyncio.LimitOverrunError):
            request = await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), SECONDS)
            writer.write(_reply(request, obstacle))
        callers.pop(writer, None)

    if not port:
        yield
        return
    try:
        server = await asyncio.start_server(answer, sock=bind(host, port), limit=MOST_BYTES)
    except OSError as error:
        raise cannot_listen(host, port, error) from None
    with closing(server):
        yield
