"""Questions the scheduler on a link that no fault touches, and times how its view comes right."""

from __future__ import annotations

import asyncio
import contextlib
import os
import secrets
import time
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any, TypeVar

from msgspec.msgpack import Decoder

from faults.plan import FORGETTING
from faults.processes import Process
from faults.record import Record, Said
from slackwater.config.settings import SchedulerSettings
from slackwater.net.channel import Channel
from slackwater.net.schedulers import Schedulers
from slackwater.protocol import clients, workers
from slackwater.protocol.base import SESSION_BITS, Message

DEFAULTS = SchedulerSettings()
POLL_SECONDS = 0.01
MARGIN_SECONDS = 2.0  # on top of a timeout that the scheduler counts in policy cycles
M = TypeVar("M")
_FRAMES = Decoder(list[clients.ToClient])


class NotStored(Exception):
    """The scheduler refused a change."""


class Observer:
    """A session on one connection. Its methods raise OSError once that has ended."""

    def __init__(self, channel: Channel) -> None:
        self.instance = 0  # of the scheduler
        self._channel = channel
        self._turn = asyncio.Lock()
        self._requests, self._changes = count(1), count(1)

    @classmethod
    async def of(cls, address: str, token: str) -> Observer:
        observer = cls(await Schedulers(address).connect(token, 30))
        hello = clients.ClientHello(1 + secrets.randbits(SESSION_BITS - 1), "observer")
        observer.instance = (await observer._call(hello, clients.ClientWelcome)).instance
        return observer

    async def ask(self, verb: str, **arguments: Any) -> Any:
        question = clients.Ask(next(self._requests), verb, arguments)
        return (await self._call(question, clients.Answer)).value

    async def read(self, name: str) -> bytes | None:
        """A name's description: empty if there is no such name, and None if it is out of date."""
        question = clients.Ask(next(self._requests), "dataset", {"name": name})
        answer = await self._call(question, clients.Answer)
        if "out of date" in answer.error:
            return None
        return bytes(answer.value[1]) if answer.value else b""

    async def publish(self, name: str, description: bytes) -> None:
        change = clients.Publish(next(self._changes), name, [], description)
        await self._call(change, clients.Ack, lambda ack: ack.seq >= change.seq)

    async def _call(self, message: Message, kind: type[M], ends: Callable[[M], bool] = bool) -> M:
        async with self._turn:
            self._channel.send([message])
            while True:
                for reply in await self._channel.receive(_FRAMES):
                    if isinstance(reply, clients.Refused):
                        raise NotStored(f"{message} was refused: {reply}")
                    if isinstance(reply, kind) and ends(reply):
                        return reply


class Stopwatch:
    """Times one scheduler process's recovery, and how its view comes right."""

    def __init__(self, record: Record, scheduler: Process, observer: Observer) -> None:
        self._record = record
        self._scheduler = scheduler
        self._ask = observer.ask
        self._started = time.monotonic()

    async def keep_alive(self) -> None:
        with contextlib.suppress(OSError):
            while (await self._ask("status"))["recovering"]:
                await asyncio.sleep(0.1)
            if (waited := self._running_since(self._started)) > (
                DEFAULTS.recovery_wait + MARGIN_SECONDS
            ):
                self._record.violate("slow-recovery", f"it took {waited:.1f} s")
            while status := await self._ask("status"):
                await self._resume_restored(status["jobs"])
                await asyncio.sleep(5)

    async def _resume_restored(self, jobs: list[dict[str, Any]]) -> None:
        """As an operator must, after a start from an old state folder."""
        for job in (each for each in jobs if each["obstacle"] and each["obstacle"]["to_resume"]):
            if not any(each.fault.kind in FORGETTING for each in self._record.injected):
                self._record.violate("hang", f"job {job['id']} waits, with no old state folder")
            self._record.exercised["restored jobs resumed"] += 1
            await self._ask("resume_job", job=job["id"])

    async def time_view(self, hello: Said, known_process: bool) -> None:
        record, link = self._record, hello.link
        with contextlib.suppress(OSError):
            start, queued, wrong = hello.passed, self._queued(), "it was never welcomed"
            while not link.ended_by:
                welcomed = any(isinstance(s.message, workers.WorkerWelcome) for s in link.said)
                waiting = (await self._ask("status"))["recovering"]
                if waiting or not (welcomed or known_process):
                    queued, start = self._queued(), time.monotonic()
                    await asyncio.sleep(POLL_SECONDS)
                    continue  # the clock has not started
                if welcomed:
                    wrong = _difference(hello, await self._ask("has_what")) or ""
                seconds = self._running_since(start) - (self._queued() - queued)
                if seconds > DEFAULTS.policy_interval and not link.ended_by:
                    text = f"{link} at {record.when(start)}, after {seconds:.3f} s"
                    record.violate("stale-view", f"{text}: {wrong or 'right, but late'}")
                    wrong = ""
                if not wrong:
                    record.view_seconds.append(self._running_since(start))
                    return
                await asyncio.sleep(POLL_SECONDS)

    def _running_since(self, start: float) -> float:
        now = time.monotonic()
        return now - start - self._record.stalled(start, now)

    def _queued(self) -> float:
        """Seconds that the scheduler and this process have spent waiting for a core."""
        files = (Path(f"/proc/{pid}/schedstat") for pid in (self._scheduler.child.pid, os.getpid()))
        return sum(int(file.read_text().split()[1]) for file in files) / 1e9


def _difference(hello: Said, view: dict[str, list[tuple[int, str]]]) -> str | None:
    register = hello.message
    assert isinstance(register, workers.Register)
    if register.address not in view:
        return "the worker is not in the view"
    shown = {key for key, _ in view[register.address]}
    certain = {held.key for held in register.inventory}
    possible = set(certain)
    for said in hello.link.said:
        match said.message:
            case workers.Done(key) | workers.Fetched(key):
                possible.add(key)
            case workers.Damaged(key):
                certain.discard(key)
            case workers.Free(copies):
                certain.difference_update(key for key, _ in copies)
    if certain <= shown <= possible:
        return None
    return f"missing {sorted(certain - shown)[:3]}, invented {sorted(shown - possible)[:3]}"
