"""A large value that many tasks take is shared by its slots, and no task sees another's change."""

import contextlib
import os
import signal
import socket
import sys
import time

import cloudpickle
import numpy as np
import pytest
from dask import delayed

from slackwater import wait
from slackwater.bench.audit import process_tree
from tests.cluster.rig import MIB, Rig, eventually

ENTRIES = 150_000


@pytest.fixture(scope="module")
def rig():
    """This module goes by value, as a script does: a process that imported it is not forked."""
    cloudpickle.register_pickle_by_value(sys.modules[__name__])
    with Rig(1, slots=4, cap=768 * MIB) as rig:
        yield rig
    cloudpickle.unregister_pickle_by_value(sys.modules[__name__])


class Table:
    """Notes each time that it is loaded."""

    def __init__(self, log, entries=ENTRIES):
        self.log = str(log)
        self.rows = {f"row-{i}": [i / 2, i << 40] for i in range(entries)}
        self.weights = np.arange(100_000.0)

    def __setstate__(self, state):
        vars(self).update(state)
        sys.generator = np.random.default_rng()
        with open(self.log, "a") as log:
            log.write("x")


@pytest.fixture
def log(tmp_path):
    return tmp_path / "loads"


def look(i, table):
    time.sleep(0.005)
    return table.rows[f"row-{i}"][0] + table.weights[i], os.getpid()


def check(rig, table, count=60):
    rows = rig.client.gather(rig.client.map(look, range(count), table=table, pure=False))
    assert [total for total, _ in rows] == [1.5 * i for i in range(count)]
    return {process for _, process in rows}


def test_every_slot_reads_one_loaded_copy(rig, log):
    table = rig.client.submit(Table, log)
    assert len(check(rig, table, 200)) == 4
    assert log.read_text() == "x"


def test_it_is_loaded_once_for_tasks_that_come_one_at_a_time(rig, log):
    table = rig.client.scatter(Table(log))
    for i in range(10):
        assert rig.client.submit(look, i, table).result()[0] == 1.5 * i
    check(rig, table)
    assert log.read_text() == "x"


def test_a_task_that_changes_it_changes_only_its_own_view(rig, log):
    def change(i, table):
        before = table.rows["row-8"][:], table.weights[8], len(table.rows)
        if i % 4 == 0:
            table.rows["row-8"][0] += 1
        elif i % 4 == 1:
            table.weights[8] = -1
        elif i % 4 == 2:
            table.rows.clear()
        return before

    table = rig.client.submit(Table, log)
    seen = rig.client.gather(rig.client.map(change, range(60), table=table))
    assert seen == [([4, 8 << 40], 8, ENTRIES)] * 60
    assert log.read_text() == "xx"  # once more, by a holder that can undo changes


def draw(_, table):
    table.rows.clear()  # so each task has a new fork
    return sys.generator.random(), np.random.random()


def test_forks_do_not_repeat_each_others_random_numbers(rig, log):
    draws = rig.client.gather(rig.client.map(draw, range(60), table=rig.client.submit(Table, log)))
    assert len(set(np.ravel(draws))) == 120


def test_a_later_step_of_one_task_does_not_see_the_change(rig, log):
    def spoil(i, table):
        table.rows["row-2"][0] = -1
        return i

    table = rig.client.submit(Table, log)
    check(rig, table)
    reads = (delayed(look)(delayed(spoil)(2, table), table) for _ in range(2))
    assert [rig.client.compute(each).result()[0] for each in reads] == [3, 3]


def test_a_change_made_later_through_a_global_is_undone_too(rig, log):
    def spoil(_):
        time.sleep(0.005)
        if table := getattr(sys, "table", None):
            table.rows["row-3"][0] = -1

    table = rig.client.submit(Table, log)
    wait(rig.client.map(lambda _, table: setattr(sys, "table", table), range(60), table=table))
    wait(rig.client.map(spoil, range(20)))
    check(rig, table)


def test_several_values_are_each_loaded_once_and_freed_when_released(rig, tmp_path):
    logs = [tmp_path / name for name in "abc"]
    tables = rig.client.map(Table, logs)
    for table in tables:
        check(rig, table)
    both = rig.client.map(
        lambda i, a, b: look(i, a)[0] + look(i, b)[0], range(30), a=tables[0], b=tables[2]
    )
    assert rig.client.gather(both) == [3 * i for i in range(30)]
    assert [log.read_text() for log in logs] == ["x"] * 3
    del table, tables, both
    eventually(lambda: rig.status()["workers"][0]["task_memory"] < 150 * MIB)


def test_a_process_with_a_connection_is_not_forked(rig, log):
    def connect(_):
        time.sleep(0.02)
        sys.pair = socket.socketpair()
        sys.owner = os.getpid()

    wait(rig.client.map(connect, range(16), pure=False))
    table = rig.client.submit(Table, log)
    shares = rig.client.map(
        lambda _, table: getattr(sys, "owner", os.getpid()) != os.getpid(), range(60), table=table
    )
    assert not any(rig.client.gather(shares))


def test_a_task_that_needs_the_holders_memory_gets_it(rig, log):
    table = rig.client.submit(Table, log, 5 * ENTRIES)
    check(rig, table)
    assert rig.client.submit(lambda: np.ones(560 * MIB, "B").sum()).result() == 560 * MIB
    check(rig, table)


class Weights(Table):
    """Copies its array as it loads, as a forest does."""

    def __setstate__(self, state):
        super().__setstate__(state)
        self.bulk = self.bulk.copy()


def test_a_value_that_fits_only_without_its_stored_bytes_is_shared_too(rig, log):
    value = Weights(log, 1000)
    value.bulk = np.ones(380 * MIB, "B")
    check(rig, rig.client.scatter(value))
    assert len(log.read_text()) <= 4  # the first tries are stopped as they load


def test_tasks_go_on_when_parents_are_killed(rig, log):
    table = rig.client.submit(Table, log)
    forks = check(rig, table)
    (worker,) = rig.pids.values()
    for pid in set(process_tree(worker)) - {worker, *forks}:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    check(rig, table)
