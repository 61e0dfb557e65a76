"""`to_sql` commits each partition together with a row in a ledger, so none is added twice."""

from __future__ import annotations

import inspect
import os
import secrets
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from functools import partial
from sys import getsizeof
from typing import Any

from slackwater.dask_compat.diverting import divert
from slackwater.dask_compat.exchanges.switch import declaring, is_on
from slackwater.dask_compat.marks import Mark, current_mark
from slackwater.dask_compat.relative_paths import sql_url
from slackwater.dask_compat.writing import clearing, jobs
from slackwater.dask_compat.writing.inputs import Database
from slackwater.dask_compat.writing.jobs import call
from slackwater.serialization.meanings import meaning_of
from slackwater.system import writes

# Others have tables or statements that a transaction does not cover, or are untested.
_TRANSACTIONAL = ("postgresql", "sqlite")
_TABLE = -1  # in the ledger: the step that makes or replaces the table
_DIGESTS = 1 << 30  # this plus a step has the digest of that step's rows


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

        engine = sa.create_engine(sql_url(self._uri, self._folder), **self._engine)
        try:
            with engine.connect() as connection:
                yield connection
        finally:
            engine.dispose()

    def lacks(self, table: str) -> bool:
        import sqlalchemy as sa

        with self.connected() as connection:
            return not sa.inspect(connection).has_table(table, self._schema)

    @writes.unfenced()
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
    if options["if_exists"] in ("replace", "delete_rows") and isinstance(uri, str) and is_on():
        written = Database(uri, options["engine_kwargs"] or {})
        clearing.before_table(frame, written, options["schema"], options["name"])
    is_known = isinstance(uri, str) and uri.split(":")[0].split("+")[0] in _TRANSACTIONAL
    if not (is_known and is_on()) or current_mark() is Mark.ONCE:
        return original(*args, **kwargs)
    ledger = Ledger(uri, options.pop("engine_kwargs") or {}, options["schema"])
    if not call(can_be_kept, ledger, jobs.new_token()).compute():
        return original(*args, **kwargs)
    with declaring():
        parts = frame.to_delayed()

    def build(token: Any) -> list[Any]:
        begun = call(begin, ledger, token, options["name"])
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


@writes.unfenced()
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
        _Entry(connection, table, _TABLE).insert("TRUE", "NULL")
        # A logical replica would stop at the first row of a table that it lacks.
        published = f"SELECT 1 FROM pg_publication_tables WHERE tablename = '{table.name}'"
        return is_sqlite or not connection.exec_driver_sql(published).all()
    return False


def begin(ledger: Ledger, token: str, target: str = "") -> str:
    writes.opening_notes(partial(ledger.lacks, target))
    with writes.unfenced(), ledger.connected() as connection, connection.begin():
        ledger.table(token).create(connection, checkfirst=True)
    return token


@writes.unfenced()
def to_sql(frame: Any, ledger: Ledger, token: str, step: int, options: Any, _after: Any) -> Any:
    """The ledger's row comes last. Sooner, a frozen run's locks would hold up the next run."""
    table = ledger.table(token)
    with ledger.connected() as connection:
        entry = _Entry(connection, table, step, 0 if step == _TABLE else _digest(frame))
        if (earlier := entry.read()) is None:
            try:
                may_commit = step != _TABLE and callable(options.get("method"))
                write = partial(frame.to_sql, con=connection, **options)
                return entry.commit_with(write, options["name"] if may_commit else "")
            except Exception:
                with suppress(Exception):
                    earlier = None if entry.is_ours else entry.read()
                if earlier is None:  # or else another run has committed meanwhile
                    raise
        is_same = entry.has_same_rows()
    if not earlier.is_whole:
        raise RuntimeError(
            f"the table {options['name']!r} may have some of partition {step}'s rows: the "
            "'method' of an earlier run committed before it was stopped. Check the table, "
            "and leave commits to Slackwater"
        )
    if not is_same:
        raise RuntimeError(
            f"the table {options['name']!r} has partition {step}'s rows from a run that was lost, "
            "and that partition came out differently when it was recomputed. Write the table "
            "again. To avoid this, seed the frame's tasks, or `replicate` it"
        )
    return earlier.added


