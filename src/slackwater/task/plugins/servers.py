"""Finds out which servers a teardown talks to, and whether its SQL could replace rows."""

from __future__ import annotations

import ctypes
import functools
import re
from typing import Any

from slackwater.system.gate_page import Page
from slackwater.system.imports import after_import

_gate = ctypes.PyDLL(None)
_OURS, _HTTP = 1, 2  # names for clients
_OVER_HTTP = {"objects", "http"}
_REPLACING_SQL = re.compile(
    r"\b(update\b.+?\bset|delete\s+from|truncate|drop\s+\w+|(replace|merge|ignore)\s+into"
    r"|duplicate\s+key)\s|\bon\s+conflict\b",
    re.I | re.S,
)
_DELETING_SQL = re.compile(r"\b(delete\s+from|truncate|drop\s+\w+)\s", re.I)
_QUOTED = re.compile("'[^']*'")


def install() -> None:
    """Tells the connections of the HTTP libraries whose requests are read from Python's others."""
    after_import("http.client", _trace_http, needed_by="http.client")
    after_import("aiohttp.client", _trace_aiohttp, needed_by="aiohttp.client")


def watch(page: Page, own: set[int]) -> None:
    """The `own` connections lead to no server."""
    page.talk_count = 0
    for each in own:
        _gate.slackwater_name_client(each, _OURS)


def any_unread(page: Page, kinds: set[str]) -> bool:
    """Each kind of client whose requests were read accounts for what one client sent to one port.

    Hosts are not compared, since a store has many addresses.
    """
    talks = {(each.client, each.port) for each in page.talks[: page.talk_count]}
    others = sum(client not in (_OURS, _HTTP) for client, _ in talks)
    if over_http := sum(client == _HTTP for client, _ in talks):
        return others > len(kinds - _OVER_HTTP) or others + over_http > len(kinds)
    return others > len(kinds)


def could_replace(statement: object) -> bool:
    return bool(_REPLACING_SQL.search(_words(statement)))


def deletes(statement: object) -> bool:
    return bool(_DELETING_SQL.search(_words(statement)))


def _words(statement: object) -> str:
    if isinstance(statement, bytes):
        statement = statement.decode(errors="replace")
    # psycopg2's composed statements show their parts in quotes.
    return _QUOTED.sub("", statement) if isinstance(statement, str) else str(statement)


def _name(socket: Any) -> None:
    descriptor = getattr(socket, "fileno", str)()
    if isinstance(descriptor, int):  # or it is a test's stand-in
        _gate.slackwater_name_client(descriptor, _HTTP)


def _trace_http(module: Any) -> None:
    read = module.HTTPConnection.getresponse

    @functools.wraps(read)
    def name_and_read(connection: Any) -> Any:
        _name(connection.sock)
        return read(connection)

    module.HTTPConnection.getresponse = name_and_read


def _trace_aiohttp(module: Any) -> None:
    read = module.ClientResponse.start

    @functools.wraps(read)
    async def name_and_read(response: Any, connection: Any) -> Any:
        _name(connection.transport and connection.transport.get_extra_info("socket"))
        return await read(response, connection)

    module.ClientResponse.start = name_and_read
