"""A machine slows down once it holds its parts, and its link is too slow to pass them on."""

import pytest
from scenarios.stage import Stage

from simulator.work import Habits
from slackwater.config.limits import GIB, MIB
from slackwater.protocol.clients import Options

PARTS, SLOWDOWN = 80, 3
UNHELPED = PARTS / 4 * SLOWDOWN  # seconds, for the slow machine's share of the scores


class Night:
    """Four machines read and keep parts with a table, which is then released, and score them."""

    def __init__(self, table=None, read=None, slowdown=SLOWDOWN, seed=0):
        self.stage = stage = Stage(0, seed=seed, link_rate=4e6)
        self._kinds, self.began = (table or {}, read or {}), None
        for index in range(4):
            stage.add_worker(f"w{index}", f"m{index}", 2 * GIB, slots=1)
        stage.run_for(1)
        self.client = stage.add_client(self._program)
        assert stage.run_until(lambda: self.began, 100)
        if slowdown:
            stage.cause.slow_tasks("w0", slowdown)

    def _program(self, client):
        table, read = self._kinds
        self.table = client.task("table", size=4 * MIB, seconds=0.5, **table)
        self.parts = [
            client.task("read", [self.table], 48 * MIB, 1.0, **read) for _ in range(PARTS)
        ]
        client.submit([self.table, *self.parts], self.parts)
        yield from client.wait(self.parts)
        self.scores = [client.task("score", [each], seconds=1.0) for each in self.parts]
        self.began = self.stage.clock.now
        client.submit(self.scores, self.scores)
        yield from client.collect(self.scores)
        self.ended = self.stage.clock.now

    def finish(self):
        """Returns the seconds that the scores took. The simulator has checked every answer."""
        self.stage.run()
        self.stage.settle()
        assert self.client.completed and not self.client.failures
        return self.ended - self.began

    @property
    def reread(self):
        return sum(each.runs - 1 for each in self.parts)


def test_other_machines_read_its_parts_again_and_score_them():
    night = Night()
    assert night.finish() < 0.6 * UNHELPED
    assert night.table.runs == 2 and 0 < night.reread < PARTS / 4
    assert all(each.runs == 1 for each in night.scores)


def test_nothing_runs_twice_on_even_machines():
    night = Night(slowdown=0)
    night.finish()
    assert night.table.runs == 1 and not night.reread


EFFECTS = {
    "seen": {"habits": Habits(marked=True)},
    "commanded": {"habits": Habits(commands=True)},
    "declared": {"options": Options(writes=True)},
    "repeatable": {"options": Options(repeatable=True)},
    "once": {"options": Options(once=True)},
}


@pytest.mark.parametrize("effect", EFFECTS)
def test_a_part_with_a_side_effect_is_not_made_again(effect):
    night = Night(read=EFFECTS[effect])
    night.finish()
    assert night.table.runs == 1 and not night.reread


def test_a_random_part_is_tried_once_and_its_second_draw_is_dropped():
    night = Night(read={"habits": Habits(unstable=True)})
    night.finish()
    assert night.reread == 1 and all(each.runs == 1 for each in night.scores)


def test_a_table_that_comes_out_differently_is_not_used_and_replaces_nothing():
    night = Night(table={"habits": Habits(unstable=True)})
    night.finish()
    assert night.table.runs == 2 and not night.reread
    assert all(each.runs == 1 for each in night.scores)


@pytest.mark.parametrize("which", ["table", "parts"])
def test_a_second_run_that_raises_fails_nothing(which):
    night = Night()
    for task in [night.table] if which == "table" else night.parts:
        task.habits = Habits(raises=2)
    record = night.stage.cluster.tasks[night.table.key]
    assert night.stage.run_until(lambda: any(each.finishes for each in night.scores[-4:]), 100)
    assert night.stage.run_until(lambda: all(each.finishes for each in night.scores), 100)
    assert record.failure is None and not night.stage.totals.jobs_failed
    night.finish()
    assert night.table.runs == 2 and night.reread == (which == "parts")


@pytest.mark.parametrize("moment", ["table", "trial", "many"])
@pytest.mark.parametrize("victim", ["scheduler", "w0", "w2"])
def test_a_crash_meanwhile_costs_only_time(victim, moment):
    night = Night()
    runs = {"table": 0, "trial": 1, "many": 4}[moment]
    assert night.stage.run_until(lambda: night.table.runs == 2 and night.reread >= runs, 100)
    night.stage.cause.crash(victim, 1.0)
    night.finish()


def test_spare_runs_that_hang_are_stopped_and_hold_up_nothing():
    night = Night()
    cluster = night.stage.cluster
    assert night.stage.run_until(lambda: night.reread >= 4, 100)
    for each in night.parts:
        each.seconds = 1_000.0
    assert night.stage.run_until(lambda: night.client.completed, 100)
    assert night.stage.run_until(lambda: not any(w.strays for w in cluster.workers.values()), 5)


def test_a_table_for_lost_parts_is_made_before_the_backlogs_have_ended():
    night = Night(slowdown=0)
    night.stage.run_for(2)
    night.stage.cause.crash("w0")
    assert night.stage.run_until(lambda: night.table.finishes == 2, 8)


def test_a_table_whose_second_run_hangs_is_stopped_and_holds_up_nothing():
    night = Night()
    night.table.seconds = 1_000.0
    assert night.finish() < 1.2 * UNHELPED
    assert night.table.runs == 2 and night.table.finishes == 1


def test_a_part_that_has_moved_to_a_sound_machine_is_not_made_again():
    night = Night(slowdown=0)
    stage, cluster = night.stage, night.stage.cluster
    stage.run_for(0.5)
    arbiter = stage.scheduler.machine.engine.arbiter
    moved = [each for each in night.parts if stage.holders(each) == {"w0"}][-3:]
    source, target = stage.workers["w0"].host.outward, stage.workers["w1"].host.inward
    usual = source.rate
    source.rate = target.rate = 1e9  # for these moves alone
    for each in moved:
        result, workers = cluster.tasks[each.key].result, cluster.workers
        arbiter.add(result, workers["w1"], "", instead_of=workers["w0"])
    assert stage.run_until(lambda: all(stage.holders(each) == {"w1"} for each in moved), 5)
    source.rate = target.rate = usual
    stage.cause.slow_tasks("w0", SLOWDOWN)
    night.finish()
    assert night.reread and [each.runs for each in moved] == [1, 1, 1]
