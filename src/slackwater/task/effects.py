"""Tells whether a run was seen to have an effect outside its process.

The gate sees files and programs (`native/gate/effects.c`), and two HTTP libraries and SQLAlchemy
are watched here. Much goes unseen, such as a database driver's own calls, so the mark may only add
caution.
"""

from __future__ import annotations

import ctypes
import os
import re
import signal
from array import array
from functools import partial, wraps
from typing import Any

from slackwater.system.imports import after_import
from slackwater.task import claims
from slackwater.task.allowance import Allowance

_SENDERS = {  # the first argument of each is the request's method
    "http.client": ("HTTPConnection", "putrequest"),  # under urllib, requests and boto3
    "aiohttp.client": ("ClientSession", "_request"),  # under s3fs and gcsfs
}
_CHANGING = ("PUT", "POST", "PATCH", "DELETE")
_CHANGING_SQL = re.compile(r"\s*(insert|update|delete|merge|replace|copy|truncate|drop)\b", re.I)
_S3_CLIENTS = {"botocore.client": "BaseClient", "aiobotocore.client": "AioBaseClient"}
_S3_MAKING = ("PutObject", "CopyObject", "CompleteMultipartUpload")
_MAKING_SQL = re.compile(r"\s*create\s+(?:temp\w*\s+|unlogged\s+)?table\s+(\S+?)[\s(]", re.I)
_EMPTYING_SQL = re.compile(
    r"\s*(?:delete(?:\s+from)?|truncate(?:\s+table)?|drop\s+\w+(?:\s+if\s+exists)?)\s+([^\s;]+)",
    re.I,
)


class Effects:
    def __init__(self, allowance: Allowance, scratch: str) -> None:
        """Files whose paths begin with `scratch` are the worker's own."""
        self._allowance = allowance
        self._scratch = os.fsencode(os.path.realpath(scratch))
        self._made: set[object] = set()  # the objects and tables of a run that must spare others
        self.after_fork()
        for module, kind in _S3_CLIENTS.items():
            after_import(module, partial(self._watch_objects, kind), needed_by=module)
        for module, names in _SENDERS.items():
            after_import(module, partial(self._watch, *names), needed_by=module)
        after_import("sqlalchemy", self._watch_statements, needed_by="sqlalchemy")

    def after_fork(self) -> None:
        """A fork has a page of its own."""
        page = self._allowance.page
        page.scratch = self._scratch[: type(page).scratch.size - 1]

    def begin_task(self, spares_files: bool, own_files: bytes) -> None:
        """With `spares_files`, the run is killed before it removes a file, an object or rows
        that it did not make, unless that is among the `own_files` of its last run."""
        page = self._allowance.page
        page.spares_files = spares_files
        if spares_files:
            self._made.clear()
            size = ctypes.sizeof(page.left_before)
            ctypes.memmove(page.left_before, own_files.ljust(size, b"\0"), size)
        if page.left[0]:
            ctypes.memset(page.left, 0, ctypes.sizeof(page.left))
        if page.effects:
            page.effects = 0
            ctypes.memset(page.made, 0, ctypes.sizeof(page.made))

    def end_task(self) -> bool:
        """Whether it had any."""
        page = self._allowance.page
        page.spares_files = False
        return bool(page.effects)

    def own_files(self) -> bytes:
        """Stamps of the first files that it wrote."""
        return array("q", filter(None, self._allowance.page.left)).tobytes()

    def _watch(self, kind: str, name: str, module: Any) -> None:
        send = getattr(getattr(module, kind), name)

        @wraps(send)
        def note_and_send(sender: Any, method: Any, *args: Any, **kwargs: Any) -> Any:
            if str(method).upper() in _CHANGING:
                self._allowance.page.effects += 1
                claims.note_request(sender, str(method).upper(), args[0] if args else "?")
            return send(sender, method, *args, **kwargs)

        setattr(getattr(module, kind), name, note_and_send)

    def _watch_objects(self, kind: str, module: Any) -> None:
        call = getattr(module, kind)._make_api_call

        @wraps(call)
        def check_and_call(client: Any, operation_name: str, api_params: Any) -> Any:
            if self._allowance.page.spares_files:
                is_many = operation_name == "DeleteObjects"
                objects = api_params["Delete"]["Objects"] if is_many else [api_params]
                named = [(api_params.get("Bucket"), each.get("Key")) for each in objects]
                if operation_name in _S3_MAKING:
                    self._made.update(named)
                elif operation_name in ("DeleteObject", "DeleteObjects"):
                    self._end_unless_made(*named)
            return call(client, operation_name, api_params)

        getattr(module, kind)._make_api_call = check_and_call

    def _end_unless_made(self, *removed: object) -> None:
        """As the gate does for a file. An error would run the task's `finally` blocks."""
        if not self._made.issuperset(removed):
            self._allowance.page.overreached = 1
            for pid in (self._allowance.page.root, os.getpid()):
                os.kill(pid, signal.SIGKILL)

    def _watch_statements(self, sqlalchemy: Any) -> None:
        def note(connection: Any, _cursor: Any, statement: Any, *_: Any) -> None:
            claims.note_statement(statement, has_server=connection.dialect.name != "sqlite")
            if _CHANGING_SQL.match(text := str(statement)):
                self._allowance.page.effects += 1
            if self._allowance.page.spares_files:
                if table := _MAKING_SQL.match(text):
                    self._made.add(table[1].strip('"`').lower())
                elif table := _EMPTYING_SQL.match(text):
                    self._end_unless_made(table[1].strip('"`').lower())

        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "before_cursor_execute", note)
