"""The user's own modules that a task process imports from a disk, and not from an upload.

A task runs each as it was when the task was submitted. A process that has another version gives way
to a new one. Where the client has the same file, the job's edition says which version that is. For
any other, the worker's copy that was current then is taken. A task that can't have it fails.
"""

from __future__ import annotations

import importlib
import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from importlib.util import cache_from_source
from math import inf
from types import ModuleType
from typing import Any, NamedTuple
from zipimport import zipimporter

from xxhash import xxh3_64_intdigest

from slackwater import program
from slackwater.protocol.kits import Source, read_edition
from slackwater.system import module_copies, writes
from slackwater.system.module_copies import (
    MARK,
    MILLISECOND,
    Copies,
    is_marked,
    is_own,
    is_tasks_work,
    last_change,
    read,
)
from slackwater.system.versions import (
    code_in,
    code_paths,
    folders_above,
    package_digest,
    status_of,
    version_of,
)

_CHANGED = (
    "{} has changed since this task was submitted, and this worker has no copy of it from then. "
    "Submit the job again. To edit a module while its job waits, upload it"
)
_IN_USE = (
    "{} has been edited since set-up imported it, and a plugin or a preload may have kept "
    "something in it. Upload it, or restart the workers"
)
_RUN_AGAIN = (
    "{} has been edited, and another client has called restart and run since. So its module has "
    "lost what this client's set-up left there. Call client.run again"
)


class _Loaded(NamedTuple):
    place: str  # of its top-level module
    digest: int
    version: int  # of its file, or 0 if it came from a copy
    changed: int  # when its path last came to lead to that version


