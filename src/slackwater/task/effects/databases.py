"""Shows `Effects` the statements that go through SQLAlchemy and psycopg2.

A second run may change only the tables that it has made. The files of SQLite and DuckDB are left
to the gate.
"""

from __future__ import annotations

import os
from collections.abc import Callable
from contextlib import closing
from functools import partial, wraps
from typing import TYPE_CHECKING, Any

from slackwater.protocol.tasks import SERVERS
from slackwater.system import writes
from slackwater.system.imports import after_import
from slackwater.task.plugins import claims

if TYPE_CHECKING:
    from slackwater.task.effects.statements import Tables
    from slackwater.task.effects.tracking import Effects

_LISTING = "select table_name from information_schema.tables"
_LISTINGS = dict.fromkeys(("mysql", "mariadb"), _LISTING)
_LISTINGS["postgresql"] = "select relname from pg_class where relpersistence <> 't'"
IN_FILES = "sqlite", "duckdb"


class Databases:
    def __init__(self, effects: Effects) -> None:
        self._effects = effects
        self.has_marked = False  # the running task
        after_import("sqlalchemy", self._watch_sqlalchemy, needed_by="sqlalchemy")
        after_import("psycopg2.extensions", self._watch_psycopg2, needed_by="psycopg2")

    def _check(self, server: object, text: str, dialect: str, tables: Tables | None) -> set[object]:
        """Returns the tables that are the run's own, if the statement succeeds."""
        from slackwater.task.effects.statements import changes_of  # few processes need it

        effects, new = self._effects, set[object]()
        if effects.is_fenced and dialect not in IN_FILES:
            for table, is_new in changes_of(text, dialect, tables):
                if not (is_new or (server, table) in new or (server, table) in effects.made):
                    writes.overreach()
                if table and is_new:
                    new.add((server, table))
        # A bulk load's statements are long.
        if not self.has_marked and any(changes_of(text, dialect)):
            self.has_marked = True
            if dialect not in IN_FILES:
                writes.note_changed(SERVERS)
            with effects.guarding(dialect in IN_FILES):
                effects.note_send()
        return new

    def _watch_sqlalchemy(self, sqlalchemy: Any) -> None:
        def before(connection: Any, _cursor: Any, statement: Any, *_: Any) -> None:
            dialect, url = connection.dialect.name, connection.engine.url
            claims.note_statement(statement)
            tables = _lister(dialect, lambda: connection.connection.cursor())
            connection.info[__name__] = self._check(url, str(statement), dialect, tables)

        def after(connection: Any, *_: Any) -> None:
            self._effects.made.update(connection.info.pop(__name__, ()))

        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "before_cursor_execute", before)
        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "after_cursor_execute", after)

    def _watch_psycopg2(self, module: Any) -> None:
        def watch(name: str) -> None:
            method = getattr(module.cursor, name)

            @wraps(method)
            def check_and_call(cursor: Any, *args: Any, **kwargs: Any) -> Any:
                link, text = cursor.connection, _text(name, cursor, args, kwargs)
                tables = _lister("postgresql", partial(module.cursor, link))
                new = self._check(link.dsn, text, "postgresql", tables)
                result = method(cursor, *args, **kwargs)
                self._effects.made.update(new)
                return result

            claims.set_method(module.cursor, name, check_and_call)

        for name in ("execute", "executemany", "copy_expert", "copy_from"):
            watch(name)


def _lister(dialect: str, new_cursor: Callable[[], Any]) -> Tables | None:
    def tables() -> list[str]:
        with closing(new_cursor()) as cursor:
            cursor.execute(_LISTINGS[dialect])
            return [os.fsdecode(name) for (name,) in cursor.fetchall()]

    return tables if dialect in _LISTINGS else None


def _text(method: str, cursor: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str:
    """The statement that one of psycopg2's methods sends."""
    if method == "copy_from":
        return f"COPY {args[1] if args[1:] else kwargs.get('table')} FROM STDIN"
    query = args[0] if args else kwargs.get("query", kwargs.get("sql", ""))
    if hasattr(query, "as_string"):
        return str(query.as_string(cursor))
    return query.decode(errors="replace") if isinstance(query, bytes) else str(query)
