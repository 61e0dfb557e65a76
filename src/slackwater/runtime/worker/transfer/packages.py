"""A worker fetches packages to its disk, unpacks them, and passes them on.

Each has a folder named after its digest, and another beside it with its pieces as they came.
"""

from __future__ import annotations

import asyncio
import contextlib
import logging
import os
import shutil
import stat
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import BinaryIO

from msgspec.msgpack import Decoder
from xxhash import xxh3_64

from slackwater.config.limits import KIB, MIB
from slackwater.net.blobs import is_coming, send_slowly
from slackwater.net.channel import Channel
from slackwater.net.links import Purpose, connect
from slackwater.net.schedulers import CROWD_SECONDS, Schedulers
from slackwater.protocol.base import as_checksum
from slackwater.protocol.kits import ENTRY, Package, Seek
from slackwater.protocol.tokens import Token
from slackwater.protocol.transfers import PIECE_BYTES, Get
from slackwater.runtime.serving import Errands

log = logging.getLogger(__name__)

TURN_SECONDS = 30.0  # after which it asks again, in case the scheduler has vanished
RETRY_SECONDS, LONGEST_RETRY_SECONDS = 0.1, 15.0
DIRTY_BYTES = 8 * MIB  # of one file in the page cache, which a container's limit counts
_DIGEST = Decoder(str)


class _Unavailable(Exception):
    """The source has failed, and not this worker's disk."""


class Packages:
    """`stored` is given a package's digest with "" once it is whole, or else after each try."""

    def __init__(
        self, folder: Path, schedulers: Schedulers, token: Token, stored: Callable[[str, str], None]
    ) -> None:
        self.address = ""  # at which peers reach this worker
        self._folder = folder
        self._schedulers, self._token = schedulers, token
        self._stored = stored
        self._wanted: dict[str, Package] = {}
        self._whole: dict[str, Package] = {}
        self._changing: set[str] = set()
        self._errands = Errands()

    @property
    def is_changing(self) -> bool:
        return bool(self._changing)

    def install(self, package: Package) -> None:
        self._wanted[package.digest] = package
        self._follow(package.digest)

    def uninstall(self, digest: str) -> bool:
        """False if that is no package's."""
        if is_known := bool(self._wanted.pop(digest, None)):
            self._follow(digest)
        return is_known

    async def serve(self, channel: Channel) -> None:
        package = self._whole.get(digest := await channel.receive(_DIGEST, KIB))
        for index, (_, size, _) in enumerate(package.pieces if package else ()):
            with open(self._pieces(digest) / str(index), "rb", 0) as file:
                await send_slowly(channel, size, _read(file))

    def _pieces(self, digest: str) -> Path:
        return self._folder / f"{digest}.pieces"

    def _follow(self, digest: str) -> None:
        if digest not in self._changing:
            self._changing.add(digest)
            self._errands.start(self._change(digest))

    async def _change(self, digest: str) -> None:
        """Goes on until the disk is as it should be, though that may change meanwhile."""
        failures, problem = 0, ""
        self._whole.pop(digest, None)
        while not (digest in self._whole and digest in self._wanted):
            self._whole.pop(digest, None)
            for folder in (self._folder / digest, self._pieces(digest)):
                await asyncio.to_thread(shutil.rmtree, folder, ignore_errors=True)
            await asyncio.sleep(min(failures**2 * RETRY_SECONDS, LONGEST_RETRY_SECONDS))
            if (package := self._wanted.get(digest)) is None:
                return self._changing.remove(digest)
            try:
                await self._obtain(package, failures)
            except (_Unavailable, OSError, ValueError) as error:
                failures += 1
                self._whole.pop(digest, None)
                if str(error):
                    if problem != (problem := str(error)):
                        log.error("can't store %r, and will try again: %s", package.name, error)
                    self._stored(digest, problem)
        self._changing.remove(digest)
        self._stored(digest, "")

    async def _obtain(self, package: Package, failures: int) -> None:
        leader, pieces = self._schedulers.leader, self._pieces(package.digest)
        await asyncio.to_thread(pieces.mkdir, parents=True, exist_ok=True)
        with contextlib.closing(await self._connect(leader, Purpose.PACKAGE)) as guide:
            with _on_network():
                guide.send(Seek(package.digest, self.address, failures))
                async with asyncio.timeout(TURN_SECONDS):
                    peer = await guide.receive(_DIGEST, KIB)
            try:
                await self._fetch(package, peer, guide)
            except _Unavailable:
                guide.send(False)
                raise
            self._whole[package.digest] = package
            guide.send(True)
        log.info("fetched %r from %s", package.name, peer or "the scheduler")
        await asyncio.to_thread(_unpack, pieces, len(package.pieces), self._folder / package.digest)

    async def _fetch(self, package: Package, peer: str, guide: Channel) -> None:
        purpose = Purpose.PACKAGE if peer else Purpose.DATA
        buffer, loop = memoryview(bytearray(PIECE_BYTES)), asyncio.get_running_loop()
        with contextlib.closing(await self._connect(peer or guide.address, purpose)) as source:
            wanted = [(key, checksum) for key, _, checksum in package.pieces]
            source.send(package.digest if peer else Get(wanted))
            told = loop.time()
            for index, (_, size, checksum) in enumerate(package.pieces):
                with _on_network():
                    if not await is_coming(source, size):
                        raise _Unavailable("" if peer else "the scheduler has lost it")
                digest = xxh3_64()
                async with _created(self._pieces(package.digest) / str(index)) as file:
                    for start in range(0, size, PIECE_BYTES):
                        with _on_network():
                            await source.receive_into(part := buffer[: size - start])
                        digest.update(part)
                        await asyncio.to_thread(_write, file, part)
                        if loop.time() > told + 1:
                            told = loop.time()
                            guide.send(None)
                if as_checksum(digest.intdigest()) != checksum:
                    raise _Unavailable

    async def _connect(self, address: str, purpose: Purpose) -> Channel:
        with _on_network():
            patience = CROWD_SECONDS * (address == self._schedulers.leader)
            return await connect(address, self._token, purpose, patience=patience)


