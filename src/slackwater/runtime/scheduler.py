"""The scheduler process: drives its state machine with real sockets, time and a journal."""

from __future__ import annotations

import asyncio
import gc
import logging
import signal
import time
from collections import OrderedDict
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
import uvloop
from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.config.versions import versions
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.core.state.records import Session, Worker
from slackwater.net.certificate import make_certificate
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose
from slackwater.observe.server import serve_dashboard
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Output, Ping, Rejected
from slackwater.runtime import StartError
from slackwater.runtime.journal import Journal
from slackwater.runtime.mail import frames_of
from slackwater.runtime.policies import TimeLimit, load_policies
from slackwater.runtime.recent import Recent
from slackwater.runtime.relay import Relay
from slackwater.runtime.serving import cannot_listen, listen_or_refuse, stop_on_error

log = logging.getLogger(__name__)

MOST_CONNECTIONS = 16_384
HELLO_SECONDS = 60.0
PING_SECONDS = 2.0
CLIENT_SILENCE_PINGS = 15
ACK_SECONDS = 0.005  # for which changes are gathered into one write
RECORD_SECONDS = 0.1  # the same, for facts that no client waits on
HEAVY_SECONDS = 0.001  # a client whose frame takes longer rests for as long as it took
READING_SECONDS = 0.008  # of workers' reports, in one turn of the loop
FEW_TASKS = 20_000  # with which a full garbage collection is quick
MOST_UNSENT = 16 * MIB  # to one client, past which tasks' prints are dropped
LOGGED_ACTIONS = frozenset({"lost", "pause", "policy-error"})

_HELLO = Decoder(tuple[workers.Register | clients.ClientHello])
_FROM_WORKER = Decoder(list[workers.FromWorker])
_FROM_CLIENT = Decoder(list[clients.FromClient])


def run_scheduler(
    settings: SchedulerSettings, token: str, ready: Callable[[int, int], None]
) -> None:
    # Tasks are untracked, but their lists are not, so only the young are collected routinely.
    gc.set_threshold(2_000, 1 << 30, 1 << 30)
    journal = Journal(settings.state_dir)

    async def main() -> None:
        await Scheduler(settings, token, journal).run(ready)

    try:
        uvloop.run(main())
    finally:
        journal.close()


