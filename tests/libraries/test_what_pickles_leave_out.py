"""One machine passes a result on as it is, with what its pickle lacks."""

import dask
import dask.dataframe as dd
import pandas as pd
import pytest


def maker():
    class Rows:
        field = None

        def __getstate__(self):
            return {}

    def made():
        rows = Rows()
        rows.field = 1
        return rows

    return made


wrong_meta = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/cut-chain-believes-a-wrong-meta.md"
)


@pytest.mark.parametrize("place", ["column", "index", pytest.param("hidden", marks=wrong_meta)])
def test_a_frame_with_two_tables_keeps_a_field_that_is_not_pickled(default, place):
    made = maker()

    def part(_):
        rows = pd.DataFrame({"cell": [made()], "n": 0})
        return rows.set_index("cell") if place == "index" else rows

    def fields(rows):
        return rows.reset_index().cell.map(lambda each: each.field)

    with dask.config.set({"dataframe.convert-string": False}):
        rows = dd.from_map(part, range(20))
        meta = {"cell": int, "n": int} if place == "hidden" else rows._meta
        for size in 8, 9:
            table = dask.delayed(list)(range(size))
            rows = rows.map_partitions(lambda rows, _: rows, table, meta=meta)
        assert rows.map_partitions(fields, meta=("cell", int)).compute().tolist() == [1] * 20


def test_a_chain_with_two_tables_keeps_a_field_that_is_not_pickled(default):
    made = maker()
    chains = [dask.delayed(made)() for _ in range(20)]
    for size in 8, 9:
        table = dask.delayed(list)(range(size))
        chains = [dask.delayed(lambda rows, _: rows)(each, table) for each in chains]
    assert dask.compute(*(each.field for each in chains)) == (1,) * 20


@pytest.mark.xfail(strict=True, reason="journal/bugs/persisted-categories-are-smaller.md")
def test_persisted_categories_have_one_machines_size(default, tmp_path):
    pd.DataFrame({"c": pd.Categorical([*"cab"], [*"cab"])}).to_parquet(tmp_path / "0.parquet")

    def sizes():
        rows = dd.read_parquet(tmp_path).persist()
        return rows.memory_usage_per_partition(deep=True).compute().tolist()

    with dask.config.set(scheduler="sync"):
        wanted = sizes()
    assert sizes() == wanted
