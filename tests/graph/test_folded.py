"""A folded layer gives the tasks that its partitions would have had one by one."""

import contextlib
import copy
import os
import pickle
import random
from collections import Counter

import dask
import dask.array as da
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.task_spec import Task, TaskRef

from slackwater import program
from slackwater.dask_compat.collections import plan
from slackwater.dask_compat.delayeds import optimise_delayed
from slackwater.dask_compat.exchanges import declaring
from slackwater.dask_compat.exchanges import files as apart
from slackwater.dask_compat.expansion import folded
from slackwater.dask_compat.expansion.folded import Each
from slackwater.graph import DASK_CONFIG, compile_graph, exchanges, grids
from slackwater.graph.batch import MissingKey
from slackwater.graph.encoding import Encoder
from slackwater.graph.topology import Topology
from slackwater.graph.updates import LISTED_AFTER

with contextlib.suppress(ImportError):  # Arrow's reader would import it while settings are changed
    import distributed  # noqa: F401

FILES = 7


@pytest.fixture(autouse=True)
def settings(monkeypatch):
    monkeypatch.setattr(folded, "LEAST_FOLDED", 2)
    with dask.config.set(DASK_CONFIG, delayed_optimize=optimise_delayed), declaring():
        yield


def part(number):
    rng, rows = np.random.default_rng(number), (0, 5, 9)[number % 3]
    columns = {"k": rng.integers(0, 6, rows), "x": rng.random(rows), "y": rng.integers(0, 9, rows)}
    frame = pd.DataFrame(columns | {"z": 1.0}, np.arange(rows) + 10 * number)
    return frame.assign(x=frame.x.where(frame.y > 1))


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    folder = tmp_path_factory.mktemp("files")
    for number in range(FILES):
        part(number + 1).to_parquet(folder / f"part.{number}.parquet")
        part(3 * number + 1).to_csv(f"{folder}-{number}.csv", index=False)
    return folder


def numbered(rows, partition_info):
    return rows.assign(y=rows.y + partition_info["number"])


SOURCES = [
    lambda files: dd.read_parquet(files),
    lambda files: dd.read_parquet(str(files), filesystem="arrow"),
    lambda files: dd.read_csv(f"{files}-*.csv", dtype={"x": float}),
    lambda files: dd.read_csv(f"{files}-*.csv", dtype={"x": float}, blocksize=None),
    lambda files: dd.from_map(pd.read_parquet, sorted(files.glob("*.parquet"))),
    lambda files: dd.from_map(part, range(1, FILES)),
    lambda files: dd.from_pandas(pd.concat(map(part, range(9))), npartitions=4),
    lambda files: dd.from_delayed([dask.delayed(part, pure=True)(n) for n in range(5)], part(0)),
]
SMALL = pd.DataFrame({"k": range(5), "w": range(5)})
STEPS = [
    lambda rows, other: rows[rows.y > 2],
    lambda rows, other: rows.assign(x=rows.x * rows.y + rows.x.max()),
    lambda rows, other: rows[["k", "x", "y"]],
    lambda rows, other: rows[rows.y.isin([1, 2, 3, 5, 8])],
    lambda rows, other: rows.map_partitions(lambda each, by: each.assign(y=each.y * by[0]), [3]),
    lambda rows, other: rows.merge(dd.from_pandas(SMALL, npartitions=1), on="k").drop(columns="w"),
    lambda rows, other: rows.merge(other[["k"]].drop_duplicates(), on="k", broadcast=False),
    lambda rows, other: rows.merge(other[["y"]], on="y", how="left", broadcast=False),
    lambda rows, other: rows.shuffle("k", npartitions=5, max_branch=3),
    lambda rows, other: rows.groupby("k").sum(split_out=3).reset_index(),
    lambda rows, other: rows.repartition(npartitions=3),
    lambda rows, other: rows.partitions[::2],
    lambda rows, other: dd.concat([rows, rows]),
    lambda rows, other: rows.assign(y=rows.y.cumsum()),
    lambda rows, other: rows.optimize(),
    lambda rows, other: rows.sample(frac=0.8, random_state=1),
    lambda rows, other: rows.map_partitions(numbered, meta=rows._meta),
]


