"""The thread that keeps a client connected to its scheduler."""

from __future__ import annotations

import asyncio
import contextlib
import functools
import os
import threading
from collections.abc import Coroutine
from concurrent.futures import CancelledError
from itertools import count
from typing import Any, TypeVar
from weakref import WeakSet

import msgspec

from slackwater.client.asynchronous import outcome, soon
from slackwater.client.errors import ClusterError, SessionLost, SidecarEnded
from slackwater.client.replies import Reply
from slackwater.client.session.outgoing import Outgoing
from slackwater.client.session.output import Printer
from slackwater.client.session.state import Session
from slackwater.client.session.transfers import Transfers
from slackwater.config.limits import STALL_SECONDS
from slackwater.net import scheduler_file
from slackwater.net.addresses import first_port, normal_addresses
from slackwater.net.channel import Channel
from slackwater.net.links import (
    Purpose,
    WrongToken,
    WrongVersion,
    connect,
)
from slackwater.net.schedulers import Schedulers
from slackwater.net.tokens import find_token, given_token
from slackwater.protocol.base import Cause, Failure, Output, Ping, Rejected, superseded
from slackwater.protocol.clients import Change, ClientWelcome, Goodbye, ToClient
from slackwater.protocol.parts import Joiner, Part
from slackwater.protocol.sidecars import Sharing, SidecarCall
from slackwater.protocol.tokens import Tokens
from slackwater.protocol.transfers import PutDone
from slackwater.system.liveness import this_process
from slackwater.system.portable import IS_LINUX, after_fork

TICK_SECONDS = 1.0
SILENT_TICKS = 10  # ticks, not seconds, so that this process's own stalls don't count
LINGER_SECONDS = 0.02  # for which tiny results that were dropped wait for more
RECONNECT_SECONDS = 600.0
HAND_BACK_SECONDS = 0.1
LONGEST_RETRY_SECONDS = 0.2
UPLOAD_SECONDS = 60.0  # of failed tries while the control link works, before a call gives up
FULL_SECONDS = 10.0  # for which uploads wait for room in the state folder, as other changes do
FULL_RETRY_SECONDS = 1.0
TOKEN_FILE_SECONDS = 2.0  # a scheduler may listen a moment before it writes its token file

_ENDED_MID_CALL = "the process beside the scheduler ended mid-call"

T = TypeVar("T")
_FRAMES = msgspec.msgpack.Decoder(list[ToClient])
_ANSWER: msgspec.msgpack.Decoder[bytes | None] = msgspec.msgpack.Decoder(bytes | None)


_control_links: WeakSet[Channel] = WeakSet()


def _disown_links() -> None:
    """A fork that kept one open would make its parent seem alive, and so keep its work."""
    for channel in [each for each in _control_links if not each.closed]:
        with open(os.devnull) as nothing:
            os.dup2(nothing.fileno(), channel.descriptor, inheritable=False)
    _control_links.clear()


after_fork(_disown_links)


def _new_loop() -> asyncio.AbstractEventLoop:
    if not IS_LINUX:
        return asyncio.SelectorEventLoop()
    import uvloop

    return uvloop.new_event_loop()


class TurnedAway(PermissionError):
    """The scheduler will never take this client."""


