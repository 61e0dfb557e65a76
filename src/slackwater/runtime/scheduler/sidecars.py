"""Runs clients' functions on the scheduler's machine, in processes apart from the scheduler."""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
import socket
import subprocess
import sys
from collections.abc import Container
from dataclasses import dataclass
from functools import partial

from msgspec.msgpack import Decoder

from slackwater.config.settings import NETWORKS_VARIABLE, SchedulerSettings
from slackwater.core.scheduler.machine import SchedulerMachine
from slackwater.net.channel import Channel, wrap
from slackwater.net.tokens import TOKEN_VARIABLE, token_folder
from slackwater.protocol.sidecars import Sharing, SidecarCall
from slackwater.protocol.tokens import WORKER_TICKET
from slackwater.runtime.serving import Errands
from slackwater.system.confinement import can_confine

_BYTES = Decoder(bytes)
_CALL = Decoder(SidecarCall)


class _Sidecar:
    """One process that takes calls in turn. The next call replaces it if it has ended."""

    def __init__(self, environment: dict[str, str], hidden: list[str]) -> None:
        self._start = partial(_start, environment, hidden)
        self._turn = asyncio.Lock()
        self._running: tuple[Channel, subprocess.Popen[bytes]] | None = None

    async def call(self, call: bytes) -> bytes | None:
        async with self._turn:
            if self._running and self._running[0].closed:
                await self.end()
            try:
                channel, _ = self._running = self._running or await self._start()
                channel.send(call)
                return await channel.receive(_BYTES)
            except OSError:
                await self.end()
                return None

    async def end(self) -> None:
        running, self._running = self._running, None
        if running:
            await _end(*running)


@dataclass(slots=True)
class _Latest:
    """A client's last call, which it sends again if its connection breaks."""

    sidecar: _Sidecar
    number: int
    answer: asyncio.Task[bytes | None]


class Sidecars:
    """A client's own process lasts as long as its session, and the shared one as the scheduler.

    Once there are users, all but an operator's own are confined, or any user could take the token.
    """

    def __init__(
        self, errands: Errands, settings: SchedulerSettings, machine: SchedulerMachine
    ) -> None:
        environment = {name: value for name, value in os.environ.items() if name != TOKEN_VARIABLE}
        self._errands = errands
        self._machine = machine
        self._environment = environment | {NETWORKS_VARIABLE: settings.trusted_networks}
        secrets = settings.state_dir, token_folder(), settings.scheduler_file
        self._secrets = [os.path.expanduser(each) for each in secrets if each]
        self._shared = {is_confined: self._new(is_confined) for is_confined in (False, True)}
        self._latest: dict[tuple[int, int, Sharing], _Latest] = {}  # by session, ticket and kind

    def _new(self, is_confined: bool) -> _Sidecar:
        return _Sidecar(self._environment, self._secrets if is_confined else [])

    def _first_for(self, call: SidecarCall, ticket: int) -> _Sidecar:
        has_users = self._machine.has_users()
        if call.shared is Sharing.OWN:
            return self._new(has_users and bool(ticket))
        return self._shared[has_users or (call.shared is Sharing.IN_MEMORY and can_confine())]

    async def serve(self, client: Channel) -> None:
        machine, ticket = self._machine, client.ticket
        while (call := await client.receive(_CALL)).instance == machine.links.identity.instance:
            if ticket == WORKER_TICKET or not machine.clients.still_accepts(ticket, client.token):
                return
            latest = self._latest.get(key := (call.session, ticket, call.shared))
            if call.pickled is None:
                if latest and latest.number == call.number:
                    self._give_up(self._latest.pop(key))
                continue
            if latest is None or latest.number < call.number:
                sidecar = latest.sidecar if latest else self._first_for(call, ticket)
                answer = asyncio.create_task(sidecar.call(call.pickled))
                latest = self._latest[key] = _Latest(sidecar, call.number, answer)
            latest.answer.add_done_callback(partial(_send_answer, client))

    def sweep(self, sessions: Container[int]) -> None:
        for key in [key for key in self._latest if key[0] not in sessions]:
            self._give_up(self._latest.pop(key))

    def _give_up(self, latest: _Latest) -> None:
        if latest.sidecar not in self._shared.values():
            latest.answer.cancel()
            self._errands.start(latest.sidecar.end())


def _send_answer(client: Channel, answer: asyncio.Task[bytes | None]) -> None:
    if answer.cancelled():
        client.close()
    else:
        client.send(answer.result())


async def _start(
    environment: dict[str, str], hidden: list[str]
) -> tuple[Channel, subprocess.Popen[bytes]]:
    ours, theirs = socket.socketpair()
    with theirs:
        return await wrap(ours), subprocess.Popen(
            [sys.executable, "-m", "slackwater.task.sidecar", str(theirs.fileno()), *hidden],
            stdin=subprocess.DEVNULL,
            pass_fds=[theirs.fileno()],
            env=environment,
            start_new_session=True,
        )


async def _end(channel: Channel, process: subprocess.Popen[bytes]) -> None:
    channel.abort()
    with contextlib.suppress(ProcessLookupError):
        os.killpg(process.pid, signal.SIGKILL)
    await asyncio.to_thread(process.wait)
