"""`to_sql` commits each partition together with a row in a ledger, so none is added twice."""

from __future__ import annotations

import inspect
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import declaring, is_on
from slackwater.dask_compat.marks import Mark, current_mark
from slackwater.dask_compat.relative_paths import sql_url
from slackwater.dask_compat.writing import jobs
from slackwater.dask_compat.writing.jobs import call

# Others have tables or statements that a transaction does not cover, or are untested.
_TRANSACTIONAL = ("postgresql", "sqlite")
_SQLITE_WAIT_SECONDS = 60  # it has one writer at a time, and by default gives up after 5
_TABLE = -1  # in the ledger: the step that makes or replaces the table


class Ledger:
    """A table for one write, beside its target. It has a row for each step that is committed."""

    def __init__(self, uri: str, engine: dict[str, Any], schema: str | None) -> None:
        self._uri, self._engine, self._schema, self._folder = uri, engine, schema, "/"
        with suppress(FileNotFoundError):  # it has been deleted
            self._folder = os.getcwd()

    def table(self, token: str) -> Any:
        import sqlalchemy as sa

        return sa.Table(
            f"slackwater_ledger_{token}",
            sa.MetaData(schema=self._schema),
            sa.Column("step", sa.Integer, primary_key=True, autoincrement=False),
            sa.Column("is_whole", sa.Boolean),
            sa.Column("added", sa.BigInteger),
        )

    @contextmanager
    def connected(self) -> Iterator[Any]:
        import sqlalchemy as sa

        url, options = sql_url(self._uri, self._folder), dict(self._engine)
        if url.get_backend_name() == "sqlite" and "timeout" not in url.query:
            patient = {"timeout": _SQLITE_WAIT_SECONDS}
            options["connect_args"] = patient | options.get("connect_args", {})
        engine = sa.create_engine(url, **options)
        try:
            with engine.connect() as connection:
                yield connection
        finally:
            engine.dispose()

    def drop(self, token: str) -> None:
        with self.connected() as connection, connection.begin():
            self.table(token).drop(connection, checkfirst=True)


def install(module: Any) -> None:
    divert(module.to_sql, _to_sql)


def _to_sql(original: Any, /, *args: Any, **kwargs: Any) -> Any:
    bound = inspect.signature(original).bind(*args, **kwargs)
    bound.apply_defaults()
    options = bound.arguments
    frame, uri, computes, is_parallel = map(options.pop, ("df", "uri", "compute", "parallel"))
    is_known = isinstance(uri, str) and uri.split(":")[0].split("+")[0] in _TRANSACTIONAL
    if not (is_known and is_on()) or current_mark() is Mark.ONCE:
        return original(*args, **kwargs)
    ledger = Ledger(uri, options.pop("engine_kwargs") or {}, options["schema"])
    if not call(can_be_kept, ledger, jobs.new_token()).compute():
        return original(*args, **kwargs)
    with declaring():
        parts = frame.to_delayed()

    def build(token: Any) -> list[Any]:
        begun = call(begin, ledger, token)
        last = table = call(to_sql, frame._meta, ledger, begun, _TABLE, options, None)
        appending, counts = options | {"if_exists": "append"}, []
        for step, part in enumerate(parts):
            last = call(
                to_sql, part, ledger, begun, step, appending, table if is_parallel else last
            )
            counts.append(last)
        return [call(end, ledger, begun, counts)]

    if not computes:
        return jobs.lazily(build)[0]
    jobs.at_once(build, ledger.drop, {})
    return None


def can_be_kept(ledger: Ledger, token: str) -> bool:
    """Tries one in a transaction, which it takes back."""
    table = ledger.table(token)
    with suppress(Exception), ledger.connected() as connection:
        driver = connection.connection.dbapi_connection
        is_sqlite = connection.dialect.name == "sqlite"
        if getattr(driver, "autocommit", None) is True or (
            is_sqlite and driver.isolation_level is None
        ):
            return False
        if is_sqlite:  # whose driver begins no transaction for a new table
            connection.exec_driver_sql("BEGIN IMMEDIATE")
        table.create(connection)
        connection.execute(table.insert().values(step=_TABLE))
        # A logical replica would stop at the first row of a table that it lacks.
        published = f"SELECT 1 FROM pg_publication_tables WHERE tablename = '{table.name}'"
        return is_sqlite or not connection.exec_driver_sql(published).all()
    return False


def begin(ledger: Ledger, token: str) -> str:
    with ledger.connected() as connection, connection.begin():
        ledger.table(token).create(connection, checkfirst=True)
    return token


def to_sql(frame: Any, ledger: Ledger, token: str, step: int, options: Any, _after: Any) -> Any:
    """The ledger's row comes first, so this waits for any earlier run that may yet commit."""
    from sqlalchemy.exc import IntegrityError

    table = ledger.table(token)
    own = table.c.step == step
    with ledger.connected() as connection:
        try:
            connection.execute(table.insert().values(step=step, is_whole=False))
        except IntegrityError:
            connection.rollback()
            earlier = connection.execute(table.select().where(own)).one()
            if earlier.is_whole:
                return earlier.added
            raise RuntimeError(
                f"the table {options['name']!r} may have some of partition {step}'s rows: the "
                "'method' of an earlier run committed before it was stopped. Check the table, "
                "and leave commits to Slackwater"
            ) from None
        added = frame.to_sql(con=connection, **options)
        count = None if added is None else int(added)
        connection.execute(table.update().where(own).values(is_whole=True, added=count))
        connection.commit()
    return added


def end(ledger: Ledger, token: str, counts: list[Any]) -> list[Any]:
    ledger.drop(token)
    return counts