class Link:
    welcome: ClientWelcome
    transfers: Transfers
    token: str

    def __init__(
        self,
        address: str,
        token: str | None,
        user: str,
        timeout: float,
        file: str = "",
        environment: str = "",
        grace: float = 0.0,
        direct: bool | None = None,
    ) -> None:
        """Returns once connected. A scheduler `file` may be a killed one's, and yet be replaced."""
        self.address = normal_addresses(address)
        self._schedulers = Schedulers(self.address, file=file)
        self._token_file = "" if token else file
        self.host = ""  # this end's address
        self.patience = max(timeout, grace, RECONNECT_SECONDS)
        self._grace, self._direct = grace, direct
        self.environment = environment
        self.printer = Printer()
        self.session = Session(self._wake)
        self.pid = os.getpid()
        self._token, self._user, self._timeout = token, user, timeout
        self._variables_token = given_token()  # it may be set again
        self._instances: list[int] = []  # of the schedulers that it has met
        self._channel: Channel | None = None
        self._sidecars: dict[Sharing, Channel] = {}  # by whether all clients share the process
        self._sidecar_in_use = asyncio.Lock()
        self._sidecar_calls = count()
        self._uploading: dict[int, asyncio.Task[None]] = {}  # by the id of their Outgoing
        self._full_until = 0.0  # shared, or each of many uploads would wait in its turn
        self._woken = self._spoke = self._lingering = False
        self._connected: Reply[None] = Reply()
        self._loop = _new_loop()
        self._main = self._loop.create_task(self._stay_connected())
        self._thread = threading.Thread(target=self._run, name="slackwater-link", daemon=True)
        self._thread.start()
        try:
            self._connected.result()
        except BaseException:
            self.close()
            raise

    @property
    def leader(self) -> str:
        return self._schedulers.leader

    @property
    def connected(self) -> bool:
        return self._channel is not None

    def start(self, work: Coroutine[Any, Any, T]) -> Reply[T]:
        """`run`, but it neither waits nor can be stopped."""
        reply: Reply[T] = Reply()
        pass_on = functools.partial(_pass_on, reply)
        soon(self._loop, lambda: self._loop.create_task(work).add_done_callback(pass_on))
        return reply

    def run(self, work: Coroutine[Any, Any, T], timeout: float | None) -> T:
        """Runs a coroutine on the link's thread, for a user's thread."""
        reply: Reply[T] = Reply()
        running: list[asyncio.Task[T]] = []

        def start() -> None:
            running.append(task := self._loop.create_task(work))
            task.add_done_callback(functools.partial(_pass_on, reply))

        def cancel() -> None:
            while running:
                running.pop().cancel()

        try:
            self._loop.call_soon_threadsafe(start)
            return reply.result(timeout)
        finally:
            if not reply.done():
                soon(self._loop, cancel)

    async def call_sidecar(self, pickled: bytes, shared: Sharing) -> bytes:
        """Sends it again if the connection breaks, for as long as the scheduler is the same."""
        async with self._sidecar_in_use:
            session = self.session
            instance, number = await self._instance_for(session), next(self._sidecar_calls)
            call = SidecarCall(instance, session.number, shared, number, pickled)
            deadline = None
            while True:
                try:
                    answer = await self._send_to_sidecar(call)
                    break
                except OSError as error:
                    if await self._instance_for(session) != instance:
                        raise SidecarEnded(_ENDED_MID_CALL) from error
                    if self._sidecars.pop(shared, None):  # it had got through
                        deadline = None
                    deadline = deadline or self._loop.time() + UPLOAD_SECONDS
                    if self._loop.time() > deadline:
                        raise ClusterError("the scheduler takes no calls beside it") from error
                    await asyncio.sleep(LONGEST_RETRY_SECONDS)
        if answer is None:
            raise ClusterError(_ENDED_MID_CALL)
        return answer

    async def _instance_for(self, session: Session) -> int:
        """Waits for a scheduler, if there is none just now."""
        await outcome(session.pose("datasets", {}))
        return self.welcome.instance

    async def _send_to_sidecar(self, call: SidecarCall) -> bytes | None:
        channel = self._sidecars.get(call.shared)
        if channel is None or channel.closed:
            channel = await connect(self.leader, self.token, Purpose.SIDECAR)
            self._sidecars[call.shared] = channel
        try:
            channel.send(call)
            return await channel.receive(_ANSWER)
        except asyncio.CancelledError:
            channel.send(msgspec.structs.replace(call, pickled=None))
            channel.close()
            raise

    def _end_sidecars(self) -> None:
        for channel in self._sidecars.values():
            channel.abort()

    def close(self) -> None:
        with contextlib.suppress(RuntimeError):  # the loop has already closed
            self._loop.call_soon_threadsafe(self._main.cancel)
        if threading.current_thread() is not self._thread:
            self._thread.join(STALL_SECONDS)
            self.printer.close()

    def _run(self) -> None:
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(asyncio.wait([self._main]))

    def _wake(self) -> None:
        if not self._woken:
            try:
                self._woken = True
                self._loop.call_soon_threadsafe(self._flush)
            except RuntimeError:
                pass  # the loop has closed
            except BaseException:  # as at Ctrl-C, after which nothing would ever be sent
                self._woken = False
                self._wake()
                raise

    async def _stay_connected(self) -> None:
        self.transfers = Transfers(self._direct)
        error: Exception = CancelledError("the client is closed")
        try:
            while True:
                await self._converse(*await self._connect())
        except Exception as failure:
            error = failure
        finally:
            self.session.end(error)
            self.transfers.close()
            self._end_sidecars()
            if not self._connected.done():
                self._connected.set_exception(error)
        if isinstance(error, TurnedAway) and self._instances:
            await self._hand_back_leases()

    async def _hand_back_leases(self) -> None:
        """Its locks stay held until they are released, since its threads may be inside them.

        The scheduler takes nothing more from this client, but reads each greeting.
        """
        session = self.session
        told: set[int] | None = None  # a release may have come since the last greeting
        try:
            while session.leases or told != session.unsettled:
                await asyncio.sleep(HAND_BACK_SECONDS)
                if told != (held := set(session.unsettled)) and await self._greet_in_vain():
                    told = held
        except asyncio.CancelledError:  # it is being closed
            session.unsettled.clear()
            session.leases.clear()
            await self._greet_in_vain()

    async def _greet_in_vain(self) -> bool:
        """Whether the scheduler heard it."""
        try:
            channel, _ = await asyncio.wait_for(self._greet(self.token), STALL_SECONDS)
            channel.close()
        except OSError as error:
            return isinstance(error, TurnedAway)
        return True

    async def _connect(self) -> tuple[Channel, list[ToClient]]:
        first = not self._connected.done()
        seconds = self._timeout if first else self.patience
        deadline = self._loop.time() + seconds
        token_deadline = None
        pause = 0.01
        while True:
            if first and self._token_file:
                with contextlib.suppress(TimeoutError):
                    _, self._token = scheduler_file.read(self._token_file, 0)
            token = self._token or self._variables_token or find_token(first_port(self.address))
            try:
                async with asyncio.timeout_at(max(deadline, self._loop.time() + TICK_SECONDS)):
                    return await self._greet(token or "no token")
            except WrongToken:
                token_deadline = token_deadline or self._loop.time() + TOKEN_FILE_SECONDS
                # One that has worked is refused by a scheduler on the wrong folder, which may pass.
                is_given = self._token and not self._token_file
                is_wrong = first and (is_given or self._loop.time() >= token_deadline)
                if is_wrong or self._loop.time() >= deadline:
                    raise WrongToken(
                        f"the scheduler at {self.address} "
                        + ("has a different token" if token else "needs a token")
                        + ": set SLACKWATER_TOKEN or pass token= to Client"
                    ) from None
            except (WrongVersion, TurnedAway):
                raise
            except OSError as error:
                token_deadline = None
                if self._loop.time() >= deadline:
                    raise (TimeoutError if first else SessionLost)(
                        f"no scheduler answered at {self.address} for {seconds:g} s "
                        f"({str(error) or 'timed out'})"
                    ) from None
            await asyncio.sleep(pause)
            pause = min(2 * pause, LONGEST_RETRY_SECONDS)

    async def _greet(self, token: str) -> tuple[Channel, list[ToClient]]:
        channel = await self._schedulers.connect(token)
        _control_links.add(channel)
        try:
            replaced, process = superseded(self._instances), this_process(channel.local_host)
            hello = self.session.hello(self._user, replaced, process)
            hello.met = self._instances[-1] if self._instances else 0
            hello.environment, hello.grace = self.environment, self._grace
            channel.send([hello])
            async with asyncio.timeout(SILENT_TICKS * TICK_SECONDS):
                frame: list[ToClient] = []
                while not frame:
                    frame = await channel.receive(_FRAMES)
                    self._handle([each for each in frame if isinstance(each, Ping)])
                    frame = [each for each in frame if not isinstance(each, Ping)]
            if isinstance(frame[0], Rejected) and frame[0].final:
                raise TurnedAway(f"the scheduler refused this client: {frame[0].reason}")
            if not isinstance(frame[0], ClientWelcome):
                reason = frame[0].reason if isinstance(frame[0], Rejected) else "it sent no welcome"
                raise ConnectionRefusedError(f"it turned this client away: {reason}")
        except BaseException:
            channel.abort()
            raise
        self._end_sidecars()  # they may have been cut too, or their scheduler be gone
        self.token, self.host = token, channel.local_host
        self.transfers.use(channel.address, token)
        self.transfers.passes.tokens = frame[0].passes or [token]
        return channel, frame

    async def _converse(self, channel: Channel, frame: list[ToClient]) -> None:
        welcome = frame[0]
        assert isinstance(welcome, ClientWelcome)
        if welcome.instance not in self._instances:
            self._instances.append(welcome.instance)
        self.welcome = welcome
        if not self.session.resume(welcome.seq):
            self._start_over(channel)
            return
        self._channel, self._parts = channel, Joiner()
        if not self._connected.done():
            self._connected.set_result(None)
        watching = self._loop.create_task(self._watch(channel))
        try:
            self._handle(frame[1:])
            self._flush()
            await channel.pump(_FRAMES, self._handle)
        except OSError:
            pass
        except asyncio.CancelledError:
            self._flush()
            channel.send([Goodbye()])
            with contextlib.suppress(OSError):
                await asyncio.wait_for(channel.drain(), TICK_SECONDS)
            channel.close()
            raise
        finally:
            self._channel = None
            watching.cancel()
            self._full_until = 0.0
            while self._uploading:
                self._uploading.popitem()[1].cancel()
        channel.abort()

    def _start_over(self, channel: Channel) -> None:
        channel.close()
        lost, self.session = self.session, self.session.successor(self._connected.done())
        lost.end(
            SessionLost(
                f"the scheduler at {self.address} no longer has this client's work: it restarted "
                "from an old or empty state folder, or the client was away for longer than the "
                "grace period. The client is connected again, so submit the work anew"
            )
        )

    async def _watch(self, channel: Channel) -> None:
        silent, heard = 0, channel.last_heard
        while silent < SILENT_TICKS:
            self._spoke = False
            await asyncio.sleep(TICK_SECONDS)
            self.session.repeats.forget()
            self._flush()  # in case Ctrl-C cut a wake-up short
            if not self._spoke:
                channel.send([Ping()])
            silent = silent + 1 if channel.last_heard == heard else 0
            heard = channel.last_heard
        channel.abort()

    def _handle(self, frame: list[ToClient]) -> None:
        for message in frame:
            if isinstance(message, Output):
                self.printer.show(message)
            elif isinstance(message, Ping):
                self._schedulers.learn(message.schedulers)
                if message.wants_answer and self._channel:
                    self._channel.send([Ping()])
            elif isinstance(message, Tokens):
                self.transfers.passes.tokens = message.tokens
            elif isinstance(message, Part):
                if whole := self._parts.add(message):
                    self._handle(_FRAMES.decode(whole))
            elif isinstance(message, Rejected):
                raise ConnectionRefusedError(message.reason)  # the next greeting hears it again
            else:
                self.session.handle(message)

    def _flush(self) -> None:
        self._woken = False
        if self._channel is None:
            return
        while frame := self.session.next_frame():
            self._channel.send(frame)
            self._spoke = True
        for item in self.session.next_uploads():
            if id(item) not in self._uploading:
                self._uploading[id(item)] = self._loop.create_task(self._upload(item))
        if self.session.lingering and not self._lingering:
            self._lingering = True
            self._loop.call_later(LINGER_SECONDS, self._stop_lingering)

    def _stop_lingering(self) -> None:
        self._lingering = False
        self.session.stop_lingering()
        self._flush()

    async def _upload(self, item: Outgoing) -> None:
        """Retries while the control link lasts. A new one starts the upload again."""
        assert isinstance(item.message, Change)
        deadline, seq = None, item.message.seq
        while not item.uploaded:
            try:
                done = await self.transfers.put(item.uploads, seq)
            except OSError as error:
                if self._uploading.get(id(item)) is not asyncio.current_task():
                    return  # it was cancelled, and `gather` gave a put's error in place of that
                deadline = deadline or self._loop.time() + UPLOAD_SECONDS
                if self._loop.time() < deadline:
                    await asyncio.sleep(LONGEST_RETRY_SECONDS)
                    continue
                done = PutDone(f"no upload worked for {UPLOAD_SECONDS:g} s ({error})")
            if done.full:
                self._full_until = self._full_until or self._loop.time() + FULL_SECONDS
                if self._loop.time() < self._full_until:
                    await asyncio.sleep(FULL_RETRY_SECONDS)
                    continue
                self.session.refuse(item, Failure(Cause.NO_ROOM, done.error))
            elif done.error:
                error_text = f"the scheduler refused the data: {done.error}"
                self.session.refuse(item, ClusterError(error_text))
            else:
                self._full_until = 0.0  # room is coming free
            item.uploaded = True
        del self._uploading[id(item)]
        self._flush()
        if not self._uploading:
            self._full_until = 0.0


def _pass_on(reply: Reply[T], task: asyncio.Task[T]) -> None:
    if (error := CancelledError() if task.cancelled() else task.exception()) is not None:
        reply.set_exception(error)
    else:
        reply.set_result(task.result())
