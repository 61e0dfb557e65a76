"""Both ends of a backup, which is shipped as a standby's first copy is."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from itertools import chain
from pathlib import Path

from msgspec.msgpack import Decoder

from slackwater.net.channel import Channel
from slackwater.protocol.backups import RESTORED_FILE, SMALL_FILES, ToBackup, Whole
from slackwater.protocol.base import Rejected
from slackwater.protocol.standby import Rows
from slackwater.runtime import StartError
from slackwater.runtime.scheduler.failover.shipping import (
    pinging,
    ship_file,
    ship_rows,
    storing_literals,
)
from slackwater.runtime.scheduler.state.journal import (
    OWN_SHELF,
    RETRY_SECONDS,
    Journal,
)
from slackwater.system.folders import sync_folder

SILENT_SECONDS = 30.0
FLUSH_SECONDS = 5.0  # after which the disk may be failing, when a backup is most wanted
DAMAGED = (
    "a value in the state folder is damaged, and no other copy is in reach. Try again: "
    "it is given up once no lost worker that may have it is waited for"
)
_TO_BACKUP: Decoder[ToBackup] = Decoder(ToBackup)


async def send(
    channel: Channel,
    journal: Journal,
    folder: str,
    expected: Callable[[], dict[int, int]],
    mend: Callable[[int, int], Awaitable[bool]],
) -> None:
    """`expected` gives the checksum of each literal that must have a file.

    A literal is stored before any row refers to it, and deleted after the last that did. So while
    none is deleted, the files cover the rows of any moment. A restart sweeps up the others.
    """
    literals = journal.literals
    try:
        async with literals.keeping():
            checksums = expected()
            with contextlib.suppress(TimeoutError):  # all that was acknowledged is on disk anyway
                await pinging(channel, asyncio.wait_for(journal.flush(), FLUSH_SECONDS))
            await ship_rows(channel, chain(journal.load(), journal.load(OWN_SHELF)))
            checksums |= expected()
            for key in sorted({*checksums, *literals.stored(hidden=True)}):
                if key in checksums:
                    literals.distrust(key)
                    if not await pinging(channel, mend(key, checksums[key])):
                        raise OSError(DAMAGED)
                if file := literals.open(key, hidden=True):
                    await ship_file(channel, key, file, checksums.get(key, 0))
                elif key in checksums:
                    raise OSError(DAMAGED)
        paths = (Path(folder, name).expanduser() for name in SMALL_FILES)
        channel.send(Whole({path.name: path.read_bytes() for path in paths if path.exists()}))
    except (StartError, OSError) as error:
        channel.send(Rejected(str(error)))
    await channel.drain()


async def receive(channel: Channel, folder: Path) -> None:
    """Fills a new folder. Raises OSError unless it is whole and durable."""
    with contextlib.closing(Journal(folder)) as journal:
        copying = asyncio.create_task(_copy(channel, journal))
        loop = asyncio.get_running_loop()
        try:
            while not (await asyncio.wait([copying], timeout=RETRY_SECONDS))[0]:
                if journal.error:  # which it would otherwise wait out
                    raise OSError(journal.error)
                if loop.time() > (channel.idle_since or loop.time()) + SILENT_SECONDS:
                    raise TimeoutError(f"the scheduler sent nothing for {SILENT_SECONDS:g} s")
        finally:
            copying.cancel()
        files = copying.result().files
    for name, data in {**files, RESTORED_FILE: b""}.items():
        if name in (*SMALL_FILES, RESTORED_FILE):
            (folder / name).touch(mode=0o600)
            (folder / name).write_bytes(data)
            sync_folder(folder / name)
    sync_folder(folder)


async def _copy(channel: Channel, journal: Journal) -> Whole:
    async def storing(outcome: Awaitable[str]) -> None:
        if error := await outcome:
            raise OSError(error)

    rows = 0
    messages = storing_literals(channel, _TO_BACKUP, journal.literals, storing)
    async with contextlib.aclosing(messages):
        while not isinstance(message := await anext(messages), Whole):
            if isinstance(message, Rejected):
                raise OSError(message.reason)
            if isinstance(message, Rows):
                await journal.flush(message.rows)
                rows += len(message.rows)
    if sum(1 for _ in chain(journal.load(), journal.load(OWN_SHELF))) != rows:
        raise OSError("its journal was not read back whole")
    return message
