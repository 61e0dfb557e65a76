"""Keeps what a replaced process's tasks added to a plugin, until that plugin is torn down.

Its teardown can't run sooner, as it may take away what other processes still use.
"""

from __future__ import annotations

import contextlib
import copyreg
import errno
import io
import os
import shutil
import sys
import tempfile
import threading
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

from slackwater.serialization import deserialize, serialize

Attribute = tuple[bool, str]  # whether it is the worker's rather than the plugin's, and its name
Bequest = dict[Attribute, bytes]


class Bequests:
    """Made where a plugin is set up, and inherited with it."""

    def __init__(self, parent: str) -> None:
        self._folder = Path(parent, f"bequests-{os.urandom(8).hex()}")
        self._waiting = self._folder / "waiting"  # is there until the plugin is torn down
        with contextlib.suppress(OSError):  # `leave` then says so
            self._waiting.mkdir(parents=True)

    def leave(self, attributes: dict[Attribute, Any], changed: Collection[Attribute]) -> bool:
        """False if it is too late, or if one that has changed can't be stored."""
        # This process is ending, so no later pickle is affected.
        copyreg.pickle(type(threading.Lock()), lambda _: (threading.Lock, ()))
        copyreg.pickle(type(threading.RLock()), lambda _: (threading.RLock, ()))
        stored = {}
        for attribute, value in attributes.items():
            try:
                stored[attribute] = self._store(value)
            except Exception:
                if attribute in changed:
                    return False
        try:
            os.link(self._folder / self._store(stored), self._waiting / os.urandom(8).hex())
        except OSError:
            return False
        return True

    def take(self) -> Iterator[Bequest]:
        """Each goes to one process, and none can be left afterwards."""
        while True:
            try:
                self._waiting.rmdir()
                return
            except FileNotFoundError:
                return
            except OSError as error:
                if error.errno != errno.ENOTEMPTY:
                    raise
            with contextlib.suppress(FileNotFoundError, StopIteration):  # another process took it
                path = next(self._waiting.iterdir())
                parts = {at: self._folder / name for at, name in load(path.read_bytes()).items()}
                found = {at: part.read_bytes() for at, part in parts.items() if part.exists()}
                path.unlink()
                yield found

    def discard(self) -> None:
        shutil.rmtree(self._folder, ignore_errors=True)

    def _store(self, value: Any) -> str:
        """Under its checksum, so that one which no task changes is stored once."""
        content = serialize(value, first=_refuse_output)
        if not (path := self._folder / f"{content.checksum():x}").exists():
            with tempfile.NamedTemporaryFile(dir=self._folder, delete=False) as file:
                file.writelines(content.parts)
            os.rename(file.name, path)
        return path.name


def load(content: bytes) -> Any:
    return deserialize(memoryview(content), copy=True)


def _refuse_output(value: Any) -> Any:
    """cloudpickle would store a text file that is also read as a StringIO, which keeps no rows."""
    is_file = type(value) is io.TextIOWrapper and value not in (sys.stdout, sys.stderr)
    if is_file and value.writable():
        raise TypeError("a file that is open for writing can't be stored")
    return NotImplemented
