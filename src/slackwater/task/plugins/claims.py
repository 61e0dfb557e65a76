"""Keeps the teardowns of a worker's processes from replacing each other's rows unseen.

One with rows claims each file, object or URL that it fills, and others are refused there. What
it tells any other server can't be read, so others that do the same are reported, with rows or
without, unless the plugin's author has vouched for them with a scope.

Task processes come and go during a job. So without a scope their hooks may delete nothing either.
"""

from __future__ import annotations

import contextlib
import ctypes
import errno
import functools
import gc
import glob
import os
import sys
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

from slackwater.system import writes
from slackwater.system.gate_page import Page
from slackwater.system.imports import after_import
from slackwater.task.plugins import servers
from slackwater.task.process.imports import being_imported

_gate = ctypes.PyDLL(None)
_REPLACING_CALLS = "Put", "Update", "Delete", "Batch", "Transact", "Execute"  # of botocore's
_REPEATING = -1  # see teardowns.c
_DELETES = (
    "each task process runs this plugin's setup and teardown, even during a job, so they may not "
    "delete {}. Declare scope = 'worker' to run them once for a worker, or scope = 'process' if "
    "that is safe"
)
_SHARES_FILE = (
    "it read {}, which another of the worker's teardowns has filled or read, so rows could be "
    "saved twice. Declare scope = 'worker' if tasks only add to that file, or scope = 'process'"
)


@dataclass(slots=True)
class _Teardown:
    has_rows: bool
    may_delete: bool
    filled: set[str] = field(default_factory=set)  # objects, which it may delete in any case
    clients: set[str] = field(default_factory=set)  # the kinds whose requests were read
    could_replace: bool = False  # by a request that claims no key

    def meets(self, url: str, claims: bool) -> bool:
        """Whether another teardown has claimed it."""
        return bool(_gate.slackwater_is_claimed(url.encode(errors="replace"), claims))

    def meets_unread(self) -> bool:
        """Whether another's requests were unread too, and either had rows.

        Each leaves its mark before it looks, so the later of two sees the other's.
        """
        is_second = self.meets("rows://" if self.has_rows else "empty://", claims=True)
        if self.has_rows:
            return is_second or self.meets("empty://", claims=False)
        return self.meets("rows://", claims=False)


_running: list[_Teardown] = []


class Unchecked(Exception):
    """A teardown has told a server something that may have replaced another's rows."""


@contextlib.contextmanager
def repeating(prefix: str) -> Iterator[None]:
    """For a set-up that may delete nothing. Removing an older file raises FileExistsError."""
    with claiming(prefix, False, str, set(), may_delete=False):
        (writes.page or Page()).has_rows = _REPEATING
        yield


@contextlib.contextmanager
def claiming(
    prefix: str, has_rows: bool, doubt: Callable[[], str], own: set[int], may_delete: bool
) -> Iterator[None]:
    """For a teardown. Emptying or removing a file with another's rows raises FileExistsError.

    Claims are links whose paths begin with `prefix`. The `own` connections lead to no server.
    `doubt` says why unread requests can't be trusted, if they can't.
    """
    after_import("sqlite3", _read_sqlite, needed_by="sqlite3")
    after_import("psycopg2.extensions", _read_psycopg2, needed_by="psycopg2")
    page = writes.page or Page()
    servers.watch(page, own)
    page.has_rows, page.met_claim, page.program_met_claim = has_rows, 0, False
    page.claims = os.fsencode(os.path.abspath(prefix))
    _running.append(teardown := _Teardown(has_rows, may_delete))
    try:
        yield
        if page.program_met_claim:  # and its status was ignored
            raise FileExistsError(errno.EEXIST, "a program was refused a file")
        is_unread = teardown.could_replace or servers.any_unread(page, teardown.clients)
        if is_unread and (why := doubt()) and teardown.meets_unread():
            raise Unchecked(why)
    finally:
        _running.clear()
        page.claims = b""
        for link in glob.glob(glob.escape(prefix) + ".claim-*") if has_rows else ():
            with contextlib.suppress(OSError):
                owner, _, path = os.readlink(link).partition(":")
                was_for_staging = not ("://" in path or os.path.exists(path))
                if int(owner) == os.getpid() and was_for_staging:
                    os.unlink(link)


@contextlib.contextmanager
def keeping_apart(may_kill: bool, set_up_at: float) -> Iterator[None]:
    """For teardowns of one set-up, which share its spool and its programs."""

    def check(event: str, arguments: tuple[Any, ...]) -> None:
        if is_on and event in ("os.kill", "os.killpg") and arguments[1] and not may_kill:
            raise PermissionError(_DELETES.format("a program that others use"))
        if is_on and event == "open" and not isinstance(path := arguments[0], int):
            if arguments[2] & os.O_ACCMODE == os.O_WRONLY or any(being_imported()):
                return
            real = os.fsencode(os.path.realpath(path))
            if _gate.slackwater_is_claimed(real, False) or (
                _is_filled_since(real, set_up_at)
                and _gate.slackwater_is_claimed(b"read://" + real, True)
            ):
                raise Unchecked(_SHARES_FILE.format(path))

    is_on = True
    sys.addaudithook(check)  # which can't be removed
    try:
        yield
    finally:
        is_on = False


