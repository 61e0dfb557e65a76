"""A run on a worker that is cut off does not fail its successor by a shared lock."""

import sqlite3
import time
from contextlib import closing

import pytest

from tests.cluster.fleet import given_up
from tests.deploy.processes import eventually


@pytest.mark.xfail(strict=False, reason="a held run with only a shared lock is never killed")
def test_a_transaction_that_has_only_read_does_not_fail_the_next_run(fleet):
    fleet.scheduler()
    fleet.worker("w0", wired=True), fleet.worker("w1", machine=1)
    (client := fleet.client()).wait_for_workers(2, timeout=120)
    database, began, gate = (fleet.folder / name for name in ["database", "began", "gate"])
    with closing(sqlite3.connect(database)) as connection:
        connection.execute("create table prices (price)")

    def update():
        with closing(sqlite3.connect(database, timeout=1, isolation_level=None)) as connection:
            connection.execute("begin")
            connection.execute("select * from prices").fetchall()
            began.touch()
            while not gate.exists():
                time.sleep(0.02)
            connection.execute("insert into prices values (1)")
            connection.execute("commit")

    future = client.submit(update, workers=["w0"], allow_other_workers=True)
    eventually(began.exists)
    fleet.cut("w0")
    given_up(client, "w0")
    gate.touch()
    future.result(120)