class OnDisk:
    def __init__(self, folder: str) -> None:
        """`folder` has the worker's uploads."""
        self.on_import: Callable[[str], object] = str  # is told each top-level name
        module_copies.uploads = os.path.abspath(folder), os.path.realpath(folder)
        self._copies = Copies(os.path.abspath(folder))
        self._sources: dict[str, Source] = {}  # of the edition, by either of their paths
        self._restart = 0  # the task's client's latest
        self._tops: set[str] = set()  # of the edition
        # By each restart that a call of `run` has followed, the modules that it left to others.
        self._spared: dict[int, set[str]] = {}
        self._callers: dict[int, set[str]] = {}  # by session, the modules that its `run` has used
        self._unnamed: set[str] = set()  # those that a call has imported, and its edition lacked
        self._calling = 0, self._tops, set[str]()  # and the modules that it has found loaded
        self._bereft: dict[int, str] = {}  # the edited file for which a caller's have run again
        self._reloaded_for = 0  # the restart, in a process that has lost some set-up by that
        self._is_reloading = self._may_be_outdated = False
        self._roots: dict[str, int] = {}  # of its own modules, each with its time at the last look
        self._loaded: dict[str, dict[str, _Loaded]] = {}  # by top-level name, and then by path
        self._own: dict[str, _Loaded] = {}  # those that it has not inherited
        self._agreed: set[str] = set()  # those that need no look while edition and roots stay
        self._digests: dict[str, int] = {}  # by place
        self._archives: dict[str, int] = {}  # the version whose contents zipimport has listed
        self._submitted = inf  # the running task, on the monotonic clock
        self._since, self._until = -inf, inf  # tasks submitted in between need no look at files
        self._watch()

    def after_fork(self) -> None:
        """A new fork would have the same."""
        self._own, self._roots, self._since, self._until = {}, {}, -inf, inf

    def _use(self, edition: bytes) -> None:
        if edition != module_copies.edition:
            sources, self._restart = (sent := read_edition(edition)).files, sent.restart
            self._sources = {e.real_path: e for e in sources} | {e.path: e for e in sources}
            module_copies.edition, self._tops, self._until = edition, set(sent.tops), -inf
            self._agreed.clear()

    def begin_task(self, submitted: float, edition: bytes) -> bool:
        """False if this process has a module in another version than the task's."""
        self._submitted = submitted
        self._use(edition)
        roots = self._roots and {each: _time_of(each) for each in self._roots}
        if self._since <= submitted <= self._until and roots == self._roots:
            return True
        if self._reloaded_for not in (0, self._restart):
            return False
        if roots != self._roots:
            self._agreed.clear()
        self._roots, self._since, self._until = roots, -inf, time.monotonic()
        self._may_be_outdated = self._restart != 0 and self._spared.get(self._restart) != set()
        current, now = [], time.time_ns()
        for path, loaded in self._own.items():
            if path in self._agreed or (status := status_of(path)) is None:
                continue
            is_same = version_of(status) == loaded.version
            changed = loaded.changed if is_same else last_change(path, status)
            if is_same:
                current.append((path, changed))
            if not is_marked(status) and (sent := self._as_sent(path)):
                if sent.digest == loaded.digest:
                    self._agreed.add(path)
                    continue
                self._until = -inf
                return False
            earlier = self._earlier(path, status, changed)
            may_differ = earlier or not is_same
            is_other = may_differ and xxh3_64_intdigest(earlier or read(path)) != loaded.digest
            is_unknown = earlier == b"" and self._may_be_mixed(path, read(path))
            if is_other or is_unknown:
                self._until = -inf
                return False
            if not (is_same or earlier):  # only its times have changed
                self._own[path] = loaded._replace(version=version_of(status), changed=changed)
        self._copies.note_current(tuple(current), now)
        return True

    def follow_restart(self, session: int, is_set_up: bool, has_plugins: bool) -> str:
        """After `restart`, set-up's modules all run again if any has been edited, as on Dask.

        That is only for this client, until it calls `run`. Those that only other clients' work has
        named are left alone. Says why the task can't run.
        """
        if is_set_up:
            self._calling = session, self._tops, set(self._loaded)
        elif session in self._bereft:
            return _RUN_AGAIN.format(self._bereft[session])
        if not self._may_be_outdated:
            return ""
        before = {top: dict(each) for top, each in self._loaded.items()}
        others = {caller: tops for caller, tops in self._callers.items() if caller != session}
        due = self._spared.get(self._restart, set(before))
        spared = due.intersection(set[str]().union(*others.values())) - self._tops
        modules = {
            os.path.abspath(at): e for e in list(sys.modules.values()) if (at := _file_of(e))
        }
        modules = {at: e for at, e in modules.items() if at.endswith(".py")}
        self._is_reloading = True
        try:
            if self._restart not in self._spared and any(
                at in modules and self._is_outdated(at, it)
                for top in spared & self._unnamed
                for at, it in before[top].items()
            ):
                spared -= self._unnamed  # since the edit may be this client's
            loaded = {path: it for top in due - spared for path, it in before[top].items()}
            modules = {at: e for at, e in modules.items() if at in loaded}
            edited = next((at for at in modules if self._is_outdated(at, loaded[at])), "")
            if edited and has_plugins:
                return _IN_USE.format(edited)
            if edited and not is_set_up:
                self._reloaded_for = self._restart
            elif edited:
                self._bereft |= {e: edited for e, tops in others.items() if tops & (due - spared)}
            for module in modules.values() if edited else ():  # each after those that it imports
                program.forget_functions()
                importlib.reload(module)
        except (Exception, SystemExit) as error:
            self._loaded = before
            return f"a module that set-up had imported can't be run again: {error!r}"
        finally:
            self._is_reloading = False
        self._may_be_outdated = False
        if is_set_up:
            self._spared[self._restart] = spared
        return ""

    def note_call(self) -> None:
        """The latest set-up has called a user's function."""
        session, tops, found = self._calling
        self._bereft.pop(session, None)
        self._unnamed |= self._loaded.keys() - found - tops  # any later call may use them unseen
        if used := self._loaded.keys() & (tops | self._unnamed):
            self._callers.setdefault(session, set()).update(used)

    def _is_outdated(self, path: str, loaded: _Loaded) -> bool:
        """Not if it was edited only after the restart."""
        sent, status = self._as_sent(path), status_of(path)
        if status is None or (sent and sent.at_restart == loaded.digest):
            return False
        wanted = self._version_for_task(path, status, last_change(path, status), read(path))
        return xxh3_64_intdigest(wanted) != loaded.digest

    def end_task(self, is_set_up: bool) -> None:
        """What `run` writes is an edit like any other."""
        if writes.page and writes.page.changed.size and not is_set_up:
            for place in map(os.fsdecode, writes.page.changed.listed()):
                if place.endswith(".py") or os.path.isdir(place):  # which it has moved there
                    self._mark(place)
        self._submitted = inf
        if is_set_up:  # plugins come next, with no edition
            self._use(b"")

    def _mark(self, place: str) -> None:
        """One whose time the task has set or kept, as a copy's, only if it may be imported.

        Its root gets a new time too, so that every process looks at its modules again.
        """
        began = writes.page.began if writes.page else 0
        for path in (each for each in code_paths(place) if each.endswith(".py")):
            with suppress(OSError), writes.exempt():
                made = (status := os.stat(path)).st_mtime_ns
                if made >= began or self._copies.has(path) or _is_on_import_path(path):
                    os.utime(path, ns=(status.st_atime_ns, made - made % MILLISECOND + MARK))
                    os.utime(root := _root_of(path))  # which needs no ownership, but is coarse
                    os.utime(root, ns=(time.time_ns(),) * 2)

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
            if (source := self._note(loader, self._is_reloading or _is_import(loader))) is None:
                return get_code(loader, name)
            module_copies.running[os.path.abspath(loader.path)] = xxh3_64_intdigest(source)
            code = get_code(loader, name) if read(loader.path) == source else None
            is_same = code and read(loader.path) == source  # it may have been saved meanwhile
            return code if is_same else loader.source_to_code(source, loader.path)

        def note_and_create(loader: Any, spec: Any) -> Any:
            self._note(loader, may_be_earlier=False)
            return create(loader, spec)

        def find_in_present_archive(importer: Any, *args: Any, **kwargs: Any) -> Any:
            if not is_own(path := os.path.abspath(importer.archive)):
                return find(importer, *args, **kwargs)
            if self._archives.get(path) != (version := version_of(status_of(path))):
                self._archives[path] = version
                importer.invalidate_caches()
            if spec := find(importer, *args, **kwargs):
                self._note_archive(path, spec.name.partition(".")[0])
            return spec

        find = zipimporter.find_spec
        zipimporter.find_spec = find_in_present_archive  # type: ignore[assignment]
        SourceFileLoader.get_code = get_its_version  # type: ignore[assignment]
        ExtensionFileLoader.create_module = note_and_create  # type: ignore[assignment]

    def _note_archive(self, path: str, top: str) -> None:
        """No copy of one is imported from, so a task that would need that fails."""
        if (status := status_of(path)) is None:
            return
        known = self._own.get(path)
        if path in self._loaded.get(top, ()) and (not known or known.version == version_of(status)):
            return
        now, changed, source = time.time_ns(), last_change(path, status), read(path)
        earlier = self._earlier(path, status, changed)
        if earlier != source if earlier else earlier == b"" and self._may_be_mixed(path, source):
            raise RuntimeError(_CHANGED.format(path))
        self._copies.add(path, changed, source, now)
        loaded = _Loaded(path, xxh3_64_intdigest(source), version_of(status), changed)
        self._loaded.setdefault(top, {}).setdefault(path, loaded)
        self._own.setdefault(path, loaded)
        self._until = min(self._until, time.monotonic())
        self.on_import(top)

    def _note(self, loader: Any, may_be_earlier: bool) -> bytes | None:
        """Returns the source that is to run, if it is one of the user's own."""
        path, top = os.path.abspath(loader.path), loader.name.partition(".")[0]
        if not (is_own(path) and (status := status_of(path))):
            return None
        self._until = min(self._until, time.monotonic())
        self.on_import(top)
        self._roots.setdefault(root := _root_of(path), _time_of(root))
        now, changed, present = time.time_ns(), last_change(path, status), read(path)
        source = (
            self._version_for_task(path, status, changed, present) if may_be_earlier else present
        )
        if may_be_earlier:
            self._copies.add(path, changed, present, now)
        _remove_old_bytecode(path, status)
        place = path
        for _ in range(loader.name.count(".") + os.path.basename(path).startswith("__init__.")):
            place = os.path.dirname(place)
        version = version_of(status) if source == present else 0
        loaded = _Loaded(place, xxh3_64_intdigest(source), version, changed)
        self._loaded.setdefault(top, {})[path] = loaded
        if loader.name in sys.modules or not path.endswith(".py"):  # so it serves later tasks
            self._own[path] = loaded
        self._digests.pop(place, None)
        self._agreed.discard(path)
        return source

    def _version_for_task(
        self, path: str, status: os.stat_result, changed: int, present: bytes
    ) -> bytes:
        if (sent := self._as_sent(path)) and sent.digest == xxh3_64_intdigest(present):
            return present
        if sent and not is_tasks_work(path, status):
            text = self._copies.with_digest(path, sent.digest) if sent.text is None else sent.text
            if text is None:
                raise RuntimeError(_CHANGED.format(path))
            return text
        earlier = self._earlier(path, status, changed)
        if earlier == b"" and self._may_be_mixed(path, present):
            raise RuntimeError(_CHANGED.format(path))
        return earlier or present

    def _as_sent(self, path: str) -> Source | None:
        """None unless the job's client has read this very file."""
        if not self._sources:
            return None
        from slackwater.system.disks import disk_of  # few processes need it

        sent = self._sources.get(path) or self._sources.get(os.path.realpath(path))
        return sent if sent and sent.disk == disk_of(sent.real_path) != 0 else None

    def _earlier(self, path: str, status: os.stat_result, changed: int) -> bytes | None:
        """None if the task is to run the file. Or else its version at the submission, if known."""
        if (at := _monotonic(changed)) <= self._submitted:
            self._since = max(self._since, at)
            return None
        self._until = -inf
        if is_tasks_work(path, status):
            return None
        return self._copies.as_of(path, _wall_time(self._submitted))

    def _may_be_mixed(self, path: str, source: bytes) -> bool:
        """For a file that is newer than its task. The job may have begun with another version of
        it, or this task with that of another file."""
        if self._copies.has_other_than(path, source, _wall_time(self._submitted)):
            return True
        others = ((at, each) for at, each in self._own.items() if at != path)
        return any(xxh3_64_intdigest(read(at)) != each.digest for at, each in others)


