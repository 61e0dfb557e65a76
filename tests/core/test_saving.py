"""A result whose lineage costs more than it does is saved, and the lineage is let go."""

import pytest
from core.desk import Desk

from slackwater.config.limits import GIB, MIB
from slackwater.core.scheduler.base.events import Copied, DiskState, WorkerSpoke
from slackwater.core.scheduler.tasks import saving
from slackwater.protocol import clients, workers
from slackwater.protocol.base import Cause, basis_of


class Loop:
    """Each round takes the last result and an argument of 1 MiB, and lets both go."""

    def __init__(self, size=MIB):
        self.desk, self.size = Desk(), size
        self.desk.worker("a")
        self.ann = self.desk.client(1)
        self.latest = self.made()

    def made(self, *deps):
        key = self.ann.submit(deps)
        basis = basis_of(self.desk.cluster.result(dep).checksum for dep in deps)
        self.desk.handle(WorkerSpoke("a", [workers.Done(key, 1, self.size, key, basis, 0.1)]))
        return key

    def run(self, rounds, *also):
        for _ in range(rounds):
            inputs = [self.latest, self.ann.submit(literal=clients.Literal(MIB, 7))]
            self.latest = self.made(*inputs, *also)
            self.ann.change(clients.Release, inputs)
        self.desk.wait(0.2)

    def answer(self, whole=True):
        while self.desk.to_save:
            self.desk.handle(Copied(self.desk.to_save.pop()[0], whole))
        self.desk.wait(0.2)


def test_the_lineage_goes_only_once_the_result_is_in_the_state_folder():
    loop = Loop()
    loop.run(12)
    assert loop.desk.to_save == [(loop.latest, loop.latest)]
    assert len(loop.desk.cluster.tasks) == 25
    assert not loop.desk.dead_literals
    loop.answer()
    assert list(loop.desk.cluster.tasks) == [loop.latest]
    assert len(loop.desk.dead_literals) == 12
    assert loop.desk.cluster.users["ann"].stored < 1.01 * MIB


def test_a_saved_result_and_what_follows_it_outlive_the_scheduler_and_every_worker():
    loop = Loop()
    loop.run(12)
    loop.answer()
    saved = loop.latest
    loop.run(1)
    desk = loop.desk.restarted()
    desk.worker("b")
    desk.wait(1.5)
    assert [run.key for run in desk.heard("b", workers.Run)] == [loop.latest]
    assert desk.machine.source(saved, saved).literal
    assert desk.cluster.users["ann"].stored == loop.desk.cluster.users["ann"].stored


def test_a_copy_that_fails_cuts_nothing_and_is_tried_again():
    loop = Loop()
    loop.run(12)
    loop.answer(whole=False)
    assert len(loop.desk.cluster.tasks) == 25
    loop.desk.wait(6)
    loop.answer()
    assert len(loop.desk.cluster.tasks) == 1


def test_a_result_that_costs_more_than_its_lineage_is_not_saved():
    loop = Loop(size=7 * MIB)
    loop.run(12)
    assert not loop.desk.to_save


def test_results_that_share_a_lineage_are_saved_together_and_held_inputs_stay():
    loop = Loop()
    table = loop.made()
    loop.run(6, table)
    early = loop.made(loop.latest)
    loop.run(6, table)
    loop.answer()
    assert set(loop.desk.cluster.tasks) == {table, early, loop.latest}
    assert loop.desk.cluster.result(table).delivered


def test_a_task_whose_input_was_released_fails_and_stays_failed():
    desk = Desk()
    ann = desk.client(1)
    follower = ann.submit([ann.submit([404])])
    ann.change(clients.Retry, [follower])
    desk.wait(0.2)
    for each in (desk, desk.restarted()):
        each.wait(1.5)
        assert each.cluster.result(follower).error.cause is Cause.LOST


def tasks_after_a_long_loop(monkeypatch, size, is_held=True, rounds=60, free=1 << 62):
    """Of two chunks, whose lineages have nothing in common."""
    monkeypatch.setattr(saving, "LONG_LINEAGE", 110)
    loop = Loop(size)
    loop.desk.handle(DiskState(free, "", ""))
    chunks = [loop.latest, loop.made()]
    for _ in range(rounds):
        earlier, chunks = chunks, list(map(loop.made, chunks))
        for key in earlier:
            loop.desk.cluster.result(key).watched = is_held
        loop.ann.change(clients.Release, earlier)
    loop.desk.wait(0.2)
    loop.answer()
    return len(loop.desk.cluster.tasks)


def test_a_long_loop_is_cut_though_its_tasks_take_fewer_bytes_than_its_result(monkeypatch):
    assert tasks_after_a_long_loop(monkeypatch, 100 * MIB) == 2


def test_a_long_graph_is_no_loop(monkeypatch):
    assert tasks_after_a_long_loop(monkeypatch, 100 * MIB, is_held=False) == 122


@pytest.mark.parametrize(("rounds", "left"), [(200, 402), (240, 2)])
def test_a_loop_of_large_results_is_cut_once_it_is_as_much_longer(monkeypatch, rounds, left):
    assert tasks_after_a_long_loop(monkeypatch, 2 * GIB, rounds=rounds) == left


def test_a_loop_takes_no_more_than_a_quarter_of_the_state_folders_room(monkeypatch):
    assert tasks_after_a_long_loop(monkeypatch, 2 * GIB, rounds=240, free=15 * GIB) == 482


@pytest.mark.xfail(strict=True, reason="journal/bugs/large-loop-keeps-every-task.md")
def test_a_long_loop_of_results_that_the_state_folder_cannot_hold_is_cut(monkeypatch):
    assert tasks_after_a_long_loop(monkeypatch, 2 * GIB, rounds=240, free=GIB) < 110


@pytest.mark.xfail(strict=True, reason="journal/bugs/large-loop-keeps-every-task.md")
def test_a_long_loop_of_large_results_is_cut(monkeypatch):
    assert tasks_after_a_long_loop(monkeypatch, 2 * GIB) < 110
