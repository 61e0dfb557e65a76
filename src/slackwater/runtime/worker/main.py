"""The worker process: drives its state machine with real sockets, processes, memory and disk."""

from __future__ import annotations

import asyncio
import contextlib
import gc
import logging
import os
import signal
import time
from collections.abc import Callable
from functools import partial
from typing import Any

import uvloop
from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB, MIN_MEMORY_LIMIT
from slackwater.config.settings import WorkerSettings
from slackwater.config.versions import versions
from slackwater.core.worker import effects, events
from slackwater.core.worker.enrolment import most_held, most_listed
from slackwater.core.worker.machine import LEAST_LINGER, WorkerMachine
from slackwater.core.worker.processes.pool import MOST_FRESH
from slackwater.core.worker.processes.tree import FRESH_PROCESS
from slackwater.core.worker.warming import sharing_slack
from slackwater.net import links
from slackwater.net.addresses import contact_of
from slackwater.net.bulk import Threads
from slackwater.net.channel import Channel
from slackwater.net.interfaces import outward_host
from slackwater.net.schedulers import NoScheduler, Schedulers, giving_up_after
from slackwater.protocol import workers as link
from slackwater.protocol.base import Ping, Rejected
from slackwater.protocol.environments import NAME
from slackwater.protocol.exchanges import Partners
from slackwater.protocol.intents import Intent, IntentRecorded
from slackwater.protocol.observing import Probe, Probed
from slackwater.protocol.pauses import HUNG_DISK
from slackwater.protocol.plugins import LastWords, PluginState
from slackwater.protocol.post import GetByPost, Post, Posted
from slackwater.protocol.store import Deposit, Deposited, Proxy, Unserved, UseStore
from slackwater.protocol.tasks import Erred, Run
from slackwater.protocol.tokens import Keyring, Tokens
from slackwater.protocol.truces import Farewell
from slackwater.runtime import StartError
from slackwater.runtime.health import answering_probes
from slackwater.runtime.serving import end, listen_or_refuse, resolve, stop_on_error
from slackwater.runtime.worker.arena import Arena
from slackwater.runtime.worker.board import SharedBoard
from slackwater.runtime.worker.effects import Performer
from slackwater.runtime.worker.intents import Intents
from slackwater.runtime.worker.pleas import Pleas
from slackwater.runtime.worker.sightings import Sightings
from slackwater.runtime.worker.slots import SlotDriver
from slackwater.runtime.worker.spill.file import SpillFile
from slackwater.runtime.worker.spill.owners import take_successors_note
from slackwater.runtime.worker.transfer.depositing import Depositing
from slackwater.runtime.worker.transfer.peers import Peers
from slackwater.runtime.worker.transfer.routes import Routes
from slackwater.runtime.worker.transfer.sections import Sections
from slackwater.runtime.worker.transfer.shuffle import Gathering, count_links
from slackwater.runtime.worker.transfer.stored_blocks import StoredBlocks
from slackwater.system.heap import limit_arenas
from slackwater.system.liveness import this_process
from slackwater.system.requirements import Unsupported, check_machine

log = logging.getLogger(__name__)

TICK_SECONDS = 0.1
SILENT_TICKS = 150  # from the scheduler, before the link is given up for a new one
CONNECT_SECONDS = 15.0
RECONNECT_SECONDS, MOST_RECONNECT_SECONDS, BACKOFF_SHARE = 0.1, 0.25, 0.02  # of the wait so far
QUIET_SECONDS = 10.0  # without a scheduler, after which the log says so
LAST_WORDS_SECONDS = 2.0
MOST_MESSAGES = 4_096  # in one frame, which is then at most a few MiB
COPY_LINKS = 64  # that are accepted, beyond those of exchanges
MOST_LINK_THREADS = 4  # each way
MOST_UNSENT = 2 * MIB  # past which tasks' prints are dropped
_TO_WORKER = Decoder(list[link.ToWorker])


OnToken = Callable[[str], None]
OnLosses = Callable[[list[PluginState]], None]


