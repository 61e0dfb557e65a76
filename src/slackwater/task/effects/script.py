"""Tells a script's driver of the changes that the gate can't see, and keeps its logs out of it."""

from __future__ import annotations

import os
import sys
from contextlib import nullcontext, suppress
from functools import cache, wraps
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlsplit

from slackwater.protocol.changes import SERVERS, service, table
from slackwater.protocol.scripts import CHANGES_VARIABLE, REPLAY_VARIABLE
from slackwater.system import writes
from slackwater.system.changes import EMPTYING, REMOVED, UNCLEAR, WRITTEN, log_write, tell_driver
from slackwater.system.imports import after_import
from slackwater.task.effects import sockets
from slackwater.task.effects.buckets import Buckets
from slackwater.task.effects.databases import IN_FILES, Databases, Link
from slackwater.task.effects.statements import changes_of, emptied_by

# botocore's requests to these are judged by their objects, or only fetch credentials.
_NO_CHANGES = "s3", "sts", "sso", "sso-oidc", "signin"

reads: set[str] | None = None  # files and objects, since it last asked. None unless it may resume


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
        _note_read(path)

    def _announce(self, client: Any, operation: str, request: Any) -> None:
        super()._announce(client, operation, request)
        if (model := client.meta.service_model).service_name not in _NO_CHANGES:
            method = model.operation_model(operation).http.get("method")
            _tell_of_request(method, urlsplit(client.meta.endpoint_url).hostname)


def _note_read(name: str) -> None:
    """What Dask reads to make a plan shows in the tasks, which are compared. On s3fs's own thread
    that can't be told from the script's reads."""
    if reads is not None and {"dask", "aiobotocore"}.isdisjoint(sockets.callers(sys._getframe())):
        reads.add(name)


def _hear_of_opening(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "open" and reads is not None and not isinstance(path := arguments[0], int):
        is_ours = sockets.callers(sys._getframe().f_back)[:1] == ["slackwater"]
        if not (is_ours or arguments[2] & (os.O_WRONLY | os.O_TRUNC)):
            with suppress(OSError, ValueError):
                _note_read(os.path.realpath(os.fsdecode(path)))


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


def _tell_of_request(method: object, host: object) -> None:
    if (verb := str(method).upper()) == "DELETE":
        tell_driver(REMOVED, service(host))
        tell_driver(UNCLEAR, SERVERS)
    elif verb in ("PUT", "POST", "PATCH"):
        tell_driver(UNCLEAR, service(host))


def _watch_requests(module: Any) -> None:
    """Those of botocore, which has connections of its own, are judged by their operations."""
    send = module.HTTPConnection.putrequest

    @wraps(send)
    def tell_and_send(connection: Any, method: Any, *args: Any, **kwargs: Any) -> Any:
        if type(connection).__module__ != "botocore.awsrequest":
            _tell_of_request(method, connection.host)
        return send(connection, method, *args, **kwargs)

    module.HTTPConnection.putrequest = tell_and_send


def _watch_aiohttp(module: Any) -> None:
    """So are those of aiobotocore."""
    send = module.ClientSession._request

    @wraps(send)
    def tell_and_send(session: Any, method: Any, url: Any, *args: Any, **kwargs: Any) -> Any:
        if "aiobotocore" not in sockets.callers(sys._getframe()):
            _tell_of_request(method, urlsplit(str(url)).hostname)
        return send(session, method, url, *args, **kwargs)

    module.ClientSession._request = tell_and_send


def _may_change_servers(*_: object) -> None:
    tell_driver(UNCLEAR, SERVERS)


def _exempt_logs(module: Any) -> None:
    for name in "__init__", "handle":
        setattr(module.FileHandler, name, writes.exempt()(getattr(module.FileHandler, name)))


def numbers() -> list[int]:
    """The script's, its run's, and whether that may resume. None in the programs that it starts."""
    driver, *found = map(int, os.environ.get(REPLAY_VARIABLE, "0").split())
    return found if driver == os.getppid() else []


@cache
def watch() -> None:
    global reads
    if not (found := numbers()):
        return
    if found[-1]:
        reads = set()
        sys.addaudithook(_hear_of_opening)
    unfenced: Any = SimpleNamespace(
        is_fenced=False, replays=False, guarding=nullcontext, made=set()
    )
    _Buckets(unfenced)
    _Databases(unfenced)
    sockets.watch(_may_change_servers, _may_change_servers)
    after_import("http.client", _watch_requests, needed_by="http.client")
    after_import("aiohttp.client", _watch_aiohttp, needed_by="aiohttp.client")
    after_import("logging", _exempt_logs, needed_by="logging")