def _is_filled_since(path: bytes, moment: float) -> bool:
    """Files in /proc and /sys are always new, and hold no rows."""
    with contextlib.suppress(OSError):
        status = os.stat(path)
        has_rows = status.st_size > 0 and os.path.isfile(path) and not path.startswith(b"/sys/")
        return has_rows and status.st_mtime > moment
    return False


def is_claiming() -> bool:
    return bool(_running)


def claim_objects(validate: Any) -> None:
    """Has `claiming` cover S3. Changes `botocore.validate`, which boto3 and s3fs both use."""
    serialize = validate.ParamValidationDecorator.serialize_to_request

    @functools.wraps(serialize)
    def claim_and_serialize(self: Any, parameters: Any, operation: Any) -> Any:
        for teardown in _running:
            teardown.clients.add("objects")
            if operation.service_model.service_name != "s3":
                teardown.could_replace |= operation.name.startswith(_REPLACING_CALLS)
        if operation.name in ("PutObject", "CopyObject", "CreateMultipartUpload"):
            claim(f"s3://{parameters.get('Bucket')}/{parameters.get('Key')}", "objects")
        elif _running and operation.name in ("DeleteObject", "DeleteObjects"):
            for each in parameters.get("Delete", {}).get("Objects", [parameters]):
                _claim(f"s3://{parameters.get('Bucket')}/{each.get('Key')}", fills=False)
        return serialize(self, parameters, operation)

    validate.ParamValidationDecorator.serialize_to_request = claim_and_serialize


def claim_remote_files(spec: Any) -> None:
    """Likewise for what fsspec opens in other stores, as GCS and Azure. Changes `fsspec.spec`."""
    open_file = spec.AbstractFileSystem.open

    @functools.wraps(open_file)
    def claim_and_open(self: Any, path: Any, mode: str = "rb", *args: Any, **kwargs: Any) -> Any:
        if is_claiming() and "w" in mode and self.async_impl:
            claim(self.unstrip_protocol(self._strip_protocol(path)), "objects")
        return open_file(self, path, mode, *args, **kwargs)

    spec.AbstractFileSystem.open = claim_and_open


def claim_arrows_objects(module: Any) -> None:
    """Likewise for Arrow's S3 client. Changes `pyarrow._s3fs`."""
    kind = module.S3FileSystem
    _precede(kind, "open_output_stream", lambda path, *_, **__: claim(f"s3://{path}"))
    for name in ("move", "copy_file"):
        _precede(kind, name, lambda src, dest: claim(f"s3://{dest}"))
    _precede(kind, "delete_file", lambda path: _claim(f"s3://{path}", fills=False))
    for name in ("delete_dir", "delete_dir_contents"):
        _precede(kind, name, lambda path, *_, **__: note_request(None, "DELETE", path))


def note_request(sender: Any, method: str, target: object) -> None:
    """One that changes something. HTTP's PUT replaces its URL, unless it has a query."""
    url, library = str(target), type(sender).__module__
    for teardown in _running:
        if "botocore" in library or ("aiohttp" in library and "objects" in teardown.clients):
            continue  # it has claimed its key, or only asks for credentials
        if method == "DELETE":
            _check_deletion(url)
        if method == "PUT" and "?" not in url:
            teardown.clients.add("http")
            _claim(url if "://" in url else f"http://{getattr(sender, 'host', '')}{url}")
        else:
            teardown.could_replace = True


def note_statement(statement: object, has_server: bool = True) -> None:
    for teardown in _running:
        if servers.deletes(statement):
            _check_deletion("rows or tables")
        teardown.could_replace |= servers.could_replace(statement)
        if has_server:
            teardown.clients.add("sql")


def claim(url: str, client: str = "arrow") -> None:
    for teardown in _running:
        teardown.clients.add(client)
    _claim(url)


def _read_sqlite(module: Any) -> None:
    for name in ("execute", "executemany", "executescript"):
        for kind in (module.Cursor, module.Connection):
            _precede(kind, name, lambda text="", *_: note_statement(text, has_server=False))


def _read_psycopg2(module: Any) -> None:
    for name in ("execute", "executemany", "copy_expert", "copy_from"):
        _precede(module.cursor, name, lambda query="", *_, **__: note_statement(query))
    for name in ("commit", "close"):
        _precede(module.connection, name, lambda: note_statement(""))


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


def _claim(url: str, fills: bool = True) -> None:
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
