"""A plugin that was registered without an error must be whole in every task."""

import sqlite3

import pytest

from slackwater import WorkerPlugin, get_worker

BUG = pytest.mark.xfail(strict=True, reason="set-up is repeated, fails, and the task runs anyway")


@pytest.mark.parametrize("stays_open", [False, pytest.param(True, marks=BUG)])
def test_no_task_sees_a_plugin_half_set_up(fleet, stays_open):
    client, path = fleet.start(1), str(fleet.folder / "rates.db")

    class Rates(WorkerPlugin):
        rate = 1

        def setup(self, worker):
            self.database = sqlite3.connect(path)
            self.database.executescript("create table rates(rate); insert into rates values(7);")
            (self.rate,) = self.database.execute("select rate from rates").fetchone()
            if not stays_open:
                self.database.close()

    client.register_plugin(Rates(), name="rates")
    assert client.submit(lambda: get_worker().plugins["rates"].rate).result(60) == 7
