"""Tells which installed packages a task process runs."""

from __future__ import annotations

import os
import sys
from contextlib import suppress

from slackwater.system.installed import modules_of, packages_digest
from slackwater.system.versions import Packages, digest_of, packages_in, status_of, version_of


class Installed:
    def __init__(self, folders: list[str], at_start: Packages, notes: str) -> None:
        """The worker's processes share what they have worked out in the folder `notes`."""
        self._folders, self._packages, self._notes = folders, at_start, notes
        self._seen: tuple[list[int], int] = [], 0  # the folders' versions, and the digest then

    def digest(self) -> int:
        """Zero if this process has imported a module of one that has been installed since."""
        if (versions := [version_of(status_of(each)) for each in self._folders]) != self._seen[0]:
            packages = packages_in(self._folders)
            changed = (each for each, _ in packages.items() - self._packages.items())
            if is_current := modules_of(changed).isdisjoint(sys.modules):
                self._packages = packages
            self._seen = versions, self._worked_out() if is_current else 0
        return self._seen[1]

    def _worked_out(self) -> int:
        """That takes as long as a new process does."""
        note = os.path.join(self._notes, f"packages-{digest_of(sorted(self._packages.items()))}")
        with suppress(OSError):
            return int(os.readlink(note))
        digest = packages_digest(self._packages)
        with suppress(OSError):
            os.symlink(str(digest), note)
        return digest
