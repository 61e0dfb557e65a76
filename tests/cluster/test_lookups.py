"""A hot pandas table has its index hashed once a worker, and no task sees another's change."""

import os

import dask
import numpy as np
import pandas as pd
import pytest

from slackwater.protocol.slots import Placed
from slackwater.task.live import indexes
from tests.cluster.rig import MIB, Rig

ROWS = 600_000


@pytest.fixture(scope="module")
def rig():
    with Rig(1, slots=3, cap=768 * MIB) as rig:
        yield rig


def customers(rows=ROWS):
    ids = np.random.default_rng(0).permutation(rows)
    return pd.DataFrame({"limit": ids * 1.0}, index=ids * 7)


def look(i, table):
    was_hashed = table.index._engine.is_mapping_populated
    assert pd.Series([7 * i]).map(table["limit"])[0] == table.loc[[7 * i], "limit"].sum() == i
    return was_hashed


def count_builds(rig, rows):
    table = rig.client.submit(customers, rows)
    return rig.client.gather(rig.client.map(look, range(30), table=table)).count(False)


def test_no_task_builds_the_hash_table(rig):
    assert count_builds(rig, ROWS) == 0


def test_a_table_too_small_to_share_is_hashed_once_in_each_process(rig):
    assert count_builds(rig, 50_000) <= 3


def test_a_task_that_changes_the_table_changes_only_its_own_view(rig):
    def change(i, table):
        look(i, table)
        assert table.index.name is None and list(table) == ["limit"]
        if i % 4 == 0:
            table.loc[7 * (i + 1), "limit"] = -1
        elif i % 4 == 1:
            table.index.name, table["more"] = "id", 1
        elif i % 4 == 2:
            table.index.array._ndarray[:] += 7

    table = rig.client.submit(customers, pure=False)
    rig.client.gather(rig.client.map(change, range(16), table=table))


@pytest.mark.parametrize(
    ("make", "hot", "cap", "is_kept"),
    [
        (lambda table: {"tables": [table.limit]}, False, 99, True),
        (lambda table: table.sort_index(), False, 99, False),
        (lambda table: table.sort_index(), True, 99, True),
        (lambda table: table.reset_index(), True, 99, False),
        (lambda table: table, True, 3, False),
        (lambda table: pd.concat([table.reset_index()] * 2), True, 99, False),
        (lambda table: pd.concat([table] * 2).rename_axis("id"), True, 99, True),
    ],
)
def test_other_frames_stay_in_the_store(monkeypatch, make, hot, cap, is_kept):
    monkeypatch.setattr(indexes, "memory_limit", lambda: cap * MIB)
    placed = Placed(1, 1, MIB, 0, hot=hot)
    assert indexes.is_lookup_table(make(customers(20_000)), placed) == is_kept


def test_partitions_that_many_tasks_take_in_turn_need_no_new_processes():
    def part(_):
        return customers(40_000).sort_index()

    def select(table):
        was_hashed = table.index._engine.is_mapping_populated
        assert len(table.loc[7:70]) == 10
        return os.getpid(), was_hashed

    parts = [dask.delayed(part)(each) for each in range(20)]
    windows = [dask.delayed(list)([dask.delayed(select)(e) for e in parts]) for _ in range(60)]
    with Rig(1, slots=2, cap=768 * MIB) as rig:
        pids, were_hashed = np.concatenate(dask.compute(*windows, scheduler=rig.client)).T
    assert len(set(pids)) <= 4 and were_hashed.any()
