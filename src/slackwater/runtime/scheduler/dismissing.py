"""Ends the lease of a lost worker whose jury can't be fenced, as when it was the only worker."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Callable

from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, STALL_SECONDS
from slackwater.core.scheduler.base.events import Dismissed
from slackwater.core.scheduler.base.leases import Missing
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.net.links import Purpose, connect
from slackwater.protocol.tokens import Token
from slackwater.protocol.truces import Fenced
from slackwater.system.liveness import time_used

PAUSE_SECONDS = 0.25

_FENCED = Decoder(Fenced)


async def dismiss_missing(
    machine: SchedulerMachine, handle: Callable[[Dismissed], None], token: Token
) -> None:
    """Runs until it is cancelled."""
    trying: set[Missing] = set()

    async def dismiss(missing: Missing) -> None:
        seconds = machine.cluster.settings.worker_timeout
        is_replaced = machine.engine.leases.has_successor(missing)
        is_frozen = await _stands_still(missing, seconds)
        if is_frozen or await _is_told(missing, token, is_replaced):
            handle(Dismissed(missing, is_frozen))
        trying.remove(missing)

    async with asyncio.TaskGroup() as group:
        while True:
            for missing in set(machine.engine.leases.missing()) - trying:
                trying.add(missing)
                group.create_task(dismiss(missing))
            await asyncio.sleep(PAUSE_SECONDS)


async def _stands_still(missing: Missing, seconds: float) -> bool:
    """A process that does not run for longer than a truce lasts has let its lease lapse."""
    if missing.identity is None or (used := time_used(missing.identity)) is None:
        return False
    for _ in range(int(seconds / PAUSE_SECONDS) + 1):
        await asyncio.sleep(PAUSE_SECONDS)
        if time_used(missing.identity) != used:
            return False
    return True


async def _is_told(missing: Missing, token: Token, is_replaced: bool) -> bool:
    """Its own port may still be in reach. If another worker has that now, the first has ended.

    A refusal may be a firewall's, so it counts only once a successor at that host has got through.
    """
    left = 0.0
    try:
        with contextlib.closing(await connect(missing.address, token, Purpose.DATA)) as channel:
            for fence in missing.fences:
                channel.send(fence)
                answer = await asyncio.wait_for(channel.receive(_FENCED, KIB), STALL_SECONDS)
                left = max(left, answer.left)
    except ConnectionRefusedError:
        return is_replaced
    except OSError:
        return False
    await asyncio.sleep(left)
    return True
