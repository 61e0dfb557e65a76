"""A *porter*: the process that talks to the store, so that no other imports fsspec or waits on it.

Store format 1: under the URL, the folder `slackwater-store-1` has a file `format`, a `stamp-N` for
each state folder, and each object as files NAME.0, NAME.1 and so on, of PART_BYTES but for the
last. Each is written in one request, so no crash leaves an unfinished upload. Nothing here ever
lists a folder to delete from it.
"""

from __future__ import annotations

import contextlib
import os
import signal
import socket
import sys
import threading
from collections.abc import Iterator
from functools import cache
from io import BufferedRWPair

import xxhash
from msgspec import Struct
from msgspec.msgpack import decode, encode

from slackwater.config.limits import MIB
from slackwater.protocol.base import as_checksum
from slackwater.protocol.store import Errand, Object, Stamp
from slackwater.system.folders import sync_folder

FOLDER = "slackwater-store-1"
PART_BYTES = 4 * MIB
MISSING, DAMAGED = "an object is missing", "an object is damaged"
LATER = "it has a later stamp"
UNUSABLE = "it can't be used: "  # begins an error that no waiting will cure
LOADING_SECONDS = 3.0
LENGTH_BYTES = 4  # before each message


class Reply(Struct, array_like=True):
    """One ends each Errand. One comes for each part before that, unless it is being written."""

    error: str = ""
    follows: int = 0  # bytes
    is_last: bool = True


class _Fault(Exception):
    """Its text is ours, and so has no credentials in it."""


def framed(message: Errand | Reply) -> bytes:
    return len(body := encode(message)).to_bytes(LENGTH_BYTES) + body


class _Store:
    def __init__(self, url: str) -> None:
        import fsspec

        protocol = url.partition("://")[0] if "://" in url else "file"
        try:
            fsspec.get_filesystem_class(protocol)
        except (ImportError, ValueError) as error:
            raise _Fault(f"{UNUSABLE}{error}") from None
        self._files, self._root = fsspec.core.url_to_fs(url, use_listings_cache=False)
        self._folder = f"{self._root.rstrip('/')}/{FOLDER}"
        self._is_local = protocol in ("file", "local")

    def connect(self) -> None:
        """Has the library load what it would for a first request, without waiting for the store."""
        (
            asking := threading.Thread(target=self._files.exists, args=(f"{self._folder}/format",))
        ).start()
        asking.join(LOADING_SECONDS)

    def prepare(self, is_new: bool) -> None:
        """A folder is made only once, so nothing is ever written to a bare mount point."""
        if self._is_local and is_new:
            os.makedirs(self._folder, exist_ok=True)
            sync_folder(self._root)
        self._put(f"{self._folder}/format", b"1\n")
        self._files.cat_file(f"{self._folder}/format")

    def check_mounted(self) -> None:
        """Or else every object would seem to be gone."""
        if self._is_local and not os.path.isdir(self._folder):
            raise _Fault(f"{self._folder} is not there: mount it, or make it if it was removed")

    def stamp(self, stamp: Stamp) -> None:
        self._put(f"{self._folder}/stamp-{stamp.folder:016x}", b"%020d\n" % stamp.value)

    def compare(self, stamp: Stamp) -> None:
        with contextlib.suppress(FileNotFoundError, ValueError):
            if int(self._files.cat_file(f"{self._folder}/stamp-{stamp.folder:016x}")) > stamp.value:
                raise _Fault(LATER)

    def write(self, wanted: Object, link: BufferedRWPair) -> None:
        for path, size in self._parts(wanted):
            if len(data := link.read(size)) < size:
                raise EOFError
            self._put(path, data)
            del data
        if self._is_local:
            sync_folder(self._folder)

    def read(self, wanted: Object) -> Iterator[bytes]:
        """Raises before the last part, unless all are right."""
        digest, left = xxhash.xxh3_64(), wanted.size
        for path, size in self._parts(wanted):
            try:
                digest.update(data := self._files.cat_file(path, start=0, end=size))
            except FileNotFoundError:
                raise _Fault(MISSING) from None
            except OSError:
                if self._files.size(path):  # an empty one has no range to give
                    raise
                raise _Fault(DAMAGED) from None
            left -= size
            if len(data) != size or not (
                left or as_checksum(digest.intdigest()) == wanted.checksum
            ):
                raise _Fault(DAMAGED)
            yield data

    def delete(self, wanted: Object) -> Iterator[bytes]:
        for path, _ in self._parts(wanted):
            with contextlib.suppress(FileNotFoundError):
                self._files.rm_file(path)
            yield b""

    def _parts(self, wanted: Object) -> Iterator[tuple[str, int]]:
        for index, start in enumerate(range(0, wanted.size, PART_BYTES)):
            yield f"{self._folder}/{wanted.name}.{index}", min(wanted.size - start, PART_BYTES)

    def _put(self, path: str, data: bytes) -> None:
        if not self._is_local:
            self._files.pipe_file(path, data)
            return
        # Not truncated, since a worker that was given up may be writing the same bytes late.
        with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o660), "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # so a check reads it


def _describe(error: Exception) -> str:
    """Only by kinds and codes: a library's own words may quote a key or a signed URL."""
    if isinstance(error, _Fault):
        return str(error)
    words = [type(error).__name__]
    if isinstance(error, OSError) and isinstance(error.errno, int) and error.errno > 0:
        words.append(os.strerror(error.errno))
    if isinstance(response := getattr(error.__cause__, "response", None), dict):
        words.append(str(response.get("Error", {}).get("Code", ""))[:40])
    return ": ".join(filter(None, words))


_opened, _opening = cache(_Store), threading.Lock()


def _carry_out(store: _Store, request: Errand, link: BufferedRWPair) -> None:
    verb, wanted = request.verb, request.object
    if verb not in ("load", "create"):
        store.check_mounted()
    if verb == "load":
        store.connect()
    elif request.stamp:
        (store.stamp if verb == "stamp" else store.compare)(request.stamp)
    elif wanted is None:
        store.prepare(is_new=verb == "create")
    elif verb == "write":
        store.write(wanted, link)
    else:
        for part in store.delete(wanted) if verb == "delete" else store.read(wanted):
            data = part if verb == "read" else b""
            link.write(framed(Reply(follows=len(data), is_last=False)))
            link.write(data)
            link.flush()


def _serve(url: str, lane: socket.socket) -> None:
    """One request, since after an error the rest of its bytes may still be coming."""
    with contextlib.suppress(OSError), lane, lane.makefile("rwb") as link:
        reply = Reply()
        try:
            request = decode(link.read(int.from_bytes(link.read(LENGTH_BYTES))), type=Errand)
            with _opening:
                store = _opened(url)
            _carry_out(store, request, link)
        except Exception as error:
            reply = Reply(_describe(error))
        link.write(framed(reply))


def main() -> None:
    """Its owner passes it a socket for each request. It ends when its owner does, and only then."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, signal.SIG_IGN)
    owner = socket.socket(fileno=0)
    while lanes := socket.recv_fds(owner, 1, 1)[1]:
        threading.Thread(target=_serve, args=(sys.argv[1], socket.socket(fileno=lanes[0]))).start()
    os._exit(0)


if __name__ == "__main__":
    main()
