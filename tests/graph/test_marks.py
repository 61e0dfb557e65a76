"""`once`, `repeatable` and `writes` reach the tasks that they are for, and no others."""

import pickle
import warnings

import dask
import dask.array as da
import dask.bag as db
import dask.dataframe as dd
import numpy as np
import pandas as pd
import pytest
from dask.base import get_annotations

from slackwater.dask_compat.writing.drafts import save_array
from slackwater.graph import GraphError
from slackwater.protocol.clients import Options

CALLS = []


def effect(value=1, *_, **__):
    CALLS.append(None)
    return value


def other(value, *_):
    return value


@pytest.fixture
def run(machine, monkeypatch):
    """Computes, and returns the marks of the tasks that called `effect`, and of the rest."""
    run_task, seen = machine._run_task, {True: [], False: []}

    def watched(task, uploads):
        CALLS.clear()
        result = run_task(task, uploads)
        seen[bool(CALLS)].append(mark_of(task))
        return result

    def get(graph, keys, **options):
        return machine.get(graph, keys, annotations=get_annotations(), **options)

    def run(*collections, **options):
        dask.compute(*collections, **options)
        return set(seen[True]), set(seen[False])

    get.runs_exchanges = True
    monkeypatch.setattr(machine, "_run_task", watched)
    with dask.config.set({"scheduler": get, "dataframe.shuffle.method": "tasks"}):
        yield run


def mark_of(task):
    marks = (name for name in ("once", "repeatable", "writes") if getattr(task.options, name, 0))
    return next(marks, None)


def frame():
    return dd.from_pandas(pd.DataFrame({"a": range(8), "b": [0, 1] * 4}), 2).map_partitions(other)


def array():
    return da.arange(8, chunks=4) + 1


def bag():
    return db.from_sequence(range(8), npartitions=2).map(other)


META = pd.DataFrame({"a": [0], "b": [0]})
INTS = "a", int
STEPS = {
    "delayed": (lambda: dask.delayed(other)(1), lambda x: dask.delayed(effect)(x, key=2)),
    "blocks": (array, lambda x: x.map_blocks(effect, dtype=int)),
    "block_info": (array, lambda x: x.map_blocks(lambda b, block_info: effect(b), dtype=int)),
    "overlap": (array, lambda x: x.map_overlap(effect, depth=1, boundary=0, dtype=int)),
    "reduction": (
        array,
        lambda x: da.reduction(x, np.sum, lambda *a, **k: effect(np.sum(*a, **k)), dtype=int),
    ),
    "bag": (bag, lambda x: x.map(effect)),
    "lazy bag": (bag, lambda x: x.map_partitions(lambda part: map(effect, part))),
    "partitions": (frame, lambda x: x.map_partitions(effect)),
    "aligned": (frame, lambda x: x.map_partitions(effect, x.a, enforce_metadata=False)),
    "frame overlap": (frame, lambda x: x.map_overlap(effect, 1, 0)),
    "from_map": (lambda: None, lambda _: dd.from_map(effect, [META, META], meta=META)),
    "rows": (frame, lambda x: x.apply(effect, axis=1, meta=META)),
    "cells": (frame, lambda x: x.map(effect, meta=META)),
    "apply": (frame, lambda x: x.a.apply(effect, meta=INTS)),
    "map": (frame, lambda x: x.a.map(effect, meta=INTS)),
    "combine": (frame, lambda x: x.a.combine(x.b, effect)),
    "groups": (frame, lambda x: x.groupby("b").a.apply(lambda g: effect(1), meta=INTS)),
    "transform": (frame, lambda x: x.groupby("b").a.transform(effect, meta=INTS)),
    "aggregation": (
        frame,
        lambda x: x.groupby("b").a.agg(
            dd.Aggregation("s", lambda g: effect(g.sum()), lambda g: g.sum())
        ),
    ),
    "rolling": (frame, lambda x: x.a.rolling(2).apply(lambda w: effect(1))),
    "frame reduction": (
        frame,
        lambda x: x.a.reduction(lambda p: effect(p.sum()), lambda p: p.sum()),
    ),
}


@pytest.mark.parametrize("mark", ["once", "repeatable"])
@pytest.mark.parametrize("name", STEPS)
def test_a_mark_reaches_its_own_step(run, name, mark):
    source, step = STEPS[name]
    before = source()
    with dask.annotate(**{mark: True}), warnings.catch_warnings():
        warnings.filterwarnings("error", "Dask annotations")
        marked = step(before)
    with_effect, others = run(marked)
    assert with_effect == {mark}
    assert None in others or name == "from_map"


CONVERSIONS = {
    "delayed to frame": lambda: dd.from_delayed([once(dask.delayed(effect), META)], META).a.sum(),
    "delayed to array": lambda: da.from_delayed(
        once(dask.delayed(effect), np.ones(2)), (2,), float
    ),
    "delayed argument": lambda: frame().map_partitions(
        other, once(dask.delayed(effect)), meta=META
    ),
    "array to frame": lambda: dd.from_dask_array(once(array().map_blocks, effect) + 1).sum(),
    "array to delayed": lambda: list((once(array().map_blocks, effect) + 1).to_delayed()),
    "array in a call": lambda: dask.delayed(other)(once(array().map_blocks, effect) + 1),
    "optimised": lambda: dask.optimize(once(array().map_blocks, effect) + 1),
    "bag to frame": lambda: once(bag().map, effect).map(lambda a: (a,)).to_dataframe({"a": int}),
    "bag to delayed": lambda: once(bag().map, effect).map(other).to_delayed(),
    "frame to array": lambda: once(frame().map_partitions, effect).a.to_dask_array(),
    "frame to delayed": lambda: (once(frame().map_partitions, effect) + 1).to_delayed(),
    "shuffled": lambda: once(frame().map_partitions, effect).shuffle("b")[["a"]],
    "pickled": lambda: pickle.loads(pickle.dumps(once(frame().map_partitions, effect))),
}


