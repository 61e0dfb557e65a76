"""Lets a fenced run use the files of `logging`, which other runs have written to."""

from __future__ import annotations

from typing import Any

from slackwater.system import sources, writes
from slackwater.system.imports import after_import


def install() -> None:
    after_import("logging", _append_instead, needed_by="logging")
    after_import("logging.handlers", _allow_rotation, needed_by="logging.handlers")


def _append_instead(module: Any) -> None:
    open_file = module.FileHandler._open

    def _open(handler: Any) -> Any:
        if writes.page is not None and writes.page.spares_files:
            handler.mode = handler.mode.replace("w", "a")
        return open_file(handler)

    module.FileHandler._open = _open


def _allow_rotation(module: Any) -> None:
    for kind in (module.RotatingFileHandler, module.TimedRotatingFileHandler):
        kind.doRollover = sources.unlisted()(writes.unfenced(is_shared=True)(kind.doRollover))
