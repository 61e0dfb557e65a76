"""The worker process: drives its state machine with real sockets, processes, memory and disk."""

from __future__ import annotations

import asyncio
import contextlib
import gc
import ipaddress
import logging
import os
import shutil
import signal
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from typing import Any

import uvloop
from msgspec.msgpack import Decoder

from slackwater.config.limits import HEARTBEAT_SECONDS, MIB, MIN_MEMORY_LIMIT
from slackwater.config.settings import WorkerSettings
from slackwater.config.versions import versions
from slackwater.core.worker import effects
from slackwater.core.worker.extents import whole_pages
from slackwater.core.worker.machine import WorkerMachine
from slackwater.core.worker.slots import FRESH_PROCESS
from slackwater.net import links
from slackwater.net.channel import Channel
from slackwater.protocol import workers as link
from slackwater.protocol.base import Output, Rejected, superseded
from slackwater.protocol.slots import FromSlot, Raised, Result, Usage
from slackwater.runtime import StartError
from slackwater.runtime.arena import Arena
from slackwater.runtime.peers import Peers
from slackwater.runtime.processes import TaskProcess
from slackwater.runtime.serving import listen_or_refuse, stop_on_error
from slackwater.runtime.spill import SpillFile, batches
from slackwater.runtime.watchdog import CLOSE_WATCH_SECONDS, Watchdog
from slackwater.task.environment import task_environment

log = logging.getLogger(__name__)

TICK_SECONDS = 0.1
SILENT_TICKS = 150  # from the scheduler, before the link is given up for a new one
CONNECT_SECONDS = 15.0
RECONNECT_SECONDS = 0.1
LINGER_SECONDS = 0.003  # for which a worker with plenty queued gathers its reports into one frame
MOST_PEERS = 64
MOST_UNSENT = 2 * MIB  # past which tasks' prints are dropped
_TO_WORKER = Decoder(list[link.ToWorker])


def run_worker(address: str, settings: WorkerSettings, token: str) -> None:
    least = MIN_MEMORY_LIMIT + (settings.slots - 1) * FRESH_PROCESS
    if settings.memory_limit < least:
        raise StartError(
            f"a memory limit of {settings.memory_limit / MIB:g} MiB is too small: "
            f"{settings.slots} slot(s) need at least {least // MIB} MiB"
        )

    async def main() -> None:
        await Worker(links.format_address(*links.parse_address(address)), settings, token).run()

    uvloop.run(main())


