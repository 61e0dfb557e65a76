"""A change to a shared value reaches no other task, wherever the value keeps its state."""

import collections
import mmap
import os
import sqlite3
import sys
import time

import numpy as np
import pandas as pd
import pytest

from slackwater import get_worker
from tests.cluster.rig import MIB, Rig


@pytest.fixture
def client():
    """Each test has its own, as no partition is kept while idle processes fill most of a cap."""
    with Rig(1, slots=3, cap=768 * MIB) as rig:
        yield rig.client


class Counter:
    """Opens its count as it is loaded, somewhere that no watch can see."""

    def __init__(self, kind, entries):
        self.kind, self.words = kind, {f"word-{i}": [i] for i in range(entries)}

    def __setstate__(self, state):
        vars(self).update(state)
        if self.kind == "database":
            self.count = sqlite3.connect(":memory:")
            self.count.execute("create table seen(a)")
        elif self.kind == "descriptor":
            self.count = os.open(__file__, os.O_RDONLY)
        else:
            self.count = np.ndarray(1, int, mmap.mmap(-1, 8))

    def add_one(self):
        if self.kind == "database":
            return self.count.execute("insert into seen values (1)").lastrowid
        if self.kind == "descriptor":
            return os.lseek(self.count, 1, os.SEEK_CUR)
        self.count += 1
        return self.count[0]


@pytest.mark.parametrize("entries", [5_000, 200_000])  # kept by each process, or by a holder
@pytest.mark.parametrize("kind", ["database", "descriptor", "map"])
def test_state_that_no_watch_sees_reaches_no_other_task(client, kind, entries):
    value = client.submit(Counter, kind, entries)
    counts = client.map(lambda _, counter: counter.add_one(), range(5), counter=value)
    assert client.gather(counts) == [1] * 5


class Rows:
    """Tells one load of it from another."""

    def __init__(self, count):
        self.rows = collections.defaultdict(list, {f"row-{i}": [i] for i in range(count)})

    def __setstate__(self, state):
        vars(self).update(state, load=os.urandom(8))

    def miss(self, key):
        self.rows[key].append(1), self.rows["row-0"].append(1)
        return len(self.rows) + len(self.rows["row-0"]), self.load, os.getpid()


def one_by_one(client, function, value, count):
    return [client.submit(function, value, i, pure=False).result() for i in range(count)]


@pytest.mark.parametrize("count", [5_000, 200_000])
def test_a_value_that_every_task_changes_soon_needs_no_load_and_no_fork(client, count):
    value = client.submit(Rows, count)
    seen = one_by_one(client, Rows.miss, value, 20)
    assert {size for size, _, _ in seen} == {count + 3}
    assert len(set(seen[-8:])) <= 3


def test_a_task_that_caches_a_changed_value_finds_it_as_it_left_it(client):
    def prepare_once(value, i):
        value.miss(i)
        if i > 9 and not hasattr(sys, "prepared"):
            value.is_prepared, sys.prepared = True, value
        return i <= 9 or sys.prepared.is_prepared

    assert all(one_by_one(client, prepare_once, client.submit(Rows, 5_001), 14))


def test_forks_that_serve_one_task_each_come_to_inherit_its_imports(client):
    def use(value, i):
        had_it = "requests" in sys.modules
        return __import__("requests") and had_it, os.getpid()

    def make():
        return {f"row-{i}": [i] for i in range(200_000)}, iter([1])  # which can't be watched

    had_it, pids = zip(*one_by_one(client, use, client.submit(make), 16)[-4:], strict=True)
    assert all(had_it) and len(set(pids)) == 4


def test_persisted_objects_stay_loaded_and_unchanged(client):
    parts = client.map(Rows, range(40_000, 40_006))
    rounds = [[one_by_one(client, Rows.miss, part, 1)[0] for part in parts] for _ in range(9)]
    for count, seen in enumerate(zip(*rounds, strict=True), 40_000):
        assert {size for size, _, _ in seen} == {count + 3}
        assert len(set(seen)) <= 6


def test_a_persisted_text_index_is_not_built_for_each_look_up(client):
    def make(i):
        return pd.Series(i, [f"user-{n:09}" for n in range(30_000)])

    def look_up(part, i):
        return "_engine" in part.index._cache, part.loc[f"user-{i:09}"]

    parts = client.map(make, range(4))
    for number, part in enumerate(parts):
        was_built, found = zip(*one_by_one(client, look_up, part, 9), strict=True)
        assert set(found) == {number} and any(was_built)


def test_a_cached_model_that_does_not_fit_each_slot_stays_in_the_process_that_loaded_it():
    def score(i):
        if not hasattr(worker := get_worker(), "model"):
            worker.model, worker.loaded_by = b"m" * (270 * MIB), os.getpid()
        time.sleep(0.03)
        return i, worker.loaded_by == os.getpid()

    with Rig(1, slots=4, cap=800 * MIB) as rig:  # which checks the cap
        assert rig.client.submit(score, -1).result() == (-1, True)
        scores = rig.client.gather(rig.client.map(score, range(40)))
    assert scores == [(i, True) for i in range(40)]


@pytest.mark.parametrize("kind", ["table", "database"])
def test_no_task_inherits_what_another_process_had_batched(client, kind):
    def add_row(_, value=None):
        (batch := vars(get_worker()).setdefault("batch", [])).append(os.getpid())
        time.sleep(0.06)
        return set(batch) == {os.getpid()}

    assert all(client.gather(client.map(add_row, range(9), pure=False)))
    if kind == "table":
        value = client.submit(lambda: {i: f"name {i}" for i in range(400_000)})
    else:
        value = client.submit(sqlite3.connect, ":memory:")
    assert all(client.gather(client.map(add_row, range(12), value=value)))


NAMER = """
import uuid
NAME = uuid.uuid4()
class Table(dict): pass
def make(kind): return kind((i, f"name {i}") for i in range(400_000))
def name(_, table):
    __import__("time").sleep(0.06)
    return NAME, __import__("os").getpid()
"""


@pytest.mark.parametrize("has_its_class", [False, True])
def test_processes_that_share_a_value_each_import_the_users_module(
    tmp_path, monkeypatch, has_its_class
):
    (tmp_path / f"namer_{has_its_class}.py").write_text(NAMER)
    monkeypatch.syspath_prepend(tmp_path)
    namer = __import__(f"namer_{has_its_class}")
    with Rig(1, slots=3, cap=768 * MIB) as rig:
        [table] = rig.client.scatter([namer.make(namer.Table if has_its_class else dict)])
        seen = set(rig.client.gather(rig.client.map(namer.name, range(18), table=table)))
    assert len(seen) == len(dict(seen))
