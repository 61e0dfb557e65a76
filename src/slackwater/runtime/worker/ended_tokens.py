"""Tells a scheduler that was restored from a backup that its token has been ended since."""

from __future__ import annotations

import contextlib

from slackwater.net.links import Purpose, WrongToken, WrongVersion, connect
from slackwater.protocol.tokens import Keyring, Tokens

MOST_FORMER = 8
PATIENCE_SECONDS = 5.0


class EndedTokens:
    def __init__(self) -> None:
        self._former: list[str] = []  # newest first
        self._seal = b""

    def note(self, held: list[str], told: Tokens) -> None:
        former = [each for each in held if each not in told.tokens]
        self._former, self._seal = (former + self._former)[:MOST_FORMER], told.seal

    async def tell(self, addresses: list[str]) -> None:
        """Only one that proves a former token hears anything, and nothing that it says counts."""
        for address in addresses if self._former and self._seal else ():
            with contextlib.suppress(OSError, WrongToken, WrongVersion):
                former = Keyring(*self._former)
                channel = await connect(address, former, Purpose.ENDED, PATIENCE_SECONDS)
                channel.send(Tokens([], self._seal))
                channel.close()
