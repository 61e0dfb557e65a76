"""A *porter*: the process that talks to the store, so that no other imports fsspec or waits on it.

Store format 1: under the URL, the folder `slackwater-store-1` has a file `format`, a `stamp-N` for
each state folder, and each object as files NAME.0, NAME.1 and so on, of PART_BYTES but for the
last. Each is written in one request, so no crash leaves an unfinished upload. Nothing here ever
lists a folder to delete from it.
"""

from __future__ import annotations

import contextlib
import errno
import gc
import os
import random
import signal
import socket
import sys
import threading
import time
from collections.abc import Callable, Iterator
from functools import cache
from io import BufferedRWPair
from typing import Any, TypeVar

import xxhash
from msgspec import Struct
from msgspec.msgpack import decode, encode

from slackwater.config.limits import MIB
from slackwater.protocol.store import Errand, Range, Stamp
from slackwater.system.folders import sync_folder

T = TypeVar("T")
_Cut = tuple[str, int, int]  # a file, and a start and an end in it

FOLDER = "slackwater-store-1"
PART_BYTES = 4 * MIB
MISSING, DAMAGED = "an object is missing", "an object is damaged"
LATER = "it has a later stamp"
UNUSABLE = "it can't be used: "  # begins an error that no waiting will cure
LOADING_SECONDS = 3.0
LENGTH_BYTES = 4  # before each message
RETRY_SECONDS = 2.0  # from a request's first failure, or any other's latest success
MOST_TRIES = 8
RANGES_AT_ONCE = 16  # requests for one errand; each has a connection
FIRST_BACKOFF_SECONDS, LONGEST_BACKOFF_SECONDS = 0.1, 5.0

# What each kind of request does, and the right that it takes.
_WRITE, _DELETE = ("write", "s3:PutObject"), ("delete", "s3:DeleteObject")
_READ = "read", "s3:GetObject"


class Reply(Struct, array_like=True):
    """One ends each Errand. Any before that show that it is being tried again."""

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
        self._url, self._connecting = url, threading.Lock()
        self.is_local = protocol in ("file", "local")
        self.answered_at = self._connected_at = float("-inf")
        self.connect(time.monotonic())
        self.folder = f"{self.root.rstrip('/')}/{FOLDER}"

    def connect(self, failed_at: float) -> None:
        """A client keeps its first key for good, so only a new one finds a replaced key."""
        import fsspec

        with self._connecting:
            if self._connected_at < failed_at:  # or another request has just done it
                fsspec.config.set_conf_files(fsspec.config.conf_dir, fsspec.config.conf)
                fsspec.config.set_conf_env(fsspec.config.conf)
                self.files, self.root = fsspec.core.url_to_fs(
                    self._url, use_listings_cache=False, skip_instance_cache=True
                )
                self._connected_at = time.monotonic()

    def check_mounted(self) -> None:
        """Or else every object would seem to be gone."""
        if self.is_local and not os.path.isdir(self.folder):
            raise _Fault(f"{self.folder} is not there: mount it, or make it if it was removed")

    def get(self, name: str, size: int | None = None) -> bytes | None:
        """None if it is missing. S3 refuses that instead, to a key that may not list the bucket.

        For such a key, it counts as missing if it is refused before and after a neighbour is given.
        """
        try:
            return self._get(name, size)
        except PermissionError:
            if self.is_local or name == "format" or not self._hides_the_missing():
                raise
        with contextlib.suppress(PermissionError):
            return self._get(name, size)
        return None

    def _hides_the_missing(self) -> bool:
        try:
            self._get("absent", None)
        except PermissionError:
            return bool(self._get("format", None))
        return False

    def _get(self, name: str, size: int | None) -> bytes | None:
        path = f"{self.folder}/{name}"
        try:
            return bytes(self.files.cat_file(path, start=0 if size else None, end=size))
        except FileNotFoundError:
            return None
        except OSError as error:
            if not size or isinstance(error, PermissionError):
                raise
            if self.files.size(path):  # an empty one has no range to give
                raise
            return b""

    def get_ranges(self, cuts: list[_Cut], pieces: list[bytes | None]) -> None:
        """Fills in those that are lacking, side by side if it can. A missing file's is empty."""
        lacking = [at for at, each in enumerate(pieces) if each is None]
        paths = [f"{self.folder}/{cuts[at][0]}" for at in lacking]
        starts, ends = [cuts[at][1] for at in lacking], [cuts[at][2] for at in lacking]
        at_once = {"batch_size": RANGES_AT_ONCE} if self.files.async_impl else {}
        answers = self.files.cat_ranges(paths, starts, ends, on_error="return", **at_once)
        for at, each in zip(lacking, answers, strict=True):
            if isinstance(each, bytes | FileNotFoundError):
                pieces[at] = each if isinstance(each, bytes) else b""
                self.answered_at = time.monotonic()
        if None in pieces:
            raise answers[lacking.index(pieces.index(None))]

    def put(self, name: str, data: bytes) -> None:
        if not self.is_local:
            self.files.pipe_file(f"{self.folder}/{name}", data)
            return
        # Not truncated, since a worker that was given up may be writing the same bytes late.
        with open(os.open(f"{self.folder}/{name}", os.O_WRONLY | os.O_CREAT, 0o660), "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(file.fileno())
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)  # so a check reads it
        sync_folder(self.folder)

    def remove(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError):
            self.files.rm_file(f"{self.folder}/{name}")