class Worker:
    def __init__(self, scheduler: str, settings: WorkerSettings, token: str) -> None:
        self._scheduler = scheduler
        self._settings = settings
        self._token = token
        self._loop = asyncio.get_running_loop()
        self._stopped: asyncio.Future[None] = self._loop.create_future()
        self._arena = Arena(settings.memory_limit)
        self._spill = SpillFile(settings.spill_dir, self._arena)
        self._files = self._spill.path.with_name(self._spill.path.name + "-files")
        self._watchdog = Watchdog(settings.memory_limit)
        self._machine = WorkerMachine(settings, self._watchdog.overhead(0))
        self._machine.store.now = time.monotonic()
        self._peers = Peers(
            self._machine.store, self._arena, self._spill, scheduler, token, self._step
        )
        self._processes: dict[int, TaskProcess] = {}
        self._channel: Channel | None = None
        self._lingering: asyncio.TimerHandle | None = None
        self._watching = False
        self._measured_heap = 0
        self._silent_ticks = 0
        self._beat = 0.0
        self._instances: list[int] = []  # of the schedulers that it has worked for, in order

    async def run(self) -> None:
        settings, loop = self._settings, self._loop
        stop_on_error(self._stopped)
        loop.add_signal_handler(signal.SIGINT, self._stop)
        loop.add_signal_handler(signal.SIGTERM, self._drain)
        shutil.rmtree(self._files, ignore_errors=True)
        try:
            self._listener = await listen_or_refuse(
                settings.host, settings.port, self._token, self._peers.serve, MOST_PEERS
            )
            self._step()
            gc.freeze()
            duties: asyncio.Future[Any] = asyncio.gather(self._stay_connected(), self._keep_time())
            try:
                await asyncio.wait([duties, self._stopped], return_when=asyncio.FIRST_COMPLETED)
                (duties if duties.done() else self._stopped).result()
            finally:
                duties.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await duties
        finally:
            for process in self._processes.values():
                process.kill()
            self._spill.remove()
            shutil.rmtree(self._files, ignore_errors=True)
            await asyncio.gather(
                *(p.life for p in self._processes.values()), return_exceptions=True
            )

    def _stop(self) -> None:
        if not self._stopped.done():
            self._stopped.set_result(None)

    def _drain(self) -> None:
        if self._channel is None:
            self._stop()
        self._machine.drain()
        self._loop.call_later(self._settings.drain_timeout, self._stop)
        self._step()

    async def _stay_connected(self) -> None:
        process_id, known = int.from_bytes(os.urandom(7)), versions()
        while True:
            try:
                channel = await links.connect(
                    self._scheduler, self._token, links.Purpose.CONTROL, CONNECT_SECONDS
                )
            except (links.WrongToken, links.WrongVersion) as error:
                raise StartError(str(error)) from None
            except OSError as error:
                log.debug("waiting for the scheduler: %s", error)
            else:
                replaced = superseded(self._instances)
                channel.send(
                    [self._machine.register(self._address(channel), process_id, known, replaced)]
                )
                self._channel, self._silent_ticks = channel, 0
                await channel.pump(_TO_WORKER, self._hear)
                self._channel = None
                self._machine.disconnected()
                self._step()
                log.info("lost the scheduler; reconnecting")
            if self._machine.health.draining:
                self._stop()
            await asyncio.sleep(RECONNECT_SECONDS)

    def _address(self, channel: Channel) -> str:
        host = self._settings.host
        bound = ipaddress.ip_address(socket.getaddrinfo(host, None)[0][4][0])
        if bound.is_loopback and channel.encrypted:
            raise StartError(
                f"the scheduler is on another machine, so peers there can't reach {host}: "
                f"start this worker with --host {channel.local_host}"
            )
        return links.format_address(
            channel.local_host if bound.is_unspecified else host, self._listener.port
        )

    def _hear(self, messages: list[link.ToWorker]) -> None:
        machine = self._machine
        machine.store.now, self._silent_ticks = time.monotonic(), 0
        for message in messages:
            if isinstance(message, link.WorkerWelcome):
                self._listener.use_certificate(message.certificate)
                if message.instance not in self._instances:
                    self._instances.append(message.instance)
            elif isinstance(message, Rejected):
                if message.final:
                    raise StartError(f"the scheduler refused this worker: {message.reason}")
                log.warning("the scheduler put this worker off: %s", message.reason)
            else:
                machine.handle(message)
        self._step()

    async def _keep_time(self) -> None:
        machine = self._machine
        while True:
            await asyncio.sleep(TICK_SECONDS)
            machine.store.now = now = time.monotonic()
            overhead = self._measure()
            held = self._inspect() + overhead - self._watchdog.slack + machine.ledger.heap
            health = machine.health
            health.peak = max(health.peak, held + self._arena.resident)
            machine.tick()
            self._silent_ticks += 1
            if self._channel is not None and self._silent_ticks > SILENT_TICKS:
                self._channel.abort()
            health.disk_rate, health.network_rate = self._spill.rate.value, self._peers.rate
            self._step()
            if now - self._beat > HEARTBEAT_SECONDS - TICK_SECONDS / 2:
                self._report()

    def _measure(self) -> int:
        self._measured_heap = self._machine.ledger.heap
        self._machine.measured(overhead := self._watchdog.overhead(self._measured_heap))
        return overhead

    def _inspect(self) -> int:
        """Ends any task that is over its allowance. Returns what the task processes hold."""
        total = 0
        for slot in self._machine.slots.all:
            if pid := self._processes[slot.index].pid:
                total += (held := self._watchdog.held(slot, pid))
                if slot.retired is None and self._watchdog.has_overrun(slot, held):
                    self._machine.slot_died(slot.index, -signal.SIGKILL, overran=True)
        return total

    def _watch_closely(self) -> None:
        self._inspect()
        self._step()
        self._watching = any(slot.unguarded for slot in self._machine.slots.all)
        if self._watching:
            self._loop.call_later(CLOSE_WATCH_SECONDS, self._watch_closely)

    def _slot_said(self, index: int, message: FromSlot) -> None:
        if isinstance(message, Output) and self._channel and self._channel.unsent > MOST_UNSENT:
            return
        self._machine.store.now = time.monotonic()
        slot = self._machine.slots.all[index]
        ended = slot.unguarded and isinstance(message, Result | Raised)
        if ended and self._watchdog.has_leftovers(self._processes[index].pid):
            assert isinstance(message, Result | Raised)
            slot.outdated, message.usage = True, Usage(slot.allowance, 0)
        if isinstance(message, Result) and (output := slot.output) and output.offset >= 0:
            ends = (output.offset + whole_pages(size) for size in (message.size, output.size))
            self._arena.separate(*ends)  # from the space that the result did not need
        self._machine.slot_said(index, message)
        self._step()

    def _slot_died(self, index: int, code: int) -> None:
        if not self._processes[index].has_spoken and code >= 0:
            raise StartError(f"a task process could not start (exit code {code})")
        self._machine.slot_died(index, code)
        self._step()

    def _step(self) -> None:
        machine = self._machine
        if machine.ledger.heap < self._measured_heap - MIB:
            self._measure()  # heap that the ledger has freed may still be resident
        machine.advance()
        writes, reads = [], []  # these start last, so every punch still comes before them
        for effect in machine.effects:
            if isinstance(effect, effects.Write):
                writes.append(effect.copy)
            elif isinstance(effect, effects.Read):
                self._arena.warm(effect.copy.offset, effect.copy.size)
                reads.append(effect.copy)
            else:
                self._perform(effect)
        machine.effects.clear()
        if writes or reads:
            self._move(writes, self._spill.write, machine.store.written)
            self._move(reads, self._spill.read, machine.store.loaded)
        if not machine.outbox:
            return
        if len(machine.admission.queue) <= 2 * self._settings.slots:
            self._report()
        elif self._lingering is None:
            self._lingering = self._loop.call_later(LINGER_SECONDS, self._report)

    def _report(self) -> None:
        if self._lingering is not None:
            self._lingering.cancel()
            self._lingering = None
        # A frame costs the scheduler more than a message, so the heartbeat rides along if it can.
        if (now := time.monotonic()) - self._beat > HEARTBEAT_SECONDS / 2:
            self._machine.outbox.append(self._machine.measure())
            self._beat = now
        if self._channel is not None:
            self._channel.send(self._machine.outbox)
        self._machine.outbox.clear()

    def _perform(self, effect: effects.Effect) -> None:
        match effect:
            case effects.Tell():
                slot = self._machine.slots.all[effect.slot]
                if slot.output is not None and slot.output.offset >= 0:
                    self._arena.claim(slot.output.offset, slot.output.size)
                self._processes[effect.slot].tell(effect.message)
                if slot.unguarded and not self._watching:
                    self._watching = True
                    self._loop.call_soon(self._watch_closely)
            case effects.Fetch():
                self._arena.warm(effect.copy.offset, effect.copy.size)
                self._peers.fetch(effect.copy, effect.address)
            case effects.Punch():
                (self._spill if effect.on_disk else self._arena).punch(effect.offset, effect.size)
            case effects.Warm():
                outputs = (slot.output for slot in self._machine.slots.all)
                if not any(each and each.offset == effect.offset for each in outputs):
                    self._arena.warm(effect.offset, effect.size)  # while it waits for a source
            case effects.Fill():
                self._arena.claim(effect.offset, len(effect.data))
                self._arena.view(effect.offset, len(effect.data))[:] = effect.data
            case effects.Respawn():
                self._respawn(effect.slot)
            case effects.Install():
                self._install(effect.name, effect.content)
            case effects.Exit():
                self._stop()

    def _move(
        self,
        copies: list[effects.Copy],
        start: Callable[[list[effects.Copy]], Future[Any]],
        report: Callable[[effects.Copy, Any], None],
    ) -> None:
        def finished(batch: list[effects.Copy], work: Future[Any]) -> None:
            for copy, outcome in zip(batch, work.result(), strict=True):
                report(copy, outcome)
            self._step()

        def soon(callback: Callable[[Future[Any]], None], work: Future[Any]) -> None:
            with contextlib.suppress(RuntimeError):  # the worker has stopped meanwhile
                self._loop.call_soon_threadsafe(callback, work)

        for batch in batches(copies):
            start(batch).add_done_callback(partial(soon, partial(finished, batch)))

    def _install(self, name: str, content: bytes) -> None:
        try:
            self._files.mkdir(exist_ok=True)
            (self._files / os.path.basename(name)).write_bytes(content)
            shutil.rmtree(self._files / "__pycache__", ignore_errors=True)
        except (OSError, ValueError) as error:
            log.error("can't store the uploaded file %r: %s", name, error)

    def _respawn(self, index: int) -> None:
        if predecessor := self._processes.get(index):
            predecessor.kill()
        if self._stopped.done():
            return
        arena, pid = self._arena, os.getpid()
        spill_path = f"/proc/{pid}/fd/{self._spill.descriptor}"
        self._processes[index] = process = TaskProcess(
            [str(arena.descriptor), str(arena.span), spill_path, str(self._files), str(pid)],
            arena.descriptor,
            task_environment(os.environ, self._settings.memory_limit),
            predecessor,
            partial(self._slot_said, index),
            partial(self._slot_died, index),
        )
        process.life.add_done_callback(lambda life: life.cancelled() or life.result())
