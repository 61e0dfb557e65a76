"""A worker's folder of uploaded files and packages, which its task processes also write in."""

from __future__ import annotations

import asyncio
import logging
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from slackwater.core.worker.effects import Install
from slackwater.core.worker.events import Installed
from slackwater.net.schedulers import Schedulers
from slackwater.protocol.tokens import Keyring
from slackwater.runtime.worker.transfer.packages import Packages
from slackwater.system.module_copies import Copies
from slackwater.system.trees import remove_tree

log = logging.getLogger(__name__)


class Uploads:
    """`stored` is called with each outcome, so that no task is given a file until it is whole.

    Threads make every change, since the disk may hang.
    """

    def __init__(
        self,
        folder: Path,
        schedulers: Schedulers,
        token: Keyring,
        stored: Callable[[Installed], None],
    ) -> None:
        self.folder = folder
        self.packages = Packages(folder, schedulers, token, lambda *it: stored(Installed(*it)))
        self._stored = stored
        self._unstored: dict[str, Install] = {}  # that the disk has refused, by folder
        self._writing: dict[str, asyncio.Future[str]] = {}  # by folder
        self._writer = ThreadPoolExecutor(1, "upload-writer")  # which keeps the order
        self._remover = ThreadPoolExecutor(1, "upload-remover")
        remove_tree(folder)
        self._stops_following = threading.Event()
        follow = Copies(str(folder)).follow
        threading.Thread(target=follow, args=(self._stops_following.wait,), daemon=True).start()

    @property
    def leans_on_disk(self) -> bool:
        return bool(self._writing) or self.packages.is_changing

    def stop_following(self) -> None:
        self._stops_following.set()

    def remove_all(self) -> None:
        """It blocks, and comes after all earlier changes."""
        self._writer.submit(int).result()
        self._remover.submit(remove_tree, self.folder).result()

    def install(self, file: Install) -> None:
        def written(writing: asyncio.Future[str]) -> None:
            if self._writing.get(file.folder) is not writing:
                return
            del self._writing[file.folder]
            is_known = self._unstored.pop(file.folder, None)
            if problem := writing.result():
                self._unstored[file.folder] = file
                if not is_known:
                    text = "can't store the uploaded file %r, and will try again: %s"
                    log.error(text, file.name, problem)
            self._stored(Installed(file.folder, problem))

        if file.package:
            return self.packages.install(file.package)
        self._writing[file.folder] = asyncio.wrap_future(self._writer.submit(self._write, file))
        self._writing[file.folder].add_done_callback(written)

    def uninstall(self, folder: str) -> None:
        if not self.packages.uninstall(folder):
            self._unstored.pop(folder, None)
            self._writing.pop(folder, None)
            self.discard(folder)

    def discard(self, name: str) -> None:
        """The folder may be large, and its name may soon be wanted again."""

        def move_aside() -> None:
            folder, aside = self.folder / name, self.folder / f"{name}.{time.monotonic_ns()}"
            if not folder.exists():
                return
            try:
                self._remover.submit(remove_tree, folder.rename(aside))
            except OSError:  # a new name may take room
                remove_tree(folder)

        self._writer.submit(move_aside)

    def try_again(self) -> None:
        for folder, file in self._unstored.items():
            if folder not in self._writing:
                self.install(file)

    def _write(self, file: Install) -> str:
        folder = self.folder / file.folder
        try:
            folder.mkdir(parents=True, exist_ok=True)
            (folder / file.name).write_bytes(file.content)
        except (OSError, ValueError) as error:
            remove_tree(folder)
            return str(error)
        return ""
