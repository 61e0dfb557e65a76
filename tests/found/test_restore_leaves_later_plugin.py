"""After a restore, a task's answer must not depend on which worker runs it."""

import os

import pytest

from slackwater import WorkerPlugin
from tests.found.backing_up import back_up, restore

BOTH = ["w0", "w1"]


def _plugin():
    class Rate(WorkerPlugin):
        def setup(self, worker):
            os.environ["RATE"] = "2"

        def teardown(self, worker):
            os.environ.pop("RATE", None)

    return Rate()


def _rates(client, workers=BOTH):
    def rate():
        return os.environ.get("RATE", "1")

    calls = [client.submit(rate, workers=[name], pure=False) for name in workers]
    return [str(call.exception(60) or call.result()) for call in calls]


def _register(fleet):
    with fleet.start(workers=1) as client:
        back_up(fleet, "before")
        client.register_plugin(_plugin(), name="rate")
        assert _rates(client, ["w0"]) == ["2"]
        back_up(fleet, "after")


def _add_worker(fleet):
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    fleet.worker("w1", machine=1)
    return client


@pytest.mark.parametrize("is_in_backup", [True, False])
def test_old_and_new_workers_agree_or_give_an_error(fleet, is_in_backup):
    _register(fleet)
    restore(fleet, "after" if is_in_backup else "before")
    client = _add_worker(fleet)
    if not is_in_backup:
        assert ["register it again" in each for each in _rates(client)] == [True, True]
        client.register_plugin(_plugin(), name="rate")
    assert _rates(client) == ["2", "2"]


def test_the_plugin_is_back_with_the_folder_that_has_it(fleet):
    _register(fleet)
    restore(fleet, "before")
    with fleet.client() as client:
        assert "register it again" in _rates(client, ["w0"])[0]
    restore(fleet, "after")
    assert _rates(_add_worker(fleet)) == ["2", "2"]


def test_no_worker_keeps_the_plugin_of_another_folder(fleet):
    _register(fleet)
    fleet.kill("scheduler")
    fleet.scheduler(state=fleet.folder / "another")
    with _add_worker(fleet) as client:
        assert _rates(client) == ["1", "1"]
    fleet.kill("scheduler")
    fleet.scheduler()
    assert _rates(fleet.client()) == ["2", "2"]
