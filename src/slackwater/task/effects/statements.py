"""Reads SQL far enough to tell what it changes. Whatever is not plainly a read is a change."""

from __future__ import annotations

import re
from collections.abc import Callable, Iterable, Iterator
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
    r"|analyze|vacuum|reindex|install|alter session)\b|load( \S+)?$"
    r"|copy (\S+ )?(\( .* \) )?to stdout\b"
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
    r"(?P<kind>table|view|index|schema|sequence|type|extension|function|macro) "
    r"(?P<may_exist>if not exists )?(?P<name>\S+)"
)
_CHANGE = re.compile(
    r"(?:(?:insert|merge|replace)(?: or \w+| ignore)? into|update|delete from"
    r"|copy(?= \S+ (?:\( [^)]* \) )?from\b)"
    r"|truncate(?: table)?|(?:drop|alter) (?:table|view|index)(?: if exists)?)"
    r" (?:only )?(\S+(?: , \S+)*)"
)
_DROP = re.compile(r"drop (?:table|view) if exists (\S+)(?: cascade)?")
_EMPTYING = re.compile(
    r"(?:drop table(?: if exists)?|truncate(?: table)?) (\S+(?: , \S+)*)"
    r"(?: (?:restart|continue) identity)?(?: cascade| restrict)?|delete from (\S+)"
)
_SOURCES = re.compile(r"(?:(?>.*?\bselect\b).*? from|(?:.*? as )?table|copy(?= .* to )) (.*)")
_CATALOG = re.compile(r"\b(pg_\w+|information_schema|current_schema)\b")
_CALL = re.compile(r"(?<![\w$])([\w$]+) \(")
_NAME = re.compile(r"(?:[\w$]+\.)*([\w$]{1,63})", re.A)  # PostgreSQL cuts a longer one

Tables = Callable[[], Iterable[str]]


class Change(NamedTuple):
    table: str  # empty if that can't be told
    is_new: bool = False  # so the statement harms nothing that was there


def changes_of(text: str, dialect: str = "", tables: Tables | None = None) -> Iterator[Change]:
    """`tables` lists those that exist, in any schema, for a statement that depends on that."""
    for words in _statements(text, dialect):
        yield from _changes(words, tables)


def emptied_by(text: str, dialect: str) -> list[str]:
    """The tables that it leaves no row in."""
    found = filter(None, map(_EMPTYING.fullmatch, _statements(text, dialect)))
    return [name for each in found for name in (each[1] or each[2]).split(" , ")]


def tables_made_by(text: str, dialect: str) -> list[str]:
    """Those that outlast its connection."""
    names = list[str]()
    for words in _statements(text, dialect):
        if (made := _CREATE.match(words)) and made["kind"] == "table" and not made["is_temporary"]:
            names.append(made["name"])
        elif _QUERY.match(words) and " into temp" not in words and not _INNER.search(words):
            names += _INTO.findall(words)
    return names


def may_read_rows(text: str, dialect: str) -> bool:
    """A query of the server's catalog reads none."""
    queries = (e for e in _statements(text, dialect) if _QUERY.match(e) or e.startswith("copy "))
    return not all(map(_CATALOG.search, queries))


def tables_read_by(text: str, dialect: str) -> set[str]:
    """And other words, such as a condition's columns. A view's own tables are not among them."""
    found = filter(None, map(_SOURCES.match, _statements(text, dialect)))
    words = {word for each in found for word in each[1].split()}
    return words | {each.rpartition(".")[2] for each in words}


def calls_in(text: str, dialect: str) -> set[str]:
    """The names of the functions that it may call, with no schema."""
    return {name for words in _statements(text, dialect) for name in _CALL.findall(words)}


def _statements(text: str, dialect: str) -> Iterator[str]:
    opaque = _MYSQL if dialect in ("mysql", "mariadb") else _STANDARD
    for statement in opaque.sub(_plain, text).lower().split(";"):
        yield " ".join(_WORD.findall(statement))


def _plain(found: re.Match[str]) -> str:
    return re.sub(r"\W", "$", found["name"][1:-1]) if found["name"] else " "


def _is_absent(name: str, tables: Tables | None) -> bool:
    if tables is None or not (plain := _NAME.fullmatch(name)):
        return False
    return all(re.sub(r"\W", "$", each).lower() != plain[1] for each in tables())


def _changes(words: str, tables: Tables | None) -> Iterator[Change]:
    if _HARMLESS.match(words) or _QUERY.match(words):
        inner = list(map(Change, _INNER.findall(words)))
        yield from inner or (Change(name, is_new=True) for name in _INTO.findall(words))
    elif made := _CREATE.match(words):
        # One of that name in another schema may be reached once this is gone, or from elsewhere.
        is_own = _is_absent(made["name"], tables) if tables else not made["may_exist"]
        is_new = bool(made["is_temporary"] or not made["replaces"])
        yield Change(_named(made["kind"], made["name"]) if is_own else "", is_new)
        yield from map(Change, _INNER.findall(words.partition(" as with ")[2]))
    elif not ((dropped := _DROP.fullmatch(words)) and _is_absent(dropped[1], tables)):
        changed = _CHANGE.match(words)
        for name in changed[1].split(" , ") if changed else [""]:
            yield Change(_named(words.split()[1], name) if name else "")


def _named(kind: str, name: str) -> str:
    """Rows that go into a run's own view reach another's table."""
    return f"view {name}" if kind == "view" else name
