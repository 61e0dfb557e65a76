"""Where the guards before a write still judge wrongly."""

import dask.dataframe as dd
import pandas as pd
import pytest

from slackwater import Event, Variable, get_client
from tests.libraries.databases import execute, postgres


def test_a_search_path_in_engine_kwargs_shows_a_jobs_own_input(default):
    with postgres() as blank:
        uri = blank.format("owner")
        execute(uri, "create schema staging")
        execute(uri, "create table staging.orders as select generate_series(1, 40) as a")
        options = {"connect_args": {"options": "-csearch_path=staging"}}
        rows = dd.read_sql_table("orders", uri, "a", schema="staging", npartitions=2)
        with pytest.raises(ValueError, match="you are reading"):
            rows.to_sql("orders", uri, if_exists="replace", engine_kwargs=options, compute=False)


def test_a_child_that_a_client_holds_may_write_after_its_parent_is_dropped(default, tmp_path):
    def export():
        get_client()
        Event("held child may write").wait(60)
        dd.from_pandas(pd.DataFrame({"a": range(40)}), 2).to_parquet(tmp_path)

    def launch():
        Variable("held child").set(get_client().submit(export))
        Event("its parent may end").wait(60)

    parent = default.submit(launch)
    try:
        child = Variable("held child").get(60)
        del parent
        default.submit(abs, -1).result()  # so the scheduler has heard of that
        Event("held child may write").set()
        child.result(60)
    finally:
        Event("its parent may end").set()
    assert len(pd.read_parquet(tmp_path)) == 40