def _is_on_import_path(path: str) -> bool:
    return _root_of(path) in map(os.path.realpath, sys.path)


def _root_of(path: str) -> str:
    """The nearest folder above it that is no package."""
    above = folders_above(os.path.realpath(path))
    return next((each for each in above if not os.path.exists(f"{each}/__init__.py")), "/")


def _time_of(folder: str) -> int:
    return status.st_mtime_ns if (status := status_of(folder)) else 0


def _file_of(module: object) -> str:
    """Loads no lazy one."""
    return str(vars(module).get("__file__") or "") if type(module) is ModuleType else ""


def _is_import(loader: Any) -> bool:
    """And not a task's own `reload` or `exec_module`, which asks for the file as it is."""
    spec = getattr(sys.modules.get(loader.name), "__spec__", None)
    return bool(getattr(spec, "_initializing", False))


def _monotonic(nanoseconds: int) -> float:
    return nanoseconds / 1e9 - time.time() + time.monotonic()


def _wall_time(monotonic: float) -> int:
    return int((monotonic - time.monotonic() + time.time()) * 1e9)


def _remove_old_bytecode(path: str, source: os.stat_result) -> None:
    """Python tells versions only by their second and their size."""
    compiled = status_of(bytecode := cache_from_source(path))
    if compiled and compiled.st_mtime_ns <= source.st_mtime_ns:
        with suppress(OSError):
            os.unlink(bytecode)
