"""Shows `Effects` the statements that go through SQLAlchemy and psycopg2.

A second run may change only the tables that it has made. The files of SQLite and DuckDB are left
to the gate.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from contextlib import closing
from functools import partial, wraps
from typing import TYPE_CHECKING, Any, NamedTuple

from slackwater.protocol.changes import SERVERS, table
from slackwater.system import sources, writes
from slackwater.system.imports import after_import
from slackwater.task.plugins import claims

if TYPE_CHECKING:
    from slackwater.task.effects.statements import Change
    from slackwater.task.effects.tracking import Effects

_LISTING = "select table_name from information_schema.tables"
_LISTINGS = dict.fromkeys(("mysql", "mariadb"), _LISTING)
_LISTINGS["postgresql"] = "select relname from pg_class where relpersistence <> 't'"
# Only these of a user's functions may change anything.
_VOLATILE = (
    "select proname from pg_catalog.pg_proc p join pg_catalog.pg_namespace n "
    "on n.oid = pronamespace where provolatile = 'v' and nspname <> 'pg_catalog'"
)
IN_FILES = "sqlite", "duckdb"
_HEAD_CHARS = 500  # of an INSERT, which have its table. A bulk load's statements are long


class Link(NamedTuple):
    server: object
    database: object
    dialect: str
    new_cursor: Callable[[], Any] | None

    def column(self, query: str) -> list[str]:
        assert self.new_cursor is not None
        with closing(self.new_cursor()) as cursor:
            cursor.execute(query)
            return [os.fsdecode(name) for (name,) in cursor.fetchall()]


class Databases:
    def __init__(self, effects: Effects) -> None:
        self._effects = effects
        self.begin_task()
        after_import("sqlalchemy", self._watch_sqlalchemy, needed_by="sqlalchemy")
        after_import("psycopg2.extensions", self._watch_psycopg2, needed_by="psycopg2")

    def begin_task(self) -> None:
        self.has_marked = False
        self._volatile: dict[object, set[str]] = {}  # by server

    def _may_call_writer(self, link: Link, text: str) -> bool:
        from slackwater.task.effects.statements import calls_in

        if link.dialect != "postgresql" or "(" not in text or link.new_cursor is None:
            return False
        if (called := calls_in(text, link.dialect)) and link.server not in self._volatile:
            if ";" in text.rstrip("; \n"):  # its first statement may have to come before any query
                return True
            self._volatile[link.server] = {each.lower() for each in link.column(_VOLATILE)}
        return not called.isdisjoint(self._volatile.get(link.server, ()))

    def _check(self, link: Link, text: str) -> set[object]:
        """Returns the tables that are the run's own, if the statement succeeds."""
        from slackwater.task.effects.statements import changes_of  # few processes need it

        server, dialect = link.server, link.dialect
        can_list = dialect in _LISTINGS and link.new_cursor is not None
        tables = partial(link.column, _LISTINGS[dialect]) if can_list else None
        effects, new = self._effects, set[object]()
        if effects.is_fenced and dialect not in IN_FILES:
            for name, is_new in changes_of(text, dialect, tables):
                if not (is_new or (server, name) in new or (server, name) in effects.made):
                    writes.overreach()
                if name and is_new:
                    new.add((server, name))
        if text[:_HEAD_CHARS].lstrip()[:6].lower() == "insert" and ";" not in text.rstrip("; \n"):
            text = text[:_HEAD_CHARS]
        changes = list(changes_of(text, dialect))
        if dialect not in IN_FILES:
            self._note(link, text, changes)
        if changes and not self.has_marked:
            self.has_marked = True
            with effects.guarding(dialect in IN_FILES):
                effects.note_send()
        return new

    def _note(self, link: Link, text: str, changes: list[Change]) -> None:
        """For a script's next run. A function may only read, so it does not mark the task."""
        from slackwater.task.effects.statements import emptied_by, tables_made_by, tables_read_by

        sources.tables.update(table(link.database, e) for e in tables_read_by(text, link.dialect))
        if not changes:
            if self._may_call_writer(link, text):
                claims.will_change(SERVERS)
                writes.note_changed(writes.ADDED)
            return
        emptied = [table(link.database, name) for name in emptied_by(text, link.dialect)]
        changed = [name for name, is_new in changes if not is_new]
        claims.will_change(*emptied, clears=True)
        claims.will_change(*[SERVERS] * bool(changed))
        if not changed and writes.page and writes.page.sets_up:  # it may make what is missing
            return
        writes.note_changed(SERVERS)
        for name in emptied:
            writes.note_changed(writes.CLEARED + name)
        for name in *changed, *tables_made_by(text, link.dialect):
            writes.note_changed(writes.ADDED + (name and table(link.database, name)))

    def _answered(self, cursor: Any, text: str) -> None:
        """Comes after each of psycopg2's statements."""

    def _watch_sqlalchemy(self, sqlalchemy: Any) -> None:
        def before(connection: Any, _cursor: Any, statement: Any, *_: Any) -> None:
            dialect, url = connection.dialect.name, connection.engine.url
            claims.note_statement(statement)
            link = Link(url, url.database, dialect, lambda: connection.connection.cursor())
            connection.info[__name__] = self._check(link, str(statement))

        def after(connection: Any, *_: Any) -> None:
            self._effects.made.update(connection.info.pop(__name__, ()))

        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "before_cursor_execute", before)
        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "after_cursor_execute", after)

    def _watch_psycopg2(self, module: Any) -> None:
        def watch(name: str) -> None:
            method = getattr(module.cursor, name)

            @wraps(method)
            def check_and_call(cursor: Any, *args: Any, **kwargs: Any) -> Any:
                its, text = cursor.connection, _text(name, cursor, args, kwargs)
                new_cursor = None if its.async_ else partial(module.cursor, its)
                database = None if its.closed else its.info.dbname
                new = self._check(Link(its.dsn, database, "postgresql", new_cursor), text)
                result = method(cursor, *args, **kwargs)
                self._effects.made.update(new)
                self._answered(cursor, text)
                return result

            claims.set_method(module.cursor, name, check_and_call)

        for name in ("execute", "executemany", "copy_expert", "copy_from", "callproc"):
            watch(name)


def file_of(link: Any) -> str:
    """For a connection of `sqlite3`'s. Empty if its database is in memory."""
    with closing(link.cursor()) as cursor:
        cursor.row_factory = None
        return os.fsdecode(cursor.execute("pragma database_list").fetchone()[2])


def _text(method: str, cursor: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str:
    """The statement that one of psycopg2's methods sends."""
    if method == "callproc":
        return f"SELECT {args[0]}()" if args else ""
    if method == "copy_from":
        return f"COPY {args[1] if args[1:] else kwargs.get('table')} FROM STDIN"
    query = args[0] if args else kwargs.get("query", kwargs.get("sql", ""))
    if hasattr(query, "as_string"):
        return str(query.as_string(cursor))
    return query.decode(errors="replace") if isinstance(query, bytes) else str(query)
