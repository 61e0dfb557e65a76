"""After a restore, a task's answer must not depend on which worker runs it."""

import os

import pytest

from slackwater import WorkerPlugin
from tests.found.backing_up import back_up, restore

BUG = pytest.mark.xfail(strict=True, reason="only the workers that kept running have the plugin")


@pytest.mark.parametrize("is_in_backup", [True, pytest.param(False, marks=BUG)])
def test_old_and_new_workers_agree_or_give_an_error(fleet, is_in_backup):
    class Rate(WorkerPlugin):
        def setup(self, worker):
            os.environ["RATE"] = "2"

    def rate():
        return os.environ.get("RATE", "1")

    with fleet.start(workers=1) as client:
        back_up(fleet, "before")
        client.register_plugin(Rate(), name="rate")
        assert client.submit(rate).result(60) == "2"
        back_up(fleet, "after")
    restore(fleet, "after" if is_in_backup else "before")
    (client := fleet.client()).wait_for_workers(1, timeout=60)
    fleet.worker("w1", machine=1)
    calls = [client.submit(rate, workers=[name], pure=False) for name in ("w0", "w1")]
    assert len({call.result() for call in calls if not call.exception(60)}) <= 1
