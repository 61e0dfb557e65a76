"""Keeps the teardowns of a worker's processes from replacing each other's rows unseen.

One with rows claims each file, object or URL that it fills, and others are refused there.

A task process that must make up for a set-up, which no scope has asked for, may delete nothing.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import functools
import gc
import os
import re
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any, Protocol

from slackwater.system import writes
from slackwater.system.gate_page import Page
from slackwater.system.imports import after_import

_gate = ctypes.PyDLL(None)
_DELETING_SQL = re.compile(r"\b(delete\s+from|truncate|drop\s+\w+)\s", re.I)
_QUOTED = re.compile("'[^']*'")
_REPEATING = -1  # see teardowns.c
_DELETES = (
    "a task process that lacks this plugin runs its setup, even during a job, so that may not "
    "delete {}. Declare scope = 'worker' to run it once for a worker, or scope = 'process' if "
    "that is safe"
)


class Guard(Protocol):
    """See task/effects/kept_work.py."""

    def has_file(self, path: str) -> bool: ...
    def check(self, names: Iterable[str], clears: bool) -> None: ...
    def guarding(self) -> contextlib.AbstractContextManager[None]: ...


@dataclass(slots=True)
class _Teardown:
    has_rows: bool
    may_delete: bool
    filled: set[str] = field(default_factory=set)  # objects, which it may delete in any case
    uses_objects: bool = False

    def meets(self, url: str, claims: bool) -> bool:
        """Whether another teardown has claimed it."""
        return bool(_gate.slackwater_is_claimed(url.encode(errors="replace"), claims))


_running: list[_Teardown] = []
loaded: tuple[object, Guard] | None = None  # the set-up that was loaded last, if it has a guard
kept_work: Guard | None = None  # while that runs


def must_keep(path: str) -> bool:
    return kept_work is not None and kept_work.has_file(path)


def will_change(*names: str, clears: bool = False) -> None:
    """Raises if this is a set-up that must keep one of these, which are no files."""
    if kept_work is not None:
        kept_work.check(names, clears)


@contextlib.contextmanager
def keeping(set_up: object) -> Iterator[None]:
    global loaded, kept_work
    last, loaded = loaded, None
    if last is None or last[0] is not set_up:
        yield
        return
    kept_work = last[1]
    try:
        with kept_work.guarding():
            yield
    finally:
        kept_work = None


@contextlib.contextmanager
def repeating(prefix: str) -> Iterator[None]:
    """For a set-up that may delete nothing. Removing an older file raises FileExistsError."""
    after_import("sqlite3", _read_sqlite, needed_by="sqlite3")
    after_import("psycopg2.extensions", _read_psycopg2, needed_by="psycopg2")
    with claiming(prefix, False, may_delete=False):
        (writes.page or Page()).has_rows = _REPEATING
        yield


@contextlib.contextmanager
def claiming(prefix: str, has_rows: bool, may_delete: bool = True) -> Iterator[None]:
    """For a teardown. Emptying or removing a file with another's rows raises FileExistsError.

    Claims are links whose paths begin with `prefix`.
    """
    page = writes.page or Page()
    page.has_rows, page.met_claim, page.program_met_claim = has_rows, 0, False
    page.claims = os.fsencode(os.path.abspath(prefix))
    _running.append(_Teardown(has_rows, may_delete))
    try:
        yield
        if page.program_met_claim:  # and its status was ignored
            raise FileExistsError(errno.EEXIST, "a program was refused a file")
    finally:
        _running.clear()
        page.claims = b""
        import glob  # which would otherwise be in every task process

        for link in glob.glob(glob.escape(prefix) + ".claim-*") if has_rows else ():
            with contextlib.suppress(OSError):
                owner, _, path = os.readlink(link).partition(":")
                was_for_staging = not ("://" in path or os.path.exists(path))
                if int(owner) == os.getpid() and was_for_staging:
                    os.unlink(link)


def is_claiming() -> bool:
    return bool(_running)


def claim_objects(validate: Any) -> None:
    """Has `claiming` cover S3. Changes `botocore.validate`, which boto3 and s3fs both use."""
    serialize = validate.ParamValidationDecorator.serialize_to_request

    @functools.wraps(serialize)
    def claim_and_serialize(self: Any, parameters: Any, operation: Any) -> Any:
        for teardown in _running:
            teardown.uses_objects = True
        if operation.name in ("PutObject", "CopyObject", "CreateMultipartUpload"):
            claim(f"s3://{parameters.get('Bucket')}/{parameters.get('Key')}")
        elif _running and operation.name in ("DeleteObject", "DeleteObjects"):
            for each in parameters.get("Delete", {}).get("Objects", [parameters]):
                claim(f"s3://{parameters.get('Bucket')}/{each.get('Key')}", fills=False)
        return serialize(self, parameters, operation)

    validate.ParamValidationDecorator.serialize_to_request = claim_and_serialize


def claim_remote_files(spec: Any) -> None:
    """Likewise for what fsspec opens in other stores, as GCS and Azure. Changes `fsspec.spec`."""
    open_file = spec.AbstractFileSystem.open

    @functools.wraps(open_file)
    def claim_and_open(self: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
        if is_claiming() and "w" in mode and self.async_impl:
            _running[0].uses_objects = True
            claim(self.unstrip_protocol(self._strip_protocol(path)))
        return open_file(self, path, mode, *args, **kwargs)

    spec.AbstractFileSystem.open = claim_and_open


def claim_arrows_objects(module: Any) -> None:
    """Likewise for Arrow's S3 client. Changes `pyarrow._s3fs`."""
    kind = module.S3FileSystem
    _precede(kind, "open_output_stream", lambda path, *_, **__: claim(f"s3://{path}"))
    for name in ("move", "copy_file"):
        _precede(kind, name, lambda src, dest: claim(f"s3://{dest}"))
    _precede(kind, "delete_file", lambda path: claim(f"s3://{path}", fills=False))
    for name in ("delete_dir", "delete_dir_contents"):
        _precede(kind, name, lambda path, *_, **__: note_request(None, "DELETE", path))


