"""Tells whether a run had an effect outside its process, and keeps a second run from doing harm.

The gate sees files and programs, and `buckets`, `databases` and two HTTP libraries show the rest.
Some effects go unseen, so the mark may only add caution.

A second run of a finished task is fenced. It may read, create, and add to the end of a file. It may
change or remove what it has made, and what its last run made if that is unchanged. It is killed
before anything else. A run has made a file only if it created it, emptied it or found it empty.
It has no right to its last run's files once what those were made from has gone or changed.
A file that it had read before that is updated, not made: see also task/updates.py.
"""

from __future__ import annotations

import ctypes
import os
from array import array
from contextlib import suppress
from functools import partial, wraps
from typing import Any

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from slackwater.protocol.own_files import (
    BUILT_ON,
    IN_DOUBT,
    LENT,
    UNSTAMPED,
    split_origins,
    with_origins,
)
from slackwater.system import listings, sources, writes
from slackwater.system.gate_page import GATE_VARIABLE, MOST_LEFT, MOST_OWN
from slackwater.system.imports import after_import
from slackwater.task import claims, log_files, origins, servers, worker
from slackwater.task.allowance import Allowance
from slackwater.task.buckets import Buckets
from slackwater.task.databases import Databases, Rows
from slackwater.task.updates import Updates

_gate = ctypes.PyDLL(None)
_SENDERS = {  # the first argument of each is the request's method
    "http.client": ("HTTPConnection", "putrequest"),  # under urllib, requests and boto3
    "aiohttp.client": ("ClientSession", "_request"),  # under s3fs and gcsfs
}
_CHANGING = ("PUT", "POST", "PATCH", "DELETE")

# Parts of paths. A line break stands for a path's start or end. None of these marks a task.
_FREE = (  # nobody's output, so a fenced run may do as it likes
    *("\n/proc/", "\n/sys/", "/__pycache__/", "/.slackwater-"),
    *("\n/dev/shm/sem.", "\n/dev/shm/psm_", "/pymp-", "/joblib_memmapping_folder_"),
    *(".lock\n", ".lck\n", "-lock\n", "/lock\n", "/lock.mdb\n", "-shm\n"),
)
_CACHES = ("\n/dev/", "\n{home}/")  # it may write over these, but not remove them
_LOGS = ("-wal", ".wal")  # what SQLite and DuckDB add to a database's name
_NOBODYS = 0, Rows.NEW  # what `_look_at` gives for those above


