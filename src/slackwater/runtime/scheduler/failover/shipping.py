"""The leader's end of one standby's link: a snapshot, and then each write and literal in order.

A backup is shipped with the functions at the end.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterable, Iterator
from typing import TypeVar

from msgspec.msgpack import Decoder

from slackwater.config.limits import MIB, PAGE, PUT_RUN_BYTES
from slackwater.core.scheduler.leadership.ancestry import Ancestry
from slackwater.core.scheduler.leadership.succession import BEAT_SECONDS
from slackwater.core.state.stored import Row, Shelf
from slackwater.net.channel import Channel
from slackwater.protocol.base import Ping
from slackwater.protocol.standby import (
    Commit,
    Delete,
    Echo,
    Fetch,
    FetchRow,
    Marked,
    Peer,
    Rivals,
    Rows,
)
from slackwater.protocol.transfers import Put
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.state.journal import DamagedRow, Journal
from slackwater.runtime.scheduler.state.literals import PACKED_BYTES, Literals
from slackwater.runtime.scheduler.state.packs import Opened

log = logging.getLogger(__name__)

PAGE_BYTES = MIB
PAGE_ROWS = 1_000
PAGE_KEYS = 20_000
DAMAGED_SECONDS = 30.0  # between tries at a snapshot of a damaged journal
MOST_QUEUED_BYTES = 1024 * MIB  # past which the standby starts again from a snapshot

T = TypeVar("T")
_Message = Delete | Echo | Fetch | Marked | Rivals | Ping
_Item = tuple[int, list[Row]] | int | _Message  # a write, or a literal's key


class Shipping:
    def __init__(
        self,
        channel: Channel,
        journal: Journal,
        rivals_of: Callable[[], list[Peer]],
        remembered: Callable[[int, int], list[bytes]],
        theirs: dict[int, int],
        expected: Callable[[], dict[int, int]],
    ) -> None:
        """`theirs` and `expected` give literals' checksums: the standby's, and the true ones."""
        self._channel = channel
        self._journal = journal
        self._rivals_of, self._rivals = rivals_of, rivals_of()
        self._remembered = remembered
        self._fed = asyncio.Event()
        self._literals = journal.literals
        self._theirs = theirs
        self._expected = expected
        self._outbox: asyncio.Queue[_Item] = asyncio.Queue()
        self._queued_bytes = 0
        self._fetching = asyncio.Lock()
        self._fetched = Fetch(0, 0, 0)
        self._pieces: asyncio.Queue[bytes] = asyncio.Queue()
        self._task = asyncio.create_task(self._ship(self._rivals))

    def close(self) -> None:
        self._task.cancel()
        self._theirs = {}
        self.arrived(b"")

    def send(self, message: Marked | Echo) -> None:
        self._outbox.put_nowait(message)

    def feed(self, may: bool) -> None:
        """While it may not be sent writes, they are queued."""
        if may:
            self._fed.set()
        else:
            self._fed.clear()

    def tell_rivals(self) -> None:
        if (rivals := self._rivals_of()) != self._rivals:
            self._rivals = rivals
            self._outbox.put_nowait(Rivals(rivals))

    def ping(self) -> None:
        if self._outbox.empty():
            self._outbox.put_nowait(Ping())

    def write(self, number: int, rows: list[Row]) -> None:
        self._outbox.put_nowait((number, rows))
        self._queued_bytes += size_of(rows)
        if self._queued_bytes > MOST_QUEUED_BYTES:
            self._channel.abort()

    def literals_changed(self, keys: list[int], stored: bool) -> None:
        items: list[_Item] = [*keys] if stored else [*map(Delete, pages(keys))]
        for item in items:
            self._outbox.put_nowait(item)

    def damaged(self, checksums: dict[int, int]) -> None:
        self._theirs |= checksums
        self.literals_changed(list(checksums), stored=True)

    async def fetch(self, key: int, size: int, checksum: int) -> bool:
        """Stores the standby's copy of a literal in this folder, if it is whole."""
        async with self._fetching:
            if self._theirs.get(key) == checksum:
                self._fetched = Fetch(key, 0, 0)
                with contextlib.suppress(OSError):
                    return not await self._literals.receive(key, size, checksum, self)
        return False

    async def receive_into(self, view: memoryview) -> None:
        """Reads the next piece of the literal that is being fetched."""
        last = self._fetched
        self._fetched = Fetch(last.key, last.start + last.size, len(view))
        self._outbox.put_nowait(self._fetched)
        if len(data := await self._pieces.get()) != len(view):
            raise ConnectionError("the standby has gone, or its copy is short")
        view[:] = data

    def arrived(self, piece: bytes) -> None:
        self._pieces.put_nowait(piece)

    async def _ship(self, rivals: list[Peer]) -> None:
        channel = self._channel
        try:
            included = await self._ship_snapshot(rivals)
            while True:
                match await self._outbox.get():
                    case int(key):
                        await self._ship_literal(key, self._literals.checksums.get(key, 0))
                    case (number, rows):
                        self._queued_bytes -= size_of(rows)
                        if number > included:
                            await ship_rows(channel, rows)
                            await self._commit(Commit(number))
                    case Delete() as message:
                        self._delete(message)
                    case message:
                        channel.send(message)
        except OSError:
            pass
        except StartError as damage:
            if not (isinstance(damage, DamagedRow) and await self._repair(damage)):
                log.error("no standby can catch up, and a restart would fail: %s", damage)
                await pinging(self._channel, asyncio.sleep(DAMAGED_SECONDS))
        finally:
            channel.abort()

    async def _repair(self, row: DamagedRow) -> bool:
        """From memory, or else from the standby's copy. The standby then joins again."""
        for blob in self._remembered(row.shelf, row.name):
            if await self._journal.repair(row, blob):
                return True
        async with self._fetching:
            self._channel.send(FetchRow(row.shelf, row.name, row.checksums))
            return await self._journal.repair(row, await self._pieces.get())

    async def _ship_snapshot(self, rivals: list[Peer]) -> int:
        """Returns the number of the last write in it. The outbox has all from that one on."""
        expected, folder = self._expected(), Ancestry()  # now, as later ones are in the outbox
        await pinging(self._channel, self._journal.flush())

        def rows() -> Iterator[Row]:
            for row in self._journal.load():  # on the loop: a thread waits for the GIL at each row
                if row[0] == Shelf.HEAD:
                    folder.apply([row])
                yield row

        await ship_rows(self._channel, rows())
        ours = self._literals.stored()
        for key in ours:
            if key not in expected or self._theirs.get(key) != expected[key]:
                self._literals.distrust(key)
                reading = asyncio.to_thread(self._literals.checksum, key)
                found = await pinging(self._channel, reading)
                if found == expected.get(key, found):  # or it is shipped once it is repaired
                    await self._ship_literal(key, found)
        await self._commit(Commit(folder.head.position, True, rivals))
        for page in pages(sorted(self._theirs.keys() - expected.keys() - {*ours})):
            self._delete(Delete(page))
        return folder.head.position

    async def _commit(self, commit: Commit) -> None:
        while not self._fed.is_set():
            await pinging(self._channel, self._fed.wait())
        self._channel.send(commit)

    def _delete(self, message: Delete) -> None:
        self._channel.send(message)
        for key in message.literals:
            self._theirs.pop(key, None)

    async def _ship_literal(self, key: int, checksum: int) -> None:
        if not checksum or self._theirs.get(key) == checksum:
            return
        if file := self._literals.open(key):  # or else its release is already marked
            await ship_file(self._channel, key, file, checksum)
            self._theirs[key] = checksum


