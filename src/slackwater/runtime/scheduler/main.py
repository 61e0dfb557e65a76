"""The scheduler process: drives its state machine with real sockets, time and a journal."""

from __future__ import annotations

import asyncio
import contextlib
import gc
import logging
import resource
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from math import inf
from pathlib import Path
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from msgspec.msgpack import Decoder

from slackwater.config.limits import KIB, MIB
from slackwater.config.settings import SchedulerSettings
from slackwater.config.versions import versions
from slackwater.core.scheduler.base import events
from slackwater.core.scheduler.base.events import Event, Ready
from slackwater.core.scheduler.machine import TICK_SECONDS, SchedulerMachine
from slackwater.net.addresses import contact_of
from slackwater.net.certificate import make_certificate
from slackwater.net.channel import Channel
from slackwater.net.interfaces import direct_host, reachable_name
from slackwater.net.links import Purpose
from slackwater.net.tokens import new_token
from slackwater.observe.server import serve_dashboard
from slackwater.protocol import clients, workers
from slackwater.protocol.backups import RESTORED_FILE
from slackwater.protocol.base import Message, Output, Ping, Rejected
from slackwater.protocol.plugins import LastWords
from slackwater.protocol.tasks import Lease
from slackwater.protocol.tokens import WORKER_TICKET
from slackwater.protocol.trunk import Setup
from slackwater.runtime import StartError
from slackwater.runtime.liveness import watch_for_ended
from slackwater.runtime.scheduler import bulk
from slackwater.runtime.scheduler.crashes import noting_crashes
from slackwater.runtime.scheduler.dismissing import dismiss_missing
from slackwater.runtime.scheduler.ended_tokens import give_token, note_ended
from slackwater.runtime.scheduler.failover.leading import Deposed, Leading
from slackwater.runtime.scheduler.job_log import log_jobs
from slackwater.runtime.scheduler.link_process import HELLO_SECONDS, MOST_CONNECTIONS
from slackwater.runtime.scheduler.mail import encode, frames_of
from slackwater.runtime.scheduler.polling import Polling
from slackwater.runtime.scheduler.relay import Relay
from slackwater.runtime.scheduler.sidecars import Sidecars
from slackwater.runtime.scheduler.state.journal import Journal
from slackwater.runtime.scheduler.state.recent import Recent
from slackwater.runtime.scheduler.store_keeper import adopt
from slackwater.runtime.scheduler.switchboard import PING_SECONDS
from slackwater.runtime.scheduler.worker_links import WorkerLinks
from slackwater.runtime.serving import Errands, cannot_listen, end, listen_or_refuse

log = logging.getLogger(__name__)
T = TypeVar("T")

SPARE_DESCRIPTORS = 64  # at least, for files and data links; clients can't take these
CLIENT_SILENCE_PINGS = 15
HEAVY_SECONDS = 0.001  # a client whose frame takes longer rests for as long as it took
LONGEST_REST = 16  # times that, while workers queue. A small job's frame may just pass for heavy
BULK_BYTES = 8 * KIB  # of tasks in a frame, past which a user's clients take turns
READING_SECONDS = 0.008  # of workers' reports, in one turn of the loop
# While they queue, a turn reads for this share of their wait, up to so many seconds. Or else tasks
# that each take several reports would be sent faster than those are read.
READING_SHARE, LONGEST_READING = 1 / 5, 0.05
SWEEP_SECONDS = 60.0
FEW_TASKS = 20_000  # with which a full garbage collection is quick
MOST_UNSENT = 16 * MIB  # to one client, past which tasks' prints are dropped

_EPOCH = time.time() - time.monotonic()
_HELLO = Decoder(tuple[workers.Inventory | workers.Register | clients.ClientHello | LastWords])
_LAST_WORDS = Decoder(tuple[LastWords])


def now() -> float:
    """The time of day, on a clock that never jumps."""
    return time.monotonic() + _EPOCH


