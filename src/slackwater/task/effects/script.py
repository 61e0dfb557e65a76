"""Tells a script's driver of the changes and reads that the gate can't see, but not of logs."""

from __future__ import annotations

import os
import sys
from collections import Counter
from contextlib import nullcontext
from functools import cache, partial, wraps
from types import SimpleNamespace
from typing import Any
from urllib.parse import urlsplit

from xxhash import xxh3_64_hexdigest

from slackwater.protocol.changes import SERVERS, service, table
from slackwater.protocol.scripts import CHANGES_VARIABLE, REPLAY_VARIABLE
from slackwater.system import writes
from slackwater.system.changes import (
    ANSWERED,
    EMPTYING,
    LISTING,
    QUERYING,
    READING,
    REMOVED,
    REMOVING,
    UNCLEAR,
    WRITTEN,
    log_write,
    tell_driver,
)
from slackwater.system.imports import after_import
from slackwater.task.effects import sockets
from slackwater.task.effects.buckets import REMOVALS, Buckets, objects_changed_by
from slackwater.task.effects.databases import IN_FILES, Databases, Link, file_of
from slackwater.task.effects.statements import changes_of, emptied_by, may_read_rows, tables_read_by

# botocore's requests to these are judged by their objects, or only fetch credentials.
_NO_CHANGES = "s3", "sts", "sso", "sso-oidc", "signin"

MOST_COMPARED = 100_000  # rows of an answer

_reads_matter = True  # until the driver says otherwise
_queries = Counter[str]()


def _log(name: str, version: str = "") -> None:
    """What has no version is never taken for the same as in an earlier run."""
    log_write(
        os.environ[CHANGES_VARIABLE], WRITTEN, name, (version.encode() or os.urandom(8)).hex()
    )


class _Buckets(Buckets):
    def _will_change(self, path: str, is_folder: bool = False, is_removal: bool = False) -> None:
        tell_driver(REMOVED if is_removal else UNCLEAR, path.rstrip("/") + "/" * is_folder)

    def _note_made(self, server: str, path: str, version: str = "") -> None:
        if not path.endswith("/"):
            _log(path, version)

    def _note_removed(self, server: str, path: str) -> None:
        """The driver knows."""

    def _note_read(self, server: str, path: str, signature: str = "") -> None:
        _note_read(path)

    def _announce(self, client: Any, operation: str, request: Any) -> bool:
        if operation in REMOVALS:
            answers = [tell_driver(REMOVING, e) for e in objects_changed_by(operation, request)]
            return all(answers)
        if operation in ("ListObjects", "ListObjectsV2") and _reads_matter:
            folder = f"{request.get('Bucket')}/{request.get('Prefix', '')}".rpartition("/")[0]
            tell_driver(LISTING, folder)
        super()._announce(client, operation, request)
        if (model := client.meta.service_model).service_name not in _NO_CHANGES:
            method = model.operation_model(operation).http.get("method")
            _tell_of_request(method, urlsplit(client.meta.endpoint_url).hostname)
        return True


def _note_read(name: str, kind: int = READING) -> None:
    global _reads_matter
    _reads_matter = _reads_matter and tell_driver(kind, name)


def _watch_sqlite(module: Any) -> None:
    """To open a database, or to create a table if it is missing, is to read no row."""

    def authorize(path: str, action: int, name: str | None, *_: object) -> Any:
        if action == module.SQLITE_READ and not str(name).startswith("sqlite_"):
            _note_read(path)
        return module.SQLITE_OK

    @wraps(connect := module.connect)
    def connect_and_watch(*args: Any, **kwargs: Any) -> Any:
        was = writes.gate().slackwater_look_away(True)
        try:
            link = connect(*args, **kwargs)
        finally:
            writes.gate().slackwater_look_away(was)
        link.set_authorizer(partial(authorize, file_of(link)))
        return link

    module.connect = module.dbapi2.connect = connect_and_watch


class _Databases(Databases):
    def _check(self, link: Link, text: str) -> set[object]:
        """The gate sees the files of those that have no server."""
        if link.dialect in IN_FILES:
            return set()
        for name in tables_read_by(text, link.dialect) if _reads_matter else ():
            _note_read(table(link.database, name), QUERYING)
        if changes := list(changes_of(text, link.dialect)):
            self._volatile.clear()
        if not all(each.is_new for each in changes) or self._may_call_writer(link, text):
            for name in emptied_by(text, link.dialect):
                tell_driver(EMPTYING, table(link.database, name))
            tell_driver(UNCLEAR, SERVERS)
            _log("a table")
        return set()

    def _answered(self, cursor: Any, text: str) -> None:
        """An answer that the earlier run had too shows nothing of its tasks' work."""
        if not may_read_rows(text, "postgresql"):
            return
        is_at_hand = not (cursor.name or cursor.connection.async_) and cursor.description
        if not is_at_hand or cursor.rowcount > MOST_COMPARED:
            return _note_read(SERVERS)
        try:
            rows = cursor.fetchall()
        except (ValueError, TypeError, cursor.connection.Error):  # if the script fetches that row
            return _note_read(SERVERS)
        finally:
            if cursor.rowcount:
                cursor.scroll(0, "absolute")
        _queries[query := xxh3_64_hexdigest(cursor.query)] += 1
        name, version = f"{query} {_queries[query]}", xxh3_64_hexdigest(ascii(rows).encode())
        log_write(os.environ[CHANGES_VARIABLE], ANSWERED, name, version)

    def _watch_sqlalchemy(self, sqlalchemy: Any) -> None:
        def before(connection: Any, _cursor: Any, statement: Any, *_: Any) -> None:
            its = connection.dialect
            is_seen = its.name in IN_FILES or its.driver == "psycopg2"
            if not is_seen and may_read_rows(str(statement), its.name):
                _note_read(SERVERS)

        super()._watch_sqlalchemy(sqlalchemy)
        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "before_cursor_execute", before)


def _tell_of_request(method: object, host: object) -> None:
    if (verb := str(method).upper()) == "DELETE":
        tell_driver(REMOVED, service(host))
        tell_driver(UNCLEAR, SERVERS)
    elif verb in sockets.READING:
        _note_read(service(host))
    else:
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
    if not (found := numbers()):
        return
    if found[-1]:
        after_import("sqlite3", _watch_sqlite, needed_by="sqlite3")
    unfenced: Any = SimpleNamespace(
        is_fenced=False, replays=False, guarding=nullcontext, made=set()
    )
    _Buckets(unfenced)
    _Databases(unfenced)
    sockets.watch(_may_change_servers, _tell_of_request)
    after_import("http.client", _watch_requests, needed_by="http.client")
    after_import("aiohttp.client", _watch_aiohttp, needed_by="aiohttp.client")
    after_import("logging", _exempt_logs, needed_by="logging")
