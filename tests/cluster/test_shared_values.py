"""A change to a shared value reaches no other task, wherever the value keeps its state."""

import mmap
import os
import sqlite3

import numpy as np
import pytest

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
    counts = client.map(lambda _, counter: counter.add_one(), range(7), counter=value)
    assert client.gather(counts) == [1] * 7