def _digest(frame: Any) -> int:
    """It fits the ledger's column. 0 if there is none."""
    return meaning_of(frame, getsizeof(frame)) % (1 << 63)


class _Entry:
    """One step's row. Of two runs that insert it, only one can commit."""

    def __init__(self, connection: Any, table: Any, step: int, digest: int = 0) -> None:
        self._connection, self._table, self._step, self._digest = connection, table, step, digest
        self.is_ours = False
        self._witness = _TABLE - 1 - secrets.randbelow(1 << 30)  # a step that is only this run's

    def read(self) -> Any:
        self._connection.rollback()
        self._connection.connection.rollback()  # what SQLAlchemy was not told of
        step, added = self._table.c.step, self._table.c.added
        is_witness = (step < _TABLE) & (step != self._witness) & (added == self._step)
        query = self._table.select().where((step == self._step) | is_witness).order_by(step)
        row = self._connection.execute(query).first()
        self._connection.rollback()
        return row

    def has_same_rows(self) -> bool:
        """As the run that committed, if that left a digest."""
        query = self._table.select().where(self._table.c.step == _DIGESTS + self._step)
        row = self._connection.execute(query).first() if self._digest else None
        self._connection.rollback()
        return row is None or bool(row.added == self._digest)

    def commit_with(self, write: Callable[[], Any], watched: str) -> Any:
        """`watched` names the target, if `write` may commit behind our back."""
        driver = self._connection.connection
        driver.commit = partial(self._commit, "FALSE", "NULL")  # a user's `method` may call it
        try:
            self._connection.begin()
            if self._step == _TABLE and self._connection.dialect.name == "sqlite":
                self._connection.exec_driver_sql("BEGIN IMMEDIATE")
            if watched:
                self._add_witness(watched)
            added = write()
        finally:
            del driver.commit
        self._commit("TRUE", "NULL" if added is None else str(int(added)))
        return added

    def _add_witness(self, target: str) -> None:
        """A row that any commit but ours leaves behind. It holds up no other run.

        SQLite has one lock for all rows, so there it comes only with the target's first."""
        names = self._connection.dialect.identifier_preparer
        row = f"VALUES ({self._witness}, FALSE, {self._step})"
        statement = f"INSERT INTO {names.format_table(self._table)} {row}"
        if self._connection.dialect.name == "sqlite":
            statement = (
                f"CREATE TEMP TRIGGER slackwater_witness BEFORE INSERT ON {names.quote(target)} "
                f"WHEN NOT EXISTS (SELECT 1 FROM {self._table.name} WHERE step = {self._witness}) "
                f"BEGIN INSERT INTO {self._table.name} {row}; END"
            )
        self._connection.exec_driver_sql(statement)

    def _commit(self, is_whole: str, added: str) -> None:
        self.insert(is_whole, added)
        self._connection.connection.dbapi_connection.commit()
        self.is_ours = True

    def insert(self, is_whole: str, added: str) -> None:
        """Through the driver, since SQLAlchemy may be in the middle of a commit."""
        driver, dialect = self._connection.connection, self._connection.dialect
        name = dialect.identifier_preparer.format_table(self._table)
        with closing(driver.cursor()) as cursor:
            if dialect.name == "postgresql":  # which would wait hours for a machine that died now
                cursor.execute("SET LOCAL idle_in_transaction_session_timeout = '60s'")
            cursor.execute(f"DELETE FROM {name} WHERE step = {self._witness}")
            if self.is_ours:
                cursor.execute(f"DELETE FROM {name} WHERE step = {self._step}")
            elif self._digest:
                row = f"{_DIGESTS + self._step}, TRUE, {self._digest}"
                cursor.execute(f"INSERT INTO {name} VALUES ({row})")
            cursor.execute(f"INSERT INTO {name} VALUES ({self._step}, {is_whole}, {added})")


@writes.unfenced()
def end(ledger: Ledger, token: str, counts: list[Any]) -> list[Any]:
    ledger.drop(token)
    return counts