@contextlib.contextmanager
def _on_network() -> Iterator[None]:
    """Tasks wait for as long as a link fails, so its error is not passed on."""
    try:
        yield
    except OSError as error:
        log.debug("can't fetch a package: %r", error)
        raise _Unavailable from None


@contextlib.asynccontextmanager
async def _created(path: Path) -> AsyncIterator[BinaryIO]:
    """Opening and closing write to the disk too, which may hang."""
    file = await asyncio.to_thread(lambda: path.open("wb"))
    try:
        yield file
    finally:
        await asyncio.to_thread(file.close)


async def _read(file: BinaryIO) -> AsyncIterator[memoryview]:
    while part := await asyncio.to_thread(file.read, PIECE_BYTES):
        yield memoryview(part)


def _write(file: BinaryIO, part: bytes | memoryview) -> None:
    file.write(part)
    if file.tell() % DIRTY_BYTES < len(part):
        file.flush()
        os.fdatasync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def _unpack(pieces: Path, count: int, target: Path) -> None:
    with contextlib.ExitStack() as stack:
        files = [stack.enter_context(open(pieces / str(each), "rb")) for each in range(count)]

        def read(size: int) -> bytes:
            data = b""
            while files and len(data := data + files[0].read(size - len(data))) < size:
                del files[0]
            return data

        while header := read(ENTRY.size):
            length, mode, size = ENTRY.unpack(header)
            path = Path(os.path.normpath(target / os.fsdecode(read(length))))
            if not path.is_relative_to(target):
                raise ValueError(f"{path} is outside its folder")
            (path if stat.S_ISDIR(mode) else path.parent).mkdir(parents=True, exist_ok=True)
            if not stat.S_ISDIR(mode):
                with open(path, "wb") as file:
                    for start in range(0, size, PIECE_BYTES):
                        _write(file, read(min(size - start, PIECE_BYTES)))
                path.chmod(0o555 if mode & stat.S_IXUSR else 0o444)  # other jobs may share it