def compiled(machine, *collections, persist=False):
    planned = plan(list(collections), optimize_graph=True, persist=persist)
    return compile_graph(planned.graph, planned.keys, machine.reserve, survey=lambda: (4, 2))


def outline(machine):
    """Each task's steps and options, whatever its place in the order."""
    tasks = [task for task in machine.tasks if task.steps]
    return Counter(
        (each.name, each.steps, len(each.sections), repr(each.options)) for each in tasks
    )


@pytest.mark.parametrize("seed", range(40))
def test_a_random_job_has_the_same_tasks_and_answer(seed, machine, files, monkeypatch):
    rng, unfolded = random.Random(seed), copy.deepcopy(machine)
    if seed % 3:
        monkeypatch.setattr(apart, "LEAST_APART", 0)
    if seed % 2:
        monkeypatch.setattr(exchanges, "grid_for", lambda _, outputs, __: grids.Grid(2, 2, 2))
    rows, other = (rng.choice(SOURCES)(files) for _ in range(2))
    for step in rng.choices(STEPS, k=rng.randint(1, 4)):
        rows = step(rows, other)
    (answer,) = machine.run(compiled(machine, rows).batches()).values()
    monkeypatch.setattr(folded, "LEAST_FOLDED", 1 << 30)
    (expected,) = unfolded.run(compiled(unfolded, rows).batches()).values()
    pd.testing.assert_frame_equal(answer, expected, check_exact=True)
    assert outline(machine) == outline(unfolded)