class Effects:
    def __init__(self, allowance: Allowance, scratch: str) -> None:
        """Files whose paths begin with `scratch` are the worker's own."""
        self._allowance = allowance
        self._free = _listed(f"\n{os.path.realpath(scratch)}", *_FREE)
        home = os.path.realpath(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
        self._caches = _listed(*(each.format(home=home) for each in _CACHES))
        self._preload = os.fsencode(f"LD_PRELOAD={os.environ['LD_PRELOAD'].split(' ')[0]}")
        self._left_before, self._lent = set[int](), set[int]()
        self._is_again = False
        self.made = writes.made
        self.after_fork()
        self._buckets = Buckets(self)
        self._databases = Databases(self)
        self._updates = Updates(lambda path: _look_at(path)[0])
        listings.install()
        log_files.install()
        servers.install()
        after_import(name := "fsspec.implementations.cache_metadata", self._watch_indexes, name)
        for module, names in _SENDERS.items():
            after_import(module, partial(self._watch, *names), needed_by=module)

    def after_fork(self) -> None:
        """A fork has a page of its own."""
        page = writes.page = self._allowance.page
        lists = self._free, self._caches, _listed(*_LOGS)
        fields = page.free_paths, page.cache_paths, page.log_suffixes
        for field, listed in zip(fields, lists, strict=True):
            field[: len(listed)] = listed
        page.preload = self._preload
        page.address = os.fsencode(f"{GATE_VARIABLE}={os.environ[GATE_VARIABLE]}")

    def begin_task(self, is_fenced: bool, own_files: bytes, children_wrote: bool) -> None:
        """`own_files` are the stamps of what its last run left."""
        page = self._allowance.page
        listings.outdate()
        page.keys_path = b""
        page.own_count, writes.parts, self._is_again = 0, [], is_fenced
        writes.is_in_doubt = own_files.startswith(IN_DOUBT)
        if is_fenced:
            row, notes = split_origins(own_files.removeprefix(IN_DOUBT))
            self._inherit(array("q", row))
            if notes and not children_wrote and self._is_outdated(notes):
                self._inherit(array("q", [_stamp(notes.hex()) - 1]))  # of a file that is nowhere
        page.has_rewritten = False
        if page.left_count:
            page.left_bytes = 0
            ctypes.memset(page.left_devices, 0, ctypes.sizeof(page.left_devices))
            ctypes.memset(page.left_on, 0, ctypes.sizeof(page.left_on))
        page.spares_files, page.left_count = is_fenced, 0
        if page.effects:
            page.effects = 0
            ctypes.memset(page.made, 0, ctypes.sizeof(page.made))
        self.made.clear()
        self._buckets.unstamped.clear()
        self._buckets.removed.clear()
        self._databases.begin_task(is_fenced)

    def _is_outdated(self, notes: bytes) -> bool:
        """Its `repeatable` inputs, like its children, make its sources afresh under any names."""
        if not self._lent and origins.have_changed(notes):
            return True
        return any(_look_at(path)[1] == Rows.OTHERS for path in origins.filled(notes))

    def _inherit(self, row: array[int]) -> None:
        page, end = self._allowance.page, row.index(LENT) if LENT in row else len(row)
        self._left_before, self._lent, last = set(row), set(row[end + 1 :]), row[:end].tobytes()
        own = array("q", (stamp for stamp in row[:end] if stamp & 1))
        writes.parts = [stamp + 1 for stamp in row[:end] if not stamp & 1]
        self._updates.watch(set(own) - self._lent)
        page.keeps_own = len(own) if last.endswith(BUILT_ON) else 0
        page.has_written = last not in (b"", BUILT_ON)
        page.may_overwrite = last.startswith(UNSTAMPED)
        if page.has_written and not page.may_overwrite:
            own.frombytes(self._of_stopped_runs(last))
        own = (own + row[end + 1 :])[: MOST_OWN // 2]
        page.own[: len(own)], page.own_count = own, len(own)

    def _of_stopped_runs(self, own_files: bytes) -> bytes:
        """What this worker's earlier attempts at this second run made, or began to rewrite."""
        name = xxh3_64_hexdigest(own_files.removesuffix(BUILT_ON))
        path = self._allowance.page.keys_path = os.fsencode(f"{worker.folder.path}/.own-{name}")
        with suppress(OSError), open(path, "rb") as file:
            return (keys := file.read())[: len(keys) & ~7]
        return b""

    def end_task(self) -> bool:
        """Whether it had any."""
        page = self._allowance.page
        if page.spares_files:
            _gate.slackwater_free_maps()
        page.spares_files = False
        return bool(page.effects)

    def own_files(self) -> bytes:
        """Stamps of the first files and objects that it wrote."""
        self._buckets.stamp_arrows()
        page = self._allowance.page
        if page.keys_path:
            with suppress(OSError):
                os.unlink(page.keys_path)
        left = page.left[: page.left_count]
        read = sources.files() if left and not sources.may_update_again else ()
        stamps = {path: stamp for path in read if (stamp := _look_at(path)) != _NOBODYS}
        updated = {stamp for stamp, _ in stamps.values()}.intersection(left)
        replaced = {path for path, (stamp, _) in stamps.items() if stamp in updated}
        if left and not sources.may_update_again:
            replaced |= sources.objects.keys() & {*self.made, *self._buckets.removed}
        # What a second run replaces was its own already.
        replaced = set() if self._is_again else replaced
        devices = [each for each, n in zip(page.left_devices, page.left_on, strict=True) if n > 0]
        notes = origins.noted(stamps, replaced, devices, self._written(left))
        return with_origins(array("q", (it - (it in updated) for it in left)).tobytes(), notes)

    def _written(self, left: list[int]) -> list[bytes]:
        """A lone file needs no note: the run is stopped before it changes that."""
        page, whole = self._allowance.page, set(left)
        size = min(page.left_bytes, len(page.left_paths)) if len(whole) > 1 else 0
        paths = dict.fromkeys(ctypes.string_at(page.left_paths, size).split(b"\0")[:-1])
        return [path for path in paths if _look_at(os.fsdecode(path))[0] in whole]

    @property
    def is_fenced(self) -> bool:
        return bool(self._allowance.page.spares_files)

    @property
    def may_overwrite(self) -> bool:
        return bool(self._allowance.page.may_overwrite)

    def note(self) -> None:
        self._allowance.page.effects += 1

    def leave(self, version: str, is_whole: bool) -> None:
        """It has written this version of an object."""
        page = self._allowance.page
        if (count := page.left_count) < MOST_LEFT:
            page.left_count = count + 1
            page.left[count] = _stamp(version) - (not is_whole)

    def has_left(self, version: str) -> bool:
        """In its last run."""
        return _stamp(version) in self._left_before

    def require_left(self, path: str, version: str) -> None:
        if not self.has_left(version) or path in sources.objects:
            self.overreach()

    def rows_in(self, path: str) -> Rows:
        """Whose they are, in a database's file."""
        owners = [Rows.NEW if os.path.exists(path) else Rows.OTHERS]
        for each in (path, *(path + suffix for suffix in _LOGS)):
            with suppress(FileNotFoundError):
                if os.path.getsize(each):
                    owners.append(self._owner(each))
        return min(owners)

    def _owner(self, path: str) -> Rows:
        stamp, owner = _look_at(path)
        if stamp in self._lent:
            return Rows.NEW
        return Rows.AS_LEFT if stamp - 1 in self._left_before else owner

    def vouch_for(self, path: str) -> None:
        """Lets it write to a database's file, as its statements are checked instead."""
        _gate.slackwater_vouch_for(os.fsencode(path))

    def overreach(self) -> None:
        """Kills the run."""
        writes.overreach()

    def _watch_indexes(self, module: Any) -> None:
        """The indexes of fsspec's latest caches count as caches, wherever they are."""
        locations, latest = module.CacheMetadata._scan_locations, dict[bytes, None]()

        @wraps(locations)
        def note_and_list(*args: Any, **kwargs: Any) -> Any:
            room = len(field := self._allowance.page.cache_paths)
            for path, *_ in (found := list(locations(*args, **kwargs))):
                latest[os.fsencode(f"\n{os.path.realpath(path)}\n\0")] = None
            while len(listed := self._caches[:-1] + b"".join([*latest, b"\0"])) > room:
                latest.pop(next(iter(latest)), None)
            field[: len(listed)] = listed
            return iter(found)

        module.CacheMetadata._scan_locations = note_and_list

    def _watch(self, kind: str, name: str, module: Any) -> None:
        send = getattr(getattr(module, kind), name)

        @wraps(send)
        def note_and_send(sender: Any, method: Any, *args: Any, **kwargs: Any) -> Any:
            if str(method).upper() in _CHANGING:
                self._allowance.page.effects += 1
                claims.note_request(sender, str(method).upper(), args[0] if args else "?")
            return send(sender, method, *args, **kwargs)

        setattr(getattr(module, kind), name, note_and_send)


def _look_at(path: str) -> tuple[int, Rows]:
    """A file's stamp, and whose it is."""
    look, owner = _gate.slackwater_look_at, ctypes.c_int()
    look.restype = ctypes.c_int64
    return look(os.fsencode(os.path.realpath(path)), ctypes.byref(owner)), Rows(owner.value)


def _listed(*texts: str) -> bytes:
    return b"".join(os.fsencode(each) + b"\0" for each in (*texts, ""))


def _stamp(version: str) -> int:
    return xxh3_64_intdigest(os.fsencode(version)) >> 1 | 1