class Scheduler:
    def __init__(self, settings: SchedulerSettings, token: str, journal: Journal) -> None:
        self._settings = settings
        self._token = token
        self._journal = journal
        self._loop = asyncio.get_running_loop()
        self._stopped: asyncio.Future[None] = self._loop.create_future()
        self._epoch = time.time() - time.monotonic()
        self._instance = time.time_ns()
        self._certificate = make_certificate()
        self._versions = versions()
        policies = load_policies(settings.policies)
        self._machine = SchedulerMachine(
            settings, self._now(), journal.load(), policies, TimeLimit()
        )
        self._recent = Recent(settings.state_dir)
        self._machine.membership.hints = self._recent.read() if self._machine.cluster.tasks else []
        self._machine.cluster.on_decision = self._log
        self._relay = Relay(self._machine, journal, token, self._wake)
        self._channels: dict[Worker | Session, Channel] = {}
        self._unread: OrderedDict[Worker, float] = OrderedDict()  # since when reports have waited
        self._mailed: set[Worker | Session] = set()  # workers, since their last turn for a ping
        self._silence: dict[Session, int] = {}
        self._unpinged: list[tuple[Worker | Session, Channel]] = []
        self._dashboard_port = 0
        self._awake = False
        self._recording: asyncio.TimerHandle | None = None

    async def run(self, ready: Callable[[int, int], None]) -> None:
        settings, host = self._settings, self._settings.host
        stop_on_error(self._stopped)
        for number in (signal.SIGINT, signal.SIGTERM):
            self._loop.add_signal_handler(number, self._stop)
        listener = await listen_or_refuse(
            host, settings.port, self._token, self._serve, MOST_CONNECTIONS
        )
        listener.use_certificate(self._certificate)
        try:
            dashboard = await serve_dashboard(host, settings.dashboard_port, self._token, self._ask)
        except OSError as error:
            raise cannot_listen(host, settings.dashboard_port, error) from None
        self._dashboard_port = dashboard.port
        gc.freeze()
        ready(listener.port, dashboard.port)
        self._loop.call_soon(self._tick, self._now(), 0)
        try:
            await self._stopped
            self._record()
        finally:
            listener.close()
            await dashboard.close()

    def _now(self) -> float:
        return time.monotonic() + self._epoch

    def _stop(self, error: Exception | None = None) -> None:
        if self._stopped.done():
            return
        if error:
            self._stopped.set_exception(error)
        else:
            self._stopped.set_result(None)

    def _log(self, action: str, worker: str, reason: str) -> None:
        if action in LOGGED_ACTIONS:
            log.warning("%s: %r: %s", action, worker, reason)

    def _ask(self, verb: str, arguments: dict[str, Any]) -> Any:
        order = self._machine.ask(verb, arguments)
        try:
            for _ in range(100):
                next(order)
        except StopIteration as end:
            return msgspec.to_builtins(end.value)
        raise TimeoutError("the scheduler is still recovering")

    async def _serve(self, channel: Channel, purpose: Purpose) -> None:
        try:
            if purpose is Purpose.DATA:
                return await self._relay.serve(channel)
            async with asyncio.timeout(HELLO_SECONDS):
                (hello,) = await channel.receive(_HELLO)
            self._machine.cluster.now = self._now()
            if self._instance in hello.superseded:
                channel.send([Rejected("this scheduler has been replaced", final=False)])
                self._stop(StartError("another scheduler has taken over this cluster"))
            elif isinstance(hello, workers.Register):
                await self._serve_worker(channel, hello)
            else:
                await self._serve_client(channel, hello)
        except Exception as error:
            if isinstance(error, OSError):
                raise
            self._stop(error)

    async def _serve_worker(self, channel: Channel, hello: workers.Register) -> None:
        machine = self._machine
        if not await self._is_name_free(hello):
            channel.send([Rejected(f"another worker is named {hello.name!r}")])
            return
        channel.send([workers.WorkerWelcome(self._instance, self._certificate)])
        worker = machine.worker_joined(hello)
        self._channels[worker] = channel
        self._wake()

        def arrived() -> None:
            self._wake()
            self._unread.setdefault(worker, machine.cluster.now)

        await channel.watch(arrived)
        self._unread.pop(worker, None)
        if not self._stopped.done():
            self._wake()
            self._read(worker)
            machine.worker_left(worker)
        del self._channels[worker]
        self._mailed.discard(worker)

    async def _is_name_free(self, hello: workers.Register) -> bool:
        """A namesake may be this worker's own dead predecessor: its next heartbeat tells."""
        rival = self._machine.cluster.workers.get(hello.name)
        if rival is None or rival.process == hello.process or rival.address == hello.address:
            return True
        await asyncio.sleep(0.1)
        heard = rival.heard
        for _ in range(int(10 * self._settings.worker_timeout)):
            await asyncio.sleep(0.1)
            if not rival.alive or rival.heard != heard:
                break
        return not rival.alive or rival.heard == heard

    async def _serve_client(self, channel: Channel, hello: clients.ClientHello) -> None:
        machine = self._machine
        session = machine.client_joined(hello)
        if former := self._channels.get(session):
            former.abort()
        self._channels[session], self._silence[session] = channel, 0
        distinct = {str(w.versions): w.versions for w in machine.cluster.workers.values()}
        known = [self._versions, *distinct.values()]
        channel.send(
            [clients.ClientWelcome(self._instance, session.seq, known, self._dashboard_port)]
        )
        self._wake()

        try:
            while True:
                messages = await channel.receive(_FROM_CLIENT)
                self._wake()
                self._silence[session] = 0
                began = time.thread_time()
                machine.client_said(session, messages)
                if machine.history.awaited and messages and isinstance(messages[-1], clients.Ask):
                    self._record()  # the client now waits, so there is nothing more to gather
                # However fast a client submits, workers and other clients get most of the time,
                # and nearly all of it while workers queue.
                if (spent := time.thread_time() - began) > HEAVY_SECONDS:
                    await asyncio.sleep(spent + self._backlog())
        finally:
            if self._channels.get(session) is channel:
                del self._channels[session], self._silence[session]
                machine.client_left(session)

    def _wake(self) -> None:
        """Deciding waits until all that arrives in this turn of the loop is in."""
        if not self._awake:
            self._awake = True
            self._machine.cluster.now = self._now()
            self._loop.call_soon(self._step)

    def _step(self) -> None:
        """Reads and answers a few workers at a time, so that no turn of the loop is long."""
        machine, unread = self._machine, self._unread
        self._awake = False
        deadline = time.monotonic() + READING_SECONDS
        while unread:
            self._read(unread.popitem(last=False)[0])
            if time.monotonic() > deadline:
                break
        machine.advance(behind=bool(unread))
        self._post()
        if machine.history.urgent:
            self._record()
        elif machine.history.awaited and self._recording is None:
            self._recording = self._loop.call_later(ACK_SECONDS, self._record)
        if unread or machine.busy:
            self._wake()

    def _read(self, worker: Worker) -> None:
        for messages in self._channels[worker].frames(_FROM_WORKER):
            self._machine.worker_said(worker, messages)

    def _backlog(self) -> float:
        """For how long some worker has waited, to be heard or to be given work."""
        return max(map(self._longest_wait, (self._unread, self._machine.turns.waiting)))

    def _longest_wait(self, queue: OrderedDict[Worker, float]) -> float:
        return next((self._now() - since for since in queue.values()), 0.0)

    def _post(self) -> None:
        machine, channels = self._machine, self._channels
        if recent := machine.history.recent:
            self._recent.add(recent)
            recent.clear()
        for peer, mail in machine.take_mail():
            if (channel := channels.get(peer)) is None:
                continue
            if isinstance(peer, Session):
                if channel.unsent > MOST_UNSENT:
                    mail = [message for message in mail if not isinstance(message, Output)]
            elif peer.alive:
                self._mailed.add(peer)
            else:
                channel.abort()
                continue
            for frame in frames_of(mail):
                channel.send(frame)

    def _record(self) -> None:
        if self._recording is not None:
            self._recording.cancel()
            self._recording = None
        history = self._machine.history
        rows, acks = history.take()
        if rows:
            self._journal.write(rows, partial(self._acknowledge, acks))
        if dead := history.dead_literals:
            history.dead_literals = []
            self._journal.delete_literals(dead)

    def _acknowledge(self, acks: list[tuple[Session, clients.ToClient]]) -> None:
        if acks:
            self._wake()
            self._machine.durable(acks)

    def _tick(self, due: float, number: int) -> None:
        cluster = self._machine.cluster
        self._wake()
        cluster.now = began = self._now()
        for worker in self._unread:
            self._machine.membership.hear(worker)  # the delay is ours
        self._machine.tick()
        cluster.longest_cycle = max(cluster.longest_cycle, self._now() - began)
        stall = max(began - due, self._longest_wait(self._unread))
        cluster.longest_stall = max(cluster.longest_stall, stall)
        cluster.lag = 0.8 * cluster.lag + 0.2 * min(max(began - due, self._backlog()), 1)
        if number % round(RECORD_SECONDS / TICK_SECONDS) == 0:
            self._record()
        self._ping(number % round(PING_SECONDS / TICK_SECONDS))
        gc.collect(0)  # frees cancel out of the threshold, so the young could pile up unseen
        if number % round(60 / TICK_SECONDS) == 0:
            self._relay.sweep()
            if len(cluster.tasks) < FEW_TASKS:
                gc.collect()
        self._loop.call_later(TICK_SECONDS, self._tick, self._now() + TICK_SECONDS, number + 1)

    def _ping(self, turn: int) -> None:
        """Pings a share of the peers, so that none goes two rounds without hearing something."""
        if turn == 0:
            self._unpinged = list(self._channels.items())
        for peer, channel in self._unpinged[turn :: round(PING_SECONDS / TICK_SECONDS)]:
            if peer in self._mailed:
                self._mailed.remove(peer)
                continue
            channel.send([Ping()])
            if isinstance(peer, Session) and self._channels.get(peer) is channel:
                self._silence[peer] += 1
                if self._silence[peer] > CLIENT_SILENCE_PINGS:
                    channel.abort()
