"""Tells whether two file systems, or two databases' URLs, lead to the same place."""

from __future__ import annotations

import os
import socket
from contextlib import suppress
from contextvars import Context
from typing import Any
from urllib.parse import urlsplit

from slackwater.dask_compat import job_stores
from slackwater.dask_compat.relative_paths import sql_url
from slackwater.dask_compat.writing.drafts import beneath, is_disk, protocols
from slackwater.objects import is_s3

_AMAZON = "https://s3.amazonaws.com"  # whose buckets are the same at every endpoint
_SQL_PORTS = {"postgresql": 5432, "mysql": 3306, "mariadb": 3306, "mssql": 1433, "oracle": 1521}


def is_one_store(one: Any, other: Any) -> bool:
    """As the job's tasks will see them."""
    if is_disk(one) or is_disk(other):
        return is_disk(one) and is_disk(other)
    if (first := _endpoint(one)) and (second := _endpoint(other)):
        return _is_one_endpoint(first, second)
    return not protocols(one).isdisjoint(protocols(other))


def check_is_the_tasks_store(fs: Any) -> None:
    """The client lists and clears, and tasks read and write."""
    if not (job_stores.variables() and (there := _endpoint(fs := beneath(fs, "")[0]))):
        return
    if not _is_one_endpoint(here := Context().run(_endpoint, fs), there):  # outside any block
        raise ValueError(
            f"this was planned on the store at {here}, but the job's variables have its tasks use "
            f"{there}. Build it from a URL inside `job_environment`, or name its endpoint"
        )


def is_one_database(one: str, other: str) -> bool:
    first, second = (sql_url(each, os.getcwd()) for each in (one, other))
    if (kind := first.get_backend_name()) != second.get_backend_name():
        return False
    if kind == "sqlite":
        paths = ((each.database or "").removeprefix("file:") for each in (first, second))
        return len({*map(os.path.realpath, paths)}) == 1
    ports = {each.port or _SQL_PORTS.get(kind) for each in (first, second)}
    hosts = (each.host or "localhost" for each in (first, second))
    return first.database == second.database and len(ports) == 1 and _is_one_host(*hosts)


def _endpoint(fs: Any) -> str:
    """As it will be once unpickled with the open block's variables. Empty unless it is S3's."""
    if is_s3(fs):
        options = fs.storage_options | {"asynchronous": False, "loop": None}
        return str(type(fs)(*fs.storage_args, **options).s3.meta.endpoint_url)
    arrow: Any = getattr(fs, "fs", None)
    if getattr(arrow, "type_name", "") != "s3":
        return ""
    options = arrow.__reduce__()[1][0]
    if given := options["endpoint_override"]:
        return str(given if "://" in given else f"{options['scheme']}://{given}")
    return job_stores.endpoint_in(os.environ | job_stores.variables()) or _AMAZON


def _is_one_endpoint(one: str, other: str) -> bool:
    first, second = urlsplit(one), urlsplit(other)
    hosts = first.hostname or "", second.hostname or ""
    if any(are_amazons := [each.endswith(".amazonaws.com") for each in hosts]):
        return all(are_amazons)
    ports = {each.port or (443 if each.scheme == "https" else 80) for each in (first, second)}
    return len(ports) == 1 and _is_one_host(*hosts)


def _is_one_host(one: str, other: str) -> bool:
    return one == other or not _addresses(one).isdisjoint(_addresses(other))


def _addresses(host: str) -> set[Any]:
    with suppress(OSError):
        return {each[4][0] for each in socket.getaddrinfo(host, None)}
    return set()
