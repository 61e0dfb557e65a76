"""Says whether a query reads a table: by name, or through views, partitions and functions."""

from __future__ import annotations

import re
import sqlite3
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import sqlalchemy as sa
from sqlalchemy.ext.compiler import compiles

from slackwater.dask_compat.writing.inputs import Database

Stored = set[tuple[str, str]]  # the tables that hold rows, each with its schema

# A query can call none of a trigger's.
_HAS_FUNCTIONS = """SELECT EXISTS (
    SELECT FROM pg_proc
    WHERE pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    AND prorettype::regtype::text NOT IN ('trigger', 'event_trigger'))"""
_LOCKED = """SELECT nspname, relname
    FROM pg_locks JOIN pg_class c ON c.oid = relation JOIN pg_namespace n ON n.oid = relnamespace
    WHERE pid = pg_backend_pid()"""


class _Explain(sa.Executable, sa.ClauseElement):
    inherit_cache = False

    def __init__(self, how: str, query: Any) -> None:
        self.how, self.query = how, query


@compiles(_Explain)
def _compile(explain: _Explain, compiler: Any, **options: Any) -> str:
    return f"EXPLAIN {explain.how} {compiler.process(explain.query, **options)}"


def reads_table(
    queries: list[Any], read: Database, written: Database, schema: str | None, table: str
) -> bool:
    """Both are one database. Its planner is asked where we know how, or else its views' text."""
    if any(_names(each, read, written, schema, table) for each in queries):
        return True
    with _connected(written) as link:
        if not sa.inspect(link).has_table(table, schema):
            return False
        scanned = _PLANNERS.get(link.dialect.name)
        if scanned is None or read.options is None:
            texts = {text for each in queries for text in _texts_in(each)}
            if any(map(_word(table).search, _views_in(texts, sa.inspect(link)))):
                return True
        if scanned is None:
            return False
        own = scanned(link, sa.select(sa.text("*")).select_from(sa.table(table, schema=schema)))
    # The writer's connection stands in for one that is out of sight, but may not know its names.
    source, errors = (written, [sa.exc.DBAPIError]) if read.options is None else (read, [])
    with _connected(source) as link, suppress(*errors):
        is_planned = any(own & scanned(link, each) for each in queries)
        return is_planned or bool(own & _read_by_functions(link, queries))
    return False


@contextmanager
def _connected(database: Database) -> Iterator[Any]:
    engine = sa.create_engine(database.uri, **database.options or {})
    try:
        with engine.connect() as link:
            yield link
    finally:
        engine.dispose()


def _scanned_by_postgres(link: Any, query: Any) -> Stored:
    ((plans,),) = link.execute(_Explain("(VERBOSE, FORMAT JSON)", query)).cursor.fetchall()
    for step in (steps := [each["Plan"] for each in plans]):  # grows as we go
        steps += step.get("Plans", ())
    return {(each["Schema"], each["Relation Name"]) for each in steps if "Relation Name" in each}


def _read_by_functions(link: Any, queries: list[Any]) -> Stored:
    """No plan shows that, so the server runs the queries, and keeps a lock on all that they read.

    It sends no rows, and the transaction is taken back."""
    if link.dialect.name != "postgresql" or not link.exec_driver_sql(_HAS_FUNCTIONS).scalar():
        return set()
    link.rollback()
    link.execution_options(isolation_level="READ COMMITTED")  # in place of AUTOCOMMIT
    link.exec_driver_sql("SET LOCAL max_parallel_workers_per_gather = 0")  # they lock on their own
    for each in queries:
        link.execute(_Explain("(ANALYZE, TIMING OFF)", each)).close()
    return set(map(tuple, link.exec_driver_sql(_LOCKED)))


def _scanned_by_sqlite(link: Any, query: Any) -> Stored:
    found: Stored = set()

    def note(action: int, table: str | None, *_: object) -> int:
        if action == sqlite3.SQLITE_READ and table:
            found.add(("", table.lower()))
        return sqlite3.SQLITE_OK

    link.connection.dbapi_connection.set_authorizer(note)
    link.execute(_Explain("QUERY PLAN", query)).close()
    return found


_PLANNERS: dict[str, Callable[[Any, Any], Stored]] = {
    "postgresql": _scanned_by_postgres,
    "sqlite": _scanned_by_sqlite,
}


def _names(query: Any, read: Database, written: Database, schema: str | None, table: str) -> bool:
    """SQL as text may read any table that it has as a word."""
    for each in sa.sql.visitors.iterate(query):
        if isinstance(each, sa.TableClause) and each.name.lower() == table.lower():
            both = schema or _schema_of(written, table), each.schema or _schema_of(read, each.name)
            if None in both or both[0] == both[1]:
                return True
        elif isinstance(each, sa.TextClause) and _word(table).search(each.text):
            return True
    return False


def _schema_of(database: Database, table: str) -> str | None:
    """The one that a bare name stands for, or None if it may be any on the search path."""
    if database.options is None:
        return None
    with _connected(database) as link:
        default: str | None = (tables := sa.inspect(link)).default_schema_name
        return default if tables.has_table(table, default) or not tables.has_table(table) else None


def _texts_in(query: Any) -> Iterator[str]:
    for each in sa.sql.visitors.iterate(query):
        if isinstance(each, sa.TableClause | sa.TextClause):
            yield each.fullname if isinstance(each, sa.TableClause) else each.text


def _views_in(texts: Iterable[str], catalogue: Any) -> list[str]:
    """The definitions of the views that these name, and of those that those name."""
    schemas, found = catalogue.get_schema_names(), dict[tuple[str | None, str], str]()
    for text in (unread := list(texts)):  # grows as we go
        for schema in [None, *(each for each in schemas if _word(each).search(text))]:
            for view in catalogue.get_view_names(schema):
                if (schema, view) not in found and _word(view).search(text):
                    found[schema, view] = catalogue.get_view_definition(view, schema)
                    unread.append(found[schema, view])
    return list(found.values())


def _word(name: str) -> re.Pattern[str]:
    return re.compile(rf"(?<!\w){re.escape(name)}(?!\w)", re.IGNORECASE)
