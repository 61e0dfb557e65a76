"""Lets a second run use the files of `logging`, which other runs have written to."""

from __future__ import annotations

from functools import wraps
from typing import Any

from slackwater.system import writes
from slackwater.system.imports import after_import
from slackwater.task.plugins import claims


def install() -> None:
    after_import("logging", _append_instead, needed_by="logging")
    after_import("logging.handlers", _put_off_rotation, needed_by="logging.handlers")


def _append_instead(module: Any) -> None:
    open_file = module.FileHandler._open

    def _open(handler: Any) -> Any:
        path = handler.baseFilename
        if writes.must_spare(path) or claims.must_keep(path):
            handler.mode = handler.mode.replace("w", "a")
        return open_file(handler)

    @wraps(emit := module.FileHandler.emit)
    def emit_as_log(handler: Any, record: Any) -> None:
        """A repeat may add its lines again."""
        writes.note_changed(writes.LOGGED + handler.baseFilename)
        writes.gate().slackwater_thread_logs(True)
        try:
            emit(handler, record)
        finally:
            writes.gate().slackwater_thread_logs(False)

    module.FileHandler._open, module.FileHandler.emit = _open, emit_as_log


def _put_off_rotation(module: Any) -> None:
    """The next first run that logs a line rotates the files."""
    import glob  # which would otherwise be in every task process

    def has_older(handler: Any) -> bool:
        backups = glob.iglob(f"{glob.escape(handler.baseFilename)}.*")
        return writes.must_spare(handler.baseFilename) or any(map(writes.must_spare, backups))

    def unless_older(rotate: Any) -> Any:
        return wraps(rotate)(lambda handler: None if has_older(handler) else rotate(handler))

    for kind in (module.RotatingFileHandler, module.TimedRotatingFileHandler):
        kind.doRollover = unless_older(kind.doRollover)
