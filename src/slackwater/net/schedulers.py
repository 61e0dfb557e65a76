"""Finds the scheduler that leads, among those that were given and those that a leader has named."""

from __future__ import annotations

import asyncio
import contextlib
import threading
from collections.abc import AsyncIterator
from concurrent.futures import Future
from functools import partial

from msgspec.msgpack import Decoder

from slackwater.config.limits import STALL_SECONDS
from slackwater.config.settings import SettingError
from slackwater.net import scheduler_file
from slackwater.net.addresses import normal_addresses
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose, WrongToken, WrongVersion, connect
from slackwater.net.lookups import Lookups
from slackwater.protocol.standby import Hearsay
from slackwater.protocol.tokens import Token

SUSPECT_SECONDS = 2.5  # of silence from a leader, after which the others are tried
PROBE_SECONDS = 0.25
CROWD_SECONDS = 10.0  # more for a handshake with a new leader, which everyone calls at once
FILE_SECONDS = 1.0  # for which a try waits for the scheduler file
MOST_LEARNT = 8
MOST_REMEMBERED = 64  # that leaders named earlier
HEAD_START_SECONDS = 0.05  # of the other addresses, over a scheduler's direct one
# A look-up is reused for this share of the wait so far. At most, it must be well within the 1.5 s
# for which a restarted scheduler waits for the next worker, as the name may have moved.
LOOKUP_SHARE, MOST_LOOKUP_AGE = 0.1, 1.1

_NAME, _FOLDER = Decoder(str), Decoder(int)


class NoScheduler(TimeoutError):
    """A worker's `death_timeout` has passed."""

    def __init__(self, seconds: float) -> None:
        super().__init__(f"no scheduler was reached for {seconds:g} s, which is the death_timeout")


@contextlib.asynccontextmanager
async def giving_up_after(death_timeout: float) -> AsyncIterator[None]:
    """Around tries to reach a scheduler. With 0, they go on for ever."""
    try:
        async with asyncio.timeout(death_timeout or None):
            yield
    except TimeoutError:
        raise NoScheduler(death_timeout) from None


async def _check_folder(channel: Channel, folder: int, timeout: float) -> None:
    with contextlib.closing(channel):
        if await asyncio.wait_for(channel.receive(_FOLDER), timeout) != folder:
            raise ConnectionRefusedError(f"{channel.address} is now another cluster's scheduler")


