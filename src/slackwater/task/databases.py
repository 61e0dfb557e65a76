"""Shows `Effects` the statements that go through SQLAlchemy and some drivers.

The gate sees the files of SQLite and DuckDB, but can't tell one table from another, nor a repeated
insert from a refill. So a second run's statements to them are read too. A first run's show
whether it emptied a table that it had read, which a second would not find as it was.
"""

from __future__ import annotations

import operator
import os
import re
import sys
from collections.abc import Callable, Collection
from contextlib import closing, suppress
from enum import IntEnum
from functools import partial, wraps
from inspect import CO_OPTIMIZED
from pathlib import Path
from typing import TYPE_CHECKING, Any

from slackwater.system.imports import after_import
from slackwater.task import claims
from slackwater.task.statements import Tables, changes_of, reads_and_changes

if TYPE_CHECKING:
    from slackwater.task.effects import Effects

_LISTING = "select table_name from information_schema.tables"
_LISTINGS = dict.fromkeys(("mysql", "mariadb", "duckdb"), _LISTING)
_LISTINGS["postgresql"] = "select relname from pg_class where relpersistence <> 't'"
_DUCKDBS_FILES = (
    "select database_name, path, database_name = current_database() from duckdb_databases()"
)
_SQLITES_VIEWS = "select name, sql from sqlite_master where type = 'view'"
_MAY_READ_OR_EMPTY = re.compile("from|drop|truncate|create")
_HAS_MOVED_ROWS = "it has moved rows"  # is left as the version of an object is


class Rows(IntEnum):
    """Whose rows a database's file may hold. The gate gives these numbers."""

    OTHERS = 0
    AS_LEFT = 1  # by the task's last run, which emptied any table that this one does
    NEW = 2  # this run's, its `repeatable` input's, or a cache's


