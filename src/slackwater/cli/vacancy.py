"""`slackwater lead`, and what other commands say of a scheduler that waits for it."""

from __future__ import annotations

import argparse
import asyncio

from msgspec.msgpack import Decoder

from slackwater.cli import CommandError
from slackwater.cli.locate import scheduler_address
from slackwater.config.limits import STALL_SECONDS
from slackwater.net.links import Purpose, WrongToken, WrongVersion, connect
from slackwater.net.tokens import TOKEN_VARIABLE, given_token
from slackwater.observe.text import printable
from slackwater.protocol.tokens import is_operators

ASKING_SECONDS = 2.0
_REASON = Decoder(str)


async def ask(address: str, token: str, go_on: bool, timeout: float) -> str:
    """Why that scheduler waits for an operator. Raises OSError if it doesn't."""
    async with asyncio.timeout(timeout):
        channel = await connect(address, token, Purpose.VACANCY, timeout)
        try:
            channel.send(go_on)
            return await channel.receive(_REASON)
        finally:
            channel.close()


def lead(options: argparse.Namespace) -> None:
    address, token = scheduler_address(options.scheduler), given_token()
    if "," in address:
        raise CommandError("give the address of the one scheduler that is to lead")
    if not (token and is_operators(token)):
        raise CommandError(f"set {TOKEN_VARIABLE} to the cluster's own token, not a user's")
    try:
        asyncio.run(ask(address, token, True, STALL_SECONDS))
    except (WrongToken, WrongVersion):
        raise
    except OSError:
        raise CommandError(
            f"no scheduler at {address} waits for an operator; see `slackwater status`"
        ) from None
    print(f"tcp://{address} will lead with the work that it has.")


def why_none_leads(addresses: str) -> str:
    """In the words of one of these schedulers that waits for an operator, if any does."""

    async def reasons() -> list[str | BaseException]:
        asked = (ask(each, given_token(), False, ASKING_SECONDS) for each in addresses.split(","))
        return await asyncio.gather(*asked, return_exceptions=True)

    return next((printable(each) for each in asyncio.run(reasons()) if isinstance(each, str)), "")
