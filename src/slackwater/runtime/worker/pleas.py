"""Carries a worker's pleas for a truce to its peers, and their answers back."""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable

from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, STALL_SECONDS
from slackwater.core.worker.effects import Call
from slackwater.core.worker.machine import WorkerMachine
from slackwater.net.links import Pool
from slackwater.protocol.tokens import Token
from slackwater.protocol.truces import Fence, Fenced, Plea, Truce
from slackwater.runtime.serving import Errands

IDLE_LINKS = 16  # to the peers of two juries

_TRUCE = Decoder(Truce)


class Pleas:
    """Has links of its own, so that no plea waits behind a result."""

    def __init__(self, machine: WorkerMachine, token: Token, step: Callable[[], None]) -> None:
        self._machine = machine
        self._step = step
        self._pool = Pool(token, IDLE_LINKS)
        self._errands = Errands()
        self._unanswered: set[tuple[str, int]] = set()

    def answer(self, question: Plea | Fence) -> Truce | Fenced:
        answer = self._machine.answer(question, time.monotonic())
        self._step()
        return answer

    def call(self, call: Call) -> None:
        """The machine asks again for as long as it needs to, so a call that fails is just lost."""
        if (line := (call.address, call.plea.jury)) not in self._unanswered:
            self._unanswered.add(line)
            self._errands.start(self._call(call))

    async def _call(self, call: Call) -> None:
        with contextlib.suppress(OSError):
            async with asyncio.timeout(STALL_SECONDS), self._pool.channel(call.address) as channel:
                channel.send(call.plea)
                self._machine.handle(await channel.receive(_TRUCE, KIB), time.monotonic())
            self._step()
        self._unanswered.remove((call.address, call.plea.jury))