class Databases:
    def __init__(self, effects: Effects) -> None:
        self._effects = effects
        self._has_marked = False
        self._files: dict[str, Rows] = {}  # as they were before the run's first change
        self._read, self._emptied, self._latest = set[str](), set[str](), ""
        after_import("sqlite3", self._watch_sqlite, needed_by="sqlite3")
        after_import("duckdb", self._watch_duckdb, needed_by="duckdb")
        after_import("sqlalchemy", self._watch_sqlalchemy, needed_by="sqlalchemy")
        after_import("psycopg2.extensions", self._watch_psycopg2, needed_by="psycopg2")

    def begin_task(self, is_fenced: bool) -> None:
        self._has_marked = False
        if is_fenced:
            self._files.clear()
        if self._latest:
            self._read, self._emptied, self._latest = set(), set(), ""

    def _follow(self, text: str, views: Callable[[], dict[str, str] | None] = dict) -> None:
        """Notes if the run empties a table whose older rows it has read.

        `views` gives the statement of each, or None if they can't be read."""
        if text == self._latest or not _MAY_READ_OR_EMPTY.search(text.lower()):
            return
        self._latest = text
        for read, changes in reads_and_changes(text):
            self._read |= read - self._emptied
            for table, is_new, empties in changes:
                name = table.rpartition(".")[2]
                if empties and name not in self._emptied and self._has_read(name, views):
                    self._effects.leave(_HAS_MOVED_ROWS, is_whole=True)
                if empties or is_new:
                    self._emptied.add(name)

    def _has_read(self, table: str, views: Callable[[], dict[str, str] | None]) -> bool:
        if not (read := set(self._read)) or table in read:
            return bool(read)
        if (unseen := views()) is None:
            return True
        while names := read & unseen.keys():
            for each in names:
                read.update(*(found for found, _ in reads_and_changes(unseen.pop(each))))
        return table in read

    def _follows_a_move(self) -> bool:
        return self._effects.is_fenced and self._effects.has_left(_HAS_MOVED_ROWS)

    def _needs_check(self, text: str) -> bool:
        return self._effects.is_fenced and (any(changes_of(text)) or self._follows_a_move())

    def _rows_in(self, file: str) -> Rows:
        if file and file not in self._files:
            self._files[file] = self._effects.rows_in(file)
        return self._files.get(file, Rows.OTHERS)

    def _check(
        self, database: object, text: str, dialect: str, tables: Tables | None, file: str = ""
    ) -> set[object]:
        """Returns the tables that are the run's own, if the statement succeeds."""
        effects, new = self._effects, set[object]()
        if self._has_marked and not effects.is_fenced:  # a bulk load's statements are long
            return new
        if self._follows_a_move() and self._rows_in(file) == Rows.AS_LEFT:
            effects.overreach()
        for table, is_new, empties in changes_of(
            text, dialect, tables if effects.is_fenced else None
        ):
            effects.note()
            if not effects.is_fenced:
                self._has_marked = True
                break
            if (rows := self._rows_in(file)) == Rows.AS_LEFT and table in ("", "sqlite_sequence"):
                continue  # such as a checkpoint, which the gate judges
            is_new = is_new or rows == Rows.NEW
            if table and (is_new or (rows == Rows.AS_LEFT and empties)):
                new.add((database, table))
            is_own = (database, table) in new or (database, table) in effects.made
            if not (is_new or is_own):
                effects.overreach()
            if file and (is_own or rows != Rows.OTHERS):
                effects.vouch_for(file)
        return new

    def _check_attached(self, text: str, name: str, file: str, own: Collection[str] = ()) -> None:
        """The gate would let it add rows again to a file of its last run.

        `own` are the tables there that a statement can reach without the database's `name`."""
        if self._rows_in(file) != Rows.AS_LEFT:
            return
        for table, is_new, empties in (it for _, its in reads_and_changes(text) for it in its):
            if table in own or table.startswith(f"{_word(name)}."):
                made = file, name, table.rpartition(".")[2]
                if is_new or empties:
                    self._effects.made.add(made)
                if made not in self._effects.made or self._follows_a_move():
                    self._effects.overreach()

    def _watch_sqlalchemy(self, sqlalchemy: Any) -> None:
        def before(connection: Any, _cursor: Any, statement: Any, *_: Any) -> None:
            dialect, url, text = connection.dialect.name, connection.engine.url, str(statement)
            claims.note_statement(statement, has_server=dialect != "sqlite")
            file = (url.database or ":memory:") if dialect == "duckdb" else ""
            if dialect != "sqlite" and file != ":memory:":
                tables = _lister(dialect, lambda: connection.connection.cursor())
                connection.info[__name__] = self._check(url, text, dialect, tables, file)
            elif not self._effects.is_fenced:
                self._check(url, text, dialect, None)

        def after(connection: Any, *_: Any) -> None:
            self._effects.made.update(connection.info.pop(__name__, ()))

        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "before_cursor_execute", before)
        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "after_cursor_execute", after)

    def _watch(
        self, kind: type, name: str, check: Callable[..., set[object]], call: Any = operator.call
    ) -> None:
        method = getattr(kind, name)

        @wraps(method)
        def check_and_call(sender: Any, *args: Any, **kwargs: Any) -> Any:
            new = check(sender, args, kwargs)
            result = call(method, sender, *args, **kwargs)
            self._effects.made.update(new)
            return result

        claims.set_method(kind, name, check_and_call)

    def _watch_psycopg2(self, module: Any) -> None:
        def check(name: str, cursor: Any, args: Any, kwargs: Any) -> set[object]:
            link, text = cursor.connection, _text(name, cursor, args, kwargs)
            tables = _lister("postgresql", partial(module.cursor, link))
            return self._check(link.dsn, text, "postgresql", tables)

        for name in ("execute", "executemany", "copy_expert", "copy_from"):
            self._watch(module.cursor, name, partial(check, name))

    def _watch_sqlite(self, module: Any) -> None:
        execute = module.Cursor.execute

        def views(link: Any, has_run: bool) -> dict[str, str] | None:
            """By another connection: after a read, a transaction no longer waits to write.

            But a statement that `has_run` may have locked that one out."""
            with suppress(module.Error), closing(module.Cursor(link)) as cursor:
                file = os.fsdecode(execute(cursor, "pragma database_list").fetchall()[0][2])
                if not file:
                    return {}
                uri = f"{Path(file).absolute().as_uri()}?mode=ro"
                with (
                    suppress(module.Error),
                    closing(module.connect(uri, timeout=0, uri=True)) as other,
                ):
                    return _views(execute(other.cursor(), _SQLITES_VIEWS))
                if has_run:
                    return _views(execute(cursor, _SQLITES_VIEWS))
            return None

        def link_of(sender: Any) -> Any:
            return sender.connection if isinstance(sender, module.Cursor) else sender

        def call_and_follow(method: Any, sender: Any, /, *args: Any, **kwargs: Any) -> Any:
            result = None
            try:
                return (result := method(sender, *args, **kwargs))
            finally:
                text = str(args[0]) if args else ""
                self._follow(text, partial(views, link_of(sender), result is not None))

        def check(sender: Any, args: Any, _: Any) -> set[object]:
            link, text = link_of(sender), str(args[0]) if args else ""
            if not self._needs_check(text):
                return set()
            with closing(module.Cursor(link)) as cursor:
                listed = execute(cursor, "pragma database_list").fetchall()
                files = {os.fsdecode(name): os.fsdecode(file) for _, name, file in listed if file}

                def tables_in(name: str) -> set[str]:
                    found = execute(cursor, f'select lower(name) from "{name}".sqlite_master')
                    return set(map(_word, _names(found)))

                for name in files.keys() - {"main", "temp"}:
                    own = tables_in(name) - tables_in("main") - tables_in("temp")
                    self._check_attached(text, name, files[name], own)
                if not (file := files.get("main")):
                    return set()
                for each in _names(execute(cursor, "select name from sqlite_temp_master")):
                    self._effects.made.update((file, s + each.lower()) for s in ("", "temp."))
                query = " union ".join(f'select name from "{each}".sqlite_master' for each in files)
                return self._check(
                    file, text, "sqlite", lambda: _names(execute(cursor, query)), file
                )

        for kind in (module.Cursor, module.Connection):
            for name in ("execute", "executemany", "executescript"):
                self._watch(kind, name, check, call_and_follow)

    def _watch_duckdb(self, module: Any) -> None:
        execute = module.DuckDBPyConnection.execute

        def check(link: Any, args: Any, kwargs: Any) -> set[object]:
            self._follow(text := str(args[0] if args else kwargs.get("query", "")))
            if not self._needs_check(text):
                return set()
            file = ""
            for name, path, is_current in execute(link, _DUCKDBS_FILES).fetchall():
                if is_current:
                    file = path
                else:
                    self._check_attached(text, name, path)
            if self._rows_in(file) != Rows.AS_LEFT:  # it has calls that are not read
                return set()
            tables = partial(execute, link, _LISTINGS["duckdb"])
            return self._check(file, text, "duckdb", lambda: _names(tables()), file)

        for name in ("execute", "executemany", "sql", "query"):
            self._watch(module.DuckDBPyConnection, name, check, _among_callers_names)

        def check_append(link: Any, args: Any, kwargs: Any) -> set[object]:
            return check(
                link, [f'insert into "{args[0] if args else kwargs.get("table_name")}"'], {}
            )

        self._watch(module.DuckDBPyConnection, "append", check_append)

        def check_relation(name: str, relation: Any, args: Any, kwargs: Any) -> set[object]:
            """It does not tell its database, which may be any that the run has changed."""
            table = relation.alias
            if name == "insert_into":
                table = args[0] if args else kwargs.get("table_name")
            files = [file for file, rows in self._files.items() if rows == Rows.AS_LEFT]
            is_own = any((each, str(table).lower()) in self._effects.made for each in files)
            if self._effects.is_fenced and files and not is_own:
                self._effects.overreach()
            return set()

        for name in ("insert_into", "insert", "update"):
            if hasattr(module.DuckDBPyRelation, name):  # the last is new in 1.2
                self._watch(module.DuckDBPyRelation, name, partial(check_relation, name))


