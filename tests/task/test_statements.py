"""What SQL statements are taken to change."""

import pytest

from slackwater.task.effects.statements import changes_of


@pytest.mark.parametrize(
    "text",
    [
        "/* delete from t */ SELECT 'a; drop table t', \"delete\", replace(a, 'b', '') FROM t;",
        "(select call, truncate(x, 1) from t) union select 1, 2 -- ; truncate t",
        "with a as (select $$; delete from t$$) select * from a for update of a",
        "BEGIN; SET search_path = a; SHOW ALL; PRAGMA main.table_xinfo('t'); COMMIT",
        "copy (select * from t) to stdout with csv",
    ],
)
def test_a_read_changes_nothing(text):
    assert not list(changes_of(text))


@pytest.mark.parametrize(
    ("text", "tables"),
    [
        ("-- it's time\nDELETE FROM t", ["t"]),
        ("select '\\'; truncate table \"T\", s.u; select ''", ["t", "s.u"]),
        ("with a as (select 1) insert into t select * from a", ["t"]),
        ("with a as (update t set n = 1 returning n) select * from a", ["t"]),
        ("explain analyze delete from t", ["t"]),
        ("create or replace table t as select 1", ["t"]),
        ("do $$ begin delete from t; end $$; call clear()", ["", ""]),
    ],
)
def test_anything_else_is_a_change(text, tables):
    assert [each[:2] for each in changes_of(text)] == [(table, False) for table in tables]


def test_a_table_that_may_have_been_there_is_not_named_as_new():
    text = "create table if not exists t (n int); create table u(n int); select 1 into temp v"
    assert [each[:2] for each in changes_of(text)] == [("", True), ("u", True), ("v", True)]


def test_a_view_or_a_table_that_hides_another_gives_no_right_to_rows():
    text = "create temp table t (n int); create view v as table t; insert into v; drop view v"
    found = [each.table for each in changes_of(text, tables=["t"].copy)]
    assert found == ["", "view v", "v", "view v"]


@pytest.mark.parametrize("name", ['"My rows"', "s.T", "'t'", "[My rows]", "draft, t", "t" * 64])
def test_only_a_table_that_is_surely_absent_can_be_dropped_without_a_change(name):
    tables = ["My rows", "t", "t" * 63].copy
    assert list(changes_of(f"drop table if exists {name}", tables=tables))
    assert not list(changes_of("DROP TABLE IF EXISTS s.draft CASCADE;", tables=tables))
