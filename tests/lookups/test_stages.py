"""Steps whose tables may not fit together are in different tasks, and give Dask's partitions."""

import dask
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest

from slackwater.dask_compat import stage_ends
from slackwater.dask_compat.batches import sizes, stored
from slackwater.graph import compile_graph
from slackwater.serialization import Streamed, deserialize

from ..exchange.test_differential import check, describe_with_blocks, parts
from ..graph.conftest import Machine

PARTS = 16


def sales(count=100):
    """`count` is of the first partition's rows."""

    def part(at):
        random = np.random.default_rng(at)
        return pd.DataFrame(
            {key: random.integers(0, 60, {0: count, 2: 0}.get(at, 100)) for key in "abc"}
        )

    return dd.from_map(part, range(PARTS), meta=part(0).iloc[:0])


def rows(key):
    keys = np.arange(70) % 50
    return pd.DataFrame({key: keys, f"price_{key}": keys * 0.1})


def unknown(key):
    return dd.from_map(rows, [key])


def star(table=unknown, between=lambda frame: frame, keys="abc", count=100):
    frame = sales(count)
    for key in keys:
        frame = between(frame.merge(table(key), "left", on=key))
    return frame


def priced(frame, table):
    return frame.assign(c=frame.c + len(table))


def mapped():
    frame = sales()
    for key in "abc":
        frame = frame.map_partitions(priced, dask.delayed(rows)(key), meta=frame._meta)
    return frame


def diamond():
    first = sales().merge(unknown("a"), "left", on="a")
    second = first.assign(d=1).merge(unknown("b"), "left", on="b")
    return second.map_partitions(
        lambda e, other: e.assign(n=len(other)), first, align_dataframes=False
    )


JOBS = {  # with the most tables that one task takes
    "star": (1, star),
    "steps between": (1, lambda: star(between=lambda f: (f := f.assign(c=f.c + 1))[f.a > 3])),
    "table first": (1, lambda: unknown("b").merge(star(keys="a"), on="b")),
    "one table twice": (1, lambda: star(keys="aa")),
    "group-by": (1, lambda: star().groupby("a").price_c.sum()),
    "shuffle": (1, lambda: star().shuffle("b", shuffle_method="tasks")),
    "map_partitions": (1, mapped),
    "typed columns": (1, lambda: star(between=lambda f: f.astype({"price_a": "Float64"}))),
    "categories": (1, lambda: star(between=lambda f: f.astype({"price_a": "category"}))),
    "objects": (3, lambda: star(between=lambda f: f.astype({"price_a": object}))),
    "small tables": (3, lambda: star(rows)),
    "one small table": (2, lambda: star(lambda key: rows(key) if key == "b" else unknown(key))),
}


def most_tables(frame, fuse):
    """A merge's table and its index count as one."""
    machine, expr = Machine(), frame.optimize(fuse).expr
    machine.run(compile_graph(expr, expr.__dask_keys__(), machine.reserve).batches())
    uses = np.unique([dep for task in machine.tasks for dep in task.deps], return_counts=True)
    shared = set(uses[0][uses[1] >= PARTS].tolist())
    tables = {e.key for e in machine.tasks if e.key in shared and shared.isdisjoint(e.deps)}
    return max(len(tables.intersection(task.deps)) for task in machine.tasks)


@pytest.mark.parametrize("fuse", [False, True])
@pytest.mark.parametrize("job", JOBS)
def test_a_task_takes_only_tables_that_fit_together(job, fuse):
    most, build = JOBS[job]
    assert most_tables(build(), fuse) == most


@pytest.mark.parametrize("fuse", [False, True])
@pytest.mark.parametrize("build", [diamond, *(each for _, each in JOBS.values())])
def test_the_partitions_are_dasks(build, fuse):
    check(lambda: build().optimize(fuse), describe_with_blocks, all_hops=[1])


@pytest.mark.parametrize("kind", ["csv", "parquet"])
@pytest.mark.parametrize(("cap", "most"), [(2**28, 3), (1000, 1)])
def test_a_files_size_counts(kind, cap, most, tmp_path, monkeypatch):
    def table(key):
        getattr(rows(key), f"to_{kind}")(path := tmp_path / f"{key}.{kind}", index=False)
        return getattr(dd, f"read_{kind}")(path)

    monkeypatch.setattr(stage_ends, "LEAST_CAP", cap)
    assert most_tables(star(table), True) == most


def test_steps_that_were_fused_before_others_were_added_are_parted_too():
    def build():
        frame = star(keys="ab").optimize()
        return frame.assign(d=frame.c + 1).merge(unknown("c"), "left", on="c")

    assert most_tables(build(), True) == 1
    check(lambda: build().optimize(), describe_with_blocks, all_hops=[1])


@pytest.mark.parametrize("fuse", [False, True])
def test_a_partition_that_is_too_large_is_stored_as_batches(fuse, monkeypatch):
    def as_part(rows):
        kept.append(part := stored.to_store(rows))
        return deserialize(memoryview(bytearray(b"".join(map(bytes, part.parts)))))

    def build():
        return star(keys="ab", count=2000).optimize(fuse)

    kept, expected = [], parts(build, 0)
    monkeypatch.setattr(sizes, "memory_limit", lambda: 150_000)
    monkeypatch.setattr(stored, "as_part", as_part)
    got = parts(build, 1)
    assert list(map(describe_with_blocks, got)) == list(map(describe_with_blocks, expected))
    assert Streamed in map(type, kept)
