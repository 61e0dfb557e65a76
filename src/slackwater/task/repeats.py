"""Tells the process that takes another's place which set-ups not to repeat.

A repeat that raises may have left anything half set, so its process runs no task. Each note serves
one process, since the fault may pass, as when a database is restarted.
"""

from __future__ import annotations

import contextlib
import os
from collections.abc import Collection
from pathlib import Path


class FailedRepeats:
    def __init__(self, parent: str) -> None:
        self._folder = Path(parent, "failed-repeats")

    def leave(self, sources: Collection[str]) -> bool:
        """False if the disk refuses the note."""
        note = self._folder / os.urandom(8).hex()
        try:
            self._folder.mkdir(parents=True, exist_ok=True)
            note.write_bytes(b"\0".join(map(os.fsencode, sources)))
            note.rename(note.with_suffix(".whole"))
        except OSError:
            return False
        return True

    def take(self) -> set[str]:
        for note in self._folder.glob("*.whole"):
            with contextlib.suppress(OSError):  # another process took it
                sources = note.read_bytes().split(b"\0")
                note.unlink()
                return set(map(os.fsdecode, sources))
        return set()
