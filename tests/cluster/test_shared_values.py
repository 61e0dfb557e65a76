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


@pytest.fixture(scope="module")
def client():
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

    def __init__(self, count, is_watchable=True):
        self.rows = collections.defaultdict(list, {f"row-{i}": [i] for i in range(count)})
        self.other = None if is_watchable else iter([1])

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
        had_it = "tblib" in sys.modules
        return __import__("tblib") and had_it, os.getpid()

    had_it, pids = zip(
        *one_by_one(client, use, client.submit(Rows, 200_001, False), 16)[-4:], strict=True
    )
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


@pytest.mark.parametrize("can_fork", [True, False])
def test_a_model_cached_on_the_worker_is_not_loaded_again_and_again(can_fork):
    def score(i):
        if not hasattr(worker := get_worker(), "model"):
            worker.model, worker.load = b"m" * (270 * MIB), os.urandom(8)
            worker.file = can_fork or os.open(sys.executable, os.O_RDONLY)
        time.sleep(0.03)
        return worker.load, os.getpid()

    with Rig(1, slots=4, cap=800 * MIB) as rig:
        seen = set(rig.client.gather(rig.client.map(score, range(120))))
    loads = {load for load, _ in seen}
    assert len(loads) <= 6
    assert (len(seen) > len(loads)) == can_fork
