import pytest

from slackwater.core.scheduler.base.events import ClientSpoke, WorkerSpoke
from slackwater.protocol import clients, workers
from tests.scenarios.test_slices import Driver


@pytest.mark.parametrize(
    ("tasks", "is_collected", "is_at_once"),
    [(500, False, False), (500, True, True), (9, False, True)],
)
def test_a_finish_gets_a_write_of_its_own_unless_plenty_follow(tasks, is_collected, is_at_once):
    driver = Driver([[]] * tasks, range(tasks))
    machine, key = driver.machine, driver.runs[0].key
    driver.say(clients.Want(2, [key]))
    if is_collected:
        machine.handle(ClientSpoke("client", [clients.Collect(1, [key])]), 0.0)
    machine.handle(WorkerSpoke(driver.worker, [workers.Done(key, 1, 1, 7, 0, 1.0, b"x")]), 0.0)
    ready = machine.ready(0.0)
    assert "client" not in dict(ready.mail)
    assert bool(ready.write) == is_at_once
    assert is_at_once or machine.ready(0.05).write
