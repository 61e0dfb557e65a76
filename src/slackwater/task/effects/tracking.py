"""Tells whether a run had an effect outside its process, and keeps a second run from having one.

The gate sees files and programs, and `buckets`, `databases` and two HTTP libraries show the rest.
Some effects go unseen, so the mark may only add caution.

A second run may change only what it has made itself, and is killed before anything else. It may
add to the end of a file, since its first run was seen to add nothing.

If its first run left files or objects it is a *replay*, whose writes are left out: see the gate's
replay.c. If it only added to a file that stays open, only appends are. What a replay keeps open or
in a buffer would swallow a later task's rows, or repeat its own. So a process that has run one
stays fenced, runs only replays, and ends without tidying up.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
from collections.abc import Iterator
from contextvars import ContextVar
from functools import partial, wraps
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from slackwater.protocol.base import REPLAYS, Fence
from slackwater.protocol.changes import (
    MOST_WROTE,
    SERVERS,
    UNSEEN_FILES,
    addition,
    path_digest,
    service,
    taken_from,
    with_folders,
)
from slackwater.protocol.slots import stand_ins_of
from slackwater.system import listings, sources, writes
from slackwater.system.gate_page import GATE_VARIABLE
from slackwater.system.imports import after_import
from slackwater.task import worker
from slackwater.task.effects import log_files, sockets
from slackwater.task.effects.buckets import Buckets
from slackwater.task.effects.databases import Databases
from slackwater.task.plugins import claims
from slackwater.task.process import descriptors
from slackwater.task.process.allowance import Allowance

_gate = ctypes.PyDLL(None)
_SENDERS = {  # the first argument of each is the request's method
    "http.client": ("HTTPConnection", "putrequest"),  # under urllib, requests and boto3
    "aiohttp.client": ("ClientSession", "_request"),  # under s3fs and gcsfs
}
_CHANGING = ("PUT", "POST", "PATCH", "DELETE")

# Parts of paths. A line break stands for a path's start or end. None of these marks a task.
_FREE = (  # nobody's output, so a second run may do as it likes
    *("\n/proc/", "\n/sys/", "/__pycache__/", "/__pycache__\n"),
    *("\n/dev/shm/sem.", "\n/dev/shm/psm_", "/pymp-", "/joblib_memmapping_folder_"),
    *(".lock\n", ".lck\n", "-lock\n", "/lock\n", "/lock.mdb\n", "-shm\n"),
)
_DRAFTS = "/.slackwater-"  # of Dask's writers. Those of a finished one are other jobs' by now
_CACHES = ("\n/dev/", "\n{home}/")  # it may write over these, but not remove them
_SIGNS = ADDED, CLEARED, LOGGED = tuple(map(str.encode, writes.SIGNS))
_LOGS = tuple(map(os.fsencode, writes.LOG_SUFFIXES))
# A send by any other native library may be a change. Python's sockets and Arrow are watched from
# above, and the name service only reads. For the rest it depends on their caller: see `sockets`.
_KNOWN_SENDERS = "/_socket.", "/libarrow", "/libnss_"
_JUDGED_SENDERS = "/uvloop/", "/libpq", "/_psycopg", "/libmariadb", "/libmysql", "odbc"

_is_guarded = ContextVar("is_guarded", default=False)


class Effects:
    def __init__(self, allowance: Allowance, scratch: str) -> None:
        """Files whose paths begin with `scratch` are the worker's own."""
        self._allowance = allowance
        self._free = f"\n{os.path.realpath(scratch)}", *_FREE
        home = os.path.realpath(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"))
        self._caches = _listed(*(each.format(home=home) for each in _CACHES))
        self._home_cache = os.fsencode(f"{home}/")
        self._preload = os.fsencode(f"LD_PRELOAD={os.environ['LD_PRELOAD'].split(' ')[0]}")
        self.made = set[object]()  # the run's own objects and tables
        self._guarded = 0  # of its effects
        self.after_fork()
        Buckets(self)
        self._databases = Databases(self)
        listings.install()
        log_files.install()
        after_import("platform", _exempt_uname, needed_by="platform")
        sockets.watch(_note_socket, _note_request)
        after_import(name := "fsspec.implementations.cache_metadata", self._watch_indexes, name)
        for module, names in _SENDERS.items():
            after_import(module, partial(self._watch, *names), needed_by=module)

    def after_fork(self) -> None:
        """A fork has a page of its own."""
        page = writes.page = self._allowance.page
        _fill(page.free_paths, _listed(*self._free, _DRAFTS))
        _fill(page.cache_paths, self._caches)
        _fill(page.log_suffixes, _listed(*writes.LOG_SUFFIXES))
        _fill(page.known_senders, _listed(*_KNOWN_SENDERS))
        _fill(page.judged_senders, _listed(*_JUDGED_SENDERS))
        page.sets_up, page.preload = 0, self._preload
        page.address = os.fsencode(f"{GATE_VARIABLE}={os.environ[GATE_VARIABLE]}")

    def begin_task(self, fence: Fence, sets_up: bool = False) -> None:
        """Set-up also answers for what plugins have changed since the last report."""
        page = self._allowance.page
        listings.outdate()
        if fence or page.fence:
            self._begin_second_run(fence)
        page.is_changing = 0
        if page.effects or page.has_appended:
            page.effects = page.files_left = page.has_appended = page.has_sent = 0
            ctypes.memset(page.made, 0, ctypes.sizeof(page.made))
        self.made.clear()
        self._guarded = page.sent_to = page.dialled = 0
        if not sets_up:
            page.changed.size = 0
        page.sets_up = sets_up
        self._databases.begin_task()

    @contextlib.contextmanager
    def setting_up(self) -> Iterator[None]:
        """For plugins, which are set up between tasks."""
        _gate.slackwater_watch_set_up()
        try:
            yield
        finally:
            self._allowance.page.sets_up = 0

    def _begin_second_run(self, fence: Fence) -> None:
        page = self._allowance.page
        if self.has_replayed and fence not in REPLAYS:
            raise AssertionError("a process that has run a replay was given another kind of task")
        local = os.path.realpath(worker.folder.path)
        page.scratch = os.fsencode(local)
        page.stand_ins = os.fsencode(f"{os.path.dirname(local)}/{stand_ins_of(os.getpid())}")
        page.fence, page.own_count, page.passed_guard = fence, 0, 0
        _gate.slackwater_guard_maps()
        if self.has_replayed:
            _fill(page.free_paths, _listed(*self._free))
            for descriptor in descriptors.written():  # that set-up opened
                _gate.slackwater_discard_writes(descriptor)

    def end_task(self) -> bool:
        """Whether it had any."""
        page = self._allowance.page
        page.sets_up = 0
        if page.sent_to:
            _gate.slackwater_keep_sending()
        if page.fence and not self.has_replayed:
            _gate.slackwater_free_maps()
            page.fence = Fence.NONE
        return bool(page.effects)

    @property
    def has_changed_only_objects(self) -> bool:
        page = self._allowance.page
        has_written = page.has_sent or page.has_appended or self._databases.has_marked
        return not has_written and page.effects == self._guarded

    def left_files(self, keeps_results: bool) -> bool:
        """An open log does not count if the task could then not run again at all."""
        page = self._allowance.page
        return bool(page.files_left > 0 or (page.has_appended and not keeps_results))

    def changed_files(self, sets_up: bool, is_repeatable: bool) -> bytes:
        """See `Done.wrote`. For set-up, what it has cleared takes the place of additions."""
        page, changed = self._allowance.page, self._allowance.page.changed
        may_have_taken = page.dialled < 0 and not sets_up  # records from a feed, with nothing sent
        if not (changed.size or page.effects or may_have_taken):
            return b""
        listed, is_cut = dict.fromkeys(changed.listed()), changed.size > len(changed.text)
        if ADDED in listed:  # its worker must still find that, if it is killed before it reports
            page.dialled = -1
        changed.size = 0
        names = [each for each in listed if each[:1] not in _SIGNS and (each or not sets_up)]
        signed = {sign: {e[1:] for e in listed if e[:1] == sign} for sign in _SIGNS}
        logs = [each for each in names if each.endswith(_LOGS)]  # whose databases may stay open
        databases = [each.removesuffix(next(filter(each.endswith, _LOGS))) for each in logs]
        if not (page.effects or page.has_appended or logs or sets_up):
            names = list(filter(self._is_in_cache, names))
        logged = set(map(os.path.realpath, signed[LOGGED]))
        if sets_up:
            names = [each for each in (*names, *databases, *signed[ADDED]) if each]
            return _packed([e for e in names if e not in logged], signed[CLEARED], is_cut)
        files = {e for e in names if e[:1] == b"/" and (e in signed[CLEARED] or os.path.lexists(e))}
        left = files.difference(logs, logged).union(signed[ADDED], databases * bool(page.effects))
        left = {e for e in left if not (self._is_free(e) or e.startswith(self._home_cache))}
        if may_have_taken or b"" in left:
            names.append(SERVERS.encode())
        if may_have_taken or is_cut or b"" in names:
            left.add(b"")
        changes = (*names, *databases, *filter(None, signed[ADDED]))
        names = [each for name in changes for each in with_folders(name)]
        names += (taken_from(e.rpartition(b"/")[0]) for e in signed[CLEARED] & left)
        return _packed(names, set() if is_repeatable else left, is_cut)

    def _is_free(self, name: bytes) -> bool:
        line = f"\n{os.fsdecode(name)}\n"
        return any(each in line for each in (*self._free, _DRAFTS))

    def _is_in_cache(self, path: bytes) -> bool:
        """It marks no task, but a script may keep its output there."""
        return path.startswith((b"/dev/shm/", self._home_cache)) and not self._is_free(path)

    def clear_stand_ins(self) -> bool:
        """Deletes those that hide real files. False if others are left, so the process must go.

        It may remember their names, as a library does that of its temporary folder.
        """
        page = self._allowance.page
        if page.has_stand_ins:
            import shutil  # which would add 0.5 MiB to every task process

            folder = Path(os.fsdecode(page.stand_ins))
            for note in folder.glob(".*"):
                shutil.rmtree(own := folder / note.name.split(".", 2)[2], ignore_errors=True)
                for each in own, note:
                    with contextlib.suppress(OSError):
                        each.unlink()
            page.has_stand_ins = bool(os.listdir(folder))
        return not page.has_stand_ins

    @property
    def is_fenced(self) -> bool:
        return bool(self._allowance.page.fence)

    @property
    def has_replayed(self) -> bool:
        return self._allowance.page.fence in REPLAYS

    @property
    def replays(self) -> bool:
        return bool(self._allowance.page.fence == Fence.REPLAY)

    def note_objects(self, count: int = 1) -> None:
        """It has changed that many, or taken back as many of its own if that is negative."""
        page = self._allowance.page
        page.effects += 1
        page.files_left += count
        self._guarded += 1

    def note_send(self) -> None:
        page = self._allowance.page
        writes.acts_for_real()
        page.effects += 1
        page.has_sent |= not _is_guarded.get()
        self._guarded += _is_guarded.get()

    @contextlib.contextmanager
    def guarding(self, is_guarded: bool = True) -> Iterator[None]:
        """For requests that a second run would not repeat."""
        former = _is_guarded.set(is_guarded)
        try:
            yield
        finally:
            _is_guarded.reset(former)

    def _watch_indexes(self, module: Any) -> None:
        """The indexes of fsspec's latest caches count as caches, wherever they are."""
        locations, latest = module.CacheMetadata._scan_locations, dict[bytes, None]()

        @wraps(locations)
        def note_and_list(*args: Any, **kwargs: Any) -> Any:
            room = len(field := self._allowance.page.cache_paths)
            found = list(locations(*args, **kwargs))
            for path, *_ in () if self.replays else found:  # whose copies are stand-ins
                latest[os.fsencode(f"\n{os.path.realpath(path)}\n\0")] = None
            while len(listed := self._caches[:-1] + b"".join([*latest, b"\0"])) > room:
                latest.pop(next(iter(latest)), None)
            _fill(field, listed)
            return iter(found)

        module.CacheMetadata._scan_locations = note_and_list

    def _watch(self, kind: str, name: str, module: Any) -> None:
        send = getattr(getattr(module, kind), name)

        @wraps(send)
        def note_and_send(sender: Any, method: Any, *args: Any, **kwargs: Any) -> Any:
            if str(method).upper() in _CHANGING:
                self.note_send()
                if not _is_guarded.get():  # a session has the address in its request
                    host = getattr(sender, "host", None) or urlsplit(str(args and args[0])).hostname
                    _note_request(method, host)
                claims.note_request(sender, str(method).upper(), args[0] if args else "?")
            return send(sender, method, *args, **kwargs)

        setattr(getattr(module, kind), name, note_and_send)


def read_digests() -> bytes:
    """See `Done.read`. If there are too many, only the first count."""
    names = map(os.fsencode, sorted({*sources.files(), *sources.objects, *sources.tables}))
    folders = dict.fromkeys(each for name in names for each in with_folders(name))
    return b"".join(map(path_digest, folders))[:MOST_WROTE]


def _exempt_uname(platform: Any) -> None:
    """`platform` asks that program for the processor, as h5py is imported. It changes nothing."""

    def ask() -> str | None:
        import subprocess

        how: Any = {"env": {"PATH": os.environ.get("PATH", os.defpath)}, "capture_output": True}
        with writes.exempt(), contextlib.suppress(OSError):  # and without the gate's variables
            return os.fsdecode(subprocess.run(["uname", "-p"], check=False, **how).stdout).strip()
        return None

    platform._Processor.get_linux = ask


def _note_socket(descriptor: int) -> None:
    claims.will_change(SERVERS)
    _gate.slackwater_watch_socket(descriptor)


def _note_request(method: object, host: object) -> None:
    if (verb := str(method).upper()) in sockets.READING:
        return
    claims.will_change(service(host), *[SERVERS] * (verb == "DELETE"))
    writes.note_changed(service(host))
    writes.note_changed(writes.ADDED)


def _packed(names: list[bytes], left: set[bytes], is_cut: bool) -> bytes:
    """If they are too many, their folders stand for what is left, and then anything for all."""
    changed = b"".join(map(path_digest, dict.fromkeys(names)))
    if is_cut or len(changed) > MOST_WROTE - len(addition()):
        changed = UNSEEN_FILES
    while len(wrote := changed + b"".join(map(addition, sorted(left)))) > MOST_WROTE:
        left = {[*with_folders(each), b""][1] for each in left}
    return wrote


def _listed(*texts: str) -> bytes:
    return b"".join(os.fsencode(each) + b"\0" for each in (*texts, ""))


def _fill(field: Any, listed: bytes) -> None:
    field[: len(listed)] = listed