def pages(keys: list[int]) -> Iterator[list[int]]:
    return (keys[at : at + PAGE_KEYS] for at in range(0, len(keys), PAGE_KEYS))


def size_of(rows: list[Row]) -> int:
    return sum(len(blob or b"") for _, _, blob in rows)


async def ship_rows(channel: Channel, rows: Iterable[Row]) -> None:
    page: list[Row] = []
    size = 0
    for row in rows:
        page.append(row)
        size += len(row[2] or b"")
        if size >= PAGE_BYTES or len(page) >= PAGE_ROWS:
            channel.send(Rows(page))
            page, size = [], 0
            await channel.drain()
            await asyncio.sleep(0)
    channel.send(Rows(page))


async def ship_file(channel: Channel, key: int, file: Opened, checksum: int) -> None:
    with file:
        channel.send(Put(key, file.size, checksum))
        for start in range(0, file.size, step := 4 * PAGE_BYTES):
            piece = await asyncio.to_thread(file.read, start, step)
            # One that was cut short then fails its checksum.
            await channel.send_bytes(memoryview(piece.ljust(min(step, file.size - start))))


async def pinging(channel: Channel, work: Awaitable[T]) -> T:
    """While this disk is slow a standby must go on reporting, to be handed over to."""
    task = asyncio.ensure_future(work)
    try:
        while not (await asyncio.wait([task], timeout=BEAT_SECONDS))[0]:
            channel.send(Ping())
        return task.result()
    finally:
        task.cancel()


async def storing_literals(
    channel: Channel,
    decoder: Decoder[T],
    literals: Literals,
    storing: Callable[[Awaitable[str]], Awaitable[None]],
    progress: Callable[[], object] = lambda: None,
) -> AsyncGenerator[T, None]:
    """The other end. Yields each message but a Put, once the literals before it are stored.

    `storing` awaits each write to the disk, which gives "" or why it failed.
    """
    run: list[tuple[int, int, bytearray]] = []  # of small literals, which share their syncs
    run_bytes = 0
    while True:
        message = await channel.receive(decoder)
        joins_run = isinstance(message, Put) and message.size <= PACKED_BYTES
        if run and not (joins_run and run_bytes < PUT_RUN_BYTES):
            await storing(asyncio.to_thread(lambda blobs: max(literals.store(blobs)), run))
            run, run_bytes = [], 0
        match message:
            case Put(key, size, checksum) if joins_run:
                await channel.receive_into(memoryview(data := bytearray(size)))
                run.append((key, checksum, data))
                run_bytes += max(size, PAGE)
            case Put(key, size, checksum):
                await storing(literals.receive(key, size, checksum, channel, progress))
            case _:
                yield message
