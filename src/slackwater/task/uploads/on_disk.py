"""The user's own modules that a task process imports from a disk, and not from an upload.

A task runs each as it was when the task was submitted. So the worker keeps a copy of every version
that its processes have imported, and a process that has another version gives way to a new one.
"""

from __future__ import annotations

import os
import sys
import time
from contextlib import suppress
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from importlib.util import cache_from_source
from math import inf
from typing import Any, NamedTuple

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest

from slackwater.system import writes
from slackwater.system.versions import code_in, is_installed, package_digest, status_of, version_of


class _Loaded(NamedTuple):
    place: str  # of its top-level module
    digest: int
    version: int  # of its file, or 0 if it came from a copy


class OnDisk:
    def __init__(self, folder: str) -> None:
        """`folder` has the worker's uploads."""
        self.loads = 0
        self._uploads = os.path.abspath(folder), os.path.realpath(folder)
        self._copies = os.path.join(self._uploads[0], "imported")
        self._loaded: dict[str, dict[str, _Loaded]] = {}  # by top-level name, and then by path
        self._own: dict[str, _Loaded] = {}  # those that it has not inherited
        self._digests: dict[str, int] = {}  # by place
        self._submitted = inf  # the running task, on the monotonic clock
        self._since, self._until = -inf, inf  # tasks submitted in between need no look at files
        self._watch()

    def after_fork(self) -> None:
        """A new fork would have the same."""
        self._own, self._since, self._until = {}, -inf, inf

    def begin_task(self, submitted: float) -> bool:
        """False if this process has a module in another version than the task's."""
        self._submitted = submitted
        if self._since <= submitted <= self._until:
            return True
        self._since, self._until = -inf, time.monotonic()
        for path, loaded in self._own.items():
            if (status := status_of(path)) is None:
                continue
            earlier = self._earlier(path, status)
            may_differ = earlier or version_of(status) != loaded.version
            if may_differ and xxh3_64_intdigest(earlier or _read(path)) != loaded.digest:
                self._until = -inf
                return False
        return True

    def has(self, name: str) -> bool:
        return name in self._loaded

    def is_source(self, path: str) -> bool:
        return any(path in each for each in self._loaded.values())

    def differing(self, name: str, digests: list[int]) -> str:
        """A place of this module whose code, as it runs here, has none of these digests."""
        files = self._loaded.get(name, {})
        for place in {each.place for each in files.values()}:
            if self._digests.get(place) not in digests:
                found = {path: xxh3_64_intdigest(source) for path, source in code_in(place)}
                found |= {path: each.digest for path, each in files.items() if each.place == place}
                self._digests[place] = package_digest(place, found)
            if self._digests[place] not in digests:
                return place
        return ""

    def _watch(self) -> None:
        get_code, create = SourceFileLoader.get_code, ExtensionFileLoader.create_module

        def get_its_version(loader: Any, name: str) -> Any:
            if earlier := self._note(loader, may_be_earlier=_is_import(loader)):
                return loader.source_to_code(earlier, loader.path)
            return get_code(loader, name)

        def note_and_create(loader: Any, spec: Any) -> Any:
            self._note(loader, may_be_earlier=False)
            return create(loader, spec)

        SourceFileLoader.get_code = get_its_version  # type: ignore[assignment]
        ExtensionFileLoader.create_module = note_and_create  # type: ignore[assignment]

    def _note(self, loader: Any, may_be_earlier: bool) -> bytes | None:
        """Returns the source that is to run, unless that is the file's."""
        path, top = os.path.abspath(loader.path), loader.name.partition(".")[0]
        if is_installed(path) or path.startswith(self._uploads) or not (status := status_of(path)):
            return None
        self._until = min(self._until, time.monotonic())
        is_own_work = (
            writes.page and os.fsencode(os.path.realpath(path)) in writes.page.changed.listed()
        )
        earlier = self._earlier(path, status) if may_be_earlier and not is_own_work else None
        source = earlier or _read(path)
        if may_be_earlier and not earlier:
            self._keep_copy(path, status, source)
        _remove_old_bytecode(path, status)
        place = path
        for _ in range(loader.name.count(".") + os.path.basename(path).startswith("__init__.")):
            place = os.path.dirname(place)
        loaded = _Loaded(place, xxh3_64_intdigest(source), 0 if earlier else version_of(status))
        self._loaded.setdefault(top, {})[path] = loaded
        if loader.name in sys.modules or not path.endswith(".py"):  # so it serves later tasks
            self._own[path] = loaded
        self._digests.pop(place, None)
        self.loads += 1
        return earlier

    def _folder_for(self, path: str) -> str:
        """It has a copy of each version, named by its time."""
        return os.path.join(self._copies, xxh3_64_hexdigest(os.fsencode(path)))

    def _keep_copy(self, path: str, status: os.stat_result, source: bytes) -> None:
        if not os.path.exists(copy := f"{self._folder_for(path)}/{status.st_ctime_ns}"):
            with suppress(OSError):  # the disk is full
                os.makedirs(os.path.dirname(copy), exist_ok=True)
                with open(draft := f"{copy}.{os.getpid()}", "wb") as file:
                    file.write(source)
                os.replace(draft, copy)

    def _earlier(self, path: str, status: os.stat_result) -> bytes | None:
        """If the file has changed since the task's submission: its version then, or else the first
        that this worker has seen."""
        if (changed := _monotonic(status.st_ctime_ns)) <= self._submitted:
            self._since = max(self._since, changed)
            return None
        self._until = -inf
        with suppress(OSError, IndexError):
            times = sorted(map(int, filter(str.isdecimal, os.listdir(self._folder_for(path)))))
            past = [each for each in times if _monotonic(each) <= self._submitted]
            return _read(f"{self._folder_for(path)}/{past[-1] if past else times[0]}")
        return None


def _is_import(loader: Any) -> bool:
    """And not a task's own `reload` or `exec_module`, which asks for the file as it is."""
    spec = getattr(sys.modules.get(loader.name), "__spec__", None)
    return bool(getattr(spec, "_initializing", False))


def _monotonic(nanoseconds: int) -> float:
    return nanoseconds / 1e9 - time.time() + time.monotonic()


def _read(path: str) -> bytes:
    with suppress(OSError), open(path, "rb") as file:
        return file.read()
    return b""


def _remove_old_bytecode(path: str, source: os.stat_result) -> None:
    """Python tells versions only by their second and their size."""
    compiled = status_of(bytecode := cache_from_source(path))
    if compiled and compiled.st_mtime_ns <= source.st_mtime_ns:
        with suppress(OSError):
            os.unlink(bytecode)
