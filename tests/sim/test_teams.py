"""Teams keep to their own workers, and their scripts run no more often than they may."""

from random import Random

import pytest

from simulator import Faults, Pace, Violation, chaos, teams
from simulator.client import Client
from slackwater.config.limits import SCRIPT_PLACES
from slackwater.core.scheduler.scripts.drivers import Drivers
from slackwater.protocol.scripts import Adopt


def run(seed):
    try:
        chaos.run(world := teams.build(seed))
    except Violation as error:
        error.add_note(f"replay with: python -m simulator --teams --seed {seed} --trace")
        raise
    return world


def test_every_script_ends_as_it_is_said_to():
    scripts = [script for seed in range(8) for script in run(seed).scripts]
    assert all(each.told for each in scripts) and any(len(each.runs) > 1 for each in scripts)


@pytest.mark.parametrize("seed", [428, 436], ids=["table held by others", "last GPU retires"])
def test_no_job_waits_for_a_worker_that_will_never_take_it(seed):
    assert run(seed).work.finishes > 0


def test_a_restart_that_nobody_asked_for_is_caught(monkeypatch):
    monkeypatch.setattr(Drivers, "_may_restart", lambda *_: True)
    with pytest.raises(Violation, match="restarts"):
        for seed in range(40):
            run(seed)


@pytest.fixture
def late_adoption(monkeypatch):
    ask = Client.ask

    def adopt_late(client, verb, **arguments):
        if isinstance(arguments.get("step"), Adopt):
            yield from client.sleep(1.0)
        return (yield from ask(client, verb, **arguments))

    monkeypatch.setattr(Client, "ask", adopt_late)


@pytest.mark.parametrize("seed", range(4))
def test_a_scripts_task_that_fails_before_its_adoption_is_run_again(late_adoption, seed):
    world = teams.TeamsWorld(seed, Pace())
    worker = world.add_worker("w", environment="ads", resources=f"{SCRIPT_PLACES}=1 GPU=1")
    world.scripts.append(teams.Script(world, "ads", Random(seed)))
    world.add_member("ads", world.scripts[0].submit)
    assert world.run_until(lambda: any(slot.task for slot in worker.slots.values()), within=10)
    Faults(world).kill_task_process("w")
    chaos.run(world)
    failed = {key for each in world.clients for key in each.told.failed & {*each.told.adopted}}
    assert failed and all(script.runs and script.told for script in world.scripts)


def test_late_adoptions_keep_the_promises_under_random_faults(late_adoption):
    assert all(script.runs and script.told for script in run(12).scripts)


@pytest.mark.usefixtures("late_adoption")
def test_a_driver_that_connects_before_its_script_is_adopted_is_ended_with_its_run(monkeypatch):
    stop_work, ended = Drivers._stop_work, set()

    def note_ended(drivers, script):
        stop_work(drivers, script)
        ended.update(each for each in script.clients if each not in drivers._cluster.sessions)

    monkeypatch.setattr(Drivers, "_stop_work", note_ended)
    restarted = 0
    for seed in *range(8), 15, 32:  # a fault restarts a script in the last two
        ended.clear()
        for script in run(seed).scripts:
            assert {driver.session for driver in script.runs} <= ended
            restarted += len(script.runs) > 1
    assert restarted


def test_a_small_task_does_not_fail_for_a_large_one_that_waits_beside_a_script():
    assert run(500_023).work.finishes > 0


def test_a_script_is_told_of_its_second_run():
    """Any change of timing moves the seeds that get there, so others are tried if need be."""
    scripts = (script for seed in range(500_035, 500_100) for script in run(seed).scripts)
    assert any(each.told["exit_status"] == len(each.runs) == 2 for each in scripts)
