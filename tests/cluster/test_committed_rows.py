"""A committed row can't be taken back, so it must bar a restart for memory."""

import sqlite3
from contextlib import closing

from slackwater.system import writes
from tests.cluster.rig import Rig


def test_a_commit_counts_while_its_connection_is_open(tmp_path):
    def commit():
        with closing(sqlite3.connect(tmp_path / "db")) as link:
            link.execute("insert into sales values (1)")
            link.commit()
            return writes.page.effects

    with closing(sqlite3.connect(tmp_path / "db")) as database:
        database.execute("create table sales (a)")
    with Rig(1) as rig:
        assert rig.client.submit(commit).result(120)
