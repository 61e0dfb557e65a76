"""Writes and reads names at one scheduler alone, whenever it listens, on links that no fault cuts.

Ordinary clients all move to a new leader together. Witnesses stay, so they meet both would-be
leaders at once.
"""

from __future__ import annotations

import asyncio
import contextlib
import time
from collections.abc import Callable, Container
from itertools import count

from faults.observer import NotStored, Observer
from faults.plan import FORGETTING
from faults.record import Call, Record

PACE_SECONDS = 0.1


class Witness:
    observer: Observer  # on the writer's link

    def __init__(self, record: Record, name: str, address: str, token: str) -> None:
        self.name = name
        self._record = record
        self._address = address
        self._token = token

    async def write(self, acknowledged: Callable[[Witness, float], None]) -> None:
        record, versions = self._record, count(1)
        while True:
            with contextlib.suppress(OSError):
                observer = self.observer = await self._connect()
                while True:
                    call = Call("publish", _name(self.name), next(versions), time.monotonic())
                    record.witnessed.append(call)
                    try:
                        await observer.publish(call.name, b"%d" % call.version)
                    except NotStored:
                        if not self._has_met_full_disk(call):
                            raise
                        break
                    call.ended = time.monotonic()
                    began = record.terms[observer.instance]
                    if any(began < other < call.began for other in record.terms.values()):
                        text = f"{self.name} acknowledged a write of {record.when(call.began)}"
                        record.violate("unfenced", f"{text}, after its successor had begun")
                    acknowledged(self, call.began)
                    await asyncio.sleep(PACE_SECONDS)
            await asyncio.sleep(PACE_SECONDS)

    async def read(self) -> None:
        while True:
            with contextlib.suppress(OSError):
                observer = await self._connect()
                while True:
                    for name in map(_name, self._record.plan.schedulers):
                        began, found = time.monotonic(), await observer.read(name)
                        if found is not None or not self._has_met(FORGETTING):
                            call = Call("read", name, int(found or 0), began, time.monotonic())
                            self._record.witnessed.append(call)
                    await asyncio.sleep(2 * PACE_SECONDS)
            await asyncio.sleep(PACE_SECONDS)

    def _has_met(self, kinds: Container[str]) -> bool:
        return any(each.fault.kind in kinds for each in self._record.injected)

    def _has_met_full_disk(self, call: Call) -> bool:
        return any(
            each.fault.kind == "fill-disk" and each.fault.manner != "standbys"
            for each in self._record.injected
            if each.overlaps(call.began, None)
        )

    async def _connect(self) -> Observer:
        observer = await Observer.of(self._address, self._token)
        self._record.terms.setdefault(observer.instance, time.monotonic())
        return observer


def _name(scheduler: str) -> str:
    return f"witness-of-{scheduler}"
