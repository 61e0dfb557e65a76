"""The port of a scheduler that waits for an operator. It serves nobody else."""

from __future__ import annotations

import asyncio
import logging
from collections.abc import Callable

from msgspec.msgpack import Decoder

from slackwater.config.limits import STALL_SECONDS
from slackwater.config.settings import SchedulerSettings
from slackwater.net.certificate import make_certificate
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose
from slackwater.net.listener import Listener
from slackwater.protocol.tokens import Token
from slackwater.runtime.serving import listen_or_refuse

log = logging.getLogger(__name__)

_MOST_CALLERS = 16
_ORDER = Decoder(bool)


class Vacancy:
    """A caller says whether to go on, and is told why this scheduler was waiting."""

    def __init__(
        self, settings: SchedulerSettings, token: Token, go_on: Callable[[], None]
    ) -> None:
        self._settings, self._token, self._go_on = settings, token, go_on
        self._listener: Listener | None = None
        self._reason = ""

    async def show(self, reason: str) -> None:
        """Listens for as long as there is a reason."""
        self._reason = reason
        if reason and self._listener is None:
            host, port = self._settings.host, self._settings.port
            listener = await listen_or_refuse(host, port, self._token, self._serve, _MOST_CALLERS)
            listener.only_for = Purpose.VACANCY
            listener.use_certificate(make_certificate())
            self._listener = listener
        elif not reason:
            self.close()

    def close(self) -> None:
        if self._listener is not None:
            self._listener.close()
            self._listener = None

    async def _serve(self, channel: Channel, _: Purpose) -> None:
        async with asyncio.timeout(STALL_SECONDS):
            if await channel.receive(_ORDER):
                if channel.ticket:
                    return
                log.warning("an operator says that no other scheduler has later work")
                self._go_on()
            channel.send(self._reason)
