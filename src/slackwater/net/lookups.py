"""Keeps the name server's answers for a moment, for a caller that tries again and again."""

from __future__ import annotations

import asyncio
import socket

from slackwater.net.channel import Channel


class Lookups:
    def __init__(self) -> None:
        self._answers: dict[str, tuple[float, list[str] | OSError]] = {}  # by name, with the time

    async def dial(self, host: str, port: int, max_age: float) -> Channel:
        """Opens a connection. An answer, or a failure, that is under `max_age` old is reused."""
        loop = asyncio.get_running_loop()
        is_literal = ":" in host or host.replace(".", "").isdecimal()
        *first, last = [host] if is_literal or not max_age else await self._find(host, max_age)
        for each in first:
            try:
                return (await loop.create_connection(Channel, each, port))[1]
            except OSError:
                continue
        return (await loop.create_connection(Channel, last, port))[1]

    async def _find(self, host: str, max_age: float) -> list[str]:
        loop = asyncio.get_running_loop()
        if host not in self._answers or loop.time() > self._answers[host][0] + max_age:
            try:
                found = await loop.getaddrinfo(host, None, type=socket.SOCK_STREAM)
                self._answers[host] = loop.time(), [str(each[4][0]) for each in found]
            except OSError as error:
                self._answers[host] = loop.time(), error
        if isinstance(answer := self._answers[host][1], OSError):
            raise answer.with_traceback(None)
        return answer
