"""What a new process reads from a journal is what the scheduler that wrote it had."""

import multiprocessing
from concurrent.futures import ProcessPoolExecutor
from copy import deepcopy
from random import Random

import pytest

from simulator import chaos
from simulator.replays import records_in, records_of
from simulator.scheduler import Scheduler


@pytest.mark.parametrize("first", [0, chaos.FIRST_STORED_SEED])
def test_a_new_process_has_the_live_records(monkeypatch, first):
    moments, random = [], Random(first)

    def write(self, write, plain=Scheduler._write):
        plain(self, write)
        if self.machine.cluster.tasks and random.random() < 0.04:
            journal = deepcopy(self.journal)
            for each in self._writes:
                journal.commit(each.rows)
            moments.append((records_of(self.machine.cluster), journal.load()))

    monkeypatch.setattr(Scheduler, "_write", write)
    for seed in range(first, first + 20):
        chaos.run(chaos.build(seed))
    lives, journals = zip(*random.sample(moments, 30), strict=True)
    with ProcessPoolExecutor(2, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as new:
        for live, read in zip(lives, new.map(records_in, journals), strict=True):
            assert {key: read.get(key) for key in live} == live  # it has forgotten tasks too
