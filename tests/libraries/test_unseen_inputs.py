"""What a write takes for no input of its own, and what a reader takes for data."""

import sqlite3
from contextlib import closing, suppress

import dask
import dask.bag as db
import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater.dask_compat.writing.drafts import home_of
from tests.libraries.s3 import S3

ROWS = pd.DataFrame({"a": range(40)}).rename_axis("id")


def through_calls(frame):
    parts = [dask.delayed(abs)(each) for each in frame.to_delayed()]
    return dd.from_delayed(parts, meta=frame._meta)


@pytest.fixture
def uri(tmp_path):
    with closing(sqlite3.connect(tmp_path / "shop.db")) as link:
        ROWS.to_sql("orders", link)
        link.execute("create view late as select * from orders where a > 9")
        link.execute("create view later as select * from late where a > 19")
    return f"sqlite:///{tmp_path}/shop.db"


def test_a_folder_that_is_read_through_delayed_calls_is_not_cleared(default, tmp_path):
    ROWS.to_parquet(tmp_path / "rows.parquet")
    with suppress(ValueError):
        rows = through_calls(dd.read_parquet(tmp_path))
        rows.to_parquet(tmp_path, overwrite=True, compute=False)
    assert (tmp_path / "rows.parquet").exists()


def test_a_table_that_is_read_through_delayed_calls_is_not_replaced(default, uri):
    rows = through_calls(dd.read_sql_table("orders", uri, "id", npartitions=2))
    with pytest.raises(ValueError, match="you are reading"):
        rows.to_sql("orders", uri, if_exists="replace", compute=False)


@pytest.mark.parametrize("view", ["late", "later"])
def test_a_table_that_is_read_through_a_view_is_not_replaced(default, uri, view):
    rows = dd.read_sql_table(view, uri, "id", npartitions=2)
    with pytest.raises(ValueError, match="you are reading"):
        rows.to_sql("orders", uri, if_exists="replace", compute=False)


def test_a_view_of_another_table_is_no_obstacle(default, uri):
    dd.read_sql_table("later", uri, "id", npartitions=2).to_sql("copy", uri, if_exists="replace")
    assert len(pd.read_sql_table("copy", uri)) == 20


def test_readers_skip_the_parts_that_a_killed_writer_left_in_a_bucket(default):
    with S3() as s3:
        s3.objects["lake/2026/log.csv"] = b"1\n2\n3\n"
        s3.objects[f"{home_of('lake/2026/log.csv')}/parts-{'0' * 24}/0"] = b"3\n"
        pattern, options = "s3://bucket/lake/**", {"storage_options": s3.options}
        rows = dd.read_csv(pattern, names=["a"], **options).compute()
        assert (len(rows), db.read_text(pattern, **options).count().compute()) == (3, 3)
