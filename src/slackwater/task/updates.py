"""Takes from a second run the files of its last run that it reads, so that it can't update them.

A first run that found no file shows nothing of this. The gate can't decide it, since netCDF and
GDAL open a file just to see its format before they replace it. So a read by native code counts only
if it is Python, or a Parquet writer, that then writes.
"""

from __future__ import annotations

import os
import sys
from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from typing import Any

from slackwater.system import sources, writes
from slackwater.system.imports import after_import

_WRITERS = {  # the second argument of each is its target
    "pyarrow.parquet.core": ("ParquetWriter", "__init__"),
    "pandas.io.parquet": ("", "to_parquet"),
}


class Updates:
    def __init__(self, stamp_of: Callable[[str], int]) -> None:
        self._stamp_of = stamp_of
        self._unread: set[int] = set()
        self._is_listening = False

    def watch(self, stamps: set[int]) -> None:
        """Listens only once there are any, as a hook can't be removed."""
        self._unread = stamps
        if stamps and not self._is_listening:
            self._is_listening = True
            sys.addaudithook(self._note)
            for module, names in _WRITERS.items():
                after_import(module, partial(self._watch_writer, *names), needed_by=module)

    def _watch_writer(self, kind: str, name: str, module: Any) -> None:
        write = getattr(owner := getattr(module, kind) if kind else module, name)

        @wraps(write)
        def note_and_write(*args: Any, **kwargs: Any) -> Any:
            if args[1:] and isinstance(args[1], str | os.PathLike):
                self._note("open", (args[1], "w", os.O_WRONLY))
            return write(*args, **kwargs)

        setattr(owner, name, note_and_write)

    def _note(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not self._unread or event not in ("open", "os.rename") or not writes.is_fenced():
            return
        path, reads = arguments[1], False
        if event == "open":
            path, _, flags = arguments
            reads = not flags & (os.O_WRONLY | os.O_TRUNC | os.O_PATH)
        with suppress(OSError):  # its working folder may be gone
            if not isinstance(path, int):
                self._before_use(os.path.realpath(os.fsdecode(path)), reads)

    def _before_use(self, path: str, reads: bool) -> None:
        stamp = self._stamp_of(path)
        if stamp in self._unread and (reads or path in sources.files()):
            self._unread.discard(stamp)
            writes.disown({stamp})
