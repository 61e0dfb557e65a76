"""The check of what a query reads through PostgreSQL's functions must change nothing."""

import dask.dataframe as dd
import pytest
import sqlalchemy as sa

from slackwater.dask_compat.writing.inputs import Database
from slackwater.dask_compat.writing.tables import reads_table
from tests.libraries.databases import execute, postgres

SET_UP = """drop schema public cascade; create schema public;
    create table orders as select generate_series(1, 40) as id;
    create table copy as select * from orders;
    create sequence tickets; create table log(id int);"""


@pytest.fixture(scope="module")
def server():
    with postgres() as blank:
        yield blank.format("owner")


@pytest.fixture
def uri(server):
    execute(server, SET_UP)
    return server


def define(uri, body):
    """A view with a call of that function for each order."""
    execute(uri, f"create function f() returns int language plpgsql as $$begin {body}; end$$")
    execute(uri, "create view seen as select id, f() from orders")


def reads_copy(uri):
    query, database = sa.select(sa.text("*")).select_from(sa.table("seen")), Database(uri, {})
    return reads_table([query], database, database, None, "copy")


def test_a_sequence_takes_one_step_for_each_row(default, uri):
    define(uri, "return nextval('tickets')")
    rows = dd.read_sql_table("seen", uri, "id", divisions=[1, 20, 40])
    execute(uri, "alter sequence tickets restart")  # Dask has read the first rows
    rows.to_sql("copy", uri, if_exists="replace")
    assert execute(uri, "select min(f), max(f) from copy") == [(1, 40)]


def test_nothing_is_written_over_a_second_connection(uri):
    execute(uri, "create extension dblink")
    place = f"user=owner dbname=postgres host={sa.make_url(uri).query['host']}"
    define(uri, f"perform dblink_exec('{place}', 'insert into log values (1)'); return 1")
    assert not reads_copy(uri)
    assert execute(uri, "select count(*) from log") == [(0,)]


def test_a_function_that_writes_is_seen_to_read_too(uri):
    execute(uri, "create view counted as select count(*) from copy")
    define(uri, "insert into log values (1); return (select * from counted)")
    assert reads_copy(uri)


def test_a_name_that_a_function_builds_is_seen(uri):
    define(uri, "execute 'select from co' || 'py'; return 1")
    assert reads_copy(uri)


def test_an_extensions_query_is_seen(uri):
    execute(uri, "create extension tablefunc")
    rows = "crosstab('select id, 1, 1 from copy') as t(id int, n int)"
    execute(uri, f"create view seen as select * from {rows}")
    assert reads_copy(uri)


@pytest.mark.parametrize("has_own", [False, True])
def test_a_query_that_calls_none_of_the_users_functions_is_not_run(uri, has_own):
    execute(uri, "create extension pgcrypto")
    if has_own:
        execute(uri, "create function unused() returns int language sql as 'select 1'")
    execute(uri, "create view seen as select id, gen_salt('md5') from orders")
    sent = []

    def note(link, cursor, statement, *_):
        sent.append(statement)

    sa.event.listen(sa.Engine, "before_cursor_execute", note)
    try:
        assert not reads_copy(uri)
    finally:
        sa.event.remove(sa.Engine, "before_cursor_execute", note)
    assert any("EXPLAIN" in each for each in sent)
    assert not any("ANALYZE" in each for each in sent)
