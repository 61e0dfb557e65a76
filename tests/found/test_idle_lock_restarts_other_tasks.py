"""A task that has taken no lock goes on after the scheduler has stalled."""

import sqlite3
import sys
import time
from contextlib import closing

from slackwater.config.limits import HOLD_SECONDS
from tests.deploy.processes import eventually


def test_a_connection_that_an_earlier_task_left_open_restarts_nothing(fleet):
    client = fleet.start(1)
    rows, gate, database = (fleet.folder / name for name in ["rows", "gate", "database"])
    with closing(sqlite3.connect(database)) as connection:
        connection.executescript("pragma journal_mode=wal; create table prices (price)")

    def look_up():
        sys.kept_connection = sqlite3.connect(database)
        return sys.kept_connection.execute("select * from prices").fetchall()

    def append():
        with rows.open("a") as file:
            file.write("x")
        while not gate.exists():
            time.sleep(0.02)

    assert client.submit(look_up).result(60) == []
    future = client.submit(append)
    eventually(rows.exists)
    fleet.freeze("scheduler")
    time.sleep(HOLD_SECONDS + 8)
    fleet.thaw("scheduler")
    gate.touch()
    future.result(60)
    assert rows.read_text() == "x"