def note_request(sender: Any, method: str, target: object) -> None:
    """One that changes something. HTTP's PUT replaces its URL, unless it has a query."""
    url, library = str(target), type(sender).__module__
    for teardown in _running:
        if "botocore" in library or ("aiohttp" in library and teardown.uses_objects):
            continue  # it has claimed its key, or only asks for credentials
        if method == "DELETE":
            _check_deletion(url)
        if method == "PUT" and "?" not in url:
            claim(url if "://" in url else f"http://{getattr(sender, 'host', '')}{url}")


def note_statement(statement: object) -> None:
    if not _running:
        return
    if isinstance(statement, bytes):
        statement = statement.decode(errors="replace")
    # psycopg2's composed statements show their parts in quotes.
    words = _QUOTED.sub("", statement) if isinstance(statement, str) else str(statement)
    if _DELETING_SQL.search(words):
        _check_deletion("rows or tables")


def _read_sqlite(module: Any) -> None:
    for name in ("execute", "executemany", "executescript"):
        for kind in (module.Cursor, module.Connection):
            _precede(kind, name, lambda text="", *_: note_statement(text))


def _read_psycopg2(module: Any) -> None:
    for name in ("execute", "executemany", "copy_expert", "copy_from"):
        _precede(module.cursor, name, lambda query="", *_, **__: note_statement(query))


def _precede(kind: type, name: str, note: Callable[..., None]) -> None:
    """Has a method of a native class call `note` first."""
    method = getattr(kind, name)

    @functools.wraps(method)
    def note_and_call(self: Any, *args: Any, **kwargs: Any) -> Any:
        note(*args, **kwargs)
        return method(self, *args, **kwargs)

    set_method(kind, name, note_and_call)


def set_method(kind: type, name: str, method: Callable[..., Any]) -> None:
    """For a native class, which refuses `setattr`."""
    gc.get_referents(vars(kind))[0][name] = method
    ctypes.PYFUNCTYPE(None, ctypes.py_object)(("PyType_Modified", ctypes.pythonapi))(kind)


def _check_deletion(what: str) -> None:
    if not all(each.may_delete or what in each.filled for each in _running):
        raise PermissionError(_DELETES.format(what))


def claim(url: str, fills: bool = True) -> None:
    for teardown in _running if fills else ():
        teardown.filled.add(url)
    if not fills:
        _check_deletion(url)
    if any(each.meets(url, claims=fills and each.has_rows) for each in _running):
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), url)


def met_a_claim() -> tuple[bool, bool]:
    """Whether the last teardown did, and whether it had removed that file first."""
    met = (writes.page or Page()).met_claim
    return met != 0, met < 0