def joined(count, folder):
    left, right = (dd.from_map(part, range(n), meta=part(0)) for n in (count, count // 2))
    rows = left[left.y > 2].merge(right[["k"]], on="k", broadcast=False)
    return rows.assign(x=rows.x + 1).to_parquet(folder, compute=False)


@pytest.mark.parametrize("blocksize", [None, 60])
def test_blocks_of_text_are_cast_from_one_mould(blocksize, machine, tmp_path, monkeypatch):
    steps, usual = [], Encoder.step
    monkeypatch.setattr(Encoder, "step", lambda *given: steps.append(1) or usual(*given))
    for number in range(40):
        part(3 * number + 1).to_csv(tmp_path / f"{number:02}.csv", index=False)
    rows = dd.read_csv(tmp_path / "*.csv", blocksize=blocksize, dtype={"x": float})
    (answer,) = machine.run(compiled(machine, rows[rows.y > 2]).batches()).values()
    pd.testing.assert_frame_equal(answer, rows[rows.y > 2].compute(scheduler="sync"))
    assert len(steps) < 20


def test_a_wider_job_makes_no_more_steps_one_by_one(machine, tmp_path, monkeypatch):
    steps, usual = [], Encoder.step
    monkeypatch.setattr(Encoder, "step", lambda *given: steps.append(1) or usual(*given))
    counts = []
    for count in (100, 800):
        batches = list(compiled(machine, joined(count, tmp_path)).batches())
        assert sum(len(batch.tasks) for batch in batches) > 2 * count
        counts.append(len(steps))
        steps.clear()
    assert max(counts) < 60


def test_a_long_program_is_one_template_and_a_row(machine, files):
    rows = dd.read_parquet(files).map_partitions(len)
    machine.run(compiled(machine, rows, persist=True).batches())
    *_, before, last = machine.tasks
    (template, *row), (same, *_) = (pickle.loads(each.payload) for each in (last, before))
    assert template == same and {"piece": (f"{files}/part.6.parquet", None, None)} in row
    assert program.load(last.payload)[0].name.endswith(", 6)")


def test_a_frame_that_a_delayed_call_also_holds_runs_once(machine):
    rows = dd.from_map(lambda _: pd.Series([random.random()]), range(4), meta=pd.Series([0.0]))
    again = dd.from_delayed(rows.to_delayed(optimize_graph=False), meta=rows._meta)
    (answer,) = machine.run(compiled(machine, dd.concat([rows, again])).batches()).values()
    assert len(answer) == 8 and answer.nunique() == 4


@pytest.mark.parametrize("use", ["all", "one", "twice", "as an array", "elsewhere"])
def test_a_frames_delayed_values_stay_folded(use, machine, monkeypatch):
    counts, usual = [], Topology.__init__
    monkeypatch.setattr(Topology, "__init__", lambda *e: counts.append(len(e[1])) or usual(*e))
    rows = dd.from_map(part, range(60)).shuffle("k")
    whole, parts = pd.concat(map(part, range(60))), rows.y.to_delayed()
    sums = [dask.delayed(np.sum)(each) for each in parts]
    if use == "one":
        assert sums[0].compute(scheduler=machine.get) == sums[0].compute(scheduler="sync")
        return
    if use == "twice":
        sums += [dask.delayed(len)(each) * 0 for each in rows.to_delayed()]
    if use == "as an array":
        sums = da.stack([da.from_delayed(each, (), int) for each in sums])
    total = dask.delayed(sum)(sums)
    if use == "elsewhere":
        assert pickle.loads(pickle.dumps(total)).compute(scheduler="sync") == whole.y.sum()
    assert total.compute(scheduler=machine.get) == whole.y.sum()
    assert use not in ("all", "elsewhere") or max(counts) < 70  # the sums, and little else


@pytest.mark.parametrize("way", ["same", "linked folder", "linked files", "elsewhere"])
@pytest.mark.parametrize("projects", [False, True])
def test_writers_of_what_is_read_run_once(way, projects, machine, tmp_path):
    (source := tmp_path / "source").mkdir()
    (target := tmp_path / "target").mkdir()
    names = [f"part.{number}.parquet" for number in range(2 * LISTED_AFTER)]
    part(1).to_parquet(source / names[0])
    for name in names[1:]:
        os.link(source / names[0], source / name)
    if way == "linked files":
        for name in names:
            (target / name).symlink_to(source / name)
        source, target = target, source
    elif way == "linked folder":
        (target := tmp_path / "link").symlink_to(source)
    rows = dd.read_parquet(source)[["k"] if projects else ["k", "x", "y", "z"]]
    write = rows.to_parquet(source if way == "same" else target, compute=False)
    tasks = [task for batch in compiled(machine, write).batches() for task in batch.tasks]
    writers = [task.options for task in tasks if task.name.startswith("('toparquetdata")]
    assert len(writers) >= 32 and all(each.writes for each in writers)
    assert {each.once for each in writers} == {way != "elsewhere"}


def test_each_file_gets_its_own_name(machine, tmp_path):
    rows, names = dd.from_map(part, range(1, 7)), iter("abcdefghijklmnopqrstuvwxyz")
    write = rows.to_parquet(tmp_path, name_function=lambda at: f"{at}{next(names)}", compute=False)
    machine.run(compiled(machine, write).batches())
    written = sorted(tmp_path.iterdir())
    assert [each.name[0] for each in written] == list("012345")
    for at, each in enumerate(written):
        assert pd.read_parquet(each).equals(part(at + 1))


def layer(name, count, source=None):
    at = Each(range(count))
    return {(name, at): Task((name, at), abs, TaskRef((source, at)) if source else at)}


def test_a_row_that_lacks_its_input_is_named():
    with pytest.raises(MissingKey, match=r"no key \('a', 3\), which \('b', 3\) needs"):
        Topology({}, [("b", 3)], {}, layer("a", 3) | layer("b", 4, "a"))


def test_only_the_rows_that_are_needed_are_live():
    topology = Topology({}, [("b", 2)], {}, layer("a", 3) | layer("b", 4, "a"))
    assert [topology.key(each) for each in np.flatnonzero(topology.live)] == [("a", 2), ("b", 2)]


@pytest.mark.parametrize("how", ["inner", "left", "right", "leftsemi"])
@pytest.mark.parametrize("on", ["k", ["k", "y"]])
def test_a_merge_with_a_table_of_several_partitions_is_folded(how, on, machine, monkeypatch):
    counts, usual = [], Topology.__init__
    monkeypatch.setattr(Topology, "__init__", lambda *e: counts.append(len(e[1])) or usual(*e))
    rows, table = (dd.from_map(part, range(1, n), meta=part(0)) for n in (30, 4))
    left, right = (table, rows) if how == "right" else (rows, table)
    merged = left.merge(right, how, on, broadcast=True)
    (answer,) = machine.run(compiled(machine, merged).batches()).values()
    pd.testing.assert_frame_equal(answer, merged.compute(scheduler="sync"), check_exact=True)
    assert max(counts) < 29
