"""Tells a script's driver of the changes that the gate can't see, and keeps its logs out of it."""

from __future__ import annotations

import os
from contextlib import nullcontext
from functools import wraps
from types import SimpleNamespace
from typing import Any

from slackwater.protocol.scripts import CHANGES_VARIABLE
from slackwater.protocol.tasks import SERVERS, service, table
from slackwater.system import writes
from slackwater.system.changes import EMPTYING, REMOVED, UNCLEAR, WRITTEN, log_write, tell_driver
from slackwater.system.imports import after_import
from slackwater.task.effects import sockets
from slackwater.task.effects.buckets import Buckets
from slackwater.task.effects.databases import IN_FILES, Databases, Link
from slackwater.task.effects.statements import changes_of, emptied_by


def _log(name: str, version: str = "") -> None:
    """What has no version is never taken for the same as in an earlier run."""
    log_write(
        os.environ[CHANGES_VARIABLE], WRITTEN, name, (version.encode() or os.urandom(8)).hex()
    )


class _Buckets(Buckets):
    def _will_change(self, path: str, is_folder: bool = False) -> None:
        tell_driver(REMOVED, path.rstrip("/") + "/" if is_folder else path)

    def _note_made(self, server: str, path: str, version: str = "") -> None:
        if not path.endswith("/"):
            _log(path, version)

    def _note_removed(self, server: str, path: str) -> None:
        """The driver knows."""

    def _note_read(self, server: str, path: str, signature: str = "") -> None:
        """No reader asks."""


class _Databases(Databases):
    def _check(self, link: Link, text: str) -> set[object]:
        """The gate sees the files of those that have no server."""
        if link.dialect in IN_FILES:
            return set()
        if changes := list(changes_of(text, link.dialect)):
            self._volatile.clear()
        if not all(each.is_new for each in changes) or self._may_call_writer(link, text):
            for name in emptied_by(text, link.dialect):
                tell_driver(EMPTYING, table(link.database, name))
            tell_driver(UNCLEAR, SERVERS)
            _log("a table")
        return set()


def _watch_requests(module: Any) -> None:
    """Those of botocore, which has connections of its own, are judged by their objects."""
    send = module.HTTPConnection.putrequest

    @wraps(send)
    def tell_and_send(connection: Any, method: Any, *args: Any, **kwargs: Any) -> Any:
        verb = "" if type(connection).__module__ == "botocore.awsrequest" else str(method).upper()
        if verb == "DELETE":
            tell_driver(REMOVED, service(connection.host))
            tell_driver(UNCLEAR, SERVERS)
        elif verb in ("PUT", "POST", "PATCH"):
            tell_driver(UNCLEAR, service(connection.host))
        return send(connection, method, *args, **kwargs)

    module.HTTPConnection.putrequest = tell_and_send


def _may_change_servers(*_: object) -> None:
    tell_driver(UNCLEAR, SERVERS)


def _exempt_logs(module: Any) -> None:
    for name in "__init__", "handle":
        setattr(module.FileHandler, name, writes.exempt()(getattr(module.FileHandler, name)))


def watch() -> None:
    unfenced: Any = SimpleNamespace(
        is_fenced=False, replays=False, guarding=nullcontext, made=set()
    )
    _Buckets(unfenced)
    _Databases(unfenced)
    sockets.watch(_may_change_servers, _may_change_servers)
    after_import("http.client", _watch_requests, needed_by="http.client")
    after_import("logging", _exempt_logs, needed_by="logging")
