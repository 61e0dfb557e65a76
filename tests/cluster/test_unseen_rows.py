"""Rows that a worker's one teardown would miss fail their task, wherever a library keeps them."""

import io
import logging.handlers
import os
import sqlite3

import numpy as np
import pytest

from slackwater import WorkerPlugin, get_worker


class Shared(WorkerPlugin):
    """Its folder makes it the worker's."""

    name = "shared"

    def __init__(self, make):
        self.make = make

    def setup(self, worker):
        self.thing = self.make(worker.local_directory)


class Closed(Shared):
    def teardown(self, worker):
        if self.thing is not None:
            self.thing.close()


class Saved(Shared):
    def teardown(self, worker):
        repr(self.thing)


def submit(fleet, plugin, use):
    client = fleet.start(1, cap="1GiB")
    client.register_plugin(plugin)
    return client.submit(lambda: use(get_worker().plugins["shared"].thing) is None)


def avro(folder):
    from fastavro.write import Writer

    return Writer(open(f"{folder}/rows", "wb"), "int")


def metrics(_):
    from prometheus_client import CollectorRegistry, Counter

    Counter("rows", "", registry=(registry := CollectorRegistry()))
    return registry


def logger(_):
    (log := logging.getLogger("audit")).addHandler(logging.handlers.MemoryHandler(100))
    return log


def database(path):
    return sqlite3.connect(path).execute("create table rows(row)").connection


def frame(_):
    import pandas

    return pandas.DataFrame({"count": [0, 0]})


def sketch(_):
    import xxhash

    return xxhash.xxh64()


def insert(database):
    return database.execute("insert into rows values(1)")


GATHERERS = {
    "nested": (
        lambda _: {"a": {"b": {"c": [io.StringIO()]}}},
        lambda it: it["a"]["b"]["c"][0].write("a"),
    ),
    "avro": (avro, lambda it: it.write(1)),
    "metrics": (metrics, lambda it: it._names_to_collectors["rows"].inc()),
    "logger": (logger, lambda it: it.warning("row")),
    "uncommitted": (lambda folder: database(f"{folder}/db"), insert),
    "in memory": (lambda _: database(":memory:"), lambda it: insert(it).connection.commit()),
    "frame": (frame, lambda it: it.iloc.__setitem__((0, 0), 1)),
    "array": (lambda _: np.zeros(4), lambda it: it.fill(1)),
    "large array": (lambda _: np.zeros(1 << 20), lambda it: it.fill(1)),
    "native": (sketch, lambda it: it.update(b"row")),
}


@pytest.mark.parametrize("way", GATHERERS)
def test_a_task_that_adds_to_it_fails(fleet, way):
    make, use = GATHERERS[way]
    error = submit(fleet, Saved(make), use).exception(60)
    text = " ".join([str(error), *getattr(error, "__notes__", ())])
    assert "the plugin shared would not see" in text and "scope = 'process'" in text


def engine(folder):
    import sqlalchemy

    return sqlalchemy.create_engine(f"sqlite:///{folder}/db")


def log_file(folder):
    (log := logging.getLogger("audit")).addHandler(logging.FileHandler(f"{folder}/log"))
    return log


def dataset(folder):
    import h5py

    with h5py.File(f"{folder}/table", "w") as file:
        file["prices"] = [1, 2]
    return h5py.File(f"{folder}/table")


HARMLESS = {
    "pool": (Saved(engine), lambda it: it.connect().exec_driver_sql("select 1").all()),
    "log": (Saved(log_file), lambda it: it.warning("row")),
    "file": (Closed(lambda at: open(f"{at}/rows", "w")), lambda it: it.write("row")),  # noqa: SIM115
    "committed": (
        Closed(lambda at: database(f"{at}/db")),
        lambda it: insert(it).connection.commit(),
    ),
    "frame": (Saved(frame), lambda it: (it.loc[1, "count"], it["count"].sum(), it.T)),
    "dataset": (Closed(dataset), lambda it: it["prices"][0]),
    "array": (Saved(lambda _: np.zeros(1 << 20)), np.sum),
}


@pytest.mark.parametrize("way", HARMLESS)
def test_a_task_that_leaves_no_rows_in_it_succeeds(fleet, way):
    assert submit(fleet, *HARMLESS[way]).exception(60) is None


def test_rows_in_a_modules_own_buffer_count(fleet):
    class Tracking(WorkerPlugin):
        def setup(self, worker):
            import tracking

            tracking.folder = worker.local_directory

        def teardown(self, worker):
            import tracking

            tracking.end_run()

    client, path = fleet.start(1), fleet.folder / "tracking.py"
    path.write_text("_rows = []\ndef log(row): _rows.append(row)\ndef end_run(): print(_rows)")
    client.upload_file(os.fspath(path))
    client.register_plugin(Tracking())
    with pytest.raises(RuntimeError, match="changed `_rows`"):
        client.submit(lambda: __import__("tracking").log(1)).result(60)
