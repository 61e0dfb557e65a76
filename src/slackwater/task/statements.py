"""Reads SQL far enough to tell what it changes. Whatever is not plainly a read is a change."""

from __future__ import annotations

import re
from collections.abc import Iterator
from typing import NamedTuple

_TEXT = r"'[^']*'"
_ESCAPED_TEXT = r"'(?:[^'\\]|\\.)*+'"
_QUOTED_NAME = r'"[^"]*"|`[^`]*`'
_OPAQUE = rf"(?P<name>{_QUOTED_NAME})|--[^\n]*|/\*.*?\*/|(?P<tag>\$\w*\$).*?(?P=tag)"
_STANDARD = re.compile(rf"{_OPAQUE}|\b[eE]{_ESCAPED_TEXT}|{_TEXT}", re.S)
_MYSQL = re.compile(rf"{_OPAQUE}|#[^\n]*|{_ESCAPED_TEXT}", re.S)
_WORD = re.compile(r"[\w.$#\[\]]+|[(),]")

_HARMLESS = re.compile(
    r"$|(show|describe|desc|set|reset|use|pragma|begin|start|commit|end|rollback|abort|savepoint"
    r"|release|fetch|move|close|deallocate|discard|lock|unlock|attach|detach|listen|unlisten"
    r"|analyze|install|alter session)\b|load( \S+)?$|copy (\S+ )?(\( .* \) )?to stdout\b"
)
_QUERY = re.compile(r"(\( )*(select|with|values|table|from|explain|declare|prepare)\b")
_INNER = re.compile(
    r"(?<!\bfor )(?<!\bkey )(?<!\bdo )(?<!\bthen )(?<!\S)"
    r"(?:(?:insert|merge|replace)(?: or \w+)? into|update(?! [,()]| from )"
    r"|delete(?! [,()])(?: from)?|truncate(?! \()(?: table)?|drop table) (\S+)"
)
_INTO = re.compile(r" into (?:temp\w* |unlogged )?(?:table )?(\S+)")
_CREATE = re.compile(
    r"create (?P<replaces>or replace )?(?:local |global )?(?P<is_temporary>temp\w* )?"
    r"(?:unlogged |unique |materialized |virtual )?"
    r"(?:table|view|index|schema|sequence|type|extension|function|macro) "
    r"(?P<may_exist>if not exists )?(?P<name>\S+)"
)
_CHANGE = re.compile(
    r"(?:(?:insert|merge|replace)(?: or \w+| ignore)? into|update|delete from|copy"
    r"|truncate(?: table)?|(?:drop|alter) (?:table|view|index)(?: if exists)?)"
    r" (?:only )?(\S+(?: , \S+)*)"
)


class Change(NamedTuple):
    table: str  # empty if that can't be told
    is_new: bool = False  # so the statement harms nothing that was there


def changes_of(text: str, dialect: str = "") -> Iterator[Change]:
    opaque = _MYSQL if dialect in ("mysql", "mariadb") else _STANDARD
    for statement in opaque.sub(_plain, text).lower().split(";"):
        yield from _changes(" ".join(_WORD.findall(statement)))


def _plain(found: re.Match[str]) -> str:
    return re.sub(r"\W", "$", found["name"][1:-1]) if found["name"] else " "


def _changes(words: str) -> Iterator[Change]:
    if _HARMLESS.match(words) or _QUERY.match(words):
        inner = list(map(Change, _INNER.findall(words)))
        yield from inner or (Change(name, is_new=True) for name in _INTO.findall(words))
    elif made := _CREATE.match(words):
        is_own = made["is_temporary"] or not made["may_exist"]
        is_new = bool(made["is_temporary"] or not made["replaces"])
        yield Change(made["name"] if is_own else "", is_new)
        yield from map(Change, _INNER.findall(words.partition(" as with ")[2]))
    else:
        changed = _CHANGE.match(words)
        yield from map(Change, changed[1].split(" , ") if changed else [""])