def once(function, *args):
    with dask.annotate(once=True):
        return function(*args)


@pytest.mark.parametrize("name", CONVERSIONS)
def test_a_mark_outlasts_what_drops_annotations(run, name):
    assert run(CONVERSIONS[name]())[0] == {"once"}


def test_what_was_built_earlier_is_not_marked(run, machine):
    earlier = frame()
    with dask.annotate(once=True):
        calls = [dask.delayed(effect)(part) for part in earlier.to_delayed()]
    assert run(calls) == ({"once"}, {None})


def test_steps_that_dask_has_fused_are_repeatable_only_together(run):
    with dask.annotate(repeatable=True):
        first = bag().map(other)
    assert run(first.map(effect).to_delayed())[0] == {None}


def test_a_mark_around_compute_yields_to_a_tasks_own(run):
    last = dask.delayed(other)(once(dask.delayed(effect)))
    with dask.annotate(repeatable=True):
        assert run(last) == ({"once"}, {"repeatable"})


def test_a_chain_ends_at_each_task_that_runs_once(run, machine):
    first = dask.delayed(other)(dask.delayed(other)(1))
    marked = once(dask.delayed(effect), once(dask.delayed(effect), first))
    run(dask.delayed(other)(marked))
    assert list(map(len, machine.chains())) == [2, 1, 1, 1]


def test_a_chain_ends_at_a_writer_and_takes_in_the_steps_before(run, machine, tmp_path):
    made = dask.delayed(np.ones)(3)
    run(dask.delayed(effect)(dask.delayed(save_array)(f"{tmp_path}/ones.npy", made)))
    assert [(task.steps, mark_of(task)) for task in machine.tasks] == [(2, "writes"), (1, None)]


def clear(folder=None):
    if not folder:
        return
    with open(folder):
        pass


def either(value=1):
    return value or None


def items():
    yield 1


@pytest.mark.parametrize(("first", "lengths"), [(clear, [1, 2]), (either, [3]), (items, [3])])
def test_a_chain_ends_at_a_call_that_returns_nothing(run, machine, first, lengths):
    run(dask.delayed(other)(dask.delayed(bool)(dask.delayed(first)())))
    assert list(map(len, machine.chains())) == lengths


def test_parquet_takes_marks(run, machine, tmp_path):
    rows = frame()
    run(once(lambda: rows.to_parquet(tmp_path, compute=False)))
    assert [mark_of(task) for task in machine.tasks].count("once") == 2
    assert sorted(each.name for each in tmp_path.iterdir()) == ["part.0.parquet", "part.1.parquet"]
    machine.tasks.clear()
    assert once(dd.read_parquet, tmp_path).a.sum().compute() == 28
    assert [mark_of(task) for task in machine.tasks].count("once") == 2


def test_contradictions_are_refused(run, tmp_path):
    with pytest.raises(ValueError, match="both 'once' and"), dask.annotate(repeatable=True):
        once(dask.delayed(effect))
    with pytest.raises(TypeError, match="True or False"), dask.annotate(once="yes"):
        dask.delayed(effect)()
    with dask.annotate(retries=1):
        retried = once(dask.delayed(effect))
    with pytest.raises(GraphError, match="is marked 'once', and can't have 'retries'"):
        run(retried)
    with pytest.raises(GraphError, match="can't have 'retries'"):
        run(once(dask.delayed(effect)), options=Options(retries=1))
    with pytest.raises(GraphError, match="can't be 'repeatable'"), dask.annotate(repeatable=True):
        frame().to_csv(tmp_path / "rows.csv", single_file=True, mode="a")


WRITERS = {
    "parquet": lambda path: frame().to_parquet(path),
    "csv": lambda path: frame().to_csv(path),
    "json": lambda path: frame().to_json(path),
    "orc": lambda path: frame().to_orc(path),
    "text": lambda path: bag().map(str).to_textfiles(path),
    "npy": lambda path: da.to_npy_stack(path, array()),
}


@pytest.mark.parametrize("name", WRITERS)
def test_each_task_of_dasks_writers_writes(run, machine, tmp_path, name):
    WRITERS[name](str(tmp_path))
    assert [mark for task in machine.tasks if (mark := mark_of(task))] == ["writes"] * 2


def test_one_task_opens_the_notes_of_an_append(run, machine, tmp_path):
    frame().to_csv(tmp_path / "rows.csv", single_file=True, mode="a")
    opening = [task.name for task in machine.tasks if task.options and task.options.opens]
    assert [name.split("-")[0] for name in opening] == ["begin"]


def test_an_appender_that_was_built_for_another_scheduler_runs_once(run, machine, tmp_path):
    with dask.config.set(scheduler="sync"):
        writes = frame().to_csv(tmp_path / "rows.csv", single_file=True, compute=False)
    run(writes)
    assert [mark for task in machine.tasks if (mark := mark_of(task))] == ["writes", "once"]
