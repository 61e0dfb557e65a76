"""The versions of uploaded files that a worker has, and which of them a task sees."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

from xxhash import xxh3_128

from slackwater.core.worker.effects import Effect, Install, Uninstall
from slackwater.protocol.slots import INSTALLED, PLUGIN_SUFFIX
from slackwater.protocol.tasks import File

Code = tuple[str, ...]  # uploaded files, as paths within the worker's folder for them


@dataclass(frozen=True, slots=True)
class _Version:
    name: str
    session: int
    user: int
    folder: str  # a digest, so that uploading the same file again changes no task's code


class Files:
    """A task sees the files that were there when it was submitted.

    Of each name it sees the newest that its own client uploaded, or else its user, or else anyone.
    Only its own client's and user's take the place of an installed module.
    Plugins come as files too, and the newest of each name applies to every task.
    """

    def __init__(self, emit: Callable[[Effect], None]) -> None:
        self.plugins: tuple[str, ...] = ()  # in the order that they were registered
        self._plugins: dict[str, tuple[int, str]] = {}  # the version and path for each name
        self._registrar = -1, -1  # the session and user of the latest plugin
        self._emit = emit
        self._versions: dict[tuple[int, str], _Version] = {}
        self._installed: set[str] = set()
        self.code = lru_cache(maxsize=1024)(self._resolve)

    def add(self, file: File) -> None:
        digest = xxh3_128(file.name.encode() + b"/")
        digest.update(file.content)
        name, folder = file.name.rpartition("/")[2], digest.hexdigest()
        if not name.endswith(PLUGIN_SUFFIX):
            self._versions[file.version, name] = _Version(name, file.session, file.user, folder)
            self.code.cache_clear()
        elif file.version >= self._plugins.get(name, (0,))[0]:
            self._plugins[name] = file.version, f"{folder}/{name}" if file.content else ""
            self._registrar = file.session, file.user
            self.plugins = tuple(path for _, path in sorted(self._plugins.values()) if path)
        if folder not in self._installed:
            self._installed.add(folder)
            self._emit(Install(folder, name, file.content))

    def newest_code(self) -> Code:
        return self.code(max(self._versions, default=(0,))[0], *self._registrar)

    def forget_all(self) -> None:
        """For a new connection, on which the scheduler sends every version again."""
        self._versions.clear()
        self.code.cache_clear()

    def forget(self, version: int, running: list[Code]) -> None:
        """Deletes the files of forgotten versions, but for those in the code of running tasks."""
        self._versions = {at: each for at, each in self._versions.items() if at[0] != version}
        self.code.cache_clear()
        kept = {each.folder for each in self._versions.values()}
        kept.update(path.partition("/")[0] for paths in (*running, self.plugins) for path in paths)
        for folder in sorted(self._installed - kept):
            self._emit(Uninstall(folder))
        self._installed &= kept

    def _resolve(self, newest: int, session: int, user: int) -> Code:
        seen = [each for at, each in sorted(self._versions.items()) if at[0] <= newest]
        seen.sort(key=lambda each: (each.session == session, each.user == user))
        chosen = sorted({each.name: each for each in seen}.values(), key=lambda each: each.name)
        paths = {f"{e.folder}/{e.name}": e.session == session or e.user == user for e in chosen}
        others = [path for path, is_own in paths.items() if not is_own]
        return (*filter(paths.get, paths), *([INSTALLED, *others] if others else []))