class Scheduler:
    """Serves until `stopped`. It decides only when to read each link, and when one is dead."""

    def __init__(
        self,
        settings: SchedulerSettings,
        token: str,
        journal: Journal,
        machine: SchedulerMachine,
        stopped: asyncio.Future[None],
        leading: Leading | None = None,
    ) -> None:
        self._leading = leading
        self._settings = settings
        self._keys, self._token = machine.durable.keys, token
        self._journal = journal
        self._machine = machine
        self._stopped = stopped
        self._loop = asyncio.get_running_loop()
        self._listening: asyncio.Future[None] = self._loop.create_future()
        self._recent = Recent(settings.state_dir)
        self._relay = Relay(machine, self._handle, journal, leading)
        if leading is not None:
            leading.confirm = self._written
        self._errands = Errands()
        self._sidecars = Sidecars(self._errands, settings, machine)
        self._polling = Polling()
        self._workers = WorkerLinks(self._hear_worker, self._wake, self._refusal)
        self._silence: dict[Channel, float] = {}  # of each client, in pings
        self._sessions: dict[Channel, int] = {}  # of each client
        self._given_up: set[Channel] = set()  # for their clients' silence
        self._turns = WeakValueDictionary[str, asyncio.Lock]()  # by user
        self._bulk = bulk.BulkTurns()
        self._pings: deque[tuple[float, Channel]] = deque()  # when each is next due
        self._schedulers: list[str] = []  # as peers have been told
        self._now = now()
        self._awake = False
        self._alarm: asyncio.TimerHandle | None = None
        self._backlog = self._tick_took = self._steps_took = 0.0
        self._decided = self._read_for = 0.0  # when it last did, and for how long since

    async def run(
        self,
        ready: Callable[[int, int], None],
        porter_bytes: int = 0,
        publish: Callable[[int, str], None] = lambda port, token: None,
    ) -> None:
        settings, host, certificate = self._settings, self._settings.host, make_certificate()
        await adopt(settings.store, self._machine.cluster.objects)
        keys, marker = self._keys, Path(settings.state_dir, RESTORED_FILE)
        known = self._machine.engine.failures.absences.stored.values()
        is_restored = marker.exists()
        addresses = [each.address for each in known]
        await give_token(keys, self._token, settings.state_dir, is_restored, addresses)
        async with contextlib.AsyncExitStack() as stack:
            try:
                pages = await serve_dashboard(
                    settings,
                    lambda: [*keys.tokens, keys.stored.users_key],
                    self._ask,
                    self._machine.accepts,
                )
            except OSError as error:
                raise cannot_listen(host, settings.dashboard_port, error) from None
            stack.push_async_callback(pages.close)
            self._handle(
                events.Lead(
                    time.time_ns(),
                    self._recent.read(),
                    certificate,
                    versions(),
                    pages.port,
                    bool(self._leading),
                    stack.enter_context(noting_crashes(settings.state_dir)),
                    porter_bytes,
                    is_restored,
                    new_token(),
                )
            )
            if is_restored:
                self._machine.cluster.history.after_disk(lambda: marker.unlink(missing_ok=True))
            self._tick(now(), 0)
            await asyncio.wait([self._listening, self._stopped], return_when="FIRST_COMPLETED")
            if self._stopped.done():
                return self._stopped.result()
            listener = await listen_or_refuse(
                host, settings.port, keys, self._serve, MOST_CONNECTIONS
            )
            stack.callback(self._workers.close)
            stack.callback(listener.close)
            if self._leading:
                stack.callback(self._leading.stop_marking)
            listener.use_certificate(certificate)
            contact = contact_of(settings.contact_address, reachable_name(host), listener.port)
            pages.name_scheduler(contact)
            if not self._leading and (own := settings.contact_address or direct_host(host)):
                direct = contact_of(settings.contact_address, own, listener.port)
                self._workers.announce(Ping(direct=(direct, self._folder)))

            def use_tokens() -> None:
                tokens = [*keys.workers.tokens, *keys.tokens]
                self._workers.setup = Setup(tokens, certificate, listener.port, self._name, 0)
                publish(listener.port, keys.tokens[0])

            def tokens_changed() -> None:
                note_ended(keys, settings.state_dir)
                use_tokens()

            use_tokens()
            self._machine.questions.access.published = tokens_changed
            listener.divert = self._workers.divert
            self._errands.start(
                watch_for_ended(
                    self._machine.suspects,
                    lambda process: self._handle(events.ProcessEnded(process)),
                    keys.workers,
                )
            )
            self._errands.start(dismiss_missing(self._machine, self._handle, keys.workers))
            self._errands.start(self._relay.keep_literals_whole())
            gc.freeze()
            ready(listener.port, pages.port)
            await self._stopped
            self._perform(self._machine.ready(now() + 1))  # so that all that is pending is written
            self._perform(self._handle(events.Stopping()))

    def _handle(self, event: Event[T]) -> T:
        self._wake()
        return self._machine.handle(event, self._now)

    def _hear_worker(self, event: Event[None]) -> None:
        self._machine.handle(event, self._now)

    @property
    def _name(self) -> str:
        return self._leading.address if self._leading else ""

    @property
    def _folder(self) -> int:
        """Its first scheduler's instance, which no other cluster's state folder has."""
        return self._machine.durable.folder.stamps.starts[0][0]

    def _ask(self, verb: str, arguments: dict[str, Any]) -> Any:
        return self._handle(events.Inspect(verb, arguments))

    async def _serve(self, channel: Channel, purpose: Purpose) -> None:
        is_users = channel.ticket not in (0, WORKER_TICKET)
        try:
            if purpose is Purpose.DATA:
                return await self._relay.serve(channel)
            if purpose is Purpose.PACKAGE:
                return None if is_users else await self._relay.packages.serve(channel)
            if purpose is Purpose.VACANCY:  # this one leads, and waits for no operator
                return
            if purpose is Purpose.FOLDER:
                return channel.send(self._folder)
            if purpose is Purpose.PROBE:  # and then it may go on as a control link
                channel.send(self._name)
            if purpose is Purpose.SIDECAR:
                return await self._sidecars.serve(channel)
            if purpose is Purpose.STANDBY:
                if self._leading and not channel.ticket:
                    await self._leading.serve(channel, self._relay.expected, self._machine.blob_of)
                return
            if purpose is Purpose.BACKUP:
                if channel.ticket:
                    return channel.send(Rejected("it takes the cluster's own token, not a user's"))
                if refusal := self._refusal():
                    return channel.send(refusal)
                return await self._relay.back_up(channel)
            async with asyncio.timeout(HELLO_SECONDS):
                (hello,) = await channel.receive(_HELLO)
            if isinstance(hello, clients.ClientHello):
                if channel.ticket == WORKER_TICKET:
                    return channel.send([Rejected("the workers' token is of no use to a client")])
                await self._serve_client(channel, hello)
            elif is_users:
                channel.send([Rejected("a worker needs the workers' own token, not a user's")])
            elif isinstance(hello, LastWords):
                with contextlib.suppress(OSError):
                    (hello,) = await channel.receive(_LAST_WORDS)
                self._handle(events.WorkerExited(hello))
            else:
                await self._workers.board.serve(channel, hello)
        except Exception as error:
            if isinstance(error, OSError):
                raise
            end(self._stopped, error)

    def _refusal(self, is_client: bool = False) -> Rejected | None:
        if self._leading and not self._leading.is_certain:  # what it knows may be out of date
            return Rejected("it may have been replaced by a standby", final=False)
        limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        spare = max(SPARE_DESCRIPTORS, limit // 8) // (1 if is_client else 2)
        if len(self._workers.open) + len(self._silence) >= limit - spare:
            text = f"its limit of {limit} open files allows no more connections (see ulimit -n)"
            return Rejected(text, final=False)
        return None

    async def _serve_client(self, channel: Channel, hello: clients.ClientHello) -> None:
        if refusal := self._refusal(is_client=True):
            return channel.send([refusal])
        if self._schedulers:
            channel.send([Ping(self._schedulers)])
        self._sessions[channel] = hello.session
        self._pings.append((now() + PING_SECONDS, channel))
        try:
            await self._hear_client(channel, [hello])
            user = self._machine.user_of(channel)
            turn = self._turns.setdefault(user, asyncio.Lock())
            while not self._stopped.done():
                frame = await channel.receive(bulk.UnlessLarge())
                if channel in self._given_up:
                    return channel.abort()  # it connects again, and repeats what it has said
                self._silence[channel] = -inf  # its pings are not read while it waits its turn
                size = _bulk_of(frame)
                async with turn if size else contextlib.nullcontext():
                    if size:
                        await self._bulk.turn(user, size)
                    await self._hear_client(channel, bulk.decoded(frame))
        finally:
            self._silence.pop(channel, None)
            del self._sessions[channel]
            self._given_up.discard(channel)
            self._handle(events.Closed(channel))

    async def _hear_client(self, channel: Channel, messages: list[clients.FromClient]) -> None:
        """However fast a user submits, workers and other users get most of the time, and nearly
        all of it while workers queue."""
        self._silence[channel] = 0
        began = time.thread_time()
        self._handle(events.ClientSpoke(channel, messages, channel.ticket, channel.token))
        if messages and type(messages[-1]) is clients.Collect:
            self._polling.client_waits()
        if (spent := time.thread_time() - began) > HEAVY_SECONDS:
            queueing = max(self._backlog, self._workers.waited)
            await asyncio.sleep(min(spent + queueing, LONGEST_REST * spent))

    def _wake(self) -> None:
        """Deciding waits until all that arrives in this turn of the loop is in."""
        if not self._awake:
            self._awake = True
            self._now = now()
            self._loop.call_soon(self._step)

    def _step(self) -> None:
        """Reads and answers a few workers at a time, so that no turn of the loop is long."""
        self._awake = False
        if self._stopped.done():
            return
        began = time.monotonic()
        reading = min(max(READING_SECONDS, READING_SHARE * self._workers.waited), LONGEST_READING)
        self._workers.read(began + reading)
        has_news = self._workers.has_news
        behind = has_news or self._workers.queued > 0
        self._read_for += time.monotonic() - began
        is_early = not has_news and self._read_for < reading
        if behind and is_early and began < self._decided + TICK_SECONDS:
            return  # more is on its way up a trunk, and a tick follows if it is not
        began, self._read_for = time.monotonic() - self._read_for, 0.0
        self._perform(ready := self._machine.ready(self._now, behind))
        self._decided = time.monotonic()
        self._steps_took += self._decided - began
        if has_news or ready.again_in == 0:
            self._wake()
        elif ready.again_in is not None and self._alarm is None:
            # The loop's timers count whole milliseconds, and may ring early.
            self._alarm = self._loop.call_later(ready.again_in + 0.001, self._ring)

    def _ring(self) -> None:
        self._alarm = None
        self._wake()

    def _perform(self, ready: Ready) -> None:
        self._backlog, self._workers.busy_workers = ready.backlog, ready.busy_workers
        if ready.recent:
            self._recent.add(ready.recent)
        self._post(ready)
        if ready.write is not None and self._leading:
            self._leading.write(ready.write.number, ready.write.rows)
        elif ready.write is not None:
            self._journal.write(ready.write.rows, partial(self._written, ready.write.number))
        for key, checksum in ready.to_save:
            self._errands.start(self._relay.saves.save(key, checksum))
        if ready.to_read_back:
            self._errands.start(self._relay.read_back(ready.to_read_back))
        for copies in ready.to_unshelve:
            self._errands.start(self._relay.unshelve(copies))
        for errand in ready.store_errands:
            self._errands.start(self._relay.store.run(errand))
        if ready.refused_bytes:
            self._journal.disk.refused(ready.refused_bytes)
        if ready.dead_literals:
            self._journal.delete_literals(ready.dead_literals)
        for warning in ready.warnings:
            log.warning("%s", warning)
        if ready.job_news:
            log_jobs(ready.job_news)
        if ready.listening and not self._listening.done():
            self._listening.set_result(None)
        if ready.replaced:
            kind = Deposed if self._leading else StartError
            end(self._stopped, kind("another scheduler has taken over this cluster"))

    def _post(self, ready: Ready) -> None:
        """A worker's link is a number, and a client's is its channel."""
        to_workers = [each for each in ready.mail if type(each[0]) is int]
        if len(to_workers) < len(ready.mail):
            for channel, mail in [each for each in ready.mail if type(each[0]) is not int]:
                if channel.closed:
                    continue
                if channel.unsent > MOST_UNSENT:
                    mail = _without(Output, mail)
                for frame in frames_of(encode(mail)) if mail else ():
                    channel.send_encoded(frame)
        if self._leading and not self._leading.is_certain:
            # A successor may be starting those tasks elsewhere.
            to_workers = [(to, rest) for to, mail in to_workers if (rest := _without(Lease, mail))]
        if to_workers or ready.close:
            self._workers.send(to_workers, [link for link in ready.close if type(link) is int])
        for link in ready.close:
            if type(link) is not int:
                link.close()

    def _report_storage(self) -> None:
        doubt = self._leading.doubt if self._leading else ""
        self._handle(events.DiskState(self._journal.free, self._journal.error, doubt))

    def _written(self, number: int) -> None:
        self._report_storage()
        self._handle(events.Written(number))

    def _tick(self, due: float, number: int) -> None:
        if self._stopped.done():
            return
        try:
            self._report_storage()
            if self._leading:
                self._announce(self._leading)
            self._now = began = now()
            late = max(began - due, self._workers.waited)
            self._workers.read_first = self._machine.links.of_express_workers()
            heard, is_deaf = self._workers.tick()
            busy = min(self._steps_took / (max(began - due, 0) + TICK_SECONDS), 1.0)
            self._steps_took = 0.0
            self._handle(events.Tick(heard, late, self._tick_took, is_deaf, busy))
            self._tick_took = now() - began
            self._ping()
            self._sidecars.sweep(self._machine.cluster.sessions)
            gc.collect(0)  # frees cancel out of the threshold, so the young could pile up unseen
            if number % round(SWEEP_SECONDS / TICK_SECONDS) == 1:
                self._relay.sweep()
                if self._machine.count_tasks() < FEW_TASKS:
                    gc.collect()
        finally:
            self._loop.call_later(TICK_SECONDS, self._tick, now() + TICK_SECONDS, number + 1)

    def _announce(self, leading: Leading) -> None:
        address, standbys = leading.address, leading.view()
        self._handle(events.StandbyState(standbys, leading.wants_write))
        if (named := [address, *sorted(standbys.in_step + standbys.behind)]) != self._schedulers:
            self._schedulers = named
            self._workers.announce(Ping(named))
            for channel in self._silence:
                channel.send([Ping(named)])

    def _ping(self) -> None:
        """Pings by the clock, however slow the ticks, and gives up links that are long silent.

        Such a link stays open, to show whether its client is gone or only keeps the GIL.
        """
        while self._pings and self._pings[0][0] <= self._now:
            if (channel := self._pings.popleft()[1]) in self._silence:
                self._pings.append((self._now + PING_SECONDS, channel))
                channel.send([Ping()])
                self._silence[channel] += 1
                if self._silence[channel] == CLIENT_SILENCE_PINGS + 1:
                    self._given_up.add(channel)
                    self._handle(events.Closed(channel))
        for channel in self._given_up:
            if channel.peer_is_there:
                self._handle(events.ClientBusy(self._sessions[channel]))
            else:
                channel.abort()


def _bulk_of(frame: list[clients.FromClient] | bytes) -> int:
    if isinstance(frame, bytes):
        return len(frame)
    size = sum(len(each.tasks) for each in frame if type(each) is clients.PackedSubmit)
    return size if size > BULK_BYTES else 0


def _without(kind: type, mail: list[Message]) -> list[Message]:
    return [message for message in mail if not isinstance(message, kind)]
