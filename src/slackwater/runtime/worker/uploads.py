"""A worker's folder of uploaded files and packages, which its task processes also write in."""

from __future__ import annotations

import logging
import threading
from collections.abc import Callable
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
    """`stored` is called with each outcome, so that no task is given a file until it is whole."""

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
        self.remove_all()
        self._stops_following = threading.Event()
        follow = Copies(str(folder)).follow
        threading.Thread(target=follow, args=(self._stops_following.wait,), daemon=True).start()

    def stop_following(self) -> None:
        self._stops_following.set()

    def remove_all(self) -> None:
        remove_tree(self.folder)

    def install(self, file: Install) -> None:
        if file.package:
            return self.packages.install(file.package)
        folder, problem = self.folder / file.folder, ""
        try:
            folder.mkdir(parents=True, exist_ok=True)
            (folder / file.name).write_bytes(file.content)
            self._unstored.pop(file.folder, None)
        except (OSError, ValueError) as error:
            remove_tree(folder)
            if file.folder not in self._unstored:
                log.error(
                    "can't store the uploaded file %r, and will try again: %s", file.name, error
                )
            self._unstored[file.folder], problem = file, str(error)
        self._stored(Installed(file.folder, problem))

    def uninstall(self, folder: str) -> None:
        if not self.packages.uninstall(folder):
            self._unstored.pop(folder, None)
            remove_tree(self.folder / folder)

    def try_again(self) -> None:
        for file in list(self._unstored.values()):
            self.install(file)
