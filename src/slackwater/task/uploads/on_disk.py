"""The user's own modules that a task process imports from a disk, and not from an upload.

A task runs each as it was when the task was submitted. A process that has another version gives way
to a new one. Where the client has imported the same file, the job's edition says which version that
is. For any other, the worker's copy that was current then is taken. The task reports what it
ran: see `core.scheduler.tasks.versions`. A job that would mix two versions fails.
"""

from __future__ import annotations

import os
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from importlib.machinery import ExtensionFileLoader, SourceFileLoader
from importlib.util import cache_from_source
from math import inf
from typing import TYPE_CHECKING, Any
from zipimport import zipimporter

from xxhash import xxh3_64_intdigest

from slackwater.protocol.base import sendable, session_of
from slackwater.protocol.kits import (
    Imported,
    Imports,
    Source,
    module_changed,
    packed_imports,
    read_edition,
)
from slackwater.protocol.slots import Execute, Outcome, Result
from slackwater.system import module_copies
from slackwater.system.module_copies import (
    Copies,
    Loaded,
    is_marked,
    is_own,
    is_tasks_work,
    last_change,
    mark_tasks_work,
    place_of,
    read,
    root_of,
)
from slackwater.system.versions import code_in, package_digest, status_of, version_of

if TYPE_CHECKING:
    from slackwater.task.uploads.restarts import Restarts
    from slackwater.task.uploads.uses import Run, Uses

REPORT_SECONDS = 5.0  # after which the same imports are told again, as a scheduler may be new