class _Request:
    """One Errand. Of an object, it deals with only one part."""

    def __init__(self, store: _Store, link: BufferedRWPair) -> None:
        self._store = store
        self._link = link

    def carry_out(self, errand: Errand) -> bytes:
        store, verb = self._store, errand.verb
        if verb == "load":
            self._load()
            return b""
        if verb == "create" and store.is_local:  # only once, so never on a bare mount point
            os.makedirs(store.folder, exist_ok=True)
            sync_folder(store.root)
        store.check_mounted()
        if errand.stamp:
            self._stamp(errand.stamp, only_compares=verb == "compare")
        elif errand.ranges:
            return self._read_ranges(errand.ranges)
        elif errand.object is None:
            self._check_rights()
        else:
            name = f"{errand.object.name}.{errand.part}"
            size = min(errand.object.size - errand.part * PART_BYTES, PART_BYTES)
            if verb == "read":
                return self._read(name, size)
            if verb == "write":
                self._write(name, size)
            else:
                self._trying(_DELETE, store.remove, name)
        return b""

    def _load(self) -> None:
        """Has the library load what it would for a first request, without waiting for the store."""
        path = f"{self._store.folder}/format"
        (asking := threading.Thread(target=self._store.files.exists, args=(path,))).start()
        asking.join(LOADING_SECONDS)

    def _check_rights(self) -> None:
        self._trying(_WRITE, self._store.put, "format", b"1\n")
        self._trying(_READ, self._store.get, "format")
        self._trying(_DELETE, self._store.remove, "absent")

    def _stamp(self, stamp: Stamp, only_compares: bool) -> None:
        name = f"stamp-{stamp.folder:016x}"
        if not only_compares:
            return self._trying(_WRITE, self._store.put, name, b"%020d\n" % stamp.value)
        with contextlib.suppress(ValueError):
            if int(self._trying(_READ, self._store.get, name) or b"") > stamp.value:
                raise _Fault(LATER)

    def _write(self, name: str, size: int) -> None:
        """And reads it back."""
        if len(data := self._link.read(size)) < size:
            raise EOFError
        self._trying(_WRITE, self._store.put, name, data)
        digest = xxhash.xxh3_128_digest(data)
        del data
        if xxhash.xxh3_128_digest(self._read(name, size)) != digest:
            raise _Fault(DAMAGED)

    def _read(self, name: str, size: int) -> bytes:
        data = self._trying(_READ, self._store.get, name, size)
        if data is None or len(data) != size:
            raise _Fault(MISSING if data is None else DAMAGED)
        return data

    def _read_ranges(self, ranges: list[Range]) -> bytes:
        cuts = [cut for each in ranges for cut in _by_part(each)]
        pieces: list[bytes | None] = [None] * len(cuts)
        self._trying(_READ, self._store.get_ranges, cuts, pieces)
        for (_, start, end), piece in zip(cuts, pieces, strict=True):
            if len(piece or b"") != end - start:
                raise _Fault(DAMAGED if piece else MISSING)
        return b"".join(filter(None, pieces))

    def _trying(self, kind: tuple[str, str], action: Callable[..., T], *arguments: Any) -> T:
        """Backs off and tries again, for longer if the store is only busy."""
        store, tries, first_failed_at = self._store, 0, float("inf")
        while True:
            tries += 1
            try:
                answer = action(*arguments)
            except Exception as error:
                failed_at, is_refusal = time.monotonic(), isinstance(error, PermissionError)
                is_busy = getattr(error, "errno", 0) == errno.EBUSY  # as s3fs gives a 503
                first_failed_at = min(first_failed_at, failed_at)
                is_down = failed_at > max(first_failed_at, store.answered_at) + RETRY_SECONDS
                if is_down or tries >= (2 if is_refusal else MOST_TRIES):
                    is_keys = is_refusal and not store.is_local
                    advice = f"; it needs a valid key with {kind[1]}" if is_keys else ""
                    raise _Fault(f"can't {kind[0]} ({_describe(error)}){advice}") from None
            else:
                store.answered_at = time.monotonic()
                return answer
            self._link.write(framed(Reply(is_last=False)))
            self._link.flush()  # which raises if the owner has given up
            backoff = min(FIRST_BACKOFF_SECONDS * 2**tries, LONGEST_BACKOFF_SECONDS)
            time.sleep(random.uniform(backoff / 2, backoff))
            if not is_busy:
                store.connect(failed_at)
            gc.collect()  # the last client and the failed request's bytes are in cycles


def _by_part(wanted: Range) -> Iterator[_Cut]:
    start, end = wanted.start, wanted.start + wanted.size
    for at in range(start - start % PART_BYTES, end, PART_BYTES):
        name = f"{wanted.object.name}.{at // PART_BYTES}"
        yield name, max(start - at, 0), min(end - at, PART_BYTES)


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


def _serve(url: str, lane: socket.socket, turns: threading.Semaphore) -> None:
    """One request, since after an error the rest of its bytes may still be coming."""
    with turns, contextlib.suppress(OSError), lane, lane.makefile("rwb") as link:
        try:
            errand = decode(link.read(int.from_bytes(link.read(LENGTH_BYTES))), type=Errand)
            with _opening:
                store = _opened(url)
            data = _Request(store, link).carry_out(errand)
            reply = Reply(follows=len(data))
        except Exception as error:
            data, reply = b"", Reply(_describe(error))
        link.write(framed(reply))
        link.write(data)


def main(url: str, lanes: int) -> None:
    """Its owner passes it a socket for each request. It ends when its owner does, and only then."""
    for number in (signal.SIGINT, signal.SIGTERM, signal.SIGUSR1):
        signal.signal(number, signal.SIG_IGN)
    owner = socket.socket(fileno=0)
    turns = threading.Semaphore(lanes)  # a request that its owner has given up still holds memory
    while passed := socket.recv_fds(owner, 1, 1)[1]:
        threading.Thread(target=_serve, args=(url, socket.socket(fileno=passed[0]), turns)).start()
    os._exit(0)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]))
