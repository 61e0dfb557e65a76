"""Which worker last had a spill file, so that it finds its own among others'."""

from __future__ import annotations

import contextlib
import os
from pathlib import Path


def owner_of(spill_file: Path) -> str:
    try:
        return os.fsdecode(_note(spill_file).read_bytes())
    except OSError:
        return ""


def note_owner(spill_file: Path, name: str) -> None:
    with contextlib.suppress(OSError):  # a full disk must not keep a worker from its results
        if not name:
            _note(spill_file).unlink()
        elif name != owner_of(spill_file):
            _note(spill_file).write_bytes(os.fsencode(name))


def note_successor(spill_file: Path) -> None:
    """Tells the worker that is leaving this file that another waits for it."""
    with contextlib.suppress(OSError):
        _note(spill_file, "successor").touch()


def take_successors_note(spill_file: Path) -> bool:
    with contextlib.suppress(OSError):
        (note := _note(spill_file, "successor")).stat()  # or a frozen disk would block the caller
        note.unlink()
        return True
    return False


def _note(spill_file: Path, of: str = "owner") -> Path:
    return spill_file.with_name(f"{of}-of-{spill_file.name}")