def _among_callers_names(method: Any, /, *args: Any, **kwargs: Any) -> Any:
    """Makes a call for a wrapper. DuckDB takes its caller's variables for tables."""
    caller = sys._getframe(2)
    code, own = caller.f_code, caller.f_locals
    names = {**own, "__call__": partial(method, *args, **kwargs)}
    # Before Python 3.13 a function's frame keeps that copy, in which variables would outlive `del`.
    # A further reference is the caller's, from `locals()`.
    if code.co_flags & CO_OPTIMIZED and type(own) is dict and sys.getrefcount(own) == 3:
        for name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            own.pop(name, None)
    return eval("__call__()", caller.f_globals, names)


def _lister(dialect: str, new_cursor: Callable[[], Any]) -> Tables | None:
    def tables() -> list[str]:
        with closing(new_cursor()) as cursor:
            cursor.execute(_LISTINGS[dialect])
            return _names(cursor)

    return tables if dialect in _LISTINGS else None


def _names(cursor: Any) -> list[str]:
    return [os.fsdecode(name) for (name,) in cursor.fetchall()]


def _views(cursor: Any) -> dict[str, str]:
    return {_word(os.fsdecode(name)): os.fsdecode(text) for name, text in cursor.fetchall()}


def _word(name: str) -> str:
    """As `statements` gives a name that was quoted."""
    return re.sub(r"\W", "$", name).lower()


def _text(method: str, cursor: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str:
    """The statement that one of psycopg2's methods sends."""
    if method == "copy_from":
        return f"COPY {args[1] if args[1:] else kwargs.get('table')} FROM STDIN"
    query = args[0] if args else kwargs.get("query", kwargs.get("sql", ""))
    if hasattr(query, "as_string"):
        return str(query.as_string(cursor))
    return query.decode(errors="replace") if isinstance(query, bytes) else str(query)
