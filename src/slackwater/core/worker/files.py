"""The versions of uploaded files that a worker has, and which of them a task sees."""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass
from functools import lru_cache

from xxhash import xxh3_128

from slackwater.core.worker.effects import Effect, Install, Uninstall
from slackwater.core.worker.events import Installed
from slackwater.protocol.base import session_of
from slackwater.protocol.slots import INSTALLED, PLUGIN_SUFFIX
from slackwater.protocol.tasks import File, Run

STORING_SECONDS = 30.0  # for which tasks wait for a file that the disk refuses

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
        self._owners: dict[str, int] = {}  # of each plugin's path
        self._sources: dict[str, tuple[str, str]] = {}  # as in Register.plugins, for each name
        self._is_new: dict[str, bool] = {}  # as in File, for each plugin's name
        self._unstored: set[str] = set()  # folders for which tasks wait
        self._refused: dict[str, tuple[float, str]] = {}  # since when, and why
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
            self._is_new[name] = file.is_new
            self._plugins[name] = file.version, f"{folder}/{name}" if file.content else ""
            self._owners[f"{folder}/{name}"] = file.user
            self._registrar = file.session, file.user
            self._sources[name] = file.name, file.user_name
            self._order_plugins()
        if folder not in self._installed:
            self._installed.add(folder)
            self._unstored.add(folder)
            self._emit(Install(folder, name, file.content))

    def registered(self) -> list[tuple[str, str]]:
        return [self._sources[path.partition("/")[2]] for path in self.plugins]

    def keep_plugins(self, newest: dict[str, int]) -> None:
        """These are all that the scheduler has. Its state folder may be another, or older."""
        for name, (version, path) in list(self._plugins.items()):
            if (known := newest.get(self._sources[name][0])) is None:
                del self._plugins[name], self._sources[name], self._is_new[name]
            else:
                self._plugins[name] = min(version, known), path
        self._order_plugins()

    def _order_plugins(self) -> None:
        self.plugins = tuple(path for _, path in sorted(self._plugins.values()) if path)

    def installed(self, event: Installed, now: float) -> None:
        """The driver goes on trying after an error."""
        since, _ = self._refused.pop(event.folder, (now, ""))
        if event.error:
            self._refused[event.folder] = since, event.error
        if not event.error or now > since + STORING_SECONDS:
            self._unstored.discard(event.folder)

    def is_for(self, plugin: str, user: int) -> bool:
        """Whether this user's tasks must not run without it. Preloads are for everyone."""
        return self._owners.get(plugin, user) == user

    def is_awaited(self, plugin: str) -> bool:
        """Whether tasks must wait while it is set up or torn down.

        The call that made a new change returns only once this worker has carried it out, so no
        task can count on it yet. Any may count on one that was made before this worker joined.
        """
        return not self._is_new.get(plugin.rpartition("/")[2])

    def holds_up(self, run: Run) -> bool:
        return bool(self._unstored) and self._lacks(self._of(run))

    def usable(self, run: Run) -> tuple[Code, str]:
        """The files that a task sees, and why it must fail if one of its user's is missing."""
        code = self._of(run)
        if not self._refused:
            return code, ""
        refusal = ""
        for path in code[: (*code, INSTALLED).index(INSTALLED)]:
            folder, _, name = path.partition("/")
            if folder in self._refused:
                refusal = f"the uploaded {name} can't be stored: {self._refused[folder][1]}"
        return tuple(p for p in code if p.partition("/")[0] not in self._refused), refusal

    def for_plugins(self) -> Code | None:
        """The code with which plugins are set up, or None while a file is still to be stored."""
        code = self.code(max(self._versions, default=(0,))[0], *self._registrar)
        return None if self._lacks(code + self.plugins) else code

    def forget_all(self) -> None:
        """For a new connection, on which the scheduler sends every version again."""
        self._versions.clear()
        self.code.cache_clear()

    def forget(self, version: int, running: list[Code]) -> None:
        """Deletes the files of forgotten versions, but for those that processes are using."""
        self._versions = {at: each for at, each in self._versions.items() if at[0] != version}
        self.code.cache_clear()
        kept = {each.folder for each in self._versions.values()}
        kept.update(path.partition("/")[0] for paths in (*running, self.plugins) for path in paths)
        for folder in sorted(self._installed - kept):
            self._refused.pop(folder, None)
            self._emit(Uninstall(folder))
        self._installed &= kept
        self._unstored &= kept

    def _of(self, run: Run) -> Code:
        return self.code(run.files, session_of(run.key), run.user)

    def _lacks(self, paths: Code) -> bool:
        return any(path.partition("/")[0] in self._unstored for path in paths)

    def _resolve(self, newest: int, session: int, user: int) -> Code:
        seen = [each for at, each in sorted(self._versions.items()) if at[0] <= newest]
        seen.sort(key=lambda each: (each.session == session, each.user == user))
        chosen = sorted({each.name: each for each in seen}.values(), key=lambda each: each.name)
        paths = {f"{e.folder}/{e.name}": e.session == session or e.user == user for e in chosen}
        others = [path for path, is_own in paths.items() if not is_own]
        return (*filter(paths.get, paths), *([INSTALLED, *others] if others else []))
