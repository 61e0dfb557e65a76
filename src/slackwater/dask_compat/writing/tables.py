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

# The functions that may read a table, each with whether a plan can call it and not name it.
# A query can call none of a trigger's. Of an extension's, those like `crosstab` run a query.
_FUNCTIONS = """SELECT proname, p.oid IN (
        SELECT oprcode::oid FROM pg_operator UNION SELECT castfunc FROM pg_cast)
    FROM pg_proc p
    WHERE pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    AND prorettype::regtype::text NOT IN ('trigger', 'event_trigger')
    AND (proretset AND provolatile = 's' OR p.oid NOT IN (
        SELECT objid FROM pg_depend WHERE classid = 'pg_proc'::regclass AND deptype = 'e'))"""
_UNTOLD = "Limit", "Values Scan"  # steps whose expressions a plan leaves out
# A read-only transaction does not stop these.
_MAY_ACT_OUTSIDE = """SELECT EXISTS (
    SELECT FROM pg_proc JOIN pg_language l ON l.oid = prolang
    WHERE proname = 'dblink_exec' OR lanispl AND NOT lanpltrusted)"""
_DEFINITIONS = """SELECT proname, pg_get_functiondef(oid) FROM pg_proc
    WHERE prokind <> 'a'
    AND pronamespace::regnamespace::text NOT IN ('pg_catalog', 'information_schema')
    UNION ALL SELECT viewname, definition FROM pg_views
    WHERE schemaname NOT IN ('pg_catalog', 'information_schema')"""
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
        return is_planned or _is_read_by_functions(link, queries, own, table)
    return False


@contextmanager
def _connected(database: Database) -> Iterator[Any]:
    engine = sa.create_engine(database.uri, **database.options or {})
    try:
        with engine.connect() as link:
            yield link
    finally:
        engine.dispose()


def _plans_of(link: Any, query: Any) -> Any:
    ((plans,),) = link.execute(_Explain("(VERBOSE, FORMAT JSON)", query)).cursor.fetchall()
    return plans


def _scanned_by_postgres(link: Any, query: Any) -> Stored:
    for step in (steps := [each["Plan"] for each in _plans_of(link, query)]):  # grows as we go
        steps += step.get("Plans", ())
    return {(each["Schema"], each["Relation Name"]) for each in steps if "Relation Name" in each}


def _is_read_by_functions(link: Any, queries: list[Any], own: Stored, table: str) -> bool:
    """No plan shows that, so the server runs the queries, and keeps a lock on all that they read.

    It sends no rows. A query that would change anything is not run, since not even a rollback
    takes back a sequence's step. Its functions' text is read instead."""
    if link.dialect.name != "postgresql" or not (found := link.exec_driver_sql(_FUNCTIONS).all()):
        return False
    link.rollback()
    link.execution_options(isolation_level="READ COMMITTED")  # in place of AUTOCOMMIT
    link.exec_driver_sql("SET TRANSACTION READ ONLY")
    link.exec_driver_sql("SET LOCAL max_parallel_workers_per_gather = 0")  # they lock on their own
    plans = " ".join(str(_plans_of(link, each)) for each in queries)
    called = [name for name, is_unnamed in found if is_unnamed or _has_word(plans, name)]
    may_call = called or any(each in plans for each in _UNTOLD)
    if not (may_call and link.exec_driver_sql(_MAY_ACT_OUTSIDE).scalar()):
        with suppress(sa.exc.DBAPIError):
            for each in queries if may_call else ():
                link.execute(_Explain("(ANALYZE, TIMING OFF)", each)).close()
            return not own.isdisjoint(map(tuple, link.exec_driver_sql(_LOCKED)))
    link.rollback()
    names = {table, *(name for _, name in own)}
    return any(_has_word(text, name) for text in _definitions(link, called) for name in names)


def _definitions(link: Any, functions: list[str]) -> list[str]:
    """Theirs, and those of the functions and views that they name in turn."""
    unread = link.exec_driver_sql(_DEFINITIONS).all()
    for text in (texts := [" ".join(functions)]):  # grows as we go
        texts += [body for name, body in unread if _has_word(text, name)]
        unread = [(name, body) for name, body in unread if not _has_word(text, name)]
    return texts[1:]


def _has_word(text: str, name: str) -> bool:
    return name.lower() in text.lower() and bool(_word(name).search(text))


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