class OnDisk:
    def __init__(self, folder: str) -> None:
        """`folder` has the worker's uploads."""
        self.on_import: Callable[[str], object] = str  # is told each top-level name
        module_copies.uploads = os.path.abspath(folder), os.path.realpath(folder)
        module_copies.pid = os.getpid()
        self._copies = Copies(os.path.abspath(folder))
        self._sources: dict[str, Source] = {}  # of the edition, by either of their paths
        self._restart = 0  # the task's client's latest
        self._restarts: Restarts | None = None  # once any has reached this process
        self._session = 0  # the latest task's
        self._callers: dict[int, set[str]] = {}  # by session, the modules that its `run` has seen
        self._roots: dict[str, int] = {}  # of its own modules, each with its time at the last look
        self._loaded: dict[str, dict[str, Loaded]] = {}  # by top-level name, and then by path
        self._own: dict[str, Loaded] = {}  # those that it has not inherited
        self._newest = 0  # the last change of any of those
        self._reported: dict[tuple[int, int], float] = {}  # when, by group and count of late ones
        self._packed: tuple[set[str], Imports | None] | None = None  # a report, and its late files
        self._importers: dict[str, int] = {}  # of each own file that was late then, by session
        self._began = time.time_ns()  # about when the worker did
        self._uses: Uses | None = None  # once a task has found a module that may not be its version
        self._gone: set[str] = set()  # own files that the last look did not find
        self._agreed: set[str] = set()  # those that need no look while edition and roots stay
        self._digests: dict[str, int] = {}  # by place
        self._archives: dict[str, int] = {}  # the version whose contents zipimport has listed
        self._submitted = inf  # the running task, on the monotonic clock
        self._is_fit = True  # this process has its versions
        self._since, self._until = -inf, inf  # tasks submitted in between need no look at files
        self._watch()

    def after_fork(self) -> None:
        """A new fork would have the same."""
        self._own, self._roots, self._since, self._until = {}, {}, -inf, inf
        self._reported, self._packed, self._importers, self._uses = {}, None, {}, None
        self._newest, module_copies.pid = 0, os.getpid()
        if self._restarts:
            self._restarts.after_fork()

    def _use(self, edition: bytes) -> None:
        if edition != module_copies.edition:
            sources, self._restart = (sent := read_edition(edition)).files, sent.restart
            self._sources = {e.real_path: e for e in sources} | {e.path: e for e in sources}
            module_copies.edition, self._until = edition, -inf
            self._agreed.clear()
            self._reported.clear()
            named = (each.path for each in sources if each.text is not None)
            for folder in {os.path.dirname(each) for each in named if self._as_sent(each)}:
                self._copies.add_folder(folder)

    def begin_task(self, order: Execute, edition: bytes) -> bool:
        """False if this process has a module in another version than the task's."""
        self._submitted, self._session = order.submitted, session_of(order.key)
        self._use(edition)
        if self._restart and (self._loaded or order.sets_up) and not self._restarts:
            from slackwater.task.uploads.restarts import Restarts  # few processes need it

            self._restarts = Restarts(self._loaded, self._callers, self._is_outdated)
        fits = not self._restarts or self._restarts.choose(order, self._restart, self._own)
        self._is_fit = self._has_versions_of(order.submitted) and fits
        return self._is_fit

    def _has_versions_of(self, submitted: float) -> bool:
        roots = self._roots and {each: _time_of(each) for each in self._roots}
        is_known = self._since <= submitted <= self._until
        if is_known and (roots == self._roots or not self._has_rewritten()):
            self._roots = roots
            return True
        if roots != self._roots:
            self._agreed.clear()
        self._roots, self._since, self._until = roots, -inf, time.monotonic()
        current, gone, now = [], set(), time.time_ns()
        for path, loaded in self._own.items():
            if path in self._agreed:
                continue
            if (status := status_of(path)) is None:
                gone.add(path)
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
            is_unknown = earlier == b"" and (
                self._is_anothers(path, changed) or self._may_be_mixed(path, read(path))
            )
            if is_other or is_unknown:
                self._until = -inf
                return False
            if not (is_same or earlier):  # only its times have changed
                self._own[path] = loaded._replace(version=version_of(status), changed=changed)
        if gone != self._gone:
            self._gone, self._packed = gone, None
        self._copies.note_current(tuple(current), now)
        return True

    def _is_anothers(self, path: str, changed: int) -> bool:
        """For a file that is newer than its task, whose job may have no use for it. Not one that
        came with the worker, or a new machine would change processes for each job's turn."""
        return changed > self._began and self._importers.get(path) != self._session

    def _has_rewritten(self) -> bool:
        """Whether some task has written one of its modules since it was imported."""
        files = ((status_of(path), each.version) for path, each in self._own.items())
        return any(now and is_marked(now) and version_of(now) != was for now, was in files)

    def follow_restart(self, has_plugins: bool) -> str:
        """Comes before each task. Says why it can't run."""
        if not self._restarts:
            return ""
        if self._restarts.changes_view:
            self._digests.clear()
            self._packed = None
        return self._restarts.enter(has_plugins, self._own)

    def watched(self, order: Execute, run: Run) -> Run:
        """A version that may not be its job's must not fail a job that has no use for it."""
        if order.sets_up or (self._is_fit and self._newest <= _wall_time(self._submitted)):
            return run
        from slackwater.task.uploads.uses import Uses  # few processes need it

        self._uses = self._uses or Uses()
        return partial(self._uses.run, order.group, {e.name for e in self._own.values()}, run)

    def note_call(self) -> None:
        """The latest set-up has called a user's function."""
        if self._loaded:
            self._callers[self._session] = set(self._loaded)
        if self._restarts:
            self._restarts.note_call(self._session)

    def _is_outdated(self, path: str, loaded: Loaded) -> bool:
        """Not if it was edited only after the restart."""
        sent, status = self._as_sent(path), status_of(path)
        if status is None or (sent and sent.at_restart == loaded.digest):
            return False
        if version_of(status) == loaded.version:
            return False
        try:
            wanted = self._version_for_task(path, status, last_change(path, status), read(path))
        except RuntimeError:  # only a task that imports it need fail
            return True
        return xxh3_64_intdigest(wanted) != loaded.digest

    def end_task(self, order: Execute, outcome: Outcome | None) -> None:
        """What `run` writes is an edit like any other."""
        is_used = not self._uses or self._uses.end_task()
        if not order.sets_up:
            mark_tasks_work()
            if is_used and self._own and isinstance(outcome, Result):
                outcome.imported = self._report(order.group)
        self._submitted = inf
        if order.sets_up:  # plugins come next, with no edition
            self._use(b"")
            if self._restarts:
                self._restarts.end_set_up(self._own)
                self._packed = None

    def _report(self, group: int) -> Imports | None:
        """Of the files whose version no task has decided."""
        now, since, own = time.monotonic(), _wall_time(self._submitted), self._own
        newer = own.items() if self._newest > since else ()
        late = {path for path, each in newer if each.version and each.changed > since}
        if now < self._reported.get((group, len(late)), -inf) + REPORT_SECONDS:
            return None
        self._reported = {e: at for e, at in self._reported.items() if now < at + REPORT_SECONDS}
        self._reported[group, len(late)] = now
        late = {each for each in late if not self._is_as_submitted(each, since)}
        if not self._packed or self._packed[0] != late:
            paths = [
                each for each in sorted(own.keys() - self._gone) if not own[each].is_tasks_choice
            ]
            files = [Imported(own[e].name, sendable(e), own[e].digest, e in late) for e in paths]
            self._packed = late, (_disk_of(paths[0]), packed_imports(files)) if paths else None
        return self._packed[1]

    def _is_as_submitted(self, path: str, then: int) -> bool:
        """Whether a file that has been written since is known to have had the same bytes."""
        if sent := self._as_sent(path):
            return sent.digest == self._own[path].digest
        copy = self._copies.as_of(path, then)
        return bool(copy) and xxh3_64_intdigest(copy) == self._own[path].digest

    def _note_own(self, path: str, loaded: Loaded) -> None:
        self._own[path], self._newest = loaded, max(self._newest, loaded.changed)
        self._importers[path] = self._session if _monotonic(loaded.changed) > self._submitted else 0
        self._reported, self._packed = {}, None
        self._gone.discard(path)
        if self._uses:
            self._uses.note_use()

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
            if (source := self._note(loader, _is_import(loader))) is None:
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
            raise RuntimeError(module_changed(path))
        self._copies.add(path, changed, source, now)
        digest, is_written = xxh3_64_intdigest(source), is_tasks_work(path, status)
        loaded = Loaded(top, path, digest, version_of(status), changed, is_written)
        self._loaded.setdefault(top, {}).setdefault(path, loaded)
        if not known:
            self._note_own(path, loaded)
        self._until = min(self._until, time.monotonic())
        self.on_import(top)

    def _note(self, loader: Any, may_be_earlier: bool) -> bytes | None:
        """Returns the source that is to run, if it is one of the user's own."""
        path, top = os.path.abspath(loader.path), loader.name.partition(".")[0]
        if not (is_own(path) and (status := status_of(path))):
            return None
        if self._restarts:
            self._restarts.check(top)
        self._until = min(self._until, time.monotonic())
        self.on_import(top)
        self._roots.setdefault(root := root_of(path), _time_of(root))
        now, changed, present = time.time_ns(), last_change(path, status), read(path)
        source = (
            self._version_for_task(path, status, changed, present) if may_be_earlier else present
        )
        if may_be_earlier:
            self._copies.add(path, changed, present, now)
        _remove_old_bytecode(path, status)
        place, digest = place_of(loader.name, path), xxh3_64_intdigest(source)
        version = version_of(status) if source == present else 0
        is_chosen = is_tasks_work(path, status) or (path.endswith(".py") and not may_be_earlier)
        loaded = Loaded(loader.name, place, digest, version, changed, is_chosen)
        self._loaded.setdefault(top, {})[path] = loaded
        if loader.name in sys.modules or not path.endswith(".py"):  # so it serves later tasks
            self._note_own(path, loaded)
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
                raise RuntimeError(module_changed(path))
            return text
        earlier = self._earlier(path, status, changed)
        if earlier == b"" and self._may_be_mixed(path, present):
            raise RuntimeError(module_changed(path))
        return earlier or present

    def _as_sent(self, path: str) -> Source | None:
        """None unless the job's client has read this very file."""
        if not self._sources:
            return None
        sent = self._sources.get(path) or self._sources.get(os.path.realpath(path))
        return sent if sent and sent.disk == _disk_of(sent.real_path) != 0 else None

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
        it, or of another file that was edited with it."""
        then = _wall_time(self._submitted)
        if self._copies.has_other_than(path, source, then) or self._copies.has_edit_since(then):
            return True
        known = {at: each.digest for at, each in self._own.items()}
        known |= {at: each.digest for at, each in self._sources.items() if self._as_sent(at)}
        return any(_is_edited(at, digest) for at, digest in known.items() if at != path)


def _is_edited(path: str, digest: int) -> bool:
    status = status_of(path)
    return not (status and is_tasks_work(path, status)) and xxh3_64_intdigest(read(path)) != digest


def _disk_of(path: str) -> int:
    from slackwater.system.disks import disk_of  # few processes need it

    return disk_of(path)


def _time_of(folder: str) -> int:
    return status.st_mtime_ns if (status := status_of(folder)) else 0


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
