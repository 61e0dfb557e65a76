"""Remembers the machines that this worker can't reach, so that it waits for each only once."""

from __future__ import annotations

import asyncio
import time
from dataclasses import dataclass

from slackwater.net import links
from slackwater.net.addresses import machine_of
from slackwater.protocol.tokens import Token
from slackwater.runtime.serving import Errands

FIRST_PAUSE, LONGEST_PAUSE = 0.5, 8.0  # seconds before a detour's first test
RETEST_SECONDS = 1.0
UNUSED_SECONDS = 600.0  # after which a machine is forgotten


@dataclass(slots=True)
class _Machine:
    address: str = ""  # the latest that was wanted there, and when
    wanted: float = 0.0
    pause: float = FIRST_PAUSE  # doubles with each detour, as a path may carry only small packets
    is_cut: bool = False
    is_tested: bool = False


class Detours:
    """A detour lasts until a link to its machine opens in the background."""

    def __init__(self, token: Token) -> None:
        self._token = token
        self._machines: dict[str, _Machine] = {}
        self._tests = Errands()

    def has(self, address: str) -> bool:
        if (machine := self._machines.get(machine_of(address))) is None or not machine.is_cut:
            return False
        machine.address, machine.wanted = address, time.monotonic()
        return True

    def add(self, address: str) -> None:
        since = time.monotonic() - UNUSED_SECONDS
        self._machines = {name: e for name, e in self._machines.items() if e.wanted > since}
        machine = self._machines.setdefault(machine_of(address), _Machine())
        machine.address, machine.wanted, machine.is_cut = address, time.monotonic(), True
        if not machine.is_tested:
            machine.is_tested = True
            self._tests.start(self._test(machine))

    def remove(self, address: str) -> None:
        if machine := self._machines.get(machine_of(address)):
            machine.is_cut = False

    async def _test(self, machine: _Machine) -> None:
        pause, machine.pause = machine.pause, min(2 * machine.pause, LONGEST_PAUSE)
        while machine.is_cut and time.monotonic() - machine.wanted < UNUSED_SECONDS:
            await asyncio.sleep(pause)
            if await self._answers(machine.address):
                break
            pause = RETEST_SECONDS
        machine.is_cut = machine.is_tested = False

    async def _answers(self, address: str) -> bool:
        """A refusal is an answer: that worker has gone, and finding so costs no wait."""
        try:
            (await links.connect(address, self._token, links.Purpose.DATA)).close()
        except OSError as error:
            return isinstance(error, ConnectionRefusedError)
        return True
