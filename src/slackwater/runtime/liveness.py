"""Finds out whether a lock's holder has ended: here, or by asking workers on its machine."""

from __future__ import annotations

import asyncio
import contextlib
import random
from collections.abc import Callable

from msgspec.msgpack import Decoder

from slackwater.config.limits import STALL_SECONDS
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose, connect
from slackwater.protocol.coordination import Process
from slackwater.protocol.tokens import Token
from slackwater.system.liveness import has_ended

PAUSE_SECONDS = 0.25
NEIGHBOURS_ASKED = 2  # about one process at a time

_PROCESS, _ENDED = Decoder(Process), Decoder(bool)


async def watch_for_ended(
    suspects: Callable[[], dict[Process, list[str]]], ended: Callable[[Process], None], token: Token
) -> None:
    """Runs until it is cancelled. `suspects` gives each with the addresses of its neighbours."""
    checking: dict[Process, asyncio.Task[None]] = {}

    async def check(process: Process, neighbours: list[str]) -> None:
        chosen = random.sample(neighbours, min(NEIGHBOURS_ASKED, len(neighbours)))
        with contextlib.suppress(OSError):  # out of descriptors
            answers = (_ask(address, process, token) for address in chosen)
            if has_ended(process) or any(await asyncio.gather(*answers)):
                ended(process)
        del checking[process]

    async with asyncio.TaskGroup() as group:
        while True:
            for process, neighbours in suspects().items():
                if process not in checking:
                    checking[process] = group.create_task(check(process, neighbours))
            await asyncio.sleep(PAUSE_SECONDS)


async def _ask(address: str, process: Process, token: Token) -> bool:
    try:
        with contextlib.closing(await connect(address, token, Purpose.LIVENESS)) as channel:
            channel.send(process)
            return await asyncio.wait_for(channel.receive(_ENDED), STALL_SECONDS)
    except OSError:
        return False


async def answer_liveness(channel: Channel) -> None:
    channel.send(has_ended(await channel.receive(_PROCESS)))