class Schedulers:
    """Only the leader listens. It names its standbys, so one that is added later is found too."""

    def __init__(self, addresses: str, as_worker: bool = False, file: str = "") -> None:
        """A scheduler `file` is read before each try, as the next scheduler may be elsewhere."""
        self._file = file
        self._reading: Future[list[str]] | None = None  # of that
        self._connect = partial(connect, as_worker=as_worker)
        self._given = addresses.split(",")
        self._learnt: list[str] = []
        self.hearsay = Hearsay()
        self._name = ""  # what the leader calls itself, which may not be how it was reached
        self._found: Channel | None = None  # to a new leader, which is spared a second handshake
        self._watching: asyncio.Task[None] | None = None
        self._lookups = Lookups()
        self._missed_since: float | None = None
        self.direct: tuple[str, int] | None = None  # as in the last leader's Ping
        self.leader = self._given[0]  # the one that was last reached

    @property
    def addresses(self) -> list[str]:
        return list(dict.fromkeys(self._given + self._learnt))

    @property
    def waited(self) -> float:
        """Seconds since `connect` began to fail."""
        since = self._missed_since
        return 0.0 if since is None else asyncio.get_running_loop().time() - since

    def learn(self, named: list[str] | None) -> None:
        """Takes what a Ping says: the leader, and then its standbys."""
        if named:
            earlier = [e for e in self.hearsay.latest + self.hearsay.earlier if e not in named]
            self.hearsay = Hearsay(named, earlier[:MOST_REMEMBERED])
            self._add(named)

    def _add(self, addresses: list[str]) -> None:
        if addresses:
            self._name = addresses[0]
            self._learnt = list(dict.fromkeys(addresses + self._learnt))[:MOST_LEARNT]

    async def connect(self, token: Token, timeout: float = STALL_SECONDS) -> Channel:
        """Tries for a control link, which is aborted if it falls silent and another one leads."""
        channel, self._found = self._found, None
        if channel is None or channel.closed:
            if self._missed_since is None:
                self._missed_since = asyncio.get_running_loop().time()
            if self._file:
                await self._look_at_file()
            channel = await self.first_to_answer(
                self.addresses, token, Purpose.CONTROL, timeout, self.direct
            )
        self.leader, self._name, self._missed_since = channel.address, "", None
        if self.direct and self.direct[0] != self.leader:
            self.direct = None  # this may be another scheduler, which will name its own
        if self._watching is not None:
            self._watching.cancel()
        self._watching = asyncio.create_task(self._watch_for_new_leader(channel, token))
        return channel

    async def _look_at_file(self) -> None:
        """Its disk may hang, so a read that is late is left to end by itself."""
        if self._reading is None:
            self._reading = Future()
            threading.Thread(target=self._read_file, args=[self._reading], daemon=True).start()
            await asyncio.wait([asyncio.wrap_future(self._reading)], timeout=FILE_SECONDS)
        if self._reading is not None and self._reading.done():
            self._add(self._reading.result())
            self._reading = None

    def _read_file(self, outcome: Future[list[str]]) -> None:
        named = []
        with contextlib.suppress(OSError, SettingError, ValueError):
            named = normal_addresses(scheduler_file.read(self._file, 0)[0]).split(",")
        outcome.set_result(named)

    async def first_to_answer(
        self,
        addresses: list[str],
        token: Token,
        purpose: Purpose,
        timeout: float,
        direct: tuple[str, int] | None = None,
    ) -> Channel:
        """One that refuses is called again for as long as any other is silent, as a dead one is.

        The `direct` address is called only while no other is in a handshake, which spares a
        scheduler that everyone calls at once. It counts only if the same state folder is there.
        """
        winner: asyncio.Future[Channel] = asyncio.get_running_loop().create_future()
        folders = dict([direct]) if direct and direct[0] not in addresses else {}
        addresses = [*addresses, *folders]
        unanswered, in_handshake = set(addresses), set[str]()

        async def call(address: str) -> None:
            async def dial(host: str, port: int) -> Channel:
                max_age = min(LOOKUP_SHARE * self.waited, MOST_LOOKUP_AGE)
                channel = await self._lookups.dial(host, port, max_age)
                in_handshake.add(address)
                return channel

            while not winner.done():
                try:
                    if address in folders:
                        await asyncio.sleep(HEAD_START_SECONDS)
                        if in_handshake:
                            continue
                        asked = await connect(address, token, Purpose.FOLDER, timeout, dial=dial)
                        await _check_folder(asked, folders[address], timeout)
                    patience = CROWD_SECONDS if purpose is Purpose.PROBE else 0.0
                    channel = await self._connect(
                        address, token, purpose, timeout, patience=patience, dial=dial
                    )
                except OSError as error:
                    unanswered.discard(address)
                    in_handshake.discard(address)
                    # Another cluster may have taken over an address that was only learnt.
                    final = isinstance(error, WrongToken | WrongVersion)
                    if final and address not in self._given:
                        error, final = ConnectionRefusedError(str(error)), False
                    if (final or not unanswered) and not winner.done():
                        winner.set_exception(error)
                    await asyncio.sleep(PROBE_SECONDS)
                else:
                    return channel.close() if winner.done() else winner.set_result(channel)

        calls = [asyncio.create_task(call(address)) for address in addresses]
        try:
            return await winner
        finally:
            for each in calls:
                each.cancel()

    async def _watch_for_new_leader(self, channel: Channel, token: Token) -> None:
        loop = asyncio.get_running_loop()
        while not channel.closed:
            heard = channel.last_heard
            await asyncio.sleep(max(heard + SUSPECT_SECONDS - loop.time(), PROBE_SECONDS))
            others = [each for each in self.addresses if each not in (self.leader, self._name)]
            if not others:
                await asyncio.sleep(SUSPECT_SECONDS)
            elif channel.last_heard == heard:
                with contextlib.suppress(OSError):
                    await self._probe(others, token, channel, heard)

    async def _probe(self, others: list[str], token: Token, silent: Channel, heard: float) -> None:
        found = await self.first_to_answer(others, token, Purpose.PROBE, STALL_SECONDS)
        try:
            name = await asyncio.wait_for(found.receive(_NAME), STALL_SECONDS)
            if name != self._name and silent.last_heard == heard and not silent.closed:
                self._found = found
                silent.abort()
        finally:
            if self._found is not found:
                found.close()
