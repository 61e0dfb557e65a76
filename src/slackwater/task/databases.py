"""Shows `Effects` the statements that go through SQLAlchemy and some drivers.

SQLite and DuckDB need no watching when they are used directly, since the gate sees their files.
"""

from __future__ import annotations

import os
import re
from collections.abc import Callable
from functools import wraps
from typing import TYPE_CHECKING, Any

from slackwater.system.imports import after_import
from slackwater.task import claims
from slackwater.task.statements import changes_of

if TYPE_CHECKING:
    from slackwater.task.effects import Effects

_EMPTIES = re.compile(r"\s*(drop\s|create\s+or\s+replace\s|delete\s+from\s+\S+[\s;]*$)", re.I)


class Databases:
    def __init__(self, effects: Effects) -> None:
        self._effects = effects
        self._has_marked = False
        after_import("sqlalchemy", self._watch_sqlalchemy, needed_by="sqlalchemy")
        after_import("psycopg2.extensions", self._watch_psycopg2, needed_by="psycopg2")

    def begin_task(self) -> None:
        self._has_marked = False

    def _check(self, database: object, text: str, dialect: str = "", file: str = "") -> set[object]:
        """Returns the tables that are the run's own, if the statement succeeds."""
        effects, new = self._effects, set[object]()
        if self._has_marked:  # a bulk load's statements are long
            return new
        for table, is_new in changes_of(text, dialect):
            effects.note()
            if not effects.is_fenced:
                self._has_marked = True
                break
            if file and effects.owns(file):  # which may still hold its last run's rows
                if not os.path.getsize(file):
                    effects.made.add(database)
                is_new = is_new or database in effects.made or bool(_EMPTIES.match(text))
            if is_new and table:
                new.add((database, table))
            elif not (is_new or (database, table) in new or (database, table) in effects.made):
                effects.overreach()
            if file:
                effects.vouch_for(file)
        return new

    def _watch_sqlalchemy(self, sqlalchemy: Any) -> None:
        def before(connection: Any, _cursor: Any, statement: Any, *_: Any) -> None:
            dialect, url = connection.dialect.name, connection.engine.url
            claims.note_statement(statement, has_server=dialect != "sqlite")
            file = (url.database or ":memory:") if dialect in ("sqlite", "duckdb") else ""
            if file != ":memory:":
                connection.info[__name__] = self._check(url, str(statement), dialect, file)
            elif any(changes_of(str(statement))):
                self._effects.note()

        def after(connection: Any, *_: Any) -> None:
            self._effects.made.update(connection.info.pop(__name__, ()))

        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "before_cursor_execute", before)
        sqlalchemy.event.listen(sqlalchemy.engine.Engine, "after_cursor_execute", after)

    def _watch_psycopg2(self, module: Any) -> None:
        def watched(method: Callable[..., Any], form: str) -> Callable[..., Any]:
            @wraps(method)
            def check_and_call(cursor: Any, *args: Any, **kwargs: Any) -> Any:
                new = self._check(cursor.connection.dsn, _text(form, cursor, args, kwargs))
                result = method(cursor, *args, **kwargs)
                self._effects.made.update(new)
                return result

            return check_and_call

        for name in ("execute", "executemany", "copy_expert", "copy_from"):
            claims.set_method(module.cursor, name, watched(getattr(module.cursor, name), name))


def _text(method: str, cursor: Any, args: tuple[Any, ...], kwargs: dict[str, Any]) -> str:
    """The statement that one of psycopg2's methods sends."""
    if method == "copy_from":
        return f"COPY {args[1] if args[1:] else kwargs.get('table')} FROM STDIN"
    query = args[0] if args else kwargs.get("query", kwargs.get("sql", ""))
    if hasattr(query, "as_string"):
        return str(query.as_string(cursor))
    return query.decode(errors="replace") if isinstance(query, bytes) else str(query)
