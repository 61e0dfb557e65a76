"""One name for a remote object, whichever of fsspec's file systems or whichever client reads it."""

from __future__ import annotations

from datetime import datetime
from math import inf
from typing import Any
from urllib.parse import unquote, urlsplit

_TIMES = "LastModified", "last_modified", "mtime"  # as S3, Azure and the others call it
_WEB_PORTS = {"http": 80, "https": 443}


def protocols_of(system: Any) -> list[str]:
    return [system.protocol] if isinstance(system.protocol, str) else list(system.protocol)


def is_remote(system: Any) -> bool:
    return system is not None and {"file", "local"}.isdisjoint(protocols_of(system))


def url_of(system: Any, path: str) -> str:
    protocols, path = protocols_of(system), system._strip_protocol(path)
    if "http" in protocols:
        return web_url(path)
    return f"{'s3' if 's3' in protocols else protocols[0]}://{path.strip('/')}"


def written_at(info: dict[str, Any]) -> float:
    """In whole seconds, from an entry of a listing. Infinite if that is not known."""
    at = next(filter(None, map(info.get, _TIMES)), None)
    seconds = at.timestamp() if isinstance(at, datetime) else at
    return seconds // 1 if isinstance(seconds, int | float) else inf


def web_url(url: str) -> str:
    """Without its password, and without what only differs in spelling."""
    parts = urlsplit(url)
    port = f":{parts.port}" if parts.port not in (None, _WEB_PORTS.get(parts.scheme)) else ""
    query = f"?{parts.query}" if parts.query else ""
    return f"{parts.scheme}://{parts.hostname}{port}{unquote(parts.path + query)}"
