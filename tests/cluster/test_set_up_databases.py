"""A SQLite connection that set-up leaves open."""

import sqlite3
from contextlib import closing

from slackwater import WorkerPlugin, get_worker


def test_tasks_can_write_to_a_database_that_was_still_empty(fleet):
    path = fleet.folder / "rows.db"

    class Rows(WorkerPlugin):
        def setup(self, worker):
            self.link = sqlite3.connect(path, timeout=60)

    def add(row):
        with get_worker().plugins["rows"].link as link:
            link.execute("create table if not exists t (a)")
            link.execute("insert into t values (?)", [row])

    client = fleet.start(1, slots=2)
    client.register_plugin(Rows(), name="rows")
    client.gather(client.map(add, range(20)))
    with closing(sqlite3.connect(path)) as link:
        assert sorted(row for (row,) in link.execute("select a from t")) == [*range(20)]
