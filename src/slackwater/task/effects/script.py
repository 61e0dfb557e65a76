"""Logs the objects and tables that a script changes, which the gate can't see."""

from __future__ import annotations

from contextlib import nullcontext
from types import SimpleNamespace
from typing import Any

from slackwater.system.changes import WRITTEN, ask_to_remove, log_change
from slackwater.task.effects.buckets import Buckets
from slackwater.task.effects.databases import Databases
from slackwater.task.effects.statements import changes_of


class _Buckets(Buckets):
    def _note_made(self, path: str) -> None:
        log_change(WRITTEN, path)

    def _will_remove(self, path: str) -> None:
        ask_to_remove(path)

    def _note_removed(self, path: str) -> None:
        """The driver knows."""

    def _note_read(self, path: str, signature: str = "") -> None:
        """No reader asks."""


class _Databases(Databases):
    def _check(self, server: object, text: str, dialect: str, tables: Any) -> set[object]:
        if any(changes_of(text, dialect)):
            ask_to_remove()
        return set()


def watch() -> None:
    unfenced: Any = SimpleNamespace(
        is_fenced=False, replays=False, guarding=nullcontext, made=set()
    )
    _Buckets(unfenced)
    _Databases(unfenced)
