"""A machine begins to stand still for most of the time, while it runs long tasks."""

import pytest
from scenarios.stage import Stage

from simulator import shapes
from simulator.slot import Slot
from simulator.work import Habits
from slackwater.config.limits import GIB
from slackwater.protocol.base import Cause
from slackwater.protocol.clients import Options
from slackwater.protocol.tasks import Leave

SECONDS, STOPPED, PERIOD = 10.0, 2.0, 2.1


def fits(machines=("m0",), turns=100, after=0.5, seconds=SECONDS, **kind):
    """Runs six tasks on ten workers. Returns the seconds, and the runs of each."""
    stage, tasks = Stage(0), []
    for index in range(10):
        stage.add_worker(f"w{index}", f"m{index // 2}", GIB, slots=1)
    stage.run_for(1)
    for worker in (each for each in stage.cluster.workers.values() if each.host in machines):
        for turn in range(turns):
            stage.cause.later(after + PERIOD * turn, stage.cause.freeze, worker.name, STOPPED)
        # A simulated task's time passes in a freeze too, so this stands for the spell.
        stage.cause.slow_tasks(worker.name, 1 + min(turns * STOPPED / seconds, 20))

    def program(client):
        tasks.extend(client.task("fit", seconds=seconds, **kind) for _ in range(6))
        yield from shapes.finish(client, tasks)

    began, client = stage.clock.now, stage.add_client(program)
    assert stage.run_until(lambda: client.completed, 400) and not client.failures
    return stage.clock.now - began, [each.runs for each in tasks]


def test_its_running_tasks_start_again_elsewhere():
    seconds, runs = fits()
    assert seconds < 1.5 * SECONDS and max(runs) == 2


def test_so_do_those_that_only_prefer_it():
    options = Options(workers=["m0", "m1", "m2"], allow_other_workers=True)
    seconds, runs = fits(options=options)
    assert seconds < 1.5 * SECONDS and max(runs) == 2


STAYING = {
    "it has had an effect": {"habits": Habits(marked=True)},
    "it has sent a command": {"habits": Habits(commands=True)},
    "it may run only once": {"options": Options(once=True)},
    "it is tied there": {"options": Options(workers=["m0"]), "turns": 5},
    "there was one pause": {"turns": 1},
    "it has lost less than it has done": {"turns": 8, "after": 30.0, "seconds": 60.0},
    "most machines crawl": {"machines": ("m0", "m1", "m2", "m3", "m4"), "turns": 5},
}


@pytest.mark.parametrize("reason", STAYING)
def test_a_task_stays_if(reason):
    _, runs = fits(**STAYING[reason])
    assert max(runs) == 1


@pytest.mark.parametrize("has_effect", [False, True])
def test_a_run_that_is_told_to_leave_does_unless_it_has_had_an_effect(has_effect):
    stage, tasks = Stage(1), []

    def program(client):
        tasks.append(client.task("fit", seconds=SECONDS, habits=Habits(marked=has_effect)))
        yield from shapes.finish(client, tasks)

    client = stage.add_client(program)
    assert stage.run_until(lambda: tasks and tasks[0].runs, 5)
    worker = stage.cluster.workers["w0"]
    stage.cluster.tell(worker, Leave([each.number for each in worker.runs.values()], "it must"))
    assert stage.run_until(lambda: client.completed, 30) and not client.failures
    assert tasks[0].runs == 2 - has_effect


@pytest.mark.parametrize("habits", [Habits(marked=True), Habits(commands=True)])
@pytest.mark.parametrize("retries", [0, 1])
def test_an_effect_just_as_a_leaving_task_is_killed_is_not_repeated(monkeypatch, habits, retries):
    def act_and_die(slot, kill=Slot.kill):
        if slot.task:
            slot.task.habits = habits
            slot.task.excuse(Cause.CRASHED)
        kill(slot)

    monkeypatch.setattr(Slot, "kill", act_and_die)
    stage, tasks = Stage(1), []

    def program(client):
        tasks.append(client.task("fit", seconds=SECONDS, options=Options(retries=retries)))
        client.submit(tasks, tasks)
        failure = yield from client.collect(tasks)
        assert failure is None if retries else failure and "side effect" in failure.text

    client = stage.add_client(program)
    assert stage.run_until(lambda: tasks and tasks[0].runs, 5)
    worker = stage.cluster.workers["w0"]
    stage.cluster.tell(worker, Leave([each.number for each in worker.runs.values()], "it must"))
    assert stage.run_until(lambda: client.completed, 30)
    assert tasks[0].runs == 1 + retries


def test_a_machine_that_crawls_with_no_task_is_given_none():
    stage = Stage(4)
    for turn in range(20):
        stage.cause.later(1.0 * turn, stage.cause.freeze, "w0", 0.95)
    assert stage.run_until(lambda: stage.cluster.workers["w0"].slow, 10)
    assert not any(stage.cluster.workers[name].slow for name in stage.names[1:])