def run_worker(
    address: str,
    settings: WorkerSettings,
    token: str,
    on_token: OnToken,
    on_losses: OnLosses,
    folder_lasts: bool,
    abandon: Callable[[int], object],
    health_port: int = 0,
) -> int:
    """Returns how many results and tasks it left. `on_losses` hears of its last teardowns.

    If the disk hangs, `abandon` gets that number and must exit, as Python would wait for threads.
    """
    least = MIN_MEMORY_LIMIT + (min(settings.slots, MOST_FRESH) - 1) * FRESH_PROCESS
    if settings.memory_limit < least:
        raise StartError(
            f"a memory limit of {settings.memory_limit / MIB:g} MiB is too small: "
            f"{settings.slots} slot(s) need at least {least // MIB} MiB"
        )

    async def main() -> int:
        worker = Worker(address, settings, token, on_token, on_losses)
        async with answering_probes(settings.host, health_port, worker.obstacle):
            await worker.run()
        if worker.in_folder and not folder_lasts:
            text = "%d results go with the temporary spill folder: give --spill-dir to keep them"
            log.error(text, worker.in_folder)
            worker.left = worker.in_folder
        if worker.has_left_disk:
            log.error("stopping without tidying up, as %s", HUNG_DISK)
            abandon(worker.left)
        return worker.left

    try:
        check_machine()
        limit_arenas(settings.memory_limit // 64)
        return uvloop.run(main())
    except Unsupported as error:
        raise StartError(str(error)) from None


class Worker:
    """Reports what happens to the machine, and carries out what it decides. It decides nothing."""

    def __init__(
        self,
        scheduler: str,
        settings: WorkerSettings,
        first_token: str,
        on_token: OnToken,
        on_losses: OnLosses,
    ) -> None:
        self._on_token = on_token
        self._on_losses, self._process_id = on_losses, int.from_bytes(os.urandom(7))
        self._schedulers = schedulers = Schedulers(
            scheduler, as_worker=True, file=settings.scheduler_file
        )
        self._settings = settings
        self._token = token = Keyring(first_token)
        self._loop = asyncio.get_running_loop()
        self._stopped: asyncio.Future[None] = self._loop.create_future()
        self._arena = arena = Arena(
            settings.memory_limit, sharing_slack(settings.memory_limit, settings.slots)
        )
        self._spill = spill = SpillFile(settings, arena)
        board = SharedBoard(settings.memory_limit)
        self._machine = machine = WorkerMachine(settings, 0, span=arena.span, cards=board)
        self._slots = SlotDriver(
            *(machine, arena, spill, settings, self._step, self._is_congested, schedulers, token),
            Sightings(self._send_later),
            board,
        )
        self._stored = StoredBlocks(lambda: self._depositing.porter(), self._answer)
        self._sections = sections = Sections(
            *(settings.memory_limit, arena, spill, machine.store.find, self._report, self._step),
            self._stored,
        )
        threads = Threads(min(1 + settings.slots // 2, MOST_LINK_THREADS))
        self._routes = routes = Routes(token, self._act_on, self._post)
        self._gathering = Gathering(
            settings.memory_limit,
            settings.slots,
            arena,
            spill,
            sections,
            threads,
            schedulers,
            token,
            self._act_on,
            routes,
        )
        self._pleas = Pleas(machine, token, self._step)
        self._peers = Peers(
            settings.memory_limit,
            arena,
            spill,
            sections,
            schedulers,
            token,
            self._report,
            self._step,
            self._pleas.answer,
            threads,
            routes,
        )
        self._depositing = Depositing(
            machine.ledger, arena, spill, self._peers.lend, self._act_on, self._answer
        )
        self._slots.porter_memory = self._depositing.memory
        self._intents = Intents(self._answer)
        self._slots.declare = self._intents.ask
        self._performer = Performer(
            *(arena, spill, self._slots, sections, self._gathering, self._peers, self._pleas),
            *(self._depositing, self._step, self._exit),
        )
        self._done = self._performer.done
        self._slots.pacing.has_news = self._done.__len__
        self._channel: Channel | None = None
        self._unsent: list[link.FromWorker] = []
        self._lingering: asyncio.TimerHandle | None = None
        self._has_served = self._is_stopping = self._has_written_out = False
        self._ending: Exception | None = None
        self.left = self.in_folder = 0  # see Exit
        ledger = machine.ledger
        self._report(spill.find_leftovers(most_listed(ledger), most_held(ledger, settings)))

    async def run(self) -> None:
        settings, loop = self._settings, self._loop
        stop_on_error(self._stopped)
        loop.add_signal_handler(signal.SIGINT, self._stop)
        loop.add_signal_handler(signal.SIGTERM, self._terminate, events.Signal.TERMINATED)
        loop.add_signal_handler(signal.SIGUSR1, self._terminate, events.Signal.DISMISSED)
        try:
            # Once, as a later look-up may fail for a while.
            self._bound = resolve(settings.host, settings.port)
            peers = count_links(settings.memory_limit) + COPY_LINKS
            self._listener = await listen_or_refuse(
                settings.host, settings.port, self._token, self._serve_peer, peers
            )
            self._act_on(events.Signal.TICK)
            gc.freeze()
            duties: asyncio.Future[Any] = asyncio.gather(self._serve(), self._keep_time())
            try:
                await asyncio.wait([duties, self._stopped], return_when=asyncio.FIRST_COMPLETED)
                (duties if duties.done() else self._stopped).result()
            finally:
                duties.cancel()
                with contextlib.suppress(asyncio.CancelledError):
                    await duties
        finally:
            self._spill.catalogue.recorders = self._machine.recorders
            is_whole = self._spill.prober.run(partial(self._spill.close, self._machine.unrecorded))
            if is_whole is None:  # the disk hangs
                is_whole = not self._spill.catalogue
            if not is_whole and self._has_written_out:
                log.error(
                    "stopping with results lost: %s is removed or not whole", self._spill.path
                )
                self.left = max(self.left, 1)
            self._depositing.close()
            await self._close_slots()

    @property
    def has_left_disk(self) -> bool:
        return self._spill.prober.gave_up

    def obstacle(self) -> str:
        """Why it takes no work. A pause for memory is part of its work."""
        if self._machine.health.draining:
            return "stopping"
        return "" if self._channel and self._has_served else "waiting for the scheduler"

    async def _serve_peer(self, channel: Channel, purpose: links.Purpose) -> None:
        if purpose is links.Purpose.PACKAGE and not channel.ticket:
            return await self._slots.packages.serve(channel)
        await self._peers.serve(channel, purpose)

    async def _close_slots(self) -> None:
        """Teardowns may outlast its link, so it tells of them on another: see LastWords."""
        setup, name = self._machine.slots.setup, self._settings.name

        async def connect(at_stake: list[PluginState]) -> Channel | None:
            with contextlib.suppress(OSError, links.WrongToken, links.WrongVersion):
                async with asyncio.timeout(LAST_WORDS_SECONDS):
                    channel = await self._schedulers.connect(self._token, LAST_WORDS_SECONDS)
                channel.send([LastWords(name, self._process_id, at_stake)])
                return channel
            return None

        connecting = asyncio.create_task(connect(setup.at_stake())) if setup.tears_down else None
        await self._slots.close(connecting)
        self._send_later(Farewell())
        self._send()
        if lost := setup.last_losses():
            self._on_losses(lost)
        if connecting and (channel := await connecting):
            channel.send([LastWords(name, self._process_id, lost)])
            with contextlib.suppress(TimeoutError):  # the scheduler hangs up once it has read them
                await asyncio.wait_for(channel.watch(lambda: None), LAST_WORDS_SECONDS)

    def _terminate(self, how: events.Signal) -> None:
        self._spill.catalogue.note_leaving()
        if tasks := len(self._machine.assigned):
            log.info("stopping, but first finishing up to %d tasks; SIGINT stops at once", tasks)
        self._act_on(how)

    def _exit(self, order: effects.Exit) -> None:
        if self._is_stopping:
            return
        if order.unsaved:
            why = order.error or "the spill disk did not take them"
            log.error("stopping with %d results unsaved: %s", order.unsaved, why)
        elif order.left:
            log.error("stopping with %d results that no other worker took", order.left)
        if order.killed:
            log.error("stopping with %d tasks still running, which are killed", order.killed)
        self.left = order.left + order.killed
        self.in_folder, self._has_written_out = order.in_folder, True
        self._stop()

    def _stop(self) -> None:
        self._is_stopping = True  # or the last step's Exit would lead back here
        self._machine.stop()
        self._step()
        end(self._stopped, self._ending)

    async def _serve(self) -> None:
        """A worker that can't go on first writes out its results, for its next start."""
        try:
            await self._stay_connected()
        except (StartError, NoScheduler) as error:
            self._ending = error
            if self._channel is not None:
                self._channel.abort()
                self._channel = None
                self._report(events.Signal.DISCONNECTED)
            self._hear([link.Stop()])

    async def _stay_connected(self) -> None:
        known = versions() | ({NAME: name} if (name := self._settings.environment) else {})
        while True:
            async with giving_up_after(self._settings.death_timeout):
                channel = await self._connect()
            self._unsent.clear()
            channel.favour()
            self._channel = channel
            self._routes.address = address = self._address(channel)
            self._slots.packages.address = address
            self._act_on(events.Connected(address, self._process_id, known))
            await channel.pump(_TO_WORKER, self._hear)
            self._channel = None
            self._act_on(events.Signal.DISCONNECTED)
            log.info("lost the scheduler; reconnecting")
            await asyncio.sleep(RECONNECT_SECONDS)

    async def _connect(self) -> Channel:
        said, has_warned = "", False
        while True:
            try:
                return await self._schedulers.connect(self._token, CONNECT_SECONDS)
            except (links.WrongToken, links.WrongVersion) as error:
                if not self._has_served or isinstance(error, links.WrongVersion):
                    raise StartError(str(error)) from None
                if said != (said := str(error)):  # a state folder of its own has its own token
                    log.warning("waiting for a scheduler with the right state folder: %s", said)
            except OSError as error:
                log.debug("waiting for the scheduler: %s", error)
                if self._schedulers.waited > QUIET_SECONDS and not has_warned:
                    has_warned, where = True, ", ".join(self._schedulers.addresses)
                    log.warning("still waiting for the scheduler at %s: %s", where, error)
            pause = min(BACKOFF_SHARE * self._schedulers.waited, MOST_RECONNECT_SECONDS)
            await asyncio.sleep(max(pause, RECONNECT_SECONDS))

    def _address(self, channel: Channel) -> str:
        host, bound = self._settings.host, self._bound
        contact = self._settings.contact_address
        if bound.is_loopback and channel.encrypted and not contact:
            raise StartError(
                f"the scheduler is on another machine, so peers there can't reach {host}: "
                f"start this worker with --host {channel.local_host}"
            )
        host = outward_host(channel.local_host) if bound.is_unspecified else host
        return contact_of(contact, host, self._listener.port)

    def _hear(self, messages: list[link.ToWorker]) -> None:
        now = time.monotonic()
        for message in messages:
            if type(message) is Run:
                pass
            elif isinstance(message, link.WorkerWelcome):
                self._listener.use_certificate(message.certificate)
                self._has_served = True
                self._intents.ask_again()
                self._stored.forget_all()
                if not message.has_store:
                    self._depositing.use(UseStore("", 0))
            elif isinstance(message, Ping):
                self._schedulers.learn(message.schedulers)
                self._schedulers.direct = message.direct or self._schedulers.direct
            elif isinstance(message, Tokens):
                if message.tokens[0] != self._token.tokens[0]:
                    self._on_token(message.tokens[0])  # before the answer lets the change finish
                self._token.tokens = message.tokens
                self._answer(message)
            elif isinstance(message, Rejected):
                if message.final:
                    raise StartError(f"the scheduler refused this worker: {message.reason}")
                log.warning("the scheduler put this worker off: %s", message.reason)
            elif isinstance(message, Probe):
                self._slots.recorder.probe(message, self._answer)
            elif isinstance(message, UseStore):
                self._depositing.use(message)
            elif isinstance(message, Deposit):
                self._depositing.deposit(message)
            elif isinstance(message, Proxy):
                self._stored.told(message)
            elif isinstance(message, IntentRecorded):
                self._intents.answered(message)
            elif isinstance(message, GetByPost):
                self._peers.serve_by_post(message, self._post)
            elif isinstance(message, Partners):
                self._gathering.open_ahead(message.addresses)
            elif isinstance(message, Posted):
                self._routes.post.answered(message)
            self._machine.handle(message, now)
        self._step()

    def _answer(self, answer: Probed | Deposited | Unserved | Intent | Tokens) -> None:
        self._unsent.append(answer)
        self._send()

    def _post(self, message: Post) -> None:
        """With the others of this turn of the loop."""
        self._send_later(message)
        self._loop.call_soon(self._send)

    def _send_later(self, message: link.FromWorker) -> None:
        """With the next report or heartbeat."""
        if self._channel is not None:
            self._unsent.append(message)

    async def _keep_time(self) -> None:
        heard = silent_ticks = 0.0
        while True:
            calm = 0.0 if self._slots.must_watch else self._machine.calm_until - time.monotonic()
            await asyncio.sleep(pause := max(calm, TICK_SECONDS))
            spill, peers = self._spill, self._peers
            rates = spill.rate.value, peers.rate, spill.free_space, peers.sent, peers.reading
            self._report(events.Rates(*rates, spill.disk_size, peers.served, spill.file_system))
            self._routes.senders.tick()
            self._slots.tick()
            spill.catalogue.recorders = self._machine.recorders
            spill.catalogue.flush()
            if self._machine.health.draining and take_successors_note(spill.path):
                self._report(events.Signal.REPLACED)
            if spill.hangs.tick(pause):
                self._report(events.Signal.READS_HUNG)
            is_silent = spill.prober.tick(pause, self._slots.leans_on_disk)
            if spill.write_hangs.tick(pause) or is_silent:
                self._report(events.Signal.WRITES_HUNG)
            for index in self._slots.find_stuck(pause, is_silent):
                spill.prober.suspect()
                self._report(events.StuckOnDisk(index))
            self._act_on(events.Signal.TICK)
            if (channel := self._channel) is not None:
                # Any byte counts, since on a busy link one frame may take long.
                is_silent = channel.last_heard == heard
                silent_ticks = silent_ticks + pause / TICK_SECONDS if is_silent else 0
                heard = channel.last_heard
                if silent_ticks > SILENT_TICKS:
                    channel.abort()

    def _is_congested(self) -> bool:
        return self._channel is not None and self._channel.unsent > MOST_UNSENT

    def _report(self, event: events.Event) -> None:
        self._machine.handle(event, time.monotonic())

    def _act_on(self, event: events.Event) -> None:
        self._report(event)
        self._step()

    def _step(self) -> None:
        if self._stopped.done():
            return
        self._slots.before_step()
        while self._done:
            (work, events_of), now = self._done.popleft(), time.monotonic()
            for event in events_of(work.result()):
                self._machine.handle(event, now)
        ready = self._machine.ready(time.monotonic(), self._slots.pacing.is_gathering)
        if ready.greeting is not None:
            assert self._channel is not None
            for page in ready.greeting:
                if isinstance(page, link.Register):
                    page.identity = this_process(page.address.rpartition(":")[0].strip("[]"))
                self._channel.send([page])
        if ready.effects:
            self._performer.perform(ready.effects)
            if self._arena.unfreed and not self._arena.is_counted.is_set():
                self._loop.call_soon(self._step)
        self._slots.pacing.after_step()
        if ready.messages:
            self._unsent += ready.messages
            have_waited = self._slots.pacing.is_gathering and not self._machine.is_behind
            if have_waited or not self._machine.linger:
                self._send()
            elif self._lingering is None:
                self._lingering = self._loop.call_later(LEAST_LINGER, self._send)

    def _send(self) -> None:
        if self._lingering is not None:
            self._lingering.cancel()
            self._lingering = None
        messages, start = self._unsent, 0
        self._unsent = []
        for count, message in enumerate(messages, 1) if self._channel else ():
            # An exception may be several MiB.
            if type(message) is Erred or count in (len(messages), start + MOST_MESSAGES):
                assert self._channel is not None
                self._channel.send(messages[start:count])
                start = count
